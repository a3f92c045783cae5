package main

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/client"
)

const (
	// reportTakes lets through one batch for each eight that are made.
	reportTakes = 8 * batchEvery
	// firstBacklogMark is past the marks that a streamer uses in the longest run.
	firstBacklogMark, lastBacklogMark = 45_000, 60_000
)

// clientBacklog adds a probe of the Go client whose batches leave one at a time, and far too slowly.
// Its oldest then wait while none as old is in flight, so only they hold its progress back. That goes
// on until their window would have closed without them. None may be late.
func clientBacklog(t *trial, _ *node) {
	w, ctx := t.work, context.Background()
	s := &streamer{workload: w, index: w.probes(), marks: firstBacklogMark + w.backlogMarks, pending: map[uint16]*owed{}}
	if s.marks > lastBacklogMark {
		t.log.fault("  no markers are left for it")
		return
	}
	source := fmt.Sprint(w.Prefix, "backlog", s.marks)
	t.await("a declared probe", func() (bool, string) {
		e := w.do(w.anyNode(), "/v1/sources", fields{"name": source, "kind": "flows", "action": "declare"}, readTimeout)
		return e.Status == http.StatusOK, fmt.Sprint(e.Status, e.Failure, e.Reply.Error)
	})
	goClient, err := client.New(client.Config{Nodes: w.allNodes(), TLS: w.tls, Token: w.token})
	must(err)
	defer goClient.Close()
	var slow atomic.Bool
	s.probe, err = goClient.NewProbe(client.ProbeConfig{
		Source: source, InFlight: 1, BatchDelay: batchEvery / 5,
		OnBatch: func(r client.Report) {
			if s.note(r); slow.Load() {
				time.Sleep(reportTakes) // The next batch of its kind waits for this.
			}
		},
	})
	must(err)

	lasts := max(t.Slack, t.CloseDelay) + 2*windowLength
	end := windowOf(now().Add(lasts * batchEvery / reportTakes)).Add(windowLength) // The backlog does not get this far.
	while(&slow, func() {
		for ; now().Before(end.Add(lasts - windowLength)); time.Sleep(batchEvery) {
			s.add(ctx, streamedBatch/10)
		}
		if !s.owesBefore(end) {
			t.log.broken("client-delivers", "the rig made no backlog from before %s", stamp(end))
		}
	})
	ctx, cancel := context.WithTimeout(ctx, t.patience)
	defer cancel()
	s.finish(ctx)
	w.backlogMarks = s.marks - firstBacklogMark
}

func (s *streamer) owesBefore(t time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.pending {
		if o.Sent.Before(t) {
			return true
		}
	}
	return false
}
