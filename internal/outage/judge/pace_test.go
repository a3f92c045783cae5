package judge

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/history"
)

// newLargeRig has windows that only the leader judges, and that take so long to read.
func newLargeRig(t *testing.T, cost time.Duration) *rig {
	r := newRig(t, 30)
	r.cost = cost
	for _, n := range r.nodes {
		n.stage.standby.rows = 0
	}
	return r
}

func TestANewLeaderReadsEachWindowOnceAndDoesNotRest(t *testing.T) {
	r := newLargeRig(t, 400*time.Millisecond)
	n := r.nodes[1]
	r.Run(5 * time.Minute)
	stored := n.machine.store.Load()
	r.RunUntil(2*saveEvery, func() bool { return n.machine.store.Load() != stored }) // Few windows that it reads are then final.
	r.nodes[0].machine.Lead(false)
	n.machine.Lead(true)
	n.reads = 0
	began, from := r.Elapsed(), n.machine.store.Load().End
	r.RunUntil(time.Minute, func() bool { return n.stage.runner != nil && n.stage.runner.shown != nil })
	if took, owed := r.Elapsed()-began, int(r.window()+1-from); n.reads > owed || took > time.Duration(owed)*r.cost+tickEvery {
		t.Errorf("it read %d times in %v, for %d windows", n.reads, took, owed)
	}
}

func TestAFollowerThatRestartsLeavesLargeWindowsToTheLeaderAtOnce(t *testing.T) {
	r := newLargeRig(t, 100*time.Millisecond)
	r.Run(time.Minute)
	n := r.nodes[1]
	n.stage.Close()
	n.stage, n.reads = New(rigEnv{n.Env, n}, n), 0
	n.stage.standby.rows = 0
	n.stage.Start()
	if r.Run(time.Minute); n.reads > 0 || n.ask() == nil {
		t.Errorf("it read %d times", n.reads)
	}
}

func TestNoQuestionGetsAViewFromBeforeANewClustersFirstWatermarks(t *testing.T) {
	r := newRig(t, 0)
	r.cost, r.stalled = 100*time.Millisecond, 0
	for _, n := range r.nodes {
		n.stage.standby.rows = 0
	}
	for _, n := range r.nodes {
		r.Run(time.Second)
		n.ask()
	}
	r.stalled = never
	need := Need{Settled: r.View().SettledBefore.Window(), Final: r.View().FinalBefore.Window()}
	got := make([]*View, len(r.nodes))
	for i, n := range r.nodes {
		n.stage.Outages(need, func(v *View) { got[i] = v })
	}
	r.Run(time.Second)
	for i, v := range got {
		if v == nil || v.Final+history.Minute < need.Final || v.Settled+history.Minute < need.Settled {
			t.Errorf("node %d gave %+v for %+v", i, v, need)
		}
	}
}

func TestALeaderThatStaysShortOfMemoryDoesNotKeepStartingAgain(t *testing.T) {
	r := newRig(t, 30)
	r.cost = 100 * time.Millisecond
	r.Run(time.Minute)
	for _, name := range []string{"0", "1"} {
		r.Node(name).SetMemory(platform.Memory{Limit: 16 << 26, Used: 15 << 26})
	}
	r.Run(time.Minute)
	leader, follower := r.nodes[0], r.nodes[1]
	began := leader.stage.runner
	follower.reads = 0
	r.wantLiveOutage(2500 * time.Millisecond)
	if r.Run(2 * time.Minute); began == nil || leader.stage.runner != began || follower.reads > 0 {
		t.Errorf("the leader has dropped its work, or the follower has read %d times", follower.reads)
	}
}

func TestWhileNothingBecomesFinalTheHeadIsLeftFewWindowsToJudge(t *testing.T) {
	r := newLargeRig(t, 300*time.Millisecond)
	r.Run(2 * time.Minute)
	r.stalled = r.window()
	for range 30 * 60 {
		r.Run(time.Second)
		own := r.nodes[0].stage.runner
		kept := own.shown.tip().state.Deferred()
		if p := own.passes[whole]; p != nil {
			kept = max(kept, p.tip().state.Deferred())
		}
		if kept > keptLinks+2*mostUnjudged {
			t.Fatalf("%d windows after the last final one, a state keeps %d inputs", r.window()-r.stalled, kept)
		}
	}
	r.wantLiveOutage(3 * time.Second)
}

