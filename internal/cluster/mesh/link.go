package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
)

// queueBytes bounds what waits for one peer, by class; as much again may be being
// written. Bulk's is about a second at full rate. Frames beyond it are dropped,
// except that an empty queue takes a frame of any allowed size.
var queueBytes = [classes]int{Control: 8 << 20, Bulk: 64 << 20, Transfer: 16 << 20}

// frameOverhead is charged for each queued frame, so that tiny ones are bounded too.
const frameOverhead = 64

var (
	errIdle      = errors.New("idle")
	errBackedOff = errors.New("the peer can be reached again, and TCP is still waiting")
	errLapsed    = errors.New("the certificates have changed or expired")
)

type route struct {
	to    string
	class Class
}

// A link sends one class of frames to one peer. Its goroutine dials when there is
// something to send, and ends when the link has been idle for long.
type link struct {
	tcp *TCP
	route
	wake chan struct{}

	// Guarded by tcp.mu.
	queue    queue
	refusing bool
	// unanswered says that the last dial was neither taken nor refused.
	unanswered bool
	// foreign says that the last dial met another release.
	foreign bool
	// doubted says that filler is to go before the next frames.
	doubted bool

	// Owned by the goroutine.
	sending queue
	headers []byte
	failing bool
}

// A queue holds frames as slices to write, with a gap for each frame's header.
type queue struct {
	parts  [][]byte
	counts []int // each frame's parts, after its gap
	bytes  int
}

func (q *queue) reset() {
	clear(q.parts)
	*q = queue{parts: q.parts[:0], counts: q.counts[:0]}
}

func (l *link) enqueueLocked(parts [][]byte) bool {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	q := &l.queue
	if l.refusing || size > MaxFrameBytes || q.bytes > 0 && q.bytes+size > queueBytes[l.class] {
		return false
	}
	q.parts = append(append(q.parts, nil), parts...)
	q.counts = append(q.counts, len(parts))
	q.bytes += size + frameOverhead
	l.rouse()
	return true
}

func (l *link) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) run() {
	idle := time.NewTimer(idleTimeout)
	defer idle.Stop()
	for l.await(l.tcp.ctx, idle) == nil {
		err := l.connect(idle)
		if errors.Is(err, errIdle) || l.tcp.ctx.Err() != nil {
			return
		}
		if errors.Is(err, errBackedOff) {
			l.tcp.doubt(l.to)
		}
		if errors.Is(err, errLapsed) || errors.Is(err, errBackedOff) {
			l.rouse()
			continue
		}
		if !l.failing {
			l.tcp.config.Log.Warn("can't reach a peer", "peer", l.to, "class", l.class, "error", err)
		}
		l.failing = true
		l.refuse(true)
		wait.For(l.tcp.ctx, redialDelay)
		l.refuse(false)
	}
}

// doubt follows a connection that was stuck while a new one could be made, as on a path that drops
// only large packets. Heartbeats would pass there and hide the fault, so they are put behind filler.
// If that sticks too, so does the next connection's, and the link is down until it can carry anything.
func (t *TCP) doubt(peer string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.links[route{peer, Control}]; l != nil {
		l.doubted = true
	}
}

// refuse drops the queue, whose frames would be stale by the time they were sent.
func (l *link) refuse(refusing bool) {
	l.tcp.mu.Lock()
	defer l.tcp.mu.Unlock()
	l.refusing = refusing
	l.queue.reset()
}

// await returns nil when there may be frames to send. With errIdle, the link has
// been forgotten, and the next Send makes a new one.
func (l *link) await(ctx context.Context, idle *time.Timer) error {
	idle.Reset(idleTimeout)
	select {
	case <-l.wake:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-idle.C:
	}
	l.tcp.mu.Lock()
	defer l.tcp.mu.Unlock()
	if l.queue.bytes > 0 {
		return nil
	}
	delete(l.tcp.links, l.route)
	return errIdle
}

// Unreachable reports whether a peer's machine neither takes connections nor refuses them. It may
// then be running beyond a partition, which a node that is only stopped or paused is not.
// It may also be until this process's first dial of it has ended.
func (t *TCP) Unreachable(peer string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[route{peer, Control}]
	return l != nil && (l.unanswered || !t.dialled[peer])
}

