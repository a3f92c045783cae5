package query

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func hasCode(c api.Coverage, code api.WarningCode) bool {
	return slices.Contains(codes(c.Warnings), code)
}

func TestFlowsThatAProbeHasYetToSendAreNoSureFall(t *testing.T) {
	for reached, sure := range map[int]string{1: "[1 true]", 160: "[0 false]"} {
		n := newShop()
		n.Control.FinalBefore = ago(200)
		n.Control.Fleet.Behind = []api.Source{{Name: "probe", State: api.SourceActive, Stated: true, Progress: ago(reached).UTC()}}
		steady(n, "cart", 700, 160, 100, 0)
		f := Filter{Callee: "checkout", Range: Range{To: ago(100).UTC()}, Latest: true}
		want(t, []any{changesOf(t, n, f).TotalChanged, edgesOf(t, n, f).Edges[0].Latest.Stopped}, sure)
	}
}

func TestLateCallsThatAFrontRejectedAreNamedAtItsBackend(t *testing.T) {
	n := newFronted()
	n.Add(0, ago(500), 100, "web", "shop/orders")
	late := on(80, n.Add(0, ago(200), 100, "web", "shop/vip"))
	late.Fail(100)
	late.Late = true
	f := Filter{Callee: "shop/orders", Range: Range{To: ago(120).UTC()}}
	changes := changesOf(t, n, f)
	want(t, []any{hasCode(edgesOf(t, n, f).Coverage, api.WarnLateFlows), hasCode(blastOf(t, n, f).Coverage, api.WarnLateFlows), changes.TotalVanished, changes.Doubtful.TotalVanished},
		"[true true 0 1]")
}

func TestAPairWithNoFlowsInOpenWindowsHasNoAllClearInAnyView(t *testing.T) {
	n := newShop()
	steady(n, "web", 700, 0, 10, 0)
	for caller, pending := range map[string]string{"cart": "[true true]", "web": "[false false]"} {
		f := Filter{Caller: caller, Callee: "checkout"}
		why := ask(t, func(done func(*api.ExplainAnswer, *api.Error)) { engineOf(n).Explain(f, done) })
		want(t, []bool{hasCode(why.Coverage, api.WarnLeasesPending), hasCode(changesOf(t, n, f).Coverage, api.WarnLeasesPending)}, pending)
	}
}

func TestAServiceWhoseCallersAreAllPossibleHasNoAllClear(t *testing.T) {
	n := newShop()
	n.Add(0, ago(200), 10, "web", "gw").Unresolved = true
	relayed(n, 200, 10, "gw", "checkout")
	f := Filter{Callee: "checkout", Range: Range{To: ago(120).UTC()}}
	want(t, codes(edgesOf(t, n, f).Warnings), "[target_unknown]")
	n.Add(0, ago(200), 10, "cart", "checkout")
	want(t, codes(edgesOf(t, n, f).Warnings), "[]")
}

// newUnrelayed has web call checkout through gw for two hours. The relay has flows at some times, and at the others gw calls cart.
func newUnrelayed(relays func(at int) bool) *querytest.Node {
	n := newShop()
	giveRole(n, "gw", api.RoleGateway)
	for at := 7000; at > 0; at -= 10 {
		if n.Add(0, ago(at), 10, "web", "gw", "checkout"); relays(at) {
			relayed(n, at, 10, "gw", "checkout")
		} else {
			relayed(n, at, 1, "gw", "cart")
		}
	}
	n.Add(0, ago(200), 10, "checkout", "search")
	return n
}

