package flowlog

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/wire"
)

const (
	// maxUnsaved bounds the bytes that are taken and not yet committed: over a second
	// of a log's share of 5M flows a second. Past it, batches are refused.
	maxUnsaved = 32 << 20
	// heartbeatRoom is more room, beyond that, for requests without flows.
	heartbeatRoom = 4 << 20
	// creditRoom is the unsaved bytes at which streams get no more credit. The rest of maxUnsaved
	// is for the credit that they have by then.
	creditRoom = maxUnsaved / 2

	// Live flows are taken while stage 1 has maxUncounted to go, which is under a second's
	// work. Steps are counted in order, so backlogs are kept from forming a queue there: they
	// stop at backlogUncounted, which is one block being counted and one being filled.
	maxUncounted     = 8_000_000
	backlogUncounted = 2 * blockFlows
	// flowBytes is about the size of an IPv4 flow.
	flowBytes = 12
	// A window takes as much memory as windowFlows flows while it is counted, however few it has.
	windowFlows = 8

	// Whatever the load, backlogs get one byte for every liveShare of live batches, and tickShare
	// each tick, which is 100,000 flows a second. They can save up, or overdraw, maxOwed.
	liveShare = 8
	tickShare = 128 << 10
	maxOwed   = 4 << 20

	// A backlog is held if it has to wait, and keeps windows open that are heldAge old. It counts as that for heldTicks more.
	heldAge   = 30 * time.Second
	heldTicks = int(5 * time.Second / tickEvery)
	// Where memory is tight, live flows overtake held backlogs for overtakingTicks at most.
	overtakingTicks = int(30 * time.Second / tickEvery)

	// holderRoom is how many bytes each tick still takes, while stopped, of batches
	// that a settled window is waiting for. On a full disk see holders.
	holderRoom = 256 << 10
)

var (
	errQueueFull = api.Errorf(api.CodeOverloaded, "batches are arriving faster than they can be saved")
	errUncounted = api.Errorf(api.CodeOverloaded, "flows are arriving faster than they can be counted")
	errLiveFirst = api.Errorf(api.CodeOverloaded, "backlogs are arriving faster than they can be counted, and live flows go first")
	errOldFirst  = api.Errorf(api.CodeOverloaded, "memory is tight, and backlogs keep windows open, so those go first")
)

// Room is a log's budget: how many more bytes of batches it would take now. Only batches that
// arrive draw on it, so credit that is never used takes nothing from others. Backlog is a part of Live, unless that is 0.
type Room struct {
	Live, Backlog int
	// Holders is for batches with a flow before Settled, when there is no other room.
	Holders int
	Settled hop.Time
}

// RoomLasts is the time over which streams are given a room as credit. Their batches mostly arrive
// within it and make the room smaller, so credit slows down before it is overdrawn.
const RoomLasts = tickEvery

// FullRoom is that of a log with nothing to do.
var FullRoom = Room{Live: creditRoom, Backlog: creditRoom / 2}

// conditions are what the leader knows at a tick.
type conditions struct {
	// stopped is why the log wants no flows at all, or nil. Only full, which says that a disk
	// or the memory is, voids credit.
	stopped *api.Error
	full    bool
	// uncounted is in flows. Slow says that steps take too long, however few they have,
	// and correcting that backlogs must wait for corrections.
	uncounted        int64
	slow, correcting bool
	clock, settled   hop.Time
	// tight is the node's memory, and the windows from closed on are open.
	tight  bool
	closed hop.Time
	// Batches with a flow before settled get the holders' room, and so do all of the laggards.
	laggards     []string
	slack, pause time.Duration
	roll         roll
}

// admission decides which batches a log takes. Streams wait for its room, and other senders
// are refused without it.
type admission struct {
	conditions
	// memory scales the bounds on uncounted flows, which each take about 70 bytes while they are counted.
	memory platform.Memory
	// unsaved is the bytes of the open entry and of those being committed.
	unsaved int
	// unsavedFlows is their flows and spread, which may be far more than their bytes suggest.
	unsavedFlows int64
	// owed is the bytes that backlogs have left of their share.
	owed       int
	holderRoom int
	// refused is the last refusal since the tick.
	refused *api.Error
	// keptOut is the earliest time that a sender refused since then may have flows for, or 0 if there is none.
	keptOut hop.Time
	// Some backlog has been held for the last heldFor ticks, and still counts as that for heldLeft.
	heldFor, heldLeft int
}

// noteHeld is told the earliest flow of a batch that has had to wait.
func (a *admission) noteHeld(from hop.Time) {
	if max(from, a.closed) < a.clock.Add(-heldAge) {
		a.heldLeft = heldTicks
	}
}

