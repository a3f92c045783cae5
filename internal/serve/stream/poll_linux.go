package stream

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxReady is the most streams in one round.
const maxReady = 512

// A poller says which sockets can be read. Only add is safe during a wait.
type poller struct {
	fd     int
	events [maxReady]unix.EpollEvent
	ready  []int
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{fd: fd}, err
}

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (p *poller) wait(timeout time.Duration) []int {
	n, _ := unix.EpollWait(p.fd, p.events[:], int(timeout.Milliseconds())) // Only a signal can make it fail.
	p.ready = p.ready[:0]
	for _, e := range p.events[:max(n, 0)] {
		p.ready = append(p.ready, int(e.Fd))
	}
	return p.ready
}

func (p *poller) close() { _ = unix.Close(p.fd) }
