package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	readerCount = 6
	readEvery   = 300 * time.Millisecond
)

// read keeps to one node, so that a node that hangs does not keep readers from the others.
func (w *workload) read(ctx context.Context, index int) {
	for sleep(ctx, rand.N(2*readEvery)) {
		nodes := w.allNodes()
		node := nodes[index%len(nodes)]
		if len(nodes) > readerCount {
			node = pick(nodes)
		}
		e := w.ask(node, w.anyQuestion())
		w.record.add(e)
		w.settledBefore.raise(e.Reply.SettledBefore)
		w.finalBefore.raise(e.Reply.FinalBefore)
	}
}

func (w *workload) anyQuestion() question {
	at := pick([]time.Time{
		now(), now().Add(-freshness), w.near(&w.settledBefore), w.near(&w.finalBefore),
		w.Start.Add(rand.N(max(time.Since(w.Start), 1))),
	})
	if chance(0.1) {
		return question{Path: "whois", Address: poolAddress(rand.IntN(poolSize)).String(), From: at}
	}
	to := windowOf(later(at, w.Start)).Add(windowLength)
	from := later(windowOf(w.Start), to.Add(-windowLength*time.Duration(1+rand.IntN(2))))
	q := question{Path: pick([]string{"hops", "edges"}), From: from, To: to}
	switch {
	case !w.Shared && chance(0.6):
	case chance(0.3):
		q.Callee = w.tally()
	case chance(0.7):
		q.Callee = pick(w.fleet.services())
	default:
		q.Caller = pick(w.fleet.services())
	}
	return q
}

// readEverything asks about each window of the run, and each node about each service over the whole run.
func (w *workload) readEverything(ctx context.Context, end time.Time) {
	var filters []question
	for _, name := range w.fleet.services() {
		filters = append(filters, question{Caller: name}, question{Callee: name})
	}
	whole := question{}
	if w.Shared {
		whole.Callee = w.tally()
	}
	for _, node := range w.allNodes() {
		for _, q := range append(filters, whole) {
			if !w.readFinal(ctx, node, q, windowOf(w.Start), end) {
				return
			}
		}
		for at := windowOf(w.Start); at.Before(end); at = at.Add(windowLength) {
			if !w.readFinal(ctx, node, whole, at, at.Add(windowLength)) {
				return
			}
		}
	}
}

// readFinal asks for hops and edges until the range is final, and its late batches have had time to show.
func (w *workload) readFinal(ctx context.Context, node string, q question, from, to time.Time) bool {
	q.From, q.To = from, to
	for _, q.Path = range []string{"hops", "edges"} {
		for {
			e := w.ask(node, q)
			e.Question.Closing = e.Status == http.StatusOK && !e.Reply.FinalBefore.Before(to) && !e.Reply.Stale
			if e.Question.Closing {
				w.record.add(e)
				break
			}
			if !sleep(ctx, time.Second) {
				w.record.broken("recovery", "%s never gave a fresh, final answer up to %s: status %d %s, final before %s, %v",
					node, stamp(to), e.Status, e.Failure, stamp(e.Reply.FinalBefore), e.Reply.Warnings)
				return false
			}
		}
	}
	return true
}
