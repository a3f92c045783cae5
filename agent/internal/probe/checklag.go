package probe

import (
	"time"

	"github.com/leasemap/leasemap/internal/ingest/probed"
)

// A lag changes in steps of lagStep, and falls only by lagFall or more, since the cluster stores each change.
const lagStep, lagFall = 10 * time.Second, 30 * time.Second

// A checkLag is how far progress may pass a call that has not been checked. A large fleet asks so seldom that
// waiting for the check would make every probe look behind. The cluster keeps windows open that much longer instead.
//
// Invariant: progress is never further past such a call than any lag that the cluster may now have.
type checkLag struct {
	stated, allowed time.Duration
	// isNew says that no query with the stated lag has been answered.
	isNew bool
}

// stored follows the answer to a query that had the stated lag. Oldest is the age of the oldest call that is still unchecked.
// It reports whether the next query should come soon.
func (l *checkLag) stored(every, oldest time.Duration) (hurry bool) {
	l.allowed, l.isNew = l.stated, false
	switch need := (every + probed.Round(every) + stateWithin + askGap + lagStep).Truncate(lagStep); {
	case every > probed.MinEvery && need > l.stated:
		l.stated, l.isNew = need, true
	case need <= l.stated-lagFall && oldest <= need:
		*l = checkLag{need, need, true}
	}
	return l.stated > l.allowed
}
