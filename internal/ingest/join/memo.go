package join

import "github.com/leasemap/leasemap/internal/base/hop"

// A verdict is an address's owner in the two versions of a move, during some times.
type verdict struct {
	Period
	was, is hop.Party
}

func (v *verdict) covers(at hop.Time) bool { return uint64(at-v.From) < uint64(v.Until-v.From) }

const (
	// memoBits gives a memo 1.5 MB, and room for most of the addresses that a heavy pass changes.
	memoBits = 15
	// olderVerdicts is enough for a block of an address that changes hands three times a second.
	olderVerdicts = 16
)

// A memo has the last few verdicts on some listed IPs, for one pair of versions. Most blocks of
// a pass have the same pair, and come in order of time. So a tenant is looked up about once
// a pass, and not for each of its blocks.
type memo struct {
	table   *table
	was, is serial
	// Only the entries of this generation count.
	generation uint64
	entries    []memoEntry

	// inRange is the last verdict on an unlisted IP, which holds for all whose longest range is the same.
	inRange verdict
	longest *leasedRange
}

type memoEntry struct {
	generation uint64
	id         addressID
	// n verdicts have gone to older, which is a ring.
	n      uint32
	newest verdict
	older  *[olderVerdicts]verdict
}

// use forgets the verdicts, unless they are on the same versions and ids.
func (m *memo) use(t *table, was, is version) {
	if m.table == t && m.was == was.next && m.is == is.next {
		return
	}
	m.table, m.was, m.is, m.generation, m.inRange = t, was.next, is.next, m.generation+1, verdict{}
	if size := 1 << min(width(len(t.slots)), memoBits); len(m.entries) < size {
		m.entries = make([]memoEntry, size)
	}
}

// forget is for verdicts that may rest on a failed read.
func (m *memo) forget() { m.table = nil }

func (m *memo) entry(id addressID) *memoEntry { return &m.entries[int(id)&(len(m.entries)-1)] }

func (m *memo) find(id addressID, at hop.Time) *verdict {
	e := m.entry(id)
	if e.generation != m.generation || e.id != id {
		return nil
	}
	if e.newest.covers(at) {
		return &e.newest
	}
	for i := range min(e.n, olderVerdicts) {
		if v := &e.older[(e.n-1-i)%olderVerdicts]; v.covers(at) {
			return v
		}
	}
	return nil
}

func (m *memo) add(id addressID, v verdict) *verdict {
	e := m.entry(id)
	if e.generation != m.generation || e.id != id {
		e.generation, e.id, e.n = m.generation, id, 0
	} else {
		if e.older == nil {
			e.older = new([olderVerdicts]verdict)
		}
		e.older[e.n%olderVerdicts] = e.newest
		e.n++
	}
	e.newest = v
	return &e.newest
}
