package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A call that a proxy refuses is never relayed, so no hop shows what it was meant for. Only a window in which
// the proxy carried calls shows its backends, since in others its hops may be its own. Invariant: a refusal may
// have been meant for any service that the proxy relayed to in the last such window or since, however long
// ago that was. While some ports refuse, that window is no later than their last one, since any other port may be
// the proxy's own, as that of its metrics is. journal/targets-of-rejected-calls.md has the reasons.

const (
	// maxRecentBackends covers the ends of the ranges that many people look at.
	maxRecentBackends = 16
	// keepFromBackends is how many hops make a list worth sharing. A shorter one is cheap, and better fresh.
	keepFromBackends = 256
)

// backends has where proxies have relayed to. It is immutable.
type backends struct {
	doors   map[hop.ServiceID][]collapse.Door // By proxy.
	proxies map[hop.ServiceID][]hop.ServiceID // By backend.
	missing error
}

func newBackends(hops []collapse.Habit) *backends {
	b := &backends{doors: map[hop.ServiceID][]collapse.Door{}, proxies: map[hop.ServiceID][]hop.ServiceID{}}
	for _, h := range hops {
		proxy, backend := h.Hop.Caller().Service(), h.Hop.Callee().Service()
		b.doors[proxy], b.proxies[backend] = append(b.doors[proxy], collapse.Door{Party: h.Hop.Callee(), Port: h.Hop.Port()}), append(b.proxies[backend], proxy)
	}
	return b
}

// readBackends gives a reading its backends, from shard 0, which has every proxy's hops of all time.
func (e *Engine) readBackends(r *reading, done func()) {
	if r.backends == nil && (!r.table.HasProxies() || r.turn.over() != nil || r.back(r.question.To, r.question.To) >= r.question.To) {
		r.backends = &backends{}
	}
	if r.backends != nil {
		done()
		return
	}
	asked := &r.question
	q := shard.Question{
		Kind: shard.Backends, Caller: shard.Any, Callee: shard.Any, From: history.Floor(r.back(asked.To, asked.To), history.Hour), To: asked.To,
		Settled: asked.Settled, Fixed: asked.Fixed, Final: asked.Final, Epoch: asked.Epoch,
	}
	now, _ := e.now()
	e.backends.get(q, now, func(loaded func(*backends, bool)) {
		part, err := shard.Part{}, error(nil)
		e.gather(1, func(_ int, finish func()) {
			e.cfg.Node.ReadShard(0, q, func(read shard.Part, failure error) {
				part, err = read, failure
				finish()
			})
		}, func() {
			b := newBackends(part.Habits)
			if err != nil {
				b.missing = fmt.Errorf("shard 0: %w", err)
			} else if q.Final >= q.To && part.Final < q.To {
				b.missing = errBehind
			}
			loaded(b, b.missing == nil && len(part.Habits) >= keepFromBackends)
		})
	}, func(b *backends) {
		if r.backends = b; b.missing != nil {
			r.miss(b.missing)
		}
		r.names = r.names.Again()
		done()
	})
}

// upstream returns the fronts and middleboxes that have led to one of some services, by a route or as a proxy.
func (p *plan) upstream(services []hop.ServiceID) []hop.ServiceID {
	all := p.routers(services)
	for _, s := range services {
		all = append(all, p.backends.proxies[s]...)
	}
	return all
}

// doorsInto returns the ports of a front that a proxy has relayed to.
func (b *backends) doorsInto(proxy, front hop.ServiceID) []collapse.Door {
	return slices.DeleteFunc(slices.Clone(b.doors[proxy]), func(d collapse.Door) bool { return d.Party.Service() != front || d.Port == 0 })
}

// isShared reports whether a proxy's doors are of several services.
func isShared(doors []collapse.Door) bool {
	return slices.ContainsFunc(doors, func(d collapse.Door) bool { return d.Party.Service() != doors[0].Party.Service() })
}

