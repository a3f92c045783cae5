package client

import (
	"cmp"
	"slices"
	"time"
)

const (
	// strayAhead is how far past the probe's clock a flow is a stray. It is half of
	// what a cluster allows by default.
	strayAhead = 30 * time.Second
	// strayBehind is the least gap that sets older flows apart from newer ones.
	strayBehind = time.Hour
	// maxFutureGroups bounds the batches that one cut makes of flows from the future.
	maxFutureGroups = 64
)

// A record is a flow or a request.
type record interface{ UnixNano() int64 }

func byTime[R record](a, b R) int { return cmp.Compare(a.UnixNano(), b.UnixNano()) }

// setApart divides flows, in place, so that those which may be refused for their time share no
// batch with those between from and until. Main is the newest group of those, or -1 if there is none.
func setApart[R record](flows []R, from, until int64) (groups [][]R, main int) {
	var past, future []R
	timely := slices.DeleteFunc(flows, func(f R) bool {
		if f.UnixNano() < from {
			past = append(past, f)
		} else if f.UnixNano() > until {
			future = append(future, f)
		}
		return f.UnixNano() < from || f.UnixNano() > until
	})
	groups = splitAtGaps(timely)
	return slices.Concat(groups, splitAtGaps(past), splitFuture(future)), len(groups) - 1
}

// splitFuture keeps each group short. It is refused until its last flow is due, and holds progress at its first.
func splitFuture[R record](flows []R) (groups [][]R) {
	slices.SortStableFunc(flows, byTime)
	for len(flows) > 0 {
		n := slices.IndexFunc(flows, func(f R) bool { return f.UnixNano()-flows[0].UnixNano() > int64(strayAhead) })
		if n < 0 || len(groups) == maxFutureGroups-1 {
			n = len(flows)
		}
		groups, flows = append(groups, flows[:n]), flows[n:]
	}
	return groups
}

// splitAtGaps returns the oldest first, so that progress is not inferred past a later seq. A gap must also
// be longer than all that follows it, which leaves an even replay whole, and bounds the number of groups.
func splitAtGaps[R record](flows []R) (groups [][]R) {
	if len(flows) == 0 {
		return nil
	}
	if newest := slices.MaxFunc(flows, byTime).UnixNano(); newest-slices.MinFunc(flows, byTime).UnixNano() > int64(strayBehind) {
		slices.SortStableFunc(flows, byTime)
		for i := len(flows) - 1; i > 0; i-- {
			if flows[i].UnixNano()-flows[i-1].UnixNano() > max(int64(strayBehind), newest-flows[i].UnixNano()) {
				groups, flows = append(groups, flows[i:]), flows[:i]
			}
		}
	}
	groups = append(groups, flows)
	slices.Reverse(groups)
	return groups
}
