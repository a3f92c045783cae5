package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// twoRegions is the Fleet of east, which has added west.
type twoRegions struct {
	east, west *querytest.Node
	// meanwhile, unless nil, happens once between the planning of a question and its first round.
	meanwhile func()
}

func newTwoRegions() *twoRegions {
	f := &twoRegions{east: newShop(), west: newShop()}
	f.east.Control.Regions = control.Regions{Name: "east", Peers: []control.Peer{{Name: "west", Marks: f.west.Control.Marks()}}}
	f.west.Control.Regions = control.Regions{Name: "west", Peers: []control.Peer{{Name: "east", Marks: f.east.Control.Marks()}}}
	return f
}

func (f *twoRegions) Regions() []Reach {
	if happen := f.meanwhile; happen != nil {
		f.meanwhile, f.east.Control = nil, new(*f.east.Control)
		happen()
	}
	if f.east.Control == nil {
		return nil
	}
	if at := f.east.Control.Regions.Peers[0].RetiredAt; at != 0 {
		return []Reach{{Name: "west", RetiredAt: at, Problem: "was retired"}}
	}
	return []Reach{{Name: "west"}}
}

func (f *twoRegions) Ask(_ string, request *Request, _ func() bool, done func(*Share, error)) {
	engineOf(f.west).Share(request, nil, done)
}

func (f *twoRegions) edges(t *testing.T, filter Filter) *api.EdgesAnswer {
	t.Helper()
	return ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
		New(Config{Node: f.east, Host: f.east, Fleet: f}).Edges(EdgeFilter{Filter: filter}, done)
	})
}

func TestAWindowThatSettlesDuringAQuestionConfirmsNothingInItsAnswer(t *testing.T) {
	f := newTwoRegions()
	f.east.Add(0, ago(100), 7, "cart", "checkout")
	f.meanwhile = func() {
		f.east.Control.SettledBefore = ago(90)
		for i := range f.east.Parts {
			f.east.Parts[i].Settled = ago(90)
		}
	}
	for _, text := range []string{"[1m40s false]", "[1m30s true]"} {
		a := f.edges(t, Filter{})
		want(t, []any{querytest.Now.Sub(a.Regions[0].SettledBefore), a.Edges[0].Confirmed}, text)
	}
}

func TestAnAnswerNamesEachRegionThatItsWatermarksGoBy(t *testing.T) {
	for name, happen := range map[string]func(*querytest.Node){
		"the node stops":      func(n *querytest.Node) { n.Control = nil },
		"the peer is retired": func(n *querytest.Node) { n.Control.Regions.Peers = []control.Peer{{Name: "west", RetiredAt: ago(20)}} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTwoRegions()
			f.meanwhile = func() { happen(f.east) }
			a := f.edges(t, Filter{Range: Range{From: ago(10).UTC()}})
			if len(a.Regions) != 2 || a.Regions[1].Reached || !a.Partial || !strings.Contains(a.Warnings[0].Message, "region west ") {
				t.Errorf("the regions are %+v, with partial %v and %v", a.Regions, a.Partial, a.Warnings)
			}
		})
	}
}

func TestAPartialAnswerCallsNoWindowSettledThatWasReadAsOpen(t *testing.T) {
	f := newTwoRegions()
	f.east.Parts[0].Down = errors.New("down")
	f.west.Parts[0].Settled, f.west.Parts[0].Final = ago(150), ago(150)
	f.west.Add(0, ago(150), 7, "cart", "checkout")
	a := f.edges(t, Filter{Range: Range{From: ago(160).UTC(), To: ago(140).UTC()}})
	want(t, []any{a.Windows[0].State, a.Windows[1].State, a.Edges[0].Confirmed, a.Regions[1].Partial}, "[settled open false true]")
	want(t, []any{querytest.Now.Sub(a.SettledBefore), querytest.Now.Sub(a.FinalBefore)}, "[1m40s 2m0s]")
}

