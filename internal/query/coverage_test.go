package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestWhateverCouldHideACallerIsWarnedOf(t *testing.T) {
	type node = *querytest.Node
	report := func(n node) *control.Report { return &n.Control.Fleet }
	probe := func(behind int, stated bool) func(node) {
		return func(n node) {
			report(n).Behind = []api.Source{{Name: "probe-7", State: api.SourceActive, Progress: ago(behind).UTC(), Stated: stated}}
		}
	}
	for _, c := range []struct {
		name, want string
		change     func(node)
	}{
		{"healthy", "", func(node) {}},
		{"inferred progress trails by its slack", "", probe(102, false)},
		{"a few handovers", "", func(n node) { n.Control.Handovers = 3 }},
		{"log refuses", "ingest_refusing", func(n node) { report(n).Refusing = "a shard is behind" }},
		{"disk is full", "ingest_refusing", func(n node) { n.Full = errors.New("disk is full") }},
		{"log is down", "ingest_refusing", func(n node) { n.Control.Mute = []uint16{0} }},
		{"after an outage", "recovering", func(n node) { report(n).Paused = true }},
		{"silent probe", "sources_silent", func(n node) { report(n).Silent, report(n).Quiet = 1, 1 }},
		{"abandoned probe", "sources_silent", func(n node) { report(n).Abandoned = 1 }},
		{"stated probe cut off", "sources_behind", probe(30, true)},
		{"inferred probe cut off", "sources_behind", probe(130, false)},
		{"a partition", "sources_behind", func(n node) { report(n).Unheard = ago(60) }},
		{"no probes", "no_flow_sources", func(n node) { report(n).Sources = 0 }},
		{"no scheduler", "no_lease_source", func(n node) { n.Control.LeaseSources[0].State = api.SourceRetired }},
		{"scheduler down", "lease_source_behind", func(n node) { n.Control.LeaseSources[0].IdleSeconds = 25 }},
		{"scheduler slow", "lease_source_behind", func(n node) { n.Control.LeaseSources[0].Progress = ago(130).UTC() }},
		{"a scheduler that has not listed since a restore", "leases_stale", func(n node) { n.Control.LeaseSources[0].MustList = true }},
		{"two schedulers under one name", "rival_lease_source", func(n node) { n.Control.LeaseSources[0].Contested = true }},
		{"corrections wait", "corrections_queued", func(n node) { report(n).CorrectionLag = 4 * time.Second }},
		{"redeploy", "address_churn", func(n node) { n.Control.Handovers = 40 }},
		{"fleet unattributed", "unattributed_share", func(n node) { n.Add(0, ago(20), 900, api.Unattributed, "web") }},
		{"own callers unattributed", "unattributed_share", func(n node) { n.Add(0, ago(20), 9, api.Unattributed, "checkout") }},
		{"cut off from control", "stale", func(n node) { n.Control.Clock = ago(6) }},
		{"no majority for minutes", "stale", func(n node) {
			probe(181, true)(n)
			n.Control.Clock, n.Control.LeaseSources[0].Progress = ago(180), ago(280).UTC()
		}},
		{"clock unknown", "stale", func(n node) { n.ClockUnknown = true }},
		{"about to turn stale", "stale", func(n node) { n.Parts[1].AsOf = ago(5).Add(shareMargin) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newShop()
			n.Add(0, ago(20), 1000, "web", "cart")
			n.Add(0, ago(20), 10, "cart", "checkout")
			c.change(n)
			want(t, codes(edgesOf(t, n, Filter{Callee: "checkout"}).Warnings), "["+c.want+"]")
		})
	}
}

const shareMargin = LabelMargin / 2

func TestTodaysTroubleDoesNotTaintFinalWindows(t *testing.T) {
	n := newShop()
	n.Control.Fleet.Refusing, n.Control.Handovers = "overloaded", 500
	want(t, edgesOf(t, n, Filter{Range: Range{To: ago(600).UTC()}}).Warnings, "[]")
}

func TestFinalWindowsWarnWhileTheNodeThatWentBeforeThemIsSilent(t *testing.T) {
	for went, warnings := range map[int]string{700: "[sources_behind]", 500: "[]"} {
		n := newShop()
		n.Control.Fleet.Unheard = ago(went)
		want(t, codes(edgesOf(t, n, Filter{Range: Range{To: ago(600).UTC()}}).Warnings), warnings)
	}
}

func TestNoticesMarkOnlyTheWindowsThatTheyTouch(t *testing.T) {
	n := newShop()
	n.Control.Notices = []control.Notice{
		{Code: control.FlowsLost, Source: "old", From: ago(900), To: ago(800)},
		{Code: control.ClockSkew, Source: "a", From: ago(45), To: ago(30)},
		{Code: control.ClockSkew, Source: "b", From: ago(40), To: ago(39)},
		{Code: control.FlowsLost, Source: "a", From: ago(31), To: ago(29)},
	}
	a := edgesOf(t, n, Filter{Range: Range{Since: time.Minute}})
	var got []any
	for _, w := range a.Windows {
		got = append(got, codes(w.Notices))
	}
	want(t, got, "[[] [clock_skew] [clock_skew flows_lost] [flows_lost] [] []]")
	want(t, codes(a.Warnings), "[clock_skew flows_lost leases_pending]")
}

func TestRangeWidensToWholeWindows(t *testing.T) {
	a := edgesOf(t, newShop(), Filter{Range: Range{From: ago(25).UTC(), To: ago(19).UTC()}})
	want(t, []any{a.From, a.To, len(a.Windows)}, fmt.Sprint([]any{ago(30).UTC(), ago(10).UTC(), 2}))
}

