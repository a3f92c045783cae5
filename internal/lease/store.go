package lease

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// An event is a record as it sits in memory: 64 bytes with no pointer.
type event struct {
	fact
	at Position
	// workload is the name's offset in store.workloads, shifted left by lengthBits,
	// plus its length.
	workload uint64
	// previous refers to the address's event before this one.
	previous ref
}

const lengthBits = 16

// A ref is an index in store.events plus one. Zero refers to nothing.
type ref uint32

// A store holds acquires and releases in position order. Its events and workloads
// are only ever appended to, so a copy of the store can read those without a lock.
// Archiving builds a new store.
type store struct {
	events    []event
	workloads []byte
	// newest and copies are hash tables of equal size with linear probing. They
	// find an address's newest event, and the first copy of an event.
	newest, copies []ref
	addresses      int
}

// newStore returns a store with room for the given events and bytes of workloads.
func newStore(events, workloadBytes int) store {
	var s store
	s.reserve(events, workloadBytes)
	return s
}

// reserve makes room, so that adding that much never allocates. It changes nothing
// that a copy of the store can see.
func (s *store) reserve(events, workloadBytes int) {
	s.events, s.workloads = grow(s.events, events), grow(s.workloads, workloadBytes)
	// Probes stay short while a table is at most two thirds full.
	need := (len(s.events) + events) * 3 / 2
	if need < len(s.newest) {
		return
	}
	size := 1 << bits.Len(uint(need+1))
	s.newest, s.copies = make([]ref, size), make([]ref, size)
	for i := range s.events {
		r := s.record(&s.events[i])
		*s.newestSlot(r.addr), *s.copySlot(r) = ref(i+1), ref(i+1)
	}
}

// grow makes room for n more, with a quarter to spare.
func grow[T any](s []T, n int) []T {
	if need := len(s) + n; need > cap(s) {
		return append(make([]T, 0, need+need/4), s...)
	}
	return s
}

// add appends a record that is not in the store, into reserved room.
func (s *store) add(r record, at Position) {
	newest := s.newestSlot(r.addr)
	s.addresses += int(bit(*newest == 0))
	s.events = append(s.events, event{r.fact, at, uint64(len(s.workloads))<<lengthBits | uint64(len(r.workload)), *newest})
	s.workloads = append(s.workloads, r.workload...)
	*newest = ref(len(s.events))
	*s.copySlot(r) = *newest
}

func (s *store) event(r ref) *event {
	if r == 0 {
		return nil
	}
	return &s.events[r-1]
}

func (s *store) record(e *event) record {
	start := e.workload >> lengthBits
	end := start + e.workload&(1<<lengthBits-1)
	return record{e.fact, s.workloads[start:end:end]}
}

// find returns the first copy of r, or nil.
func (s *store) find(r record) *event { return s.event(*s.copySlot(r)) }

// last returns the address's newest event, or nil.
func (s *store) last(a address) *event { return s.event(*s.newestSlot(a)) }

// appendRecords appends the events at positions up to v, from e back through the
// earlier ones of its address.
func (s *store) appendRecords(dst []record, e *event, v Position) []record {
	for ; e != nil; e = s.event(e.previous) {
		if e.at <= v {
			dst = append(dst, s.record(e))
		}
	}
	return dst
}

// followed says of each event whether its address has a newer one.
func (s *store) followed() []bool {
	followed := make([]bool, len(s.events)+1)
	for i := range s.events {
		followed[s.events[i].previous] = true
	}
	return followed[1:]
}

func (s *store) newestSlot(a address) *ref {
	return probe(s.newest, xxhash.Sum64(a[:]), func(i ref) bool { return s.event(i).addr == a })
}

func (s *store) copySlot(r record) *ref {
	var key [36]byte
	copy(key[:], r.addr[:])
	binary.LittleEndian.PutUint64(key[16:], uint64(r.time))
	binary.LittleEndian.PutUint64(key[24:], xxhash.Sum64(r.workload))
	binary.LittleEndian.PutUint32(key[32:], uint32(r.party))
	return probe(s.copies, xxhash.Sum64(key[:]), func(i ref) bool {
		e := s.event(i)
		return e.time == r.time && s.record(e).compare(r) == 0
	})
}

// probe returns the slot that matches, or the empty one where it belongs.
func probe(table []ref, hash uint64, matches func(ref) bool) *ref {
	for ; ; hash++ {
		if slot := &table[hash&uint64(len(table)-1)]; *slot == 0 || matches(*slot) {
			return slot
		}
	}
}
