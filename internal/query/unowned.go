package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// maxRecentUnowned is how many ranges' counts are kept.
const maxRecentUnowned = 64

// addUnowned adds to a reading's unattributed flows those to other regions' addresses with no owner. Such addresses have
// an id for each region, so the shards' totals take them for services. All questions about a range share one reading of them.
func (s *sharer) addUnowned(r *reading, done func()) {
	var nobody ends
	for _, p := range s.regions.Peers {
		if id, known := r.idOf(s.regions.StoredName(p.Name, api.Unattributed)); known {
			nobody.callees = append(nobody.callees, id)
		}
	}
	if len(nobody.callees) == 0 || !s.req.Resolve || r.selection != nil || r.totals.Flows == 0 || r.question.Records != collapse.Flows {
		done()
		return
	}
	p := r.between(nobody)
	p.empty = false
	now, _ := s.now()
	s.unowned.getFor(p.budget, p.question, now, func(loaded func(int64, bool)) {
		p.budget = p.budget.forAll()
		s.read(p, func(far *reading) {
			p.budget.End()
			loaded(dialledFlows(slices.Concat(far.edges(nil), far.relays())), far.worthKeeping())
		})
	}, func(flows int64) {
		r.totals.Unattributed = min(r.totals.Flows, r.totals.Unattributed+flows)
		done()
	})
}

// dialledFlows sums the rows that are one hop each, and that the totals do not have as unattributed already.
func dialledFlows(rows []shard.Edge) (flows int64) {
	for i := range rows {
		if rows[i].Via == "" && rows[i].Pair.Caller() != hop.Unattributed {
			flows += rows[i].Flows
		}
	}
	return flows
}
