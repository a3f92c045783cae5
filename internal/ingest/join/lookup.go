package join

import (
	"encoding/binary"

	"github.com/leasemap/leasemap/internal/base/address"
)

// lookUp finds the block's moves in its index. It reads the buckets of the suspects, and if
// a range has changed, those of all unlisted addresses.
func (m *mover) lookUp(ix *index) error {
	m.reset()
	m.book, m.blur = ix.book, 1<<ix.tickShift-1
	m.touched.reset(int(ix.ids))
	for _, s := range m.suspects.listed {
		m.touched.add(ix.idOf(m.owners.table, s))
	}
	// An older table may list IPs that the joiner's no longer does, and a range decides for those.
	if m.suspects.ranges != nil && ix.table != m.owners.table {
		m.suspects.all = true
	}
	m.wholeFrom = noID
	if m.suspects.all {
		m.wholeFrom = 0
	} else if m.suspects.ranges != nil {
		m.wholeFrom = ix.hashed
	}
	m.buckets = ix.buckets(m.buckets[:0], m.touched.ids, m.wholeFrom, &m.wanted)
	err := ix.read(&m.buffer, m.buckets, func(bucket int, records []byte) error {
		m.find(ix, bucket, records)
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

// find takes the flows of a bucket's records whose own ends are suspects.
func (m *mover) find(ix *index, bucket int, records []byte) {
	l, touched, wholeFrom := ix.layout, m.touched, m.wholeFrom
	plain := addressID(bucket+1)<<l.lowBits <= min(l.hashed, wholeFrom)
	for len(records) >= wordBytes {
		if plain {
			if records = l.passOver(records, bucket, touched.bits); len(records) < wordBytes {
				return
			}
		}
		word, size := binary.LittleEndian.Uint64(records), uint32(wordBytes)
		own, other := l.own(bucket, word), l.other(word)
		if max(own, other) >= l.hashed {
			size += l.spelledBytes(own) + l.spelledBytes(other)
		}
		if touched.has(own) || own >= wholeFrom {
			m.take(ix, word, own, other, records[wordBytes:size])
		}
		records = records[size:]
	}
}

// passOver returns a bucket's records from the first whose own end is touched, or whose other
// is unlisted. Most that a pass reads are neither.
func (l *layout) passOver(records []byte, bucket int, touched []uint64) []byte {
	first, ownMask := uint64(bucket)<<l.lowBits, uint64(1)<<l.lowBits-1
	otherMask, hashed := uint64(1)<<l.tickAt-1, uint64(l.hashed)<<l.otherAt
	at := 0
	for ; at+wordBytes <= len(records); at += wordBytes {
		word := binary.LittleEndian.Uint64(records[at : at+wordBytes : at+wordBytes])
		if own := first | word&ownMask; touched[own/64]&(1<<(own%64)) != 0 || word&otherMask >= hashed {
			break
		}
	}
	return records[at:]
}

// take adds a record's flow to those found, if its own end is a suspect. A flow with a
// suspect at both ends is taken from its source's record alone.
func (m *mover) take(ix *index, word uint64, own, other addressID, spelled []byte) {
	src, dst, e, at := own, other, ix.ownEnd(word), ix.time(word)
	if m.settled-at > m.blur {
		return
	}
	if e == destination {
		if m.suspects.all || m.touched.has(other) {
			return
		}
		src, dst = other, own
	}
	if m.wholeFrom == ix.hashed && ix.spelledBytes(own) == wideBytes && !m.suspects.ranges.hasWide && !m.touched.has(own) {
		return
	}
	// A change seldom covers all of a busy address's flows, and the other end is a cache miss.
	if own < ix.hashed && ix.table == m.owners.table && m.wholeFrom == noID && !m.touched.has(other) {
		if v := m.onListed(own, at); v.was == v.is && v.Until-at > m.blur && (e == source || !m.owners.isMiss(ix.book[ix.code(word)].marks(), v.is)) {
			return
		}
	}
	kept, n := len(m.wide), ix.spelledBytes(src)
	srcWord, dstWord := m.endOf(ix, src, spelled[:n]), m.endOf(ix, dst, spelled[n:])
	if m.wholeFrom == ix.hashed {
		bySource := m.isSuspect(ix, src, srcWord)
		if e == source && !bySource || e == destination && (bySource || !m.isSuspect(ix, dst, dstWord)) {
			m.wide = m.wide[:kept]
			return
		}
	}
	m.found = append(m.found, flow{})
	ix.setFlow(&m.found[len(m.found)-1], word, srcWord, dstWord)
}

func (m *mover) isSuspect(ix *index, id addressID, w endWord) bool {
	return m.touched.has(id) || id >= ix.hashed && m.suspects.inRange(w, m.wide)
}

// endOf returns the word for one end of a record.
func (m *mover) endOf(ix *index, id addressID, spelled []byte) endWord {
	switch {
	case len(spelled) > 0:
		return m.wide.addSpelled(spelled)
	case ix.table == m.owners.table:
		return idSpace | endWord(id)
	}
	var spare address.Address
	return m.wide.add(ix.table.address(id, &spare))
}
