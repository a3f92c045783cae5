package query

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/imports"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/outage/observe"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// recorded returns an outage in which all 100 calls of each caller failed. Its times are so many seconds ago, and until is 0 while it goes on.
func recorded(service string, kind outage.Kind, since, until int, callers ...string) outage.Record {
	o := outage.Record{Service: service, Outage: outage.Outage{Kind: kind, Since: ago(since).Window()}}
	if until > 0 {
		o.Until, o.Ending, o.Final = ago(until).Window(), outage.Recovered, until > 200
	}
	for _, caller := range callers {
		all := outage.Count{Calls: 100, Bad: 100}
		o.Victims = append(o.Victims, outage.Victim{Path: outage.Path{Caller: caller}, Since: o.Since, Until: o.Until, Count: all, Recent: all})
		o.Calls, o.Bad, o.Recent = o.Calls+100, o.Bad+100, o.Recent+100
	}
	return o
}

func outagesOf(t *testing.T, e *Engine, f OutageFilter) *api.OutagesAnswer {
	t.Helper()
	return ask(t, func(done func(*api.OutagesAnswer, *api.Error)) { e.Outages(f, done) })
}

func secondsAgo(at time.Time) int {
	if at.IsZero() {
		return 0
	}
	return int(querytest.Now.Sub(at).Seconds())
}

func showOutages(a *api.OutagesAnswer) (lines []string) {
	for _, o := range a.Outages {
		line := fmt.Sprintf("%s %d-%d %d/%d %s victims=%d", o.Service, secondsAgo(o.Since), secondsAgo(o.Until), o.Failed, o.Calls, o.Severity, o.TotalVictims)
		if !o.Root {
			line += fmt.Sprint(" by", o.CausedBy)
		}
		if o.Pages {
			line += " pages"
		}
		lines = append(lines, line+";")
	}
	return lines
}

func lasting(d time.Duration) OutageFilter {
	return OutageFilter{Filter: Filter{Range: Range{Since: d}}}
}

func TestFlowsAndRequestsOfOneIncidentAreOneOutageInEveryRange(t *testing.T) {
	n := newShop()
	n.Records = []outage.Record{
		recorded("checkout", outage.ClosedPort, 9000, 0, "search"),
		recorded("checkout", outage.Errors, 7210, 7000, "mobile"),
		recorded("checkout", outage.FailedFlows, 7200, 0, "web", "cart"),
		recorded("checkout", outage.Errors, 600, 400, "mobile"),
	}
	going := "checkout 7210-0 200/200 critical victims=3 pages; checkout 9000-0 100/100 warning victims=1;"
	want(t, showOutages(outagesOf(t, engineOf(n), lasting(time.Minute))), "["+going+"]")
	want(t, showOutages(outagesOf(t, engineOf(n), lasting(24*time.Hour))), "["+going+" checkout 600-400 100/100 critical victims=1;]")
	want(t, showOutages(outagesOf(t, engineOf(n), OutageFilter{Filter: Filter{Caller: "search"}})), "[checkout 9000-0 100/100 warning victims=1;]")
	want(t, showOutages(outagesOf(t, engineOf(n), OutageFilter{Filter: Filter{Callee: "cart"}})), "[]")
}

func TestANewRecordRegroupsNoFinalOutage(t *testing.T) {
	n := newShop()
	n.Records = []outage.Record{
		recorded("checkout", outage.FailedFlows, 1000, 700, "cart"), recorded("checkout", outage.FailedFlows, 880, 0, "search"),
		recorded("checkout", outage.Refused, 720, 0, "web"), recorded("checkout", outage.FailedFlows, 570, 0, "mobile"),
	}
	for i := range n.Records {
		n.Records[i].Found = n.Records[i].Since
	}
	n.Records[0].Closed = ago(670).Window()
	for _, known := range [][]outage.Record{n.Records[:3], n.Records} {
		n.Records = known
		if all := showOutages(outagesOf(t, engineOf(n), lasting(time.Hour))); all[len(all)-1] != "checkout 1000-700 100/100 critical victims=1;" {
			t.Errorf("with %d records, the outages are %v", len(known), all)
		}
	}
}

