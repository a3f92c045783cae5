//go:build !linux

package stream

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxReady is the number of ready streams at which the next round starts at once.
const maxReady = 512

// A poller says which sockets can be read. Only add is safe during a wait. This one
// goes through every socket in each round, which suits a small fleet.
type poller struct {
	mu  sync.Mutex
	fds []unix.PollFd
}

func newPoller() (*poller, error) { return new(poller), nil }

func (p *poller) add(fd int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fds = append(p.fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (p *poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fds = slices.DeleteFunc(p.fds, func(f unix.PollFd) bool { return int(f.Fd) == fd })
}

func (p *poller) wait(timeout time.Duration) (ready []int) {
	p.mu.Lock()
	fds := slices.Clone(p.fds)
	p.mu.Unlock()
	_, _ = unix.Poll(fds, int(timeout.Milliseconds())) // Only a signal can make it fail.
	for _, f := range fds {
		if f.Revents != 0 {
			ready = append(ready, int(f.Fd))
		}
	}
	return ready
}

func (p *poller) close() {}
