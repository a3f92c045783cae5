package flowlog

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/wire"
)

const (
	// Beat is how long a busy log gathers batches for one entry. Beats fall on the
	// wall clock, so that one sync on a node tends to serve several logs.
	Beat = 40 * time.Millisecond
	// A sender that sends again as soon as it is answered would be held to a batch a
	// beat. An entry that such a one opens gathers only for eagerWait.
	eagerWait = time.Millisecond
	// EagerWithin is the gap between batches that shows such a sender.
	EagerWithin = 2 * Beat
	// entryBytes is the size at which an entry goes without waiting for the beat.
	entryBytes = 1 << 20
	// spareEntries is how many entries' memory is kept for the next ones. That saves a sixth of a node's garbage.
	spareEntries = 4
)

// intake gathers batches from any goroutine into entries.
type intake struct {
	l *leader

	mu      sync.Mutex
	stopped bool
	open    *gathering
	spare   [][]byte
	admission
	waits waits
	// lastBatches and lastBytes describe the entry before the open one.
	lastBatches, lastBytes int
	// recent has the newest batches' senders, in a ring.
	recent   [128]arrival
	arrivals int
	// owned is the state's, so that a batch of a slot that has left is not stored in vain.
	owned [wire.Slots]bool
	// taken has the flows since the last report, by slot.
	taken [wire.Slots]int64
}

// A gathering is an entry and those who wait for it.
type gathering struct {
	entry   []byte
	waiters []waiter
	// flows and spread are those of its batches.
	flows, spread int64
}

type arrival struct {
	source uint64 // A hash of its name.
	at     time.Duration
}

// A waiter's batch is entry[from:to].
type waiter struct {
	done     func(wire.Reply, error)
	from, to int
}

// Returned is the error for a batch that was taken and not saved, as its slot or the lead has moved.
// It has the batch as it would have been stored, which may be taken to the new leader.
type Returned struct{ Batch []byte }

func (Returned) Error() string { return replica.ErrNotLeader.Error() }
func (Returned) Unwrap() error { return replica.ErrNotLeader }

func (g *gathering) answer(w waiter, r wire.Reply, err error) {
	if errors.Is(err, replica.ErrNotLeader) {
		err = Returned{slices.Clone(g.entry[w.from:w.to])}
	}
	w.done(r, err)
}

func (in *intake) add(data []byte, b *wire.Batch, slot int, onCredit bool, done func(wire.Reply, error)) bool {
	in.mu.Lock()
	if in.stopped || !in.owned[slot] {
		in.mu.Unlock()
		return false
	}
	refusal := in.admit(len(data), b, onCredit)
	if refusal == nil {
		in.taken[slot] += int64(b.Flows)
		in.gather(data, b, arrival{xxhash.Sum64(b.Source), in.l.now()}, done)
	}
	in.mu.Unlock()
	if refusal != nil {
		in.l.m.cfg.Counters.RefusedBatches.Add(1)
		done(wire.Reply{Err: refusal}, nil)
	}
	return true
}

func (in *intake) gather(data []byte, b *wire.Batch, a arrival, done func(wire.Reply, error)) {
	g := in.open
	if g == nil {
		g = &gathering{
			entry:   in.newEntry(len(data)),
			waiters: make([]waiter, 0, in.lastBatches+in.lastBatches/4+1),
		}
		in.open = g
		in.l.m.group.Executor().After(in.wait(a), func() { in.flush(g) })
	}
	in.recent[in.arrivals%len(in.recent)] = a
	in.arrivals++
	from := len(g.entry) + wire.FrameHeaderBytes
	g.entry, g.waiters = appendBatch(g.entry, data, b), append(g.waiters, waiter{done, from, from + len(data)}) // Its clock is now a ClockOffset.
	in.unsaved += wire.FrameHeaderBytes + len(data) + sumBytes
	flows, spread := int64(b.Flows), spreadOf(b)
	g.flows, g.spread, in.unsavedFlows = g.flows+flows, g.spread+spread, in.unsavedFlows+flows+spread
	if len(g.entry) >= entryBytes {
		in.closeEarly()
	}
}

// newEntry returns an empty entry, with room for about as much as the last had.
func (in *intake) newEntry(firstBytes int) []byte {
	if n := len(in.spare); n > 0 {
		entry := in.spare[n-1]
		in.spare[n-1], in.spare = nil, in.spare[:n-1]
		return entry[:batchesAt]
	}
	return make([]byte, batchesAt, min(in.lastBytes+in.lastBytes/4, entryBytes)+firstBytes+batchesAt)
}

