package report

import (
	"encoding/csv"
	"encoding/json"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func at(seconds int) time.Time { return time.Date(2027, 1, 5, 3, 0, seconds, 0, time.UTC) }

// redeploy is checkout's callers while a ghost is busier than any real caller.
func redeploy() *api.EdgesAnswer {
	return &api.EdgesAnswer{
		Coverage: api.Coverage{
			From: at(0), To: at(30), AsOf: at(25), WatchedSeconds: 25,
			Warnings: []api.Warning{{Code: api.WarnAddressChurn, Message: "20,000 addresses changed hands"}},
			Windows: []api.Window{
				{Start: at(0), End: at(10), State: api.Final},
				{Start: at(10), End: at(20), State: api.Open},
				{Start: at(20), End: at(30), State: api.Open},
			},
		},
		Total: 6, Unconfirmed: 1, Flows: 4000, UnattributedFlows: 2, TotalPossible: 1,
		Edges: []api.Edge{
			{Caller: "thumbnailer", Callee: "checkout", Flows: 2500, Provisional: true},
			{Caller: "cart", Callee: "checkout", Via: []string{"edge-gw"}, Flows: 1000, Provisional: true, Confirmed: true},
			{Caller: "検索", Callee: "checkout", Flows: 100, Confirmed: true},
			{Caller: "wallet", Callee: "checkout", Flows: 50, Confirmed: true},
		},
		Relays:          []api.Relay{{Caller: "edge-gw", Callee: "checkout", Flows: 1100, Provisional: true, Confirmed: true}},
		PossibleCallers: []api.PossibleCaller{{Caller: "ads", Via: "edge-gw"}},
		Late:            []api.LateHop{{Caller: "cron", Callee: "checkout", Flows: 7}},
	}
}

func wantPage(t *testing.T, draw func(*Page), want string) {
	t.Helper()
	p := NewPage(Options{Rows: 2})
	draw(p)
	if got := "\n" + p.String(); got != want {
		t.Errorf("got:%s\nwant:%s", got, want)
	}
}

func TestChurnIsNoWarningWhereNothingIsUnconfirmed(t *testing.T) {
	a, p := redeploy(), NewPage(Options{})
	a.Edges, a.Unconfirmed = a.Edges[1:], 0
	p.Edges("checkout", Callers, a, nil)
	p.Status(&api.Status{Healthy: true, Warnings: a.Warnings})
	if strings.Contains(p.String(), "WARNING") {
		t.Errorf("a healthy fleet has a warning:\n%s", p)
	}
}

func TestGhostIsKeptApartThoughItIsTheBusiest(t *testing.T) {
	series := &api.SeriesAnswer{
		Points: []api.Point{{WatchedSeconds: 10}, {WatchedSeconds: 10}, {WatchedSeconds: 5}},
		Series: []api.Series{
			{Caller: "cart", Callee: "checkout", Flows: []int64{400, 400, 200}}, // Steady: the last window is half over.
			{Caller: "thumbnailer", Callee: "checkout", Flows: []int64{0, 500, 2000}},
		},
	}
	wantPage(t, func(p *Page) { p.Edges("checkout", Callers, redeploy(), series) }, `
WARNING address_churn: 20,000 addresses changed hands

Callers of checkout, 2027-01-05 03:00:00 to 03:00:30 UTC
Windows: final to 03:00:10, then open to 03:00:30
4,000 flows in 6 edges, 1 unconfirmed; <0.1% of flows unattributed

Confirmed (5)
  CALLER  FLOWS  AVG/S  SHARE  TREND  STATE        VIA
  cart    1,000     40  25.0%  ███    provisional  edge-gw
  検索      100   4.00   2.5%         final
  ... 3 more rows hidden; --limit 0 shows all

Unconfirmed (1): new, or the ghost of an address's previous tenant
  CALLER       FLOWS  AVG/S  SHARE  TREND  STATE
? thumbnailer  2,500    100  62.5%  ·▂█    unconfirmed

Possible callers (1): their flows stopped at a middlebox that relays to checkout
  CALLER  STATE     STOPPED AT
? ads     possible  edge-gw

Relays: what middleboxes sent on, never added to the edges
  MIDDLEBOX  TO        FLOWS  STATE
  edge-gw    checkout  1,100  provisional

Late: flows that came after their windows closed, in no total above
  CALLER  CALLEE    FLOWS
  cron    checkout      7
`)
}

func TestEmptyAnswerWithAWarningIsNoAllClear(t *testing.T) {
	a := &api.EdgesAnswer{Suggestions: []string{"checkout"}, Coverage: api.Coverage{
		From: at(0), To: at(10), AsOf: at(2), Stale: true,
		Warnings: []api.Warning{{Code: api.WarnUnknownService, Message: "no lease names it"}},
		Windows:  []api.Window{{Start: at(0), End: at(10), State: api.Open}},
	}}
	wantPage(t, func(p *Page) { p.Edges("chekout", Callers, a, nil) }, `
WARNING unknown_service: no lease names it
Did you mean checkout?

Callers of chekout, 2027-01-05 03:00:00 to 03:00:10 UTC
Windows: open to 03:00:10; STALE, as of 2027-01-05 03:00:02 UTC

NOT AN ALL-CLEAR: found no callers, but the warnings above say why some may be hidden.
`)
}

// outage is checkout's callers some minutes after its last pod went, in a young cluster.
func outage() *api.EdgesAnswer {
	return &api.EdgesAnswer{
		Coverage: api.Coverage{From: at(0), To: at(30), WatchedSeconds: 20, Windows: []api.Window{
			{Start: at(0), End: at(10), State: api.Final, Unwatched: true}, {Start: at(10), End: at(30), State: api.Final},
		}},
		Total: 1, Flows: 100, Failed: 90, TotalQuiet: 1,
		Edges: []api.Edge{{Caller: "wallet", Callee: "checkout", Flows: 100, Failed: 90, Confirmed: true, LastSeen: at(30)}},
		Failures: api.Failures{TotalFailing: 1, TotalOngoing: 1, Failing: []api.Failing{{
			Caller: "wallet", Callee: "checkout", Outage: "a", Flows: 100, Failed: 90, RecentFlows: 100, RecentFailed: 90, Ongoing: true, Since: at(20), LastFailed: at(30), Confirmed: true,
		}}},
		QuietCallers: []api.QuietCaller{{Caller: "cart", Via: []string{"edge-gw"}, LastSeen: at(-60)}},
	}
}

func TestASourceThatIsPassedOverIsNamedOnce(t *testing.T) {
	warnings := []api.Warning{{Code: api.WarnLeaseSourceBehind, Message: "Behind."}, {Code: api.WarnFlowsParked, Message: "Parked."}}
	wantPage(t, func(p *Page) { p.doubts(warnings, []api.Awaited{{Source: "east-a", PassedOver: true}}) }, `
WARNING flows_parked: Parked.
`)
}

func TestAwaitedSourcesAreNamedFirst(t *testing.T) {
	a := &api.EdgesAnswer{Coverage: api.Coverage{
		From: at(0), To: at(10), Windows: []api.Window{{Start: at(0), End: at(10), State: api.Final}},
		Awaited: []api.Awaited{{Source: "east-a", Since: at(20), PassedOver: true}, {Source: "east-b", Since: at(300)}},
	}}
	wantPage(t, func(p *Page) { p.Edges("db", Callers, a, nil) }, `
AWAITED: lease source east-a is passed over, so flows in its scope are parked from 2027-01-05 03:00:20 UTC on
AWAITED: lease source east-b, since 2027-01-05 03:05:00 UTC

Callers of db, 2027-01-05 03:00:00 to 03:00:10 UTC
Windows: final to 03:00:10

No callers in this range.
`)
}

func TestOutageShowsItsVictims(t *testing.T) {
	wantPage(t, func(p *Page) { p.Edges("checkout", Callers, outage(), nil) }, `
Callers of checkout, 2027-01-05 03:00:00 to 03:00:30 UTC
Windows: not watched to 03:00:10, then final to 03:00:30
100 flows in 1 edge, 0 unconfirmed; 0% of flows unattributed

Failing now (1): calls that are refused or have no answer
  CALLER  CALLEE    LAST 30S  FAILED  OF FLOWS  SINCE
! wallet  checkout     90.0%      90       100  03:00:20

Confirmed (1)
  CALLER  FLOWS  AVG/S   SHARE  FAILED  STATE  NOTE
! wallet    100   5.00  100.0%      90  final  90.0% failing now

Quiet callers (1): seen in the hour before and not since, as happens when a service dies
  CALLER  STATE  LAST SEEN  VIA
? cart    quiet  02:59:00   edge-gw
`)
	for format, parts := range map[string][]string{
		"csv":     {",90,2027-01-05T03:00:30Z\n", "cart,checkout,quiet,quiet,,edge-gw,", ",,2027-01-05T02:59:00Z\n"},
		"dot":     {`label="100 (90 failed) final"`, `"cart" -> "checkout" [label="quiet via edge-gw", style=dotted`},
		"grafana": {`"detail__failed": 90`, `"secondarystat": "quiet"`},
	} {
		wantExport(t, format, outage(), parts)
	}
}

func TestDoubtfulChangesAreListedApart(t *testing.T) {
	a := &api.ChangesAnswer{
		Coverage: api.Coverage{From: at(30), To: at(60), WatchedSeconds: 30}, BaseFrom: at(0), BaseTo: at(30), BaseWatchedSeconds: 30,
		TotalNew: 1, New: []api.Change{{Caller: "ads", Callee: "checkout", Rate: 2, Confirmed: true, Provisional: true, InSettled: true}},
		Doubtful: api.DoubtfulChanges{TotalVanished: 3, Vanished: []api.Change{{Caller: "cart", Callee: "checkout", BaseRate: 5, Confirmed: true, InSettled: true}}},
	}
	wantPage(t, func(p *Page) { p.Changes("", "checkout", a) }, `
Changes to checkout, 2027-01-05 03:00:30 to 03:01:00 UTC
No windows
Compared with 2027-01-05 03:00:00 to 03:00:30 UTC

New (1)
  CALLER  CALLEE    BEFORE/S  AVG/S  STATE
  ads     checkout         0   2.00  provisional

Perhaps vanished (3): these may be chance, or late leases could undo them
  CALLER  CALLEE    BEFORE/S  AVG/S  STATE     NOTE
? cart    checkout      5.00      0  doubtful  the settled windows show it too
  ... 2 more rows hidden; --limit 0 shows all
`)
}

func TestWhoisGivesEachNetworksHolder(t *testing.T) {
	a := &api.WhoisAnswer{Address: netip.MustParseAddr("10.4.0.7"), At: at(0), Settled: true, Networks: []api.Holder{
		{Service: "vpn", Workload: "office", Range: netip.MustParsePrefix("10.0.0.0/8")},
		{Service: "cart", Workload: "3f2a", Name: "cart-7f9c", Node: "worker-2", Network: "east"},
	}}
	wantPage(t, func(p *Page) { p.Whois(a) }, `
10.4.0.7 at 2027-01-05T03:00:00Z
vpn, workload office, by the range 10.0.0.0/8, in network (shared)
cart, workload 3f2a, named cart-7f9c, on node worker-2, in network east
Settled: no late lease can change this.
`)
}

func TestAddressTimelineShowsGapsAndWhatMayChange(t *testing.T) {
	a := &api.HistoryAnswer{From: at(0), To: at(50), SettledBefore: at(15), Holders: []api.Holder{
		{Service: "thumbnailer", Workload: "t-1", From: at(1), Until: at(10)},
		{Service: api.Unattributed, Reason: api.BetweenTenants, From: at(10), Until: at(20)},
		{Service: "cart", Workload: "c-2", From: at(20)},
	}}
	if err := a.Address.UnmarshalText([]byte("10.4.0.7")); err != nil {
		t.Fatal(err)
	}
	wantPage(t, func(p *Page) { p.History(a) }, `
Holders of 10.4.0.7, 2027-01-05 03:00:00 to 03:00:50 UTC
  FROM                  UNTIL                 SERVICE         WORKLOAD         STATE
  2027-01-05T03:00:20Z  -                     cart            c-2              may change
  2027-01-05T03:00:10Z  2027-01-05T03:00:20Z  (unattributed)  between tenants  settled to 03:00:15
  ... 1 more row hidden; --limit 0 shows all
`)
}

func TestWatchedScreenKeepsItsWarningsAndItsGhosts(t *testing.T) {
	a := redeploy()
	a.Edges = append(a.Edges, slices.Repeat(a.Edges[1:2], 100)...)
	for _, s := range []Screen{{Width: 120, Height: 40}, {Width: 80, Height: 24}, {Width: 50, Height: 24}} {
		text := s.Fill(Options{Color: true}, func(p *Page) { p.Edges("checkout", Callers, a, nil) })
		if strings.Count(text, "\n") >= s.Height || !strings.Contains(text, "WARNING") || !strings.Contains(text, "? thumbnailer") {
			t.Errorf("a screen of %+v is:\n%s", s, text)
		}
		if cut := strings.Contains(text, "does not fit"); cut == strings.Contains(text, "cron") {
			t.Errorf("a screen of %+v must hold the last table or say that it is cut:\n%s", s, text)
		}
	}
}

func exported(t *testing.T, format string, a *api.EdgesAnswer) string {
	t.Helper()
	var out strings.Builder
	if err := Formats[format](EdgeGraph("checkout", a), &out); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestExportsKeepDoubtAndWarnings(t *testing.T) {
	for format, parts := range map[string][]string{
		"csv": {
			"thumbnailer,checkout,edge,unconfirmed,2500,,,false,2027-01-05T03:00:00Z,2027-01-05T03:00:30Z,address_churn rows_hidden,0,\n",
			"ads,checkout,possible,possible,,edge-gw,", "edge-gw,checkout,relay,provisional,1100,",
		},
		"dot": {
			`WARNING: 20,000 addresses changed hands\l`,
			`"thumbnailer" -> "checkout" [label="2,500 unconfirmed", style=dashed`,
			`"cart" -> "checkout" [label="1,000 provisional via edge-gw", style=solid]`,
		},
		"grafana": {`"code": "address_churn"`, `"secondarystat": "unconfirmed",` + "\n" + `      "strokeDasharray": "5 5"`, `"id": "ads"`},
	} {
		wantExport(t, format, redeploy(), parts)
	}
}

func wantExport(t *testing.T, format string, a *api.EdgesAnswer, parts []string) {
	t.Helper()
	text := exported(t, format, a)
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%s lacks %q:\n%s", format, part, text)
		}
	}
}

