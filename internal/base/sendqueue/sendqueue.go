// Package sendqueue orders the batches that one source has yet to send: live ones newest
// first, and the backlog oldest first, so that progress moves as it drains.
//
// Each kind has its own senders, so neither waits for the other. A sender chooses its batch
// only once the cluster has given it credit, which may be much later.
package sendqueue

import (
	"math"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// A Queue is not safe for concurrent use. Its zero value is empty. Times are Unix nanoseconds.
type Queue[T any] struct {
	live, backlog []Entry[T]
	// senders counts those at work, and choosing those of them that have no batch yet.
	senders, choosing [wire.Kinds]int
}

// An Entry is a waiting batch.
type Entry[T any] struct {
	Batch            T
	Bytes            int
	Earliest, Latest int64

	floor int64 // In the backlog: the least Earliest from this entry on.
}

// Add queues a batch.
func (q *Queue[T]) Add(e Entry[T], now int64) {
	if q.age(now); e.isLive(now) {
		q.live = append(q.live, e)
	} else {
		q.addToBacklog(e)
	}
}

func (e *Entry[T]) isLive(now int64) bool { return wire.KindAt(e.Latest, now) == wire.Live }

func (q *Queue[T]) addToBacklog(e Entry[T]) {
	e.floor = e.Earliest
	for i := len(q.backlog) - 1; i >= 0 && q.backlog[i].floor > e.floor; i-- {
		q.backlog[i].floor = e.floor
	}
	q.backlog = append(q.backlog, e)
}

func (q *Queue[T]) age(now int64) {
	q.live = slices.DeleteFunc(q.live, func(e Entry[T]) bool {
		if !e.isLive(now) {
			q.addToBacklog(e)
		}
		return !e.isLive(now)
	})
}

// Hire returns the claim of one more sender, if a batch lacks one and its kind has fewer
// than limit. That sender may call Take once, and must call Dismiss.
func (q *Queue[T]) Hire(limit int, now int64) (wire.Claim, bool) {
	q.age(now)
	for kind, list := range [][]Entry[T]{wire.Live: q.live, wire.Backlog: q.backlog} {
		if q.senders[kind] < limit && q.choosing[kind] < len(list) {
			claim := wire.Claim{Kind: wire.Kind(kind), Bytes: list[q.choosing[kind]].Bytes, Earliest: list[0].Earliest}
			q.senders[kind]++
			q.choosing[kind]++
			return claim, true
		}
	}
	return wire.Claim{}, false
}

// Take removes the batch that a sender is to send now, if there still is one of its kind.
func (q *Queue[T]) Take(kind wire.Kind, now int64) (batch T, ok bool) {
	q.age(now)
	switch last := len(q.live) - 1; {
	case kind == wire.Live && last >= 0:
		batch = q.live[last].Batch
		q.live[last], q.live = Entry[T]{}, q.live[:last]
	case kind == wire.Backlog && len(q.backlog) > 0:
		batch = q.backlog[0].Batch
		q.backlog[0], q.backlog = Entry[T]{}, q.backlog[1:]
	default:
		return batch, false
	}
	q.choosing[kind]--
	return batch, true
}

// Dismiss ends a sender's work. Took says whether Take gave it a batch.
func (q *Queue[T]) Dismiss(kind wire.Kind, took bool) {
	if q.senders[kind]--; !took {
		q.choosing[kind]--
	}
}

// Len returns how many batches wait.
func (q *Queue[T]) Len() int { return len(q.live) + len(q.backlog) }

// Earliest returns the least Earliest of the waiting batches, or math.MaxInt64.
func (q *Queue[T]) Earliest() int64 {
	earliest := int64(math.MaxInt64)
	if len(q.backlog) > 0 {
		earliest = q.backlog[0].floor
	}
	for _, e := range q.live {
		earliest = min(earliest, e.Earliest)
	}
	return earliest
}

// All yields the waiting batches, the backlog first.
func (q *Queue[T]) All(yield func(T) bool) {
	for _, list := range [][]Entry[T]{q.backlog, q.live} {
		for _, e := range list {
			if !yield(e.Batch) {
				return
			}
		}
	}
}
