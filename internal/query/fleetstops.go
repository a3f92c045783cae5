package query

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A region sees only its own middleboxes relay. This file joins the regions' findings, and adds what none
// could tell alone: who stopped at another region's middlebox.

type labelKey struct{ caller, entry, callee hop.ServiceID }

type labelSum struct {
	real   bool
	ghosts int64
}

// likely returns the label of so many unconfirmed flows. They are a ghost only if they are in every region.
func (m *merger) likely(pair shard.Pair, entry hop.ServiceID, flows int64) api.Likely {
	switch sum := m.labels[labelKey{pair.Caller(), entry, pair.Callee()}]; {
	case sum.real:
		return api.LikelyReal
	case sum.ghosts > 0 && sum.ghosts >= flows:
		return api.LikelyGhost
	}
	return ""
}

// placedStops are one region's stops at a middlebox of any.
type placedStops struct {
	at                     hop.ServiceID
	region                 string
	callers, settled, late []hop.ServiceID
	uncounted              uncountedCalls
	clients                clients
}

func (t *translation) stops(s *SharedStops) (placedStops, error) {
	stopped := placedStops{t.id(s.At), t.regions.Get(s.At), t.all(s.Callers), t.all(s.Settled), t.all(s.Late), uncountedCalls{}, t.clients(s)}
	return stopped, t.addUncounted(stopped.uncounted, s.Uncounted)
}

func (t *translation) addUncounted(calls uncountedCalls, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	part, err := shard.DecodePart(encoded)
	part.Rename(t.id)
	(&reading{parts: []shard.Part{part}}).eachUnmatched(func(e *shard.Edge, reason api.Possibility) { calls.add(callOf(e, reason), e.Total) })
	return err
}

func (r *reading) takeFindings(share *Share, t *translation) error {
	m, v := r.merged, share.Findings
	for i := range share.Stops {
		stopped, err := t.stops(&share.Stops[i])
		if err != nil {
			return err
		}
		m.stops = append(m.stops, stopped)
	}
	for _, s := range share.Relayers {
		m.relayers = append(m.relayers, t.placed(s))
	}
	if v == nil {
		return nil
	}
	for _, pair := range v.Unseen {
		r.markUnseen(shard.Renaming(t.id).Pair(pair), false)
	}
	for _, l := range v.Labels {
		key := labelKey{t.id(l.Caller), t.id(l.Entry), t.id(l.Callee)}
		sum := m.labels[key]
		if sum.real = sum.real || l.Likely == api.LikelyReal; l.Likely == api.LikelyGhost {
			sum.ghosts += l.Flows
		}
		m.labels[key] = sum
	}
	rejected, err := shard.DecodePart(v.Rejected)
	rejected.Rename(t.id)
	if r.rejected = slices.Concat(r.rejected, rejected.Edges, rejected.Relays); slices.ContainsFunc(r.rejected, func(e shard.Edge) bool { return e.Via == "" }) {
		r.rejected, err = nil, errors.New("a rejected call lacks its front")
	}
	return cmp.Or(err, t.addUncounted(r.beyondVirtualIPs, v.BeyondFronts))
}

// joinFindings reads, in one round, what the stops and the edges lack of other regions.
func (e *Engine) joinFindings(r *reading, done func([]*stops)) {
	tasks := []func(*reading, func(use func())){e.readFarStops, e.readFarRoutes, e.readFarRelays, e.readFarWitnesses, e.readFarVictims, e.readFarIncidents}
	if !r.merged.judged {
		tasks = nil
	}
	own := *r.merged // A graph's is shared with other questions.
	r.merged = &own
	uses := make([]func(), len(tasks))
	e.gather(len(tasks), func(i int, finish func()) {
		tasks[i](r, func(use func()) {
			uses[i] = use
			finish()
		})
	}, func() {
		for _, use := range uses {
			use()
		}
		r.names = r.names.Again()
		done(r.joinStops())
	})
}

