package allclear

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 1, "how many seeds to run for each kind of trouble")
)

// grace is how long a call may go unshown and unexplained.
const grace = 30 * time.Second

// A trouble is one way in which calls go missing.
type trouble struct {
	name string
	// excuse is what some answer that lacks a caller must give, or the trouble was not tested.
	excuse string
	probes int
	// length is how long the fleet runs, and every about how often the trouble strikes.
	length, every time.Duration
	strike        func(*fleet)
}

func (f *fleet) anyProbe() *probe { return f.probes[f.Rand.IntN(len(f.probes))] }

func (f *fleet) within(least, most time.Duration) time.Time {
	return f.Now().Add(f.Between(least, most))
}

// Each trouble runs alone, so that the warning for one can't cover for another.
var troubles = []trouble{
	{"late leases", "open window", 2, 5 * time.Minute, 8 * time.Second, (*fleet).handOver},
	{"lost flows", "flows_lost", 2, 5 * time.Minute, time.Minute, func(f *fleet) { f.anyProbe().overflowUntil = f.within(0, 20*time.Second) }},
	{"many probes lose flows", "flows_lost", 80, 3 * time.Minute, time.Minute, func(f *fleet) {
		for _, p := range f.probes {
			p.overflowUntil = f.within(0, 10*time.Second)
		}
	}},
	{"probes restart", "flows_lost", 2, 5 * time.Minute, time.Minute, func(f *fleet) { f.anyProbe().restart(f.Between(0, 40*time.Second)) }},
	{"probes go blind", "probe_blind", 2, 5 * time.Minute, time.Minute, func(f *fleet) { f.anyProbe().blindUntil = f.within(0, 50*time.Second) }},
	{"a probe is cut off", "sources_silent", 3, 11 * time.Minute, 9 * time.Minute, func(f *fleet) {
		f.anyProbe().cutOffUntil = f.within(6*time.Minute, 8*time.Minute)
	}},
	{"the scheduler is cut off", "lease_source_behind", 2, 6 * time.Minute, 3 * time.Minute, func(f *fleet) {
		f.scheduler.cutOffUntil = f.within(time.Minute, 3*time.Minute)
		for range 9 {
			f.After(f.Between(0, 10*time.Second), f.handOver)
		}
	}},
	{"nodes lose power", "recovering", 2, 5 * time.Minute, 2 * time.Minute, func(f *fleet) {
		f.crash(1, f.Between(0, time.Minute))
		f.After(30*time.Second, func() {
			nodes, length := 2+f.Rand.IntN(2), f.Between(20*time.Second, time.Minute)
			f.crash(nodes, length)
			// Otherwise the backlogs are in at once, and no caller is hidden while the cluster recovers.
			f.probes[0].cutOffUntil = f.Now().Add(length + 25*time.Second)
		})
	}},
}

func TestNoAnswerIsAFalseAllClear(t *testing.T) {
	slowtest.SkipIfShort(t)
	mixed := trouble{"all at once", "not_observed", 3, 8 * time.Minute, 40 * time.Second, func(f *fleet) { troubles[f.Rand.IntN(len(troubles))].strike(f) }}
	for _, kind := range append(slices.Clone(troubles), mixed) {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			t.Run(fmt.Sprintf("%s/%d", kind.name, seed), func(t *testing.T) {
				judged := play(t, kind, seed)
				t.Logf("%d answers; %d lacked a caller, and said why: %v", judged.answers, judged.lacking, judged.excuses)
				if judged.excuses[kind.excuse] == 0 {
					t.Errorf("no answer lacked a caller with the excuse %q", kind.excuse)
				}
			})
		}
	}
}

// A warning that is always on would pass the test above, and teach people to skip it.
func TestHealthyClusterShowsNoWarning(t *testing.T) {
	cryptotest.SetGlobalRandom(t, *firstSeed)
	f := startFleet(newCluster(t, *firstSeed), 5)
	started, answers := f.Now(), 0
	f.Run(10 * time.Second)
	for f.Now().Before(started.Add(8 * time.Minute)) {
		if f.Now().Unix()%15 == 0 {
			f.handOver()
		}
		f.anyProbe().see(f.call(f.Now()))
		young := f.Now().Before(started.Add(api.DefaultRange + time.Second))
		check := func(what string, warnings []api.Warning, allowed bool) {
			answers++
			for _, w := range warnings {
				if !allowed || w.Code != api.WarnNotObserved {
					t.Fatalf("after %v, %s warns: %v", f.Now().Sub(started), what, w)
				}
			}
		}
		f.viaAny(func(m *member) {
			m.engine.Status(func(s *api.Status, _ *api.Error) { check("status", s.Warnings, false) })
			m.engine.Edges(query.EdgeFilter{Filter: query.Filter{Callee: serviceName(services)}}, func(a *api.EdgesAnswer, _ *api.Error) {
				check("a list of callers", a.Warnings, young)
			})
		})
		f.Run(time.Second)
	}
	if answers < 900 {
		t.Errorf("only %d answers came", answers)
	}
}

