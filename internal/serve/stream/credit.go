package stream

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// A stream that waits for credit is told that the node is alive, at least every minQuiet
	// and quietEach more for each that waits. That is some 200 notices a second at most.
	minQuiet  = 2 * sweepEvery
	quietEach = 5 * time.Millisecond
	// withheldAfter is the wait for credit from which a log hears of it, as a flowlog.Waiting.
	withheldAfter = time.Second
	// A stream has drained if it asks for no backlog's credit, and has sent nothing for drainedAfter.
	drainedAfter = 2 * wire.LiveFor
)

// An account is a stream's credit. For each kind, answered ≤ spent ≤ granted, and granted
// exceeds answered by at most wire.MaxInFlight.
type account struct {
	// These belong to the loop. Turn is that of its last place.
	queued [flowKinds]bool
	turn   [flowKinds]float64
	// reached is the first flow of the last backlog's batch, if the ask's Earliest is the same as then. A client
	// raises that only once it lacks no credit, so it would hold every window until the whole backlog was in.
	reached int64

	// The rest is guarded by the stream's mu, and only the loop writes ask and spent.
	ask                      wire.Ask
	gate                     *gate
	granted, spent, answered wire.Credits
	batches                  uint64
	// bytes is the size of the last batch. Untold says that the client has yet to hear of some credit.
	bytes         int64
	eager, untold bool
	// The client expects a notice within quiet of since, if it is waiting.
	quiet time.Duration
	since time.Time
}

func (s *Server) gateOf(slot int) *gate {
	log := s.node.LogOf(slot)
	g := s.gates[log]
	if g == nil {
		g = new(gate)
		s.gates[log] = g
	}
	return g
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
	if m.Kind == wire.Query {
		s.takeQuery(st, m.Batch)
		return true
	}
	st.wake()
	a, kind := st.account, m.Kind
	g := s.gateOf(a.ask.Slot)
	if g.used = true; kind < flowKinds {
		g.queues[kind].coming = max(0, g.queues[kind].coming-min(len(m.Batch), smallFrame))
	}
	if kind == wire.Backlog {
		b, _ := wire.Parse(m.Batch) // The node refuses one that is malformed.
		a.reached = min(b.Earliest, now.UnixNano())
	}
	st.mu.Lock()
	if a.spent[kind] == a.granted[kind] {
		st.mu.Unlock()
		return st.refuse(api.CodeUnavailable, "a batch came without credit; ask for it first")
	}
	a.spent[kind]++
	a.batches++
	st.flying++
	a.gate, a.bytes, a.eager, st.lastBatch = g, int64(len(m.Batch)), s.pace.arrived(now, st.lastBatch), now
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
	if ask.Earliest != a.ask.Earliest {
		a.reached = 0
	}
	a.ask, a.ask.Bytes = ask, max(ask.Bytes, 1)
	if lacks := a.lacks(wire.Heartbeat); lacks > 0 {
		a.granted[wire.Heartbeat], a.untold = a.granted[wire.Heartbeat]+lacks, true
	}
	for kind := range flowKinds {
		g.queues[kind].join(st, kind, now)
	}
	s.touched = append(s.touched, st)
}

// lacks returns how many credits the stream is waiting for.
func (a *account) lacks(kind wire.Kind) uint64 {
	return max(min(a.ask.Total[kind], a.answered[kind]+wire.MaxInFlight), a.granted[kind]) - a.granted[kind]
}

func (st *stream) isQueued() bool {
	return st.account != nil && st.account.queued != [flowKinds]bool{}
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
	if (kind == wire.Heartbeat || a.bytes <= a.gate.queues[kind].fair.Load()) && (a.eager || a.granted[kind] == a.spent[kind]) {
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
	a.quiet, a.since, a.untold = time.Duration(st.server.quiet.Load()), time.Now(), false
	notice := wire.Notice{Total: a.granted, Quiet: a.quiet, Batch: batch, Reply: r}
	st.out = notice.AppendFrame(st.out)
}

// grant gives a stream one credit if it lacks any, and returns its bytes. The stream's mu must be held.
func (s *Server) grant(st *stream, kind wire.Kind, now time.Time) (bytes int) {
	a := st.account
	if a.lacks(kind) == 0 || st.closed {
		return 0
	}
	if a.granted[kind]++; st.partial == nil {
		st.deadline = now.Add(idleTimeout)
	}
	a.untold, s.touched = true, append(s.touched, st)
	return a.ask.Bytes
}

// notify sends a notice if the stream has new credit, or if it waits and expects one before the next sweep.
func (st *stream) notify(now time.Time) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if a := st.account; a.untold || st.isQueued() && now.Sub(a.since)+sweepEvery > a.quiet {
		st.noteLocked(0, wire.Reply{})
		st.flushLocked()
	}
}

// unused returns the bytes of credit that a stream has asked for and not spent.
func (a *account) unused() (bytes int) {
	for kind := range flowKinds {
		bytes += int(min(max(a.ask.Total[kind], a.spent[kind])-a.spent[kind], wire.MaxInFlight)) * a.ask.Bytes
	}
	return bytes
}
