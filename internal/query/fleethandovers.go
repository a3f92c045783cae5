package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Only its own region knows where a middlebox relays to. This file keeps the callers who go that way from being missed.

// A SharedHandover says that a region's middlebox From has relayed to another region's, To. Routed means that a route of From
// leads to a middlebox of that name. Otherwise From is a proxy, which its own relays may lead there.
type SharedHandover struct {
	From, To hop.ServiceID
	Routed   bool
}

// A handover is such a relay, and the region that it went to.
type handover struct {
	relay placedPair
	into  string
	// narrow is the end with fewer edges through it. Many routes may leave a middlebox, but one that is followed by its relays has one backend.
	narrow hop.ServiceID
}

// addHandovers adds those into the middleboxes whose stops the share has. It leaves out the relays that no edge
// can have been followed along, as most ghosts are.
func (s *sharer) addHandovers(r *reading, done func(*reading)) {
	var far []hop.ServiceID
	for i := range s.share.Stops {
		if at := s.share.Stops[i].At; s.place(&r.plan, at).Region != s.regions.Name {
			far = append(far, at)
		}
	}
	s.readEachStops(r, far, func(found []*stops) {
		s.addHandoversTo(r, found)
		done(r)
	})
}

func (s *sharer) addHandoversTo(r *reading, far []*stops) {
	for _, to := range far {
		if len(to.relayers) == 0 {
			continue
		}
		namesakes, _ := s.servicesNamed(&r.plan, s.place(&r.plan, to.at).Service)
		routers := r.table.Routers(namesakes)
		for _, from := range to.relayers {
			if routed := slices.Contains(routers, from); routed || r.table.HasBeenProxy(from) {
				s.share.Handovers = append(s.share.Handovers, SharedHandover{s.use(from), to.at, routed})
			}
		}
	}
}

func (t *translation) handover(h SharedHandover) handover {
	narrow := h.From
	if h.Routed {
		narrow = h.To
	}
	return handover{placedPair{shard.NewPair(t.id(h.From), t.id(h.To)), t.regions.Get(h.From)}, t.regions.Get(h.To), t.id(narrow)}
}

func (r *reading) takeHandovers(share *Share, t *translation) {
	for _, h := range share.Handovers {
		if all := r.fleet.handovers; all != nil {
			*all = append(*all, t.handover(h))
		}
	}
}

// findFleetStops is findStops for the fleet. A route to a middlebox that several regions have is followed to its own
// region's. If the relays went to another's, which leads to the callee, that route's callers may have stopped there.
func (e *Engine) findFleetStops(r *reading, done func([]*stops)) {
	handovers, f := slices.Clip(r.merged.handovers), *r.fleet
	f.handovers, r.fleet = &handovers, &f
	e.joinFindings(r, func(found []*stops) {
		var into ends
		for _, h := range handovers {
			into.callees = append(into.callees, h.narrow)
		}
		if len(handovers) == 0 {
			done(found)
			return
		}
		p := r.unfiltered().between(into)
		p.judged = false
		e.readHandedOver(p, len(r.merged.handovers) > 0, func(more *reading) {
			r.include(more.asOf, more.missing)
			r.names = r.names.Again()
			for i, s := range found {
				if !slices.ContainsFunc(handovers, func(h handover) bool { return h.relay.Callee() == s.at }) {
					continue
				}
				if callers, settled := r.handedTo(s.at, handovers, more.merged.crossings); len(callers) > 0 {
					found[i] = new(*s)
					found[i].names, found[i].callers, found[i].settled = r.names, newServiceSet(r.names, s.callers.ids, callers), union([][]hop.ServiceID{s.settled, settled})
				}
			}
			done(found)
		})
	})
}

// readHandedOver reads the edges through the narrow ends of some handovers. Walks of the kept stops mostly find the same, so they share them.
func (e *Engine) readHandedOver(p plan, shared bool, done func(*reading)) {
	if !shared {
		e.read(p, done)
		return
	}
	p.fleet.handedOver.getAhead(e, p, func(p plan) loader[*reading] {
		return func(loaded func(*reading, bool)) {
			p.budget = p.budget.forAll()
			e.read(p, func(r *reading) {
				p.budget.End()
				loaded(&reading{plan: plan{merged: &merger{crossings: r.merged.crossings}}, asOf: r.asOf, missing: r.missing}, r.missing == nil)
			})
		}
	}, done)
}

// handedTo returns the asked callers who were followed to a middlebox in one region, by a relay that went to another. It
// leaves out those whose edge ends at the callee all the same.
func (r *reading) handedTo(middlebox hop.ServiceID, handovers []handover, crossings []crossing) (callers, settled []hop.ServiceID) {
	q := &r.question
	for i := range crossings {
		c := &crossings[i]
		caller := c.edge.Pair.Caller()
		if c.relay.Callee() != middlebox || !q.AsksCaller(caller) || cmp.Or(r.fleet.callers.Region, c.caller) != c.caller ||
			q.AsksCallee(c.edge.Pair.Callee()) && r.fleet.callees.Region == "" {
			continue
		}
		if slices.ContainsFunc(handovers, func(h handover) bool { return h.relay == c.relay && h.into != c.onward }) {
			if callers = append(callers, caller); c.edge.Confirmed {
				settled = append(settled, caller)
			}
		}
	}
	return callers, settled
}

// warnIfAlone keeps the callers that one region has counted from being taken for all. It warns if there are none, or if
// calls have stopped at a middlebox in another region that has the callee.
func (s *sharer) warnIfAlone(r *reading, done func()) {
	q := &r.question
	if !s.req.Alone || len(s.req.Callees.Names) == 0 || len(s.regions.Peers) == 0 {
		done()
		return
	}
	const advice = "Ask again without naming a region."
	if !slices.ContainsFunc(r.parts, func(p shard.Part) bool { return len(p.Edges)+len(p.Through) > 0 }) {
		s.warnings.add(api.WarnCountedElsewhere, "No other region was asked. They count their own callers, and the calls that their middleboxes relay. "+advice)
		done()
		return
	}
	var regions []string
	for _, callee := range r.callees() {
		if at := s.place(&r.plan, callee); at.Region != s.regions.Name && !slices.Contains(regions, at.Region) {
			regions = append(regions, at.Region)
		}
	}
	far := slices.DeleteFunc(r.middleboxes(), func(m hop.ServiceID) bool {
		return q.AsksCallee(m) || !slices.Contains(regions, s.place(&r.plan, m).Region)
	})
	if len(far) == 0 {
		done()
		return
	}
	p := r.plan
	p.question.Callees = collapse.NewGroup(far...)
	s.readStops(p, shard.Any, func(stopped *stops) {
		if r.include(stopped.asOf, stopped.missing); len(stopped.relayers) > 0 || slices.ContainsFunc(stopped.callers.ids, q.AsksCaller) {
			slices.Sort(regions)
			s.warnings.add(api.WarnCountedElsewhere, "Some calls go to middleboxes in %s, which was not asked, so callers behind those may be missing. "+advice, strings.Join(regions, " or "))
		}
		done()
	})
}
