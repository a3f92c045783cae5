package flowlog

import (
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// Between the fence and the adoption, neither log listed the source.
func TestGiverListsASourceUntilItDropsIt(t *testing.T) {
	m := &Machine{state: newState(0, 1)}
	listed := func() []api.Source {
		var listing Listing
		m.Serve(MethodSources, nil, func(answer []byte, err error) {
			if err != nil || codec.Decode(answer, &listing) != nil {
				t.Fatalf("got %q, %v", answer, err)
			}
		})
		return listing.Sources
	}
	m.state.source([]byte("probe"))
	m.state.fence(&control.SlotMove{ID: 1, To: 1, Slots: []uint16{uint16(wire.Slot("probe"))}})
	if got := listed(); len(got) != 1 {
		t.Errorf("after the fence it lists %v", got)
	}
	if m.state.drop(1); len(listed()) != 0 {
		t.Errorf("after the drop it lists %v", listed())
	}
}

func TestListingsThatAWholeSlotMoveFellBetweenAreNotTakenForAll(t *testing.T) {
	giver, taker := newState(0, 1), newState(1, 1)
	giver.source([]byte("probe"))
	move := control.SlotMove{ID: 1, To: 1, Slots: []uint16{uint16(wire.Slot("probe"))}}
	before := taker.list()
	giver.fence(&move)
	if sources, whole := Gather([]Listing{giver.list(), before}); !whole || len(sources) != 1 {
		t.Errorf("during the move: %v, %v", sources, whole)
	}
	taker.adopt(giver.handover(move))
	giver.drop(move.ID)
	if sources, whole := Gather([]Listing{giver.list(), before}); whole {
		t.Errorf("%v passed for all the sources", sources)
	}
	if sources, whole := Gather([]Listing{giver.list(), taker.list()}); !whole || len(sources) != 1 {
		t.Errorf("after the move: %v, %v", sources, whole)
	}
}
