package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	readerCount       = 6
	listerCount       = 3 // So that one that waits for a dead leader does not miss the move that follows.
	outageReaderCount = 2
	vigilEvery        = 20 * time.Millisecond
	readEvery         = 300 * time.Millisecond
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
		refusedAmongSeveral := func(r row) bool { return r.Callee == w.Prefix+"proxy" && r.Unresolved && r.Failed > 0 }
		if e.Reply.To.After(e.Reply.SettledBefore) && slices.ContainsFunc(e.Reply.Edges, refusedAmongSeveral) {
			w.openRefusals.Add(1)
		}
	}
}

// readOutages asks any node for outages, beside the other questions.
func (w *workload) readOutages(ctx context.Context) {
	for sleep(ctx, rand.N(2*readEvery)) {
		w.record.add(w.ask(w.anyNode(), w.anyOutageQuestion()))
	}
}

// anyOutageQuestion is about the present half of the time, and has a range of any length.
func (w *workload) anyOutageQuestion() question {
	windows := 1 + max(0, w.windowNumber(now()))
	to := pick([]int{windows, 1 + rand.IntN(windows)})
	q := question{Path: "outages", From: w.Start.Add(time.Duration(rand.IntN(to)) * windowLength), To: w.Start.Add(time.Duration(to) * windowLength)}
	if w.Shared || chance(0.5) {
		q.Callee = pick(append(w.fleet.services(), w.fleet.patterns()...))
	}
	return q
}

// awaitRefusals waits for so many openRefusals. The proxy refuses in one window of four, which a short run may lack.
func (w *workload) awaitRefusals(answers int64, patience time.Duration) {
	for end := time.Now().Add(patience); w.openRefusals.Load() < answers && time.Now().Before(end); {
		time.Sleep(readEvery)
	}
}

// awaitFinalOutage waits until the quiet backend has had one, and every fresh answer must have it. A short run ends before any.
func (w *workload) awaitFinalOutage(patience time.Duration) {
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(readEvery) {
		e := w.ask(w.anyNode(), question{Path: "outages", Callee: w.virtualIPTarget(firstVirtualIPPort + 1), From: w.Start, To: windowOf(now()).Add(windowLength)})
		if w.record.add(e); len(finalOutagesOf([]*entry{&e})) > 0 {
			time.Sleep(freshness)
			return
		}
	}
	w.record.broken("outage-final", "the quiet backend's first outage was not final %v after the last fault", patience)
}

// keepVigil asks one node about the present so often that a short lapse shows.
func (w *workload) keepVigil(ctx context.Context, node string) {
	for sleep(ctx, vigilEvery) {
		from := windowOf(now())
		w.record.add(w.ask(node, question{Path: "edges", Callee: w.Prefix + "db", From: from, To: from.Add(windowLength)}))
	}
}

// pollStatus records the watermarks in one node's status.
func (w *workload) pollStatus(ctx context.Context, node string) {
	for sleep(ctx, readEvery/3) {
		if e := w.do(node, "/v1/status", nil, readTimeout); len(e.Reply.Groups) > 0 {
			e.Polled, e.Reply = true, reply{SettledBefore: e.Reply.SettledBefore, FinalBefore: e.Reply.FinalBefore}
			w.record.add(e)
		}
	}
}

// listSources records which of our probes the nodes list.
func (w *workload) listSources(ctx context.Context) {
	for pause := readEvery; sleep(ctx, rand.N(pause)); {
		e := w.ask(w.anyNode(), question{Path: "sources"})
		pause = readEvery + time.Duration(len(e.Reply.Sources))*100*time.Microsecond // Others' sources may be many.
		e.Reply.Sources = slices.DeleteFunc(e.Reply.Sources, func(s listedSource) bool { return !strings.HasPrefix(s.Name, w.Prefix) })
		w.record.add(e)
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
	if chance(0.1) {
		return w.whoisInEstate(at)
	}
	to := windowOf(later(at, w.Start)).Add(windowLength)
	from := later(windowOf(w.Start), to.Add(-windowLength*time.Duration(1+rand.IntN(2))))
	if chance(0.02) { // Into time that nobody watched.
		to = windowOf(now()).Add(3 * windowLength)
	} else if w.Fresh && chance(0.02) {
		from = w.Start.Add(-2 * time.Minute)
	}
	q := question{Path: pick([]string{"hops", "edges"}), From: from, To: to}
	switch {
	case !w.Shared && chance(0.6):
	case w.Scanned && chance(0.3):
		q.Path, q.Callee = "edges", w.sink()
	case chance(0.3):
		q.Callee = w.tally()
	case chance(0.7):
		q.Callee = pick(append(w.fleet.services(), w.fleet.patterns()...))
	default:
		q.Caller = pick(append(w.fleet.services(), w.fleet.patterns()...))
	}
	return q
}

func (w *workload) whoisInEstate(at time.Time) question {
	address := w.callable().String()
	return question{Path: "whois", Address: address, Network: cmp.Or(w.site(rand.IntN(3)).place(address).network, shared), From: at}
}

// readEverything asks about each window of the run, and each node about each service over the whole run.
// With closing, the cluster must have every notice and late batch.
func (w *workload) readEverything(ctx context.Context, end time.Time, closing bool) {
	var filters []question
	for _, name := range append(w.fleet.services(), w.fleet.patterns()...) {
		filters = append(filters, question{Caller: name, Closing: closing}, question{Callee: name, Closing: closing})
	}
	if w.Scanned {
		filters = append(filters, question{Path: "edges", Callee: w.sink(), Closing: closing})
	}
	whole := question{Closing: closing}
	if w.Shared {
		whole.Callee = w.tally()
	}
	outages := question{Path: "outages", Callee: w.Prefix + "*", Closing: closing}
	filters = append(filters, whole, outages)
	read := func(node string) {
		for _, q := range filters {
			if !w.readFinal(ctx, node, q, windowOf(w.Start), end) {
				return
			}
		}
		for at := windowOf(w.Start); at.Before(end); at = at.Add(windowLength) {
			database := question{Path: "edges", Callee: w.Prefix + "db", Closing: closing}
			backend := question{Path: "edges", Callee: w.virtualIPTarget(firstVirtualIPPort + 1), Closing: closing}
			for _, q := range []question{whole, database, backend, outages} {
				if !w.readFinal(ctx, node, q, at, at.Add(windowLength)) {
					return
				}
			}
			for range 10 {
				w.record.add(w.ask(node, w.whoisInEstate(at.Add(rand.N(windowLength)))))
			}
		}
	}
	var readers sync.WaitGroup
	for _, node := range w.allNodes() {
		readers.Go(func() { read(node) })
	}
	readers.Wait()
}

// readFinal asks for hops and edges, or for the one that q names, until the range is final, and its late batches have had time to show.
func (w *workload) readFinal(ctx context.Context, node string, q question, from, to time.Time) bool {
	q.From, q.To, q.Backup = from, to, w.backup
	paths := []string{"hops", "edges"}
	if q.Path != "" {
		paths = []string{q.Path}
	}
	for _, q.Path = range paths {
		for {
			e := w.ask(node, q)
			if e.Status == http.StatusOK && !e.Reply.FinalBefore.Before(to) && !e.Reply.Stale {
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
