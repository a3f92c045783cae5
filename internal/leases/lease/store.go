package lease

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// An event is a record as it sits in memory: 72 bytes with no pointer.
type event struct {
	fact
	at Position
	// text is an offset in store.text, then the lengths of the workload and of the details
	// that lie there, in lengthBits each. A harmless record's verdict follows them. With
	// borrows, only a claim's terms lie there, behind their length, and the previous event has the rest.
	text uint64
	// previous refers to the address's event before this one.
	previous ref
	// hash is record.hash, kept so that rebuilding a table reads no names.
	hash uint32
}

const (
	lengthBits   = 12
	lengthMask   = 1<<lengthBits - 1
	verdictBytes = 8
	borrows      = 1 << 63
	// maxBorrowers is how many events in a row may borrow: a claim's end, the claim for its unknown end, and the end of that.
	maxBorrowers = 3
)

// A ref is an index in store.events plus one. Zero refers to nothing.
type ref uint32

// A store holds one partition's acquires, releases and revisions of claims in position order. Its events and text are
// only ever appended to, so a copy of the store can read those without a lock.
// Archiving builds a new store.
type store struct {
	// first is the least address that it is for, and cutAt what contents.moves was after its events last moved to the archive.
	first  address.Address
	cutAt  uint64
	events []event
	text   textHeap
	// textBytes is the size of the events' text, as if none borrowed any.
	textBytes int
	// newest and copies are hash tables of equal size with linear probing. They
	// find an address's newest event, and the copies of an event or the newest revision of a claim.
	newest, copies []ref
	addresses      int
	// histories has the addresses with at least longHistory events. One is nil from when it
	// is given up until mendHistory.
	histories map[address.Address]*history
	// depths says how many events the address had with each, up to longHistory.
	depths []uint8
	// endingEvents and endingClaims are the weight that ending all acquires, and all claims, would add.
	endingEvents, endingClaims int
	// tombstones are in position order, with at most one for a source. The slice is replaced, never changed.
	tombstones []tombstone
	// writers has those of its acquires and claims. Only the table's writer reads it.
	writers []writer
	senders
}

// A writer is a source of claims, or else of acquires.
type writer struct {
	source sourceID
	claims bool
}

func newStore(first address.Address, cutAt uint64, events int) *store {
	s := &store{first: first, cutAt: cutAt, histories: map[address.Address]*history{}}
	s.reserve(events + events/8)
	return s
}

// reserve makes room for that many more events. It changes nothing that a copy of the store can see.
func (s *store) reserve(events int) {
	s.events, s.depths = bulk.Grow(s.events, events), bulk.Grow(s.depths, events)
	// Probes stay short while a table is at most two thirds full.
	need := (len(s.events) + events) * 3 / 2
	if need < len(s.newest) {
		return
	}
	size := 1 << bits.Len(uint(need+1))
	s.newest, s.copies, s.addresses, s.endingClaims = make([]ref, size), make([]ref, size), 0, 0
	// No insert of an event compares a key, so their cache misses overlap.
	for i, followed := range s.followed() {
		e := &s.events[i]
		s.index(ref(i + 1))
		if !followed {
			*emptySlot(s.newest, hashAddress(e.addr)) = ref(i + 1)
			s.addresses++
		}
	}
}

// filter returns a new store with up to the given number of events: those for which keep,
// which may change its copy of the event, returns true.
func (s *store) filter(events int, keep func(i int, e *event) bool) *store {
	room := events + 1 + events/8
	next := &store{first: s.first, events: bulk.Make[event](room), depths: make([]uint8, 0, room), histories: map[address.Address]*history{}}
	// moved gives the new ref of each event, or of the last one kept before it at its address.
	moved, used := make([]ref, len(s.events)+1), make([]int, len(s.text.pages))
	// orphans borrow from an event that leaves.
	orphans := make([]bool, len(s.events))
	for i := range s.events {
		next.events = append(next.events, s.events[i])
		e := &next.events[len(next.events)-1]
		lender := e.previous
		if e.previous = moved[lender]; !keep(i, e) {
			moved[i+1], next.events = e.previous, next.events[:len(next.events)-1]
			continue
		}
		moved[i+1], orphans[i] = ref(len(next.events)), e.text&borrows != 0 && e.previous == moved[s.event(lender).previous]
		used[e.offset()>>pageBits] += s.storedBytes(e)
	}
	var pages []int
	next.text, pages = s.text.keep(used)
	for i := range s.events {
		if moved[i+1] == moved[s.events[i].previous] {
			continue
		}
		e := next.event(moved[i+1])
		if page := pages[e.offset()>>pageBits]; page < 0 || orphans[i] {
			e.text = next.addText(new(s.record(ref(i+1))), e.previous)
		} else {
			e.text = e.text&^(e.offset()>>pageBits<<(pageBits+2*lengthBits)) | uint64(page)<<(pageBits+2*lengthBits)
		}
		next.count(moved[i+1])
	}
	next.keepTombstones(s.tombstones)
	next.reserve(0)
	for a := range s.histories {
		next.startHistory(next.last(a))
	}
	next.completeHistories()
	return next
}

