package client

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func TestAProbeThatKeepsLosingFlowsStatesProgress(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	r := newRig(t, cluster, ProbeConfig{BatchFlows: 10, BatchDelay: time.Hour, InFlight: 1})
	for next := 0; next < 80; next += 10 {
		r.Lost(1)
		r.add(next, next+10)
	}
	r.Lost(1) // This one is never reported, and may be of any time after the last batch.
	cluster.Inject(nil)
	eventually(t, "all are stored", func() bool { return r.fates()[Saved] == 80 })
	if got := r.source(); got.Lost != 8 || got.Progress != at(70).UnixNano() {
		t.Errorf("got %+v, want 8 lost and progress at %v", got, at(70).UnixNano())
	}
}

func TestALossOutlivesTheRefusalOfItsBatch(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a attempt) fault {
		if len(a.Flows) > 0 {
			return fault{Refuse: api.CodeExpired}
		}
		return fault{}
	})
	r := newRig(t, cluster, ProbeConfig{BatchFlows: 10, BatchDelay: time.Hour})
	r.Lost(5)
	r.add(0, 10)
	eventually(t, "the batch is refused", func() bool { return r.fates()[Refused] == 10 })
	_ = r.Close(t.Context())
	if got := r.source(); got.Lost != 15 {
		t.Errorf("got %+v, want the 5 that were lost and the 10 that were refused", got)
	}
}

func TestProgressDoesNotOvertakeAReportOfBlindness(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	r := newRig(t, cluster, ProbeConfig{BatchFlows: 10, BatchDelay: time.Hour, InFlight: 1})
	r.add(0, 10)
	r.add(10, 20)
	r.add(20, 30)
	check(t, r.SetBlind("it can't see"))
	r.Advance(at(500))
	check(t, r.SetBlind(""))
	r.add(500, 510)
	var sighted atomic.Int64 // The most that is stated before the report.
	var reported atomic.Bool
	cluster.Inject(func(a attempt) fault {
		if a.Blind != "" {
			reported.Store(true)
		} else if !reported.Load() {
			sighted.Store(max(sighted.Load(), a.CompleteBefore))
		}
		return fault{}
	})
	check(t, r.Close(t.Context()))
	if !reported.Load() || sighted.Load() > at(30).UnixNano() {
		t.Errorf("reported: %v, after progress to %v", reported.Load(), time.Unix(0, sighted.Load()))
	}
}

func TestALossInAnEarlierRunsSpoolHoldsOnlyItsOwnTime(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchFlows: 10, BatchDelay: time.Hour, InFlight: 1}
	r := newRig(t, cluster, cfg)
	r.add(0, 10)
	r.add(10, 20)
	r.add(20, 30)
	r.Lost(1)
	r.add(30, 40)
	check(t, r.Stop())
	cluster.Inject(func(a attempt) fault {
		if a.Lost > 0 {
			return down(a)
		}
		return fault{}
	})
	cfg.BatchDelay = 0
	next := newRig(t, cluster, cfg)
	next.Advance(at(100))
	eventually(t, "progress reaches the loss", func() bool { return next.source().Progress == at(20).UnixNano() })
}

// reportOfLoss returns the first request that the cluster has taken with a loss.
func reportOfLoss(t *testing.T, cluster *ingesttest.Cluster) (report attempt) {
	eventually(t, "a loss is reported", func() bool {
		return slices.ContainsFunc(cluster.State().Taken, func(a attempt) bool { report = a; return a.Lost > 0 })
	})
	return report
}

// A loss in a "last" is marked only up to the run's own times, and any other up to its clock.
func TestOnlyAReplayReportsALossInItsLast(t *testing.T) {
	for _, live := range []bool{false, true} {
		cluster, f := ingesttest.Start(t), flow(0)
		r := newRig(t, cluster, ProbeConfig{BatchDelay: time.Hour})
		if f.Time = time.Now(); !live {
			f.Time = f.Time.Add(-time.Hour)
		}
		check(t, errors.Join(r.Add(t.Context(), f), r.Flush(t.Context())))
		r.Lost(500)
		check(t, r.Close(t.Context()))
		if got := reportOfLoss(t, cluster); got.Last == live || r.source().Lost != 500 || !r.source().Ended {
			t.Errorf("live %v: got %+v and %+v", live, got, r.source())
		}
	}
}

func TestTheLossOfKeptBatchesIsReportedFromTheirTime(t *testing.T) {
	for _, drop := range []bool{false, true} {
		cluster, dir := ingesttest.Start(t), t.TempDir()
		cluster.Inject(inTurn(fault{}, fault{Refuse: api.CodeFutureTime}))
		r := newRig(t, cluster, ProbeConfig{SpoolDir: dir, BatchDelay: time.Hour})
		for n := range 4 {
			if n == 3 && drop {
				r.DropKept()
			}
			check(t, r.Add(t.Context(), flow(n)))
			_ = r.Flush(t.Context())
		}
		if drop {
			r.outbox.tick()
		} else if err := r.Close(t.Context()); !errors.Is(err, ErrKept) {
			t.Fatal(err)
		}
		if got := reportOfLoss(t, cluster); got.Seq != 0 || got.WatchingSince != at(1).UnixNano() {
			t.Errorf("drop %v: got %+v", drop, got)
		}
	}
}

func TestASpoolStatesItsRunsProgressBeforeTheNextHasAny(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchFlows: 10, BatchDelay: time.Hour, InFlight: 1}
	r := newRig(t, cluster, cfg)
	for next := 0; next < 40; next += 10 {
		r.add(next, next+10)
	}
	check(t, r.Stop())
	cluster.Inject(nil)
	next := newRig(t, cluster, cfg)
	if check(t, next.Flush(t.Context())); next.source().Progress != at(20).UnixNano() {
		t.Errorf("got %+v", next.source())
	}
	wantExactly(t, cluster, 40)
}

