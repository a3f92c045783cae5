package e2e

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// The regions of these tests differ in their services, settings or ranges.

func TestCallersOfARouteCallTheRegionThatItsRelaysGoTo(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	// East's gateway sends its calls on to west's billing, and in the second minute to its own too. West's sends them to its own.
	s.calls(1, east, "cart", east.host("gateway"), 0, 120, false)
	s.calls(1, west, "kiosk", east.host("gateway"), 0, 120, false)
	s.calls(2, east, "gateway", west.host("billing"), 0, 120, false)
	s.calls(1, east, "gateway", east.host("billing"), 60, 120, false)
	s.calls(1, west, "web", west.host("gateway"), 0, 120, false)
	s.calls(1, west, "gateway", west.host("billing"), 0, 120, false)
	s.calls(1, east, "stock", east.host("billing"), 0, 120, false)
	// Then its route is to a service that east does not have, and no relay is seen.
	s.events[east] = append(s.events[east], api.Event{Kind: api.Route, Time: s.at(120), Service: "gateway", Port: 443, Backend: "ledger"})
	s.calls(1, east, "cart", east.host("gateway"), 120, 180, false)
	s.send(240, all...) // The last minute is idle.

	const cart, kiosk, web = "cart@east>billing@west 60", "kiosk@west>billing@west 60", "web@west>billing@west 60"
	for question, want := range map[string]struct{ edges, possibleLater []string }{
		"callee_region=west":                                   {[]string{cart, kiosk, web}, []string{"cart via gateway", "kiosk via gateway"}},
		"callee_region=west&callee=*":                          {[]string{cart, kiosk, web}, []string{"cart via gateway", "kiosk via gateway"}},
		"callee_region=west&callee=billing":                    {[]string{cart, kiosk, web}, []string{"cart via gateway", "kiosk via gateway"}},
		"callee_region=west&caller=cart":                       {[]string{cart}, []string{"cart via gateway"}},
		"callee_region=west&callee=billing&caller_region=west": {[]string{kiosk, web}, []string{"kiosk via gateway"}},
		"callee_region=west&callee=checkout":                   {},
		"callee_region=east":                                   {edges: []string{cart, kiosk, "stock@east>billing@east 60"}},
		"callee=billing":                                       {edges: []string{cart, kiosk, "stock@east>billing@east 60", web}},
		"callee_region=unknown":                                {},
		"caller=kiosk":                                         {edges: []string{kiosk}},
	} {
		for _, r := range all {
			first := r.finalEdges(during(s.start, s.at(60)) + "&" + question)
			if wantRows(t, r.name+"'s edges for "+question, edgeRows(first), want.edges...); len(first.PossibleCallers) > 0 {
				t.Errorf("%s has the possible callers %v", question, first.PossibleCallers)
			}
			var got []string
			for _, c := range r.finalEdges(during(s.at(60), s.at(120)) + "&" + question).PossibleCallers {
				got = append(got, c.Caller+" via "+c.Via)
			}
			wantRows(t, r.name+"'s possible callers for "+question, got, want.possibleLater...)
			r.checkViewsOfEdges(question, s.start, s.at(60), s.at(180))
		}
	}
	wantRows(t, "cart's later calls", edgeRows(west.finalEdges(during(s.at(60), s.at(180))+"&caller=cart")), "cart@east>billing@unknown 60", "cart@east>ledger@unknown 60")
	const cartSplit, kioskSplit, unleased = "cart@east>billing@unknown 60", "kiosk@west>billing@unknown 60", "cart@east>ledger@unknown 60"
	for question, want := range map[string][]string{
		"callee_region=unknown":                             {cartSplit, unleased, kioskSplit},
		"callee_region=unknown&callee=billing":              {cartSplit, kioskSplit},
		"callee_region=unknown&callee=led*":                 {unleased},
		"callee_region=unknown&callee=gateway":              {},
		"callee_region=unknown&caller=cart":                 {cartSplit, unleased},
		"callee_region=unknown&callee=*&caller_region=west": {kioskSplit},
	} {
		wantRows(t, question, edgeRows(west.finalEdges(during(s.at(60), s.at(180))+"&"+question)), want...)
		east.checkViewsOfEdges(question, s.at(60), s.at(180), s.at(180))
	}
	for _, scope := range []string{"", "&caller=cart"} {
		a := whole(west, "/v1/changes?base_from="+stamp(s.start)+"&base_to="+stamp(s.at(60))+"&"+during(s.at(120), s.at(180))+scope,
			func(a *api.ChangesAnswer) (api.Coverage, bool) { return a.Coverage, a.IsFinal() })
		i := slices.IndexFunc(a.Vanished, func(c api.Change) bool { return c.Caller == "cart" })
		if i < 0 || !slices.Equal(a.Vanished[i].BaseRegions, []api.RegionFlows{{Caller: "east", Callee: "west", Flows: 60}}) {
			t.Errorf("the vanished edges for %q are %+v", scope, a.Vanished)
		}
	}
}