func play(t *testing.T, kind trouble, seed uint64) *judge {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its timeouts from crypto/rand.
	f := startFleet(newCluster(t, seed), kind.probes)
	j := &judge{fleet: f, excuses: map[string]int{}}
	var strike func()
	strike = func() {
		kind.strike(f)
		f.After(f.Between(kind.every/2, kind.every*3/2), strike)
	}
	f.After(f.Between(10*time.Second, 40*time.Second), strike)
	for end := f.Now().Add(kind.length); f.Now().Before(end); {
		f.anyProbe().see(f.call(f.Now()))
		j.ask()
		f.Run(f.Between(1, 500*time.Millisecond))
	}
	return j
}

// A judge asks about calls that were made, and holds each answer to the rule.
type judge struct {
	*fleet
	answers, lacking int
	excuses          map[string]int
}

// oddRange returns a range that holds a time.
func (j *judge) oddRange(at time.Time) query.Range {
	switch j.Rand.IntN(12) {
	case 0:
		return query.Range{Since: j.Now().Sub(at) + time.Second}
	case 1:
		return query.Range{Since: 30 * 24 * time.Hour}
	case 2:
		return query.Range{From: at, To: j.within(0, time.Hour)}
	case 3, 4, 5:
		return query.Range{From: at.Add(-j.Between(0, 25*time.Second)), To: at.Add(j.Between(1, 25*time.Second))}
	}
	return query.Range{From: at, To: at.Add(1)}
}

func (j *judge) ask() {
	due := j.calls
	switch n := j.Rand.IntN(10); {
	case n < 4 && len(j.suspects) > 0:
		due = j.suspects[max(0, len(j.suspects)-40):]
	case n < 8: // The last few minutes have most of the ways to go wrong.
		due = due[max(0, len(due)-600):]
	}
	c := due[j.Rand.IntN(len(due))]
	if j.Now().Sub(c.at) <= grace {
		return
	}
	f := query.Filter{Callee: c.callee, Range: j.oddRange(c.at)}
	j.viaAny(func(m *member) {
		switch j.Rand.IntN(4) {
		case 0:
			m.engine.Blast(query.BlastFilter{Filter: f, Depth: 1}, func(a *api.BlastAnswer, _ *api.Error) {
				if c.caller != c.callee { // A service is not in its own blast radius.
					j.check(c, &a.Coverage, blastNames(a), a.HasCallers())
				}
			})
		case 1:
			f.Caller, f.Callee = c.caller, ""
			m.engine.Edges(query.EdgeFilter{Filter: f}, func(a *api.EdgesAnswer, _ *api.Error) {
				found := slices.ContainsFunc(a.Edges, func(e api.Edge) bool { return e.Callee == c.callee || e.Callee == api.Unattributed })
				j.check(c, &a.Coverage, map[string]bool{c.caller: found}, a.Total > 0)
			})
		default:
			m.engine.Edges(query.EdgeFilter{Filter: f}, func(a *api.EdgesAnswer, _ *api.Error) { j.check(c, &a.Coverage, callerNames(a), a.Total > 0) })
		}
	})
}

func callerNames(a *api.EdgesAnswer) map[string]bool {
	names := map[string]bool{}
	for _, e := range a.Edges {
		names[e.Caller] = true
	}
	for _, q := range a.QuietCallers {
		names[q.Caller] = true
	}
	for _, p := range a.PossibleCallers {
		names[p.Caller] = true
	}
	return names
}

func blastNames(a *api.BlastAnswer) map[string]bool {
	names := map[string]bool{}
	for _, d := range slices.Concat(a.Confirmed, a.Doubtful) {
		names[d.Service] = true
	}
	return names
}

// check is the rule. An answer that lacks a caller which really called in its range, over
// 30 s ago, has a warning about what became of that call, lists that caller as doubtful, or
// counts its flows under (unattributed). The one exception is a list that is not empty, where
// the call's window is marked open and one of its leases is on its way.
func (j *judge) check(c call, a *api.Coverage, listed map[string]bool, hasEdges bool) {
	j.answers++
	if listed[c.caller] || listed[api.Unattributed] {
		return
	}
	j.lacking++
	excuses, warned := c.excuses(a), false
	for _, w := range a.Warnings {
		if slices.Contains(excuses, w.Code) {
			j.excuses[string(w.Code)]++
			warned = true
		}
	}
	open := slices.ContainsFunc(a.Windows, func(w api.Window) bool { return w.State == api.Open && !c.at.Before(w.Start) && c.at.Before(w.End) })
	switch {
	case warned:
	case hasEdges && open && c.moving(a):
		j.excuses["open window"]++
	default:
		j.t.Fatalf("at %v, the answer for %v to %v lacks the call %+v, and has none of the warnings %v but %v. It lists %v, settled before %v",
			j.Now(), a.From, a.To, c, excuses, a.Warnings, listed, a.SettledBefore)
	}
}
