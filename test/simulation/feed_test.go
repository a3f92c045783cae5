package simulation

import (
	"slices"
	"time"
)

// A feed hands records to their sender as they reach it: late, and out of order.
type feed[T any] struct {
	waiting []arrival[T]
	takenAt time.Time
}

// A tardy record reaches its sender after the sender may have claimed to be past it.
type arrival[T any] struct {
	record        T
	time, arrives time.Time
	tardy         bool
}

func (f *feed[T]) take(now time.Time) (punctual, tardy []T) {
	f.takenAt = now
	f.waiting = slices.DeleteFunc(f.waiting, func(a arrival[T]) bool {
		switch {
		case a.arrives.After(now):
			return false
		case a.tardy:
			tardy = append(tardy, a.record)
		default:
			punctual = append(punctual, a.record)
		}
		return true
	})
	return punctual, tardy
}

func (f *feed[T]) completeBefore(now time.Time) time.Time {
	for _, a := range f.waiting {
		if !a.tardy {
			now = earlier(now, a.time)
		}
	}
	return now
}

func (f *feed[T]) exhausted() bool { return len(f.waiting) == 0 && !f.takenAt.IsZero() }

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
