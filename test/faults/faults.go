package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// A trial is one run: a cluster, its clients, and the faults.
type trial struct {
	*cluster
	work *workload
	log  *recorder
}

// A fault breaks something, holds it so for a while, and takes the cause away again.
type fault struct {
	name    string
	isolate bool // It needs -isolate.
	inject  func(t *trial, n *node)
}

// faults are those that a run draws from, unless -faults names others.
var faults = []fault{
	{"kill", false, func(t *trial, n *node) { n.kill(); t.hold() }},
	{"restart", false, func(_ *trial, n *node) { n.stop(syscall.SIGTERM) }},
	{"crash-loop", false, crashLoop},
	{"pause", false, func(t *trial, n *node) { n.signal(syscall.SIGSTOP); t.hold(); n.signal(syscall.SIGCONT) }},
	{"kill-all", false, killAll},
	{"old-disk", false, oldDisk},
	{"old-disk-alone", false, oldDiskAlone},
	{"empty-disk", false, emptyDisk},
	{"damaged-disk", false, damagedDisk},
	{"partition", true, partition},
	{"deaf", true, func(t *trial, n *node) { deafen(n, t.others(n)...); t.hold(); t.heal() }},
	{"mute", true, mute},
	{"one-link", true, oneLink},
	{"lossy", true, lossy},
	{"slow-disk", true, func(t *trial, n *node) { defer n.throttle(pick([]int{2, 10, 50}))(); t.hold() }},
	{"full-disk", true, func(t *trial, n *node) { fullDisks(t, n) }},
	{"full-disks", true, func(t *trial, _ *node) { fullDisks(t, t.nodes...) }},
	{"power", true, func(t *trial, n *node) { powerCut(t, n) }},
	{"power-all", true, func(t *trial, _ *node) { powerCut(t, t.nodes...) }},
}

// longFaults run only when -faults names them.
var longFaults = []fault{
	{"calm", false, calm},
	{"probes-cut", false, func(t *trial, _ *node) { t.work.probesCut.Store(true); t.hold(); t.work.probesCut.Store(false) }},
	{"leases-down", false, func(t *trial, _ *node) { t.work.leasesDown.Store(true); t.hold(); t.work.leasesDown.Store(false) }},
	{"resize", false, resize},
	{"bad-requests", false, badRequests},
}

func (t *trial) hold() { time.Sleep(t.shortest + rand.N(t.longest-t.shortest+1)) }

func (t *trial) others(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(t.nodes), func(other *node) bool { return other == n })
}

// strike injects a fault at a leader. Half of the time it waits for the moment at which a window
// settles and is sealed; corrections and truncation go on all the time.
func (t *trial) strike(f fault) {
	n, why := t.victim()
	if t.aim && chance(0.5) {
		sealing := windowOf(now()).Add(max(t.Slack, t.CloseDelay)%windowLength + rand.N(1500*time.Millisecond))
		time.Sleep((time.Until(sealing) + windowLength) % windowLength)
		why += ", as a window closes"
	}
	t.log.fault("%s: %s", f.name, why)
	f.inject(t, n)
}

func crashLoop(t *trial, n *node) {
	for range 5 {
		n.kill()
		t.start(n)
		time.Sleep(rand.N(1500 * time.Millisecond))
	}
}

func killAll(t *trial, _ *node) {
	for _, n := range t.nodes {
		n.signal(syscall.SIGSTOP)
	}
	for _, n := range t.nodes {
		n.kill()
	}
	t.hold()
}

func partition(t *trial, n *node) {
	deafen(n, t.others(n)...)
	for _, other := range t.others(n) {
		deafen(other, n)
	}
	cut := entry{Node: n.address, CutOff: true, Sent: now()}
	t.hold()
	time.Sleep(freshness)
	cut.Done = now()
	t.log.add(cut)
	t.heal()
}

func mute(t *trial, n *node) {
	for _, other := range t.others(n) {
		deafen(other, n)
	}
	t.hold()
	t.heal()
}

func oneLink(t *trial, n *node) {
	other := pick(t.others(n))
	deafen(n, other)
	deafen(other, n)
	t.hold()
	t.heal()
}

func lossy(t *trial, n *node) {
	shell("ip netns exec %s nft add rule ip cut in numgen random mod 100 '<' 20 drop", n.name)
	t.hold()
	t.heal()
}

// resize grows the cluster to six nodes and shrinks it to three, with faults during the moves.
func resize(t *trial, _ *node) {
	during := slices.DeleteFunc(t.usable(faults), func(f fault) bool {
		return !slices.Contains([]string{"kill", "crash-loop", "pause", "deaf", "mute", "power"}, f.name)
	})
	disturb := func() bool {
		time.Sleep(rand.N(2 * time.Second))
		t.strike(pick(during))
		return t.awaitHealth()
	}
	for range founders {
		n, err := t.addNode()
		must(err)
		t.log.fault("  added %s", n.name)
		if !disturb() {
			return
		}
	}
	for range founders {
		n := pick(t.nodes)
		if !t.administer(n, "drain") || !disturb() || !t.awaitDrained(n) || !t.administer(n, "remove") {
			return
		}
		n.exitExpected.Store(true)
		t.setMembers(t.others(n))
		n.kill()
		t.removeDisk(n)
		_, t.peers = t.listen(t.nodes[0].index)
	}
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

func calm(t *trial, _ *node) {
	e := entry{Sent: now(), Calm: true}
	t.hold()
	e.Done = now()
	t.log.add(e)
}
