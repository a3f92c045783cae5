package join

import (
	"math"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A serial numbers the changes of a changeLog, from 1. It also stands for a version of
// the lease table: the one with the changes before it.
type serial uint32

// maxSerial leaves room for any one advance. A log that passes it is started afresh.
const maxSerial = math.MaxUint32 / 2

// A version is the lease table at one position.
type version struct {
	position lease.Position
	// next is the first change that it lacks.
	next serial
}

// A change is one new event of an IP or range.
type change struct {
	lease.Change
	id addressID // noID for a range.
	// previous is the address's change before this one. It may have left the log, or be zero.
	previous serial
	// jump is the address's change that is leap before this one. Leaps are those of a skew
	// binary list, so a search takes a logarithmic number of steps.
	jump serial
	leap uint32
	// before has some of the address's spans as they were until this change's position.
	before timeline
}

func (c *change) period() Period { return Period{c.From, c.Until} }

// A changeLog lists the changes at the positions in (base, head], in order.
type changeLog struct {
	base, head lease.Position
	first      serial // Of changes[0].
	changes    []change
	// trimmed counts the changes that were dropped since the rest were last copied.
	trimmed int
}

func (l *changeLog) at(s serial) *change { return &l.changes[s-l.first] }

func (l *changeLog) end() serial { return l.first + serial(len(l.changes)) }

// version returns that of a position from base to head.
func (l *changeLog) version(v lease.Position) version {
	if v < l.base || v > l.head {
		panic("BUG: the joiner was asked about a position outside its last Seek")
	}
	return version{v, l.first + serial(sort.Search(len(l.changes), func(i int) bool { return l.changes[i].At > v }))}
}

// between returns the changes that v has and u lacks.
func (l *changeLog) between(u, v serial) []change { return l.changes[u-l.first : v-l.first] }

// add appends a change, given its address's previous one, and returns its serial.
func (l *changeLog) add(c change) serial {
	c.jump, c.leap = c.previous, 1
	if c.previous >= l.first {
		if p := l.at(c.previous); p.jump >= l.first && l.at(p.jump).leap == p.leap {
			c.jump, c.leap = l.at(p.jump).jump, 2*p.leap+1
		}
	}
	l.changes = append(l.changes, c)
	return l.end() - 1
}

// trim drops the changes up to position v, which is from base to head.
func (l *changeLog) trim(v lease.Position) {
	n := l.version(v).next - l.first
	clear(l.changes[:n])
	l.base, l.first, l.changes = v, l.first+n, l.changes[n:]
	if l.trimmed += int(n); l.trimmed > len(l.changes) { // Or a backlog's memory would outlast it.
		l.changes, l.trimmed = append([]change(nil), l.changes...), 0
	}
}

// longSearch is the most changes of an address that are looked at for one flow.
const longSearch = 32

// hiding returns a change before which an address's holder at some time was the same as in
// version v, or nil if it is the same now. That is so throughout the period that it returns.
// V must lack the address's newest change.
func (l *changeLog) hiding(newest serial, v version, at hop.Time) (found *change, same Period) {
	s, same := newest, Always
	for range longSearch {
		switch c := l.at(s); {
		case at < c.From:
			same.Until = min(same.Until, c.From)
		case at >= c.Until:
			same.From = max(same.From, c.Until)
		default:
			found, same = c, Always
		}
		if s = l.at(s).previous; s < v.next {
			return found, same
		}
	}
	return l.oldestMissing(s, v), Always
}

// oldestMissing returns the first of an address's changes that v lacks, given one that it lacks.
func (l *changeLog) oldestMissing(s serial, v version) *change {
	for c := l.at(s); ; {
		switch {
		case c.jump >= v.next:
			c = l.at(c.jump)
		case c.previous >= v.next:
			c = l.at(c.previous)
		default:
			return c
		}
	}
}