// A relaying says where a proxy's calls may have been meant for, from a window on.
type relaying struct {
	from  hop.Window
	doors []collapse.Door
}

// doorsOf returns where a proxy's calls in the first window of s may have been meant for, and shortens s as beyond does.
func (t *targetFinder) doorsOf(proxy hop.ServiceID, s *stretch) []collapse.Door {
	ever := t.backends.doors[proxy]
	all, read := t.proxies[proxy]
	if len(ever) > 1 && !read {
		t.unread = append(t.unread, proxy)
	}
	next := sort.Search(len(all), func(i int) bool { return all[i].from > s.from })
	if next < len(all) {
		s.to = min(s.to, all[next].from)
	}
	if next == 0 {
		return ever
	}
	return all[next-1].doors
}

// A proxyPast is what has been read of a proxy's hops, and of the windows in which it carried all of some caller's flows.
type proxyPast struct {
	hops    []hopStretch
	carried []hop.Window
	ports   map[uint16]*portPast
	// stalls has, in order, each stretch after a window that relayings took for the last to carry calls.
	stalls []stretch
}

// A portPast has the windows in which one of a proxy's ports took all of some caller's flows, and those in which it refused some.
// It counts as refusing for refusingFor windows after each of the latter.
type portPast struct {
	carried, refused []hop.Window
	// taken counts its good flows where single windows were read, and rate is how many of those a window of carried had.
	taken int64
	rate  float64
	// As relayings goes on, these are the last of carried in which the proxy relayed, and how many in a row it has.
	lastCarried hop.Window
	streak      int
}

const refusingFor = hop.WindowSetSpan

// A hopStretch is some windows that had a hop.
type hopStretch struct {
	key hop.Key
	stretch
	lastFailed hop.Window
}

// readProxies reads the range of the unread proxies, and goes back until each has carried a call. It
// reads pieces that show single windows, up to maxPieces of the range and an hour before it.
func (e *Engine) readProxies(r *reading, t *targetFinder, done func()) {
	q, past := &r.question, map[hop.ServiceID]*proxyPast{}
	for _, proxy := range t.unread {
		past[proxy] = &proxyPast{ports: map[uint16]*portPast{}}
	}
	start, to := r.back(q.To, q.To), min(q.To, r.now.Window()+1)
	exact := min(to, max(start, to-maxPieces*hop.WindowSetSpan, shard.RetentionOf(r.view).Fine))
	var goBack func(proxies []hop.ServiceID, to hop.Window, stops ...hop.Window)
	goBack = func(proxies []hop.ServiceID, to hop.Window, stops ...hop.Window) {
		if len(proxies) == 0 || len(stops) == 0 {
			for proxy, p := range past {
				t.proxies[proxy], t.pasts[proxy] = p.relayings(t.backends.doors[proxy]), p
			}
			t.unread = nil
			clear(t.periods)
			done()
			return
		}
		var plans []plan
		for from := max(start, stops[0]); to > from; to = plans[len(plans)-1].question.From {
			out, in := r.between(ends{callers: proxies}), r.between(ends{callees: proxies})
			if out.question.Kind, in.question.Kind = shard.Hops, shard.Hops; to > exact && len(stops) > 1 {
				out.question.From = max(exact, from, to-hop.WindowSetSpan)
			} else {
				out.question.From = start
			}
			out.question.To, in.question.From, in.question.To = to, out.question.From, to
			plans = append(plans, out, in)
		}
		e.readEach(r, plans, func(pieces []*reading) {
			for pair := range slices.Chunk(pieces, 2) {
				notePast(past, pair[0], pair[1])
			}
			goBack(slices.DeleteFunc(proxies, func(proxy hop.ServiceID) bool { return past[proxy].carriedBefore(q.From) }), to, stops[1:]...)
		})
	}
	goBack(slices.Sorted(maps.Keys(past)), to, q.From-hop.WindowSetSpan, q.From-shard.LookBack, start)
}

