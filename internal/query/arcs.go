package query

import (
	"math"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A blast radius in a redeploy meets a million calls, and nearly all are worse than a path that their
// caller already has. So each graph keeps its calls in a form in which those are passed over quickly.

// An arc is a call that has only flows, and is confirmed or unconfirmed.
type arc struct {
	caller        hop.ServiceID
	flows, failed uint32
	// share is at least the share of its caller's flows that it has.
	share float32
}

var arcDoubts = [...]doubt{confirmed, unconfirmed}

func (a *arc) call(callee hop.ServiceID, d doubt) call {
	return call{caller: a.caller, callee: callee, doubt: d, flows: int64(a.flows), failed: int64(a.failed)}
}

// inbound has the calls into one service that were seen. It is immutable.
type inbound struct {
	arcs     [len(arcDoubts)][]arc
	others   []call
	relayers []hop.ServiceID
}

// A callIndex has what all blast radii of one graph share. It is filled in as they need it.
type callIndex struct {
	summed sync.Once
	sent   hop.PerService[int64] // Each service's flows to all its callees.
	// requested has its logged requests.
	requested hop.PerService[int64]
	// onlyBackend has the service that each middlebox has confirmed relays to, or shard.Any for several.
	onlyBackend hop.PerService[hop.ServiceID]
	calling     int // The number of services that make calls.

	mu      sync.Mutex
	inbound hop.PerService[*inbound]
	calls   []call
	arcs    []arc
}

// index returns the graph's, with its sums.
func (g *graph) index() *callIndex {
	x := g.calls
	x.summed.Do(func() {
		for _, e := range g.logs.rows(false) {
			*x.requested.At(e.Pair.Caller()) += e.Flows
		}
		for i := range g.links {
			l := &g.links[i]
			sent := x.sent.At(l.Caller)
			if *sent == 0 && isEdge(*l) {
				x.calling++
			}
			if *sent += l.Flows; !isEdge(*l) && l.Marks&shard.Confirmed != 0 {
				if backend := x.onlyBackend.At(l.Caller); *backend == hop.Unattributed {
					*backend = l.Callee
				} else {
					*backend = shard.Any
				}
			}
		}
	})
	return x
}

func (b *blast) inbound(callee hop.ServiceID) *inbound {
	x := b.index()
	x.mu.Lock()
	defer x.mu.Unlock()
	if in := x.inbound.Get(callee); in != nil {
		return in
	}
	in := &inbound{}
	*x.inbound.At(callee), x.calls = in, b.appendCallers(x.calls[:0], callee)
	x.arcs = slices.Grow(x.arcs[:0], len(arcDoubts)*len(x.calls))
	for kind := range in.arcs {
		in.arcs[kind] = x.arcs[kind*len(x.calls) : kind*len(x.calls)]
	}
	for i := range x.calls {
		c := &x.calls[i]
		a := arc{c.caller, uint32(c.flows), uint32(c.failed), math.Nextafter32(float32(x.shareOf(c.caller, c.flows)), 2)}
		if kind := slices.Index(arcDoubts[:], c.doubt); kind >= 0 && c.flows > 0 && *c == a.call(callee, c.doubt) {
			in.arcs[kind] = append(in.arcs[kind], a)
		} else {
			in.others = append(in.others, *c)
		}
	}
	for kind := range in.arcs {
		in.arcs[kind] = slices.Clone(in.arcs[kind])
	}
	for links, i := b.into(callee), 0; i < len(links); i++ {
		if !isEdge(links[i]) {
			in.relayers = append(in.relayers, links[i].Caller)
		}
	}
	// A pooled connection may be older than the range.
	for _, relay := range pairsInto(b.earlierRelays, callee) {
		if !slices.Contains(in.relayers, relay.Caller()) {
			in.relayers = append(in.relayers, relay.Caller())
		}
	}
	return in
}

// shareOf allows for a first level, which was read apart from the graph and may be the newer.
func (x *callIndex) shareOf(caller hop.ServiceID, flows int64) float64 {
	return float64(flows) / float64(max(flows, x.sent.Get(caller)))
}

// leading returns the first limit rows in an order that has no ties, or all if limit is zero. It moves the rows.
func leading[T any](rows []T, limit int, order func(a, b T) int) []T {
	if limit == 0 || len(rows)/2 <= limit {
		slices.SortFunc(rows, order)
		return head(rows, limit)
	}
	first := leading(rows[:2*limit], limit, order)
	for _, row := range rows[2*limit:] {
		if order(row, first[limit-1]) > 0 {
			continue
		}
		if first = append(first, row); len(first) == 2*limit {
			first = leading(first, limit, order)
		}
	}
	return leading(first, limit, order)
}
