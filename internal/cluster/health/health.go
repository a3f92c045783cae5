// Package health decides whether a node is so much slower than its peers that its work
// should go to them. It is pure: it is given measurements and the time.
//
// A node judges itself, from how long others wait for it and from what its peers say of
// themselves. So no slow leader stands between a fault and its cure. The comparison keeps
// it from doing anything rash: when most nodes are slow, none of them gives up its work.
package health

import (
	"slices"
	"time"
)

const (
	// tolerable is the longest wait that is no symptom. A loaded node's are a tenth of it.
	tolerable = 500 * time.Millisecond
	// patience is how long symptoms must have lasted. So one stall counts if it is over a
	// second, which is about when a dead node is replaced.
	patience = 500 * time.Millisecond
	// longestStep bounds what one observation adds, so that waking from a pause is not enough.
	longestStep = 200 * time.Millisecond

	// A slow node takes work again once it has had no symptom for its rest. Some symptoms
	// show only under load, so a relapse within longestRest doubles the rest.
	firstRest   = time.Minute
	longestRest = 16 * time.Minute
)

// A Cause is what makes a node slow. It is empty for one that is not.
type Cause string

// The causes.
const (
	Disk    Cause = "disk"
	CPU     Cause = "CPU"
	Network Cause = "network"
)

// Vitals are how long a node's oldest unfinished work of each kind has waited.
type Vitals struct {
	_ struct{} `cbor:",toarray"`
	// Sync is for its log's disk, Commit for the groups that it leads, and Backlog for their
	// state machines. Timer is how late its timers run.
	Sync, Commit, Backlog, Timer time.Duration
	// RoundTrip is to the quickest of its peers. If even that one is far, the fault is here.
	RoundTrip time.Duration
	// CPU is the processor time that it got in the last second.
	CPU time.Duration
	// Slow is its verdict on itself.
	Slow Cause
}

func (v Vitals) sound() bool {
	return v.Slow == "" && max(v.Sync, v.Commit, v.RoundTrip) < tolerable/2 && v.Backlog < tolerable
}

// symptom names what is wrong with v, if anything. A backlog is one only on a node that
// gets less CPU than every peer. Otherwise it has too much to do, and so would its heir.
func (v Vitals) symptom(peers []Vitals) Cause {
	busier := func(p Vitals) bool { return 5*v.CPU < 4*p.CPU }
	starved := v.Backlog > tolerable && count(peers, busier) == len(peers)
	switch {
	case !starved && max(v.Sync, v.Commit, v.RoundTrip) <= tolerable:
		return ""
	case v.Timer > tolerable/4:
		return CPU
	case v.Sync > tolerable/2:
		return Disk
	case starved:
		return CPU
	}
	return Network
}

func count(peers []Vitals, is func(Vitals) bool) int {
	return len(slices.DeleteFunc(slices.Clone(peers), func(p Vitals) bool { return !is(p) }))
}

// A Judge follows one node. The zero Judge is ready to use.
type Judge struct {
	slow Cause
	// suspicion grows with the time that had symptoms, and falls half as fast.
	suspicion           time.Duration
	observedAt, ailedAt time.Duration
	rest, recoveredAt   time.Duration
}

// Slow returns the verdict.
func (j *Judge) Slow() Cause { return j.slow }

// Observe takes the node's vitals at an uptime, and the fresh ones of some of its peers.
func (j *Judge) Observe(now time.Duration, own Vitals, peers []Vitals) {
	step := min(now-j.observedAt, longestStep)
	j.observedAt = now
	symptom := own.symptom(peers)
	if symptom != "" {
		j.ailedAt = now
	}
	// Two is what its groups need to do without it.
	sound := count(peers, Vitals.sound)
	switch {
	case j.slow != "":
		if now-j.ailedAt >= j.rest {
			j.slow, j.suspicion, j.recoveredAt = "", 0, now
		}
	case symptom == "" || sound < 2 || 2*sound <= len(peers):
		j.suspicion = max(0, j.suspicion-step/2)
	case j.suspicion+step < patience:
		j.suspicion += step
	default:
		if now-j.recoveredAt > longestRest {
			j.rest = 0
		}
		j.slow, j.rest = symptom, min(max(firstRest, 2*j.rest), longestRest)
	}
}
