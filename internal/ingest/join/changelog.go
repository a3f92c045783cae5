package join

import (
	"math"
	"sort"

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
	// shortcut is an earlier change of the address, at which a long search once ended.
	shortcut serial
	// before has some of the address's spans as they were until this change. It may be nil.
	before *stretch
}

// A changeLog lists the changes at the positions in (base, head], in order.
type changeLog struct {
	base, head lease.Position
	first      serial // Of changes[0].
	changes    []change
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

// restart empties the log, and puts it at position v. Serials go on rising, so that none
// from before is taken for a change in the log.
func (l *changeLog) restart(v lease.Position) {
	*l = changeLog{base: v, head: v, first: max(1, l.end())}
}

// trim drops the changes up to position v, which is from base to head.
func (l *changeLog) trim(v lease.Position) {
	n := l.version(v).next - l.first
	clear(l.changes[:n])
	l.base, l.first, l.changes = v, l.first+n, l.changes[n:]
}

// longSearch is the most steps that oldestMissing repeats for every flow of an address.
const longSearch = 4

// oldestMissing returns the first of an address's changes that v lacks. It must lack the newest.
func (l *changeLog) oldestMissing(newest serial, v version) *change {
	at, steps := newest, 0
	start := l.at(newest)
	if start.shortcut >= v.next {
		at = start.shortcut
	}
	for ; l.at(at).previous >= v.next; steps++ {
		at = l.at(at).previous
	}
	if steps > longSearch {
		start.shortcut = at
	}
	return l.at(at)
}
