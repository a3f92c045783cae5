package mesh

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// greetingTimeout covers connecting, TLS and the hellos: four round trips.
	greetingTimeout = 3 * time.Second
	// redialDelay is how long frames are refused after a connection fails.
	redialDelay = 100 * time.Millisecond
	// The accepting end sends a byte every pulseInterval. A dialer that hears none
	// for pulseTimeout gives the connection up, long before TCP would.
	pulseInterval = time.Second
	pulseTimeout  = 3 * time.Second
	// idleTimeout ends an unused link, such as one to a node that has left.
	idleTimeout = time.Minute
	// maxInbound allows three connections from each of over 300 peers. Further
	// ones are closed at once.
	maxInbound = 1024
	// complaintInterval spaces out the log lines about refused connections.
	complaintInterval = 10 * time.Second
)

// Config configures a TCP network.
type Config struct {
	// Addr is where peers reach this node. The default is the listener's address.
	Addr string
	// TLS, if set, is used both to dial and to accept. It should require and verify
	// client certificates, or anyone can connect. SetTLS replaces it.
	TLS *tls.Config
	// Log is told when connections fail and recover. Nil discards.
	Log *slog.Logger
	// Sending, unless nil, is told the size of the frames in each write to a peer, with their headers.
	Sending func(to string, bytes int)
}

// TCP is the real Network. Frames go one way on each connection: a node dials a
// peer, once for each class, when it first has something to send.
type TCP struct {
	config    Config
	tls       atomic.Pointer[tls.Config]
	ctx       context.Context // ends every goroutine and connection
	cancel    context.CancelFunc
	running   sync.WaitGroup
	receiver  atomic.Pointer[Receiver]
	inbound   atomic.Int32
	spares    *spares
	complaint atomic.Int64 // when the last was logged, in Unix nanoseconds

	mu    sync.Mutex // also guards each link's queue
	links map[route]*link
	// dialled has the peers to which some dial for a Control link has ended, well or badly.
	dialled map[string]bool
	// chains has the certificates that each peer last connected with.
	chains map[string][]*x509.Certificate
}

// NewTCP accepts peers on listener, which Close closes.
func NewTCP(listener net.Listener, config Config) *TCP {
	if config.Addr == "" {
		config.Addr = listener.Addr().String()
	}
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	t := &TCP{config: config, spares: new(spares), links: map[route]*link{}, chains: map[string][]*x509.Certificate{}}
	t.dialled = map[string]bool{}
	t.tls.Store(config.TLS)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.running.Go(func() { t.accept(listener) })
	t.running.Go(func() {
		<-t.ctx.Done()
		listener.Close()
	})
	return t
}

// Addr implements Network.
func (t *TCP) Addr() string { return t.config.Addr }

// Receive implements Network.
func (t *TCP) Receive(r Receiver) { t.receiver.Store(&r) }

// Send implements Network.
func (t *TCP) Send(to string, class Class, parts ...[]byte) bool {
	if class >= classes {
		panic(fmt.Sprintf("BUG: sent a frame of class %d", class))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	l := t.links[route{to, class}]
	if l == nil {
		l = &link{tcp: t, route: route{to, class}, wake: make(chan struct{}, 1)}
		t.links[l.route] = l
		t.running.Go(l.run)
	}
	return l.enqueueLocked(parts)
}

// Close implements Network. Once it returns, the receiver is not running.
func (t *TCP) Close() error {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.running.Wait()
	return nil
}

// greet sends this node's hello and reads the other's, by a deadline. Neither end
// waits to send its own, so both learn why a connection is refused.
func (t *TCP) greet(c *conn, class Class) (hello, error) {
	if len(t.config.Addr) > maxAddrBytes {
		return hello{}, fmt.Errorf("this node's peer address is over %d bytes long", maxAddrBytes)
	}
	if err := c.SetDeadline(time.Now().Add(greetingTimeout)); err != nil {
		return hello{}, err
	}
	if _, err := c.Write(hello{class, t.config.Addr}.encode()); err != nil {
		return hello{}, err
	}
	theirs, err := readHello(c)
	if err != nil {
		return hello{}, err
	}
	return theirs, c.SetDeadline(time.Time{})
}

// hold returns a context whose end closes raw, which interrupts reads and writes.
func (t *TCP) hold(raw net.Conn) (context.Context, context.CancelCauseFunc) {
	ctx, drop := context.WithCancelCause(t.ctx)
	t.running.Go(func() {
		<-ctx.Done()
		raw.Close()
	})
	return ctx, drop
}
