package platform

import (
	"math"

	"golang.org/x/sys/unix"
)

const (
	// neededFiles is how many open files a node keeps for its own work, unless that is over half of all.
	neededFiles = 1024
	// One in spareShare of the others is spare, up to maxSpareFiles. That many hold the
	// windows of a lease outage of nearly four hours.
	spareShare    = 8
	maxSpareFiles = 8192
)

// shareFiles divides what the process's own work leaves of its limit on open files.
func shareFiles() (spare, clients int) {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	n := int(min(limit.Cur, math.MaxInt32))
	n -= min(neededFiles, n/2)
	spare = min(n/spareShare, maxSpareFiles)
	return spare, n - spare
}

// ClientFiles is how many connections from clients may be open at once.
func ClientFiles() int {
	_, clients := shareFiles()
	return clients
}

// SpareFiles follows the process's limit on open files.
func (m *Machine) SpareFiles() int {
	spare, _ := shareFiles()
	return spare
}