// notePast takes a piece's hops from proxies, and those into them. In a piece that is too long to
// show single windows, a hop counts from its first window to its last.
func notePast(past map[hop.ServiceID]*proxyPast, out, in *reading) {
	byWindows := out.question.To-out.question.From <= hop.WindowSetSpan
	hops := out.hops()
	if byWindows {
		hops = byWindow(hops)
	}
	for _, h := range hops {
		if p := past[h.Key.Caller().Service()]; p != nil && h.Key.Evidence() {
			p.hops = append(p.hops, hopStretch{h.Key, stretch{h.First, h.Last + 1}, h.LastFailed})
		}
	}
	pairs := map[shard.Pair]shard.Counts{}
	for _, h := range in.hops() {
		pair := shard.NewPair(h.Key.Caller().Service(), h.Key.Callee().Service())
		p, sum := past[pair.Callee()], pairs[pair]
		if p == nil {
			continue
		}
		sum.Add(h.Counts)
		port := cmp.Or(p.ports[h.Key.Port()], &portPast{})
		pairs[pair], p.ports[h.Key.Port()], port.carried = sum, port, appendCarried(port.carried, &h.Total, byWindows)
		if byWindows {
			port.taken += h.Flows - h.Failed
			port.refused = appendWindows(port.refused, h.First, h.Windows[1])
		} else if h.Failed > 0 {
			port.refused = append(port.refused, h.LastFailed)
		}
	}
	for pair, sum := range pairs {
		past[pair.Callee()].carried = appendCarried(past[pair.Callee()].carried, &sum.Total, byWindows)
	}
}

// appendCarried appends the windows that are known to have had flows, and no failures.
func appendCarried(dst []hop.Window, t *hop.Total, byWindows bool) []hop.Window {
	switch {
	case byWindows:
		return appendWindows(dst, t.First, t.Windows[0]&^t.Windows[1])
	case t.Failed == 0 || t.LastFailed < t.Last:
		return append(dst, t.Last)
	case t.First < t.FirstFailed:
		return append(dst, t.First)
	}
	return dst
}

func appendWindows(dst []hop.Window, first hop.Window, set hop.WindowSet) []hop.Window {
	for w, left := first, set.From(first); left != 0; w, left = w+1, left>>1 {
		if left&1 != 0 {
			dst = append(dst, w)
		}
	}
	return dst
}

// carriedBefore reports whether the proxy did, and so did each port that refuses from then on.
func (p *proxyPast) carriedBefore(end hop.Window) bool {
	relayed := func(carried []hop.Window) bool {
		return len(carried) > 0 && slices.ContainsFunc(p.hops, func(h hopStretch) bool {
			return h.from < end && slices.ContainsFunc(carried, func(w hop.Window) bool { return h.from <= w && w < min(end, h.to) })
		})
	}
	for _, port := range p.ports {
		if len(port.refused) > 0 && slices.Max(port.refused)+refusingFor > end && !relayed(port.carried) {
			return false
		}
	}
	return relayed(p.carried)
}

