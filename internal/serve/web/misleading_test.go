package web_test

import (
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestThePageDoesNotMislead(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeMixedPaths, []story{
		{"an outage that has ended is not failing now", endedOutage},
		{"why explains a relay, and a possible path beside an edge", whyBesideEdges},
		{"a ghost does not draw the real path's trend", ghostHasNoTrend},
		{"a link's bad depth is ignored, and the logo drops a pinned time", badDepthAndLogo},
		{"a paused page keeps its rows when a table is opened", pauseOutlastsAFold},
	})
}

func (f *fleet) writeMixedPaths() {
	events := []api.Event{f.deploy("gw", api.RoleGateway), f.deploy("stock-proxy", api.RoleProxy)}
	for _, name := range []string{"db", "cart", "stock", "picker", "cache", "a", "b", "c", "d", "e", "f"} {
		events = append(events, f.deploy(name, api.RoleService))
	}
	then := f.settled.Add(-10 * time.Second)
	f.sendLeases(events...)
	f.sendFlows(slices.Concat(
		failed(f.calls(20, f.settled.Add(-30*time.Minute-time.Second), "cart", "db", 80)),
		f.calls(5, then, "cart", "db", 80), f.calls(5, then, "cart", "gw", 80), f.calls(7, then, "gw", "db", 80),
		f.calls(50, then, "picker", "stock-proxy", 80), f.calls(50, then, "stock-proxy", "stock", 80)))
}

func endedOutage(s scene) {
	end := s.settled.Add(-30 * time.Minute)
	page := s.open("?service=db&" + url.Values{"from": {end.Add(-time.Minute).UTC().Format(time.RFC3339)}, "to": {end.UTC().Format(time.RFC3339)}}.Encode())
	page.WantText("#failing-callers h3", "Failing at ")
	page.WantText("#failing-callers h3", s.ago(30*time.Minute))
	page.WantText("#failing-callers thead", "30 s before")
}

func badDepthAndLogo(s scene) {
	page := s.open("?service=db&view=blast&depth=99" + s.past())
	page.WantText("main", "depth=99 is not a number from 1 to 8")
	page.WantText("#blast-ranked", "cart")
	page.WantTrue(`!document.querySelector(".brand").search.includes("to=")`)
}

func whyBesideEdges(s scene) {
	page := s.open("?view=explain&caller=cart&callee=db")
	page.WantText(".verdict", "Only the direct path is known to be real")
	page.WantText(".verdict", "cart sent flows into gw")
	s.open("?view=explain&caller=gw&callee=db").WantText(".verdict", "gw is a middlebox, and sent 7 flows to db")
}

func ghostHasNoTrend(s scene) {
	s.sendFlows(s.calls(2, s.settled.Add(2*time.Second), "picker", "stock", 80))
	page := s.open("?service=stock")
	page.WantRows("unconfirmed-callers", "picker")
	page.WantAll("#confirmed-callers .plot", "")
	page.WantAll("#unconfirmed-callers .plot")
}

func pauseOutlastsAFold(s scene) {
	callers, at := []string{"a", "b", "c", "d", "e", "f"}, s.settled.Add(2*time.Second)
	for i, caller := range callers {
		s.sendFlows(s.calls(64>>i, at, caller, "cache", 80))
	}
	page := s.open("?service=cache")
	page.WantText("#unconfirmed-callers .tally", "6")
	page.Press("p")
	page.WantAll(".mode", "paused")
	s.sendLeases(api.Event{Kind: api.Acquire, Time: at.Add(-time.Second), Address: s.addresses["f"], Workload: "a-2", Service: "a"})
	s.open("?service=cache").WantText("#unconfirmed-callers .tally", "5")
	page.Click("#unconfirmed-callers .more button")
	time.Sleep(time.Second) // A fetch would have been drawn by now.
	page.WantRows("unconfirmed-callers", callers...)
	page.WantAll(".mode", "paused")
}