func TestCallersAreHitOnceTheirRelayHasStoppedThroughFinalWindows(t *testing.T) {
	warned := map[string]bool{"it is back": true, "it is seen only as it reconnects": true} // Every silence is reported.
	for name, c := range map[string]struct {
		relays func(at int) bool
		since  time.Duration
	}{
		"it goes on":                       {func(int) bool { return true }, 0},
		"it stopped":                       {func(at int) bool { return at > 400 }, 400 * time.Second},
		"it stopped over an hour ago":      {func(at int) bool { return at > 5000 }, 5000 * time.Second},
		"a late lease may still bring it":  {func(at int) bool { return at > 140 }, 0},
		"it is back":                       {func(at int) bool { return at > 400 || at < 20 }, 0},
		"no probe has ever seen it":        {func(int) bool { return false }, 0},
		"it is seen only as it reconnects": {func(at int) bool { return at%600 == 0 }, 0},
	} {
		n, trouble := newUnrelayed(c.relays), map[bool]api.Trouble{true: api.CallHit}[c.since > 0]
		for _, f := range []Filter{{Callee: "checkout"}, {Caller: "web"}, {Callee: "gw"}, {Callee: "checkout", Range: Range{Since: 30 * time.Second}}, {}} {
			a := edgesOf(t, n, f)
			if since := a.Edges[0].UnrelayedSince; hasCode(a.Coverage, api.WarnNotRelayed) != (c.since > 0 || warned[name]) || time.Duration(secondsAgo(since))*time.Second != c.since {
				t.Errorf("%s: %+v has %v and %v", name, f, since, a.Warnings)
			}
		}
		if troubleIn(t, n, "checkout") != trouble || troubleIn(t, n, "search") != trouble {
			t.Errorf("%s: a radius does not have web as %q", name, trouble)
		}
		var got, due []any
		for _, s := range failingOf(t, n, Filter{}).Services {
			if s.Severity == api.Critical {
				got = append(got, s.Service, s.Root, s.Victims, s.UnrelayedBy, querytest.Now.Sub(s.Since))
			}
		}
		if c.since > 0 {
			due = []any{"checkout", true, []string{"web"}, []string{"gw"}, c.since}
		}
		want(t, got, fmt.Sprint(due))
	}
}

func TestAGatewayWhoseProbeMayHaveStoppedGivesAWarningAndHitsNobody(t *testing.T) {
	n := newUnrelayed(func(at int) bool { return at > 400 })
	n.Parts[0].Rows = slices.DeleteFunc(n.Parts[0].Rows, func(row querytest.Row) bool { return row.Pair.Callee() == n.ID("cart") })
	n.Sources = []api.Source{{State: api.SourceActive, Progress: ago(1).UTC()}, {State: api.SourceEnded, Progress: ago(3000).UTC()}}
	want(t, troubleIn(t, n, "checkout"), "hit")
	n.Sources[1].Progress = ago(395).UTC()
	a := edgesOf(t, n, Filter{Callee: "checkout"})
	want(t, []any{hasCode(a.Coverage, api.WarnNotRelayed), a.Edges[0].UnrelayedSince.IsZero(), troubleIn(t, n, "checkout")}, "[true true ]")
	failing := failingOf(t, n, Filter{})
	want(t, []any{failing.Total, failing.Services[0].Severity}, "[1 warning]")
}

// No flow to it fails, so no count makes it stand out among many pairs.
func TestAServiceWhoseRelayHasStoppedIsTheRootOfItsCallersFailures(t *testing.T) {
	n := newUnrelayed(func(at int) bool { return at > 400 })
	for at := 300; at > 0; at -= 10 {
		n.Add(0, ago(at), 10, "mobile", "web").Fail(10)
	}
	for i := range 40 {
		giveRole(n, fmt.Sprint("other-", i), api.RoleService)
	}
	for i := range 40 * 40 {
		n.Add(0, ago(200), 1, fmt.Sprint("other-", i/40), fmt.Sprint("other-", i%40))
	}
	var got []any
	for _, s := range failingOf(t, n, Filter{}).Services {
		got = append(got, s.Service, s.Root, s.Needs)
	}
	want(t, got, "[checkout true [] web false [checkout]]")
}

func TestHealthChecksOfAnIdleRouteHitNobody(t *testing.T) {
	n := newShop()
	giveRole(n, "gw", api.RoleGateway)
	for at := 2000; at > 0; at -= 10 {
		n.Add(0, ago(at), 1, "mobile", "gw", "checkout")
		if relayed(n, at, 1, "gw", "cart"); at > 600 {
			n.Add(0, ago(at), 10, "web", "gw", "checkout")
			relayed(n, at, 10, "gw", "checkout")
		}
	}
	a := edgesOf(t, n, Filter{Callee: "checkout"})
	want(t, []any{hasCode(a.Coverage, api.WarnNotRelayed), a.TotalUnrelayed, failingOf(t, n, Filter{}).Services[0].Severity}, "[true 0 warning]")
}

func TestAStoppedRelayHitsNoBackendOfAFrontsOtherPort(t *testing.T) {
	n := newFronted()
	giveRole(n, "gw", api.RoleGateway)
	lead(n, "shop/vip", 81, "shop/search")
	for at := 2000; at > 0; at -= 10 {
		if on(80, n.Add(0, ago(at), 10, "web", "gw", "shop/vip")); at > 600 {
			on(80, relayed(n, at, 10, "gw", "shop/vip"))
		}
	}
	want(t, []api.Trouble{troubleIn(t, n, "shop/vip")}, "[hit]")
	for _, u := range edgesOf(t, n, Filter{Caller: "web"}).Unrelayed {
		want(t, u.Callee, "shop/orders")
	}
}

