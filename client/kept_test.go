package client

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

func TestASpoolWhoseVolumeIsAwayIsNotDamaged(t *testing.T) {
	dir := spooled(t, ingesttest.Start(t)).SpoolDir
	files := spoolFiles(t, dir, "*.batch")
	check(t, os.Remove(files[0]))
	_, _, deleted := readSpoolFile(files[0])
	check(t, os.Rename(dir, dir+"-away"))
	if _, _, away := readSpoolFile(files[1]); !errors.Is(deleted, errDamaged) || !errors.Is(away, errUnread) {
		t.Errorf("a deleted file gives %v, and one that is away %v", deleted, away)
	}
}

func TestABatchWhoseNameIsTakenHoldsNoProgress(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a attempt) fault {
		if len(a.Flows) > 0 {
			return fault{Refuse: api.CodeConflict}
		}
		return fault{}
	})
	r := newRig(t, cluster, ProbeConfig{})
	r.add(0, 10)
	eventually(t, "progress passes it", func() bool { return r.source().Progress == at(10).UnixNano() })
}

func TestARefusedBatchTakesNoHeartbeatsPlace(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(inTurn(fault{Refuse: api.CodeFutureTime}))
	r := newRig(t, cluster, ProbeConfig{BatchDelay: time.Hour})
	r.add(5, 6)
	if err := r.Flush(t.Context()); !errors.Is(err, ErrKept) {
		t.Fatal(err)
	}
	r.outbox.tick()
	eventually(t, "a heartbeat comes", func() bool { return r.source().Progress == at(5).UnixNano() })
}

func TestOneReadThatHangsStopsNoOther(t *testing.T) {
	s, _, err := openSpool(t.TempDir(), (*os.File).Sync)
	check(t, err)
	defer s.close()
	release := make(chan struct{})
	defer close(release)
	s.reads.patience = time.Millisecond
	for hung := range spareReads + 1 {
		if s.reads.isHung() {
			t.Fatalf("after %d reads it takes no other", hung)
		}
		_ = s.reads.do(func() error { <-release; return nil }, nil)
	}
	if err := s.put(new(parcel), nil); !errors.Is(err, errHung) {
		t.Errorf("a batch that could not be read again got %v", err)
	}
}

func TestAnOldFlowAmongLiveOnesDoesNotDateAProbesStart(t *testing.T) {
	cluster := ingesttest.Start(t)
	var since atomic.Int64
	cluster.Inject(func(a attempt) fault {
		since.CompareAndSwap(0, a.WatchingSince)
		return fault{}
	})
	r, old, live := newRig(t, cluster, ProbeConfig{BatchDelay: time.Hour}), flow(0), flow(1)
	old.Time, live.Time = time.Now().Add(-10*time.Minute), time.Now()
	check(t, r.Add(t.Context(), old, live))
	if check(t, r.Flush(t.Context())); since.Load() <= old.Time.UnixNano() {
		t.Error("it claims to have watched since the old flow")
	}
}

func TestALossOutlastsAStop(t *testing.T) {
	cluster := ingesttest.Start(t)
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchDelay: time.Hour}
	r := newRig(t, cluster, cfg)
	r.Lost(7)
	check(t, r.Stop())
	check(t, r.Stop())
	next := newRig(t, cluster, cfg)
	if check(t, next.Close(t.Context())); next.source().Lost != 7 {
		t.Errorf("%d flows are reported as lost", next.source().Lost)
	}
}

func TestLargeBodiesTakeTurnsAfterOneHasFailedSlowly(t *testing.T) {
	t.Parallel()
	cluster := ingesttest.Start(t)
	cluster.Inject(inTurn(fault{Hang: true}))
	link := newHTTPLink(connect(t, Config{Nodes: cluster.Nodes, Transport: JSON}))
	defer link.close()
	flows := make([]wire.Flow, 10_000)
	for i := range flows {
		flows[i] = wire.FlowFrom(flow(i * i % 9973))
	}
	batch := new(wire.Encoder).Append(nil, wire.Header{Source: "a", Run: "r", Seq: 1}, flows)
	attempt := try{Claim: wire.Claim{Bytes: len(batch)}, node: cluster.Nodes[0], timeout: minPatience, batch: func() []byte { return batch }}
	if _, err := link.exchange(t.Context(), attempt); err == nil || !link.narrow.Load() {
		t.Fatalf("%d bytes got %v, and the link is not taken to be narrow", len(batch), err)
	}
	attempt.batch = func() []byte {
		if len(link.turn) == 0 {
			t.Error("it is sent out of turn")
		}
		return nil
	}
	_, _ = link.exchange(t.Context(), attempt)
}
