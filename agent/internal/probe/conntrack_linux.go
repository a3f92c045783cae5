package probe

import (
	"encoding/binary"
	"net/netip"

	"github.com/mdlayher/netlink"
	"github.com/ti-mo/netfilter"
	"golang.org/x/sys/unix"
)

// From the kernel's nfnetlink_conntrack.h and nf_conntrack_tcp.h.
const (
	ctMessageGet = 1

	ctTupleOriginal = 1
	ctTupleReply    = 2
	ctProtocolInfo  = 4

	ctTupleIP       = 1
	ctTupleProtocol = 2
	// A source's attribute is followed by the destination's.
	ctIPv4Source = 1
	ctIPv6Source = 3
	ctProtocol   = 1
	ctSourcePort = 2

	ctInfoTCP       = 1
	ctOriginalFlags = 4
	tcpWindowScale  = 0x01
	tcpBeLiberal    = 0x08
)

// A tracker asks conntrack about one connection at a time, so the size of its table
// costs the probe nothing. Asking does not turn conntrack on. It is not safe for concurrent use.
type tracker struct {
	socket int
	buffer []byte
}

func openTracker() (*tracker, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_NETFILTER)
	return &tracker{socket, make([]byte, 1<<13)}, err
}

func (t *tracker) close() error { return unix.Close(t.socket) }

// lookUp is a lookup. The kernel answers within the write, with one message, but marks
// that as a part of several. So the libraries would wait for more.
func (t *tracker) lookUp(e ends) (entry, bool) {
	request, err := getRequest(e)
	if err != nil {
		return entry{}, false
	}
	if _, err := unix.Write(t.socket, request); err != nil {
		return entry{}, false
	}
	const headerBytes = unix.SizeofNlMsghdr + netfilterHeaderBytes
	n, err := unix.Read(t.socket, t.buffer)
	if err != nil || n < headerBytes || binary.NativeEndian.Uint16(t.buffer[4:]) == unix.NLMSG_ERROR {
		return entry{}, false
	}
	found := t.buffer[headerBytes:n]
	original, reply := tupleEnds(attribute(found, ctTupleOriginal)), tupleEnds(attribute(found, ctTupleReply))
	if original != e && reply != e {
		return entry{}, false
	}
	// The kernel is liberal with a connection that it joins midway, and knows no window scale.
	flags := attribute(found, ctProtocolInfo, ctInfoTCP, ctOriginalFlags)
	midway := len(flags) > 0 && flags[0]&(tcpBeLiberal|tcpWindowScale) == tcpBeLiberal
	return entry{original, reply, !midway}, true
}

func getRequest(e ends) ([]byte, error) {
	family, source := netfilter.ProtoIPv4, uint16(ctIPv4Source)
	if e.src.Addr().Is6() {
		family, source = netfilter.ProtoIPv6, ctIPv6Source
	}
	m, err := netfilter.MarshalNetlink(
		netfilter.Header{SubsystemID: netfilter.NFSubsysCTNetlink, MessageType: ctMessageGet, Family: family, Flags: netlink.Request},
		[]netfilter.Attribute{{Type: ctTupleOriginal, Nested: true, Children: []netfilter.Attribute{
			{Type: ctTupleIP, Nested: true, Children: []netfilter.Attribute{
				{Type: source, Data: e.src.Addr().AsSlice()},
				{Type: source + 1, Data: e.dst.Addr().AsSlice()},
			}},
			{Type: ctTupleProtocol, Nested: true, Children: []netfilter.Attribute{
				{Type: ctProtocol, Data: []byte{e.protocol}},
				{Type: ctSourcePort, Data: netfilter.Uint16Bytes(e.src.Port())},
				{Type: ctSourcePort + 1, Data: netfilter.Uint16Bytes(e.dst.Port())},
			}},
		}}})
	if err != nil {
		return nil, err
	}
	m.Header.Length = uint32(unix.SizeofNlMsghdr + len(m.Data))
	return m.MarshalBinary()
}

func tupleEnds(tuple []byte) ends {
	ips, protocol := attribute(tuple, ctTupleIP), attribute(tuple, ctTupleProtocol)
	end := func(i uint16) netip.AddrPort {
		ip, found := netip.AddrFromSlice(attribute(ips, ctIPv4Source+i))
		if !found {
			ip, _ = netip.AddrFromSlice(attribute(ips, ctIPv6Source+i))
		}
		return netip.AddrPortFrom(ip, uint16(number(attribute(protocol, ctSourcePort+i))))
	}
	return ends{uint8(number(attribute(protocol, ctProtocol))), end(0), end(1)}
}
