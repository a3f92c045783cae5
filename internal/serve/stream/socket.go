package stream

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Listen returns l with connections that the server can take over.
//
// It also makes TLS handshakes take turns on half the cores. When a node fails, its
// probes all reconnect at once, and thousands of runnable handshakes would starve the
// streams that are up, until those timed out and reconnected too.
func (s *Server) Listen(l net.Listener) net.Listener {
	return listener{l, make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), s.crowd}
}

type listener struct {
	net.Listener
	turns chan struct{}
	crowd *crowd
}

const (
	// turnWait is how long a handshake waits for its turn. Soon after, its client gives up.
	turnWait = 1500 * time.Millisecond
	// tlsHandshake is the first byte that a TLS client sends.
	tlsHandshake = 0x16
)

var errTooManyHandshakes = errors.New("too many clients are connecting at once")

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: conn.(*net.TCPConn), fd: -1, turns: l.turns, crowd: l.crowd}
	l.crowd.admit(s)
	l.crowd.files <- struct{}{}
	return s, nil
}

func socketOf(conn net.Conn) *socket {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*socket)
}

// A socket is an ordinary connection until it is detached. From then on it never
// blocks, and gives EAGAIN instead, which crypto/tls takes for a passing error.
type socket struct {
	*net.TCPConn
	fd int
	// allowance is how many more bytes it may give in this round. A short read ends that,
	// which saves the call that would find nothing.
	allowance int

	// The costly part of a handshake runs from reading the client's hello to writing
	// the answer. Past it, or without TLS, a socket is free.
	turns         chan struct{}
	greeted       bool
	hasTurn, free atomic.Bool

	crowd    *crowd
	admitted time.Time
	standing
	closed atomic.Bool
}

func (s *socket) readHello(p []byte) (int, error) {
	s.endTurn()
	n, err := s.TCPConn.Read(p)
	if n == 0 {
		return n, err
	}
	if !s.greeted && p[0] != tlsHandshake {
		s.free.Store(true)
		return n, err
	}
	s.greeted = true
	select {
	case s.turns <- struct{}{}:
		s.hasTurn.Store(true)
		return n, err
	case <-time.After(turnWait):
		return 0, errTooManyHandshakes
	}
}

func (s *socket) endTurn() {
	if s.hasTurn.Swap(false) {
		<-s.turns
	}
}

// detach moves the socket to a descriptor that Go's poller does not watch.
func (s *socket) detach() error {
	s.crowd.mu.Lock()
	defer s.crowd.mu.Unlock()
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	err = errors.Join(err, dupErr, s.TCPConn.Close())
	s.TCPConn = noConn
	return err
}

// noConn takes the place of a detached socket's connection, whose six objects the garbage
// collector would otherwise visit for each stream. Its methods do nothing.
var noConn = new(net.TCPConn)

func (s *socket) Read(p []byte) (int, error) {
	if !s.free.Load() {
		return s.readHello(p)
	}
	if s.fd < 0 {
		return s.TCPConn.Read(p)
	}
	if s.allowance <= 0 {
		return 0, syscall.EAGAIN
	}
	n, err := unix.Read(s.fd, p)
	if s.allowance -= n; n < len(p) {
		s.allowance = 0
	}
	if n == 0 && err == nil {
		err = io.EOF
	}
	return max(n, 0), err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.fd < 0 {
		s.free.Store(true)
		s.endTurn()
		return s.TCPConn.Write(p)
	}
	n, err := unix.Write(s.fd, p)
	if n < len(p) && err == nil {
		err = io.ErrShortWrite
	}
	return max(n, 0), err
}

// SetWriteDeadline lets crypto/tls say goodbye on a detached socket.
func (s *socket) SetWriteDeadline(t time.Time) error {
	if s.fd < 0 {
		return s.TCPConn.SetWriteDeadline(t)
	}
	return nil
}

// shutdown has the socket's owner find it ended, and close it. The crowd's mu must be held.
func (s *socket) shutdown() {
	if s.fd < 0 {
		_, _ = s.CloseWrite(), s.CloseRead()
	} else {
		_ = syscall.Shutdown(s.fd, syscall.SHUT_RDWR)
	}
}

func (s *socket) Close() error {
	if s.closed.Swap(true) {
		return net.ErrClosed
	}
	s.crowd.remove(s)
	defer func() { <-s.crowd.files }()
	if s.fd < 0 {
		s.endTurn()
		return s.TCPConn.Close()
	}
	return syscall.Close(s.fd)
}
