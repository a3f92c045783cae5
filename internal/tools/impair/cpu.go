package impair

import (
	"syscall"
	"time"
)

// cpuPeriod is the one by which Linux enforces a container's CPU limit.
const cpuPeriod = 100 * time.Millisecond

// Starve lets a process run for only so many percent of each period, until end is called. Unlike a
// quota, that slows it as much under a light load as under a heavy one.
func Starve(pid, percent int) (end func() error, err error) {
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return nil, err
	}
	share := cpuPeriod * time.Duration(percent) / 100
	ending, ended := make(chan struct{}), make(chan error)
	go func() {
		var err error
		for err == nil {
			select {
			case <-ending:
				ended <- syscall.Kill(pid, syscall.SIGCONT)
				return
			case <-time.After(cpuPeriod - share):
			}
			_ = syscall.Kill(pid, syscall.SIGCONT) // If this fails, so does the next.
			time.Sleep(share)
			err = syscall.Kill(pid, syscall.SIGSTOP)
		}
		ended <- err
	}()
	return func() error {
		close(ending)
		return <-ended
	}, nil
}
