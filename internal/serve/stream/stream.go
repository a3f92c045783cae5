// Package stream serves the long-lived connections on which probes send binary batches.
//
// A node has thousands of them, each with a batch a second. Waking a goroutine for
// each batch would cost more than all else that is done with it, so the sockets are
// taken from Go's own poller, and one loop reads all that are ready in turn.
package stream

import (
	"crypto/tls"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/wire"
)

const (
	// roundBytes is the buffer that a batch is read into if it arrives in one round.
	roundBytes = 512 << 10
	// maxPartialBytes bounds the memory of all batches that are still arriving.
	maxPartialBytes = 128 << 20

	// idleTimeout is how long a stream may go without a batch, and frameTimeout how
	// long a batch may take to arrive.
	idleTimeout  = 2 * time.Minute
	frameTimeout = 15 * time.Second
	sweepEvery   = time.Second
)

const switching = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + wire.StreamProtocol + "\r\n\r\n"

// Config says where a Server's batches go.
type Config struct {
	// Ingest stores a batch, which it must not keep, and calls done once from anywhere.
	// It gathers batches until the wall clock's next multiple of Beat, or until Flush.
	Ingest func(batch []byte, done func(wire.Reply))
	Flush  func()
	Beat   time.Duration
}

// A Server turns requests for wire.StreamPath into streams. The requests must come
// through a listener from Listen.
type Server struct {
	cfg    Config
	poller *poller
	done   chan struct{}

	mu      sync.Mutex
	closed  bool
	shed    bool
	streams map[int]*stream // By file descriptor.

	// These belong to the loop.
	buf          []byte
	partialBytes int
	pace         pace
}

// NewServer starts a Server.
func NewServer(cfg Config) (*Server, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg, pace: pace{beat: cfg.Beat}, poller: p, done: make(chan struct{}), streams: map[int]*stream{}, buf: make([]byte, roundBytes)}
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

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !strings.EqualFold(r.Header.Get("Upgrade"), wire.StreamProtocol) {
		w.Header().Set("Upgrade", wire.StreamProtocol)
		http.Error(w, "a stream needs the header Upgrade: "+wire.StreamProtocol, http.StatusUpgradeRequired)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, "a stream needs HTTP/1.1", http.StatusHTTPVersionNotSupported)
		return
	}
	inner := conn
	if secure, ok := conn.(*tls.Conn); ok {
		inner = secure.NetConn()
	}
	sock := inner.(*socket)
	if buffered.Reader.Buffered() > 0 || sock.detach() != nil || !s.add(newStream(conn, sock.fd)) {
		_ = conn.Close()
	}
}

func (s *Server) add(st *stream) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := st.conn.Write([]byte(switching)); err != nil || s.closed || s.poller.add(st.fd) != nil {
		return false
	}
	s.streams[st.fd] = st
	return true
}

func (s *Server) loop() {
	defer close(s.done)
	defer s.poller.close()
	var ready []*stream
	for swept := time.Now(); ; {
		fds := s.poller.wait(sweepEvery / 4)
		now := time.Now()
		s.mu.Lock()
		ready = ready[:0]
		for _, fd := range fds {
			ready = append(ready, s.streams[fd])
		}
		closed, dropAll := s.closed, s.closed || s.shed
		s.shed = false
		s.mu.Unlock()
		large := false // A large batch arrives only as fast as it is read.
		for _, st := range ready {
			if !s.read(st, now) {
				s.drop(st)
			}
			large = large || len(st.partial) > smallFrame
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
			s.cfg.Flush()
		}
		if !more {
			time.Sleep(s.pace.rest(now, time.Now()))
		}
	}
}

func (s *Server) sweep(now time.Time, all bool) {
	var overdue []*stream
	s.mu.Lock()
	for _, st := range s.streams {
		if all || now.After(st.deadline) {
			overdue = append(overdue, st)
		}
	}
	s.mu.Unlock()
	for _, st := range overdue {
		s.drop(st)
	}
}

func (s *Server) drop(st *stream) {
	s.keepPartial(st, nil)
	s.mu.Lock()
	delete(s.streams, st.fd)
	s.poller.remove(st.fd)
	s.mu.Unlock()
	st.close()
}