func TestANewLeaderOfSlowWindowsPagesBeforeItHasReadThemAll(t *testing.T) {
	for name, stalledFor := range map[string]time.Duration{"finality is prompt": 0, "it has stood": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			r := newLargeRig(t, time.Second)
			r.Run(5*time.Minute + 40*time.Second)
			if stalledFor > 0 {
				r.stalled = r.window() - 13
			}
			r.Run(stalledFor)
			since, n := r.window()-1, r.nodes[1]
			r.failing = [][2]hop.Window{{since, since + 8}}
			r.nodes[0].stage.Close()
			r.nodes[0].machine.Lead(false)
			n.machine.Lead(true)
			r.Run(12 * time.Second)
			if v := n.ask(); len(v.Ongoing()) != 1 || v.AsOf < r.Clock().Add(-4*time.Second) || !v.Skipped || !v.Lacks(since-20, since) {
				t.Fatalf("it has %+v with %+v at %v", v.Ongoing(), v.header, r.Clock())
			}
			r.Run(45 * time.Second)
			if v := n.ask(); len(v.Ongoing()) != 1 || v.Ongoing()[0].Since != since || v.Lacks(r.window()-30, r.window()) || v.Skipped != (stalledFor > 0) {
				t.Fatalf("later it has %+v with %+v at %v", v.Ongoing(), v.header, r.Clock())
			}
		})
	}
}

func TestALongPassGoesOnAfterAFailedRead(t *testing.T) {
	r := newLargeRig(t, 600*time.Millisecond)
	r.Run(3 * time.Minute)
	own := r.nodes[0].stage.runner
	if !r.RunUntil(time.Minute, func() bool { return own.passes[recent] != nil && own.passes[recent].took >= slowPass }) {
		t.Fatal("no recent pass took long")
	}
	began := own.passes[recent]
	r.unreadable = r.window() - 1
	if !r.RunUntil(time.Minute, func() bool { return own.retryAfter[recent] > 0 }) || own.passes[recent] != began {
		t.Fatalf("the pass has been dropped, or no read has failed: %q", own.trouble)
	}
	if r.Run(10 * time.Second); own.passes[recent] == began {
		t.Error("it keeps a pass whose reads all fail")
	}
	r.unreadable = 0
	r.wantLiveOutage(3 * time.Second)
}

// In a mass failure a window may take longer to judge than it lasts, so no pass ever reaches the present.
func TestAJudgeThatIsSlowerThanTheClockShowsEachWindowThatItHasJudged(t *testing.T) {
	for name, leader := range map[string]int{"the same leader": 0, "a new leader": 1} {
		t.Run(name, func(t *testing.T) {
			r := newLargeRig(t, 100*time.Millisecond)
			r.Run(5 * time.Minute)
			since, n := r.window(), r.nodes[leader]
			r.cost, r.failing = 12*time.Second, [][2]hop.Window{{since, since + 100}}
			if leader > 0 {
				r.nodes[0].stage.Close()
				r.nodes[0].machine.Lead(false)
				n.machine.Lead(true)
			}
			r.Run(time.Duration(1+2*leader) * time.Minute)
			v := n.stage.Latest()
			if len(v.Ongoing()) != 1 || v.AsOf > r.Clock().Add(-r.cost) {
				t.Fatalf("it has %+v with %+v at %v", v.Ongoing(), v.header, r.Clock())
			}
			if r.Run(2 * time.Minute); n.stage.Latest().AsOf < v.AsOf.Add(80*time.Second) {
				t.Errorf("in 2 minutes its view went on by %v", time.Duration(n.stage.Latest().AsOf-v.AsOf))
			}
			r.cost = 100 * time.Millisecond
			if r.Run(time.Minute); n.ask().AsOf < r.Clock().Add(-overdue) || n.ask().Lacks(since, r.window()) {
				t.Errorf("it has not caught up: %+v", n.ask().header)
			}
		})
	}
}

// Answers are stale from when such a window settles until it has been judged again.
func TestAWindowThatWithholdsFailuresIsJudgedAgainAsSoonAsItSettles(t *testing.T) {
	for later := range 6 {
		r := newLargeRig(t, 600*time.Millisecond)
		r.Node("0").SetMemory(platform.Memory{Limit: 16 << 26, Used: 13 << 26}) // Otherwise it never rests, with so few rows.
		r.Run(3*time.Minute + time.Duration(later)*hop.WindowLength)
		r.strangerAt = r.window() + 1
		r.Run(time.Duration((r.strangerAt + 11).Start() - r.Clock()))
		if withheld := r.nodes[0].stage.Latest().Withheld; len(withheld) != 1 {
			t.Fatalf("it withholds %v", withheld)
		}
		if r.Run(7 * time.Second); len(r.nodes[0].stage.Latest().Withheld) > 0 {
			t.Errorf("%d windows later it has not been judged", later)
		}
	}
}
