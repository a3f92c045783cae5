package ledger

import (
	"maps"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAddressThatLeavesItsNetworkIsNotFreeThereBeforeTheChange(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(95)
	b.see(100, cart)
	b.Cluster, b.Scope = "east", east
	b.restart()
	b.see(105, cart)
	// Another fleet's lease has rivals for as long as this one's claims are in force.
	claims := map[string]int{}
	for _, r := range b.Requests() {
		for _, e := range r.Events {
			switch {
			case r.Network != "":
			case e.Kind == api.Acquire && e.UntilReleased && e.Workload != cart.Workload && e.Time.Equal(second(95)), e.Kind == api.Release && e.Time.Equal(second(105)):
				claims[e.Workload]++
			}
		}
	}
	if got := slices.Collect(maps.Values(claims)); !slices.Equal(got, []int{2, 2}) {
		t.Errorf("the claims from 95 to 105 s are %v", claims)
	}
	b.want(nobody, 90, 104, 106)
}

func TestNewNetworkGetsTheEndsOfRecentLeases(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(95, cart)
	b.see(100, cart.finished(97))
	b.Cluster, b.Scope = "east", east
	b.restart()
	b.see(105)
	b.wantAt("east", address, "cart", 91, 97)
	b.wantAt("east", address, nobody, 98, 500)
}

func TestNewNameAtAnotherMapSendsItsRoutes(t *testing.T) {
	b := newBench(t)
	b.routes = map[Listener]Backend{{"edge", 443}: {"cart", 80}}
	b.see(99)
	b.see(100)
	b.Forget()
	b.Cluster = "east"
	b.restart()
	b.see(105)
	if got := b.Route("edge", 443, second(105)); got.Backend != "cart" {
		t.Errorf("the route is %+v", got)
	}
}

func TestNewNameStatesProgressBeforeTheOldOneEnds(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(100, cart)
	b.Cluster = "east"
	b.restart()
	b.see(105, cart)
	stated := slices.IndexFunc(b.Requests(), func(r api.LeaseRequest) bool { return r.Source == "new-east" && !r.CompleteBefore.IsZero() })
	if ended := slices.IndexFunc(b.Requests(), func(r api.LeaseRequest) bool { return r.Last }); stated < 0 || ended < stated {
		t.Errorf("the new name states progress in request %d, and the old one ends with %d", stated, ended)
	}
	b.wantNoneLate()
}
