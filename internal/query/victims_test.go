package query

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestAKnownCallerThatIsRejectedAtAFrontIsNoGhost(t *testing.T) {
	n := newShop()
	n.Lease(api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: "lb", Port: 80, Backend: "checkout"})
	n.Add(0, ago(900), 10, "cart", "checkout")
	n.Add(1, ago(10), 10, "cart", "lb").Fail(10)
	n.Add(1, ago(10), 10, "web", "lb").Fail(10)
	a := edgesOf(t, n, Filter{Callee: "checkout"})
	want(t, []any{a.TotalOngoing, a.TotalFailingUnconfirmed, a.Failing[0].Caller, a.Failing[0].Confirmed}, "[1 1 cart true]")
}

func TestARelayIsConfirmedAsAnEdgeIs(t *testing.T) {
	n := newShop()
	n.Add(0, ago(900), 10, "lb", "checkout").Relay = true
	n.Add(0, ago(10), 20, "lb", "checkout").Relay = true
	n.Add(0, ago(10), 10, "gw", "checkout").Relay = true
	a := edgesOf(t, n, Filter{Callee: "checkout"})
	want(t, []bool{a.Relays[0].Confirmed, a.Relays[1].Confirmed}, "[true false]")
}

func TestTheLastFailureOfALongComparisonIsExact(t *testing.T) {
	n := newShop()
	steady(n, "cart", 14030, 14010, 10, 10)
	a := changesOf(t, n, Filter{Range: Range{Since: 4 * time.Hour}})
	want(t, a.Failing[0].LastFailed.Sub(querytest.Now), "-3h53m30s")
}
