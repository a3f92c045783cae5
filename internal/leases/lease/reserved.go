package lease

import (
	"iter"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file has the rules for what is copied from other regions, beyond that a copy prevails on its own address.
//
// While the narrowest copy that covers an IP or range is a reservation, this cluster's own leases of that IP or range
// do not hold. It is the one way in which a range decides for a narrower lease.

// ReservedWorkload marks a reservation: the copy of a range that its region has leased to api.Unattributed. Such a
// claim's service is its own source.
const ReservedWorkload = "reserved"

// copied is what a table remembers of all the copies that it has had. Table.mu guards it.
type copied struct {
	Any bool `cbor:",omitempty"`
	// Reserved has, in order, the ranges that have had a reservation. The slice is replaced, never changed.
	Reserved []address.Address `cbor:",omitempty"`
}

func (r *record) yields() yield {
	if !r.is(isClaim) {
		return yieldNever
	}
	return r.terms().Yields
}

func (t *Table) noteCopy(r *record, how yield) {
	if how < prevail {
		return
	}
	t.copied.Any = true
	t.hasCopies.Store(true)
	if how == reserve && r.addr.IsRange() {
		if i, found := slices.BinarySearchFunc(t.copied.Reserved, r.addr, address.Address.Compare); !found {
			t.copied.Reserved = slices.Insert(slices.Clip(t.copied.Reserved), i, r.addr)
		}
	}
}

// mayBeReserved reports whether an IP or range has ever been in a reservation.
func (t *Table) mayBeReserved(a address.Address) bool {
	t.mu.RLock()
	reserved, all := t.copied.Reserved, t.widths
	t.mu.RUnlock()
	return len(reserved) > 0 && slices.ContainsFunc(all.appendSearch(make([]address.Address, 0, 8), a), func(around address.Address) bool {
		_, found := slices.BinarySearchFunc(reserved, around, address.Address.Compare)
		return found
	})
}

// mayBeOverruled reports whether a reservation may decide for any of the records of one address.
func (t *Table) mayBeOverruled(own []record) bool {
	return t.HasCopies() && slices.ContainsFunc(own, func(r record) bool { return r.yields() < prevail }) && t.mayBeReserved(own[0].addr)
}

// searchOwn is search for who holds exactly this IP or range.
func (t *Table) searchOwn(a address.Address, v Position, during interval) ([]finding, []record, error) {
	found, records, err := t.search(a, v, during)
	for i, f := range found {
		if f.hostBits != a.HostBits {
			found[i] = finding{ownership: ownership{at: f.at, owner: nobody}, hostBits: a.HostBits}
		}
	}
	return found, records, err
}

// underReservations returns the findings of a search, given the findings of each of its addresses from the narrowest on.
func underReservations(found []finding, layers [][]finding, records []record) []finding {
	yields := func(f *finding) yield {
		if f == nil || f.owner < 0 {
			return yieldNever
		}
		return records[f.owner].yields()
	}
	if len(layers) < 2 || !slices.ContainsFunc(layers[1:], func(layer []finding) bool {
		return slices.ContainsFunc(layer, func(f finding) bool { return yields(&f) == reserve })
	}) {
		return found
	}
	var narrowestCopy []finding
	for _, layer := range layers {
		narrowestCopy = combine(narrowestCopy, layer, func(inner, outer *finding) finding {
			if outer == nil || yields(inner) >= prevail {
				return *inner
			}
			return *outer
		})
	}
	return combine(narrowestCopy, found, func(copied, usual *finding) finding {
		if usual == nil || yields(copied) == reserve {
			return *copied
		}
		return *usual
	})
}

// overruledInside returns, for each range that some events up to a position change and that may be reserved, what other sources have leased inside it.
func (t *Table) overruledInside(events iter.Seq[[]event], v Position) map[address.Address]map[address.Address]bool {
	var sizes widths
	changers, inside := map[address.Address]sourceID{}, map[address.Address]map[address.Address]bool{}
	for piece := range events {
		for i := range piece {
			if e := &piece[i]; e.addr.IsRange() && e.is(isClaim) && t.mayBeReserved(e.addr) {
				if earlier, has := changers[e.addr]; !has {
					changers[e.addr], inside[e.addr], sizes = e.source, map[address.Address]bool{}, sizes.with(e.addr)
				} else if earlier != e.source {
					changers[e.addr] = noSource
				}
			}
		}
	}
	if len(changers) == 0 {
		return nil
	}
	var search []address.Address
	for e := range t.freeze().events {
		search = sizes.appendSearch(search[:0], e.addr)
		for _, around := range search[1:] {
			if changer, changed := changers[around]; changed && changer != e.source && e.at <= v {
				inside[around][e.addr] = true
			}
		}
	}
	return inside
}

// withOverruled repeats each change of such a range for what is inside it.
func withOverruled(changes []Change, inside map[address.Address]map[address.Address]bool) (all []Change) {
	if inside == nil {
		return changes
	}
	for _, c := range changes {
		all = append(all, c)
		for _, c.Address = range slices.SortedFunc(maps.Keys(inside[c.Address]), address.Address.Compare) {
			all = append(all, c)
		}
	}
	return all
}

// HasCopies reports whether the table has ever had another region's leases. A nil table has not.
func (t *Table) HasCopies() bool { return t != nil && t.hasCopies.Load() }

// IsNobody reports whether an id stands for addresses with no owner. Those in each other region's ranges have their own.
func (t *Table) IsNobody(id hop.ServiceID) bool {
	if id == hop.Unattributed || !t.HasCopies() {
		return id == hop.Unattributed
	}
	name := t.Name(id)
	return strings.HasPrefix(name, api.RegionPrefix) && !strings.Contains(name, "/")
}

// OneService reports whether two ids are one service in different regions, and if so returns the id that stands
// for both: this region's, or else that of the least name.
func (t *Table) OneService(a, b hop.ServiceID) (hop.ServiceID, bool) {
	if !t.HasCopies() {
		return 0, false
	}
	names := t.Names()
	copyA, serviceA := locate(names.Name(a))
	copyB, serviceB := locate(names.Name(b))
	if copyB < copyA {
		a = b
	}
	return a, serviceA == serviceB && serviceA != ""
}

// locate returns the name that a service has in the fleet. Stored is empty unless it is a copy.
func locate(name string) (stored, service string) {
	if source, service, named := strings.Cut(name, "/"); named && strings.HasPrefix(source, api.RegionPrefix) {
		return name, service
	}
	return "", name
}

// OwnServicesWithin returns, in order, the services that are no copies, and that the records in memory lease in some shared ranges.
func (t *Table) OwnServicesWithin(prefixes []netip.Prefix) []hop.ServiceID {
	ranges, found := make([]address.Address, len(prefixes)), map[hop.ServiceID]bool{}
	for i, p := range prefixes {
		ranges[i] = address.FromPrefix(address.Shared, p)
	}
	t.mu.RLock()
	all, names := t.store.freeze(), t.services.Again()
	t.mu.RUnlock()
	for e := range all.events {
		s := e.party.Service()
		if s == hop.Unattributed || e.is(isRelease) || found[s] || strings.HasPrefix(names.Name(s), api.RegionPrefix) {
			continue
		}
		if slices.ContainsFunc(ranges, func(r address.Address) bool { return r.Covers(e.addr) }) {
			found[s] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}
