package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// noticeBufferBytes takes a few verdicts in one read, and keeps an idle stream small.
const noticeBufferBytes = 128

// frames holds buffers for the moment of a write, so that no stream owns one.
var frames = sync.Pool{New: func() any { return new([]byte) }}

// A stream is one connection, with any number of batches in flight. Its goroutine opens it
// and reads the node's notices. Once it fails, so does everything that uses it.
type stream struct {
	node   string
	cancel context.CancelFunc
	// credentials are the client's from before the stream was opened.
	credentials *credentials
	// writing is held from numbering a batch until it is written.
	writing sync.Mutex

	mu  sync.Mutex
	err error
	// conn is nil until the stream is open.
	conn net.Conn
	// changed, if not nil, is closed when there may be credit or an error.
	changed chan struct{}

	// wanting counts those who wait for credit, and asked is the last that the node heard of them.
	wanting, granted, taken, answered wire.Credits
	asked                             wire.Ask
	// While it owes credit, the node sends a notice within quiet of since.
	quiet time.Duration
	since time.Time

	batches uint64
	flying  map[uint64]flight
}

// A flight is a batch that has had no answer. Its channel is closed if the stream fails.
type flight struct {
	kind  wire.Kind
	reply chan wire.Reply
}

func (c *Client) openStream(node string, slot int, timeout time.Duration) *stream {
	ctx, cancel := context.WithCancel(context.Background())
	s := &stream{node: node, cancel: cancel, credentials: c.keyring.now.Load(), flying: map[uint64]flight{}, asked: wire.Ask{Slot: slot}}
	go func() {
		if refusal := s.credentials.recentRefusal(node); refusal != nil {
			_ = s.fail(refusal)
			return
		}
		err := s.run(ctx, c, time.Now().Add(timeout))
		s.credentials.noteRefusal(node, err)
		_ = s.fail(err)
	}()
	return s
}

// run connects, and reads until the stream fails.
func (s *stream) run(ctx context.Context, c *Client, deadline time.Time) error {
	req, err := c.newRequest(ctx, s.node, request{method: http.MethodGet, target: wire.StreamPath})
	if err != nil {
		return err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", wire.CreditProtocol)
	conn, err := c.dial(ctx, s.node, deadline)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	reader := bufio.NewReaderSize(conn, noticeBufferBytes)
	if err := s.upgrade(c, conn, reader, req, deadline); err != nil {
		return err
	}
	s.mu.Lock()
	s.conn = conn
	s.wakeLocked()
	s.mu.Unlock()
	for frame := []byte(nil); ; {
		if frame, err = wire.ReadFrame(reader, frame, wire.MaxReplyBytes); err == nil {
			err = s.receive(frame)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", s.node, err)
		}
	}
}

func (s *stream) upgrade(c *Client, conn net.Conn, reader *bufio.Reader, req *http.Request, deadline time.Time) error {
	if err := errors.Join(conn.SetDeadline(deadline), req.Write(conn)); err != nil {
		return err
	}
	resp, err := http.ReadResponse(reader, req)
	if err != nil {
		return fmt.Errorf("%s: open a stream: %w", s.node, err)
	}
	defer resp.Body.Close()
	if err := c.router.heard(s.node, req, resp); err != nil {
		return err
	}
	if resp.StatusCode == http.StatusSwitchingProtocols {
		return conn.SetDeadline(time.Time{})
	}
	return readRefusal(s.node, resp)
}

func (s *stream) receive(frame []byte) error {
	n, err := wire.ParseNotice(frame)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.granted, s.quiet, s.since = n.Total, n.Quiet, time.Now()
	if f, ok := s.flying[n.Batch]; ok {
		delete(s.flying, n.Batch)
		if f.kind != wire.Query {
			s.answered[f.kind]++
		}
		f.reply <- n.Reply
	}
	s.wakeLocked()
	return nil
}

func (s *stream) changedLocked() <-chan struct{} {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *stream) wakeLocked() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// fail ends the stream, and returns the first reason that it was given.
func (s *stream) fail(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = err
		for _, f := range s.flying {
			close(f.reply)
		}
		clear(s.flying)
		s.wakeLocked()
		s.cancel()
	}
	return s.err
}

