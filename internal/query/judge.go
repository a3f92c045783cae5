package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A caller's calls to a service are those that ended there, and those that were rejected at its
// fronts. Every view judges them together, here, and has a row for each place at which some failed.

// A target is a front's backend and, if that is a gateway, the services that its routes lead on to.
type target struct {
	backend hop.ServiceID
	onward  collapse.Via
}

// takes reports whether an edge or a relay into the backend goes where the target's calls do.
func (t target) takes(e *shard.Edge) bool {
	for i := 0; i < t.onward.Len() && !e.Relay && e.Pair.Callee() != t.onward.At(i); i++ {
		if !e.Via.Contains(t.onward.At(i)) {
			return false
		}
	}
	return true
}

// An aim is the sorted targets that share the calls to one port of a front.
type aim []target

func (p *plan) targetOf(at front, w hop.Window) target {
	routes, s, port := p.table.MiddleboxRoutes(w), at.backend, at.backendPort
	var onward []hop.ServiceID
	for routes.Role(s) == hop.Gateway && !at.unseen {
		next, routed := routes.Of(s, port)
		if !routed || next.Backend == at.backend || slices.Contains(onward, next.Backend) {
			break
		}
		s, port, onward = next.Backend, next.BackendPort, append(onward, next.Backend)
	}
	return target{at.backend, collapse.NewVia(onward...)}
}

// aimsOf returns the different aims of a failure's routes.
func (p *plan) aimsOf(f *failure) (aims []aim) {
	byPort := map[uint16]aim{}
	for _, at := range f.routes {
		t := p.targetOf(at, f.LastFailed)
		if t != p.targetOf(at, f.FirstFailed) { // The gateway's route moved, and one row can't be shared out.
			t.onward = ""
		}
		byPort[at.port] = append(byPort[at.port], t)
	}
	for _, port := range slices.Sorted(maps.Keys(byPort)) {
		a := byPort[port]
		slices.SortFunc(a, func(t, u target) int {
			return cmp.Or(cmp.Compare(t.backend, u.backend), cmp.Compare(t.onward, u.onward))
		})
		if a = slices.Compact(a); !slices.ContainsFunc(aims, func(b aim) bool { return slices.Equal(a, b) }) {
			aims = append(aims, a)
		}
	}
	return aims
}

// A sum counts some calls in the range, and in its recent windows.
type sum struct{ all, recent hop.Count }

func (s *sum) add(c *shard.Counts) { s.all, s.recent = s.all.Plus(c.Count), s.recent.Plus(c.Recent) }

// A bench has all that the failures at fronts are judged with.
type bench struct {
	// calls has the edges and relays that go to a service or through it, by their way up to there.
	calls map[shard.Way][]*shard.Edge
	// rejected has the failures at fronts, by their caller and the first backend of each of their aims.
	rejected map[shard.Way][]rejection
	byPort   portCounts
	plan     *plan
}

type rejection struct {
	*failure
	aim aim
}

// judge returns those of the failures at fronts that are failing among their callers' calls, and the
// failures at backends that they add up with. The receiver has the routes that bear on the question.
func (all fronts) judge(r *reading, found []failure, calls []shard.Edge, byPort portCounts) (failing []failure) {
	b, aims := bench{map[shard.Way][]*shard.Edge{}, map[shard.Way][]rejection{}, byPort, &r.plan}, make([][]aim, len(found))
	callers := map[hop.ServiceID]bool{}
	for i := range found {
		f := &found[i]
		aims[i], callers[f.Pair.Caller()] = r.aimsOf(f), true
		for _, a := range aims[i] {
			way := f.wayTo(a[0].backend, "")
			b.rejected[way] = append(b.rejected[way], rejection{f, a})
		}
	}
	b.addCalls(calls, callers)
	var beside []failure
	for i := range found {
		bearing := all.backendsIn(r, found[i].Pair.Callee(), found[i].LastFailed)
		var verdicts []failure
		for _, a := range aims[i] {
			if !slices.ContainsFunc(a, func(t target) bool { return slices.Contains(bearing, t.backend) }) {
				continue
			}
			f, along := b.judge(&found[i], a)
			if f.listed() {
				verdicts = append(verdicts, f)
			}
			for len(along) > 0 {
				ways := leadingPair(along)
				along = along[len(ways):]
				if g := f.besideOn(ways); g.Failed > 0 && g.listed() && all[g.Pair.Callee()] == nil {
					beside = append(beside, g)
				}
			}
		}
		if len(verdicts) > 0 {
			failing, r.portsUnknown = append(failing, worstOf(verdicts)), r.portsUnknown || found[i].portsUnknown
		}
	}
	slices.SortStableFunc(beside, func(f, g failure) int {
		return cmp.Or(f.Compare(&g.Edge), collapse.CompareFlags(g.Confirmed, f.Confirmed), collapse.CompareFlags(g.ongoing(), f.ongoing()))
	})
	return append(failing, slices.CompactFunc(beside, func(f, g failure) bool { return f.Edge == g.Edge })...)
}

