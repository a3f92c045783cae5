package flowlog

import (
	"testing"

	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

func TestAReportSaysHowManyOfItsSourcesAreMoving(t *testing.T) {
	giver := newState(0, 1)
	giver.source([]byte("moves"))
	giver.source([]byte("stays"))
	giver.fence(&control.SlotMove{ID: 7, To: 1, Slots: []uint16{uint16(wire.Slot("moves"))}})
	if r := giver.summarize(); r.Sources+r.Abandoned != 2 || r.Given != (control.Given{Move: 7, To: 1, Sources: 1}) {
		t.Errorf("%+v", r)
	}
}
