package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/serve/metrics"
)

// scrapeTimeout is how long a scrape waits for the cluster's status, well within
// the 10 s that Prometheus gives it.
const scrapeTimeout = 4 * time.Second

var okay = api.Done{Status: "ok"}

func done(refusal *api.Error) reply { return outcome(okay, refusal) }

func (s *server) askSources(p *params) (*gate, func() reply) {
	kind, limit := oneOf(p, "kind", api.FlowSource, api.LeaseSource), p.limit()
	state := oneOf(p, "state", api.SourceDeclared, api.SourceActive, api.SourceSilent, api.SourceEnded, api.SourceRetired)
	gate := s.scans
	if kind == api.LeaseSource { // An import of leases asks for these, and goes on while memory is short.
		gate = s.light
	}
	return gate, func() reply {
		sources, refusal := s.sources(kind)
		if state != "" {
			sources = slices.DeleteFunc(sources, func(s api.Source) bool { return s.State != state })
		}
		slices.SortFunc(sources, func(a, b api.Source) int {
			return cmp.Or(cmp.Compare(b.Kind, a.Kind), a.Progress.Compare(b.Progress), strings.Compare(a.Name, b.Name))
		})
		a := api.SourcesAnswer{Total: len(sources), Sources: sources}
		if limit > 0 {
			a.Sources = sources[:min(limit, len(sources))]
		}
		return outcome(a, refusal)
	}
}

func (s *server) askLastBatch(p *params) (*gate, func() reply) {
	name := p.required("source")
	return s.light, func() reply {
		var last api.BatchName
		sources, refusal := s.sources(api.FlowSource)
		if i := slices.IndexFunc(sources, func(s api.Source) bool { return s.Name == name }); i >= 0 {
			last = sources[i].LastBatch
		}
		return outcome(last, refusal)
	}
}

func (s *server) askImports(p *params) (*gate, func() reply) {
	kind := oneOf(p, "kind", api.FlowSource, api.LeaseSource)
	return s.light, func() reply {
		sources, refusal := s.sources(kind)
		if refusal != nil {
			return refuse(refusal)
		}
		view := s.engine.View()
		return answer(api.ImportsAnswer{
			Imports: view.Imports.List(), Held: view.Imports.ListHeld(), ExpiredBefore: view.ExpiredBefore().UTC(), FinalBefore: view.PublishedFinal().UTC(),
			Sources: slices.DeleteFunc(sources, func(s api.Source) bool { return !strings.HasPrefix(s.Name, api.ImportPrefix) }),
		})
	}
}

func (s *server) postImport(_ http.ResponseWriter, r *http.Request, b *body) reply {
	var request api.ImportRequest
	refusal := decode(b.data, &request, api.MaxImports)
	return carryOut(r, cmp.Or(refusal, request.Check(), s.checkMayFinish(r, &request)), request, s.Node.SubmitImport)
}

// checkMayFinish refuses imports whose records the token may not send, since their hold would never end. Gaps and held flows speak of flows too.
func (s *server) checkMayFinish(r *http.Request, request *api.ImportRequest) *api.Error {
	has := func(flows bool) bool {
		return slices.ContainsFunc(request.Imports, func(i api.Import) bool { return i.Flows > 0 == flows })
	}
	for scope, needed := range map[access.Scope]bool{access.Flows: has(true) || len(request.Gaps)+len(request.Held)+len(request.Settles) > 0, access.Leases: has(false)} {
		if s.Credentials != nil && needed {
			if _, refusal := s.admit(r, &route{scopes: []access.Scope{scope}}); refusal != nil {
				return api.Errorf(refusal.Code, "an import of %v needs the %[1]v token, and one of both flows and leases the admin token", scope)
			}
		}
	}
	return nil
}

func (s *server) sources(kind api.SourceKind) ([]api.Source, *api.Error) {
	view, sources := s.engine.View(), []api.Source{}
	if view == nil {
		return nil, s.engine.NotReady()
	}
	if kind != api.FlowSource {
		sources = append(sources, query.LeaseSources(view)...)
	}
	if kind == api.LeaseSource {
		return sources, nil
	}
	probes, refusal := await(context.Background(), s.Node.FlowSources)
	return append(sources, probes...), refusal
}

func (s *server) snapshot() metrics.Snapshot {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	snapshot := metrics.Snapshot{Local: s.Host.Status(), Ready: s.unready() == nil, Credentials: s.Credentials.Status()}
	snapshot.Cluster, _ = await(ctx, s.status) // Without it, leasemap_healthy is 0.
	if s.Counters != nil {
		snapshot.Counters = s.Counters()
	}
	return snapshot
}
