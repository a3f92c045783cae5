package ledger

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// wantListed checks the workloads that the last epoch has claims of, and that it has stated progress.
func (b *bench) wantListed(want ...string) {
	b.t.Helper()
	var listed []string
	ended := false
	for _, r := range b.Requests() {
		if ended = !r.CompleteBefore.IsZero(); r.Open {
			listed = nil
		}
		for _, c := range r.Claims {
			listed = append(listed, c.Workload)
		}
	}
	if slices.Sort(listed); !ended || !slices.Equal(slices.Compact(listed), want) {
		b.t.Errorf("it has listed %q, want %q; the listing has ended: %v", listed, want, ended)
	}
}

func TestSourceListsToAClusterThatTakesTheOthersPlace(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(100, cart)
	b.Forget()
	b.see(101, cart)
	b.wantListed("cart")
}

func TestSourceListsToAMapThatItComesBackTo(t *testing.T) {
	b, db := newBench(t), holder("db").at("10.0.0.8", Assigned).started(0)
	b.see(100, db, holder("cart").started(0))
	b.Config.Client = rig.NewRecorder(t).Client
	b.restart()
	b.see(140, db)
	b.see(160, db, holder("mail").started(150))
	b.see(200, db, holder("mail").started(150))
	b.Config.Client = b.Recorder.Client
	b.restart()
	b.see(210, db, holder("mail").started(150))
	b.wantListed("db", "mail")
	b.want(nobody, 100, 149)
	b.want("mail", 150)
}

func TestSourceOnAnEarlierCopyOfItsDirectoryListsAfresh(t *testing.T) {
	b, db := newBench(t), holder("db").at("10.0.0.8", Assigned).started(0)
	b.see(100, db, holder("gone").at("10.0.0.9", Assigned).started(0))
	earlier := t.TempDir()
	rig.Check(t, os.CopyFS(earlier, os.DirFS(b.Dir)))
	b.see(120, db, holder("job").started(110))
	b.Dir = earlier
	b.restart()
	b.see(200, db)
	b.wantListed("db")
	b.wantNoneLate()
	once := b.source.state.Floor
	b.restart()
	if b.see(201, db); b.source.state.Floor != once {
		t.Error("it begins afresh at each start")
	}
}

func TestCursorOutlastsARestart(t *testing.T) {
	b := newBench(t)
	b.source.look = func() (Snapshot, error) {
		return Snapshot{Known: second(1), Taken: second(1), Cursor: Cursor{"pods": "7"}}, nil
	}
	err := b.source.step(t.Context())
	if b.restart(); err != nil || b.source.state.Cursor["pods"] != "7" {
		t.Errorf("the cursor is %v after %v", b.source.state.Cursor, err)
	}
}

func TestListingSaysAgainThatAServiceWithNoWorkloadsIsUnready(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	cart.Readiness = Ready
	b.see(10, cart)
	b.see(20)
	b.see(30)
	b.restart()
	before := len(b.Requests())
	b.see(40)
	var listed []api.Event
	for _, r := range b.Requests()[before:] {
		listed = append(listed, r.Events...)
	}
	if len(listed) != 1 || listed[0].Kind != api.Unready || !listed[0].Time.Equal(second(20)) {
		t.Errorf("it lists %+v", listed)
	}
	if b.see(40 + 31*24*3600); len(b.source.state.statuses) > 0 {
		t.Errorf("a month later the book has %v", b.source.state.statuses)
	}
}

func TestServicesThatHaveVanishedAreBounded(t *testing.T) {
	b := newState()
	for i := range maxVanished + 2 {
		b.statuses[fmt.Sprint("session-", i)] = status{Unready, mark(float64(i))}
	}
	b.setStatuses(map[string]status{}, mark(maxVanished+2))
	if _, newest := b.statuses[fmt.Sprint("session-", maxVanished+1)]; len(b.statuses) > maxVanished || !newest {
		t.Errorf("the book has %d services, and the newest: %v", len(b.statuses), newest)
	}
}

func TestSourceThatHasLostItsDirectorySaysSo(t *testing.T) {
	b := newBench(t)
	b.answer(api.LeaseResponse{Progress: second(5)})
	b.see(10, holder("cart").started(0))
	b.see(11, holder("cart").started(0))
	if r := b.Requests(); !r[1].Relist || r[len(r)-1].Relist {
		t.Errorf("the requests are %+v", r)
	}
}
