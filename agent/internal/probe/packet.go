package probe

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"time"
)

// The numbers of IP protocols.
const (
	protoICMP   = 1
	protoTCP    = 6
	protoUDP    = 17
	protoICMPv6 = 58
	protoSCTP   = 132
)

// maxDoubt is how uncertain a packet's time may be. The kernel stamps only the packets
// that it receives, and one that waited longer may fall in another tenant's lease.
const maxDoubt = time.Second

// DNS's port, the length of its header, and the bit in the header's third byte which marks a response.
const dnsPort, dnsHeaderBytes, dnsResponse = 53, 12, 0x80

// fragmentHeader is the number of IPv6's.
const fragmentHeader = 44

// TCP's flags.
const (
	flagFIN = 0x01
	flagSYN = 0x02
	flagRST = 0x04
	flagACK = 0x10
)

// The ICMP types that say that a destination can't be reached, and the one code among
// them that only asks for smaller packets.
const (
	icmpUnreachable   = 3
	icmpv6Unreachable = 1
	icmpTooBig        = 4
)

// The other ICMP types that say that a packet was discarded: its time was exceeded, or a parameter was wrong.
const (
	icmpExceeded, icmpMalformed     = 11, 12
	icmpv6Exceeded, icmpv6Malformed = 3, 4
)

// A kind says which rule copied a packet. It is the rule's log prefix.
type kind string

const (
	// opening is a SYN before NAT. translated is that packet after the NAT of destinations, or a sampled datagram that this NAT has changed.
	opening    kind = "opening"
	translated kind = "translated"
	// exited is that SYN once the firewall has let it through, after the NAT of sources.
	exited kind = "exited"
	// answer is a reset, an ICMP error or a SYN-ACK that the firewall has let through, between the
	// connection's real ends. Or it is a DNS server's answer, as its client gets it.
	answer kind = "answer"
	// confirmed is the opener's first ACK, between the real ends.
	confirmed kind = "confirmed"
	// sample is one other packet from each end in each sweep, and every DNS query. A datagram is copied
	// before NAT, and a TCP segment as it leaves: after the firewall and all NAT.
	sample kind = "sample"
	// passed is a datagram that the firewall has let through, between its real ends.
	passed kind = "passed"
	// passedQuery is such a datagram from loopback that was sent as a DNS query, whatever its port is now.
	passedQuery kind = "passed-query"
	// solicited is a question on a bridge for an address's hardware address, and advertised is an answer to one.
	solicited  kind = "solicited"
	advertised kind = "advertised"
	// tick is a received segment, at most one in each tickEvery, which is copied only for the kernel's stamp.
	tick kind = "tick"
)

// ends are a packet's protocol and addresses.
type ends struct {
	protocol uint8
	src, dst netip.AddrPort
}

func (e ends) reversed() ends { return ends{e.protocol, e.dst, e.src} }

// A packet is the headers that the kernel copied.
type packet struct {
	kind kind
	// at is when the packet passed, to within maxDoubt. If vague, it may be much later.
	at    time.Time
	vague bool
	// after is a time before which every packet has been read.
	after time.Time
	// ticked says that, if this machine received it, it did so within tickEvery of after.
	ticked bool
	// link is the index of the link that it came in on, or 0 if this machine sent it.
	link uint32
	// outLink is the one that it leaves on, if that has been chosen.
	outLink uint32
	// These are the hardware addresses that its frame had as it came in, or zero.
	sentTo, sentFrom [6]byte

	// For an ICMP error, unreachable is true, and the rest is the packet that it is about.
	// fromCallee says that the error comes from that packet's destination.
	unreachable, fromCallee bool
	ends
	seq, ack uint32
	flags    uint8
	// data is how many bytes follow the TCP header.
	data uint32
	// A datagram keeps its fingerprint through NAT. query says that it is a DNS query.
	fingerprint uint32
	query       bool
	// id is what its id would be as a DNS message, with a higher bit set. It is 0 if it is too short for one.
	id uint32
	// wrapper says that it has the usual port and the header of a VXLAN or Geneve tunnel.
	wrapper bool
}

