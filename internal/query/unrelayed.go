package query

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A route takes an edge to its backend whether or not the call got there. If the backend's addresses are released, or
// the gateway stops trying, no flow to it fails. Invariant: a relay that kept up with its edges, and has had no flow
// through final windows in which they went on, leaves their callers hit. Only final windows count, since in others a late lease or probe may bring it.

const (
	// A relay kept up if it had flows in minKeptUp windows of its last five minutes, and in half as many as its edges.
	// One that is seen only as a pool reconnects does not. It has stopped after minUnrelayed windows of edges alone.
	minKeptUp, minUnrelayed = 5, 5
	// relaySearch is how far back a relay's last flow is sought.
	relaySearch = 24 * history.Hour
)

// An unrelayed is a relay that has had no flows since a window, and the ways of the edges that need it.
type unrelayed struct {
	relay shard.Pair
	since hop.Window
	ways  []shard.Way
	// callers has those whose calls go on, in any question.
	callers map[hop.ServiceID]bool
	// unseen means that no flow at all of its middlebox is seen, whose probe may have stopped. It then has no ways.
	unseen bool
}

func lastRelayOf(e *shard.Edge) shard.Pair { return relayOf(e, e.Via.Len()-1) }

// recentRelays returns those among some links that have had flows since a window.
func recentRelays(links []shard.Link, since hop.Window) (relays []shard.Edge) {
	for i := range links {
		if l := &links[i]; !isEdge(*l) && l.Recent.Flows > 0 {
			relays = append(relays, shard.Edge{Pair: shard.NewPair(l.Caller, l.Callee), Counts: shard.Counts{Total: hop.Total{Last: since}}})
		}
	}
	return relays
}

// A relaySearcher narrows down the relays that may have stopped. Final is the end of the range's final windows.
type relaySearcher struct {
	*Engine
	r        *reading
	final    hop.Window
	suspects map[shard.Pair]*unrelayed
}

// findUnrelayed fills in the reading's unrelayed, once. It leaves out the edges whose trouble some failures show.
func (e *Engine) findUnrelayed(r *reading, edges, relays []shard.Edge, found []failure, done func()) {
	s := &relaySearcher{e, r, min(r.final(), r.question.To), map[shard.Pair]*unrelayed{}}
	if r.unrelayed != nil || r.view == nil || s.final < r.question.From-shard.LookBack || s.final-hop.WindowSetSpan < shard.RetentionOf(r.view).Fine {
		done()
		return
	}
	r.unrelayed = []unrelayed{}
	s.suspect(edges, relays, found)
	s.keepSilent(func() {
		s.findLastFlows(func() {
			s.keepSteady(func() {
				s.findUnseen(func() {
					for _, relay := range slices.Sorted(maps.Keys(s.suspects)) {
						r.unrelayed = append(r.unrelayed, *s.suspects[relay])
					}
					done()
				})
			})
		})
	})
}

// suspect starts with the relays that some edges need, and that are not known to go on.
func (s *relaySearcher) suspect(edges, relays []shard.Edge, found []failure) {
	known, troubled := map[shard.Pair]bool{}, s.r.troublesOf(found)
	for i := range relays {
		known[relays[i].Pair] = known[relays[i].Pair] || relays[i].Last >= s.final-minUnrelayed
	}
	for i := range edges {
		e := &edges[i]
		if e.Via == "" || e.Unresolved || !e.Confirmed || e.Last < s.final-2*minUnrelayed || known[lastRelayOf(e)] || troubled[e.Pair] != nil ||
			troubled[lastRelayOf(e)] != nil || s.r.mayReject(e.Pair.Callee()) {
			continue
		}
		relay := lastRelayOf(e)
		if s.suspects[relay] == nil {
			s.suspects[relay] = &unrelayed{relay: relay, callers: map[hop.ServiceID]bool{}}
		}
		s.suspects[relay].ways = append(s.suspects[relay].ways, e.Way())
	}
}

