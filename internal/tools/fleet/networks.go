package fleet

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	// rangesPerService gives 10,000 ranges to 500 services.
	rangesPerService = 20
	// maxRanges leaves half of the outside's /24s to the internet.
	maxRanges = 1 << 15
	internet  = "internet"
)

func (s Shape) networks() int {
	if s.Regional {
		return cells
	}
	return max(1, s.Networks)
}

// perNetwork returns the shape of one network. Each runs every service on its share of the
// containers, at the same addresses as the others but in another order. So a flow that is
// looked up in the wrong network gets a wrong owner.
func (s Shape) perNetwork() Shape {
	n := s.networks()
	s.Containers, s.Redeploy.Containers, s.ChurnEvery = s.Containers/n, s.Redeploy.Containers/n, s.ChurnEvery*time.Duration(n)
	s.Jobs = slices.Clone(s.Jobs)
	for i := range s.Jobs {
		s.Jobs[i].Containers /= n
	}
	return s
}

// scope returns the scope of a network's requests.
func (w *World) scope(network int) api.Scope {
	if w.shape.Networks == 0 {
		return api.Scope{}
	}
	return api.Scope{Network: fmt.Sprint("cluster-", network), Local: []netip.Prefix{w.prefix(containerRange.first(), 8)}}
}

// containerAddress returns the address that has the number n in a network's rings.
func (w *World) containerAddress(network int, n uint32) address {
	n += uint32(network) * w.networkStride
	if n >= w.addresses {
		n -= w.addresses
	}
	return w.address(w.shape.rangeOf(network), n)
}

// addOutsiders adds the services that own ranges, and last the internet, which owns the
// rest of the outside.
func (w *World) addOutsiders() {
	w.firstOutsider = serviceID(len(w.services))
	if w.shape.Ranges == 0 {
		return
	}
	outsider := w.services[outside]
	for i := range w.shape.Ranges / rangesPerService {
		outsider.name = fmt.Sprintf("api-%d.example", i)
		w.services = append(w.services, outsider)
	}
	outsider.name = internet
	w.services = append(w.services, outsider)
}

// outsideRangeAt returns the nth range of the outside. Each is in a /24 of its own.
func outsideRangeAt(n uint32) (first address, bits int) {
	return outsideRange.first() | address(uint16(n*40503))<<8, 24 + int(n%5)
}

// outsiderAddress returns one of an outsider's addresses, of which few come twice.
func (w *World) outsiderAddress(id serviceID, luck uint64) address {
	n := uint32(id-w.firstOutsider)*rangesPerService + below(uint32(luck), rangesPerService)
	if int(id) == len(w.services)-1 {
		n = maxRanges + below(uint32(luck), maxRanges)
	}
	first, bits := outsideRangeAt(n)
	return first | address(luck>>32)&(1<<(32-bits)-1)
}

// rangeLeases returns the ranges that the scheduler leases as it begins.
func (s *scheduler) rangeLeases(at time.Time) (events []api.Event) {
	w := s.world
	lease := func(first address, bits int, service string) {
		p := w.prefix(first, bits)
		events = append(events, api.Event{Kind: api.Acquire, Time: at.UTC(), Prefix: p, Workload: p.String(), Service: service})
	}
	if w.shape.Networks > 0 && s.share == 0 {
		lease(containerRange.first(), 8, api.Unattributed)
	}
	if s.number != 0 || w.shape.Ranges == 0 {
		return events
	}
	lease(outsideRange.first(), 8, internet)
	for n := range uint32(w.shape.Ranges / rangesPerService * rangesPerService) {
		first, bits := outsideRangeAt(n)
		lease(first, bits, w.services[w.firstOutsider+serviceID(n/rangesPerService)].name)
	}
	return events
}

func (w *World) prefix(first address, bits int) netip.Prefix {
	return netip.PrefixFrom(w.netip(first), bits)
}
