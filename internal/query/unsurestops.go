package query

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Some outages have the flows of a job that has ended beside health checks, or of a pool that is in use. Invariant: such a stop
// hits nobody and raises no alert. It gets a warning only with a sign of an outage: its targets are gone, or the relays had matched the calls that go on.

// doubtStop makes a suspect unsure, if judgeStop can't be sure of it and there is such a sign. KeptUp has the targets that it kept up with.
func (s *relaySearcher) doubtStop(leg legName, since hop.Window, keptUp []hop.ServiceID, before *legReading) {
	u, targets := s.suspects[leg], keptUp
	if len(u.targets) > 0 {
		return
	}
	if len(keptUp) == 0 && len(before.relays) > 0 { // A pool has only the leases to speak for it.
		targets = s.leadsTo(leg)
	}
	theirs, others := s.sumStaying(leg, since, before, nil)
	surplus := sumRows(before.relays).Flows - others
	wereRelayed := leg.Callee() != shard.Any && theirs > 0 && 10*max(surplus-theirs, theirs-surplus) <= theirs
	if s.wereGone(targets) || len(keptUp) > 0 && wereRelayed {
		u.since, u.targets, u.unsure = since, targets, true
	}
}

// mayBePause reports whether a relay had far fewer flows than its calls, as a pool has, and has not been silent for longer than chance allows.
// That chance is of all its windows coming before the stop, if they are drawn from those with calls. A stop that goes on always outlasts it.
func (s *relaySearcher) mayBePause(u *suspect, since hop.Window, before *legReading) bool {
	var calls int64
	for _, e := range before.edges {
		calls += e.Flows - e.Failed
	}
	relays := sumRows(before.relays)
	endedFailing := u.lost || relays.LastFailed == relays.Last || slices.ContainsFunc(u.halts, func(h *halt) bool { return h.tried > h.served })
	if endedFailing || 10*relays.Flows >= 9*calls {
		return false
	}
	alone := float64(s.countSince(u.alone, since)) * max(1, float64(s.final-since)/float64(hop.WindowSetSpan))
	called, chance := bits.OnesCount32(before.called()), 1.0
	for i := range min(called, int(countWindows(relays))) {
		chance *= float64(called-i) / (float64(called-i) + alone)
	}
	return chance > maxPauseChance
}

// maxPauseChance is over what minUnrelayed windows give after a relay in each of the last 32, so such a pool's verdict does not wait.
const maxPauseChance = 1e-5

// wereGone reports whether none of some services could serve, by leases of the range's own time.
func (s *relaySearcher) wereGone(services []hop.ServiceID) bool {
	return s.final.Start() > s.table.Horizon() && !slices.ContainsFunc(services, s.mayServe)
}

// noteForsaken keeps a proxy with no route for searchForsaken, if a service that it has called is gone, and it only calls others now and then.
func (s *relaySearcher) noteForsaken(leg legName, l *legReading) {
	doors := s.r.backends.doors[leg.Caller()]
	if leg.Callee() != shard.Any || s.suspects[leg].lost || !isShared(doors) {
		return
	}
	u := &suspect{edges: s.suspects[leg].edges, callers: map[hop.ServiceID]uint32{}, lost: true}
	if s.wentOnAlone(u, l) && slices.ContainsFunc(doors, func(d collapse.Door) bool { return !s.mayServe(d.Party.Service()) }) {
		s.forsaken[leg] = u
	}
}

// searchForsaken judges those that the first search has cleared as if they were lost. Any service that they still reach may be a pooled backend.
func (s *relaySearcher) searchForsaken(done func()) {
	maps.DeleteFunc(s.forsaken, func(leg legName, _ *suspect) bool { return s.suspects[leg] != nil })
	s.suspects = s.forsaken
	s.inTurn(func() {
		for leg, u := range s.suspects {
			if u.unsure = true; u.hasSuccessor() || !s.wereGone(u.targets) {
				delete(s.suspects, leg)
			}
		}
		s.listVictims()
		done()
	}, s.findLastFlows, s.keepSteady)
}

// hasSuccessor reports whether a proxy has reached a new service since the hour before it stopped, and opened a pool to it or called it again after the stop.
func (u *suspect) hasSuccessor() bool {
	newFrom := min(u.since-1, max(u.since-shard.LookBack, sumRows(u.made).First+hop.WindowSetSpan))
	return slices.ContainsFunc(u.made, func(e shard.Edge) bool {
		good := e.Flows - e.Failed
		return e.Pair.Callee() != hop.Unattributed && e.First >= newFrom && (good >= minKeptUp || good > 0 && e.Last > max(e.First, u.since))
	})
}
