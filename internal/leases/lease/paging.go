package lease

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file bounds what a reader of many addresses holds at once. It goes by their records, since an address may have any number.

// A Bound is the most of each that one page is made from. A page has at least one address.
type Bound struct{ Addresses, Records int }

// AddressesAfter returns, in order, the first IPs and ranges that matter from a time on. A nil after asks for the very first.
// One that is over the bound by itself comes alone.
func (t *Table) AddressesAfter(after *address.Address, from hop.Time, most Bound) (list []address.Address, more bool, err error) {
	all, segments := t.recordsFrom(from)
	found := newFirstAddresses(after, most)
	for e := range all.events {
		found.add(e.addr, from, int(bit(e.from >= from)))
	}
	err = t.addArchived(found, segments, interval{from: from, to: hop.Forever}, func(*fact) bool { return true })
	found.trim()
	return slices.SortedFunc(maps.Keys(found.from), address.Address.Compare), found.last != nil, err
}

// EndOfRecords returns the end of the time after from in which an address has about so many records, or hop.Forever if it has no more.
func (t *Table) EndOfRecords(a address.Address, from hop.Time, records int) (hop.Time, error) {
	all, segments := t.recordsFrom(from)
	times := newFirstTimes(from, records)
	for e := range all.events {
		if e.addr == a {
			times.add(e.from)
		}
	}
	return t.endAmongArchived(times, segments, []address.Address{a}, func(other address.Address) bool { return other == a })
}

// RoutesAfter yields the tenures, from a time on, of each service whose name is after one, in the order of those.
func (t *Table) RoutesAfter(after string, from hop.Time) iter.Seq2[string, []RouteTenure] {
	return func(yield func(string, []RouteTenure) bool) {
		t.mu.RLock()
		names, services := t.services.Again(), slices.Collect(maps.Keys(t.routes.byService))
		t.mu.RUnlock()
		ids := map[string]hop.ServiceID{}
		for _, s := range services {
			if name := names.Name(s); name > after {
				ids[name] = s
			}
		}
		for _, name := range slices.Sorted(maps.Keys(ids)) {
			if !yield(name, routeTenures(t.standingHistory(ids[name], from), names.Again(), from)) {
				return
			}
		}
	}
}

// recordsFrom returns where the records are that may matter from a time on.
func (t *Table) recordsFrom(from hop.Time) (frozen, []*segment) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.store.freeze(), slices.DeleteFunc(slices.Clone(t.segments), func(s *segment) bool { return s.Horizon <= from })
}

// endAmongArchived adds the times of the wanted records. It stops at a segment that reaches past their end, since the later ones have few before it.
func (t *Table) endAmongArchived(times *firstTimes, segments []*segment, among []address.Address, wanted func(address.Address) bool) (hop.Time, error) {
	for _, s := range segments {
		if s.Horizon <= times.after {
			continue
		}
		for r, err := range t.records(s, among) {
			if err != nil {
				return 0, err
			}
			if wanted(r.addr) {
				times.add(r.from)
			}
		}
		if times.trim(); times.end <= s.Horizon {
			break
		}
	}
	times.trim()
	return times.end, nil
}

// addArchived reads only the blocks whose addresses can be among the first.
func (t *Table) addArchived(found *firstAddresses, segments []*segment, during interval, wanted func(*fact) bool) error {
	var f fact // One escapes, and not one for each record.
	for _, s := range segments {
		for r, err := range t.recordsIn(s, func(b *block) bool { return found.after == nil || b.last.Compare(*found.after) > 0 }) {
			if err != nil {
				return err
			}
			if found.isPast(r.addr) {
				break
			}
			if f = r.fact; wanted(&f) {
				found.add(r.addr, during.from, int(bit(r.from < during.to && s.Horizon > during.from)))
			}
		}
	}
	return nil
}

// firstAddresses keeps the least of the addresses after one, as many as fit a bound, with the earliest time of each.
type firstAddresses struct {
	from map[address.Address]hop.Time
	// records has each one's count, and total their sum.
	records map[address.Address]int
	total   int
	most    Bound
	// after may be nil, and last is until some have been left out.
	after, last *address.Address
}

