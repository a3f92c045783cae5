package stream

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A stream is one probe's connection.
type stream struct {
	conn net.Conn
	fd   int
	// waiting is set from a batch's arrival until its reply.
	waiting atomic.Bool
	reply   func(wire.Reply)

	// These belong to the loop. Partial is the start of a frame that is still arriving.
	partial   []byte
	deadline  time.Time
	lastBatch time.Time

	mu     sync.Mutex
	closed bool // Its descriptor may belong to another stream by now.
	out    []byte
}

func newStream(conn net.Conn, fd int) *stream {
	st := &stream{conn: conn, fd: fd, deadline: time.Now().Add(idleTimeout)}
	st.reply = st.write
	return st
}

// write never blocks. A socket always has room for a reply, unless its probe has left
// earlier ones unread, and then the stream ends.
func (st *stream) write(r wire.Reply) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.closed {
		return
	}
	var small [8]byte
	st.out = wire.AppendFrame(st.out[:0], r.Append(small[:0]))
	st.waiting.Store(false)
	if _, err := st.conn.Write(st.out); err != nil {
		_ = syscall.Shutdown(st.fd, syscall.SHUT_RDWR) // The loop sees this, and drops the stream.
	}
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
	for {
		if len(data) == cap(data) {
			data = slices.Grow(data, len(data))
		}
		n, err := st.conn.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		size := wire.FrameHeaderBytes
		if len(data) >= size {
			size += wire.FrameSize(data)
		}
		switch {
		case size > wire.FrameHeaderBytes+wire.MaxBatchBytes:
			st.write(wire.Reply{Err: api.Errorf(api.CodeTooLarge, "a batch may have at most %d bytes", wire.MaxBatchBytes)})
			return false
		case len(data) > size || len(data) > 0 && st.waiting.Load():
			st.write(wire.Reply{Err: api.Errorf(api.CodeUnavailable, "a stream takes one batch at a time; wait for each reply")})
			return false
		case len(data) == size:
			s.keepPartial(st, nil)
			st.waiting.Store(true)
			s.pace.arrived(now, st.lastBatch)
			st.deadline, st.lastBatch = now.Add(idleTimeout), now
			s.cfg.Ingest(data[wire.FrameHeaderBytes:], st.reply)
			return true
		case errors.Is(err, syscall.EAGAIN):
			return s.await(st, data, now)
		case err != nil:
			return false
		}
	}
}

// await keeps the start of a frame until more arrives.
func (s *Server) await(st *stream, data []byte, now time.Time) bool {
	if len(data) == 0 {
		return true
	}
	if st.partial == nil {
		data, st.deadline = slices.Clone(data), now.Add(frameTimeout)
	}
	s.keepPartial(st, data)
	// The smallest frames always have room, so that large, slow ones can't shut out the rest.
	if s.partialBytes > maxPartialBytes && cap(data) > smallFrame {
		st.write(wire.Reply{Err: api.Errorf(api.CodeOverloaded, "too many large batches are arriving at once")})
		return false
	}
	return true
}

// smallFrame fits a batch of 1,000 IPv4 flows.
const smallFrame = 16 << 10

func (s *Server) keepPartial(st *stream, data []byte) {
	s.partialBytes += cap(data) - cap(st.partial)
	st.partial = data
}
