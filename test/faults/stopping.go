package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

const (
	stopFault         = "stop-under-readers"
	stopsUnderReaders = 20
	eagerReaders      = 12
	// lastAnswers is how many of an eager reader's go to the checker. The earlier ones are from a sound node.
	lastAnswers = 6

	// The past is hours before the run, when some services called one through a gateway. Its flows come
	// late, so they are never put in a file. A read of them takes long, and looks up routes all the while.
	pastWindows, pastCallers, pastPort = 1000, 40, 443
)

func pastAddress(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 4, byte(1 + i)}) }

func (w *workload) past() question {
	from := w.Start.Add(-6 * time.Hour)
	return question{Path: "edges", Callee: w.Prefix + "past-backend", From: from, To: from.Add(pastWindows * windowLength), unshared: true}
}

// leaseThePast must come before anything has settled. The checker does not know of the past.
func (t *trial) leaseThePast() {
	f, q := t.work.fleet, t.work.past()
	gateway := f.Prefix + "past-gateway"
	events := []event{
		f.acquire(q.From, pastAddress(pastCallers), gateway, "gateway"),
		{Kind: "route", Time: q.From, Service: gateway, Port: pastPort, Backend: q.Callee, BackendPort: 80},
	}
	for i := range pastCallers {
		events = append(events, f.acquire(q.From, pastAddress(i), fmt.Sprint(f.Prefix, "past-caller", i), ""))
	}
	t.insist("/v1/leases", leaseRequest{Source: "past", CompleteBefore: q.To, Last: true, Events: events})
}

// sendThePast may be repeated. It returns once every node shows all its flows.
func (t *trial) sendThePast() bool {
	q, b := t.work.past(), batch{Source: "past", Run: "1", Seq: 1, Last: true}
	for at := q.From; at.Before(q.To); at = at.Add(windowLength) {
		for i := range pastCallers {
			b.Flows = append(b.Flows, flow{Time: at, Src: endpoint(pastAddress(i), 40000), Dst: endpoint(pastAddress(pastCallers), pastPort)})
		}
	}
	shown := t.await("a late verdict on the past", func() (bool, string) {
		e := t.do(t.anyNode(), "/v1/flows", b, readTimeout)
		return e.Status == http.StatusAccepted, fmt.Sprint(e.Status, e.Failure, e.Reply.Error)
	})
	for _, node := range t.allNodes() {
		shown = shown && t.await("the past at "+node, func() (bool, string) {
			flows := lateFlows(t.ask(node, q))
			return flows == len(b.Flows), fmt.Sprint(flows, " flows")
		})
	}
	time.Sleep(freshness) // No answer that is not stale may lack them now.
	return shown
}

func lateFlows(e entry) (flows int) {
	for _, row := range e.Reply.Late {
		flows += row.Flows
	}
	return flows
}

// stopUnderReaders gives SIGTERM to one node after another, while readers ask it without a pause.
func stopUnderReaders(t *trial, n *node) {
	w := t.work
	if !t.await("a final window", func() (bool, string) { return w.finalBefore.get().After(w.Start), stamp(w.finalBefore.get()) }) || !t.sendThePast() {
		return
	}
	for range stopsUnderReaders {
		ctx, gone := context.WithCancel(context.Background())
		var readers sync.WaitGroup
		for range eagerReaders / 2 {
			readers.Go(func() { w.readThePast(ctx, n.address) })
			readers.Go(func() { w.readEagerly(ctx, n.address) })
		}
		time.Sleep(100*time.Millisecond + rand.N(200*time.Millisecond))
		restart(t, n)
		gone()
		if readers.Wait(); !t.awaitHealth() {
			return
		}
		n = pick(t.nodes)
	}
}

// readThePast varies its range, so that no shard has the sum at hand.
func (w *workload) readThePast(ctx context.Context, node string) {
	for ctx.Err() == nil {
		q, windows := w.past(), pastWindows/5+rand.IntN(pastWindows/8)
		q.From = q.From.Add(windowLength * time.Duration(rand.IntN(pastWindows-windows)))
		q.To = q.From.Add(windowLength * time.Duration(windows))
		e := w.ask(node, q)
		if flows := lateFlows(e); e.Status == http.StatusOK && !e.Reply.Stale && !e.Reply.Partial && flows != windows*pastCallers {
			w.record.broken("late-once", "%s gave %d of %d flows of the past, in an answer that is neither stale nor partial", node, flows, windows*pastCallers)
		}
	}
}

// readEagerly asks about the newest final windows of a service that the gateway has a route to.
func (w *workload) readEagerly(ctx context.Context, node string) {
	var last []entry
	for ctx.Err() == nil {
		to := w.finalBefore.get()
		q := question{Path: "edges", Callee: w.fleet.service(1), From: later(w.Start, to.Add(-2*time.Minute)), To: to, unshared: true}
		if e := w.ask(node, q); e.Status == http.StatusOK && !e.Reply.Partial {
			last = append(last[max(0, len(last)+1-lastAnswers):], e)
		}
	}
	for _, e := range last {
		w.record.add(e)
	}
}
