package observe

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// others is the id of outage.Others in a window's rows. No service has it.
const others = hop.ServiceID(hop.MaxServices)

// A pair weighs 1, and so does each port to which it relays. Each at which it fails weighs failureWeight, since victims are dear.
const failureWeight = 2

// A crowd is a callee's plain callers, or its middleboxes. Those are apart, so that many callers hide no relay.
type crowd uint32

func crowdOf(callee hop.ServiceID, middleboxes bool) crowd {
	return crowd(callee)<<1 | crowd(packed.Bit(middleboxes))
}

// A census has the weights of a window's crowds.
type census struct {
	tally tally
	// large has those with over fewPaths callers.
	large map[crowd]int
}

// hasCaller reports whether the judge takes the rows of a kind by their callers.
func hasCaller(k hop.Kind) bool {
	return k != hop.Answered && k != hop.Served && !k.ByIP() && !isIgnored(k)
}

func isIgnored(k hop.Kind) bool { return k == hop.Undirected || k == hop.Translated }

// add takes all shards' rows of some callees. Rows that are alike count once, so it is no matter how they are split.
func (c *census) add(windows []shard.WindowRows) {
	const kindShift, callerShift, crowdShift = 16, 18, 40
	const relayed, failure, released = 1, 2, 3
	byPort := [...]uint64{hop.Relayed: relayed, hop.Failure: failure, hop.Released: released}
	var keys []uint64
	for _, w := range windows {
		keys = slices.Grow(keys, len(w.Rows))
		for _, r := range w.Rows {
			p := &w.Paths[r.Path]
			if r.Flows == 0 || !hasCaller(p.Kind) {
				continue
			}
			key := uint64(crowdOf(p.Callee, r.Caller.Middlebox()))<<crowdShift | uint64(r.Caller.Service())<<callerShift
			if p.Kind.ByPort() {
				key |= byPort[p.Kind]<<kindShift | uint64(p.Port)
			}
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for keys = slices.Compact(keys); len(keys) > 0; {
		own, last, callers, weight := crowd(keys[0]>>crowdShift), ^uint64(0), 0, 0
		for ; len(keys) > 0 && crowd(keys[0]>>crowdShift) == own; keys = keys[1:] {
			if caller := keys[0] >> callerShift; caller != last {
				last, callers = caller, callers+1
			}
			if keys[0]>>kindShift%4 < failure {
				weight++
			} else {
				weight += failureWeight
			}
		}
		if c.tally.add(weight); callers > fewPaths {
			c.large[own] = weight
		}
	}
}

// summed returns the crowds that are judged by their sums.
func (c *census) summed() map[crowd]bool {
	crowded, summed := c.tally.crowded(pathBound, 1), map[crowd]bool{}
	for own, weight := range c.large {
		if crowded(weight) {
			summed[own] = true
		}
	}
	return summed
}

// isPlainlyWithinBound spares nearly every window its census.
func isPlainlyWithinBound(windows []shard.WindowRows) bool {
	var weights hop.PerService[int]
	all, rows := 0, 0
	for _, w := range windows {
		rows += len(w.Rows)
	}
	if rows*failureWeight <= pathBound.each {
		return true
	}
	for _, w := range windows {
		for _, r := range w.Rows {
			p, weight := &w.Paths[r.Path], 1
			if !hasCaller(p.Kind) {
				continue
			} else if p.Kind == hop.Failure || p.Kind == hop.Released {
				weight = failureWeight
			}
			own := weights.At(p.Callee)
			if all, *own = all+weight, *own+weight; all > pathBound.all || *own > pathBound.each {
				return false
			}
		}
	}
	return true
}

// bounded returns a whole window's rows as they are judged, and the crowds that it has summed.
func bounded(windows []shard.WindowRows) ([]shard.WindowRows, map[crowd]bool) {
	if isPlainlyWithinBound(windows) {
		return windows, nil
	}
	c := census{large: map[crowd]int{}}
	c.add(windows)
	summed := c.summed()
	return sumCrowds(windows, summed), summed
}

// sumCrowds returns all shards' rows of some callees, with one row of others for each path and role of the crowds that are summed.
func sumCrowds(windows []shard.WindowRows, summed map[crowd]bool) (kept []shard.WindowRows) {
	if len(windows) == 0 {
		return nil
	}
	type sumKey struct {
		path collapse.Path
		role hop.Role
	}
	sums, places := shard.WindowRows{At: windows[0].At}, map[sumKey]int{}
	for _, w := range windows {
		own := shard.WindowRows{At: w.At, Paths: w.Paths}
		for _, r := range w.Rows {
			p := &w.Paths[r.Path]
			if isIgnored(p.Kind) {
				continue
			}
			if !hasCaller(p.Kind) || !summed[crowdOf(p.Callee, r.Caller.Middlebox())] {
				own.Rows = append(own.Rows, r)
				continue
			}
			key := sumKey{*p, r.Caller.Role()}
			i, has := places[key]
			if !has {
				i, places[key] = len(sums.Rows), len(sums.Rows)
				sums.Paths, sums.Rows = append(sums.Paths, *p), append(sums.Rows, shard.WindowRow{Path: collapse.PathID(i), Caller: hop.NewParty(others, key.role)})
			}
			sums.Rows[i].Count = sums.Rows[i].Plus(r.Count)
		}
		kept = append(kept, own)
	}
	return append(kept, sums)
}

// withOthers returns facts that know of others, if some crowds are summed.
func (f *facts) withOthers(summed map[crowd]bool) *facts {
	if len(summed) == 0 {
		return f
	}
	own := *f
	own.names, own.table, own.summed = namesWithOthers{f.names}, leasesWithOthers{f.table}, summed
	return &own
}

// hidesRelay reports whether a row has the entries for a relay that is in a sum. That relay would seem to have stopped.
func (f *facts) hidesRelay(r row) bool {
	return r.signal == entries && f.summed[crowdOf(hop.ServiceID(r.service), true)]
}

type namesWithOthers struct{ Names }

func (n namesWithOthers) Name(s hop.ServiceID) string {
	if s == others {
		return outage.Others
	}
	return n.Names.Name(s)
}

type leasesWithOthers struct{ Leases }

func (l leasesWithOthers) HasBeenProxy(s hop.ServiceID) bool {
	return s != others && l.Leases.HasBeenProxy(s)
}

func (l leasesWithOthers) UnreadyIn(s hop.ServiceID, w hop.Window) (unready bool, until hop.Window) {
	if s == others {
		return false, hop.Forever.Window()
	}
	return l.Leases.UnreadyIn(s, w)
}