// checkViewsOfEdges holds a question's series, latest rates and comparisons with an idle minute to its final edges.
func (r *region) checkViewsOfEdges(question string, from, to, idle time.Time) {
	r.t.Helper()
	want, span := map[string]int64{}, during(from, to)+"&"+question
	edges := r.finalEdges(span)
	for _, e := range edges.Edges {
		want[e.Caller+">"+e.Callee] += e.Flows
	}
	same := func(view string, got map[string]int64) {
		if !maps.Equal(got, want) {
			r.t.Errorf("for %s, %s has %v, and the edges %v", question, view, got, want)
		}
	}
	for _, times := range [][4]time.Time{{idle, idle.Add(time.Minute), from, to}, {from, to, idle, idle.Add(time.Minute)}} {
		got, ranges := map[string]int64{}, "base_from="+stamp(times[0])+"&base_to="+stamp(times[1])+"&"+during(times[2], times[3])
		a := whole(r, "/v1/changes?"+ranges+"&"+question, func(a *api.ChangesAnswer) (api.Coverage, bool) { return a.Coverage, true })
		for _, c := range slices.Concat(a.New, a.Vanished, a.Doubtful.New, a.Doubtful.Vanished) {
			if c.Caller != "gateway" {
				got[c.Caller+">"+c.Callee] += c.Flows + c.BaseFlows
			}
		}
		same("the comparison "+ranges, got)
	}
	if !strings.Contains(question, "caller=") && !strings.Contains(question, "callee=") {
		return
	}
	got, total := map[string]int64{}, int64(0)
	series := whole(r, "/v1/series?"+span, func(a *api.SeriesAnswer) (api.Coverage, bool) { return a.Coverage, a.IsFinal() })
	for i, point := range series.Points {
		total += point.Flows
		for _, s := range series.Series {
			got[s.Caller+">"+s.Callee] += s.Flows[i]
		}
	}
	if same("the series", got); total != edges.Flows {
		r.t.Errorf("for %s, the points have %d flows, and the edges %d", question, total, edges.Flows)
	}
	for _, e := range r.finalEdges(span + "&latest=true").Edges {
		if e.Latest != nil && e.Latest.Rate == 0 && e.LastSeen.Equal(to) {
			r.t.Errorf("for %s, the edge %+v seems to have stopped", question, e)
		}
	}
}

func TestEveryRegionCountsTheRangeThatOneHasWidenedToHours(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	run(t, "settings", "set", "fine-retention", "1h", "--yes", "--to", west.Addr(0))
	s.start = s.start.Truncate(time.Hour).Add(-4 * time.Hour)
	for _, r := range all {
		for i := range s.events[r] {
			s.events[r][i].Time = s.start
		}
		s.calls(1, r, "web", r.host("cart"), 0, 60, false)
		s.calls(1, r, "web", r.host("cart"), 600, 660, false)
		s.calls(1, r, "web", r.host("cart"), 3*3600, 3*3600+1, false)
	}
	s.send(4*3600, all...)
	a := whole(east, "/v1/edges?"+during(s.at(600), s.at(660)), func(a *api.EdgesAnswer) (api.Coverage, bool) {
		return a.Coverage, a.IsFinal() && a.To.Sub(a.From) == time.Hour
	})
	wantRows(t, "the whole hour", edgeRows(a), "web@east>cart@east 120", "web@west>cart@west 120")
	for _, span := range []string{during(s.at(600), s.at(660)), during(s.start, s.at(3600))} {
		series := whole(east, "/v1/series?callee=cart&"+span, func(a *api.SeriesAnswer) (api.Coverage, bool) { return a.Coverage, true })
		if len(series.Points) != 1 || series.Points[0].Flows != 240 {
			t.Errorf("the series of %s is %+v", span, series.Points)
		}
	}
	changes := whole(east, "/v1/changes?"+during(s.at(600), s.at(660)), func(a *api.ChangesAnswer) (api.Coverage, bool) { return a.Coverage, true })
	if !changes.From.Equal(s.start) || !changes.BaseTo.Equal(s.start) {
		t.Errorf("the hour from %s is compared with the time up to %s", changes.From, changes.BaseTo)
	}
}

func TestTimeBeforeARegionGainedARangeWarns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	outside := netip.MustParseAddr("10.9.0.1")
	s.events[west] = append(s.events[west], api.Event{Kind: api.Acquire, Time: s.start, Address: outside, Workload: "ledger-1", Service: "ledger"})
	s.calls(1, east, "web", outside, 0, 60, false)
	s.send(60, all...)
	east.finalEdges(during(s.start, s.at(60)))

	for _, ranges := range []string{"10.2.0.0/16,10.9.0.0/16", "10.2.0.0/17,10.9.0.0/16"} {
		run(t, "regions", "set", "west", "--region-ranges", ranges, "--to", west.Addr(0))
		eventually(t, func() error {
			if got := fmt.Sprint(ok[api.RegionsAnswer](east.cluster, "/v1/regions", nil).Regions[1].Ranges); got != "["+strings.ReplaceAll(ranges, ",", " ")+"]" {
				return fmt.Errorf("east has the ranges %s", got)
			}
			return nil
		})
		if s.seq == 1 {
			s.calls(1, east, "web", outside, 60, 120, false)
			s.send(120, all...)
		}
		if a := east.finalEdges("callee=ledger&" + during(s.start, s.at(60))); len(a.Edges) > 0 || warningOf(a.Coverage, api.WarnRegionAdded) == "" {
			t.Errorf("with %s, the time before has %v and %v", ranges, edgeRows(a), a.Warnings)
		}
		if a := east.finalEdges("callee=ledger&" + during(s.at(60), s.at(120))); a.Flows != 60 || warningOf(a.Coverage, api.WarnRegionAdded) != "" {
			t.Errorf("with %s, the time after has %v and %v", ranges, edgeRows(a), a.Warnings)
		}
	}
}

func TestWatermarksOfALostRegionOutlastARestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.calls(1, west, "web", west.host("cart"), 0, 60, false)
	s.send(60, all...)
	before := east.finalEdges(during(s.start, s.at(60)))
	// A round of copying that has brought later progress has begun after that answer. The second shows that the first has ended.
	for _, second := range []int{61, 62} {
		s.send(second, west)
		eventually(t, func() error {
			for _, source := range ok[api.SourcesAnswer](east.cluster, "/v1/sources?kind=leases", nil).Sources {
				if source.Name == "region:west" && source.Progress.Equal(s.at(second)) {
					return nil
				}
			}
			return errors.New("east has not copied west's progress")
		})
	}
	must(west.Down())
	must(east.Down())
	east.start()
	eventually(t, func() error {
		if a := ok[api.EdgesAnswer](east.cluster, "/v1/edges", nil); !a.Partial || !a.SettledBefore.Equal(before.SettledBefore) || !a.FinalBefore.Equal(before.FinalBefore) {
			return fmt.Errorf("after the restart the regions are %+v, and were %+v", a.Regions, before.Regions)
		}
		return nil
	})
}

func TestWhoisFindsAnAddressInEveryRegionsNetworks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	acquired, pods := s.start.Add(123), api.Scope{Network: "pods", Local: []netip.Prefix{netip.MustParsePrefix("10.244.0.0/16")}}
	for _, r := range all {
		events := []api.Event{
			{Kind: api.Acquire, Time: s.start, Prefix: netip.MustParsePrefix("0.0.0.0/0"), Workload: "internet", Service: "internet"},
			{Kind: api.Acquire, Time: acquired, Address: netip.MustParseAddr("10.244.0.9"), Workload: "both", Service: r.name + "-both"},
			{Kind: api.Acquire, Time: acquired, Address: netip.AddrFrom4([4]byte{10, 244, 0, byte(r.number)}), Workload: "job", Service: r.name + "-job"},
		}
		ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", Scope: pods, Events: events})
	}
	s.send(60, all...)
	east.finalEdges(during(s.start, s.at(60)))
	at := "&at=" + stamp(s.at(10))
	eventually(t, func() error {
		if a := ok[api.WhoisAnswer](east.cluster, "/v1/whois?address=10.244.0.2"+at, nil); a.Service != "west-job" || a.Region != "west" || !a.Settled || !a.From.Equal(acquired) {
			return fmt.Errorf("west's pod is %+v", a)
		}
		return nil
	})
	both := ok[api.HistoryAnswer](east.cluster, "/v1/whois/history?address=10.244.0.9&"+during(s.at(10), s.at(20)), nil)
	var got []string
	for _, n := range both.Networks {
		got = append(got, n.Holders[0].Service+"@"+n.Holders[0].Region)
	}
	wantRows(t, "the holders of an IP that both have", got, "internet@east", "east-both@east", "west-both@west")
	if a := ok[api.WhoisAnswer](east.cluster, "/v1/whois?address=10.244.0.9&network=pods"+at, nil); a.Service != "east-both" || len(a.Networks) != 1 {
		t.Errorf("in east's own network it is %+v", a)
	}
	west.cutOff(true)
	if a := ok[api.WhoisAnswer](east.cluster, "/v1/whois?address=10.244.0.2"+at, nil); a.Settled || !a.Stale || len(a.Warnings) == 0 || a.Warnings[0].Code != api.WarnPartial {
		t.Errorf("during a cut west's pod is %+v", a)
	}
}

func TestRetiredRegionThatStillRunsMakesAnswersPartial(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west := all[0], all[1]
	run(t, "regions", "retire", "west", "--yes", "--to", east.Addr(0))
	later := "/v1/edges?" + during(time.Now().Add(time.Minute), time.Now().Add(2*time.Minute))
	eventually(t, func() error {
		if a := ok[api.EdgesAnswer](east.cluster, later, nil); !strings.Contains(warningOf(a.Coverage, api.WarnPartial), "is still running") {
			return fmt.Errorf("east does not miss west: %v", a.Warnings)
		}
		return nil
	})
	run(t, "regions", "retire", "east", "--yes", "--to", west.Addr(0))
	whole(east, later, func(a *api.EdgesAnswer) (api.Coverage, bool) { return a.Coverage, !a.Partial })
}
