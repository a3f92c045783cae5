package main

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// A canary is one flow from a new address to a port of its own on a gateway, and then the lease of
// that address, late. The record has how long each node took to show the flow, and to correct it.

const (
	canaryEvery   = 250 * time.Millisecond
	canarySources = 12                     // So that most logs have one.
	hedgeAfter    = 500 * time.Millisecond // Then a canary's sender tries the next node too.
	lookEvery     = 100 * time.Millisecond
	lookFor       = 30 * time.Second // A longer wait is recorded as this long.
)

// A wait is what a node was watched for.
type wait string

const (
	newEdge    wait = "new edge"   // From when the flow was due.
	correction wait = "correction" // From the lease's acknowledgement.
)

type canaries struct {
	*workload

	mu      sync.Mutex
	unsent  map[int]time.Time // By port: the flow's time, until its lease is acknowledged too.
	awaited map[sighting]time.Time
}

type sighting struct {
	node string
	port int
	wait wait
}

func (c *canaries) source(port int) string { return fmt.Sprint(c.Prefix, "canary", port%canarySources) }

// fly sends canaries until running ends, and then ends their sources.
func (w *workload) fly(ctx, running context.Context) {
	c := &canaries{workload: w, unsent: map[int]time.Time{}, awaited: map[sighting]time.Time{}}
	leases := leaseRequest{Source: w.Prefix + "canaries", CompleteBefore: now(), Events: []event{}}
	w.sendLeases(ctx, leases, "")
	for i := range canarySources {
		w.insist(ctx, batch{Source: c.source(i), Run: "r", Seq: 1, CompleteBefore: now(), Flows: []flow{}})
	}
	var flying sync.WaitGroup
	for _, node := range w.allNodes() {
		flying.Go(func() { c.watch(running, node) })
	}
	port := canarySources
	for ; sleep(running, canaryEvery) || port%canarySources != 0; port++ {
		due, port := c.begin(port), port
		flying.Go(func() { c.send(ctx, port, due) })
	}
	flying.Wait()
	for i := range canarySources {
		w.insist(ctx, batch{Source: c.source(i), Run: "r", Seq: 1 + port/canarySources, Last: true, Flows: []flow{}})
	}
	leases.Last = true
	w.sendLeases(ctx, leases, "")
}

func (c *canaries) begin(port int) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent[port] = now()
	return c.unsent[port]
}

// progress is what all the canaries' sources may state.
func (c *canaries) progress() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := now()
	for _, due := range c.unsent {
		before = earlier(before, due)
	}
	return before
}

func (c *canaries) expect(port int, w wait, since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range c.allNodes() {
		c.awaited[sighting{node, port, w}] = since
	}
}

func (c *canaries) send(ctx context.Context, port int, due time.Time) {
	address := netip.MustParseAddr(fmt.Sprintf("2001:db8:fa17:c::%x", port))
	b := batch{
		Source: c.source(port), Run: "r", Seq: 1 + port/canarySources, CompleteBefore: c.progress(),
		Flows: []flow{{Time: due, Src: endpoint(address, 1), Dst: endpoint(perchAddress, port)}},
	}
	c.expect(port, newEdge, due)
	c.hedge(ctx, port, "/v1/flows", b, entry{Batch: &b})
	sleep(ctx, time.Second)
	r := leaseRequest{Source: c.Prefix + "canaries", CompleteBefore: c.progress(), Events: []event{
		{Kind: "acquire", Time: due, Address: address.String(), Service: c.Prefix + "canary", Workload: fmt.Sprint(c.Prefix, "canary", port)},
	}}
	c.hedge(ctx, port, "/v1/leases", r, entry{Leases: &r})
	c.expect(port, correction, now())
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.unsent, port)
}

// hedge sends a request to one node after another, until one acknowledges it.
func (c *canaries) hedge(ctx context.Context, turn int, path string, body any, request entry) {
	ctx, acknowledged := context.WithCancel(ctx)
	defer acknowledged()
	for ; ctx.Err() == nil; turn++ {
		node := c.allNodes()[turn%len(c.allNodes())]
		attempt, ended := context.WithCancel(ctx)
		c.stray.Go(func() {
			e := c.do(node, path, body, writeTimeout)
			e.Batch, e.Leases = request.Batch, request.Leases
			if c.record.add(e); e.Status/100 == 2 {
				acknowledged()
			}
			time.AfterFunc(retryPause, ended)
		})
		sleep(attempt, hedgeAfter)
	}
}

// watch records when a node shows each canary.
func (c *canaries) watch(ctx context.Context, node string) {
	for sleep(ctx, lookEvery) {
		e := c.ask(node, question{Path: "hops", Callee: c.perch(), From: windowOf(now().Add(-lookFor)), To: windowOf(now()).Add(windowLength)})
		shown := map[sighting]bool{}
		for _, row := range e.Reply.Hops {
			shown[sighting{node, row.Port, newEdge}] = e.Status == http.StatusOK
			shown[sighting{node, row.Port, correction}] = row.Caller != unattributed
		}
		c.mu.Lock()
		for s, since := range c.awaited {
			if s.node == node && (shown[s] || e.Done.Sub(since) > lookFor) {
				c.record.add(entry{Sent: since, Done: later(since, e.Done), Node: node, Waited: s.wait})
				delete(c.awaited, s)
			}
		}
		c.mu.Unlock()
	}
}
