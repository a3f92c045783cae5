package client

import (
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
