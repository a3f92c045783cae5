package history

import (
	"iter"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// paths lists a file's paths through middleboxes, in order. A target below len(ports) is a
// place in that list. Any other stands for the direct path to the plain service
// target-len(ports).
//
// A scan of a gateway makes a path for each port, so a path takes only the two bytes of that.
type paths struct {
	ways   []way
	ports  []uint16
	passed collapse.Sieve // Of the services in any path's Via.
}

// A way is the paths at the places [first, end), which differ only in their rising ports.
type way struct {
	collapse.Path // With port 0.
	first, end    int
}

func (ps *paths) add(p collapse.Path) {
	ps.ports, p.Port = append(ps.ports, p.Port), 0
	if n := len(ps.ways); n == 0 || ps.ways[n-1].Path != p {
		ps.ways = append(ps.ways, way{Path: p, first: len(ps.ports) - 1})
	}
	ps.ways[len(ps.ways)-1].end = len(ps.ports)
}

func (ps *paths) all() iter.Seq[collapse.Path] {
	return func(yield func(collapse.Path) bool) {
		for _, w := range ps.ways {
			for _, w.Port = range ps.ports[w.first:w.end] {
				if !yield(w.Path) {
					return
				}
			}
		}
	}
}

// path returns a target's path. It tries the way at hint first, and leaves its own there.
func (ps *paths) path(target uint32, hint *int) collapse.Path {
	at := int(target)
	if at >= len(ps.ports) {
		callee := hop.ServiceID(at - len(ps.ports))
		return collapse.Path{Callee: callee, Entry: hop.NewParty(callee, hop.Plain)}
	}
	if *hint >= len(ps.ways) || at < ps.ways[*hint].first || at >= ps.ways[*hint].end {
		*hint = sort.Search(len(ps.ways), func(i int) bool { return ps.ways[i].end > at })
	}
	p := ps.ways[*hint].Path
	p.Port = ps.ports[at]
	return p
}

// matching returns exactly the keys of the blocks by callee whose paths match the filter.
func (ps *paths) matching(filter collapse.Filter) []collapse.KeyRange {
	var ranges []collapse.KeyRange
	if filter.Records.Has(hop.Flow) { // Only flows have direct paths.
		callees := filter.Callees.Members()
		if filter.Callee != collapse.Any {
			callees = append(callees, filter.Callee)
		} else if callees == nil {
			return []collapse.KeyRange{collapse.AllKeys}
		}
		for _, callee := range callees {
			direct := len(ps.ports) + int(callee)
			ranges = append(ranges, majors(direct, direct))
		}
	}
	first, end := 0, len(ps.ways)
	if filter.Callee != collapse.Any && (!filter.Through || !ps.passed.MayHave(filter.Callee)) {
		first = sort.Search(end, func(i int) bool { return ps.ways[i].Callee >= filter.Callee })
		end = sort.Search(end, func(i int) bool { return ps.ways[i].Callee > filter.Callee })
	}
	for i := first; i < end; i++ {
		if w := &ps.ways[i]; filter.MatchesPath(w.Path) {
			ranges = append(ranges, majors(w.first, w.end-1))
		}
	}
	return collapse.Coalesce(ranges)
}

// entered returns keys of the blocks by callee that hold every hop in a range, and few others.
func (ps *paths) entered(hops collapse.KeyRange) []collapse.KeyRange {
	direct := func(k hop.Key) int { return len(ps.ports) + int(k.Callee().Service()) }
	ranges := []collapse.KeyRange{majors(direct(hops.First), direct(hops.Last))}
	for i := range ps.ways {
		w := &ps.ways[i]
		if w.Entry < hops.First.Callee() || w.Entry > hops.Last.Callee() {
			continue
		}
		first, end, ports := 0, w.end-w.first, ps.ports[w.first:w.end]
		if w.Entry == hops.First.Callee() {
			first, _ = slices.BinarySearch(ports, hops.First.Port())
		}
		if w.Entry == hops.Last.Callee() {
			end = sort.Search(end, func(i int) bool { return ports[i] > hops.Last.Port() })
		}
		if first < end {
			ranges = append(ranges, majors(w.first+first, w.first+end-1))
		}
	}
	return collapse.Coalesce(ranges)
}
