package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// steady has a caller send so many flows to checkout in each window from one time ago to
// another.
func steady(n *querytest.Node, caller string, from, to int, flows, failed int64) {
	for at := from; at > to; at -= 10 {
		row := n.Add(at/10%len(n.Parts), ago(at), flows, caller, "checkout")
		if failed > 0 {
			row.Fail(failed)
		}
	}
}

func changesOf(t *testing.T, n *querytest.Node, f Filter) *api.ChangesAnswer {
	t.Helper()
	return ask(t, func(done func(*api.ChangesAnswer, *api.Error)) {
		engineOf(n).Changes(Comparison{Filter: f, Factor: DefaultFactor}, done)
	})
}

// verdicts names each change. "?" marks a doubtful one, and "??" one that only open windows show.
func changesIn(a *api.ChangesAnswer) []string {
	var lines []string
	for i, list := range [][]api.Change{a.New, a.Vanished, a.Changed, a.Doubtful.New, a.Doubtful.Vanished, a.Doubtful.Changed} {
		for _, c := range list {
			line := c.Caller + ":" + [...]string{"new", "gone", "down"}[i%3]
			if i%3 == 2 && c.Rate > c.BaseRate {
				line = c.Caller + ":up"
			}
			if i >= 3 {
				line += "?"
			}
			if !c.InSettled {
				line += "?"
			}
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return lines
}

var lastFiveMinutes = [...]Filter{{Callee: "checkout"}, {}}

func TestOnlyChangesThatLateLeasesCannotUndoAreSure(t *testing.T) {
	n := querytest.New(3, "checkout", "steady", "rare", "new", "ghost", "gone", "surge", "spike", "fall", "dip")
	steady(n, "steady", 600, 0, 10, 0)
	n.Add(0, ago(400), 1, "rare", "checkout")
	n.Add(0, ago(200), 4, "rare", "checkout")
	steady(n, "new", 200, 0, 1, 0)
	steady(n, "ghost", 50, 0, 100, 0)
	steady(n, "gone", 600, 300, 10, 0)
	steady(n, "surge", 600, 300, 10, 0)
	steady(n, "surge", 300, 0, 50, 0)
	steady(n, "spike", 600, 0, 10, 0)
	steady(n, "spike", 50, 0, 200, 0) // Another service's flows, until its lease comes.
	steady(n, "fall", 600, 300, 10, 0)
	steady(n, "fall", 300, 0, 1, 0)
	steady(n, "dip", 600, 300, 10, 0)
	steady(n, "dip", 300, 100, 6, 0)
	for _, f := range lastFiveMinutes {
		a := changesOf(t, n, f)
		want(t, changesIn(a), "[dip:down?? fall:down? ghost:new?? gone:gone? new:new spike:up?? surge:up]")
		want(t, []int{a.TotalNew, a.TotalVanished, a.TotalChanged, a.Doubtful.TotalNew, a.Doubtful.TotalVanished, a.Doubtful.TotalChanged}, "[1 0 1 1 1 3]")
	}
	want(t, changesOf(t, n, Filter{Callee: "checkout", Limit: 1}).Doubtful.Changed[0].Caller, "fall")

	n.Control.SettledBefore = ago(0)
	for i := range n.Parts {
		n.Parts[i].Settled = ago(0)
	}
	want(t, changesIn(changesOf(t, n, Filter{})), "[dip:down fall:down ghost:new gone:gone new:new spike:up surge:up]")
}

func TestNoMoveAmongOpenWindowsUndoesASureChange(t *testing.T) {
	callers, sure := []string{"cart", "search", "web", "mobile"}, 0
	for seed := range uint64(500) {
		r, n := rand.New(rand.NewPCG(seed, 0)), newShop()
		for range 12 {
			n.Add(0, ago(1+r.IntN(400)), 1+r.Int64N(1<<r.IntN(10)), callers[r.IntN(4)], "checkout")
		}
		f := Filter{Callee: "checkout", Range: Range{From: ago(40 + r.IntN(200)).UTC(), To: ago(r.IntN(2) * 30).UTC()}}
		before := changesIn(changesOf(t, n, f))
		for i := range n.Parts[0].Rows {
			if row := &n.Parts[0].Rows[i]; row.First >= n.Control.SettledBefore.Window() {
				*row = *newShop().Add(0, row.First.Start(), row.Flows, callers[r.IntN(4)], "checkout")
			}
		}
		after := changesIn(changesOf(t, n, f))
		for _, change := range before {
			if strings.Contains(change, "?") {
				continue
			}
			sure++
			if !slices.Contains(after, change) {
				t.Fatalf("seed %d: late leases turned %v into %v", seed, before, after)
			}
		}
	}
	if sure < 50 {
		t.Errorf("only %d changes were sure", sure)
	}
}

func TestComparisonUsesOnlyWatchedTime(t *testing.T) {
	n := newShop()
	n.Control.WatchingFrom = ago(360)
	steady(n, "cart", 360, 0, 100, 0)
	steady(n, "web", 300, 0, 100, 0)
	n.Add(0, ago(200), 1, "search", "checkout") // It may call only every few minutes.
	for _, f := range lastFiveMinutes {
		a := changesOf(t, n, f)
		want(t, []any{changesIn(a), codes(a.Warnings), a.WatchedSeconds, a.BaseWatchedSeconds}, "[[search:new?? web:new] [not_observed] 299 60]")
	}

	a := changesOf(t, n, Filter{Range: Range{From: ago(360).UTC()}})
	want(t, []any{changesIn(a), codes(a.Warnings)}, "[[] [not_observed empty_base]]")
	a = changesOf(t, n, Filter{Range: Range{From: ago(0).UTC(), To: ago(-300).UTC()}})
	want(t, []any{changesIn(a), codes(a.Warnings)}, "[[] [not_observed]]")
}

func TestProbesStartingUpAreNoSurge(t *testing.T) {
	n := newShop()
	n.Control.WatchingFrom = ago(320)
	n.Add(0, ago(311), 1, "cart", "checkout")
	n.Add(0, ago(305), 80, "cart", "checkout")
	steady(n, "cart", 300, 0, 100, 0)
	want(t, changesIn(changesOf(t, n, Filter{})), "[]")
}

func TestVictimsRetriesAreFailingAndNoSurge(t *testing.T) {
	n := newShop()
	steady(n, "cart", 600, 240, 10, 0)
	steady(n, "cart", 240, 0, 400, 400)
	steady(n, "web", 600, 0, 100, 1)
	for _, f := range lastFiveMinutes {
		a := changesOf(t, n, f)
		want(t, []any{changesIn(a), showFailing(a.Failing), a.TotalFailing}, fmt.Sprint([]any{"[]", "[cart:9600/9600 since 240]", 1}))
	}
}

// The whole graph does not keep a pair's last window with a failure.
func TestAChangesFailingRowHasItsLastFailureOrNone(t *testing.T) {
	n := newShop()
	steady(n, "cart", 600, 240, 10, 0)
	steady(n, "cart", 240, 0, 400, 400)
	steady(n, "web", 600, 0, 100, 0)
	for _, f := range lastFiveMinutes {
		for _, row := range changesOf(t, n, f).Failing {
			if !row.LastFailed.IsZero() && !row.LastFailed.After(row.Since) {
				t.Errorf("%s has failed since %s, and last at %s", row.Caller, row.Since, row.LastFailed)
			}
		}
	}
}

func TestBurstsAtOneSteadyRateAreNoSureChange(t *testing.T) {
	random, names := rand.New(rand.NewPCG(1, 0)), []string{"checkout"}
	for i := range 300 {
		names = append(names, fmt.Sprint("caller-", i))
	}
	n := querytest.New(3, names...)
	const risen = 20 // So many have eight times the bursts in the range.
	for i, caller := range names[1:] {
		size, perWindow, between := []int64{20, 100, 1000}[i%3], []float64{0.1, 0.3, 1}[i/3%3], int64(i/9%2)
		for at := 720; at > 120; at -= 10 {
			rate := perWindow
			if i < risen {
				rate = map[bool]float64{false: 1, true: 8}[at <= 420]
			}
			if flows := between + size*generate(random, 1, rate, outageIn(0, 0, 0, 0))[0].Flows; flows > 0 {
				n.Add(i%3, ago(at), flows, caller, "checkout")
			}
		}
	}
	for _, f := range lastFiveMinutes {
		f.Range = Range{To: ago(120).UTC()}
		a := changesOf(t, n, f)
		for _, c := range a.Changed {
			if slices.Index(names, c.Caller) > risen {
				t.Errorf("%+v is sure", c)
			}
		}
		if t.Logf("%d sure, %d doubtful", a.TotalChanged, a.Doubtful.TotalChanged); a.TotalChanged < risen*9/10 || a.Doubtful.TotalChanged < 50 {
			t.Fail()
		}
	}
}

// A cellCountingNode notes the most points of series that a shard is asked for at once.
type cellCountingNode struct {
	*querytest.Node
	most int
}

func (n *cellCountingNode) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.most = max(n.most, q.Points()*(len(q.Pairs)+len(q.Ways)))
	n.Node.ReadShard(i, q, done)
}

func TestManySureChangesAreCheckedInRoundsOfBoundedSize(t *testing.T) {
	n := &cellCountingNode{Node: querytest.New(1, jobs(40)...)}
	for _, caller := range jobs(40) {
		for _, callee := range jobs(40) {
			n.Add(0, ago(3000), 400, caller, callee)
			n.Add(0, ago(130), 1, caller, callee)
		}
	}
	e := New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }})
	f := Filter{Range: Range{To: ago(120).UTC(), Since: 30 * time.Minute}, Limit: 1}
	a := ask(t, func(done func(*api.ChangesAnswer, *api.Error)) {
		e.Changes(Comparison{Filter: f, Factor: DefaultFactor}, done)
	})
	want(t, []any{a.TotalChanged, n.most <= shard.MaxSeriesCells/4}, "[1600 true]")
}