// relayings returns them in order. Only the hops to known doors count, since the others may be ghosts.
func (p *proxyPast) relayings(known []collapse.Door) (all []relaying) {
	starts, carried, refused := map[hop.Window][]hopStretch{}, map[hop.Window][]*portPast{}, map[hop.Window][]*portPast{}
	for _, h := range p.hops {
		starts[h.from] = append(starts[h.from], h)
	}
	whole, times := &portPast{carried: p.carried}, slices.Collect(maps.Keys(starts))
	for _, port := range append(slices.Collect(maps.Values(p.ports)), whole) {
		port.rate = float64(port.taken) / float64(max(1, len(union([][]hop.Window{port.carried}))))
		for _, w := range port.carried {
			carried[w], times = append(carried[w], port), append(times, w)
		}
		for i := 0; i < len(port.refused) && len(port.carried) > 0; i++ {
			w := port.refused[i]
			refused[w], times = append(refused[w], port), append(times, w, w+refusingFor)
		}
	}
	until, refusing := map[collapse.Door]hop.Window{}, map[*portPast]hop.Window{}
	for _, w := range union([][]hop.Window{times}) {
		for _, h := range starts[w] {
			door := collapse.Door{Party: h.key.Callee(), Port: h.key.Port()}
			until[door] = max(until[door], h.to)
		}
		relayed := slices.ContainsFunc(known, func(d collapse.Door) bool { return until[d] > w })
		for _, port := range carried[w] {
			if relayed {
				port.lastCarried, port.streak = w, port.streak+1
			} else {
				port.streak = 0
			}
		}
		for _, port := range refused[w] {
			refusing[port] = w
		}
		since := min(whole.lastCarried, stoppedAt(refusing, w))
		if n := len(p.stalls); n > 0 && p.stalls[n-1].from == since+1 {
			p.stalls[n-1].to = w + 1
		} else if 0 < since && since < w {
			p.stalls = append(p.stalls, stretch{since + 1, w + 1})
		}
		doors := slices.DeleteFunc(slices.Clone(known), func(d collapse.Door) bool { return until[d] <= since })
		if len(doors) > 0 && (len(all) == 0 || !slices.Equal(doors, all[len(all)-1].doors)) {
			all = append(all, relaying{w, doors})
		}
	}
	return all
}

// stoppedAt returns the window that the ports which only refuse now last carried, given their last refusals. It is the latest among
// the busy ones whose calls were relayed each time until then, since a proxy's lookups can keep pace with a scraper. If there are
// none, any may be the proxy's own, so it is the earliest.
func stoppedAt(refusing map[*portPast]hop.Window, now hop.Window) hop.Window {
	earliest, forwarded, most := now, hop.Window(0), 0.0
	var steady []*portPast
	for port, refused := range refusing {
		if now < refused+refusingFor && 0 < port.lastCarried && port.lastCarried < refused {
			if earliest = min(earliest, port.lastCarried); port.streak >= minKeptUp {
				steady, most = append(steady, port), max(most, port.rate)
			}
		}
	}
	for _, port := range steady {
		if 3*port.rate >= most {
			forwarded = max(forwarded, port.lastCarried)
		}
	}
	return cmp.Or(forwarded, earliest)
}

// reachedOf returns those targets of a proxy's refusals that it still reached, with no failure, over 30 s after it last carried a
// call, and had called at most once a minute until then. Such a one may be its DNS server, and is not the backend whose death
// the refusals show. That holds only if some target is left.
func (t *targetFinder) reachedOf(f *failure) (reached []hop.ServiceID) {
	p := cmp.Or(t.pasts[f.Pair.Callee()], &proxyPast{})
	i := slices.IndexFunc(p.stalls, func(s stretch) bool { return s.from <= f.LastFailed && f.LastFailed < s.to })
	if i < 0 {
		return nil
	}
	later, failed, began := map[hop.ServiceID]bool{}, map[hop.ServiceID]bool{}, p.stalls[i].from
	earlier := map[hop.ServiceID]hop.Window{}
	for _, h := range p.hops {
		s := h.key.Callee().Service()
		later[s], failed[s] = later[s] || h.to > began+recentWindows, failed[s] || h.lastFailed >= began
		earlier[s] += max(0, min(h.to, began)-max(h.from, began-latelyWindows))
	}
	targets := f.targets()
	if reached = slices.DeleteFunc(slices.Clone(targets), func(s hop.ServiceID) bool { return !later[s] || failed[s] || earlier[s] > latelyWindows/history.Minute }); len(reached) == len(targets) {
		return nil
	}
	return reached
}

