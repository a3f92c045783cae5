package client

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestARestartedProbeVouchesOnlyForWhatItsLastRunDid(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchFlows: 10, BatchDelay: time.Hour}
	r := newRig(t, cluster, cfg)
	r.add(0, 10) // It holds flows from here on, and dies with them.
	for _, from := range []int{100, 200, 300} {
		for i := range 10 {
			check(t, r.Add(t.Context(), flow(from+i)))
		}
	}
	check(t, r.Stop())
	var vouched atomic.Int64
	cluster.Inject(func(a attempt) fault {
		if a.Run == r.outbox.run.name {
			vouched.Store(max(vouched.Load(), a.CompleteBefore))
		}
		return fault{}
	})
	cfg.InFlight, cfg.BatchDelay = 1, 0
	next := newRig(t, cluster, cfg)
	next.Advance(at(1000))
	check(t, next.Close(t.Context()))
	if got := vouched.Load(); got != at(10).UnixNano() {
		t.Errorf("the first run is said to be complete before %v, want %v", time.Unix(0, got), at(10))
	}
}

// makeUnreadable puts a directory in a file's place.
func makeUnreadable(t *testing.T, file string) {
	check(t, os.Remove(file))
	check(t, os.Mkdir(file, 0o700))
}

func TestAProbeStartsWithAFileThatCannotBeRead(t *testing.T) {
	cluster := ingesttest.Start(t)
	cfg := spooled(t, cluster)
	makeUnreadable(t, spoolFiles(t, cfg.SpoolDir, "*.batch")[2])
	r := newRig(t, cluster, cfg)
	check(t, r.Close(t.Context()))
	wantExactly(t, cluster, 20)
	if got := r.source().Lost; got != 10 {
		t.Errorf("%d flows are reported as lost", got)
	}
}

func TestUnreadableFilesHoldUpNoOtherBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchFlows: 10, InFlight: 1}
	r := newRig(t, cluster, cfg)
	r.add(0, 100)
	for _, file := range spoolFiles(t, cfg.SpoolDir, "*.batch")[1:9] {
		makeUnreadable(t, file)
	}
	cluster.Inject(nil)
	eventually(t, "the others are stored", func() bool { return r.fates()[Saved] == 20 })
	if err := r.Flush(t.Context()); !errors.Is(err, ErrKept) || r.source().Progress > at(10).UnixNano() {
		t.Fatalf("got %v, and %+v", err, r.source())
	}
	r.outbox.mu.Lock()
	for _, p := range r.outbox.all() {
		p.unreadSince = p.unreadSince.Add(-unreadFor)
	}
	r.outbox.mu.Unlock()
	eventually(t, "they are given up", func() bool { return r.source().Lost == 80 && r.source().Progress == at(100).UnixNano() })
}

func TestCloseGivesUpTheSeqOfABatchThatStaysInTheSpool(t *testing.T) {
	cluster := ingesttest.Start(t)
	var givenUp atomic.Uint64
	cluster.Inject(func(a attempt) fault {
		if len(a.Flows) > 0 {
			return fault{Refuse: api.CodeFutureTime}
		}
		givenUp.Add(a.Seq)
		return fault{}
	})
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchFlows: 10}
	r := newRig(t, cluster, cfg)
	r.add(0, 10)
	if err := r.Close(t.Context()); !errors.Is(err, ErrKept) || givenUp.Load() == 0 {
		t.Errorf("Close returned %v, and gave up seq %d", err, givenUp.Load())
	}
	if kept := spoolFiles(t, cfg.SpoolDir, "*.batch"); len(kept) != 1 {
		t.Errorf("the spool has %q", kept)
	}
}