func TestRangeOfCenturiesIsCutToRetentionAndListedBriefly(t *testing.T) {
	n := newShop()
	a := edgesOf(t, n, Filter{Range: Range{From: time.Unix(0, 0), To: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}})
	want(t, []any{states(a.Windows), codes(a.Warnings)}, "[fsoo [not_observed outside_retention leases_pending]]")
	want(t, a.Windows[0].Start, shard.RetentionOf(n.Control).Start.Start().UTC().String())
}

func TestWindowsThatOneShardDroppedAreNotCalledFinal(t *testing.T) {
	n := newShop()
	n.Add(0, ago(7000), 5, "cart", "checkout")
	n.Parts[1].HistoryStart = ago(3600)
	a := edgesOf(t, n, Filter{Range: Range{Since: 2 * time.Hour}})
	want(t, []any{a.From, a.Edges, codes(a.Warnings)}, fmt.Sprintf("[%v [] [outside_retention leases_pending]]", ago(3600).UTC()))
}

func TestStatusIsHealthyOnlyWithAllCopiesTakingWrites(t *testing.T) {
	for problem, change := range map[string]func(*querytest.Node){
		"":             func(*querytest.Node) {},
		"2 of 3":       func(n *querytest.Node) { n.Problems = []string{"shard 1 has 2 of 3 copies"} },
		"disk is full": func(n *querytest.Node) { n.Control.Fleet.Refusing = "disk is full" },
		"not ready":    func(n *querytest.Node) { n.Control = nil },
		"catching up":  func(n *querytest.Node) { n.Local.Groups = []replica.GroupStatus{{ID: replica.GroupID{Kind: 1}}} },
		"cut off":      func(n *querytest.Node) { n.Control.Clock = ago(60) },
	} {
		n := newShop()
		change(n)
		s := ask(t, engineOf(n).Status)
		if s.Healthy != (problem == "") || !strings.Contains(fmt.Sprint(s.Problems), problem) {
			t.Errorf("%q: healthy %v, problems %q", problem, s.Healthy, s.Problems)
		}
		never := time.Time{}.String() + " "
		want(t, []any{s.Nodes, s.Groups}, "[[{node-0   active true  0 0  1 1 "+never+"} {node-1   active false  0 0  1 0 "+never+"}] [{shard 0 node-0 [node-0 node-1] 0}]]")
	}
}

func TestStatusNamesAJudgeThatIsBehind(t *testing.T) {
	n := newShop()
	n.Judged = &judge.Need{AsOf: ago(30)}
	want(t, ask(t, engineOf(n).Status).Problems, "[]")
	n.Judged.AsOf, n.Backlog = ago(600), func(v *judge.View) { v.Trouble = "a file is damaged" }
	if s := ask(t, engineOf(n).Status); s.Healthy || len(s.Problems) != 1 || !strings.HasSuffix(s.Problems[0], "so new ones don't page: a file is damaged") {
		t.Errorf("healthy %v, problems %q", s.Healthy, s.Problems)
	}
}

func TestSlowNodeIsATroubleAndNoProblem(t *testing.T) {
	n := newShop()
	n.Trouble.Slow = "disk"
	s := ask(t, engineOf(n).Status)
	want(t, []any{s.Healthy, len(s.Troubles), s.Nodes[1].Slow}, "[true 1 disk]")
}

func TestCostlyReadingIsSharedAndRefreshedInTheBackground(t *testing.T) {
	var loads []func(string, bool)
	var got []string
	c := newRecent[string](4, func(f func()) { f() })
	get := func(age time.Duration, q shard.Question) {
		c.get(q, querytest.Now.Add(age), func(done func(string, bool)) { loads = append(loads, done) }, func(v string) { got = append(got, v) })
	}
	open, final := shard.Question{To: 5, Final: 4}, shard.Question{To: 5, Final: 5}
	get(0, open)
	get(0, open)
	loads[0]("first", true)
	get(keepFor+1, open)
	get(keepFor+2, open)
	want(t, []any{len(loads), got}, "[2 [first first first first]]")

	got = nil
	get(keepFor+3, final)
	loads[2]("final", true)
	get(2*keepFor+1, open) // The refresh hangs, and the first value is now too old.
	loads[3]("partial", false)
	get(2*keepFor+2, open)
	want(t, []any{len(loads), got}, "[5 [final partial]]")
}

func TestDeadLeaseSourceIsNotCalledActive(t *testing.T) {
	n := newShop()
	want(t, ask(t, engineOf(n).Status).HoldingBack[0].State, "active")
	n.Control.LeaseSources[0].IdleSeconds, n.Control.LeaseSources[0].Progress = 180, ago(280).UTC()
	want(t, ask(t, engineOf(n).Status).HoldingBack[0].State, "silent")
}

func TestStatusSaysHowLongTheDisksLastWhileALeaseSourceIsDown(t *testing.T) {
	n := newShop()
	n.Control.Fleet.DiskLasts = time.Hour
	want(t, ask(t, engineOf(n).Status).DiskLastsSeconds, "<nil>")
	n.Control.LeaseSources[0].Progress = ago(400).UTC()
	want(t, *ask(t, engineOf(n).Status).DiskLastsSeconds, "3600")
	for i := range n.Control.LeaseSources {
		n.Control.LeaseSources[i].State = api.SourceEnded
	}
	want(t, ask(t, engineOf(n).Status).DiskLastsSeconds, "<nil>")
	n.Control.LeaseSources = nil
	want(t, *ask(t, engineOf(n).Status).DiskLastsSeconds, "3600")
}
