package join

import (
	"iter"
	"math"
	"slices"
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
	id      addressID // noID for a range.
	ordinal uint32    // In its table.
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

// A changeLog lists the changes at the positions in (base, head], in order. It is kept in pages,
// so a backlog of a million is never copied, and its memory goes as it is trimmed.
type changeLog struct {
	base, head lease.Position
	// The serials in [first, end) are listed. The first page has first.
	first, end serial
	pages      []*[pageChanges]change
}

const pageChanges = 256

func newChangeLog(at lease.Position) changeLog {
	return changeLog{base: at, head: at, first: 1, end: 1}
}

func (l *changeLog) len() int { return int(l.end - l.first) }

func (l *changeLog) at(s serial) *change {
	return &l.pages[s/pageChanges-l.first/pageChanges][s%pageChanges]
}

// version returns that of a position from base to head.
func (l *changeLog) version(v lease.Position) version {
	if v < l.base || v > l.head {
		panic("BUG: the joiner was asked about a position outside its last Seek")
	}
	return version{v, l.first + serial(sort.Search(int(l.end-l.first), func(i int) bool { return l.at(l.first+serial(i)).At > v }))}
}

// between yields the changes that v has and u lacks.
func (l *changeLog) between(u, v serial) iter.Seq2[serial, *change] {
	return func(yield func(serial, *change) bool) {
		for s := u; s < v && yield(s, l.at(s)); {
			s++
		}
	}
}

// add appends a change, given its address's previous one, and returns its serial.
func (l *changeLog) add(c change) serial {
	c.jump, c.leap = c.previous, 1
	if c.previous >= l.first {
		if p := l.at(c.previous); p.jump >= l.first && l.at(p.jump).leap == p.leap {
			c.jump, c.leap = l.at(p.jump).jump, 2*p.leap+1
		}
	}
	if int(l.end/pageChanges-l.first/pageChanges) == len(l.pages) {
		l.pages = append(l.pages, new([pageChanges]change))
	}
	*l.at(l.end) = c
	l.end++
	return l.end - 1
}

// trim drops the changes up to position v, which is from base to head.
func (l *changeLog) trim(v lease.Position) {
	first := l.version(v).next
	l.pages = slices.Delete(l.pages, 0, int(first/pageChanges-l.first/pageChanges))
	l.base, l.first = v, first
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
