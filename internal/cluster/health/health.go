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
	// lateTimer is how late timers run, on average, only in a process that waits for a CPU.
	lateTimer = 10 * time.Millisecond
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
	// Sync is for its log's disk, Commit for the groups that it leads, and Backlog for their
	// state machines. Timer is how late its timers run.
	Sync, Commit, Backlog, Timer time.Duration
	// RoundTrip is to the quickest of its peers. If even that one is far, the fault is here.
	RoundTrip time.Duration
	// CPU is the share of its cores that it got in the last second.
	CPU float64
}

// A Report is what a node tells its peers of itself.
type Report struct {
	_ struct{} `cbor:",toarray"`
	// Sound says that its disk and network have been quick of late, and that it is not resting.
	// A backlog does not count: it would still do better with more work than a failing node.
	Sound bool
	Timer time.Duration
}

func (v Vitals) wait() time.Duration { return max(v.Sync, v.Commit, v.RoundTrip) }

// symptom names what is wrong with v, if anything. A backlog is one only on a node that waits
// for a CPU although it gets under a third of its own, while no peer waits. Otherwise it has
// too much to do, and so would the others.
func (v Vitals) symptom(peers []Report) Cause {
	waiting := v.Timer > lateTimer
	starved := v.Backlog > tolerable && waiting && v.CPU < 1.0/3 && count(peers, func(p Report) bool { return p.Timer > lateTimer/2 }) == 0
	switch {
	case !starved && v.wait() <= tolerable:
		return ""
	case waiting:
		return CPU
	case v.Sync > tolerable/2:
		return Disk
	}
	return Network
}

func count(peers []Report, is func(Report) bool) int {
	return len(slices.DeleteFunc(slices.Clone(peers), func(p Report) bool { return !is(p) }))
}

// A Judge follows one node. The zero Judge is ready to use.
type Judge struct {
	slow Cause
	// peak is the longest recent wait, fading. Each wait starts from nothing, so one look
	// at a slow disk may well find it short.
	peak, timer time.Duration
	// suspicion grows with the time that had symptoms, and falls half as fast.
	suspicion           time.Duration
	observedAt, ailedAt time.Duration
	rest, recoveredAt   time.Duration
}

// Slow returns the verdict.
func (j *Judge) Slow() Cause { return j.slow }

// Report returns what the node should tell its peers.
func (j *Judge) Report() Report {
	return Report{Sound: j.slow == "" && j.peak < tolerable/2, Timer: j.timer}
}

// Observe takes the node's vitals at an uptime, and fresh reports from some of its peers.
func (j *Judge) Observe(now time.Duration, own Vitals, peers []Report) {
	step := min(now-j.observedAt, longestStep)
	j.observedAt, j.timer = now, own.Timer
	j.peak = max(min(own.wait(), tolerable), j.peak-step/4)
	symptom := own.symptom(peers)
	if symptom != "" {
		j.ailedAt = now
	}
	// Two is what its groups need to do without it.
	sound := count(peers, func(p Report) bool { return p.Sound })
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