// oldestFirst reports whether the log takes backlogs alone.
//
// Invariant: what a node keeps of windows that are not final can't outgrow its memory through overload. Only finality
// frees that, and it waits for the oldest batch. So live flows, which only open more windows, stop overtaking before memory is short.
func (a *admission) oldestFirst() bool { return a.tight && a.overloaded() }

func (a *admission) overloaded() bool { return a.heldFor > overtakingTicks }

func (a *admission) update(c conditions) (refused *api.Error) {
	c.uncounted += max(int64(a.unsaved/flowBytes), a.unsavedFlows)
	a.conditions, a.holderRoom = c, min(a.holderRoom+holderRoom, holderRoom)
	a.owed = min(a.owed+tickShare, maxOwed)
	if a.heldLeft > 0 {
		a.heldFor, a.heldLeft = a.heldFor+1, a.heldLeft-1
	} else {
		a.heldFor = 0
	}
	refused, a.refused = cmp.Or(a.refused, a.stopped), nil
	return refused
}

// below returns the bytes that would bring the uncounted flows up to limit.
func (a *admission) below(limit int) int {
	return (a.memory.Scale(limit) - int(a.uncounted)) * flowBytes
}

// spare returns the bytes that backlogs can have without delaying live batches.
func (a *admission) spare() int {
	if a.slow || a.correcting {
		return 0
	}
	return min(a.below(backlogUncounted), creditRoom/2-a.unsaved)
}

func (a *admission) room() Room {
	if a.stopped != nil {
		return Room{Holders: a.holderRoom, Settled: a.settled}
	}
	limit := maxUncounted
	if a.slow || a.oldestFirst() { // On a small node that many take seconds, which would outlast the overload.
		limit = backlogUncounted
	}
	live := min(a.below(limit), creditRoom-a.unsaved)
	if a.oldestFirst() {
		return Room{Backlog: live}
	}
	return Room{Live: live, Backlog: min(live, max(a.spare(), a.owed))}
}

// shortage says what has taken most of the room, or is nil.
func (a *admission) shortage() *api.Error {
	switch room := a.room(); {
	case a.stopped != nil:
		return a.stopped
	case a.oldestFirst():
		return errOldFirst
	case a.unsaved > FullRoom.Live/2:
		return errQueueFull
	case room.Live < FullRoom.Live/2:
		return errUncounted
	case a.spare() < FullRoom.Backlog/2:
		return errLiveFirst
	}
	return nil
}

// admit returns why a batch is refused. Otherwise it counts the batch as taken.
func (a *admission) admit(size int, b *wire.Batch, onCredit bool) *api.Error {
	if a.roll.lacks(b.Source) {
		return errManySources
	}
	kind := wire.KindOf(b, int64(a.clock))
	refusal := a.judge(size, kind, onCredit)
	holds := a.stopped != nil && kind != wire.Heartbeat && a.holderRoom > 0 && a.isHolder(b)
	if holds && (refusal == nil || refusal == a.stopped) {
		refusal, a.holderRoom = nil, a.holderRoom-size
	}
	if refusal != nil {
		a.refused = refusal
		if a.keepOut(b); kind == wire.Backlog {
			a.noteHeld(hop.Time(b.Earliest))
		}
		return refusal
	}
	a.uncounted += int64(b.Flows) + spreadOf(b)
	if kind == wire.Backlog {
		a.owed = max(a.owed-size, -maxOwed)
	} else {
		a.owed = min(a.owed+size/liveShare, maxOwed)
	}
	return nil
}

// spreadOf returns what a batch's further windows cost, in flows.
func spreadOf(b *wire.Batch) int64 {
	return windowFlows * max(0, min(int64(b.Flows)-1, int64(hop.Time(b.Latest).Window()-hop.Time(b.Earliest).Window())))
}

func (a *admission) judge(size int, kind wire.Kind, onCredit bool) *api.Error {
	switch {
	case kind == wire.Heartbeat && a.unsaved+size <= maxUnsaved+heartbeatRoom:
		return nil
	case a.unsaved+size > maxUnsaved:
		return errQueueFull
	case onCredit && !a.full && a.below(2*maxUncounted) >= 0:
		return nil
	case a.stopped != nil:
		return a.stopped
	case a.below(maxUncounted) < 0:
		return errUncounted
	case kind == wire.Live && a.oldestFirst():
		return errOldFirst
	case kind == wire.Backlog && a.spare() <= 0 && a.owed <= 0 && !a.oldestFirst():
		return errLiveFirst
	}
	return nil
}
