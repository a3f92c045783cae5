package stream

import (
	"container/heap"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

// flowKinds is how many kinds of batch have flows, and so must wait for room.
const flowKinds = wire.Heartbeat

// A gate shares one log's room among this node's streams. It belongs to the loop.
type gate struct {
	queues [flowKinds]queue
	// used says that a batch has come since servedAt.
	used     bool
	servedAt time.Time
	waiting  flowlog.Waiting
	// onlyBacklogs says that the log last had room for those alone.
	onlyBacklogs bool
}

// A queue is a weighted fair queue: each stream in it gets as many bytes of credit as any other,
// so a small batch never waits behind large ones.
type queue struct {
	places
	// share is the bytes that a stream would have had if it had always waited. It is the queue's clock.
	share float64
	// allowance is the bytes that can be given now.
	allowance int
	// coming is the credit that is on its way back as batches, which the room does not show yet. So that
	// unused credit can't fill the room, it has at most a smallFrame for a stream, and nothing for one that
	// has never sent. It is halved at each sweep.
	coming int
	// fair is an equal part of the room. The answer to a batch that is no larger renews its
	// credit, so a probe need not ask while there is room. Any goroutine may read it.
	fair atomic.Int64
}

// A place is a stream's wait for one credit, which is due when the queue's share reaches turn.
type place struct {
	*stream
	turn  float64
	since time.Time
}

// places is a heap. Push and Pop move nothing, since a place in an interface would be allocated.
type places []place

func (p places) Len() int           { return len(p) }
func (p places) Less(i, j int) bool { return p[i].turn < p[j].turn }
func (p places) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (places) Push(any)             {}
func (places) Pop() any             { return nil }

// join gives a stream a place, unless it has one or lacks nothing. Credit that it has not used
// counts against it again, so those who use theirs go first. The stream's mu must be held.
func (q *queue) join(st *stream, kind wire.Kind, since time.Time) {
	if a := st.account; !a.queued[kind] && a.lacks(kind) > 0 && !st.closed {
		bytes := float64(a.ask.Bytes)
		a.turn[kind] = bytes + min(max(q.share, a.turn[kind]), q.share+bytes) // Its last may have been in another queue.
		turn := a.turn[kind] + bytes*float64(a.granted[kind]-a.spent[kind])
		a.queued[kind], q.places = true, append(q.places, place{st, turn, since})
		heap.Push(&q.places, nil)
	}
}

// serve gives out the part of a room that is due after some time, a credit a turn.
func (s *Server) serve(q *queue, kind wire.Kind, room int, elapsed time.Duration, now time.Time) {
	room -= q.coming
	q.allowance += part(room, elapsed)
	for room > 0 && len(q.places) > 0 && q.places[0].account.ask.Bytes <= q.allowance {
		st, turn, last := q.places[0].stream, q.places[0].turn, len(q.places)-1
		heap.Pop(&q.places)
		q.places[last], q.places = place{}, q.places[:last]

		st.mu.Lock()
		bytes := s.grant(st, kind, now)
		q.allowance, st.account.queued[kind] = q.allowance-bytes, false
		q.share = max(q.share+float64(bytes)/float64(last+1), min(turn, st.account.turn[kind])-float64(bytes))
		if a := st.account; a.granted[kind] == a.spent[kind]+1 {
			q.coming += min(bytes, int(a.bytes), smallFrame)
		}
		q.join(st, kind, now)
		st.mu.Unlock()
	}
	if len(q.places) == 0 {
		q.allowance = 0
	}
	q.fair.Store(int64(room / (len(q.places) + 1)))
}

func part(room int, elapsed time.Duration) int {
	return int(int64(max(room, 0)) * int64(min(elapsed, flowlog.RoomLasts)) / int64(flowlog.RoomLasts))
}

// serveHolders gives credit out of turn to the batches that a settled window is waiting for. One
// that was live when it began to wait is still in that queue.
func (s *Server) serveHolders(g *gate, room flowlog.Room, elapsed time.Duration, now time.Time) {
	allowance := part(room.Holders, elapsed)
	for kind := range flowKinds {
		for i, all := 0, g.queues[kind].places; i < len(all) && allowance > 0; i++ {
			if st := all[i].stream; st.account.ask.Earliest < int64(room.Settled) {
				st.mu.Lock()
				allowance -= s.grant(st, kind, now)
				st.mu.Unlock()
			}
		}
	}
}

// giveCredit ends a round.
func (s *Server) giveCredit(now time.Time) {
	s.waiting = 0
	for log, g := range s.gates {
		if !g.used && g.queues[wire.Live].Len()+g.queues[wire.Backlog].Len() == 0 {
			continue
		}
		room, elapsed := s.node.Room(log, &g.waiting), now.Sub(g.servedAt)
		g.used, g.servedAt, g.onlyBacklogs = false, now, room.Live <= 0 && room.Backlog > 0
		s.serveHolders(g, room, elapsed, now)
		for kind, bytes := range [flowKinds]int{wire.Live: room.Live, wire.Backlog: room.Backlog} {
			s.serve(&g.queues[kind], wire.Kind(kind), bytes, elapsed, now)
			s.waiting += g.queues[kind].Len()
		}
	}
	var quiet time.Duration
	if s.waiting > 0 {
		quiet = min(minQuiet+time.Duration(s.waiting)*quietEach, wire.MaxQuiet)
	}
	s.quiet.Store(int64(quiet))
	for _, st := range s.touched {
		st.notify(now)
	}
	clear(s.touched)
	s.touched = s.touched[:0]
}

// releaseDrained gives a stream the live credit that it asked for, if its batches have since gone as a backlog.
// An ask can't be taken back, and its wait would hold windows open, and so keep the log taking only backlogs.
func (s *Server) releaseDrained(p place, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.account.lacks(wire.Backlog) == 0 && min(now.Sub(p.since), now.Sub(p.lastBatch)) > drainedAfter {
		s.grant(p.stream, wire.Live, now)
	}
}

// review goes through the queues once a sweep. It keeps each stream that still waits from taking
// the node for dead, follows its slot to another log, and notes it for the log if it has waited long.
func (s *Server) review(now time.Time) {
	var all [flowKinds][]place
	for _, g := range s.gates {
		g.waiting = flowlog.Waiting{}
		for kind := range flowKinds {
			q := &g.queues[kind]
			for _, p := range q.places {
				p.turn -= q.share
				all[kind] = append(all[kind], p)
			}
			clear(q.places)
			q.places, q.coming = q.places[:0], q.coming/2
		}
	}
	for kind := range flowKinds {
		for _, p := range all[kind] {
			a, g := p.account, s.gateOf(p.account.ask.Slot)
			if g.onlyBacklogs {
				s.releaseDrained(p, now)
			}
			p.notify(now)
			p.mu.Lock()
			if a.queued[kind] = a.lacks(kind) > 0 && !p.closed; a.queued[kind] {
				p.turn += g.queues[kind].share
				g.queues[kind].places = append(g.queues[kind].places, p)
				heap.Push(&g.queues[kind].places, nil)
				if now.Sub(p.since) > withheldAfter && a.granted[kind] == a.spent[kind] {
					g.waiting.Add(a.ask.Slot, hop.Time(max(a.ask.Earliest, a.reached)))
				}
			}
			p.mu.Unlock()
		}
	}
}
