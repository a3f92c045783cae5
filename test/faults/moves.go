package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	nodesPerShards = 18               // A cluster adds hop shards each time it grows past a multiple of this.
	sharedWithin   = 4 * windowLength // By then they have final windows, if --future-limit and --slack are short.
)

// disturb injects a fault soon, and reports whether the cluster recovered.
func (t *trial) disturb() bool {
	time.Sleep(rand.N(2 * time.Second))
	t.strike(pick(t.named("kill", "crash-loop", "pause", "deaf", "mute", "partition", "power", "storm")))
	return t.awaitHealth()
}

// outgrow takes the cluster past its next number of shards, with faults until the new ones have
// final windows. One backup is from before that.
func outgrow(t *trial, _ *node) {
	if !t.addShards(t.disturb, func() bool { time.Sleep(rand.N(time.Second)); return t.strikeControl() }) {
		return
	}
	t.takeBackup(false)
	for end := time.Now().Add(sharedWithin); time.Now().Before(end); {
		if !t.disturb() {
			return
		}
	}
}

// outgrowCalmly does so with no faults, so the clients of the older nodes must notice nothing.
func outgrowCalmly(t *trial, _ *node) {
	e := entry{Sent: now(), Calm: true, Among: t.allNodes()}
	if t.addShards(t.awaitHealth, t.awaitHealth) {
		time.Sleep(sharedWithin)
		e.Done = now()
		t.log.add(e)
	}
}

// addShards adds nodes until there are more shards, twice in a run at most. It calls before and
// after around the last node's start.
func (t *trial) addShards(before, after func() bool) bool {
	shards := func() int {
		return len(slices.DeleteFunc(t.status(t.nodes[0].address).Groups, func(g group) bool { return !strings.HasPrefix(g.Name, "shard") }))
	}
	had := shards()
	if len(t.nodes) > 2*nodesPerShards {
		return false
	}
	for len(t.nodes)%nodesPerShards != 0 {
		t.grow()
	}
	if !before() {
		return false
	}
	if t.grow(); !after() || !t.await("adding shards", func() (bool, string) { return shards() > had, fmt.Sprint("there are ", had) }) {
		return false
	}
	t.log.fault("  %d nodes have %d shards", len(t.nodes), shards())
	return true
}

// resize grows the cluster to six nodes and shrinks it to three, with faults during the moves.
func resize(t *trial, _ *node) {
	for range founders {
		if t.grow(); !t.disturb() {
			return
		}
	}
	for range founders {
		n := pick(t.nodes)
		if !t.administer(n, "drain") || !t.disturb() || !t.awaitDrained(n) || !t.administer(n, "remove") {
			return
		}
		t.destroy(n)
	}
}

// replace loses a node for good, and puts a new one in its place.
func replace(t *trial, n *node) {
	t.destroy(n)
	t.hold()
	t.grow()
	t.administer(n, "remove")
}

func (t *trial) destroy(n *node) {
	t.setMembers(t.others(n))
	n.kill()
	t.removeDisk(n)
	_, t.peers = t.listen(t.nodes[0].index)
}

func (t *trial) administer(n *node, action string) bool {
	t.log.fault("  %s %s", action, n.name)
	n.exitExpected.Store(action == "remove")
	return t.await(action+" of "+n.name, func() (bool, string) {
		e := t.do(pick(t.others(n)).address, "/v1/nodes", map[string]string{"name": n.name, "action": action}, readTimeout)
		return e.Status/100 == 2, fmt.Sprint(e.Status, e.Reply.Error, e.Failure)
	})
}

func (t *trial) awaitDrained(n *node) bool {
	return t.await("drain of "+n.name, func() (bool, string) {
		groups := t.status(pick(t.others(n)).address).Groups
		holds := slices.ContainsFunc(groups, func(g group) bool { return slices.Contains(g.Replicas, n.name) })
		return len(groups) > 0 && !holds, fmt.Sprint(groups)
	})
}

func (t *trial) await(what string, try func() (done bool, state string)) bool {
	for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		done, state := try()
		if done {
			return true
		}
		if time.Since(began) > t.patience {
			t.log.broken("recovery", "%s did not finish in %v: %s", what, t.patience, state)
			return false
		}
	}
}

func (t *trial) grow() {
	n := t.makeNode()
	t.start(n)
	t.log.fault("  added %s", n.name)
}
