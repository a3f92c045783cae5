package mesh

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// backingOff reports whether TCP has sent the same bytes again and again without an answer.
func backingOff(c syscall.Conn) (yes bool) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			yes = err == nil && info.Retransmits > 1
		})
	}
	return yes
}