func (s *stream) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// leadsTo reports whether s, which may be nil, is to node and has not failed.
func (s *stream) leadsTo(node string) bool { return s != nil && s.node == node && s.failure() == nil }

// isReady reports whether s, which may be nil, is open.
func (s *stream) isReady() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err == nil && s.conn != nil
}

func (s *stream) timedOut() error {
	return s.fail(fmt.Errorf("%s: %w", s.node, os.ErrDeadlineExceeded))
}

// awaitOpen returns once the stream is open or has failed, or ctx has ended.
func (s *stream) awaitOpen(ctx context.Context) error {
	s.mu.Lock()
	over, changed := s.conn != nil || s.err != nil, s.changedLocked()
	s.mu.Unlock()
	if !over {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return cmp.Or(s.failure(), context.Cause(ctx))
}

// A creditWait is what to do when there is no credit yet.
type creditWait struct {
	ask     bool // The node has yet to hear of it.
	changed <-chan struct{}
	// due is when the node should have sent a notice, or zero if it owes none.
	due time.Time
}

// want adds to those who wait for credit, or with -1 takes from them.
func (s *stream) want(kind wire.Kind, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanting[kind] += uint64(change)
}

// take takes a credit for one who wants it, or says how to wait for one.
func (s *stream) take(claim wire.Claim) (w creditWait, taken bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kind := claim.Kind
	switch {
	case s.err != nil:
		return w, false, s.err
	case s.taken[kind] < s.granted[kind]:
		s.taken[kind]++
		return w, true, nil
	}
	if w.changed = s.changedLocked(); s.conn == nil {
		return w, false, nil
	}
	if kind != wire.Heartbeat && (claim.Earliest < s.asked.Earliest || !s.lacksLocked(wire.Live) && !s.lacksLocked(wire.Backlog)) {
		s.asked.Earliest, w.ask = claim.Earliest, s.lacksLocked(kind)
	}
	if total := min(s.taken[kind]+s.wanting[kind], s.answered[kind]+wire.MaxInFlight); total > max(s.asked.Total[kind], s.granted[kind]) {
		if !s.owedLocked() {
			s.since = time.Now()
		}
		s.asked.Total[kind] = total
		if kind != wire.Heartbeat {
			s.asked.Bytes = claim.Bytes
		}
		w.ask = true
	}
	if s.owedLocked() {
		w.due = s.since.Add(s.quiet)
	}
	return w, false, nil
}

func (s *stream) lacksLocked(kind wire.Kind) bool { return s.asked.Total[kind] > s.granted[kind] }

func (s *stream) owedLocked() bool {
	return s.lacksLocked(wire.Live) || s.lacksLocked(wire.Backlog) || s.lacksLocked(wire.Heartbeat)
}

// giveBack returns a credit that was taken, and not needed after all.
func (s *stream) giveBack(kind wire.Kind) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken[kind]--
	s.wakeLocked()
}

// ask sends the newest totals, so that two who ask at once can't leave the older standing.
func (s *stream) ask(ctx context.Context, timeout time.Duration) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	frame := s.asked.AppendFrame(nil)
	s.mu.Unlock()
	s.write(ctx, frame, timeout)
}

// send spends a credit that was taken, or sends a query.
func (s *stream) send(ctx context.Context, kind wire.Kind, batch []byte, timeout time.Duration) (<-chan wire.Reply, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	f := flight{kind, make(chan wire.Reply, 1)}
	s.mu.Lock()
	err := s.err
	if err == nil {
		s.batches++
		s.flying[s.batches] = f
	}
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	frame := frames.Get().(*[]byte)
	defer frames.Put(frame)
	*frame = wire.AppendBatchFrame((*frame)[:0], kind, batch)
	s.write(ctx, *frame, timeout)
	return f.reply, nil
}

// write sends a whole frame, or fails the stream.
func (s *stream) write(ctx context.Context, frame []byte, timeout time.Duration) {
	defer context.AfterFunc(ctx, func() { _ = s.conn.SetWriteDeadline(time.Now()) })()
	err := s.conn.SetWriteDeadline(time.Now().Add(timeout))
	if err == nil {
		_, err = s.conn.Write(frame)
	}
	if err != nil {
		_ = s.fail(fmt.Errorf("%s: %w", s.node, err))
	}
}