func newFirstAddresses(after *address.Address, most Bound) *firstAddresses {
	return &firstAddresses{from: map[address.Address]hop.Time{}, records: map[address.Address]int{}, most: most, after: after}
}

func (f *firstAddresses) isPast(a address.Address) bool {
	return f.last != nil && a.Compare(*f.last) > 0
}

func (f *firstAddresses) add(a address.Address, from hop.Time, records int) {
	if f.after != nil && a.Compare(*f.after) <= 0 || f.isPast(a) {
		return
	}
	if was, has := f.from[a]; !has || from < was {
		f.from[a] = from
	}
	if records > 0 {
		f.records[a] += records
		f.total += records
	}
	if f.isOver(2) {
		f.trim()
	}
}

func (f *firstAddresses) isOver(times int) bool {
	return len(f.from) > times*f.most.Addresses || len(f.from) > 1 && f.total > times*f.most.Records
}

func (f *firstAddresses) trim() {
	if !f.isOver(1) {
		return
	}
	for sorted := slices.SortedFunc(maps.Keys(f.from), address.Address.Compare); f.isOver(1); sorted = sorted[:len(sorted)-1] {
		a := sorted[len(sorted)-1]
		f.total, f.last = f.total-f.records[a], &sorted[len(sorted)-2]
		delete(f.from, a)
		delete(f.records, a)
	}
}

// firstTimes finds the end of the least times after one. Equal times stay together, so it is later than the least of them.
type firstTimes struct {
	after, end hop.Time
	most       int
	times      []hop.Time
}

func newFirstTimes(after hop.Time, most int) *firstTimes {
	return &firstTimes{after: after, end: hop.Forever, most: most}
}

func (f *firstTimes) add(at hop.Time) {
	if f.after < at && at < f.end {
		if f.times = append(f.times, at); len(f.times) > 2*f.most {
			f.trim()
		}
	}
}

func (f *firstTimes) trim() {
	if len(f.times) > f.most {
		slices.Sort(f.times)
		f.times, f.end = f.times[:f.most], f.times[f.most-1]+1
	}
}

var errTooManyRecords = errors.New("the addresses have too many records to read at once")

// readGroup reads the first of some sorted addresses: up to so many, and fewer if those are over the bound, but at least one.
func (t *Table) readGroup(addresses []address.Address, from func(address.Address) hop.Time, until hop.Time, most Bound) (n int, records []record, forgotten hop.Time, err error) {
	for n = min(most.Addresses, len(addresses)); ; n /= 2 {
		during := interval{from: hop.Forever, to: until, most: most.Records}
		for _, a := range addresses[:n] {
			during.from = min(during.from, from(a))
		}
		if n == 1 {
			during.most = math.MaxInt
		}
		if records, forgotten, err = t.appendRecords(nil, addresses[:n], newest, during); !errors.Is(err, errTooManyRecords) {
			return n, records, forgotten, err
		}
	}
}

// appendArchivedWithin is readArchive for an interval that has a bound. It leaves out the records that count only after it.
func (t *Table) appendArchivedWithin(dst []record, segments []*segment, addresses []address.Address, during interval) ([]record, error) {
	for _, s := range segments {
		if s.Horizon <= during.from {
			continue
		}
		rest := addresses
		for r, err := range t.records(s, addresses) {
			if err != nil {
				return nil, err
			}
			for len(rest) > 0 && rest[0].Compare(r.addr) < 0 {
				rest = rest[1:]
			}
			if len(rest) == 0 {
				break
			}
			if r.addr != rest[0] || r.from >= during.to {
				continue
			}
			if len(dst) >= during.most {
				return nil, errTooManyRecords
			}
			r.workload, r.details = bytes.Clone(r.workload), bytes.Clone(r.details) // Or they would pin the block.
			dst = append(dst, r)
		}
	}
	return dst, nil
}