func TestANodeThatIsBehindSaysSoBesideAStalePeer(t *testing.T) {
	f := newTwoRegions()
	f.east.Control.Clock, f.west.Parts[0].AsOf = ago(20), ago(30)
	for _, only := range []string{"", "east", "west"} {
		a := f.edges(t, Filter{RegionFilter: RegionFilter{Region: only}})
		want(t, len(slices.DeleteFunc(a.Warnings, func(w api.Warning) bool { return !strings.Contains(w.Message, "This node has had no news") })), "1")
	}
}

func TestAPeersRestoreIsWarnedOfBeforeItHasBeenLogged(t *testing.T) {
	f := newTwoRegions()
	west := f.west.Control
	west.SettledBefore, west.FinalBefore, west.StartedAt = ago(300), ago(300), ago(11)
	west.Notices = []control.Notice{{Code: control.Restored, From: ago(300), To: ago(11)}}
	a := f.edges(t, Filter{Range: Range{From: ago(10).UTC()}})
	warned := slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return strings.Contains(w.Message, "region west has been restored") })
	want(t, []any{querytest.Now.Sub(a.FinalBefore), warned}, "[5m0s true]")
}

// breaking is a node whose logs have a reply that broke off.
type breaking struct{ *querytest.Node }

func (n breaking) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.Node.ReadShard(i, q, func(p shard.Part, err error) {
		if p.Logged, p.Interrupted = true, true; q.Records == collapse.Requests {
			p.Graded = []shard.Edge{{Target: collapse.GradeTarget(hop.Interrupted), Counts: shard.Counts{Total: hop.Count{Flows: 1}.In(q.From)}}}
		}
		done(p, err)
	})
}

type breakingWest struct{ *twoRegions }

func (f breakingWest) Ask(_ string, request *Request, _ func() bool, done func(*Share, error)) {
	New(Config{Node: breaking{f.west}, Host: f.west}).Share(request, nil, done)
}

func TestAnAllClearWarnsOfAnotherRegionsRepliesThatBrokeOff(t *testing.T) {
	f := newTwoRegions()
	e := New(Config{Node: f.east, Host: f.east, Fleet: breakingWest{f}})
	failing := ask(t, func(done func(*api.FailingAnswer, *api.Error)) { e.Failing(Filter{}, done) })
	outages := ask(t, func(done func(*api.OutagesAnswer, *api.Error)) { e.Outages(OutageFilter{}, done) })
	for _, all := range [][]api.Warning{failing.Warnings, outages.Warnings} {
		if !slices.ContainsFunc(all, func(w api.Warning) bool { return w.Code == api.WarnInterrupted }) {
			t.Errorf("the warnings are %v", all)
		}
	}
}

// slipping is a node whose first shard is read from an older replica each time.
type slipping struct{ *querytest.Node }

func (n slipping) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.Parts[0].Settled, n.Parts[0].Final = (q.Settled - 1).Start(), (q.Final - 1).Start()
	n.Node.ReadShard(i, q, done)
}

func TestReplicasThatNeverAgreeConfirmOnlyByTheWindowsThatAreCalledSettled(t *testing.T) {
	for window := range maxAsks + 2 {
		n := newShop()
		n.Add(1, ago(100+10*window), 7, "cart", "checkout")
		a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
			New(Config{Node: slipping{n}, Host: n}).Edges(EdgeFilter{}, done)
		})
		if edge := a.Edges[0]; !a.Partial || edge.Confirmed != edge.FirstSeen.Before(a.SettledBefore) {
			t.Errorf("settled before %v and partial %v, with %+v", a.SettledBefore, a.Partial, edge)
		}
	}
}

