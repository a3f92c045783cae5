package finality

import (
	"bytes"
	"testing"

	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/node/backup"
)

// A trailing node has applied nothing of control's since a view.
type trailing struct {
	*blocking
	view *control.View
}

func (n trailing) View() *control.View { return n.view }

func TestABackupThroughANodeThatIsBehindHasThePresentDate(t *testing.T) {
	c := start(t)
	c.scheduler()
	c.waitUntil(30)
	node := trailing{&blocking{Node: c.nodes[0], world: c.World}, c.view()}
	c.waitUntil(75)
	b, err := backup.Take(c.Context(), node)
	c.check(err)
	defer b.Close()
	var archive bytes.Buffer
	c.check(b.Write(c.Context(), &archive))
	summary, err := backup.Verify(&archive)
	if c.check(err); summary.TakenAt.Before(at(73)) || summary.TakenAt.After(c.Now()) {
		t.Errorf("at %v, the backup is dated %v", c.Now(), summary.TakenAt)
	}
}
