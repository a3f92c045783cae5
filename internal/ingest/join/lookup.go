package join

import (
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
)

// lookUp finds the block's moves in its index. It reads the buckets of the suspects that
// have ids there. If others are suspects too, it reads all the strays.
func (m *mover) lookUp(ix *index) error {
	m.reset()
	m.book = ix.book
	m.touched.reset(int(ix.nobody()))
	for _, id := range m.suspects.ids {
		l := &m.owners.listings[id]
		listed := ix.table == m.owners.table && (ix.listed == ix.table.used || l.ordinal < ix.listed)
		if ix.table != m.owners.table {
			id, listed = ix.idOf(&l.Address)
		}
		if listed {
			m.touched.add(id)
		} else {
			m.sieve.add(keyOf(&l.Address))
		}
	}
	slices.Sort(m.touched.ids)
	// An older table may list IPs that the joiner's no longer does, and a range decides for those.
	if m.suspects.ranges != nil && ix.table != m.owners.table {
		m.suspects.all = true
	}
	if err := m.search(ix, &ix.pairs, m.suspects.all, m.findPairs); err != nil {
		return err
	}
	return m.search(ix, &ix.strays, m.suspects.all || m.suspects.ranges != nil || !m.sieve.isEmpty(), m.findStrays)
}

// search judges the flows that find finds in a section: in all of it, or in the touched buckets.
func (m *mover) search(ix *index, s *section, whole bool, find func(ix *index, bucket int, records []byte)) error {
	if whole {
		m.buckets = s.allBuckets(m.buckets[:0])
	} else {
		m.buckets = s.buckets(m.buckets[:0], m.touched.ids)
	}
	m.blur = 1<<s.tickShift - 1
	err := s.read(ix.place, &m.buffer, m.buckets, func(bucket int, records []byte) error {
		find(ix, bucket, records)
		if len(m.found) < chunkFlows {
			return nil
		}
		return m.judge()
	})
	if err != nil {
		return err
	}
	return m.judge()
}

func (m *mover) findPairs(ix *index, bucket int, records []byte) {
	l, touched, all := ix.pairs.layout, m.touched, m.suspects.all
	for ; len(records) >= wordBytes; records = records[wordBytes:] {
		word := binary.LittleEndian.Uint64(records)
		own := l.own(bucket, word)
		if !touched.has(own) && !all {
			continue
		}
		// A flow with a suspect at both ends is found twice, and moved by its source.
		other := addressID(l.other(word))
		if l.ownEnd(word) == source || !all && !touched.has(other) {
			m.found = append(m.found, l.flow(word, m.endOf(ix, own), m.endOf(ix, other)))
		}
	}
}

func (m *mover) findStrays(ix *index, bucket int, records []byte) {
	l := ix.strays.layout
	spelled := m.suspects.ranges != nil || !m.sieve.isEmpty()
	isSuspect := func(a *address.Address) bool { return spelled && (m.sieve.passes(keyOf(a)) || m.suspects.inRange(a)) }
	var other, src address.Address
	for len(records) >= wordBytes {
		word := binary.LittleEndian.Uint64(records)
		own := l.own(bucket, word)
		records = parseIP(&other, l.other(word), records[wordBytes:])
		wanted := m.suspects.all || m.touched.has(own) || isSuspect(&other)
		if own == ix.nobody() {
			records = parseIP(&src, binary.LittleEndian.Uint32(records), records[4:])
			if wanted || isSuspect(&src) {
				m.found = append(m.found, l.flow(word, m.wide.add(&src), m.wide.add(&other)))
			}
		} else if wanted {
			m.found = append(m.found, l.flow(word, m.endOf(ix, own), m.wide.add(&other)))
		}
	}
}

// endOf returns the word for one of an index's ids.
func (m *mover) endOf(ix *index, id addressID) endWord {
	if ix.table == m.owners.table {
		return idSpace | endWord(id)
	}
	return m.wide.add(&ix.table.listings[id].Address)
}