func TestACauseExplainsAnOutageOnlyForAsLongAsItLasts(t *testing.T) {
	for ends, text := range map[[2]int]string{
		{0, 0}:     "[checkout 900-0 100/100 critical victims=1 pages; cart 880-0 100/100 critical victims=1 by[checkout];]",
		{600, 0}:   "[cart 880-0 100/100 critical victims=1 pages; checkout 900-600 100/100 critical victims=1;]",
		{600, 580}: "[cart 880-580 100/100 critical victims=1 by[checkout]; checkout 900-600 100/100 critical victims=1;]",
		{600, 300}: "[cart 880-300 100/100 critical victims=1; checkout 900-600 100/100 critical victims=1;]",
	} {
		n := newShop()
		n.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 900, ends[0], "cart"), recorded("cart", outage.FailedFlows, 880, ends[1], "web")}
		want(t, showOutages(outagesOf(t, engineOf(n), lasting(time.Hour))), text)
	}
}

func TestAnOldIDLeadsToTheCorrectedOutageOrSaysThatItWasWithdrawn(t *testing.T) {
	n := newShop()
	n.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 90, 0, "cart")}
	byID := OutageFilter{ID: outagesOf(t, engineOf(n), OutageFilter{}).Outages[0].ID}
	n.Records = []outage.Record{recorded("checkout", outage.ClosedPort, 9000, 0, "search"), recorded("checkout", outage.FailedFlows, 60, 0, "cart")}
	want(t, showOutages(outagesOf(t, engineOf(n), byID)), "[checkout 60-0 100/100 critical victims=1 pages;]")
	n.Records = n.Records[:1]
	if a := outagesOf(t, engineOf(n), byID); !a.Withdrawn || a.Total != 0 {
		t.Errorf("the answer is %+v", a)
	}
	n.Judged = &judge.Need{}
	if outagesOf(t, engineOf(n), byID).Withdrawn {
		t.Error("a judge that is behind has withdrawn it")
	}
	engineOf(n).Outages(OutageFilter{ID: "12-f0-!"}, func(_ *api.OutagesAnswer, refusal *api.Error) {
		if refusal == nil || refusal.Code != api.CodeInvalid {
			t.Errorf("a wrong id gets %v", refusal)
		}
	})
}

func TestAnEndThatNeverSettlesHoldsItsPageOnlyAsLongAsItsAlert(t *testing.T) {
	for until, pages := range map[int]bool{100: true, 400: false} {
		n := newShop()
		n.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 900, until, "cart")}
		n.Records[0].Held, n.Records[0].Final = true, false
		if a := outagesOf(t, engineOf(n), lasting(time.Hour)); a.Outages[0].Pages != pages {
			t.Errorf("%d s after its end: %v", until, showOutages(a))
		}
	}
}

func TestAServiceThatMayBeCutOffIsNotSaidToBeOnlyAVictim(t *testing.T) {
	for _, isolated := range []bool{true, false} {
		n := newShop()
		n.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 900, 0, "cart"), recorded("cart", outage.FailedFlows, 900, 0, "web")}
		n.Records[1].Isolated = isolated
		all, failing := outagesOf(t, engineOf(n), lasting(time.Hour)).Outages, failingOf(t, n, Filter{}).Services
		if all[0].MayBeRoot || all[1].MayBeRoot != isolated || failing[1].MayBeRoot != isolated || slices.Contains(failing[0].OrRoot, "cart") != isolated {
			t.Errorf("if cart reaching nobody is %v: %+v and %+v", isolated, all, failing)
		}
	}
}