// plan returns that of the windows [from, to) for the suspects' edges and relays, or only for the relays.
func (s *relaySearcher) plan(from, to hop.Window, onlyRelays bool) plan {
	var at ends
	for relay := range s.suspects {
		at.add(relay)
	}
	if !onlyRelays {
		at.callers = nil
	}
	p := s.r.between(at)
	p.question.From, p.question.To = from, to
	return p
}

// read is readEach, and clears the suspects if anything is missing.
func (s *relaySearcher) read(plans []plan, use func([]*reading), done func()) {
	if len(s.suspects) == 0 {
		done()
		return
	}
	s.readEach(s.r, plans, func(all []*reading) {
		if use(all); s.r.missing != nil {
			clear(s.suspects)
		}
		done()
	})
}

// relayWindows returns, by relay, a bit for each of a short reading's windows in which it had flows, and the same for the edges that need it.
func (r *reading) relayWindows() (relayed, called map[shard.Pair]uint32) {
	relayed, called = map[shard.Pair]uint32{}, map[shard.Pair]uint32{}
	for _, relay := range r.relays() {
		relayed[relay.Pair] |= relay.Windows[0].From(r.question.From)
	}
	for _, e := range r.edges(nil) {
		if e.Via != "" && e.Failed < e.Flows {
			called[lastRelayOf(&e)] |= e.Windows[0].From(r.question.From)
		}
	}
	return relayed, called
}

// keepSilent keeps the suspects whose edges went on alone through the last final windows. A relay that is late or witnessed was made.
func (s *relaySearcher) keepSilent(done func()) {
	s.read([]plan{s.plan(s.r.back(s.final, hop.WindowSetSpan), s.final, false)}, func(all []*reading) {
		relayed, called := all[0].relayWindows()
		for _, e := range all[0].edges(nil) {
			if e.Via != "" && s.suspects[lastRelayOf(&e)] != nil && e.Last >= s.final-2*minUnrelayed {
				s.suspects[lastRelayOf(&e)].callers[e.Pair.Caller()] = true
			}
		}
		uncounted := all[0].withLateCallers(all[0].unmatchedCallers())
		maps.DeleteFunc(s.suspects, func(relay shard.Pair, _ *unrelayed) bool {
			return bits.OnesCount32(called[relay]>>bits.Len32(relayed[relay])) < minUnrelayed || slices.Contains(uncounted[relay.Callee()], relay.Caller())
		})
	}, done)
}

// findLastFlows dates the suspects. It drops those that have come back, and those that no probe has seen.
func (s *relaySearcher) findLastFlows(done func()) {
	s.read([]plan{s.plan(s.r.back(s.final, relaySearch), s.r.question.To, true)}, func(all []*reading) {
		for _, relay := range all[0].relays() {
			if u := s.suspects[relay.Pair]; u != nil {
				u.since = relay.Last + 1
			}
		}
		fine := shard.RetentionOf(s.r.view).Fine
		maps.DeleteFunc(s.suspects, func(_ shard.Pair, u *unrelayed) bool {
			return u.since-hop.WindowSetSpan < fine || u.since > s.final-minUnrelayed
		})
	}, done)
}

// keepSteady keeps the suspects that kept up with their edges until they stopped. It judges the newest maxPieces times.
func (s *relaySearcher) keepSteady(done func()) {
	var times []hop.Window
	for _, u := range s.suspects {
		times = append(times, u.since)
	}
	times = union([][]hop.Window{times})
	times = times[max(0, len(times)-maxPieces):]
	plans := make([]plan, len(times))
	for i, since := range times {
		of := *s
		of.suspects = maps.Clone(s.suspects)
		maps.DeleteFunc(of.suspects, func(_ shard.Pair, u *unrelayed) bool { return u.since != since })
		plans[i] = of.plan(s.r.back(since, hop.WindowSetSpan), since, false)
	}
	s.read(plans, func(all []*reading) {
		steady := map[shard.Pair]bool{}
		for i, before := range all {
			relayed, called := before.relayWindows()
			edges := before.edges(nil)
			for relay, windows := range relayed {
				if u := s.suspects[relay]; u != nil && u.since == times[i] {
					steady[relay] = bits.OnesCount32(windows) >= max(minKeptUp, (bits.OnesCount32(called[relay])+1)/2) && u.isNeeded(edges)
				}
			}
		}
		maps.DeleteFunc(s.suspects, func(relay shard.Pair, _ *unrelayed) bool { return !steady[relay] })
	}, done)
}

