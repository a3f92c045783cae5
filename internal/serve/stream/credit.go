package stream

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

const (
	// A stream that waits for credit is told that the node is alive, at least every minQuiet
	// and quietEach more for each that waits. That is some 200 notices a second at most.
	minQuiet  = 2 * sweepEvery
	quietEach = 5 * time.Millisecond
	// withheldAfter is the wait for credit that counts as a refusal.
	withheldAfter = time.Second
)

// An account is a stream's credit. For each kind, answered ≤ spent ≤ granted, and granted
// exceeds answered by at most wire.MaxInFlight.
type account struct {
	// These belong to the loop.
	ask    wire.Ask
	queued [wire.Kinds]bool

	// The rest is guarded by the stream's mu.
	gate                     *gate
	granted, spent, answered wire.Credits
	batches                  uint64
	eager                    bool
	// The client expects a notice within quiet of since, if it is waiting.
	quiet time.Duration
	since time.Time
}

// A gate hands out one log's room. Streams take turns, in a queue for each kind.
type gate struct {
	queues [wire.Kinds][]place
	// open says that a kind has room and no queue. Then each answer renews its credit, and a
	// probe need never ask.
	open [wire.Kinds]atomic.Bool
}

type place struct {
	*stream
	since time.Time
}

func (s *Server) gateOf(slot int) *gate {
	log := s.node.LogOf(slot)
	if s.gates[log] == nil {
		s.gates[log] = new(gate)
	}
	return s.gates[log]
}

// takeMessage takes a frame of a stream with credit.
func (s *Server) takeMessage(st *stream, frame []byte, now time.Time) bool {
	m, err := wire.ParseMessage(frame)
	if err != nil {
		return st.refuse(api.CodeInvalid, "%v", err)
	}
	if m.IsAsk {
		s.takeAsk(st, m.Ask, now)
		return true
	}
	a, kind := st.account, m.Kind
	g := s.gateOf(a.ask.Slot)
	st.mu.Lock()
	if a.spent[kind] == a.granted[kind] {
		st.mu.Unlock()
		return st.refuse(api.CodeUnavailable, "a batch came without credit; ask for it first")
	}
	a.spent[kind]++
	a.batches++
	st.flying++
	a.gate, a.eager, st.lastBatch = g, s.pace.arrived(now, st.lastBatch), now
	number := a.batches
	st.mu.Unlock()

	ingest := s.node.IngestOnCredit
	if kind == wire.Heartbeat { // That credit promises no room for flows.
		ingest = s.node.Ingest
	}
	s.flying.Add(1)
	ingest(m.Batch, func(r wire.Reply) { st.answer(number, kind, r) })
	return true
}

func (s *Server) takeAsk(st *stream, ask wire.Ask, now time.Time) {
	a, g := st.account, s.gateOf(ask.Slot)
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.isQueued() {
		a.since = now
	}
	a.ask = ask
	for kind := range wire.Kinds {
		if a.lacks(kind) > 0 && !a.queued[kind] {
			a.queued[kind], g.queues[kind] = true, append(g.queues[kind], place{st, now})
			s.waiting++
		}
	}
	if a.quiet < minQuiet {
		s.impatient = append(s.impatient, st)
	}
}

// lacks returns how many credits the stream is waiting for.
func (a *account) lacks(kind wire.Kind) uint64 {
	return max(min(a.ask.Total[kind], a.answered[kind]+wire.MaxInFlight), a.granted[kind]) - a.granted[kind]
}

func (st *stream) isQueued() bool {
	return st.account != nil && slices.Contains(st.account.queued[:], true)
}

// answer tells a batch's fate. While others are in flight it waits for them, for a round at
// most, so that one write serves all.
func (st *stream) answer(number uint64, kind wire.Kind, r wire.Reply) {
	defer st.server.flying.Add(-1)
	st.mu.Lock()
	a := st.account
	a.answered[kind]++
	st.flying--
	// A probe that sends now and then keeps one credit. More would add up over a fleet.
	if a.gate.open[kind].Load() && (a.eager || a.granted[kind] == a.spent[kind]) {
		a.granted[kind]++
	}
	first := len(st.out) == 0
	st.noteLocked(number, r)
	if st.flying == 0 {
		st.flushLocked()
	}
	later := first && len(st.out) > 0
	st.mu.Unlock()
	if later {
		st.server.sendSoon(st)
	}
}

