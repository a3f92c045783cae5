package importer

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
)

func TestAPromisedRowKeepsItsEndDespiteALaterAcquire(t *testing.T) {
	start, address := time.Unix(1000, 0), netip.MustParseAddr("10.0.0.7")
	for _, promised := range []bool{false, true} {
		row := []records.Event{
			{Term: true, Event: api.Event{Kind: api.Acquire, Time: start, Address: address, Workload: "cart-1", UntilReleased: promised}},
			{Began: start, Event: api.Event{Kind: api.Release, Time: start.Add(time.Hour), Address: address, Workload: "cart-1"}},
		}
		im := &importer{renewed: map[termEnd]bool{}}
		im.findRenewedEnds(placeOf(&row[0]), row, []api.Holder{{Workload: "cart-1", Acquired: start.Add(time.Minute)}})
		if leftOut := im.renewed[endOf(&row[1])]; leftOut == promised {
			t.Errorf("with until_released %v, leaving out the end is %v", promised, leftOut)
		}
	}
}
