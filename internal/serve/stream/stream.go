// Package stream serves the long-lived connections on which probes send binary batches.
//
// A node has thousands of them, each with a batch a second. Waking a goroutine for
// each batch would cost more than all else that is done with it, so the sockets are
// taken from Go's own poller, and one loop reads all that are ready in turn.
package stream

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/wire"
)

const (
	// roundBytes is the buffer that a batch is read into if it arrives in one round.
	roundBytes = 512 << 10
	// maxPartialBytes bounds the memory of the large batches that are still arriving.
	maxPartialBytes = 128 << 20

	// idleTimeout is how long a stream may go without a batch, and frameTimeout how
	// long a batch, or each smallFrame of it, may take to arrive.
	idleTimeout  = 2 * time.Minute
	frameTimeout = 15 * time.Second
	sweepEvery   = time.Second
	// restingAfter is how long a stream goes without a batch before it gives way to others.
	restingAfter = 3 * time.Second
	// maxRevoked is how many streams of removed tokens one sweep drops, since each may reconnect at once.
	maxRevoked = 1000
)

// A Node is where a Server's batches go.
type Node interface {
	// Ingest and IngestOnCredit store a batch, which they must not keep, and call done once
	// from anywhere. They gather batches until the next flowlog.Beat, or until Flush.
	Ingest(batch []byte, done func(wire.Reply))
	IngestOnCredit(batch []byte, done func(wire.Reply))
	Flush()
	// Probed answers a wire.ProbedQuery, which it must not keep, and calls done once from anywhere.
	Probed(query []byte, done func(api.ProbedAnswer, *api.Error))

	LogOf(slot int) int
	Room(log int, w *flowlog.Waiting) flowlog.Room
}

// A Server turns requests for wire.StreamPath into streams. The requests must come
// through a listener from its Listen, to an http.Server whose ConnState is Track.
type Server struct {
	node   Node
	poller *poller
	done   chan struct{}
	crowd  *crowd
	inbox  inbox

	mu      sync.Mutex
	closed  bool
	shed    bool
	streams []*stream // By file descriptor. Any may be nil.
	// unsent has the streams whose notices wait for the next round.
	unsent []*stream

	// quiet is what notices give as wire.Notice.Quiet.
	quiet atomic.Int64
	// flying counts the batches on credit that have yet to be answered.
	flying   atomic.Int64
	troubles atomic.Pointer[[]string]

	// These belong to the loop.
	buf   []byte
	pace  pace
	gates map[int]*gate // By log.
	// waiting is how many places in the gates' queues are taken.
	waiting int
	// touched has the streams that asked or got credit in this round.
	touched []*stream
	// large has the streams whose partial is over a smallFrame, and partialBytes the memory of those.
	// CutShort counts the ones that were dropped for it since the last sweep.
	large                                   map[*stream]struct{}
	partialBytes, maxPartialBytes, cutShort int
}

// NewServer starts a Server.
func NewServer(node Node) (*Server, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	memory := platform.ProcessMemory()
	s := &Server{
		node: node, pace: pace{beat: flowlog.Beat}, poller: p, done: make(chan struct{}),
		crowd: newCrowd(platform.ClientFiles(), memory.Scale(maxRequesters)), maxPartialBytes: max(memory.Scale(maxPartialBytes), 4*wire.MaxBatchBytes),
		large: map[*stream]struct{}{}, gates: map[int]*gate{}, buf: make([]byte, roundBytes),
	}
	s.troubles.Store(new([]string))
	go s.loop()
	return s, nil
}

// Close ends all streams.
func (s *Server) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	<-s.done
}

// Shed ends the streams that are open now, so that their senders turn to other nodes.
func (s *Server) Shed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shed = true
}

// Troubles says which faults of its senders the server is working around.
func (s *Server) Troubles() []string { return *s.troubles.Load() }

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	protocol := strings.ToLower(r.Header.Get("Upgrade"))
	if protocol != wire.CreditProtocol && protocol != wire.StreamProtocol {
		w.Header().Set("Upgrade", wire.CreditProtocol+", "+wire.StreamProtocol)
		http.Error(w, "a stream needs the header Upgrade: "+wire.CreditProtocol, http.StatusUpgradeRequired)
		return
	}
	switching := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n"
	for _, name := range []string{api.SlowHeader, api.ClusterHeader, api.ClockHeader} {
		if value := w.Header().Get(name); value != "" {
			switching += name + ": " + value + "\r\n"
		}
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, "a stream needs HTTP/1.1", http.StatusHTTPVersionNotSupported)
		return
	}
	sock := socketOf(conn)
	if buffered.Reader.Buffered() > 0 || sock.detach() != nil || !s.add(newStream(s, conn, sock, access.GrantOf(r.Context()), protocol == wire.CreditProtocol), switching+"\r\n") {
		_ = conn.Close()
	}
}

