package query

import (
	"maps"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// sums is sumsOf for a reading's rows. The caller owns the result.
func (r *reading) sums(everyPair bool) map[subject]shard.Counts {
	if r.summed != nil {
		return maps.Clone(r.summed)
	}
	space := mergeSpace.Get().(*[]shard.Edge)
	defer mergeSpace.Put(space)
	*space = r.edges((*space)[:0])
	return sumsOf(*space, r.relays(), nil, everyPair)
}

// sumsOf returns the pooled counts of each callee's peers, and the counts of every subject or of those that
// may be ongoing. The lists are sorted. A link counts unless edges has its pair.
func sumsOf(edges, relays []shard.Edge, links []shard.Link, everyPair bool) map[subject]shard.Counts {
	s := summer{sums: map[subject]shard.Counts{}, pools: map[subject]*pooled{}, everyPair: everyPair}
	s.addRows(edges)
	s.addRows(relays)
	var hasEdge hop.PerService[hop.ServiceID] // By caller, one more than the last callee that it has an edge to.
	for i := range links {
		l := &links[i]
		for ; len(edges) > 0 && edges[0].Pair.Callee() <= l.Callee; edges = edges[1:] {
			*hasEdge.At(edges[0].Pair.Caller()) = edges[0].Pair.Callee() + 1
		}
		if !isEdge(*l) || hasEdge.Get(l.Caller) != l.Callee+1 {
			row := l.Edge()
			s.add(&row, true)
		}
	}
	for peers, p := range s.pools {
		s.sums[peers] = shard.Counts{Total: hop.Total{Count: p.all.count(), Windows: p.windows}, Recent: p.recent.count()}
	}
	return s.sums
}

// pooled has the pools of some peers, in a range and in its recent windows.
type pooled struct {
	peers       subject
	all, recent pool
	windows     [hop.Measures]hop.WindowSet
}

type summer struct {
	sums      map[subject]shard.Counts
	pools     map[subject]*pooled
	last      *pooled // Most rows have the peers of the one before.
	everyPair bool
}

func (s *summer) addRows(rows []shard.Edge) {
	for len(rows) > 0 {
		ways := leadingPair(rows)
		rows = rows[len(ways):]
		if len(ways) == 1 {
			s.add(&ways[0], ways[0].Via == "")
			continue
		}
		for _, confirmed := range [...]bool{true, false} {
			direct := false
			for i := range ways {
				direct = direct || ways[i].Confirmed == confirmed && ways[i].Via == ""
			}
			if sum := sumOfWays(ways, confirmed); sum.Flows > 0 {
				s.add(&sum, direct)
			}
		}
	}
}

// add takes the sum of one subject. Direct means that some of it passed no middlebox.
func (s *summer) add(sum *shard.Edge, direct bool) {
	of := subjectOf(sum)
	if s.everyPair || isFailing(sum.Recent) {
		s.sums[of] = sum.Counts
	}
	if !direct && sum.Failed == 0 { // That a middlebox took a call says nothing of the service behind it.
		return
	}
	if peers := of.peers(); s.last == nil || s.last.peers != peers {
		if s.pools[peers] == nil {
			s.pools[peers] = &pooled{peers: peers}
		}
		s.last = s.pools[peers]
	}
	p := s.last
	p.all.add(sum.Count)
	p.recent.add(sum.Recent)
	p.windows[0], p.windows[1] = p.windows[0]|sum.Windows[0], p.windows[1]|sum.Windows[1]
}