func TestNamesCannotBecomeFormulasOrDOT(t *testing.T) {
	for name, want := range map[string]string{
		"=1+1": "'=1+1", "+a": "'+a", "-a": "'-a", "@SUM(1)": "'@SUM(1)", "  =1": "'  =1", "＝1": "'＝1",
		"\t=1": `\t=1`, "a;=1": "a;'=1", "a-b=c": "a-b=c", `a,"b"`: `a,"b"`,
	} {
		rows, err := csv.NewReader(strings.NewReader(exported(t, "csv", &api.EdgesAnswer{Edges: []api.Edge{{Caller: name}}}))).ReadAll()
		if err != nil || rows[1][0] != want {
			t.Errorf("the cell for %q is in %q, want %q (%v)", name, rows, want, err)
		}
	}
	dot := exported(t, "dot", &api.EdgesAnswer{Edges: []api.Edge{{Caller: `a\" -> "b`, Callee: "c"}}})
	if want := `"a\\\" -> \"b" -> "c"`; !strings.Contains(dot, want) {
		t.Errorf("want %s in:\n%s", want, dot)
	}
}

// everyPage puts text in each place that the cluster's users can fill.
func everyPage(text string) *Page {
	p := NewPage(Options{})
	names := []string{text, text}
	c := api.Coverage{Warnings: []api.Warning{{Message: text}}}
	edges := []api.Edge{{Caller: text, Callee: text, Via: names, Unresolved: true}}
	holder := api.Holder{Service: text, Workload: text, Name: text, Node: text, Network: text}
	sources := []api.Source{{Name: text}}
	status := &api.Status{Problems: names, HoldingBack: sources, Nodes: []api.NodeStatus{{Name: text}}, Groups: []api.GroupStatus{{Replicas: names}}}
	p.Edges(text, Callees, &api.EdgesAnswer{Coverage: c, Edges: edges, Suggestions: names}, nil)
	p.Hops(text, text, &api.HopsAnswer{Hops: []api.Hop{{Caller: text}}})
	p.Blast(&api.BlastAnswer{Service: text, Depths: []api.Depth{{Doubtful: 1}}, Doubtful: []api.Dependent{{Service: text, Path: names}}})
	p.Changes(text, text, &api.ChangesAnswer{New: []api.Change{{Caller: text}}})
	p.Explain(text, text, &api.ExplainAnswer{Edges: edges, Forwards: []api.Forward{{Backend: text}}, Samples: []api.Sample{{Source: text, SrcHolder: holder}}})
	p.Whois(&api.WhoisAnswer{Holder: holder})
	p.History(&api.HistoryAnswer{Holders: []api.Holder{holder}})
	p.Sources(&api.SourcesAnswer{Sources: sources})
	p.Status(status)
	p.Nodes(status)
	return p
}