// readFarStops asks every region who stopped at the others' middleboxes. That takes one round, and one more
// each time that a chain of middleboxes crosses between regions.
func (e *Engine) readFarStops(r *reading, done func(use func())) {
	p, asked, all := r.plan, map[Place]bool{}, slices.Clone(r.merged.stops)
	further := &reading{asOf: hop.Forever}
	var next func()
	next = func() {
		req := p.request()
		for _, s := range all {
			if at := (Place{s.region, p.table.Name(s.at)}); !asked[at] && len(r.merged.replies) > 1 {
				asked[at], req.StopsAt = true, append(req.StopsAt, at)
			}
		}
		if len(req.StopsAt) == 0 {
			done(func() {
				r.merged.stops = all
				r.include(further.asOf, further.missing)
			})
			return
		}
		e.askRegions(&p, req, func(replies []reply) {
			more := p.merge(replies)
			further.include(more.asOf, more.missing)
			all = append(all, more.merged.stops...)
			next()
		})
	}
	next()
}

// joinStops sums the stops by the middlebox's name.
func (r *reading) joinStops() (found []*stops) {
	byName := map[hop.ServiceID][]placedStops{}
	for _, s := range r.merged.stops {
		byName[s.at] = append(byName[s.at], s)
	}
	for _, at := range slices.Sorted(maps.Keys(byName)) {
		found = append(found, sumStops(r.names, byName[at]))
	}
	// Those at the callee itself are its edges.
	found = slices.DeleteFunc(append(found, r.merged.walked...), func(s *stops) bool { return s.at == r.question.Callee && r.fleet.callees.Region == "" })
	for _, s := range found {
		r.late = append(r.late, s.late...)
	}
	r.noteWalk(found)
	return found
}

// sumStops joins some that have one name.
func sumStops(names lease.Names, all []placedStops) *stops {
	joined := &stops{at: all[0].at, names: names, uncounted: uncountedCalls{}, clients: clients{}}
	var callers, settled [][]hop.ServiceID
	for _, s := range all {
		callers, settled, joined.late = append(callers, s.callers), append(settled, s.settled), append(joined.late, s.late...)
		for pair, ended := range s.clients {
			joined.clients.add(pair, ended)
		}
		for c, total := range s.uncounted {
			joined.uncounted.add(c, total)
		}
	}
	joined.callers, joined.settled = newServiceSet(names, callers...), union(settled)
	return joined
}

// dropStoppedElsewhere drops the witnesses that a proxy's own region has followed past it, if another region has counted
// those calls as far as the proxy.
func (r *reading) dropStoppedElsewhere(calls uncountedCalls, found []*stops) {
	if r.merged == nil {
		return
	}
	maps.DeleteFunc(calls, func(c uncountedCall, _ hop.Total) bool {
		local := func(by foreignCaller) bool { return by.from == by.to || by.from == api.UnknownRegion }
		if seen := r.merged.witnesses[c]; c.via == "" || len(seen) == 0 || slices.ContainsFunc(seen, local) {
			return false
		}
		caller, proxy := c.pair.Caller(), c.via.At(0)
		return slices.ContainsFunc(found, func(s *stops) bool { return s.at == proxy && slices.Contains(s.callers.ids, caller) }) ||
			slices.ContainsFunc(r.merged.cells, func(in cell) bool { return len(waysOf(in.Edges, shard.NewPair(caller, proxy))) > 0 })
	})
}

// readFarRelays reads the relays that carry the question's edges, and are not among its own rows.
func (e *Engine) readFarRelays(r *reading, done func(use func())) {
	e.readCarriers(r, func(more *reading) { done(func() { r.takeCarriers(more) }) })
}

// unfiltered returns the plan without its filters by the ends' regions.
func (p plan) unfiltered() plan {
	f := *p.fleet
	f.callers, f.callees = askedEnd{id: shard.Any}, askedEnd{id: shard.Any}
	p.fleet = &f
	return p
}
