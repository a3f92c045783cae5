package mesh

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
)

func (t *TCP) accept(listener net.Listener) {
	for {
		raw, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // Perhaps out of file descriptors, for now.
			t.complain(listener.Addr(), err)
			if !wait.For(t.ctx, redialDelay) {
				return
			}
		case t.inbound.Load() >= maxInbound:
			t.complain(raw.RemoteAddr(), errors.New("too many peer connections"))
			raw.Close()
		default:
			t.inbound.Add(1)
			t.running.Go(func() {
				defer t.inbound.Add(-1)
				t.complain(raw.RemoteAddr(), t.serve(raw))
			})
		}
	}
}

// serve passes a connection's frames to the receiver, until it fails.
func (t *TCP) serve(raw net.Conn) error {
	ctx, drop := t.hold(raw)
	defer drop(nil)
	config := t.tls.Load()
	c := secure(raw, config, tls.Server)
	peer, err := t.greet(c, Control)
	if err != nil {
		return err
	}
	trust := trustIn(c, config)
	if trust.chain != nil {
		t.mu.Lock()
		t.chains[peer.addr] = trust.chain
		t.mu.Unlock()
	}
	frames := frameReader{r: c.bufferReads(), spares: t.spares}
	t.running.Go(func() {
		// All connections pulse at the same instant, so an idle process wakes once for them.
		for wait.Until(ctx, time.Now().Truncate(pulseInterval).Add(pulseInterval)) {
			if err := trust.renew(t.tls.Load()); err != nil {
				t.complain(raw.RemoteAddr(), err)
				drop(err)
			} else if _, err := c.Write([]byte{0}); err != nil {
				drop(err)
			}
		}
	})
	for {
		frame, err := frames.next()
		if err != nil {
			return err
		}
		if r := t.receiver.Load(); r != nil && !bytes.Equal(frame, filler) {
			(*r)(peer.addr, peer.class, frame)
		}
	}
}

// complain logs why a connection ended, unless that is ordinary or too frequent.
func (t *TCP) complain(from net.Addr, err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || t.ctx.Err() != nil {
		return
	}
	now, last := time.Now().UnixNano(), t.complaint.Load()
	if time.Duration(now-last).Abs() > complaintInterval && t.complaint.CompareAndSwap(last, now) {
		t.config.Log.Warn("dropped a connection to the peer port", "from", from.String(), "error", err)
	}
}