func FuzzTextCannotSteerTheTerminal(f *testing.F) {
	for _, text := range []string{"\x1b]0;title\a", "\u009b2J", "\x9b2J", "a\nWARNING forged", "a\rb", "\u202egpj.exe", "\x7f", "\U000e0001", "%s%!"} {
		f.Add(text)
	}
	lines := strings.Count(everyPage("x").String(), "\n")
	f.Fuzz(func(t *testing.T, text string) {
		document, _ := json.Marshal([]string{text})
		laidOut, err := JSON(document, false)
		var before, after []string
		if err != nil || json.Unmarshal(document, &before) != nil || json.Unmarshal([]byte(laidOut), &after) != nil || !slices.Equal(before, after) {
			t.Errorf("%s became %s (%v)", document, laidOut, err)
		}
		page := everyPage("x" + text).String()
		if got := strings.Count(page, "\n"); got != lines {
			t.Errorf("the text made %d lines of %d", got, lines)
		}
		all := page + laidOut + exported(t, "dot", &api.EdgesAnswer{Edges: []api.Edge{{Caller: text}}})
		if i := strings.IndexFunc(all, func(r rune) bool { return r != '\n' && !strconv.IsPrint(r) }); i >= 0 {
			t.Errorf("printed %q", all[i:min(i+10, len(all))])
		}
	})
}

