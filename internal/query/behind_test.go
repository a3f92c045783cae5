package query

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// newProxied has web and mobile call checkout through lb, ten times each in every window.
func newProxied(relays func(at int) (flows, failed int64)) *querytest.Node {
	n := newShop()
	giveRole(n, "lb", api.RoleProxy)
	for at := 300; at > 0; at -= 10 {
		n.Add(0, ago(at), 10, "web", "lb", "checkout")
		n.Add(0, ago(at), 10, "mobile", "lb", "checkout")
		flows, failed := relays(at)
		relayed(n, at, flows, "lb", "checkout").Fail(failed)
	}
	return n
}

func TestCallersAreHitUnlessEnoughRelaysGetThrough(t *testing.T) {
	for _, c := range []struct {
		seconds int
		good    int64
		trouble api.Trouble
	}{{90, 25, ""}, {90, 20, ""}, {90, 19, api.CallHit}, {90, 0, api.CallHit}, {20, 25, api.CallHit}} {
		n := newProxied(func(at int) (int64, int64) {
			if at > c.seconds {
				return 25, 0
			}
			return c.good + 15, 15
		})
		a := blastOf(t, n, Filter{Callee: "checkout"})
		want(t, []any{a.TotalOngoing, a.Failing[0].TotalBehind, a.Failing[0].Spared, a.Ranked.Services[0].Trouble}, fmt.Sprint([]any{1, 2, c.trouble == "", c.trouble}))
	}
}

func TestFiltersFindTheCallersBehindAMiddlebox(t *testing.T) {
	n := newProxied(func(at int) (int64, int64) { return 20, int64(at / 200 * 20) })
	n.Add(0, ago(200), 10, "search", "web")
	n.Add(0, ago(200), 10, "cart", "checkout")
	want(t, blastOf(t, n, Filter{Callee: "checkout", Match: "lb"}).Ranked.Total, "3")
	for match, behind := range map[string]string{"web": "[web]", "lb": "[mobile web]"} {
		want(t, edgesOf(t, n, Filter{Callee: "checkout", Match: match}).Failing[0].Behind, behind)
	}
}

func TestAProxysCallerIsNotAlsoPossibleWhileItsRelayIsOnTheWay(t *testing.T) {
	n := newProxied(func(int) (int64, int64) { return 20, 0 })
	for caller, at := range map[string]int{"web": 10, "search": 10, "mobile": 200} {
		n.Add(0, ago(at), 1, caller, "lb").Unresolved = true
	}
	a := edgesOf(t, n, Filter{Callee: "checkout"})
	want(t, []any{a.TotalPossible, a.PossibleCallers[0].Caller, a.PossibleCallers[1].Caller}, "[2 mobile search]")
}

func TestAGatewaysOwnCallIsHitBehindAFailingProxy(t *testing.T) {
	for failed, trouble := range map[int64]string{0: "", 10: "hit"} {
		n := newShop()
		giveRole(n, "lb", api.RoleProxy)
		n.Lease(api.Event{Kind: api.Acquire, Time: ago(7000).UTC(), Address: netip.MustParseAddr("10.9.0.2"), Workload: "gw", Service: "gw", Role: api.RoleGateway})
		for _, at := range []int{200, 10} {
			relayed(n, at, 10, "gw", "lb")
			relayed(n, at, 10, "lb", "checkout").Fail(failed)
		}
		a := blastOf(t, n, Filter{Callee: "checkout"})
		d := append(a.Confirmed, a.Doubtful...)[0]
		want(t, d.Service+string(d.Trouble), "gw"+trouble)
	}
}

func TestACallerIsSparedInItsOwnViewOnlyIfAllAre(t *testing.T) {
	for good, spared := range map[int64]string{10: "false", 20: "true"} {
		n := newProxied(func(int) (int64, int64) { return good + 10, 10 })
		for _, f := range []Filter{{Callee: "checkout"}, {Caller: "web"}, {Caller: "web", Callee: "checkout"}, {}} {
			want(t, edgesOf(t, n, f).Failing[0].Spared, spared)
		}
	}
}
