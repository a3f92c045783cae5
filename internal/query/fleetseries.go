package query

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Only the merged relays show which edges are arriving in the asked region. So the asker names those for their series.

// arrivingWays returns Request.Arriving.
func (p *plan) arrivingWays() (ways [][]Place) {
	for _, c := range p.merged.arriving {
		place := func(id hop.ServiceID) Place { return Place{c.from.regions.Get(id), p.names.Name(c.from.id(id))} }
		way := []Place{place(c.counted.Pair.Caller())}
		for i := range c.counted.Via.Len() {
			way = append(way, place(c.counted.Via.At(i)))
		}
		ways = append(ways, append(way, place(c.counted.Pair.Callee())))
	}
	return ways
}

// way is false unless this region has an id for each place.
func (s *sharer) way(p *plan, places []Place) (shard.PairPath, bool) {
	ids, last := make([]hop.ServiceID, len(places)), len(places)-1
	for i, at := range places {
		id, known := hop.Unattributed, true
		if at.Region != api.UnknownRegion {
			id, known = p.table.Service(s.regions.StoredName(at.Region, at.Service))
		}
		if ids[i] = id; !known {
			return shard.PairPath{}, false
		}
	}
	if last < 1 {
		return shard.PairPath{}, false
	}
	return shard.PairPath{Pair: shard.NewPair(ids[0], ids[last]), Via: collapse.NewVia(ids[1:last]...)}, true
}

// addArriving adds the series of the request's arriving edges to a sum, and the relays of some pairs to their rows if those are wanted. The labels of r then cover them.
func (s *sharer) addArriving(p plan, r *reading, pairs map[shard.Pair]int, sum *shard.Part, done func()) {
	n, rows := len(sum.Points), map[shard.PairPath]int{}
	for _, places := range s.req.Arriving {
		if way, known := s.way(&p, places); known {
			rows[way] = slices.Index(s.req.Pairs, [2]string{places[0].Service, places[len(places)-1].Service})
		}
	}
	for pair, row := range pairs {
		if s.req.WithRelays && p.isMiddlebox(pair.Caller()) {
			rows[shard.PairPath{Pair: pair, Relay: true}] = row
		}
	}
	var plans []plan
	for ways := range slices.Chunk(slices.SortedFunc(maps.Keys(rows), shard.PairPath.Compare), max(1, shard.MaxSeriesCells/max(1, n))) {
		var at ends
		for _, way := range ways {
			at.add(way.Pair)
		}
		some := p.between(at)
		some.empty, some.question.Kind, some.question.Pairs, some.question.Ways = false, shard.Series, nil, ways
		plans = append(plans, some)
	}
	s.readEach(r, plans, func(all []*reading) {
		for _, more := range all {
			for at, way := range more.question.Ways {
				series := func(part *shard.Part) []hop.Count { return part.PairPoints[at*len(part.Points):][:len(part.Points)] }
				if more.addAligned(sum.Points, series); rows[way] >= 0 {
					more.addAligned(sum.PairPoints[rows[way]*n:][:n], series)
				}
			}
		}
		done()
	})
}

// addAligned adds a series of each part to a sum. History may start within the sum's range, so they are aligned at the end.
func (r *reading) addAligned(sum []hop.Count, series func(*shard.Part) []hop.Count) {
	have := r.question.Points()
	for i := range r.parts {
		if len(r.parts[i].Points) != have || have > len(sum) {
			continue // It was read for another range, and is labelled missing.
		}
		to := sum[len(sum)-have:]
		for point, c := range series(&r.parts[i]) {
			to[point] = to[point].Plus(c)
		}
	}
}
