package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

// A rig is a probe, its cluster and its reports.
type rig struct {
	*Probe
	t       *testing.T
	cluster *ingesttest.Cluster

	mu      sync.Mutex
	reports []Report
}

func newRig(t *testing.T, cluster *ingesttest.Cluster, cfg ProbeConfig) *rig {
	t.Helper()
	r := &rig{t: t, cluster: cluster}
	cfg.Source, cfg.BatchDelay = "probe", cmp.Or(cfg.BatchDelay, 5*time.Millisecond)
	cfg.OnBatch = func(report Report) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.reports = append(r.reports, report)
	}
	var err error
	r.Probe, err = connect(t, Config{Nodes: cluster.Nodes}).NewProbe(cfg)
	check(t, err)
	t.Cleanup(func() { _ = r.Stop() })
	return r
}

// add adds the flows in [from, to) of the series in one call, and states progress.
func (r *rig) add(from, to int) {
	r.t.Helper()
	var flows []api.Flow
	for i := from; i < to; i++ {
		flows = append(flows, flow(i))
	}
	check(r.t, r.Add(r.t.Context(), flows...))
	r.Advance(at(to))
}

// fates counts the reported flows.
func (r *rig) fates() map[Fate]int {
	r.mu.Lock()
	defer r.mu.Unlock()
	fates := map[Fate]int{}
	for _, report := range r.reports {
		fates[report.Fate] += report.Count
	}
	return fates
}

func (r *rig) source() ingesttest.Source { return r.cluster.State().Sources["probe"] }

// wantExactly checks that the cluster has the first n flows once each, and no others.
func wantExactly(t *testing.T, cluster *ingesttest.Cluster, n int) {
	t.Helper()
	state := cluster.State()
	slices.SortFunc(state.Flows, func(a, b wire.Flow) int { return cmp.Compare(a.Time, b.Time) })
	if len(state.Flows) != n || len(state.Broken) > 0 {
		t.Fatalf("the cluster has %d flows, want %d; broken promises: %q", len(state.Flows), n, state.Broken)
	}
	for i, f := range state.Flows {
		if f != wire.FlowFrom(flow(i)) {
			t.Fatalf("flow %d is %v", i, f.API())
		}
	}
}

func randomFaults(seed uint64) func(attempt) fault {
	random := rand.New(rand.NewPCG(seed, 1))
	faults := []fault{{Cut: true}, {Save: true, Cut: true}, {Refuse: api.CodeOverloaded}, {Save: true, Refuse: api.CodeUnavailable}}
	return func(attempt) fault {
		if i := random.IntN(4 * len(faults)); i < len(faults) {
			return faults[i]
		}
		return fault{}
	}
}

func down(attempt) fault { return fault{Refuse: api.CodeUnavailable} }

func TestProbeCountsEachFlowOnceThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cluster := ingesttest.Start(t)
			cluster.Inject(randomFaults(seed))
			spread := 1 + int(seed)
			r := newRig(t, cluster, ProbeConfig{Spread: spread, BatchFlows: 50, InFlight: 8, MemoryBytes: 2000})
			for i := 0; i < 3000; i += 30 {
				r.add(i, i+30)
			}
			check(t, r.Close(t.Context()))
			wantExactly(t, cluster, 3000)
			sources, fates := cluster.State().Sources, r.fates()
			if len(sources) != spread || fates[Saved]+fates[Duplicate] != 3000 {
				t.Fatalf("sources %+v, fates %v", sources, fates)
			}
			for name, s := range sources {
				if !s.Ended || s.Progress != at(3000).UnixNano() {
					t.Errorf("%s: %+v", name, s)
				}
			}
		})
	}
}

func TestProgressWaitsForAStuckBatchWhileOthersPass(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a attempt) fault {
		if a.Seq == 2 {
			return down(a)
		}
		return fault{}
	})
	r := newRig(t, cluster, ProbeConfig{BatchFlows: 10})
	r.add(0, 50)
	eventually(t, "the others are in", func() bool { return r.fates()[Saved] == 40 && r.source().Progress >= at(10).UnixNano() })
	if got := r.source().Progress; got != at(10).UnixNano() {
		t.Fatalf("progress is %v, past the stuck batch", time.Unix(0, got))
	}
	cluster.Inject(nil)
	eventually(t, "a heartbeat states the rest", func() bool { return r.source().Progress == at(50).UnixNano() })
	wantExactly(t, cluster, 50)
}

