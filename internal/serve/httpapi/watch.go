package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/serve/metrics"
)

// watchLightRange is the longest range of a watch's that is a light question. It covers the
// hours that every scrape asks about, and leaves the reading of all history to the heavy gate.
const watchLightRange = 3 * time.Hour

// scrapeEdges serves the callers of the services that the request names.
func (s *server) scrapeEdges(w http.ResponseWriter, r *http.Request) {
	callees, refusal := watchedBy(r.URL.RawQuery)
	if refusal != nil {
		refuse(refusal).write(w, r)
		return
	}
	v := s.scrapes.enter(demand{})
	if v == nil {
		refuse(errBusy).write(w, r)
		return
	}
	defer v.leave()
	s.confirmClock(r.Context())
	s.watch.Serve(w, r, callees)
}

func watchedBy(rawQuery string) ([]string, *api.Error) {
	values, err := url.ParseQuery(rawQuery)
	callees := slices.Compact(slices.Sorted(slices.Values(values["callee"])))
	if err != nil || len(values) != 1 || len(callees) == 0 || len(callees) > metrics.MaxWatched {
		return nil, api.Errorf(api.CodeInvalid, "this path takes only callee, once for each of 1 to %d services", metrics.MaxWatched)
	}
	for _, callee := range callees {
		if err := api.CheckName("callee", callee); err != nil {
			return nil, api.Errorf(api.CodeInvalid, "%v", err)
		}
	}
	return callees, nil
}

// askConfirmed is a metrics.Ask.
func (s *server) askConfirmed(callee string, from, to time.Time) (*api.EdgesAnswer, error) {
	f := query.EdgeFilter{Filter: query.Filter{Callee: callee, Range: query.Range{From: from, To: to}}, Confirmed: new(true)}
	g := s.gateFor(query.Filter{Callee: callee})
	if to.Sub(from) > watchLightRange {
		g = s.heavy
	}
	v := g.enter(demand{})
	if v == nil {
		return nil, errBusy
	}
	defer v.leave()
	f.Budget = s.engine.Begin(f.Limit, nil)
	defer f.Budget.End()
	a, refusal := inTurn(f.Budget, func(done func(*api.EdgesAnswer, *api.Error)) { s.engine.Edges(f, done) })
	if refusal != nil {
		return nil, refusal
	}
	return a, nil
}
