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

// A SharedHandover says that a region's middlebox From has relayed to another region's, To.
type SharedHandover struct{ From, To hop.ServiceID }

// A handover is such a relay, and the region that it went to.
type handover struct {
	relay placedPair
	into  string
}

// addHandovers adds those into the middleboxes whose stops the share has.
func (s *sharer) addHandovers(r *reading, done func(*reading)) {
	var far []hop.ServiceID
	for i := range s.share.Stops {
		if at := s.share.Stops[i].At; s.place(&r.plan, at).Region != s.regions.Name {
			far = append(far, at)
		}
	}
	s.readEachStops(r, far, func(found []*stops) {
		for _, to := range found {
			for _, from := range to.relayers {
				s.share.Handovers = append(s.share.Handovers, SharedHandover{s.use(from), to.at})
			}
		}
		done(r)
	})
}

func (r *reading) takeHandovers(share *Share, t *translation) {
	for _, h := range share.Handovers {
		if all := r.fleet.handovers; all != nil {
			*all = append(*all, handover{placedPair{shard.NewPair(t.id(h.From), t.id(h.To)), t.regions.Get(h.From)}, t.regions.Get(h.To)})
		}
	}
}

// findFleetStops is findStops for the fleet. A route to a middlebox that several regions have is followed to its own
// region's. If the relays went to another's, which leads to the callee, that route's callers may have stopped there.
func (e *Engine) findFleetStops(r *reading, done func([]*stops)) {
	var handovers []handover
	f := *r.fleet
	f.handovers, r.fleet = &handovers, &f
	e.joinFindings(r, func(found []*stops) {
		var into ends
		for _, h := range handovers {
			into.callees = append(into.callees, h.relay.Callee())
		}
		if len(handovers) == 0 {
			done(found)
			return
		}
		p := r.unfiltered().between(into)
		p.judged = false
		e.read(p, func(more *reading) {
			r.include(more.asOf, more.missing)
			r.names = r.names.Again()
			for _, s := range found {
				callers, settled := r.handedTo(s.at, handovers, more.merged.crossings)
				s.callers, s.settled = newServiceSet(r.names, s.callers.ids, callers), union([][]hop.ServiceID{s.settled, settled})
			}
			done(found)
		})
	})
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
	far := slices.DeleteFunc(slices.Collect(r.table.MiddleboxRoutes(q.To-1).Middleboxes()), func(m hop.ServiceID) bool {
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
