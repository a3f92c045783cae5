package finality

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestDisksWithNoRoomForParkingSettleAsFarAsAPassedOverSourceComesBack(t *testing.T) {
	c := start(t)
	c.scheduler()
	states := func(second int, events ...api.Event) {
		c.nodes[0].SubmitLeases(api.LeaseRequest{Source: "away", CompleteBefore: at(second), Events: events}, func(_ api.LeaseResponse, err *api.Error) {
			if err != nil {
				t.Errorf("at %v its leases are refused: %v", c.Elapsed(), err)
			}
		})
	}
	c.waitUntil(20)
	states(20)
	c.probes(3, false)
	c.waitUntil(100)
	for _, host := range c.hosts {
		host.Disk.SetCapacity(host.Disk.Used() + 180<<20)
	}
	c.waitUntil(300)
	states(60, api.Event{Kind: api.Acquire, Time: at(30), Address: netip.MustParseAddr("10.0.0.1"), Workload: "web", Service: "web"})
	c.wait(10 * time.Second)
	v := c.view()
	if v.Doubts == nil || !v.SettledBefore.UTC().Equal(at(60)) || v.Fleet.Parked.Flows > 0 {
		t.Errorf("windows are settled before %v, with the doubts %v and %d flows parked", v.SettledBefore.UTC(), v.Doubts.Sources(), v.Fleet.Parked.Flows)
	}
}