// OtherReleases returns, in order, the peers that were last found to speak another version of the protocol.
func (t *TCP) OtherReleases() (peers []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.links {
		if l.class == Control && l.foreign {
			peers = append(peers, l.to)
		}
	}
	slices.Sort(peers)
	return peers
}

// connect dials the peer and sends frames until that fails.
func (l *link) connect(idle *time.Timer) error {
	t := l.tcp
	raw, err := (&net.Dialer{Timeout: greetingTimeout}).DialContext(t.ctx, "tcp", l.to)
	t.mu.Lock()
	l.unanswered = err != nil && !errors.Is(err, syscall.ECONNREFUSED)
	l.foreign = l.foreign && err == nil
	t.dialled[l.to] = t.dialled[l.to] || l.class == Control
	t.mu.Unlock()
	if err != nil {
		return err
	}
	ctx, drop := t.hold(raw)
	defer drop(nil)
	config := t.tls.Load()
	c := secure(raw, l.clientTLS(config), tls.Client)
	_, err = t.greet(c, l.class)
	t.mu.Lock()
	_, l.foreign = errors.AsType[otherVersion](err)
	t.mu.Unlock()
	if err != nil {
		return err
	}
	if l.failing {
		t.config.Log.Info("reached a peer", "peer", l.to, "class", l.class)
	}
	l.failing = false
	c.bufferWrites()
	t.running.Go(func() { drop(l.watchPulse(ctx, c, raw.(*net.TCPConn))) })
	for trust := trustIn(c, config); !trust.lapsed(t.tls.Load()); {
		if err := l.flush(c); err != nil {
			drop(err)
			return context.Cause(ctx)
		}
		if err := l.await(ctx, idle); err != nil {
			return err
		}
	}
	return errLapsed
}

func (l *link) clientTLS(config *tls.Config) *tls.Config {
	config = config.Clone()
	if config != nil {
		config.ServerName, _, _ = net.SplitHostPort(l.to) // Dialing has checked it.
	}
	return config
}

// flush writes all that is queued, in one system call if the socket has room.
func (l *link) flush(c *conn) error {
	l.tcp.mu.Lock()
	l.sending, l.queue = l.queue, l.sending
	doubted := l.doubted
	l.doubted = false
	l.tcp.mu.Unlock()
	defer l.sending.reset()
	if doubted {
		if err := c.writeAll(net.Buffers{appendFrameHeader(nil, [][]byte{filler}), filler}); err != nil {
			return err
		}
	}
	l.headers = slices.Grow(l.headers[:0], frameHeaderBytes*len(l.sending.counts))
	rest := l.sending.parts
	for _, n := range l.sending.counts {
		l.headers = appendFrameHeader(l.headers, rest[1:1+n])
		rest[0] = l.headers[len(l.headers)-frameHeaderBytes:]
		rest = rest[1+n:]
	}
	if sending := l.tcp.config.Sending; sending != nil {
		sending(l.to, l.sending.bytes-len(l.sending.counts)*frameOverhead+len(l.headers))
	}
	return c.writeAll(l.sending.parts)
}

// watchPulse returns when the peer closes the connection or goes silent, or when a new
// connection would do better. TCP doubles its pause after each loss, so it may stay idle after
// an outage for as long again.
func (l *link) watchPulse(ctx context.Context, c *conn, raw *net.TCPConn) error {
	pulses, dialer := make([]byte, 16), net.Dialer{Timeout: redialDelay}
	for heard, patience := time.Now(), pulseInterval+redialDelay; ; {
		if err := c.SetReadDeadline(time.Now().Add(patience)); err != nil {
			return err
		}
		switch _, err := c.Read(pulses); {
		case err == nil:
			heard = time.Now()
		case !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(heard) >= pulseTimeout:
			return fmt.Errorf("lost the connection: %w", err)
		}
		if patience = redialDelay / 10; !backingOff(raw) {
			patience = max(time.Until(heard.Add(pulseInterval)), 0) + redialDelay
		} else if trial, err := dialer.DialContext(ctx, "tcp", l.to); err == nil && trial.Close() == nil && backingOff(raw) {
			return errBackedOff
		}
	}
}
