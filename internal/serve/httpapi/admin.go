package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/serve/metrics"
)

// scrapeTimeout is how long a scrape waits for the cluster's status, well within
// the 10 s that Prometheus gives it.
const scrapeTimeout = 4 * time.Second

// maxOrderItems bounds the lists in an order, which has none that it knows.
const maxOrderItems = 1000

var okay = api.Done{Status: "ok"}

func done(refusal *api.Error) reply { return outcome(okay, refusal) }

// order decodes and checks an operator's order, then carries it out.
func order[T interface{ Check() *api.Error }, A any](r *http.Request, b *body, carryOut func(T, func(A, *api.Error))) reply {
	var change T
	refusal := decode(b.data, &change, maxOrderItems)
	if refusal = cmp.Or(refusal, change.Check()); refusal != nil {
		return refuse(refusal)
	}
	return outcome(await(r.Context(), func(done func(A, *api.Error)) { carryOut(change, done) }))
}

// plainly adapts an order that has nothing to report.
func plainly[T any](carryOut func(T, func(*api.Error))) func(T, func(api.Done, *api.Error)) {
	return func(change T, done func(api.Done, *api.Error)) {
		carryOut(change, func(refusal *api.Error) { done(okay, refusal) })
	}
}

func (s *server) postSetting(_ http.ResponseWriter, r *http.Request, b *body) reply {
	return order(r, b, s.Node.ChangeSetting)
}

func (s *server) postSource(_ http.ResponseWriter, r *http.Request, b *body) reply {
	return order(r, b, plainly(s.Node.ChangeSource))
}

func (s *server) postNode(_ http.ResponseWriter, r *http.Request, b *body) reply {
	return order(r, b, plainly(s.changeNode))
}

func (s *server) changeNode(c api.NodeChange, done func(*api.Error)) {
	finish := func(err error) { done(nodeRefusal(err)) }
	if c.Action == api.Override {
		if self := s.Host.Status().Name; c.Name != self {
			done(api.Errorf(api.CodeInvalid, "this is %s; send the override to %s itself", self, c.Name))
			return
		}
		s.Host.Override("", finish)
		return
	}
	switch c.Action {
	case api.Drain:
		s.Host.Drain(c.Name, finish)
	case api.Resume:
		s.Host.Resume(c.Name, finish)
	default:
		s.Host.Remove(c.Name, finish)
	}
}

func nodeRefusal(err error) *api.Error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, roster.ErrNoNode):
		return api.Errorf(api.CodeNotFound, "%v", err)
	case errors.Is(err, replica.ErrOverloaded):
		return api.Errorf(api.CodeOverloaded, "%v", err)
	case errors.Is(err, replica.ErrNotLeader), errors.Is(err, replica.ErrUnknown), errors.Is(err, replica.ErrUnavailable):
		return api.Errorf(api.CodeUnavailable, "%v", err)
	}
	return api.Errorf(api.CodeConflict, "%v", err)
}

func (s *server) askSources(p *params) (*gate, func() reply) {
	kind, limit := oneOf(p, "kind", api.FlowSource, api.LeaseSource), p.limit()
	state := oneOf(p, "state", api.SourceDeclared, api.SourceActive, api.SourceSilent, api.SourceEnded, api.SourceRetired)
	return s.scans, func() reply {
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
