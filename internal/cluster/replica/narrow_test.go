package replica

import (
	"bytes"
	"path"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A narrowLink brings the pieces of files to a node one after the other, at 100 kbit/s.
type narrowLink struct {
	mesh.Network
	env platform.Env
}

func (l narrowLink) Receive(r mesh.Receiver) {
	executor, freeAt := l.env.NewExecutor("link"), time.Duration(0)
	l.Network.Receive(func(from string, class mesh.Class, frame []byte) {
		if class != mesh.Transfer {
			r(from, class, frame)
			return
		}
		freeAt = max(freeAt, l.env.Uptime()) + time.Duration(len(frame))*80*time.Microsecond
		executor.After(freeAt-l.env.Uptime(), func() { r(from, class, frame) })
	})
}

func TestALargeFileCrossesANarrowLink(t *testing.T) {
	c, want := newCluster(t, 1, 3), bytes.Repeat([]byte("0123456789"), 60_000)
	n := c.nodes[2]
	n.wrap = func(env platform.Env, net mesh.Network) mesh.Network { return narrowLink{net, env} }
	c.restart(n)
	c.settle()
	for _, other := range c.others(n) {
		if l := other.ledgers[keeper]; platform.WriteFile(l.fs, path.Join(l.group.Dir(), "large"), want) != nil {
			t.Fatal("the file was not written")
		}
	}
	l, outcome := n.ledgers[keeper], []error(nil)
	l.group.Repair("large", func(err error) { outcome = append(outcome, err) })
	c.RunUntil(10*time.Minute, func() bool { return outcome != nil })
	if got, _ := platform.ReadFile(l.fs, path.Join(l.group.Dir(), "large")); !bytes.Equal(got, want) {
		t.Errorf("%d of %d bytes have come: %v", len(got), len(want), outcome)
	}
}
