package ledger

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestListingSaysTheTimeBeforeNewSettingsAsItWasSaid(t *testing.T) {
	b, cart, job := newBench(t), holder("cart").at("192.0.2.1", Assigned).started(0), holder("job").at("192.0.2.2", Assigned).started(95)
	moves := holder("moves").started(0)
	b.Answer(newMap("old").take)
	b.see(10, cart, moves)
	b.see(100, cart, moves, job)
	backedUp := b.Events(isAcquire)
	b.see(120, cart, moves, job)
	b.Scope, b.ServicePrefix = east, "e/"
	b.restart()
	b.see(121, cart, moves, job)

	b.Forget()
	b.Answer((&aMap{LeaseResponse: api.LeaseResponse{ClusterID: "restored", Progress: second(90)}}).take)
	b.restart()
	b.see(122, cart, moves, job)
	for _, e := range b.Events(isAcquire) {
		if e.Time.Before(second(110)) && (!slices.Contains(backedUp, e) || e.Workload == "moves") {
			t.Errorf("%+v is new to the backup", e)
		}
	}
	b.wantAt("", "192.0.2.1", "cart", 90, 109)
	b.wantAt("", "192.0.2.2", "job", 95, 109)
	b.wantAt("", "192.0.2.1", "e/cart", 111)
	b.wantAt("east", address, "e/moves", 111)
}

func TestCursorOutlastsARestart(t *testing.T) {
	b := newBench(t)
	b.source.look = func() (Snapshot, error) {
		return Snapshot{Known: second(1), Taken: second(1), Cursor: Cursor{"pods": "7"}}, nil
	}
	err := b.source.step(t.Context())
	if b.restart(); err != nil || b.source.book.Cursor["pods"] != "7" {
		t.Errorf("the cursor is %v after %v", b.source.book.Cursor, err)
	}
}