func TestFullProbePushesBackAndTakesNothing(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	r := newRig(t, cluster, ProbeConfig{BatchFlows: 10, MemoryBytes: 1})
	r.add(0, 10)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := r.Add(ctx, flow(99)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
	cluster.Inject(nil)
	r.add(10, 20)
	check(t, r.Close(t.Context()))
	wantExactly(t, cluster, 20)
}

func TestStraysDoNotTakeTheirBatchWithThem(t *testing.T) {
	t.Parallel()
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a attempt) fault {
		for _, f := range a.Flows {
			switch {
			case f.Time < epoch.UnixNano():
				return fault{Late: true}
			case f.Time > time.Now().UnixNano():
				return fault{Refuse: api.CodeFutureTime}
			}
		}
		return fault{}
	})
	r := newRig(t, cluster, ProbeConfig{})
	r.add(0, 1)
	eventually(t, "progress is stated", func() bool { return r.source().Progress > 0 })
	future := flow(0)
	future.Time = time.Now().Add(time.Hour)
	check(t, r.Add(t.Context(), flow(-5000), flow(1), future))
	if err := r.Flush(t.Context()); !errors.Is(err, ErrKept) {
		t.Fatalf("got %v", err)
	}
	wantExactly(t, cluster, 2)
	if fates := r.fates(); fates[Late] != 1 || fates[Refused] != 1 {
		t.Fatalf("fates: %v", fates)
	}

	cluster.Inject(nil)
	r.outbox.mu.Lock()
	r.outbox.retryKept(time.Now().Add(retryRefused))
	r.outbox.mu.Unlock()
	eventually(t, "the kept batch is sent again", func() bool { return r.fates()[Saved] == 3 })
}

func TestAnExpiredFlowTakesNoneWithItBeforeProgressIsStated(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a attempt) fault {
		if slices.ContainsFunc(a.Flows, func(f wire.Flow) bool { return f.Time < epoch.Add(-30*day).UnixNano() }) {
			return fault{Refuse: api.CodeExpired}
		}
		return fault{}
	})
	r := newRig(t, cluster, ProbeConfig{})
	old, expired := flow(0), flow(0)
	old.Time, expired.Time = epoch.Add(-2*day), epoch.Add(-40*day)
	check(t, r.Add(t.Context(), flow(0), expired, old, flow(1)))
	if err := r.Flush(t.Context()); !errors.Is(err, ErrKept) {
		t.Fatalf("got %v", err)
	}
	if dropped := r.DropKept(); dropped != 1 {
		t.Errorf("%d flows were refused", dropped)
	}
}

func TestExpiredBatchesAreKeptUntilDropped(t *testing.T) {
	cluster := ingesttest.Start(t)
	once := inTurn(fault{Refuse: api.CodeExpired})
	cluster.Inject(func(a attempt) fault {
		if len(a.Flows) == 0 { // A heartbeat may arrive before the batch.
			return fault{}
		}
		return once(a)
	})
	r := newRig(t, cluster, ProbeConfig{BatchFlows: 10, MemoryBytes: 1})
	r.add(0, 10)
	if err := r.Add(t.Context(), flow(10)); !errors.Is(err, ErrKept) {
		t.Fatalf("got %v", err)
	}
	if report := r.reports[0]; !report.Kept || report.Fate != Refused || len(report.Flows()) != 10 {
		t.Fatalf("report: %+v", report)
	}
	r.Lost(5)
	if got := r.DropKept(); got != 10 {
		t.Fatalf("dropped %d flows", got)
	}
	check(t, r.Close(t.Context()))
	if got := r.source(); got.Lost != 15 {
		t.Fatalf("source: %+v", got)
	}
}

func TestProgressDoesNotOvertakeAReportOfLostFlows(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a attempt) fault {
		if a.Lost > 0 {
			return down(a)
		}
		return fault{}
	})
	r := newRig(t, cluster, ProbeConfig{BatchFlows: 10})
	r.Lost(1)
	r.add(100, 130)
	eventually(t, "later batches are stored", func() bool { return r.fates()[Saved] >= 20 })
	r.add(130, 140)
	eventually(t, "one more is stored", func() bool { return r.fates()[Saved] >= 30 })
	if got := r.source(); got.Progress > at(0).UnixNano() {
		t.Fatalf("progress was stated before the loss: %+v", got)
	}
	cluster.Inject(nil)
	eventually(t, "progress follows the loss", func() bool { return r.source().Lost == 1 && r.source().Progress == at(140).UnixNano() })
}

func TestStoppingWithoutASpoolReportsEveryBatch(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	r := newRig(t, cluster, ProbeConfig{BatchFlows: 10, InFlight: 1})
	r.add(0, 30)
	eventually(t, "the first is tried", func() bool {
		return slices.ContainsFunc(cluster.State().Attempts, func(a attempt) bool { return a.Seq == 1 })
	})
	err := r.Stop()
	if fates := r.fates(); err == nil || fates[Unknown] != 10 || fates[Refused] != 20 {
		t.Fatalf("got %v, fates %v", err, fates)
	}
	if err := r.Add(t.Context(), flow(30)); !errors.Is(err, ErrStopped) {
		t.Fatalf("got %v", err)
	}
}

func TestAProgramThatHasOnlyAddedRequestsSaysThatItFollowsALog(t *testing.T) {
	for _, addsFlows := range []bool{false, true} {
		cluster := ingesttest.Start(t)
		r := newRig(t, cluster, ProbeConfig{BatchDelay: time.Hour})
		check(t, r.AddRequests(t.Context()))
		if addsFlows {
			r.add(0, 0)
		}
		check(t, r.Close(t.Context()))
		taken := cluster.State().Taken
		if len(taken) == 0 || slices.ContainsFunc(taken, func(a attempt) bool { return a.Log == addsFlows }) {
			t.Errorf("adds flows: %v; the cluster has taken %+v", addsFlows, taken)
		}
	}
}
