package shard

import (
	"math/bits"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

const (
	// An index costs about as much as indexAfter scans, so it is built once the rows have had that many.
	indexAfter = 4
	// A merge drops the index, so changes then wait among the amends until they are one in indexedShare of the rows.
	indexedShare = 16
	// Rows that are under one in unindexedShare of those that merge cheaply are always scanned.
	unindexedShare = 128
	bucketRows     = 8
	// maxPickedCallers is the largest group whose rows are picked. Each takes a scan of the amends.
	maxPickedCallers = 64
)

// A callerIndex finds one caller's rows, which are sorted by callee. It is good for as long as their keys don't change.
type callerIndex struct {
	scans atomic.Int64
	built atomic.Pointer[callerBuckets]
}

// callerBuckets has the rows' places, in rising order within each bucket of callers.
type callerBuckets struct {
	starts, places []uint32
	mask           hop.ServiceID
}

func newCallerIndex(rows, cheap int) *callerIndex {
	if rows*unindexedShare < cheap {
		return nil
	}
	return new(callerIndex)
}

func (x *callerIndex) isBuilt() bool { return x != nil && x.built.Load() != nil }

// buckets returns nil if the keys are to be scanned.
func (x *callerIndex) buckets(keys []hop.Key) *callerBuckets {
	if x == nil {
		return nil
	}
	if x.built.Load() == nil && x.scans.Add(1) == indexAfter {
		x.built.Store(bucketCallers(keys, func(k *hop.Key) hop.ServiceID { return k.Caller().Service() }))
	}
	return x.built.Load()
}

func bucketCallers[Row any](rows []Row, caller func(*Row) hop.ServiceID) *callerBuckets {
	n := 1 << bits.Len(uint(len(rows)/bucketRows/2))
	mask, next, places := hop.ServiceID(n-1), make([]uint32, n+2), make([]uint32, len(rows))
	for i := range rows {
		next[caller(&rows[i])&mask+2]++
	}
	for i := range n {
		next[i+2] += next[i+1]
	}
	for i := range rows {
		at := &next[caller(&rows[i])&mask+1]
		places[*at] = uint32(i)
		*at++
	}
	return &callerBuckets{next, places, mask}
}

// of returns the places of a caller's rows, and of some others.
func (b *callerBuckets) of(caller hop.ServiceID) []uint32 {
	return b.places[b.starts[caller&b.mask]:b.starts[caller&b.mask+1]]
}

// A pickSpace is the memory that one caller's rows are gathered in.
type pickSpace struct {
	rows, changes collapse.Hops
	amends        amends
}

func appendHop(dst, from *collapse.Hops, at int) {
	dst.Keys, dst.Counts = append(dst.Keys, from.Keys[at]), append(dst.Counts, from.Counts[at])
}

func appendCaller(dst, from *collapse.Hops, caller hop.ServiceID) {
	for at := nextOfCaller(from.Keys, 0, caller); at < from.Len(); at = nextOfCaller(from.Keys, at+1, caller) {
		appendHop(dst, from, at)
	}
}

func nextOfCaller(keys []hop.Key, from int, caller hop.ServiceID) int {
	for i, k := range keys[from:] {
		if k.Caller().Service() == caller {
			return from + i
		}
	}
	return len(keys)
}

// visitCaller is amends.visit for one caller's rows. It picks them before it sums them.
func (t *tally) visitCaller(caller hop.ServiceID, space *pickSpace, use func(collapse.Hops)) {
	space.rows, space.changes, space.amends = space.rows.Slice(0, 0), space.changes.Slice(0, 0), space.amends[:0]
	if b := t.callers.buckets(t.rows.Keys); b == nil {
		appendCaller(&space.rows, &t.rows, caller)
	} else {
		for _, at := range b.of(caller) {
			if t.rows.Keys[at].Caller().Service() == caller {
				appendHop(&space.rows, &t.rows, int(at))
			}
		}
	}
	for i := range t.amends {
		start := space.changes.Len()
		appendCaller(&space.changes, &t.amends[i], caller)
		space.amends = append(space.amends, space.changes.Slice(start, space.changes.Len()))
	}
	space.amends.visit(collapse.AllKeys, space.rows, use)
}
