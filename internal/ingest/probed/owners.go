package probed

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

type netRange struct {
	network string
	prefix  netip.Prefix
}

func rangeOf(m wire.Machine, r wire.MachineRange) netRange {
	if r.Local {
		return netRange{m.Network(), r.Prefix}
	}
	return netRange{prefix: r.Prefix}
}

// byOwnAddress returns the machines that may have each address. Several can, as with anycast.
func byOwnAddress(probes []Probe) map[netRange][]*Probe {
	// silent has the addresses of the probes that don't speak, and whether each is now routed to a guest.
	owners, silent := make(map[netRange][]*Probe, len(probes)), map[netRange]bool{}
	for i := range probes {
		p := &probes[i]
		for r := range p.Machine.Ranges() {
			if !r.Own {
				continue
			}
			at := rangeOf(p.Machine, r)
			if owners[at] = append(owners[at], p); !p.speaks() {
				silent[at] = false
			}
		}
	}
	ascending := slices.SortedFunc(maps.Keys(silent), netRange.compare)
	for i := 0; i < len(probes) && len(silent) > 0; i++ {
		for r := range probes[i].Machine.Ranges() {
			if !r.Own && !r.Passing && probes[i].speaks() {
				for _, at := range rangeOf(probes[i].Machine, r).among(ascending) {
					silent[at] = true
				}
			}
		}
	}
	for at, isGuest := range silent {
		owners[at] = withoutFormer(owners[at], isGuest)
	}
	return owners
}

func (p *Probe) speaks() bool { return !p.Stopped && !p.Quiet }

func (r netRange) compare(o netRange) int {
	return cmp.Or(cmp.Compare(r.network, o.network), r.prefix.Addr().Compare(o.prefix.Addr()))
}

// among returns the addresses that r holds.
func (r netRange) among(ascending []netRange) []netRange {
	first, _ := slices.BinarySearchFunc(ascending, r, netRange.compare)
	end := first
	for end < len(ascending) && ascending[end].network == r.network && r.prefix.Contains(ascending[end].prefix.Addr()) {
		end++
	}
	return ascending[first:end]
}

// withoutFormer leaves out the machines that have lost an address, which may now be a guest's.
// One whose probe is only quiet keeps it against another machine, since nothing tells its replacement from one that shares the address.
func withoutFormer(owners []*Probe, isGuest bool) []*Probe {
	last := owners[0]
	var running *Probe
	for _, p := range owners {
		if p.Reached > last.Reached {
			last = p
		}
		if !p.Stopped {
			running = p
		}
	}
	return slices.DeleteFunc(owners, func(p *Probe) bool {
		if p.Stopped {
			return isGuest || running != nil || p != last
		}
		return p.Quiet && isGuest
	})
}
