package simulation

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/query"
)

// A record is all that the clients sent and were told.
type record struct {
	batches []*batch
	// effective has each acknowledged event, and the time that it counts from if it was too late.
	effective map[sent]time.Time
	answers   []answer
	views     map[lease.Position]*control.View
}

func newRecord() record {
	return record{effective: map[sent]time.Time{}, views: map[lease.Position]*control.View{}}
}

// An answer has either hops or edges.
type answer struct {
	api.Coverage
	node    string
	askedAt time.Time
	filter  query.Filter
	hops    *api.HopsAnswer
	edges   *api.EdgesAnswer
}

func (s *schedule) checkRefusal(what any, refusal *api.Error) {
	if refusal.Code != api.CodeOverloaded && refusal.Code != api.CodeUnavailable {
		s.failf("%v was refused for good: %v", what, refusal)
	}
}

// watch keeps putting questions to the nodes, most of them about the windows that
// have just become final or are about to.
func (s *schedule) watch() {
	s.After(s.Between(0, 400*time.Millisecond), s.watch)
	for _, m := range s.running() {
		if v := m.node.View(); v != nil {
			s.sawView(m, v)
		}
	}
	anywhere := s.fleet.start.Add(s.Between(0, s.fleet.end.Sub(s.fleet.start)))
	around := pick(s.Rand, anywhere, s.view().FinalBefore.UTC(), s.view().SettledBefore.UTC(), s.eventTime())
	if around.Before(s.fleet.start) {
		around = anywhere
	}
	reach := 10 * time.Second * pick(s.Rand, 1, s.speed, 5*s.speed)
	f := query.Filter{Range: query.Range{From: around.Add(-s.Between(1, reach)), To: around.Add(pick(s.Rand, 0, reach))}}
	switch s.Rand.IntN(6) {
	case 0:
		f.Caller = pick(s.Rand, services...)
	case 1:
		f.Callee = pick(s.Rand, "cart", "checkout", "db", anchorCallee, api.Unattributed)
	}
	s.viaAny(func(m *member) { s.ask(m, f, s.Chance(0.5), func(answer) {}) })
}

func (s *schedule) ask(m *member, f query.Filter, hops bool, done func(answer)) {
	a := answer{node: m.Addr, askedAt: s.Now(), filter: f}
	finish := func(refusal *api.Error, coverage func() api.Coverage) {
		if refusal != nil {
			s.failf("%s refused a question: %v", m.Addr, refusal)
		}
		a.Coverage = coverage()
		s.logf("%s on %v: final %v, as of %v, stale %v, partial %v", m.Addr, a.From, a.FinalBefore, a.AsOf, a.Stale, a.Partial)
		s.answers = append(s.answers, a)
		done(a)
	}
	if hops {
		m.engine.Hops(f, func(got *api.HopsAnswer, refusal *api.Error) {
			a.hops = got
			finish(refusal, func() api.Coverage { return got.Coverage })
		})
		return
	}
	m.engine.Edges(query.EdgeFilter{Filter: f}, func(got *api.EdgesAnswer, refusal *api.Error) {
		a.edges = got
		finish(refusal, func() api.Coverage { return got.Coverage })
	})
}

func (s *schedule) askAndWait(m *member, f query.Filter, hops bool) (got answer, answered bool) {
	m.clients.Do(func() { s.ask(m, f, hops, func(a answer) { got, answered = a, true }) })
	s.RunUntil(clientTimeout, func() bool { return answered })
	return got, answered
}

func watermarks(v *control.View) []int64 {
	return []int64{int64(v.FixedBefore), int64(v.SettledBefore), int64(v.CloseBefore), int64(v.FinalBefore), int64(v.PublishedFinal())}
}

func (s *schedule) sawView(m *member, v *control.View) {
	if first := s.views[v.Position]; first != nil && (first.Clock != v.Clock || !slices.Equal(watermarks(first), watermarks(v))) {
		s.failf("%s has another control state at position %d than was seen before", m.Addr, v.Position)
	}
	s.views[v.Position] = v
}
