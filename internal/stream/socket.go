package stream

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Listen returns l with connections that a Server can take over.
func Listen(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socket{TCPConn: conn.(*net.TCPConn), fd: -1}, nil
}

// A socket is an ordinary connection until it is detached. From then on it never
// blocks, and gives EAGAIN instead, which crypto/tls takes for a passing error.
type socket struct {
	*net.TCPConn
	fd int
}

// detach moves the socket to a descriptor that Go's poller does not watch.
func (s *socket) detach() error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return errors.Join(err, dupErr, s.TCPConn.Close())
}

func (s *socket) Read(p []byte) (int, error) {
	if s.fd < 0 {
		return s.TCPConn.Read(p)
	}
	n, err := unix.Read(s.fd, p)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return max(n, 0), err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.fd < 0 {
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

func (s *socket) Close() error {
	if s.fd < 0 {
		return s.TCPConn.Close()
	}
	return syscall.Close(s.fd)
}
