package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// The fleet's watermarks are facts of the asking region's control log; see control.Peer. No reply raises them, so
// they are the same on every node, through cuts and restarts. Every region draws its rows at the fleet's final
// watermark, and not at its own, since another region may still add to a row that is final in one.

// loggedMarks returns a region's watermarks, as a plan goes by them. It is false for one that holds nothing back.
func (p *plan) loggedMarks(region string) (Marks, bool) {
	switch peer := p.view.Regions.Peer(region); {
	case region == p.view.Regions.Name:
		return p.view.Marks(), true
	case peer == nil:
		return Marks{}, false
	case region == p.fleet.only:
		return peer.Marks, true
	default:
		return peer.FleetMarks(), peer.RetiredAt == 0
	}
}

// leastMarks returns the least logged watermarks of the regions that a plan asks.
func (p *plan) leastMarks() Marks {
	if p.fleet.only == "" {
		return p.view.Regions.Least(p.view.Marks())
	}
	marks, _ := p.loggedMarks(p.fleet.only)
	return marks
}

// trails reports whether a share's watermark is behind another in the range, or in the time before, which confirms edges.
func (p *plan) trails(drawn, mark hop.Time) bool { return drawn < min(mark, p.question.To.Start()) }

// lowerFinal has the plan go only as far as the copies that were read, as in one cluster, and reports whether
// that is less far. An answer that is partial has no final row, and keeps its watermarks.
func (p *plan) lowerFinal(replies []reply) bool {
	q, was := &p.question, p.question.Final
	for i := 0; i < len(replies) && lacking(replies) == nil; i++ {
		drawn, reached := replies[i].share.Marks.Final, q.Final.Start()
		if peer := p.view.Regions.Peer(replies[i].Name); peer != nil {
			drawn, reached = max(drawn, peer.Joined.Final), min(reached, peer.Marks.Final)
		}
		if p.trails(drawn, reached) {
			q.Final = drawn.Window()
		}
	}
	return q.Final < was
}

// placeMarks gives a merged reading its watermarks, and each of its replies theirs.
func (r *reading) placeMarks() {
	q, replies, least := &r.question, r.merged.replies, r.leastMarks()
	for i := range replies {
		r.checkJoined(&replies[i])
	}
	settled, final := least.Settled, min(least.Final, q.Final.Start())
	for i := range replies {
		reply := &replies[i]
		logged, _ := r.loggedMarks(reply.Name)
		if reply.Settled, reply.Final = logged.Settled, logged.Final; final < least.Final {
			reply.Final = final
		}
		if reply.share == nil {
			continue
		}
		if peer := r.view.Regions.Peer(reply.Name); peer != nil && !reply.behind {
			logged = peer.Marks
		}
		drawn := reply.share.Marks
		reply.AsOf, reply.behind = drawn.AsOf, reply.behind || r.trails(drawn.Final, min(final, logged.Final))
		if reply.behind {
			r.miss(errBehind)
		}
		if r.trails(drawn.Settled, logged.Settled) {
			if reply.Settled = drawn.Settled; !reply.behind { // It may have no flows in the windows that were final as it joined.
				reply.Settled = max(final, drawn.Settled)
			}
			reply.Final, settled = min(reply.Final, reply.Settled), min(settled, reply.Settled)
		}
	}
	q.Settled, q.Final = settled.Window(), min(settled, final).Window()
}

// untrailed gives a reply its logged watermarks again if the reading is partial, since it then has no final row.
func (r *reading) untrailed(one reply) reply {
	if logged, _ := r.loggedMarks(one.Name); r.missing != nil && (one.Settled < logged.Settled || one.Final < logged.Final) {
		one.Settled, one.Final, one.behind = logged.Settled, logged.Final, one.share != nil
	}
	return one
}

// checkJoined makes a reading partial if it has windows that the fleet had finished with as a region was added, and
// in which that region has flows that it has not finished with.
func (r *reading) checkJoined(reply *reply) {
	peer := r.view.Regions.Peer(reply.Name)
	if peer == nil || reply.share == nil || r.fleet.only != "" {
		return
	}
	unfinished := func(drawn, joined hop.Time) bool {
		from, to := max(drawn, r.question.From.Start()), min(joined, r.question.To.Start())
		return from < to && len(reply.share.Watched.Within(from, to)) > 0
	}
	drawn, joined := reply.share.Marks, peer.Joined
	if reply.behind = unfinished(drawn.Settled, joined.Settled) || unfinished(drawn.Final, min(joined.Final, r.question.Final.Start())); reply.behind {
		r.miss(fmt.Errorf("region %s has yet to catch up with the time before it was added", reply.Name))
	}
}

// lostBefore returns Share.Lost for a range that begins at from.
func lostBefore(regions *control.Regions, from hop.Time) (lost map[string]hop.Time) {
	for i := range regions.Peers {
		if p := &regions.Peers[i]; from < p.Lost() {
			if lost == nil {
				lost = map[string]hop.Time{}
			}
			lost[p.Name] = p.Lost()
		}
	}
	return lost
}

// lackingLost returns an error if a region that was asked has lost some of the range with an earlier cluster. Only the others know that.
func (r *reading) lackingLost() error {
	if r.budget.isScrape() { // What goes on now is known all the same.
		return nil
	}
	own := lostBefore(&r.view.Regions, r.question.From.Start())
	for _, asked := range r.merged.replies {
		before := own[asked.Name]
		for _, other := range r.merged.replies {
			if other.share != nil {
				before = max(before, other.share.Lost[asked.Name])
			}
		}
		if before != 0 {
			return fmt.Errorf("region %s has been rebuilt without the flows that it had counted before %s", asked.Name, stamp(before))
		}
	}
	return nil
}

// ofRetreat says why the fleet's watermarks may be lower than they have been, whatever the range.
func (w *warnings) ofRetreat(r *reading) {
	code, names := api.WarningCode(control.Restored), r.view.Retreated()
	for _, reply := range r.merged.replies {
		logged, _ := r.loggedMarks(reply.Name)
		if reply.share != nil && reply.share.Restored && (reply.Settled < logged.Settled || reply.Final < logged.Final) {
			names = append(names, reply.Name)
		}
	}
	if names = distinct(names); len(names) > 0 && !slices.ContainsFunc(*w, func(o api.Warning) bool { return o.Code == code }) {
		w.add(code, "Watermarks may have gone back, since region %s has been restored or replaced.", strings.Join(names, ", "))
	}
}
