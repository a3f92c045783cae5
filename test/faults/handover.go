package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Routing shows a move only when it is over. But a moving slot's batches wait, so a move is under
// way when one slot's heartbeat is held while the same node passes on another's.

const (
	heldFor    = 10 * time.Millisecond
	moveWithin = 30 * time.Second // With -heavy, a slot moves every few seconds.
)

// A handover is a move that was caught under way.
type handover struct {
	routing reply // From before it.
	probe   int
	control *node // The control leader.
	giver   *node
}

// A role picks the node to strike.
type role func(t *trial, h handover) *node

func theGiver(_ *trial, h handover) *node   { return h.giver }
func theControl(_ *trial, h handover) *node { return h.control }

// theTaker is a guess: one of the other nodes with the fewest probes.
func theTaker(t *trial, h handover) *node {
	led := t.work.byLeader(h.routing)
	others := slices.DeleteFunc(t.others(h.giver), func(n *node) bool { return !n.running() })
	if len(others) == 0 {
		return h.giver
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return slices.MinFunc(others, func(a, b *node) int { return len(led[a.address]) - len(led[b.address]) })
}

// inAMove makes a fault that waits for a slot to be moving, and strikes one of its parties.
func inAMove(victim role) func(*trial, *node) {
	return func(t *trial, _ *node) {
		h, ok := t.catchMove()
		if !ok {
			t.log.fault("  no move was caught")
			return
		}
		n, blow := victim(t, h), t.anyBlow()
		watching, stop := context.WithTimeout(context.Background(), t.patience)
		defer stop()
		taker := make(chan string, 1)
		go func() { taker <- t.awaitTaker(watching, h, n) }()
		t.log.fault("  %s of %s, while %s gives probe %d's slot and %s leads control", blow.name, n.name, h.giver.name, h.probe, h.control.name)
		blow.inject(t, n)
		t.awaitHealth()
		time.AfterFunc(time.Second, stop)
		t.log.fault("  the taker was %s", <-taker)
	}
}

// inAFailover kills a node, and strikes again while its heir passes on the load.
func inAFailover(t *trial, n *node) {
	n.kill()
	inAMove(pick([]role{theGiver, theTaker, theControl}))(t, nil)
}

// anyBlow picks a fault that begins at once.
func (t *trial) anyBlow() fault {
	return pick(t.named("kill", "pause", "partition", "power"))
}

func (t *trial) catchMove() (h handover, ok bool) {
	for end := time.Now().Add(moveWithin); time.Now().Before(end); {
		asked := pick(t.nodes).address
		if h.routing, ok = t.routing(asked); !ok {
			continue
		}
		if h.control = t.controlLeader(asked); h.control == nil {
			time.Sleep(heldFor)
			continue
		}
		if h.probe, ok = t.heldProbe(h.routing); ok {
			h.giver = t.nodeAt(t.work.leaderOf(h.routing, h.probe), h.control)
			return h, true
		}
	}
	return h, false
}

// heldProbe gives a probe whose heartbeat waits while its leader gets another's through twice.
func (t *trial) heldProbe(routing reply) (probe int, ok bool) {
	var waiting [probeCount]atomic.Bool
	answered := make(chan int, probeCount)
	for leader, probes := range t.work.byLeader(routing) {
		for _, i := range probes {
			waiting[i].Store(true)
			go func() {
				defer waiting[i].Store(false)
				if t.heartbeat(leader, i) {
					answered <- i
				}
			}()
		}
	}
	var free int
	select {
	case free = <-answered:
	case <-time.After(time.Second):
		return 0, false
	}
	time.Sleep(heldFor)
	for _, i := range rand.Perm(probeCount) {
		passed := 0
		for ; passed < 2 && waiting[i].Load() && t.heartbeat(t.work.leaderOf(routing, i), free); passed++ {
			time.Sleep(heldFor)
		}
		if passed == 2 && waiting[i].Load() {
			return i, true
		}
	}
	return 0, false
}

// heartbeat repeats the first request of a probe's twin, which changes nothing.
func (t *trial) heartbeat(node string, probe int) bool {
	b := batch{Source: t.work.probeName(probeCount + probe), Run: "r0", Seq: 1, Flows: []flow{}}
	return t.do(node, "/v1/flows", b, time.Second).Status == http.StatusOK
}

// awaitTaker names the node that led the log to which the slot went, as the move began.
func (t *trial) awaitTaker(ctx context.Context, h handover, struck *node) string {
	for others := t.others(struck); sleep(ctx, heldFor); {
		r, ok := t.routing(pick(others).address)
		if !ok || t.work.logOf(r, h.probe) == t.work.logOf(h.routing, h.probe) {
			continue
		}
		r.Leaders = h.routing.Leaders
		return t.nodeAt(t.work.leaderOf(r, h.probe), &node{name: "unknown"}).name
	}
	return "not seen"
}

// houndControl waits until a stopped source must be warned of. It then strikes one control leader
// after another, while every node is asked all the time.
func (t *trial) houndControl() {
	time.Sleep(noticedWithin)
	ctx, stop := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for _, n := range t.nodes {
		readers.Go(func() { t.work.keepVigil(ctx, n.address) })
	}
	for range 4 {
		if !t.strikeControl() {
			return
		}
	}
}

// strikeControl strikes the control leader at once, and reports whether the cluster recovered.
func (t *trial) strikeControl() bool {
	if n, blow := t.controlLeader(t.nodes[0].address), t.anyBlow(); n != nil {
		t.log.fault("  %s of %s, leader of control", blow.name, n.name)
		blow.inject(t, n)
	}
	return t.awaitHealth()
}

func (c *cluster) nodeAt(address string, otherwise *node) *node {
	if at := slices.IndexFunc(c.nodes, func(n *node) bool { return n.address == address }); at >= 0 {
		return c.nodes[at]
	}
	return otherwise
}

func (c *cluster) controlLeader(asked string) *node {
	for _, g := range c.status(asked).Groups {
		if at := slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == g.Leader }); g.Name == "control" && at >= 0 {
			return c.nodes[at]
		}
	}
	return nil
}