// noteLocked adds a notice to what the stream has to send.
func (st *stream) noteLocked(batch uint64, r wire.Reply) {
	a := st.account
	a.quiet, a.since = time.Duration(st.server.quiet.Load()), time.Now()
	notice := wire.Notice{Total: a.granted, Quiet: a.quiet, Batch: batch, Reply: r}
	st.out = notice.AppendFrame(st.out)
}

// giveCredit ends a round. Backlogs have their turn first, since their room is the smaller.
func (s *Server) giveCredit(now time.Time) {
	for log, g := range s.gates {
		room := s.node.Room(log)
		var p flowlog.Promise
		s.serve(g, wire.Heartbeat, flowlog.Unlimited.Live, now)
		p.Backlog = s.serve(g, wire.Backlog, room.Backlog, now) + s.serveHolders(g, room, now)
		p.Live = s.serve(g, wire.Live, room.Live-p.Backlog, now)

		left := [wire.Kinds]int{wire.Live: room.Live - p.Backlog - p.Live, wire.Backlog: room.Backlog - p.Backlog, wire.Heartbeat: 1}
		for kind, queue := range g.queues {
			g.open[kind].Store(len(queue) == 0 && left[kind] > 0)
			p.Withheld = p.Withheld || len(queue) > 0 && now.Sub(queue[0].since) > withheldAfter
		}
		if p != (flowlog.Promise{}) {
			s.node.Promise(log, p)
		}
	}
	var quiet time.Duration
	if s.waiting > 0 {
		quiet = min(minQuiet+time.Duration(s.waiting)*quietEach, wire.MaxQuiet)
	}
	s.quiet.Store(int64(quiet))
	for _, st := range s.impatient {
		st.reassure(now)
	}
	s.impatient = s.impatient[:0]
}

// serve gives the first streams in a queue all that they lack, while there is room, and
// returns the bytes promised. The last may overdraw the room, so no batch is too large for it.
func (s *Server) serve(g *gate, kind wire.Kind, room int, now time.Time) (promised int) {
	queue := g.queues[kind]
	for ; len(queue) > 0 && promised < room; queue = queue[1:] {
		promised += s.grant(queue[0].stream, kind, now)
		queue[0] = place{}
	}
	g.queues[kind] = queue
	return promised
}

// serveHolders is serve for the batches that a settled window is waiting for, out of turn.
// One that was live when it began to wait is still in that queue.
func (s *Server) serveHolders(g *gate, room flowlog.Room, now time.Time) (promised int) {
	if room.Holders <= 0 {
		return 0
	}
	for _, kind := range []wire.Kind{wire.Live, wire.Backlog} {
		g.queues[kind] = slices.DeleteFunc(g.queues[kind], func(p place) bool {
			holds := promised < room.Holders && p.account.ask.Earliest < int64(room.Settled)
			if holds {
				promised += s.grant(p.stream, kind, now)
			}
			return holds
		})
	}
	return promised
}

func (s *Server) grant(st *stream, kind wire.Kind, now time.Time) (bytes int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	a := st.account
	a.queued[kind] = false
	s.waiting--
	lacks := a.lacks(kind)
	if lacks == 0 || st.closed {
		return 0
	}
	if a.granted[kind] += lacks; st.partial == nil {
		st.deadline = now.Add(idleTimeout)
	}
	st.noteLocked(0, wire.Reply{})
	st.flushLocked()
	return int(lacks) * a.ask.Bytes
}

// reassure sends a notice to each waiting stream that would otherwise take the node for
// dead. It also drops from the queues those that have closed.
func (s *Server) reassure(now time.Time) {
	for _, g := range s.gates {
		for kind := range g.queues {
			before := len(g.queues[kind])
			g.queues[kind] = slices.DeleteFunc(g.queues[kind], func(p place) bool { return !p.reassure(now) })
			s.waiting -= before - len(g.queues[kind])
		}
	}
}

// reassure sends a notice if one is due before the next sweep, and reports whether the
// stream is still open.
func (st *stream) reassure(now time.Time) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if a := st.account; st.isQueued() && now.Sub(a.since)+sweepEvery > a.quiet {
		st.noteLocked(0, wire.Reply{})
		st.flushLocked()
	}
	return !st.closed
}
