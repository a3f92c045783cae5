package lease

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A gap is a time in which a source may have had tenants that it did not report.
//
// Invariant: no range, and no other source's claim that yields, owns an address within a gap's bounds at that time.

// Bounds are the addresses that those tenants may have had, as a packed scope. Empty Bounds have every address.
type Bounds []byte

// PackBounds returns some prefixes of a request, for PlaceBounds.
func PackBounds(prefixes []netip.Prefix, network api.Scope) Bounds {
	return packScope(api.LeaseScope{Prefixes: prefixes}, network.Normal())
}

// Check reports whether the bounds can be read.
func (b Bounds) Check() (err error) {
	if len(b) > 0 {
		_, err = unpackScope(b)
	}
	return err
}

func (b Bounds) scope() *scope {
	if len(b) == 0 {
		return everywhere
	}
	s, _ := unpackScope(b) // Check has read it, or the table has made it.
	return s
}

// PlaceBounds reads a request's bounds in its network. Without any, it returns those of its source.
func (t *Table) PlaceBounds(b *Batch, packed Bounds) Bounds {
	if s := packed.scope(); s != everywhere && t.place(s, b.Network) {
		return newScope(noAddress, s.parts).pack()
	}
	return t.BoundsOf(b.Source)
}

// BoundsOf returns a source's scope, with the prefixes that are leaving it, each from when it has counted. It has every address only until the source states one.
func (t *Table) BoundsOf(source string) Bounds {
	s, bounds := cmp.Or(t.scopes[source], everywhere), scope{all: noAddress}
	if s.all.from != hop.Forever && s.all.leavesAt == hop.Forever {
		if t.doubts.of(source) == nil { // Otherwise its parts may be open from earlier than the ranges around them.
			return nil
		}
		bounds.all = s.all
	}
	for _, p := range s.parts {
		bounds.parts = append(bounds.parts, scopePart{addr: p.addr, whole: p.whole, from: p.from, leavesAt: hop.Forever})
	}
	return bounds.pack()
}

// DoubtGap gives a claim that is only possible to whatever would have stood behind a gap's tenants, among the records since an extent.
// Those claims name no source, so no resync ends them. It reports whether any address may have lost an owner.
//
// Invariant: a doubt is stored before the entry pauses, since the claim that it was made from may then be revised.
func (t *Table) DoubtGap(at Position, since Extent, source string, in Bounds, from, until hop.Time) (hides bool) {
	t.reviseEach(func(yield func(record) bool) {
		hides = t.findDoubts(since, source, in, newPeriod(from, until), func(doubt record) { yield(doubt) })
	}, unjudged(at, from), new(Outcome))
	return hides
}

// CountDoubts returns how many claims DoubtGap would add for all records.
func (t *Table) CountDoubts(source string, in Bounds, from, until hop.Time) (n int) {
	t.findDoubts(Extent{}, source, in, newPeriod(from, until), func(record) { n++ })
	return n
}

// WouldDoubt is DoubtGap for fixed time, and changes nothing.
func (t *Table) WouldDoubt(source string, in Bounds, from, until hop.Time) bool {
	return t.findDoubts(Extent{}, source, in, newPeriod(from, until), func(record) {}) && from < until
}

func (t *Table) findDoubts(since Extent, source string, in Bounds, gap period, add func(record)) (hides bool) {
	var s *scope // Most requests have nothing that it bears on.
	var doubts []record
	id, first, ranges := t.sources.lookup(source), since == Extent{}, map[address.Address]bool{}
	for r := range t.recordsSince(since) {
		if r.party == 0 || r.addr.IsRange() && r.from >= gap.Until || !r.addr.IsRange() && (r.source == id || !r.is(isClaim)) {
			continue
		}
		if s == nil {
			s = in.scope()
		}
		if r.addr.IsRange() {
			ranges[r.addr] = true
		}
		doubts = t.appendDoubtsOn(doubts[:0], &r, id, s, gap)
		for _, doubt := range doubts {
			add(doubt)
			hides = true
		}
	}
	if !first && len(ranges) == 0 {
		return hides
	}
	archived := first && gap.From < t.horizon && t.doubts.of(source) != nil
	doubts, inRange := t.doubtsOfParts(id, in.scope().parts, gap, func(wide address.Address) bool { return archived || ranges[wide] })
	for i := 0; first && i < len(doubts); i++ {
		add(doubts[i])
	}
	return hides || inRange
}

// appendDoubtsOn appends those that a source's gap with some bounds casts on a record.
func (t *Table) appendDoubtsOn(doubts []record, r *record, source sourceID, bounds *scope, gap period) []record {
	if r.addr.IsRange() {
		if from, _ := bounds.has(r.addr, true); from < gap.Until {
			return append(doubts, doubtOf(r.addr, lostWorkload, terms{Possible: gap.within(from, hop.Forever)}))
		}
	}
	if from, _ := bounds.has(r.addr, false); from < gap.Until && r.source != source {
		return t.appendOustedDoubt(t.appendYieldingDoubt(doubts, r, gap.within(from, hop.Forever)), r, gap)
	}
	return doubts
}

// doubtsOfParts returns a doubt for each part of a gap's bounds, and whether one lies in a range that may have had an owner.
// Such a range keeps its other addresses, so each part takes the doubt itself, whether or not the range has come yet.
func (t *Table) doubtsOfParts(id sourceID, parts []scopePart, gap period, owned func(address.Address) bool) (claims []record, inRange bool) {
	var search []address.Address
	for _, p := range parts {
		workload, doubt := lostWorkload, terms{Possible: gap.within(p.from, hop.Forever)}
		if doubt.Possible.isEmpty() {
			continue
		}
		if p.whole || !p.addr.IsRange() { // A tenant had just this address, so one that is known hides the doubt.
			if workload, doubt.Since, doubt.Yields = lostWorkload+" exact", 1, yieldMeanwhile; t.isSureOf(p.addr, id, gap) {
				continue
			}
		}
		search = t.widths.appendSearch(search[:0], p.addr)
		claims, inRange = append(claims, doubtOf(p.addr, workload, doubt)), inRange || slices.ContainsFunc(search[1:], owned)
	}
	return claims, inRange
}

// appendYieldingDoubt appends the doubt on a record, if that is a claim that yields. The doubt ranks and yields
// as the claim does, so a tenant that is known hides or ends both. A region's copy yields to none.
func (t *Table) appendYieldingDoubt(claims []record, r *record, gap period) []record {
	if !r.is(isClaim) || r.is(superseded) {
		return claims
	}
	last, c := t.store.newestRevision(r)
	doubt := terms{Possible: c.Sure.within(gap.From, gap.Until), Since: c.rank(), Yields: c.Yields}
	if last.ref != r.ref || c.Yields == yieldNever || c.Yields >= prevail || doubt.Possible.isEmpty() {
		return claims
	}
	return append(claims, doubtOf(r.addr, yieldingWorkload(doubt), doubt))
}

func yieldingWorkload(doubt terms) string {
	return fmt.Sprintf("%s %x %d", lostWorkload, doubt.Since, doubt.Yields)
}

// isSureOf reports whether a claim is sure of an address throughout a period, and is a source's own or has no since.
func (t *Table) isSureOf(a address.Address, source sourceID, during period) bool {
	return slices.ContainsFunc(t.store.appendRecords(nil, a, newest, 0, hop.Forever), func(r record) bool {
		if !r.is(isClaim) {
			return false
		}
		_, c := t.store.newestRevision(&r)
		return (c.Since == 0 || r.source == source && c.Yields != yieldForGood) && c.Sure.within(during.From, during.Until) == during
	})
}