func (s *Server) add(st *stream, switching string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := st.conn.Write([]byte(switching)); err != nil || s.closed || s.poller.add(st.fd) != nil {
		return false
	}
	s.streams = append(s.streams, make([]*stream, max(0, st.fd+1-len(s.streams)))...)
	s.streams[st.fd] = st
	return true
}

func (s *Server) loop() {
	defer close(s.done)
	defer s.poller.close()
	var ready, unsent []*stream
	for swept := time.Now(); ; {
		patience := sweepEvery / 4
		if s.waiting > 0 || s.flying.Load() > 0 || s.hasUnsent() {
			patience = 0 // There may be work for this round though nothing arrives.
		}
		fds := s.poller.wait(patience)
		now := time.Now()
		s.mu.Lock()
		ready = ready[:0]
		for _, fd := range fds {
			ready = append(ready, s.streams[fd])
		}
		closed, dropAll := s.closed, s.closed || s.shed
		s.shed = false
		unsent, s.unsent = s.unsent, unsent[:0]
		s.mu.Unlock()
		warm(ready)
		large := false // A large batch arrives only as fast as it is read.
		for _, st := range ready {
			if !st.closed && !s.read(st, now) { // Reading one may drop another.
				s.drop(st)
			}
			large = large || len(st.partial) > smallFrame
		}
		s.giveCredit(now)
		for _, st := range unsent {
			st.flush()
		}
		if dropAll || now.Sub(swept) >= sweepEvery {
			s.sweep(now, dropAll)
			swept = now
		}
		if closed {
			return
		}
		more := len(fds) >= maxReady || large
		if s.pace.flushDue(now, more) {
			s.node.Flush()
		}
		if !more {
			time.Sleep(s.pace.rest(now, time.Now()))
		}
	}
}

// warm brings what a read needs of some streams into the processor's cache. Each was last used a
// second ago, and a loop this short overlaps their misses.
//
//go:noinline
func warm(streams []*stream) (sum int) {
	for _, st := range streams {
		sum += st.fd + len(st.partial) + st.sock.allowance
		if st.account != nil {
			sum += st.account.ask.Slot + int(st.account.spent[wire.Live])
		}
	}
	return sum
}

// sendSoon has the next round send a stream's notices.
func (s *Server) sendSoon(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent = append(s.unsent, st)
}

func (s *Server) hasUnsent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) > 0
}

func (s *Server) sweep(now time.Time, all bool) {
	var overdue []*stream
	var hoarders, hoarded, stalled int
	s.mu.Lock()
	for _, st := range s.streams {
		if st == nil {
			continue
		}
		revoked := !st.grant.Use(now) && len(overdue) < maxRevoked
		switch {
		case all || revoked || now.After(st.deadline) && (st.partial != nil || !st.isQueued()):
			overdue = append(overdue, st)
		case now.Sub(st.lastBatch) <= restingAfter || st.isQueued():
		case st.working:
			st.working = false
			s.crowd.move(st.sock, resting)
		case len(st.partial) > smallFrame && now.Sub(st.grewAt) > sweepEvery:
			stalled++
		case st.account != nil && st.partial == nil && st.account.unused() > 0 && now.Add(idleTimeout-sweepEvery).After(st.deadline):
			hoarders, hoarded = hoarders+1, hoarded+st.account.unused()
		}
	}
	s.mu.Unlock()
	for _, st := range overdue {
		s.drop(st)
	}
	s.review(now)

	var troubles []string
	if hoarded > flowlog.FullRoom.Live {
		troubles = append(troubles, fmt.Sprintf("%d senders have taken the credit for %d MiB, and send nothing", hoarders, hoarded>>20))
	}
	if stalled+s.cutShort > 0 {
		troubles = append(troubles, fmt.Sprintf("%d senders have stopped in the middle of a large batch", stalled+s.cutShort))
	}
	if trouble := s.crowd.trouble(); trouble != "" {
		troubles = append(troubles, trouble)
	}
	s.troubles.Store(&troubles)
	s.cutShort = 0
}

func (s *Server) drop(st *stream) {
	s.keepPartial(st, nil)
	s.mu.Lock()
	s.streams[st.fd] = nil
	s.poller.remove(st.fd)
	s.mu.Unlock()
	st.close()
}
