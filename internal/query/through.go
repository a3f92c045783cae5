package query

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Invariant: a path goes on through a name only if that is one program, or the asker has said to. A call to
// a range, a machine or (unattributed) and a call from it may be those of two programs that share nothing.

// pathRanges returns a function that finds, once, the services that are ranges in the time of the calls that a
// path may take. The quiet ones are from before the reading's. It keeps none of the reading's rows.
func (r *reading) pathRanges() func() (map[hop.ServiceID]bool, error) {
	if r.merged != nil {
		held := r.merged.ranges
		return func() (map[hop.ServiceID]bool, error) { return held, nil }
	}
	table, from, to := r.table, r.question.From-shard.LookBack, r.question.To
	return sync.OnceValues(func() (map[hop.ServiceID]bool, error) { return table.RangeHolders(from.Start(), to.Start()) })
}

// pathEnds says where a question's paths end.
type pathEnds struct {
	ranges  map[hop.ServiceID]bool
	through []lease.Pattern
}

// findRanges calls a function of pathRanges, unless it is nil. A failure makes the reading partial.
func (r *reading) findRanges(holders func() (map[hop.ServiceID]bool, error)) map[hop.ServiceID]bool {
	if holders == nil {
		return nil
	}
	ranges, err := holders()
	if err != nil {
		r.miss(err)
	}
	return ranges
}

func (r *reading) pathEnds(g *graph, through []string) pathEnds {
	ends := pathEnds{ranges: r.findRanges(g.ranges)}
	for _, name := range through {
		ends.through = append(ends.through, lease.NewPattern(name))
	}
	return ends
}

// stopKind returns why a name may be many programs, or "".
func stopKind(name string, isRange bool) api.StopKind {
	switch {
	case name == api.Unattributed:
		return api.StopUnattributed
	case kubename.IsNode(name):
		return api.StopNode
	case isRange:
		return api.StopRange
	}
	return ""
}

// endAt returns why no path goes on through a service, or "".
func (b *blast) endAt(s hop.ServiceID) api.StopKind {
	name := b.name(s)
	kind := stopKind(name, b.ends.ranges[s])
	if kind != "" && slices.ContainsFunc(b.ends.through, func(p lease.Pattern) bool { return p.Matches(name) }) {
		return ""
	}
	return kind
}

// hasCallers reports whether a search could go on from a service.
func (b *blast) hasCallers(s hop.ServiceID) bool {
	in := b.inbound(s)
	return len(in.others)+len(in.relayers)+len(b.hidden[s])+len(b.detours.unmatched[s]) > 0 ||
		slices.ContainsFunc(in.arcs[:], func(arcs []arc) bool { return len(arcs) > 0 })
}

// listStops lists the ends at which the search left callers out. Machines come last, since they may be thousands.
func (r *ranker) listStops(limit int) api.Stops {
	var all []api.Stop
	for s := range r.ended {
		if r.hasCallers(s) {
			all = append(all, api.Stop{Service: r.name(s), Kind: r.endAt(s)})
		}
	}
	order := []api.StopKind{api.StopRange, api.StopUnattributed, api.StopNode}
	return api.Stops{TotalStoppedAt: len(all), StoppedAt: leading(all, limit, func(a, b api.Stop) int {
		return cmp.Or(cmp.Compare(slices.Index(order, a.Kind), slices.Index(order, b.Kind)), strings.Compare(a.Service, b.Service))
	})}
}