// isNeeded reports whether the callers that go on made a third of the calls that were relayed. A few may be
// health checks, which the middlebox answers itself.
func (u *unrelayed) isNeeded(before []shard.Edge) bool {
	var theirs, all int64
	for _, e := range into(before, u.relay.Callee()) {
		if e.Via != "" && lastRelayOf(&e) == u.relay {
			if all += e.Flows; u.callers[e.Pair.Caller()] {
				theirs += e.Flows
			}
		}
	}
	return 3*theirs >= all
}

// into returns those of some sorted edges that end at a callee.
func into(edges []shard.Edge, callee hop.ServiceID) []shard.Edge {
	find := func(callee hop.ServiceID) int {
		return sort.Search(len(edges), func(i int) bool { return edges[i].Pair.Callee() >= callee })
	}
	return edges[find(callee):find(callee+1)]
}

// findUnseen marks the suspects whose middlebox made no flow at all in the last final windows.
func (s *relaySearcher) findUnseen(done func()) {
	var all ends
	for relay := range s.suspects {
		all.callers = append(all.callers, relay.Caller())
	}
	p := s.r.between(all)
	p.question.From, p.question.To = s.r.back(s.final, 2*minUnrelayed), s.final
	s.read([]plan{p}, func(all []*reading) {
		last := map[hop.ServiceID]hop.Window{}
		for _, relay := range all[0].relays() {
			last[relay.Pair.Caller()] = max(last[relay.Pair.Caller()], relay.Last)
		}
		for relay, u := range s.suspects {
			if u.unseen = last[relay.Caller()] <= u.since; u.unseen {
				u.ways = nil
			}
		}
	}, done)
}

// unrelayedSince returns the zero time unless an edge's last relay has stopped.
func (r *reading) unrelayedSince(e *shard.Edge) time.Time {
	if len(r.unrelayed) > 0 && e.Via != "" && e.Confirmed {
		i, found := slices.BinarySearchFunc(r.unrelayed, lastRelayOf(e), func(u unrelayed, relay shard.Pair) int { return cmp.Compare(u.relay, relay) })
		if found && !r.unrelayed[i].unseen && e.Last >= r.unrelayed[i].since {
			return r.unrelayed[i].since.Start().UTC()
		}
	}
	return time.Time{}
}

func (r *reading) warnOfUnrelayed(w *warnings) {
	for _, u := range head(r.unrelayed, namedSources) {
		if u.unseen {
			w.add(api.WarnNotRelayed, "Calls for %q still go into %s, but none has been seen to come out since %s, to any service. It has stopped relaying, or its probe has stopped.",
				r.names.Name(u.relay.Callee()), r.names.Name(u.relay.Caller()), stamp(u.since.Start()))
			continue
		}
		w.add(api.WarnNotRelayed, "Calls for %q still go into %s, but none has come out since %s. The service may have lost its addresses, or the middlebox has stopped trying. Those callers are hit.",
			r.names.Name(u.relay.Callee()), r.names.Name(u.relay.Caller()), stamp(u.since.Start()))
	}
	if more := len(r.unrelayed) - namedSources; more > 0 {
		w.add(api.WarnNotRelayed, "%d more relays have stopped while their calls go on.", more)
	}
}