// findGuesses notes the edges whose last refusal at a proxy was followed by that proxy's hop, though it may have been meant
// for another service. They are the question's own, and those through the proxies that lead to its callees.
func (a *attemptReader) findGuesses(edges []shard.Edge, walked []hop.ServiceID, done func()) {
	r := a.r
	a.readBetween(r, ends{callees: slices.DeleteFunc(walked, func(s hop.ServiceID) bool { return !isShared(r.backends.doors[s]) })}, func(at *reading) {
		others := slices.DeleteFunc(at.edges(nil), func(e shard.Edge) bool {
			return !isListed(e.Count, e.Recent) || !r.question.AsksCaller(e.Pair.Caller()) || r.reaches(&e)
		})
		a.withProxies(func() {
			r.guessed, r.refusing = map[shard.Way]bool{}, nil
			for i := range edges {
				if a.rivalDoors(&edges[i]) != nil {
					r.guessed[edges[i].Way()] = true
				}
			}
			for i := range others {
				if slices.ContainsFunc(a.rivalDoors(&others[i]), func(d collapse.Door) bool { return a.walked[d.Party.Service()] }) {
					r.refusing = append(r.refusing, others[i].Via.At(0))
				}
			}
		}, func() {
			a.noteOnlyRefused(edges)
			a.findOwnPorts(edges, done)
		})
	})
}

// noteOnlyRefused fills in the reading's onlyRefused, while its guessed has only the edges whose proxy had several backends.
func (a *attemptReader) noteOnlyRefused(edges []shard.Edge) {
	a.r.onlyRefused = map[shard.Way]bool{}
	for i := range edges {
		if e := &edges[i]; e.Failed == e.Flows && a.r.guessed[e.Way()] {
			relay := relayOf(e, 0)
			failedToo := func(h hopStretch) bool { return h.key.Callee().Service() == relay.Callee() && h.lastFailed >= e.First }
			if past := a.finder.pasts[relay.Caller()]; past != nil && !slices.ContainsFunc(past.hops, failedToo) {
				a.r.onlyRefused[e.Way()] = true
			}
		}
	}
}

// rivalDoors returns those of the proxy at which an edge last failed, if it had several backends then and no route.
func (a *attemptReader) rivalDoors(e *shard.Edge) []collapse.Door {
	if e.Failed == 0 || e.Via == "" || !isShared(a.r.backends.doors[e.Via.At(0)]) || a.r.isRouted(e) {
		return nil
	}
	if doors := a.finder.doorsOf(e.Via.At(0), &stretch{from: e.LastFailed}); isShared(doors) {
		return doors
	}
	return nil
}

// isRouted reports whether an edge's first middlebox has had a route to its next stop.
func (p *plan) isRouted(e *shard.Edge) bool {
	return slices.Contains(p.table.Routers([]hop.ServiceID{relayOf(e, 0).Callee()}), e.Via.At(0))
}

// findOwnPorts also notes the edges that are failing at a proxy of which only ports with at most half of the flows are. Those
// ports may be its own, as that of its metrics is, and no hop tells them from the ones that it forwards. A route does.
func (a *attemptReader) findOwnPorts(edges []shard.Edge, done func()) {
	var refused []*shard.Edge
	var proxies ends
	for i := range edges {
		if e := &edges[i]; e.Via != "" && e.Failed >= api.MinRecentFailed && isFailing(e.Count) && a.r.roleOf(e.Via.At(0)) == hop.Proxy {
			refused, proxies.callees = append(refused, e), append(proxies.callees, e.Via.At(0))
		}
	}
	a.readHopsInto(proxies, a.r.question.From, func(hops []shard.Hop) {
		onRoute := map[shard.Pair]hop.Count{}
		for _, h := range hops {
			door := collapse.Door{Party: h.Key.Callee(), Port: h.Key.Port()}
			if _, routed := a.r.table.MiddleboxRoutes(max(h.First, h.LastFailed)).Of(door.Party.Service(), door.Port); routed {
				pair := shard.NewPair(h.Key.Caller().Service(), door.Party.Service())
				onRoute[pair] = onRoute[pair].Plus(h.Count)
			}
		}
		flows := flowsByPortState(hops)
		for _, e := range refused {
			if proxy := e.Via.At(0); 0 < flows[true][proxy] && flows[true][proxy] <= flows[false][proxy] && !isFailing(onRoute[shard.NewPair(e.Pair.Caller(), proxy)]) {
				a.r.guessed[e.Way()] = true
			}
		}
		done()
	})
}

