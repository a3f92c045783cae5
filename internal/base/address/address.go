// Package address defines what a lease is on and what one end of a flow is: an IP or
// a range of them, in a network.
package address

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"
)

// A Network stands for a network's name. The lease table assigns them in log order,
// so they are the same on every node.
type Network uint16

const (
	// Shared is the network of every address that no request calls local.
	Shared Network = 0
	// Unleased stands for any name that no lease has used yet. Nothing in it has an owner.
	Unleased Network = math.MaxUint16
	// MaxNetworks is how many named networks a cluster holds.
	MaxNetworks = int(Unleased) - 1
)

// An IP is an IPv6 or IPv4-mapped address, most significant word first. A wire.Addr
// converts to it.
type IP [4]uint32

// IPFrom converts a.
func IPFrom(a netip.Addr) IP {
	b, be := a.As16(), binary.BigEndian
	return IP{be.Uint32(b[:]), be.Uint32(b[4:]), be.Uint32(b[8:]), be.Uint32(b[12:])}
}

// Is4 reports whether ip is an IPv4 address.
func (ip IP) Is4() bool { return ip[0]|ip[1]|(ip[2]^0xffff) == 0 }

// Append appends ip's 16 bytes, in network order.
func (ip IP) Append(dst []byte) []byte {
	for _, word := range ip {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return dst
}

// Netip converts ip. An IPv4-mapped address becomes its IPv4 address.
func (ip IP) Netip() netip.Addr {
	if ip.Is4() {
		var b [4]byte
		binary.BigEndian.PutUint32(b[:], ip[3])
		return netip.AddrFrom4(b)
	}
	var b [16]byte
	ip.Append(b[:0])
	return netip.AddrFrom16(b)
}

// An Address is one IP, or a range of them, in a network. It is comparable, and has
// no pointer and no padding.
type Address struct {
	// IP is the first of the range.
	IP      IP
	Network Network
	// HostBits is how many of IP's last bits vary within the range. It is 0 for one
	// IP, 8 for an IPv4 /24, and 64 for an IPv6 /64.
	HostBits uint16
}

// From returns one IP of a network.
func From(n Network, a netip.Addr) Address { return Address{IP: IPFrom(a), Network: n} }

// FromPrefix returns a range of a network. A /32 or /128 is the IP itself, and an
// IPv4-mapped prefix is its IPv4 prefix.
func FromPrefix(n Network, p netip.Prefix) Address {
	return From(n, p.Addr()).Widen(p.Addr().BitLen() - p.Bits())
}

// IsRange reports whether a is more than one IP.
func (a Address) IsRange() bool { return a.HostBits != 0 }

// MaxHostBits is the HostBits of the widest range that covers a. No IPv6 range, not
// even ::/0, covers an IPv4 address.
func (a Address) MaxHostBits() int {
	if a.IP.Is4() {
		return 32
	}
	return 128
}

// Widen returns the range with that many host bits around a's first IP. It covers a
// if hostBits is from a.HostBits to a.MaxHostBits().
func (a Address) Widen(hostBits int) Address {
	a.HostBits = uint16(hostBits)
	for i := len(a.IP) - 1; i >= 0 && hostBits > 0; i, hostBits = i-1, hostBits-32 {
		a.IP[i] &= math.MaxUint32 << hostBits
	}
	return a
}

// Covers reports whether all of b is in a.
func (a Address) Covers(b Address) bool {
	return b.HostBits <= a.HostBits && int(a.HostBits) <= b.MaxHostBits() && b.Widen(int(a.HostBits)) == a
}

// Prefix returns a without its network. One IP is a /32 or a /128.
func (a Address) Prefix() netip.Prefix {
	return netip.PrefixFrom(a.IP.Netip(), a.MaxHostBits()-int(a.HostBits))
}

// Compare puts single IPs first and then ever wider ranges, each by IP and then by
// network. The lease archive's files are in this order.
func (a Address) Compare(b Address) int {
	if a == b {
		return 0
	}
	return cmp.Or(cmp.Compare(a.HostBits, b.HostBits), slices.Compare(a.IP[:], b.IP[:]), cmp.Compare(a.Network, b.Network))
}

// String is for logs and tests: it gives the network's number, not its name.
func (a Address) String() string { return fmt.Sprintf("%s in network %d", a.Prefix(), a.Network) }
