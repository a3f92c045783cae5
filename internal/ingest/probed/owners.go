package probed

import (
	"net/netip"
	"slices"
)

type netRange struct {
	network string
	prefix  netip.Prefix
}

// byOwnAddress returns the machines that may have each address. Several can, as with anycast.
func byOwnAddress(probes []Probe) map[netRange][]*Probe {
	owners, guests := make(map[netRange][]*Probe, len(probes)), map[netRange]bool{}
	for i := range probes {
		p := &probes[i]
		for r := range p.Machine.Ranges() {
			at := netRange{prefix: r.Prefix}
			if r.Local {
				at.network = p.Machine.Network()
			}
			if r.Own {
				owners[at] = append(owners[at], p)
			} else if p.speaks() && !r.Passing {
				guests[at] = true
			}
		}
	}
	for at, all := range owners {
		if slices.ContainsFunc(all, func(p *Probe) bool { return !p.speaks() }) {
			owners[at] = withoutFormer(all, at.within(guests))
		}
	}
	return owners
}

func (p *Probe) speaks() bool { return !p.Stopped && !p.Quiet }

func (r netRange) within(ranges map[netRange]bool) bool {
	for bits := r.prefix.Bits(); bits >= 0; bits-- {
		if ranges[netRange{r.network, netip.PrefixFrom(r.prefix.Addr(), bits).Masked()}] {
			return true
		}
	}
	return false
}

// withoutFormer leaves out the machines that have lost an address, which may now be a guest's.
// One whose probe is only quiet keeps it against a machine that had a probe beside it.
func withoutFormer(owners []*Probe, isGuest bool) []*Probe {
	last := owners[0]
	var running, newest *Probe
	for _, p := range owners {
		if p.Reached > last.Reached {
			last = p
		}
		if !p.Stopped {
			running = p
		}
		if p.speaks() && (newest == nil || p.Since > newest.Since) {
			newest = p
		}
	}
	return slices.DeleteFunc(owners, func(p *Probe) bool {
		if p.Stopped {
			return isGuest || running != nil || p != last
		}
		return p.Quiet && (isGuest || newest != nil && newest.Since >= p.Reached)
	})
}
