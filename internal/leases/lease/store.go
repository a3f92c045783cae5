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
	// hash is record.hash, kept so that rebuilding a table reads no names.
	hash uint32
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

func newStore() store {
	var s store
	s.reserve(0, 0)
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
	s.newest, s.copies, s.addresses = make([]ref, size), make([]ref, size), 0
	// All keys differ, so no insert compares any, and their cache misses overlap.
	for i, followed := range s.followed() {
		e := &s.events[i]
		*emptySlot(s.copies, e.hash) = ref(i + 1)
		if !followed {
			*emptySlot(s.newest, e.addr.hash()) = ref(i + 1)
			s.addresses++
		}
	}
}

// filter returns a new store with the given number of events and bytes of workloads:
// those for which keep, which may change its copy of the event, returns true.
func (s *store) filter(events, workloadBytes int, keep func(i int, e *event) bool) store {
	next := store{events: grow([]event(nil), events+1), workloads: grow([]byte(nil), workloadBytes)}
	// moved gives the new ref of each event, or of the last one kept before it at its address.
	moved := make([]ref, len(s.events)+1)
	for i := range s.events {
		next.events = append(next.events, s.events[i])
		e := &next.events[len(next.events)-1]
		if e.previous = moved[e.previous]; keep(i, e) {
			e.workload, moved[i+1] = next.addWorkload(s.record(e).workload), ref(len(next.events))
		} else {
			moved[i+1], next.events = e.previous, next.events[:len(next.events)-1]
		}
	}
	next.reserve(0, 0)
	return next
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
	hash := r.hash()
	s.events = append(s.events, event{r.fact, at, s.addWorkload(r.workload), *newest, hash})
	*newest = ref(len(s.events))
	*emptySlot(s.copies, hash) = *newest
}

func (s *store) addWorkload(name []byte) uint64 {
	offset := len(s.workloads)
	s.workloads = append(s.workloads, name...)
	return uint64(offset)<<lengthBits | uint64(len(name))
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
func (s *store) find(r record) *event {
	hash := r.hash()
	return s.event(*probe(s.copies, hash, func(i ref) bool {
		e := s.event(i)
		return e.hash == hash && s.record(e).compare(r) == 0
	}))
}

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
	return probe(s.newest, a.hash(), func(i ref) bool { return s.event(i).addr == a })
}

func (a address) hash() uint32 { return uint32(xxhash.Sum64(a[:])) }

// hash is the same for copies of one event.
func (r record) hash() uint32 {
	var key [36]byte
	copy(key[:], r.addr[:])
	binary.LittleEndian.PutUint64(key[16:], uint64(r.time))
	binary.LittleEndian.PutUint64(key[24:], xxhash.Sum64(r.workload))
	binary.LittleEndian.PutUint32(key[32:], uint32(r.party))
	return uint32(xxhash.Sum64(key[:]))
}

func emptySlot(table []ref, hash uint32) *ref {
	return probe(table, hash, func(ref) bool { return false })
}

// probe returns the slot that matches, or the empty one where it belongs.
func probe(table []ref, hash uint32, matches func(ref) bool) *ref {
	for ; ; hash++ {
		if slot := &table[hash&uint32(len(table)-1)]; *slot == 0 || matches(*slot) {
			return slot
		}
	}
}