// behindUnread returns a probe with one flow that waits behind its predecessor's, whose volume is away, and a call that has it try again.
func behindUnread(t *testing.T, cluster *ingesttest.Cluster) (*rig, func()) {
	cluster.Inject(down)
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchDelay: time.Hour}
	r := newRig(t, cluster, cfg)
	check(t, errors.Join(r.Add(t.Context(), flow(1)), r.Stop()))
	cluster.Inject(inTurn(fault{Refuse: api.CodeFutureTime}))
	next := newRig(t, cluster, cfg)
	retry := func() {
		o := next.outbox
		o.mu.Lock()
		o.retryKept(time.Now().Add(time.Hour))
		o.dispatchLocked()
		o.mu.Unlock()
		check(t, o.await(t.Context(), func() bool { return !o.busy() }))
	}
	_ = next.Flush(t.Context())
	check(t, os.Rename(cfg.SpoolDir, cfg.SpoolDir+"-away"))
	retry()
	check(t, next.Add(t.Context(), flow(0)))
	next.cut()
	if retry(); len(cluster.State().Flows) > 0 {
		t.Error("the new run's flow came first")
	}
	return next, retry
}

func TestNoRunOvertakesASpoolThatIsBrieflyUnreadable(t *testing.T) {
	cluster := ingesttest.Start(t)
	r, retry := behindUnread(t, cluster)
	check(t, os.Rename(r.cfg.SpoolDir+"-away", r.cfg.SpoolDir))
	retry()
	wantExactly(t, cluster, 2)
}

func TestNoRunWaitsBehindASpoolThatIsGivenUp(t *testing.T) {
	for _, drop := range []bool{true, false} {
		cluster := ingesttest.Start(t)
		r, _ := behindUnread(t, cluster)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		if drop {
			r.DropKept()
			check(t, r.Flush(ctx))
		} else if err := r.Close(ctx); !errors.Is(err, ErrKept) {
			t.Errorf("got %v", err)
		}
		cancel()
		wantExactly(t, cluster, 1)
	}
}

func TestTheLossOfAnEarlierRunsBatchIsReportedFromItsTime(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchDelay: time.Hour}
	r := newRig(t, cluster, cfg)
	check(t, errors.Join(r.Add(t.Context(), flow(1)), r.Stop()))
	file := spoolFiles(t, cfg.SpoolDir, "*.batch")[0]
	check(t, errors.Join(os.Remove(file), os.Symlink(file, file)))
	cluster.Inject(nil)
	check(t, newRig(t, cluster, cfg).Close(t.Context()))
	if got := reportOfLoss(t, cluster); got.WatchingSince != at(1).UnixNano() {
		t.Errorf("got %+v", got)
	}
}

// With no progress stated, a spooled batch lets earlier windows close, and a heartbeat dies with its process.
func TestNoBatchIsSpooledPastALossThatOnlyAHeartbeatHas(t *testing.T) {
	for _, steps := range []string{"Lt", "Bt", "LtB", "LtLt", "DL", "DLt", "LtD", "DBt"} {
		for spread := 1; spread <= 2; spread++ {
			cluster, dir := ingesttest.Start(t), t.TempDir()
			cluster.Inject(inTurn(fault{Refuse: api.CodeFutureTime}))
			r := newRig(t, cluster, ProbeConfig{SpoolDir: dir, BatchDelay: time.Hour, Spread: spread})
			check(t, r.Add(t.Context(), flow(0)))
			_ = r.Flush(t.Context())
			cluster.Inject(down)
			for _, step := range steps {
				switch step {
				case 'L':
					r.Lost(500)
				case 'B':
					check(t, errors.Join(r.SetBlind("it can't see"), r.SetBlind("")))
				case 'D':
					r.DropKept()
				case 't':
					r.outbox.tick()
				}
			}
			for n := 1; n <= 2; n++ {
				check(t, errors.Join(r.Add(t.Context(), flow(n)), r.Sync(t.Context())))
				lost, blind := 0, false
				for _, file := range spoolFiles(t, dir, "*.batch") {
					_, b, err := readSpoolFile(file)
					check(t, err)
					lost, blind = lost+int(b.Lost), blind || len(b.Blind) > 0
				}
				if lost != 500*strings.Count(steps, "L") || blind != strings.Contains(steps, "B") {
					t.Errorf("after %s and %d batches under %d names, the spool has %d lost and blind %v", steps, n, spread, lost, blind)
				}
			}
		}
	}
}

func TestNoBatchRepeatsALossThatIsAcknowledgedOrHoldsProgress(t *testing.T) {
	for _, states := range []bool{false, true} {
		cluster := ingesttest.Start(t)
		r := newRig(t, cluster, ProbeConfig{BatchDelay: time.Hour})
		if states {
			cluster.Inject(down)
			r.Advance(at(0))
			r.cut()
		}
		r.Lost(500)
		r.outbox.tick()
		check(t, r.outbox.await(t.Context(), func() bool { return states || !r.outbox.voices[0].beating }))
		check(t, r.Add(t.Context(), flow(1)))
		r.cut()
		cluster.Inject(nil)
		if check(t, r.Close(t.Context())); slices.ContainsFunc(cluster.State().Taken, func(a attempt) bool { return a.Lost > 0 && a.Seq != 0 }) {
			t.Errorf("states progress %v: a batch has the loss too", states)
		}
	}
}
