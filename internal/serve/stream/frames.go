package stream

import (
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/wire"
)

// A stream is one probe's connection.
type stream struct {
	server *Server
	conn   net.Conn
	sock   *socket
	fd     int
	grant  *access.Grant

	// These belong to the loop. Partial is the start of a frame that is still arriving.
	partial   []byte
	deadline  time.Time
	lastBatch time.Time
	// grewAt is when partial last gained a smallFrame. Working says that the stream is in none of the crowd's lines.
	grewAt  time.Time
	working bool

	mu     sync.Mutex
	closed bool // Its descriptor may belong to another stream by now.
	out    []byte
	// passing says that it ends once its batches have their answers.
	passing bool
	// flying counts the batches that have had no answer, and queries those.
	flying, queries int
	// account is nil in the protocol without credit.
	account *account
}

func newStream(s *Server, conn net.Conn, sock *socket, grant *access.Grant, onCredit bool) *stream {
	st := &stream{server: s, conn: conn, sock: sock, fd: sock.fd, grant: grant, deadline: time.Now().Add(idleTimeout)}
	if onCredit {
		st.account = new(account)
	}
	return st
}

// wake keeps a stream that has sent a batch from making way for others. If there is no room for that, it has its turn, and ends.
func (st *stream) wake() {
	if !st.working {
		st.working = st.sock.crowd.work(st.sock)
		st.mu.Lock()
		defer st.mu.Unlock()
		st.passing = !st.working
	}
}

func (st *stream) flush() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.flushLocked()
}

// flushLocked never blocks. A socket has room for the answers to a probe's batches and its one
// query. If a sender leaves more unread, the stream ends.
func (st *stream) flushLocked() {
	if !st.closed && len(st.out) > 0 {
		if _, err := st.conn.Write(st.out); err != nil || st.passing && st.flying == 0 {
			_ = syscall.Shutdown(st.fd, syscall.SHUT_RDWR) // The loop sees this, and drops the stream.
		}
	}
	st.out = st.out[:0]
}

// reply answers the one batch of a stream without credit.
func (st *stream) reply(r wire.Reply) {
	st.mu.Lock()
	defer st.mu.Unlock()
	var small [16]byte
	st.out, st.flying = wire.AppendFrame(st.out, r.Append(small[:0])), 0
	st.flushLocked()
}

// refuse answers the frame that is arriving, before the stream ends. It returns false.
func (st *stream) refuse(code api.Code, format string, args ...any) bool {
	r := wire.Reply{Err: api.Errorf(code, format, args...)}
	if st.account == nil {
		st.reply(r)
		return false
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	st.noteLocked(st.account.batches+1, r)
	st.flushLocked()
	return false
}

func (st *stream) close() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.closed = true
	_ = st.conn.Close()
}

// read takes what has arrived on a stream, and returns false if the stream must end.
func (s *Server) read(st *stream, now time.Time) bool {
	data := st.partial
	if data == nil {
		data = s.buf[:0]
	}
	for st.sock.allowance = roundBytes; ; {
		if len(data) == cap(data) {
			data = slices.Grow(data, max(len(data), smallFrame))
		}
		n, err := st.conn.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		rest, ok := s.takeFrames(st, data, now)
		if len(rest) < len(data) {
			s.keepPartial(st, nil)
			data = s.buf[:0]
			data = append(data, rest...)
		}
		if !ok || err != nil {
			if ok = ok && errors.Is(err, syscall.EAGAIN); ok && len(data) > 0 {
				s.await(st, data, now)
			}
			return ok
		}
	}
}

// takeFrames takes the whole frames in data, and returns false if the stream must end.
func (s *Server) takeFrames(st *stream, data []byte, now time.Time) (rest []byte, ok bool) {
	take, limit := s.takeBatch, wire.MaxBatchBytes
	if st.account != nil {
		take, limit = s.takeMessage, wire.MaxBatchBytes+1
	}
	for len(data) >= wire.FrameHeaderBytes {
		size := wire.FrameSize(data)
		if size > limit {
			return nil, st.refuse(api.CodeTooLarge, "a batch may have at most %d bytes", wire.MaxBatchBytes)
		}
		end := wire.FrameHeaderBytes + size
		if len(data) < end {
			break
		}
		if st.deadline = now.Add(idleTimeout); !take(st, data[wire.FrameHeaderBytes:end], now) {
			return nil, false
		}
		data = data[end:]
	}
	return data, true
}

// takeBatch takes a frame of a stream without credit.
func (s *Server) takeBatch(st *stream, batch []byte, now time.Time) bool {
	st.wake()
	st.mu.Lock()
	st.flying++
	early := st.flying > 1
	st.mu.Unlock()
	if early {
		return st.refuse(api.CodeUnavailable, "a stream takes one batch at a time; wait for each reply")
	}
	s.pace.arrived(now, st.lastBatch)
	st.lastBatch = now
	s.node.Ingest(batch, st.reply)
	return true
}

// await keeps the start of a frame until more arrives. If large ones then take too much memory,
// those that have stood still for longest lose their streams.
func (s *Server) await(st *stream, data []byte, now time.Time) {
	if st.partial == nil {
		data, st.deadline = slices.Clone(data), now.Add(frameTimeout)
	}
	if len(data)/smallFrame > len(st.partial)/smallFrame {
		st.grewAt, st.deadline = now, now.Add(frameTimeout)
	}
	for s.keepPartial(st, data); s.partialBytes > s.maxPartialBytes; {
		slowest := st
		for other := range s.large {
			if slowest.partial == nil || other.grewAt.Before(slowest.grewAt) {
				slowest = other
			}
		}
		slowest.refuse(api.CodeOverloaded, "too many large batches are arriving at once, and this was the slowest")
		s.drop(slowest)
		s.cutShort++
	}
}

// smallFrame fits a batch of 1,000 IPv4 flows. A stream may always hold that much.
const smallFrame = 16 << 10

func (s *Server) keepPartial(st *stream, data []byte) {
	if len(st.partial) > smallFrame {
		s.partialBytes -= cap(st.partial)
		delete(s.large, st)
	}
	if st.partial = data; len(data) > smallFrame {
		s.partialBytes += cap(data)
		s.large[st] = struct{}{}
	}
}