// keepTombstones takes those that cover one of its events.
func (s *store) keepTombstones(all []tombstone) {
	for _, b := range all {
		if slices.ContainsFunc(s.events, func(e event) bool { return b.covers(&e) }) {
			s.tombstones = append(s.tombstones, b)
		}
	}
}

// add appends a record.
func (s *store) add(r *record, at Position) {
	s.put(event{fact: r.fact, at: at, text: s.addText(r, s.last(r.addr)), hash: r.hash()})
}

// put appends an event whose text it has.
func (s *store) put(e event) {
	s.reserve(1)
	newest := s.newestSlot(e.addr)
	e.previous, s.addresses = *newest, s.addresses+int(bit(*newest == 0))
	s.events = append(s.events, e)
	*newest = ref(len(s.events))
	s.index(*newest)
	s.count(*newest)
	switch h, started := s.histories[e.addr]; {
	case !started:
		s.startHistory(*newest)
	case h == nil:
	case h.shifted > maxShifts*len(h.refs):
		s.histories[e.addr] = nil
	default:
		h.insert(s, *newest)
	}
}

// index puts an event into copies. A revision takes the place of the one before it, so that a claim costs the same however often it is revised.
func (s *store) index(i ref) {
	if e := s.event(i); e.is(isClaim) {
		r := s.record(i)
		slot := s.claimSlot(&r, e.hash)
		if *slot != 0 {
			s.endingClaims -= new(s.record(*slot)).endingBytes()
		}
		*slot, s.endingClaims = i, s.endingClaims+r.endingBytes()
	} else {
		*emptySlot(s.copies, e.hash) = i
	}
}

// claimSlot returns the slot of the newest revision of r's claim, or the empty one where that belongs.
func (s *store) claimSlot(r *record, hash uint32) *ref {
	return probe(s.copies, hash, func(i ref) bool { return s.event(i).hash == hash && sameEvent(new(s.record(i)), r) })
}

// count takes in the event that follows those that it has had.
func (s *store) count(i ref) {
	e, depth := s.event(i), uint8(1)
	if e.previous != 0 {
		depth = min(s.depths[e.previous-1]+1, longHistory)
	}
	s.depths, s.textBytes = append(s.depths, depth), s.textBytes+e.textBytes()
	if w := (writer{e.source, e.is(isClaim)}); !e.is(isRelease) && !slices.Contains(s.writers, w) {
		s.writers = append(s.writers, w)
	}
	if s.note(&e.fact); !e.is(isClaim) {
		s.endingEvents += s.endingAfter(new(s.record(i)), e.previous)
	}
}

// addText returns the text of an event that follows previous at its address.
func (s *store) addText(r *record, previous ref) uint64 {
	lengths := uint64(len(r.workload))<<lengthBits | uint64(len(r.details))
	if s.canBorrow(r, previous) {
		terms := r.details[:len(r.details)-len(r.labels())]
		room, offset := s.text.add(2 + len(terms))
		binary.LittleEndian.PutUint16(room, uint16(len(terms)))
		copy(room[2:], terms)
		return borrows | offset<<(2*lengthBits) | lengths
	}
	room, offset := s.text.add(r.textBytes())
	n := copy(room, r.workload)
	if n += copy(room[n:], r.details); r.is(harmless) {
		binary.LittleEndian.PutUint64(room[n:], uint64(r.verdict))
	}
	return offset<<(2*lengthBits) | lengths
}

// canBorrow reports whether r is a claim with the workload and labels of the previous event.
func (s *store) canBorrow(r *record, previous ref) bool {
	if !r.is(isClaim) || previous == 0 {
		return false
	}
	lender, borrowers := s.lender(previous)
	return borrowers < maxBorrowers && bytes.Equal(lender.workload, r.workload) && bytes.Equal(lender.labels(), r.labels())
}

// lender returns the record that has an event's workload and labels, and how many events back that is.
func (s *store) lender(i ref) (_ record, back int) {
	for ; s.event(i).text&borrows != 0; back++ {
		i = s.event(i).previous
	}
	return s.record(i), back
}

// storedBytes returns how much an event has in the heap.
func (s *store) storedBytes(e *event) int {
	if e.text&borrows != 0 {
		return 2 + int(binary.LittleEndian.Uint16(s.text.from(e.offset())))
	}
	return e.textBytes()
}

