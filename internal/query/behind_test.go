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
	}{{90, 25, ""}, {90, 20, ""}, {90, 19, api.CallHit}, {90, 0, api.CallHit}, {20, 25, ""}, {10, 20, ""}, {20, 19, api.CallHit}, {10, 19, api.CallHit}} {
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

func TestFailedRelaysAreSparedOnlyIfTheyFitRetriesOrHealthChecks(t *testing.T) {
	for name, c := range map[string]struct {
		calls, good, failed int64 // Flows in a window.
		spared              bool
	}{
		"a pool, and one dead of two": {2, 5, 5, false},
		"a pool that reconnects":      {25, 25, 25, false},
		"one dead of ten":             {2, 450, 50, false},
		"the proxy has a pool too":    {20, 20, 300, false},
		"each call is tried again":    {500, 500, 250, true},
		"a dead spare is checked":     {1, 6, 5, true},
		"a pool that stays open":      {0, 50, 50, false},
		"an idle proxy checks":        {0, 5, 5, true},
		"beside a busy pool":          {1, 55, 5, true},
	} {
		for _, seconds := range []int{30, 600} {
			n := newShop()
			giveRole(n, "lb", api.RoleProxy)
			for at := 600; at > 0; at -= 10 {
				if c.calls > 0 {
					n.Add(0, ago(at), c.calls, "web", "lb", "checkout")
				}
				relayed(n, at, c.good+c.failed, "lb", "checkout").Fail(map[bool]int64{true: c.failed}[at <= seconds])
			}
			if a := failingOf(t, n, Filter{}); a.Total+a.TotalSpared != 1 || (a.TotalSpared == 1) != c.spared {
				t.Errorf("%s, for %d s: %d services are failing, and %d spared", name, seconds, a.Total, a.TotalSpared)
			}
		}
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

func TestCallersAreHitAtOnceHoweverManyRelaysGotThroughBefore(t *testing.T) {
	n := newProxied(func(at int) (int64, int64) {
		return 500, map[int]int64{20: 100, 10: 500}[at] // The outage starts within a window.
	})
	want(t, blastOf(t, n, Filter{Callee: "checkout"}).Ranked.Services[0].Trouble, "hit")
}

func TestAProxyThatOnlyChecksHealthIsSparedUnlessItIsCalled(t *testing.T) {
	for calls, spared := range map[int64]string{0: "true", 10: "true", 11: "false"} {
		n := newShop()
		giveRole(n, "lb", api.RoleProxy)
		for at := 300; at > 0; at -= 10 {
			if relayed(n, at, 20, "lb", "checkout").Fail(10); calls > 0 {
				relayed(n, at, calls, "gw", "lb")
			}
		}
		want(t, edgesOf(t, n, Filter{Callee: "checkout"}).Failing[0].Spared, spared)
	}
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
		d := blastOf(t, n, Filter{Callee: "checkout"}).Doubtful[0]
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