func TestARegionChecksAChangeForBursts(t *testing.T) {
	f := newTwoRegions()
	for at := 900; at > 0; at -= 10 {
		flows := map[bool]int64{false: 100, true: 1000}[at <= 500]
		f.east.Add(0, ago(at), flows, "cart", "checkout")
		f.west.Add(0, ago(at), flows, "cart", "checkout")
	}
	a := ask(t, func(done func(*api.ChangesAnswer, *api.Error)) {
		New(Config{Node: f.east, Host: f.east, Fleet: f}).Changes(Comparison{Filter: Filter{Callee: "checkout", Range: Range{From: ago(500).UTC(), To: ago(200).UTC()}}}, done)
	})
	want(t, []any{a.Partial, len(a.Changed), len(a.Doubtful.Changed)}, "[false 1 0]")
}

// logging is a node whose logs have requests from cart to checkout, on old connections.
type logging struct {
	*querytest.Node
	requests int64
}

func (n logging) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.Node.ReadShard(i, q, func(p shard.Part, err error) {
		if p.Logged = true; q.Records == collapse.Requests && i == 0 {
			cart, _ := n.Table.Service("cart")
			checkout, _ := n.Table.Service("checkout")
			p.Edges = []shard.Edge{{Pair: shard.NewPair(cart, checkout), Counts: shard.Counts{Total: hop.Count{Flows: n.requests}.In(q.From)}}}
		}
		done(p, err)
	})
}

type loggingWest struct{ *twoRegions }

func (f loggingWest) Ask(_ string, request *Request, _ func() bool, done func(*Share, error)) {
	New(Config{Node: logging{f.west, 45}, Host: f.west}).Share(request, nil, done)
}

func TestAnEdgesRegionsHaveItsRequests(t *testing.T) {
	f := newTwoRegions()
	f.east.Add(0, ago(100), 5, "cart", "checkout")
	a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
		New(Config{Node: logging{f.east, 5}, Host: f.east, Fleet: loggingWest{f}}).Edges(EdgeFilter{Filter: Filter{Callee: "checkout"}}, done)
	})
	var parts []string
	for _, r := range a.Edges[0].Regions {
		parts = append(parts, fmt.Sprint(r.Caller, " ", r.Flows, " ", r.Requests))
	}
	want(t, parts, "[west 0 45 east 5 5]")
}

func (f *twoRegions) changes(t *testing.T, filter Filter) *api.ChangesAnswer {
	t.Helper()
	return ask(t, func(done func(*api.ChangesAnswer, *api.Error)) {
		New(Config{Node: f.east, Host: f.east, Fleet: f}).Changes(Comparison{Filter: filter, Factor: DefaultFactor}, done)
	})
}

func TestARegionIsSureOfNoChangeThatOneClusterDoubts(t *testing.T) {
	for name, c := range map[string]struct {
		callee string
		play   func(*querytest.Node)
	}{
		"a virtual IP has rejected late calls": {"shop/orders", func(n *querytest.Node) {
			n.Add(0, ago(500), 100, "web", "shop/orders")
			late := on(80, n.Add(0, ago(200), 100, "web", "shop/vip"))
			late.Fail(100)
			late.Late = true
		}},
		"a gateway calls in bursts": {"shop/orders", func(n *querytest.Node) {
			giveRole(n, "gw", api.RoleGateway)
			for at := 130; at <= 720; at += 10 {
				relayed(n, at, 1, "gw", "shop/orders")
			}
			for _, at := range []int{200, 250, 300, 600} {
				relayed(n, at, 200, "gw", "shop/orders")
			}
		}},
	} {
		alone, f := newFronted(), newTwoRegions()
		regions := f.west.Control.Regions
		f.west = newFronted()
		f.west.Control.Regions = regions
		c.play(alone)
		c.play(f.west)
		filter := Filter{Callee: c.callee, Range: Range{To: ago(120).UTC()}}
		for where, a := range map[string]*api.ChangesAnswer{"one cluster": changesOf(t, alone, filter), "regions": f.changes(t, filter)} {
			if a.TotalVanished+a.TotalChanged > 0 || a.Doubtful.TotalVanished+a.Doubtful.TotalChanged != 1 {
				t.Errorf("if %s, the changes in %s are %+v and %+v, and doubts %+v", name, where, a.Vanished, a.Changed, a.Doubtful)
			}
		}
	}
}
