package ledger

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file keeps ranges from naming a workload that ran at an address which was never reported.

// maxPoolRanges bounds the claims that one stray revises in a family of addresses, to about 100 kB.
// Past it, the pool loses its narrowest ranges.
const maxPoolRanges = 512

// poolWorkload stands for whichever workloads had no reported address.
const poolWorkload = "unreported"

// A pool has the ranges that members are known to take addresses from. No scheduler's record has their bounds.
//
// The longest prefix decides an owner, so the pool has ranges of every width around each address that a member
// has had. Another source's range then loses only if it has such an address, and only inside the pool.
type pool map[netip.Prefix]bool

// A family has the lengths of a pool's prefixes, which go by step. Around an address they go from
// narrowest to subnet, and on as far as it takes to join the others in its region.
type family struct{ bits, narrowest, subnet, region, step int }

var families = []family{{32, 31, 24, 16, 1}, {128, 124, 64, 48, 4}}

func around(a netip.Addr, bits int) netip.Prefix { return netip.PrefixFrom(a, bits).Masked() }

func (p pool) of(f family) []netip.Prefix {
	return slices.DeleteFunc(slices.Collect(maps.Keys(p)), func(r netip.Prefix) bool { return r.Addr().BitLen() != f.bits })
}

func byBits(a, b netip.Prefix) int { return a.Bits() - b.Bits() }

// learn adds the addresses of a family, and reports whether the pool has changed.
func (p pool) learn(f family, addresses []netip.Addr) (changed bool) {
	if own := p.of(f); len(own) > 0 {
		f.narrowest = slices.MaxFunc(own, byBits).Bits()
	}
	for _, a := range addresses {
		if a.BitLen() != f.bits || p[around(a, f.narrowest)] {
			continue
		}
		p.join(f, a)
		for changed = true; f.narrowest > f.region && len(p.of(f)) > maxPoolRanges; f.narrowest -= f.step {
			maps.DeleteFunc(p, func(r netip.Prefix, _ bool) bool { return r.Addr().BitLen() == f.bits && r.Bits() == f.narrowest })
		}
	}
	return changed
}

// join adds the ranges around a, up to one that holds all those of its region.
func (p pool) join(f family, a netip.Addr) {
	near := slices.DeleteFunc(p.of(f), func(r netip.Prefix) bool { return !around(a, f.region).Overlaps(r) })
	own := around(a, f.narrowest)
	widest := slices.MinFunc(append(near, own), byBits)
	top := min(widest.Bits(), f.subnet)
	for !around(a, top).Overlaps(widest) {
		top -= f.step
	}
	for _, r := range []netip.Prefix{own, widest} {
		for bits := r.Bits(); bits >= top; bits -= f.step {
			p[around(r.Addr(), bits)] = true
		}
	}
}

// learnPool adds those of some addresses that pods were assigned.
func (r *round) learnPool(addresses iter.Seq[netip.Prefix]) {
	var assigned []netip.Addr
	for address := range addresses {
		if slices.ContainsFunc(r.addresses[address], func(t *tenancy) bool { return t.isPod(address) && t.Basis == Assigned }) {
			assigned = append(assigned, address.Addr())
		}
	}
	for _, f := range families {
		r.unsaved.pool = r.pool.learn(f, assigned) || r.unsaved.pool
	}
}

// doubtPool has the pool possibly held while a member may have run anywhere in it. An address that has an owner of its own keeps that.
func (r *round) doubtPool(holders []*Holder) {
	ranges := maps.Clone(r.pool)
	if len(r.pool) == 0 {
		r.learnPool(maps.Keys(r.addresses))
	} else {
		r.learnPool(maps.Keys(r.touched))
	}
	maps.Copy(ranges, r.pool)
	spells := r.looseSpells(holders)
	for p := range ranges {
		if r.pool[p] {
			r.doubtRange(p, spells)
		} else {
			r.doubtRange(p, nil)
		}
	}
}

// looseSpells returns, in order and apart, the unsettled times of the strays that no node's own ranges are known to hold.
func (r *round) looseSpells(holders []*Holder) (spells []Span) {
	strays := append(silenced(holders), r.strays...)
	if len(strays) == 0 {
		return nil
	}
	fences := fencesOf(holders)
	slices.SortFunc(strays, func(a, b stray) int { return cmp.Compare(a.From, b.From) })
	for _, s := range strays {
		s.From = max(s.From, r.Complete, r.start)
		switch last := len(spells) - 1; {
		case s.isEmpty() || fences.confine(s.Node):
		case last >= 0 && s.From <= spells[last].Until:
			spells[last].Until = max(spells[last].Until, s.Until)
		default:
			spells = append(spells, s.Span)
		}
	}
	return spells
}

// doubtRange has p possibly held in some spells. No past doubt is taken back, and one that lasts ends when no spell does.
func (r *round) doubtRange(p netip.Prefix, spells []Span) {
	changed, backlog := false, r.backlog
	set := func(t *tenancy, s Span) {
		changed = changed || s != t.extent()
		t.Earliest, t.From, t.Until, t.Latest = s.From, s.Until, s.Until, s.Until
	}
	if len(spells) == 0 || spells[len(spells)-1].Until != hop.Forever {
		for _, t := range r.addresses[p] {
			if t.Workload == poolWorkload && t.lasts() {
				set(t, Span{t.Earliest, r.now})
			}
		}
	}
	for _, s := range spells {
		ts := r.addresses[p]
		i := slices.IndexFunc(ts, func(t *tenancy) bool {
			return t.Workload == poolWorkload && t.Earliest <= s.Until && s.From <= t.Latest
		})
		if i >= 0 {
			set(ts[i], Span{min(ts[i].Earliest, s.From), max(ts[i].Latest, s.Until)})
			continue
		}
		t := &tenancy{Workload: poolWorkload, Owner: Owner{Service: api.Unattributed}}
		set(t, s)
		r.addresses[p], backlog = append(ts, t), backlog+1
	}
	if changed {
		r.revise(p, r.Floor)
		r.unsaved.addresses[p], r.backlog = true, backlog // A doubt that only grows takes no more memory.
	}
}