func TestBlastRadiusIsRankedAndFolded(t *testing.T) {
	cart := api.Dependent{Service: "shop/cart", Depth: 1, Path: []string{"shop/cart", "db"}, Certainty: api.Confirmed, Flows: 50, Failed: 50, Dependence: 0.25, Trouble: api.CallFailing, RecentFlows: 5, RecentFailed: 5}
	coupons := api.Dependent{Service: "coupons", Depth: 1, Path: []string{"coupons", "db"}, Certainty: api.Unconfirmed, Likely: api.LikelyReal, Flows: 4, Dependence: 0.0001}
	dns := api.Dependent{Service: "dns", Depth: 1, Path: []string{"dns", "db"}, Certainty: api.Confirmed}
	a := &api.BlastAnswer{
		Coverage: api.Coverage{From: at(0), To: at(30)}, Service: "db", Confirmed: []api.Dependent{cart}, Depths: []api.Depth{{Depth: 1, Confirmed: 2, Doubtful: 8}, {Depth: 2, Confirmed: 8900}},
		Ranked: api.Ranking{
			Services: []api.Dependent{cart, coupons}, Total: 13, Faint: 10, LikelyGhosts: 7, Depths: []int{10, 8900},
			Hubs: []api.Hub{{Dependent: dns, Beyond: 8890}}, TotalHubs: 1, BeyondHubs: 8890,
		},
	}
	wantPage(t, func(p *Page) { p.Blast(a) }, `
Blast radius of db, 2027-01-05 03:00:00 to 03:00:30 UTC
No windows
8,910 services, 8 of them doubtful: 10 at 1 call, 8,900 at 2 calls

Ranked (13): failing, hit and quiet callers first, then by the share of a service's flows that take its path
  SERVICE    DEPENDS  FLOWS  FAILED  STATE                     PATH            NOTE
! shop/cart    25.0%     50      50  confirmed                 shop/cart > db  100.0% failing now
? coupons      <0.1%      4          unconfirmed, likely real  coupons > db
  ... 11 more rows hidden; --limit 0 shows all
  The last 10 of these are faint: they depend by under 1%, or on a possible or rare call.

Beyond hubs (8,890): their strongest path is through a service that much of the fleet calls; --match HUB lists them
  HUB  BEYOND  STATE      PATH
  dns   8,890  confirmed  dns > db

Likely ghosts (7): reached only through addresses that seem to have changed hands; --ghosts lists them
`)
}
