package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// nodesPerShards is how many nodes a cluster has before it adds hop shards, and again before it adds more.
const nodesPerShards = 18

// disturb injects a fault soon, and reports whether the cluster recovered.
func (t *trial) disturb() bool {
	time.Sleep(rand.N(2 * time.Second))
	t.strike(pick(t.named("kill", "crash-loop", "pause", "deaf", "mute", "partition", "power", "storm")))
	return t.awaitHealth()
}

// outgrow takes the cluster past its next number of shards. Faults go on until the new shards have
// final windows, if --future-limit and --slack are short. One backup is from before that.
func outgrow(t *trial, _ *node) {
	const sharedWithin = 4 * windowLength
	shards := func() int {
		return len(slices.DeleteFunc(t.status(t.anyNode()).Groups, func(g group) bool { return !strings.HasPrefix(g.Name, "shard") }))
	}
	before := shards()
	if len(t.nodes) > 2*nodesPerShards {
		return
	}
	for len(t.nodes)%nodesPerShards != 0 {
		t.grow()
	}
	if !t.disturb() {
		return
	}
	t.grow()
	time.Sleep(rand.N(time.Second))
	if !t.strikeControl() || !t.await("adding shards", func() (bool, string) { return shards() > before, fmt.Sprint("there are ", shards()) }) {
		return
	}
	t.log.fault("  %d nodes have %d shards", len(t.nodes), shards())
	t.takeBackup(false)
	for end := time.Now().Add(sharedWithin); time.Now().Before(end); {
		if !t.disturb() {
			return
		}
	}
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
