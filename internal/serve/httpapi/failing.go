package httpapi

import (
	"net/http"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/serve/metrics"
)

func (s *server) askFailing(p *params) (*gate, func() reply) {
	f := query.Filter{Range: p.timeRange(), Limit: p.limit(), RegionFilter: p.regions(), LabelFilter: p.labels()}
	return s.unlessLong(f.Range, s.failing), later(s, p, &f, func(done func(*api.FailingAnswer, *api.Error)) { s.engine.Failing(f, done) })
}

func (s *server) askOutages(p *params) (*gate, func() reply) {
	f := query.OutageFilter{Filter: p.filter(p.limit()), ID: p.values.Get("id")}
	if service := p.text("service"); service != "" {
		if f.Callee != "" {
			p.fail("give service or callee, not both")
		}
		f.Callee = service
	}
	return s.failing, later(s, p, &f.Filter, func(done func(*api.OutagesAnswer, *api.Error)) { s.engine.Outages(f, done) })
}

func (s *server) askPath(p *params) (*gate, func() reply) {
	f := query.Filter{Caller: p.required("caller"), Callee: p.required("callee"), Range: p.timeRange(), Limit: api.DefaultLimit}
	through := p.through()
	return s.heavy, later(s, p, &f, func(done func(*api.PathAnswer, *api.Error)) { s.engine.Path(f, through, done) })
}

// scrapeFailing serves the outages that go on. It takes no turn with any question, as those are many in an incident.
func (s *server) scrapeFailing(w http.ResponseWriter, r *http.Request) {
	var a *api.OutagesAnswer
	if v := s.paging.enter(demand{}); v != nil {
		defer v.leave()
		s.confirmClock(r.Context())
		budget := s.engine.Begin(api.DefaultLimit, func() bool { return r.Context().Err() != nil })
		defer budget.End()
		if answer, refusal := inTurn(budget, func(done func(*api.OutagesAnswer, *api.Error)) { s.engine.Paging(budget, done) }); refusal == nil {
			a = answer
			s.engine.Label(a, &query.Filter{})
		}
	}
	metrics.ServeFailing(w, r, a)
}