func TestAnImportedOutagePagesOnlyIfALiveSourceMayHaveShownIt(t *testing.T) {
	n := newShop()
	n.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 900, 0, "cart")}
	n.Control.Imports.All, n.Control.Fleet.Newest = []imports.Record{{First: ago(2000), Last: ago(600), Flows: 1}}, ago(600)
	want(t, showOutages(outagesOf(t, engineOf(n), OutageFilter{})), "[checkout 900-0 100/100 critical victims=1 pages;]")
	n.Control.Fleet.Sources = 0
	want(t, showOutages(outagesOf(t, engineOf(n), OutageFilter{})), "[checkout 900-0 100/100 critical victims=1;]")
	n.Control.Fleet.Sources, n.Control.Imports.All[0].State = 1, api.ImportOpen
	want(t, showOutages(outagesOf(t, engineOf(n), OutageFilter{})), "[checkout 900-0 100/100 critical victims=1;]")
	n.Control.Fleet.Newest = ago(1)
	want(t, showOutages(outagesOf(t, engineOf(n), OutageFilter{})), "[checkout 900-0 100/100 critical victims=1 pages;]")
}

func TestRegionsRecordsAreJoinedAndRankedAfterTheMerge(t *testing.T) {
	f := newTwoRegions()
	in := func(region string, o outage.Record) outage.Record {
		o.Region, o.Victims[0].Region = region, region
		return o
	}
	f.east.Records = []outage.Record{in("east", recorded("checkout", outage.FailedFlows, 7200, 0, "search")), in("east", recorded("cart", outage.FailedFlows, 7190, 0, "web"))}
	f.west.Records = []outage.Record{in("west", recorded("checkout", outage.FailedFlows, 7210, 0, "cart"))}
	f.west.Records[0].Victims[0].Region = "east"
	e := New(Config{Node: f.east, Host: f.east, Fleet: f})
	a := outagesOf(t, e, OutageFilter{})
	want(t, showOutages(a), "[checkout 7210-0 200/200 critical victims=2 pages; cart 7190-0 100/100 critical victims=1 by[checkout];]")
	want(t, a.Outages[0].Regions, "[east west]")
	want(t, outagesOf(t, e, OutageFilter{Filter: Filter{RegionFilter: RegionFilter{CalleeRegion: "west"}}}).Total, "1")
}

func TestAJudgeThatIsBehindIsNoAllClearAndMovesNoWatermark(t *testing.T) {
	n := newShop()
	kept := outagesOf(t, engineOf(n), OutageFilter{})
	settled, final := hop.At(kept.SettledBefore).Window(), hop.At(kept.FinalBefore).Window()
	for at, stale := range map[judge.Need]bool{
		{AsOf: ago(60), Settled: settled, Final: final}:               true,
		{AsOf: hop.Forever, Settled: settled - 10, Final: final - 10}: true,
		{AsOf: hop.Forever, Settled: settled, Final: final - 7}:       true,
		{AsOf: hop.Forever, Settled: settled - 2, Final: final - 2}:   false,
	} {
		n.Judged = &at
		a := outagesOf(t, engineOf(n), OutageFilter{})
		if a.Stale != stale || hop.At(a.AsOf) > at.AsOf || !a.FinalBefore.Equal(kept.FinalBefore) || !a.SettledBefore.Equal(kept.SettledBefore) {
			t.Errorf("judged up to %+v, the answer is as of %s, final before %s, and stale: %t", at, a.AsOf, a.FinalBefore, a.Stale)
		}
	}
	// Only the next windows show that a relay had stopped as a range ended.
	n.Judged = &judge.Need{AsOf: hop.Forever, Settled: settled, Final: final - 30}
	for end, stale := range map[hop.Window]bool{final - 30: true, final - 300: false} {
		if a := edgesOf(t, n, Filter{Range: Range{To: end.Start().UTC()}}); a.Stale != stale {
			t.Errorf("a range that ends %d windows before the watermark has %v", final-end, a.Warnings)
		}
	}
}