// addCalls takes the calls that some callers make or relay.
func (b *bench) addCalls(calls []shard.Edge, callers map[hop.ServiceID]bool) {
	for i := range calls {
		c := &calls[i]
		if callers[c.Pair.Caller()] {
			for _, way := range waysAlong(c.Way()) {
				b.calls[way] = append(b.calls[way], c)
			}
		}
	}
}

func (f *failure) wayTo(s hop.ServiceID, via collapse.Via) shard.Way {
	return shard.Way{Pair: shard.NewPair(f.Pair.Caller(), s), Via: via, Relay: f.Relay}
}

// judge returns a failure as it is if its calls had one aim, and the sorted calls to backends that it adds up with.
func (b *bench) judge(at *failure, a aim) (f failure, along []shard.Edge) {
	f = *at
	f.front, f.targets = true, a
	var calls []*shard.Edge
	var rejected []*failure
	for _, t := range a {
		for i := range at.ways {
			for _, c := range b.calls[f.wayTo(t.backend, at.ways[i].Via)] {
				if at.ways[i].Failed > 0 && c.Confirmed == f.Confirmed && t.takes(c) && !slices.Contains(calls, c) {
					calls = append(calls, c)
				}
			}
		}
		for _, other := range b.rejected[f.wayTo(t.backend, "")] {
			within := !slices.ContainsFunc(other.aim, func(u target) bool { return !slices.Contains(a, u) })
			if within && other.Confirmed == f.Confirmed && !slices.Contains(rejected, other.failure) {
				rejected = append(rejected, other.failure)
				f.together.add(&other.Counts)
				f.rejections = append(f.rejections, other.ways...)
			}
		}
	}
	for _, call := range calls {
		c := b.towards(a, call, at.LastFailed)
		served := c
		served.Count, served.Recent = hop.Count{Flows: c.Flows - c.Failed}, hop.Count{Flows: c.Recent.Flows - c.Recent.Failed}
		if len(a) > 1 && isListed(c.Count, c.Recent) { // It has its own row, and says nothing of the other backends.
			f.together.add(&served.Counts)
		} else {
			f.together.add(&c.Counts)
			along = append(along, *call)
		}
		served.FirstFailed, served.LastFailed, served.Windows[1] = 0, 0, 0
		if served.Flows > 0 {
			f.served = append(f.served, served)
			f.Add(served.Counts)
		}
	}
	slices.SortFunc(along, func(c, d shard.Edge) int { return c.Compare(&d) })
	return f, along
}

// towards returns a call less, if it is a relay into a gateway, the good flows to the ports that led elsewhere than an aim in a window.
func (b *bench) towards(a aim, call *shard.Edge, w hop.Window) shard.Edge {
	c := *call
	if !c.Relay || slices.Contains(a, target{backend: c.Pair.Callee()}) {
		return c
	}
	for port, good := range b.byPort[c.Pair] {
		if !slices.Contains(a, b.plan.targetOf(front{backend: c.Pair.Callee(), backendPort: port}, w)) {
			c.Flows, c.Recent.Flows = max(c.Failed, c.Flows-good.all.Flows), max(c.Recent.Failed, c.Recent.Flows-good.recent.Flows)
		}
	}
	c.Recent.Flows = min(c.Recent.Flows, c.Flows-c.Failed+c.Recent.Failed)
	return c
}

// besideOn returns the failure of a pair at a backend, whose calls were judged together with f.
func (f *failure) besideOn(ways []shard.Edge) failure {
	g := sumFailure(ways, f.Confirmed)
	if g.beside, g.together = true, f.together; isFailing(f.Count) {
		g.together.all = hop.Count{} // Strays at the backend had no part in an earlier outage at its front.
	}
	if g.ongoing() && !isOngoing(g.Recent) {
		g.rejections = f.rejections
	}
	return g
}

// worstOf returns the verdict in which the fewest calls got through, with the targets of all that agree with it.
func worstOf(verdicts []failure) failure {
	slices.SortStableFunc(verdicts, func(f, g failure) int {
		return cmp.Or(collapse.CompareFlags(g.ongoing(), f.ongoing()), cmp.Compare(f.Recent.Flows, g.Recent.Flows), cmp.Compare(f.Flows, g.Flows))
	})
	worst := verdicts[0]
	for _, f := range verdicts[1:] {
		if f.ongoing() == worst.ongoing() {
			worst.targets = slices.Concat(worst.targets, f.targets)
		}
	}
	return worst
}