// parse reads the start of an IP packet, and reports whether it is one that counts.
func (p *packet) parse(b []byte) bool {
	protocol, src, dst, rest, length := parseIP(b)
	if len(rest) < 8 {
		return false
	}
	switch protocol {
	case protoICMP, protoICMPv6:
		if p.unreachable || protocol == protoICMP && rest[1] == icmpTooBig {
			return false
		}
		p.unreachable = true
		counts := p.parse(rest[8:])
		p.fromCallee = src == p.dst.Addr()
		return counts
	case protoTCP:
		p.seq = binary.BigEndian.Uint32(rest[4:])
		if len(rest) >= 14 { // An ICMP error may hold only the first 8 bytes.
			p.ack, p.flags = binary.BigEndian.Uint32(rest[8:]), rest[13]
			p.data = uint32(max(0, length-int(rest[12]>>4)*4))
		}
	case protoUDP:
		body := rest[8:]
		p.query = binary.BigEndian.Uint16(rest[2:]) == dnsPort && len(body) >= dnsHeaderBytes && body[2]&dnsResponse == 0
		if len(body) >= dnsHeaderBytes {
			p.id = 1<<16 | uint32(binary.BigEndian.Uint16(body))
		}
		p.fingerprint = crc32.Update(uint32(length)^serial(b)<<12, crc32.IEEETable, body)
		p.wrapper = isWrapper(binary.BigEndian.Uint16(rest[2:]), body)
	case protoSCTP:
		p.fingerprint = uint32(length)
	default:
		return false
	}
	p.ends = ends{protocol, netip.AddrPortFrom(src, binary.BigEndian.Uint16(rest)), netip.AddrPortFrom(dst, binary.BigEndian.Uint16(rest[2:]))}
	return true
}

// serial tells apart most datagrams that have the same bytes. It is IPv4's id, or IPv6's flow label.
func serial(ip []byte) uint32 {
	if ip[0]>>4 == 4 {
		return uint32(binary.BigEndian.Uint16(ip[4:]))
	}
	return binary.BigEndian.Uint32(ip) & 0xfffff
}

func isWrapper(port uint16, body []byte) bool {
	const (
		vxlanPort, linuxVXLANPort, genevePort = 4789, 8472, 6081
		headerBytes, hasNetworkID, ethernet   = 8 + 14, 0x08, 0x6558
	)
	switch {
	case len(body) < headerBytes:
		return false
	case port == vxlanPort, port == linuxVXLANPort:
		return body[0]&hasNetworkID != 0 && body[7] == 0
	}
	return port == genevePort && binary.BigEndian.Uint16(body[2:]) == ethernet
}

// parseIP returns what follows the IP headers, and the length that it had before the
// kernel cut it short. That is empty if the headers themselves were cut, and for any fragment but the first.
func parseIP(b []byte) (protocol uint8, src, dst netip.Addr, rest []byte, length int) {
	var size int
	switch {
	case len(b) >= 20 && b[0]>>4 == 4:
		protocol, size, length = b[9], int(b[0]&0x0f)*4, int(binary.BigEndian.Uint16(b[2:]))
		src, dst = netip.AddrFrom4([4]byte(b[12:])), netip.AddrFrom4([4]byte(b[16:]))
		if binary.BigEndian.Uint16(b[6:])&0x1fff != 0 {
			return 0, src, dst, nil, 0
		}
	case len(b) >= 40 && b[0]>>4 == 6:
		const hopByHop, routing, destinationOptions = 0, 43, 60
		protocol, size, length = b[6], 40, 40+int(binary.BigEndian.Uint16(b[4:]))
		src, dst = netip.AddrFrom16([16]byte(b[8:])), netip.AddrFrom16([16]byte(b[24:]))
		for (protocol == hopByHop || protocol == routing || protocol == destinationOptions) && size+2 <= len(b) {
			protocol, size = b[size], size+8+int(b[size+1])*8
		}
		if protocol == fragmentHeader && size+8 <= len(b) && binary.BigEndian.Uint16(b[size+2:])>>3 == 0 {
			protocol, size = b[size], size+8
		}
	default:
		return 0, src, dst, nil, 0
	}
	return protocol, src, dst, b[min(size, len(b)):], length - size
}