func TestABacklogOfTheJudgeLabelsWhatItMayHide(t *testing.T) {
	n := newShop()
	for _, skipped := range []bool{false, true} {
		n.Backlog = func(v *judge.View) { v.GapFrom, v.GapTo, v.Skipped = ago(7200).Window(), ago(320).Window(), skipped }
		edges := edgesOf(t, n, Filter{})
		if edges.Stale || slices.Contains(codes(edges.Warnings), api.WarnUnjudged) != skipped || outagesOf(t, engineOf(n), OutageFilter{}).Stale != skipped {
			t.Errorf("skipped: %t; the live edges have %v, and the outages %v", skipped, edges.Warnings, outagesOf(t, engineOf(n), OutageFilter{}).Warnings)
		}
		if !edgesOf(t, n, lasting(time.Hour).Filter).Stale {
			t.Error("a range in the backlog is not stale")
		}
	}
}

func TestAPromptJudgeThatHasNotFollowedAWatermarkIsStale(t *testing.T) {
	n := newShop()
	kept := outagesOf(t, engineOf(n), OutageFilter{})
	settled, final := hop.At(kept.SettledBefore).Window(), hop.At(kept.FinalBefore).Window()
	for _, c := range []struct {
		behind    hop.Window
		wholeAsOf hop.Time
		stale     bool
	}{{1, ago(8), true}, {1, ago(2), false}, {0, ago(8), false}} {
		n.Judged, n.WholeAsOf = &judge.Need{AsOf: hop.Forever, Settled: settled - c.behind, Final: final}, c.wholeAsOf
		if a := outagesOf(t, engineOf(n), OutageFilter{}); a.Stale != c.stale {
			t.Errorf("%+v: %v", c, a.Warnings)
		}
	}
}

func TestOutagesThatWereDeletedForRoomLeaveCountsFresh(t *testing.T) {
	n := newShop()
	n.Backlog = func(v *judge.View) { v.Dropped = ago(1800).Window() }
	if a := edgesOf(t, n, lasting(time.Hour).Filter); a.Stale || !slices.Contains(codes(a.Warnings), api.WarnUnjudged) {
		t.Errorf("the edges have %v", a.Warnings)
	}
	if !outagesOf(t, engineOf(n), lasting(time.Hour)).Stale || outagesOf(t, engineOf(n), lasting(time.Minute)).Stale {
		t.Error("only the list that lacks some must be stale")
	}
}

func TestWindowsThatTheJudgeHasLostOrStillOwesAreNoAllClear(t *testing.T) {
	n := newShop()
	settled := hop.At(outagesOf(t, engineOf(n), OutageFilter{}).SettledBefore).Window()
	owed := func(at hop.Window) func(*judge.View) {
		return func(v *judge.View) { v.Withheld = []observe.Withheld{{Name: observe.Name{Service: "db"}, At: at}} }
	}
	lost := func(from hop.Window) func(*judge.View) {
		return func(v *judge.View) { v.Lost = [][2]hop.Window{{from, from + 1}} }
	}
	for i, c := range []struct {
		gap   func(*judge.View)
		stale bool
	}{{owed(settled - 1), true}, {owed(settled), false}, {lost(settled), true}, {lost(ago(7200).Window()), false}} {
		n.Backlog = c.gap
		if a := outagesOf(t, engineOf(n), lasting(time.Hour)); a.Stale != c.stale {
			t.Errorf("case %d has %v", i, a.Warnings)
		}
	}
}

func TestAnAnswerSaysWhichOfItsCalleesWereSummedOrMetABug(t *testing.T) {
	n := newShop()
	n.Backlog = func(v *judge.View) {
		v.Doubted = []observe.Doubted{
			{Name: observe.Name{Service: "checkout"}, Doubts: []observe.Doubt{{From: ago(600).Window(), To: ago(590).Window()}}},
			{Name: observe.Name{Service: "cart"}, Doubts: []observe.Doubt{{From: ago(7200).Window(), To: ago(7190).Window(), Bug: true}}},
		}
	}
	says := func(c api.Coverage) string {
		return fmt.Sprint(c.Stale, slices.Contains(codes(c.Warnings), api.WarnUnjudged))
	}
	about := func(callee string, d time.Duration) string {
		return says(edgesOf(t, n, Filter{Callee: callee, Range: Range{Since: d}}).Coverage)
	}
	want(t, []string{about("checkout", time.Hour), about("checkout", time.Minute), about("cart", time.Hour), about("cart", 3*time.Hour)}, "[false true false false false false false true]")
	want(t, []string{says(outagesOf(t, engineOf(n), lasting(time.Hour)).Coverage), says(outagesOf(t, engineOf(n), lasting(3*time.Hour)).Coverage)}, "[false true true true]")
}

