package bench

import (
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// useAllPorts lets a connection take any of the system's local ports. Otherwise Linux searches all the even
// ones first, so that each connection to a node beyond about 14,000 costs a generator fifty times the CPU.
func useAllPorts(_, _ string, socket syscall.RawConn) error {
	everyPort := uint32(math.MaxUint16<<16 | 1)
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, int(everyPort)) // Older kernels lack it.
	})
}
