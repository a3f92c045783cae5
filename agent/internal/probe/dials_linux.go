package probe

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// Control is for a net.Dialer. It has the kernel pick the port before the SYN is sent.
// If there is none to spare the dial goes on, unremembered.
func (o *OwnDials) Control(network, address string, conn syscall.RawConn) error {
	to, _ := netip.ParseAddrPort(address)
	return conn.Control(func(fd uintptr) {
		var anyPort unix.Sockaddr = &unix.SockaddrInet4{}
		if network == "tcp6" {
			anyPort = &unix.SockaddrInet6{}
		}
		if unix.Bind(int(fd), anyPort) != nil {
			return
		}
		switch bound, _ := unix.Getsockname(int(fd)); bound := bound.(type) {
		case *unix.SockaddrInet4:
			o.add(ownDial{uint16(bound.Port), to})
		case *unix.SockaddrInet6:
			o.add(ownDial{uint16(bound.Port), to})
		}
	})
}