// findMainPorts notes the proxies at which attempts have just failed, and whose failing ports had at least half of the last five minutes' flows.
func (a *attemptReader) findMainPorts(done func()) {
	var proxies ends
	for i := range a.attempts {
		if row := &a.attempts[i]; row.Recent.Failed > 0 && a.r.table.HasBeenProxy(row.Pair.Callee()) {
			proxies.callees = append(proxies.callees, row.Pair.Callee())
		}
	}
	a.readHopsInto(proxies, a.r.lately(), func(hops []shard.Hop) {
		flows := flowsByPortState(hops)
		a.failsAtMainPorts = map[hop.ServiceID]bool{}
		for proxy, n := range flows[true] {
			a.failsAtMainPorts[proxy] = n >= flows[false][proxy]
		}
		a.keepForwarding(proxies, done)
	})
}

// keepForwarding leaves in failsAtMainPorts only the proxies that were followed for over nine tenths of the calls which they took
// from their failing callers. The busiest port of an idle proxy may be its own, but that takes calls while nothing is relayed.
func (a *attemptReader) keepForwarding(proxies ends, done func()) {
	if len(a.failsAtMainPorts) == 0 {
		done()
		return
	}
	p := a.r.between(proxies)
	p.question.From = a.r.lately()
	a.readMore(a.r, []plan{p}, func(lately *reading) {
		calls, stopped := map[shard.Pair]hop.Count{}, map[shard.Pair]int64{} // By their first hop.
		for _, e := range lately.edges(nil) {
			first := e.Pair
			if e.Via == "" {
				stopped[first] += e.Flows - e.Failed
			} else {
				first = shard.NewPair(first.Caller(), e.Via.At(0))
			}
			calls[first] = calls[first].Plus(e.Count)
		}
		margin := map[hop.ServiceID]int64{}
		for first, c := range calls {
			if isFailing(c) {
				margin[first.Callee()] += c.Flows - c.Failed - 10*stopped[first]
			}
		}
		maps.DeleteFunc(a.failsAtMainPorts, func(proxy hop.ServiceID, _ bool) bool { return margin[proxy] <= 0 })
		done()
	})
}

func (a *attemptReader) readHopsInto(proxies ends, from hop.Window, done func([]shard.Hop)) {
	if len(proxies.callees) == 0 {
		done(nil)
		return
	}
	p := a.r.between(proxies)
	p.question.Kind, p.question.From = shard.Hops, from
	a.readMore(a.r, []plan{p}, func(into *reading) { done(into.hops()) })
}

// flowsByPortState sums some hops' flows by whether their port is failing, and by callee.
func flowsByPortState(hops []shard.Hop) map[bool]map[hop.ServiceID]int64 {
	ports := map[collapse.Door]hop.Count{}
	for _, h := range hops {
		door := collapse.Door{Party: h.Key.Callee(), Port: h.Key.Port()}
		ports[door] = ports[door].Plus(h.Count)
	}
	flows := map[bool]map[hop.ServiceID]int64{false: {}, true: {}}
	for door, c := range ports {
		flows[isFailing(c)][door.Party.Service()] += c.Flows
	}
	return flows
}

// withProxies runs find again until it has met no proxy that is unread.
func (a *attemptReader) withProxies(find, done func()) {
	if find(); len(a.finder.unread) == 0 {
		done()
		return
	}
	a.readProxies(a.r, &a.finder, func() { a.withProxies(find, done) })
}

// markUncertain marks the failures whose edges findGuesses has noted, and notes whether any is uncertain.
func (r *reading) markUncertain(found []failure) {
	for i := range found {
		f := &found[i]
		f.uncertain = f.uncertain || !f.front && slices.ContainsFunc(f.ways, func(e shard.Edge) bool { return r.guessed[e.Way()] })
		r.uncertain = r.uncertain || f.uncertain
	}
}
