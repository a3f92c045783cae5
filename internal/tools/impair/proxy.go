package impair

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A Proxy passes TCP connections on to one address, as a long link that can be cut does. It needs no privilege.
type Proxy struct {
	// Bytes counts what has passed, both ways.
	Bytes atomic.Int64

	listener net.Listener
	target   string
	delay    time.Duration
	cut      atomic.Bool
	closed   chan struct{}
	work     sync.WaitGroup
}

// NewProxy listens at an address. Each byte takes half of roundTrip to pass, and a new connection one round trip more.
func NewProxy(listen, target string, roundTrip time.Duration) (*Proxy, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, target: target, delay: roundTrip / 2, closed: make(chan struct{})}
	p.work.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			p.work.Go(func() { p.serve(near) })
		}
	})
	return p, nil
}

// Addr returns where it listens.
func (p *Proxy) Addr() string { return p.listener.Addr().String() }

// Cut holds up all bytes, or lets them pass again. As in a real cut, no connection is refused or reset.
func (p *Proxy) Cut(cut bool) { p.cut.Store(cut) }

// Close ends all connections.
func (p *Proxy) Close() {
	close(p.closed)
	_ = p.listener.Close()
	p.work.Wait()
}

func (p *Proxy) serve(near net.Conn) {
	defer near.Close()
	early, ok := p.admit(near)
	if !ok {
		return
	}
	far, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	defer far.Close()
	ended := make(chan struct{}, 2)
	for to, from := range map[net.Conn]io.Reader{far: io.MultiReader(early, near), near: far} {
		p.work.Go(func() {
			p.pass(from, to)
			ended <- struct{}{}
		})
	}
	select {
	case <-ended:
	case <-p.closed:
	}
}

// admit holds a new connection for a round trip with no cut, and returns what it has sent meanwhile. It drops one that
// is given up first, so a long cut does not gather them.
func (p *Proxy) admit(near net.Conn) (*bytes.Buffer, bool) {
	const look, most = 50 * time.Millisecond, 1 << 20
	var early bytes.Buffer
	for p.cut.Load() && early.Len() < most {
		_ = near.SetReadDeadline(time.Now().Add(look)) // It fails only if the read will.
		if _, err := io.CopyN(&early, near, most); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, false
		}
		select {
		case <-p.closed:
			return nil, false
		default:
		}
	}
	return &early, near.SetReadDeadline(time.Time{}) == nil && p.await(time.Now().Add(2*p.delay))
}

// await returns false if the proxy is closed before a time has come with no cut.
func (p *Proxy) await(due time.Time) bool {
	for wait := time.Until(due); wait > 0 || p.cut.Load(); wait = time.Until(due) {
		select {
		case <-p.closed:
			return false
		case <-time.After(max(wait, time.Millisecond)):
		}
		if p.cut.Load() {
			due = time.Now().Add(10 * time.Millisecond)
		}
	}
	return true
}

func (p *Proxy) pass(from io.Reader, to io.Writer) {
	type piece struct {
		due  time.Time
		data []byte
	}
	held, stopped := make(chan piece, 256), make(chan struct{})
	defer close(stopped)
	p.work.Go(func() {
		defer close(held)
		for buffer := make([]byte, 1<<16); ; {
			n, err := from.Read(buffer)
			select {
			case held <- piece{time.Now().Add(p.delay), bytes.Clone(buffer[:n])}:
			case <-stopped:
				return
			}
			if err != nil {
				return
			}
		}
	})
	for next := range held {
		if !p.await(next.due) {
			return
		}
		n, err := to.Write(next.data)
		if p.Bytes.Add(int64(n)); err != nil {
			return
		}
	}
}
