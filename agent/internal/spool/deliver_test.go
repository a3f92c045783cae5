package spool

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

// A post is a new spool and a cluster that stands in for the real one.
type post struct {
	*Spool
	t       *testing.T
	cluster *ingesttest.Cluster
}

func newPost(t *testing.T) post {
	s, err := Open(t.TempDir(), "agent", "", new(Checkpoint))
	rig.Check(t, err)
	return post{s, t, ingesttest.Start(t)}
}

// add spools the first batch of a run.
func (p post) add(began time.Time, requests ...wire.Request) {
	rig.Check(p.t, p.Add(new(Checkpoint), new(wire.Encoder).AppendLog(nil, wire.Header{Source: p.Source, Run: NewRun(began), Seq: 1}, requests)))
}

// deliver returns what the cluster has taken once filling has ended with an error, or none.
func (p post) deliver(ending error) []ingesttest.Attempt {
	c, err := client.New(client.Config{Nodes: p.cluster.Nodes})
	rig.Check(p.t, err)
	defer c.Close()
	fill := func(context.Context) error {
		rig.Eventually(p.t, func() error {
			p.mu.Lock()
			defer p.mu.Unlock()
			return rig.Unless(ending != nil || p.first == p.next, "the spool is not sent")
		})
		return ending
	}
	if err := p.Deliver(p.t.Context(), c, slog.New(slog.DiscardHandler), fill); !errors.Is(err, ending) {
		p.t.Fatal(err)
	}
	return p.cluster.State().Taken
}

func requestAt(at time.Time) wire.Request {
	return wire.Request{Time: at.UnixNano(), Src: wire.Addr4(1), Dst: wire.Addr4(2), Status: 502}
}

func TestARunsDamagedLastStepIsReportedByTheNextBatch(t *testing.T) {
	p := newPost(t)
	for range 3 {
		p.add(time.Now())
	}
	rig.Check(t, os.WriteFile(p.path(1), []byte("damaged"), 0o600))
	if taken := p.deliver(nil); len(taken) != 2 || taken[0].Lost == 0 || taken[1].Lost > 0 {
		t.Errorf("the cluster has %+v", taken)
	}
}

func TestASpoolThatHasFilledItsDiskIsSent(t *testing.T) {
	p := newPost(t)
	for range 3 {
		p.add(time.Now())
	}
	if taken := p.deliver(syscall.ENOSPC); len(taken) != 3 {
		t.Errorf("the cluster has %d batches", len(taken))
	}
}

func TestLinesFromBeforeAllHistoryLoseNoOthersUnlessTheClockWasSlow(t *testing.T) {
	now := time.Now()
	old := now.Add(-48 * time.Hour)
	for began, want := range map[time.Time]struct{ requests, lost int }{now: {2, 0}, old: {0, 3}} {
		p := newPost(t)
		p.cluster.ExpiredBefore = now.Add(-time.Hour)
		p.cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
			if len(a.Requests) > 0 && a.Requests[0].Time == old.UnixNano() {
				f.Refuse = api.CodeExpired
			}
			return f
		})
		p.add(began, requestAt(old), requestAt(now), requestAt(now))
		if taken := p.deliver(nil); len(taken) != 1 || len(taken[0].Requests) != want.requests || taken[0].Lost != uint64(want.lost) {
			t.Errorf("the cluster has %+v; want %+v", taken, want)
		}
	}
}

func TestAClusterThatIsNoLongerFinalizedGetsBatchesInTheOlderVersion(t *testing.T) {
	p := newPost(t)
	p.cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if a.Requests[0].SilentSeconds > 0 {
			f.Refuse = api.CodeOverloaded
		}
		return f
	})
	r := requestAt(time.Now())
	r.SilentSeconds = 5
	p.add(time.Now(), r)
	p.add(time.Now(), r)
	if taken := p.deliver(nil); len(taken) != 2 || len(taken[0].Requests) != 1 || len(taken[1].Requests) != 1 {
		t.Errorf("the cluster has %+v", taken)
	}
}

func TestADirectoryKeepsTheVersionOfRelease060UntilItHasABatchThatThisCannotParse(t *testing.T) {
	p := newPost(t)
	for i, want := range []int{1, 2, 2} {
		r := requestAt(time.Now())
		r.SilentSeconds = uint32(i % 2)
		p.add(time.Now(), r)
		var saved Checkpoint
		var err error
		if p.Spool, err = Open(p.dir, "", "", &saved); err != nil || saved.Version != want {
			t.Fatalf("step %d has version %d, not %d: %v", i, saved.Version, want, err)
		}
	}
}
