package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A flow does not say whether it is a health check, a first attempt or a caller's call. So a middlebox's
// failures are spared only if as many of its relays got through as it was sent calls, and the counts fit retries or health
// checks. The first alone shows nothing, since a pooled connection is one flow for many calls. journal/roots.md has the reasons.

// maxChecksPerSecond is twice the rate at which HAProxy checks a backend by default.
const maxChecksPerSecond = 1

// findSpared sets the spared of the ongoing failures of middleboxes whose calls are known.
func (e *Engine) findSpared(r *reading, all []failure, done func()) {
	var found []*failure
	for i := range all {
		f := &all[i]
		if recent := f.recent(); f.Relay && f.ongoing() && recent.Failed < recent.Flows && (len(f.behind) > 0 || r.roleOf(f.Pair.Caller()) == hop.Proxy) {
			found = append(found, f)
		}
	}
	e.findSpells(r, found, func() { e.readSpared(r, found, done) })
}

// readSpared judges dated failures by the recent windows of each one's spell.
func (e *Engine) readSpared(r *reading, found []*failure, done func()) {
	var (
		spells []hop.Window
		plans  []plan
	)
	startOf := func(f *failure) hop.Window { return max(f.since, r.question.Recent-1) }
	for _, f := range found {
		spells = append(spells, startOf(f))
	}
	spells = union([][]hop.Window{spells})
	for _, since := range spells {
		var at ends
		for _, f := range found {
			if startOf(f) != since {
				continue
			}
			if at.callees = append(append(at.callees, f.Pair.Callee()), f.targets()...); r.roleOf(f.Pair.Caller()) == hop.Proxy {
				at.callees = append(at.callees, f.Pair.Caller())
			}
		}
		p := r.between(at).during(stretch{max(since, r.question.Recent), r.question.To})
		p.question.Recent = p.during(stretch{max(since+1, r.question.Recent), r.question.To}).question.From
		plans = append(plans, p)
	}
	e.readEach(r, plans, func(all []*reading) {
		for i, during := range all {
			edges, relays := during.edges(nil), during.relays()
			for _, f := range found {
				if startOf(f) == spells[i] {
					f.spared = during.missing == nil && during.carriesAll(f, edges, relays)
				}
			}
		}
		done()
	})
}

// carriesAll reports whether as many of a failure's relays got through as there were calls for them, and the others look
// harmless. The rows are those of its spell, whose first window also has the time before it. So the later ones must agree.
func (r *reading) carriesAll(f *failure, edges, relays []shard.Edge) bool {
	var calls, sent shard.Counts
	middlebox, carried := f.Pair.Caller(), carriersOf(edges)
	proxy := r.roleOf(middlebox) == hop.Proxy
	onward := func(relay shard.Pair) bool {
		return relay == f.Pair || slices.ContainsFunc(f.courses, func(c course) bool { return c.wayOf(middlebox, true).Pair == relay })
	}
	for n := range edges {
		edge := &edges[n]
		goesOn := proxy && edge.Pair.Callee() == middlebox
		for i := range edge.Via.Len() {
			goesOn = goesOn || onward(relayOf(edge, i))
		}
		if goesOn {
			calls.Add(edge.Counts)
		}
	}
	for _, relay := range relays {
		if onward(relay.Pair) {
			sent.Add(relay.Counts)
		} else if proxy && relay.Pair.Callee() == middlebox && !carried.pairs[relay.Pair] {
			calls.Add(relay.Counts)
		}
	}
	enough := func(sent, calls hop.Count) bool { return sent.Flows-sent.Failed >= max(calls.Flows, 1) }
	return enough(sent.Count, calls.Count) && (sent.Recent.Failed < api.MinRecentFailed || enough(sent.Recent, calls.Recent)) &&
		looksHarmless(sent.Count, calls.Flows, r.watchedSeconds(r.question.From, r.question.To))
}

// looksHarmless reports whether the failed relays of some seconds fit retries or health checks.
func looksHarmless(sent hop.Count, calls int64, seconds float64) bool {
	through := sent.Flows - sent.Failed
	oneEach := 2*through <= 3*calls                                                                                 // So the callers seem to have no pools.
	if float64(sent.Failed) <= maxChecksPerSecond*(seconds+1) && (calls == 0 || oneEach || through > sent.Failed) { // A live backend is checked too.
		return true
	}
	// A proxy closes a caller's connection after an error. So about one call for each failure may be a pool that reconnects.
	return oneEach && 5*sent.Failed <= 4*calls
}
