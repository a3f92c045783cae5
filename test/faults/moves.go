package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// resize grows the cluster to six nodes and shrinks it to three, with faults during the moves.
func resize(t *trial, _ *node) {
	during := slices.DeleteFunc(t.usable(faults), func(f fault) bool {
		return !slices.Contains([]string{"kill", "crash-loop", "pause", "deaf", "mute", "power", "storm"}, f.name)
	})
	disturb := func() bool {
		time.Sleep(rand.N(2 * time.Second))
		t.strike(pick(during))
		return t.awaitHealth()
	}
	for range founders {
		if t.grow(); !disturb() {
			return
		}
	}
	for range founders {
		n := pick(t.nodes)
		if !t.administer(n, "drain") || !disturb() || !t.awaitDrained(n) || !t.administer(n, "remove") {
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
	n, err := t.addNode()
	must(err)
	t.log.fault("  added %s", n.name)
}