func (r *record) textBytes() int {
	return len(r.workload) + len(r.details) + verdictBytes*int(bit(r.is(harmless)))
}

func (e *event) offset() uint64 { return e.text &^ borrows >> (2 * lengthBits) }

func (e *event) textBytes() int {
	return int(e.text>>lengthBits&lengthMask+e.text&lengthMask) + verdictBytes*int(bit(e.is(harmless)))
}

func (s *store) event(i ref) *event { return &s.events[i-1] }

func (s *store) record(i ref) record {
	e := s.event(i)
	text, middle := s.text.from(e.offset()), e.text>>lengthBits&lengthMask
	if e.text&borrows != 0 {
		lender, _ := s.lender(i)
		details := append(make([]byte, 0, e.text&lengthMask), text[2:s.storedBytes(e)]...)
		return record{e.fact, lender.workload, append(details, lender.labels()...), e.from, i}
	}
	end := middle + e.text&lengthMask
	r := record{e.fact, text[:middle:middle], text[middle:end:end], e.from, i}
	if e.is(harmless) {
		r.verdict = hop.Time(binary.LittleEndian.Uint64(text[end:]))
	}
	return r
}

// appendCopies appends the records of r's event.
func (s *store) appendCopies(dst []record, r *record) []record {
	hash := r.hash()
	probe(s.copies, hash, func(i ref) bool {
		if s.event(i).hash == hash {
			if found := s.record(i); sameEvent(&found, r) {
				dst = append(dst, found)
			}
		}
		return false
	})
	return dst
}

// hasCopies reports whether e may be one of several copies.
func (s *store) hasCopies(e *event) bool {
	count := 0
	probe(s.copies, e.hash, func(i ref) bool {
		count += int(bit(s.event(i).hash == e.hash))
		return false
	})
	return count > 1
}

// last returns the address's newest event.
func (s *store) last(a address.Address) ref { return *s.newestSlot(a) }

// appendRecords appends what decides an address's owners in [from, to) at position v.
// With a from of 0, that is all of its records that count before to.
func (s *store) appendRecords(dst []record, a address.Address, v Position, from, to hop.Time) []record {
	if h := s.histories[a]; len(s.tombstones) == 0 || h != nil && !h.claimed {
		return s.appendStored(dst, a, v, from, to)
	}
	first := len(dst)
	dst = s.appendEnds(s.appendStored(dst, a, v, from, hop.Forever), first, v)
	return dst[:first+len(slices.DeleteFunc(dst[first:], func(r record) bool { return r.from >= to }))]
}

func (s *store) appendStored(dst []record, a address.Address, v Position, from, to hop.Time) []record {
	if h := s.histories[a]; h != nil {
		return h.appendRecords(dst, s, v, from, to)
	}
	for i := s.last(a); i != 0; i = s.event(i).previous {
		if e := s.event(i); e.at <= v && e.from < to {
			dst = append(dst, s.record(i))
		}
	}
	return dst
}

// hasOneSource reports whether e's source has sent all of its address's events up to it.
func (s *store) hasOneSource(e *event) bool {
	for i := e.previous; i != 0; i = s.event(i).previous {
		if s.event(i).source != e.source {
			return false
		}
	}
	return true
}

// followed says of each event whether its address has a newer one.
func (s *store) followed() []bool {
	followed := make([]bool, len(s.events)+1)
	for i := range s.events {
		followed[s.events[i].previous] = true
	}
	return followed[1:]
}

func (s *store) newestSlot(a address.Address) *ref {
	return probe(s.newest, hashAddress(a), func(i ref) bool { return s.event(i).addr == a })
}

// hashAddress stays in registers. Hashing the address's bytes made each step of a rebuild
// wait for the one before.
func hashAddress(a address.Address) uint32 {
	ip := mix(uint64(a.IP[0])<<32|uint64(a.IP[1]), uint64(a.IP[2])<<32|uint64(a.IP[3]))
	return uint32(mix(ip, uint64(a.Network)<<16|uint64(a.HostBits)))
}

// hash and fingerprint are the same for copies of one event, and for revisions of one claim.
func (r *record) hash() uint32 { return uint32(r.fingerprint()) }

func (r *record) fingerprint() uint64 {
	if r.is(isClaim) {
		return mix(mix(uint64(hashAddress(r.addr))<<32|uint64(r.source), xxhash.Sum64(r.claimID())), xxhash.Sum64(r.workload))
	}
	return mix(mix(uint64(hashAddress(r.addr))<<32|uint64(r.party), uint64(r.time)), xxhash.Sum64(r.workload))
}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9E3779B97F4A7C15, b^0xC2B2AE3D27D4EB4F)
	return high ^ low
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
