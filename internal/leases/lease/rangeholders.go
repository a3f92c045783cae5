package lease

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// rangeLeases has, by service, the ranges that some records have named it for. It may repeat one.
type rangeLeases map[hop.ServiceID][]address.Address

func (all rangeLeases) note(a address.Address, p hop.Party) {
	if s := p.Service(); a.IsRange() && s != hop.Unattributed && (len(all[s]) == 0 || all[s][len(all[s])-1] != a) {
		all[s] = append(all[s], a)
	}
}

// A rangeIndex keeps what questions have read of the table's ranges. None of its rangeLeases ever changes.
type rangeIndex struct {
	inMemory atomic.Pointer[rangesInMemory]
	// archived has those of each file, by weak.Pointer[segment].
	archived sync.Map
}

// rangesInMemory are those of some partitions, which stay the same while both their counts do.
type rangesInMemory struct {
	changedAt Position
	events    int
	found     rangeLeases
}

func (x *rangeIndex) of(partitions frozen) rangeLeases {
	var now rangesInMemory
	for i := range partitions {
		now.changedAt, now.events = max(now.changedAt, partitions[i].changedAt()), now.events+len(partitions[i].events)
	}
	if last := x.inMemory.Load(); last != nil && last.changedAt == now.changedAt && last.events == now.events {
		return last.found
	}
	now.found = rangeLeases{}
	for e := range partitions.events {
		now.found.note(e.addr, e.party)
	}
	x.inMemory.Store(&now)
	return now.found
}

// visitRangeLeases passes at least those that hold at some time from one on. If from is before Horizon, it may
// read the end of some archive files. With an error it has passed those that it found.
func (t *Table) visitRangeLeases(from hop.Time, visit func(rangeLeases)) error {
	for t.HasRanges() {
		t.mu.RLock()
		ranges, segments := t.store.freezeFrom(t.store.indexOf(address.Address{HostBits: 1})), t.segments
		t.mu.RUnlock()
		visit(t.rangeIndex.of(ranges))
		var failure error
		for _, s := range segments {
			if s.Horizon > from {
				found, err := t.rangeLeasesIn(s)
				if failure = cmp.Or(err, failure); len(found) > 0 {
					visit(found)
				}
			}
		}
		if failure == nil || t.isCurrent(segments) {
			return failure
		}
	}
	return nil
}

func (t *Table) rangeLeasesIn(s *segment) (found rangeLeases, failure error) {
	key, cache := weak.Make(s), &t.rangeIndex.archived
	if known, ok := cache.Load(key); ok {
		return known.(rangeLeases), nil
	}
	found = rangeLeases{}
	for r, err := range t.recordsIn(s, func(b *block) bool { return b.last.IsRange() }) { // Ranges sort after IPs.
		if found.note(r.addr, r.party); err != nil {
			failure = err
		}
	}
	if failure == nil {
		cache.Range(func(file, _ any) bool {
			if file.(weak.Pointer[segment]).Value() == nil {
				cache.Delete(file)
			}
			return true
		})
		cache.Store(key, found)
	}
	return found, failure
}

// RangeHolders returns the services that held a range at some time in [from, to). With an error it returns those that it found.
func (t *Table) RangeHolders(from, to hop.Time) (map[hop.ServiceID]bool, error) {
	candidates := rangeLeases{}
	failure := t.visitRangeLeases(from, func(found rangeLeases) {
		for service, ranges := range found {
			candidates[service] = append(candidates[service], ranges...)
		}
	})
	holders := map[hop.ServiceID]bool{}
	for _, from := range slices.Compact([]hop.Time{max(from, t.Horizon()), from}) { // Most are found without the archive.
		for service, ranges := range candidates {
			slices.SortFunc(ranges, address.Address.Compare)
			candidates[service] = slices.Compact(ranges)
			for _, a := range candidates[service] {
				if holders[service] || from >= to {
					break
				}
				spans, err := t.Spans(nil, a, newest, from, to)
				if err != nil {
					failure = err
				} else if slices.ContainsFunc(spans, func(s Span) bool { return s.Party.Service() == service }) {
					holders[service] = true
				}
			}
		}
	}
	return holders, failure
}

// RangesOf returns, widest first, the ranges that each of some services may have held at a time from one on.
// It lacks those that only an unreadable archive file has.
func (t *Table) RangesOf(services map[string]bool, from hop.Time) map[string][]netip.Prefix {
	ranges := map[string][]netip.Prefix{}
	_ = t.visitRangeLeases(from, func(found rangeLeases) {
		asked := services
		if len(found) < len(services) { // An answer may name every service, and few hold ranges.
			asked = map[string]bool{}
			for id := range found {
				if name := t.Name(id); services[name] {
					asked[name] = true
				}
			}
		}
		for name := range asked {
			id, _ := t.Service(name)
			for _, a := range found[id] {
				ranges[name] = append(ranges[name], a.Prefix())
			}
		}
	})
	for name, list := range ranges {
		slices.SortFunc(list, func(a, b netip.Prefix) int { return cmp.Or(a.Bits()-b.Bits(), a.Compare(b)) })
		ranges[name] = slices.Compact(list)
	}
	return ranges
}

// HasRanges reports whether any range has been leased.
func (t *Table) HasRanges() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.widths) > 0
}
