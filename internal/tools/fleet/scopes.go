package fleet

import (
	"encoding/binary"
	"net/netip"

	"github.com/leasemap/leasemap/api"
)

const (
	// blockBits splits the containers' IPv4 range and their IPv6 range into 4,096 blocks each. The
	// blocks are dealt to the schedulers in turn, as machines' ranges are to clusters that share a subnet.
	blockBits     = 12
	maxSchedulers = 1000
)

var containers6 = netip.MustParsePrefix("fd4b:6573:7472::/48")

// schedulers returns how many each network has.
func (s Shape) schedulers() int { return max(1, s.Schedulers) }

func (s Shape) allSchedulers() int { return s.networks() * s.schedulers() }

// blockOf returns the number of the block that a container's address is in.
func blockOf(a netip.Addr) int {
	before := 1
	if a.Is6() {
		before = containers6.Bits() / 8
	}
	return int(binary.BigEndian.Uint16(a.AsSlice()[before:]) >> (16 - blockBits))
}

// blockIn returns the nth block of a range whose length is whole bytes.
func blockIn(whole netip.Prefix, n int) netip.Prefix {
	first := whole.Addr().AsSlice()
	binary.BigEndian.PutUint16(first[whole.Bits()/8:], uint16(n<<(16-blockBits)))
	a, _ := netip.AddrFromSlice(first)
	return netip.PrefixFrom(a, whole.Bits()+blockBits)
}

// leases reports whether a tenure's address is the scheduler's. A service's containers are spread
// over all schedulers, so one of n has an end of about 2/n of the flows.
func (s *scheduler) leases(r *ring, tenure int64) bool {
	w := s.world
	return w.shape.schedulers() == 1 || blockOf(w.netip(w.containerAddress(s.network, r.address(tenure))))%w.shape.schedulers() == s.share
}

// leasesCanary reports whether a canary's address is the scheduler's. In a fleet with regions it lies among a cell's containers.
func (s *scheduler) leasesCanary(a netip.Addr) bool {
	if shape := &s.world.shape; shape.Regional {
		return shape.rangeOf(s.network).prefix(8).Contains(a) && blockOf(a)%shape.schedulers() == s.share
	}
	return s.number == 0
}

// leaseScope returns all that the scheduler may lease.
func (s *scheduler) leaseScope() (scope api.LeaseScope) {
	w := s.world
	wholes := []netip.Prefix{w.shape.rangeOf(s.network).prefix(8)}
	if w.shape.IPv6 > 0 {
		wholes = append(wholes, containers6)
	}
	for _, whole := range wholes {
		if w.shape.schedulers() == 1 {
			scope.Prefixes = append(scope.Prefixes, whole)
			continue
		}
		for n := s.share; n < 1<<blockBits; n += w.shape.schedulers() {
			scope.Prefixes = append(scope.Prefixes, blockIn(whole, n))
		}
	}
	for _, e := range s.rangeLeases(s.began()) {
		scope.Ranges = append(scope.Ranges, e.Prefix)
	}
	if s.number > 0 || w.shape.Regional {
		return scope
	}
	// The canaries and the new services. Their IPv6 addresses are anywhere among the containers'.
	scope.Prefixes = append(scope.Prefixes, canaryRange.prefix(8))
	if w.shape.IPv6 > 0 && w.shape.schedulers() > 1 {
		scope.Prefixes = append(scope.Prefixes, containers6)
	}
	return scope
}