func TestADeadServiceComesBeforeLaterAndMilderOutages(t *testing.T) {
	n := newShop()
	dead, mild := recorded("checkout", outage.FailedFlows, 900, 0, "cart"), recorded("search", outage.FailedFlows, 100, 0, "web")
	dead.Calls, dead.Victims[0].Calls = 1000, 1000 // It began mildly.
	mild.Victims[0].Recent.Bad = 20
	dead.Latest, mild.Latest = outage.Count{Calls: 50, Bad: 2}, mild.Victims[0].Recent // Its caller has backed off.
	n.Records = []outage.Record{dead, mild}
	var rows []string
	for _, o := range outagesOf(t, engineOf(n), OutageFilter{}).Outages {
		rows = append(rows, fmt.Sprint(o.Service, " ", o.Severity, " ", o.RecentFailed, "/", o.RecentCalls))
	}
	want(t, rows, "[checkout critical 2/50 search critical 20/100]")
}

func TestAnIDThatIsCutShortIsNotSaidToBeWithdrawn(t *testing.T) {
	n := newShop()
	n.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 90, 0, "cart")}
	id := outagesOf(t, engineOf(n), OutageFilter{}).Outages[0].ID
	a := outagesOf(t, engineOf(n), OutageFilter{ID: id[:len(id)-3]})
	want(t, []any{a.Total, a.Withdrawn}, "[0 false]")
}

func TestNoAllClearHidesFailuresThatTheJudgeHasNotSeen(t *testing.T) {
	warns := func(n *querytest.Node, callee string, code api.WarningCode) []bool {
		f := Filter{Callee: callee, Range: Range{Since: time.Hour}}
		failing := ask(t, func(done func(*api.FailingAnswer, *api.Error)) { engineOf(n).Failing(f, done) })
		return []bool{hasCode(outagesOf(t, engineOf(n), OutageFilter{Filter: f}).Coverage, code), hasCode(failing.Coverage, code)}
	}
	n := newShop()
	n.Control.Fleet.LateFlows = 200
	failed := n.Add(0, ago(600), 100, "web", "checkout")
	failed.Fail(100)
	failed.Late = true
	n.Add(0, ago(600), 100, "web", "cart").Late = true
	open := hop.At(outagesOf(t, engineOf(n), OutageFilter{}).SettledBefore).Window()
	n.Backlog = func(v *judge.View) {
		v.Withheld = []observe.Withheld{{Name: observe.Name{Service: "checkout"}, At: open}}
	}
	for callee, warned := range map[string]string{"": "[true true]", "checkout": "[true true]", "cart": "[false false]"} {
		want(t, warns(n, callee, api.WarnLateFlows), warned)
		want(t, warns(n, callee, api.WarnLeasesPending), warned)
	}
}

func TestAnOutageHasTheSameCauseByItsIDAsInTheList(t *testing.T) {
	n := newShop()
	mild, worse := recorded("checkout", outage.FailedFlows, 7200, 600, "cart"), recorded("checkout", outage.FailedFlows, 600, 0, "cart")
	mild.Ending, worse.Began = outage.Shifted, mild.Since
	n.Records = []outage.Record{mild, recorded("cart", outage.FailedFlows, 7190, 0, "web"), worse}
	listed := outagesOf(t, engineOf(n), OutageFilter{Filter: Filter{Callee: "cart"}})
	want(t, showOutages(listed), "[cart 7190-0 100/100 critical victims=1 by[checkout];]")
	want(t, showOutages(outagesOf(t, engineOf(n), OutageFilter{ID: listed.Outages[0].ID})), fmt.Sprint(showOutages(listed)))
}