// wait returns how long to gather an entry whose first batch is a.
func (in *intake) wait(a arrival) time.Duration {
	eager := func(b arrival) bool { return b.source == a.source && a.at-b.at < EagerWithin }
	if slices.ContainsFunc(in.recent[:], eager) {
		return eagerWait
	}
	return Beat - time.Duration(in.l.m.cfg.Env.Now().UnixNano())%Beat
}

func (in *intake) close() {
	in.lastBatches, in.lastBytes, in.open = len(in.open.waiters), len(in.open.entry), nil
}

// flush proposes g, unless it has gone already.
func (in *intake) flush(g *gathering) {
	in.mu.Lock()
	open := in.open == g
	if open {
		in.close()
	}
	in.mu.Unlock()
	if open {
		in.propose(g)
	}
}

// flushNow is flush for the open entry, from any goroutine.
func (in *intake) flushNow() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.open != nil {
		in.closeEarly()
	}
}

func (in *intake) closeEarly() {
	g := in.open
	in.close()
	in.l.m.group.Executor().Do(func() { in.propose(g) })
}

func (in *intake) propose(g *gathering) {
	clock, _ := in.l.m.cfg.Cluster.Clock()
	stampBatches(g.entry, clock)
	in.l.m.group.Propose(g.entry, func(fates []byte, err error) {
		in.mu.Lock()
		in.unsaved -= len(g.entry) - batchesAt
		in.unsavedFlows -= g.flows + g.spread
		in.l.spread += g.spread
		if errors.Is(err, replica.ErrOverloaded) {
			in.refused, in.keptOut = errQueueFull, 1
		}
		in.mu.Unlock()
		for _, w := range g.waiters {
			if err != nil {
				g.answer(w, wire.Reply{}, err)
				continue
			}
			var f fate
			f, fates = nextFate(fates)
			r, refusal := in.reply(f)
			g.answer(w, r, refusal)
		}
		in.recycle(g.entry)
	})
}

func (in *intake) recycle(entry []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.spare) < spareEntries && cap(entry) <= 2*entryBytes {
		in.spare = append(in.spare, entry)
	}
}

func (in *intake) reply(f fate) (wire.Reply, error) {
	counters := in.l.m.cfg.Counters
	counters.SavedFlows.Add(uint64(f.counted))
	switch f.verdict {
	case saved:
		counters.SavedBatches.Add(1)
		return wire.Reply{Status: api.Saved}, nil
	case duplicate:
		counters.DuplicateBatches.Add(1)
		return wire.Reply{Status: api.Duplicate}, nil
	case late, lateAgain:
		counters.LateBatches.Add(1)
		return wire.Reply{Status: api.Late, ClosedBefore: int64(f.closed)}, nil
	case conflict:
		return wire.Reply{Err: api.Errorf(api.CodeConflict,
			"this source, run and seq were used for other flows, or too long ago to compare them; start a new run when seq starts again")}, nil
	}
	return wire.Reply{}, replica.ErrNotLeader
}

// steer sets the conditions until the next call, and returns the last refusal that a batch got
// since the one before. It also tells the leader who waits for credit.
func (in *intake) steer(c conditions) (refused *api.Error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.l.waiting, in.l.whyWaiting = in.waits.update(in.l.now(), in.shortage())
	in.noteHeld(in.l.waiting.hold())
	if in.oldestFirst() {
		in.l.relief.hurriedUntil = in.l.now() + c.pause
	}
	in.l.relief.watch(in.l.now(), c.full || in.overloaded(), in.l.m.cfg.starving(), c.pause)
	in.l.relief.keepOut(cmp.Or(in.keptOut, hop.Forever), in.l.waiting.hold())
	in.keptOut = 0
	return in.update(c)
}

// drainLoad returns the flows taken since the last call, by slot.
func (in *intake) drainLoad() map[uint16]int64 {
	in.mu.Lock()
	taken := in.taken
	clear(in.taken[:])
	in.mu.Unlock()
	load := map[uint16]int64{}
	for slot, flows := range &taken {
		if flows > 0 {
			load[uint16(slot)] = flows
		}
	}
	return load
}

func (in *intake) own(slots *[wire.Slots]bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.owned = *slots
}

func (in *intake) stop() {
	in.mu.Lock()
	g := in.open
	in.stopped, in.open = true, nil
	in.mu.Unlock()
	if g != nil {
		for _, w := range g.waiters {
			g.answer(w, wire.Reply{}, replica.ErrNotLeader)
		}
	}
}