func TestAProbeThatIsAwaitedAgainMayHaveBeenTheGateways(t *testing.T) {
	n := newUnrelayed(func(at int) bool { return at > 400 })
	n.Parts[0].Rows = slices.DeleteFunc(n.Parts[0].Rows, func(row querytest.Row) bool { return row.Pair.Callee() == n.ID("cart") })
	for _, state := range []api.SourceState{api.SourceSilent, api.SourceEnded, api.SourceRetired} {
		for idle, stranded := range map[float64]string{100: "0", 3000: "1"} {
			n.Sources = []api.Source{{State: state, Progress: time.Unix(0, 0), IdleSeconds: idle}}
			want(t, len(edgesOf(t, n, Filter{Callee: "checkout"}).Unrelayed), stranded)
		}
	}
}

func TestStrandedCallsAreCountedBeforeTheLimit(t *testing.T) {
	n := newUnrelayed(func(at int) bool { return at > 400 })
	n.Add(0, ago(130), 1, "mobile", "gw", "checkout")
	a := edgesOf(t, n, Filter{Callee: "checkout", Limit: 1})
	want(t, []int{len(a.Unrelayed), a.TotalUnrelayed}, "[1 2]")
}

func TestAProbeThatStopsOnceAGatewaysSilenceHasShownExcusesNothing(t *testing.T) {
	n := newUnrelayed(func(at int) bool { return at > 400 })
	n.Parts[0].Rows = slices.DeleteFunc(n.Parts[0].Rows, func(row querytest.Row) bool { return row.Pair.Callee() == n.ID("cart") })
	for stopped, stranded := range map[int]string{400: "0", 360: "0", 300: "1", 200: "1"} {
		n.Sources = []api.Source{{State: api.SourceEnded, Progress: ago(stopped).UTC()}}
		want(t, len(edgesOf(t, n, Filter{Callee: "checkout"}).Unrelayed), stranded)
	}
}

func TestARestoreExcusesOnlyARelayThatStoppedWithIt(t *testing.T) {
	n := newUnrelayed(func(at int) bool { return at > 3000 })
	n.Parts[0].Rows = slices.DeleteFunc(n.Parts[0].Rows, func(row querytest.Row) bool { return row.Pair.Callee() == n.ID("cart") })
	for restored, stranded := range map[int]string{1000: "1", 2900: "0", 4000: "1"} {
		n.Control.Notices = control.Notices{}.With(control.Notice{Code: control.Restored, From: ago(restored + 100), To: ago(restored)})
		a := edgesOf(t, n, Filter{Callee: "checkout"})
		want(t, []any{len(a.Unrelayed), codes(a.Warnings)}, "["+stranded+" [not_relayed]]")
	}
}

func TestAStoppedProxyStaysARootBetweenItsCallersCalls(t *testing.T) {
	n := newShop()
	giveRole(n, "lb", api.RoleProxy)
	for at := 3000; at > 50; at -= 10 {
		if at > 600 {
			n.Add(0, ago(at), 10, "web", "lb", "checkout")
			relayed(n, at, 10, "lb", "checkout")
		} else {
			n.Add(0, ago(at), 10, "web", "lb").Unresolved = true
		}
	}
	var got []any
	for _, s := range failingOf(t, n, Filter{}).Services {
		got = append(got, s.Service, s.Victims)
	}
	want(t, []any{edgesOf(t, n, Filter{Callee: "checkout"}).TotalUnrelayed, got}, "[1 [checkout [web]]]")
}

func TestLateRelaysExcuseAStopOnlyIfTheyCoverIt(t *testing.T) {
	for _, c := range []struct {
		stopsUntil, lateUntil int
		excuse                api.Excuse
	}{{0, 150, api.ExcuseLateRelays}, {0, 600, ""}, {300, 300, api.ExcuseLateRelays}, {300, 600, ""}} {
		n := newUnrelayed(func(at int) bool { return at > 900 || at <= c.stopsUntil })
		id := outagesOf(t, engineOf(n), lasting(time.Hour)).Outages[0].ID
		for at := 900; at > c.lateUntil; at -= 10 {
			row := n.Add(0, ago(at), 10, "gw", "checkout")
			row.Relay, row.Late, n.Control.Fleet.LateFlows = true, true, 1
		}
		if o := outagesOf(t, engineOf(n), lasting(time.Hour)).Outages[0]; o.Excuse != c.excuse || o.ID != id || (o.Severity == api.Critical) != (c.excuse == "") {
			t.Errorf("%+v: it has %+v", c, o)
		}
	}
}
