package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/region"
	"github.com/leasemap/leasemap/internal/serve/access"
)

var errNoFleet = api.Errorf(api.CodeUnavailable, "this node was started without a way to other regions")

// regionRoutes returns those that operators use, and those that other regions do.
func (s *server) regionRoutes() []*route {
	// A question keeps its own slot while it waits for other regions, so their requests must never wait for that slot.
	light, heavy, leases := newGate(64, 1024, 2*time.Second), newGate(max(2, s.heavy.slots), 64, 4*time.Second), newGate(2, 64, 10*time.Second)
	heavy.memory, light.turns, light.slice = platform.ProcessMemory, s.light.turns, s.light.slice
	records := newGate(16, 256, 2*time.Second) // The scrape that pages asks for those, and must not wait behind a crowd.
	records.turns, records.slice = light.turns, light.slice
	room := newRoom(maxBodyBytes, maxBodyBytes, defaultPatience)
	peer := func(path string, serve func(context.Context, []byte) reply) *route {
		return &route{method: http.MethodPost, path: path, scopes: []access.Scope{access.Regions}, room: room, post: func(_ http.ResponseWriter, r *http.Request, b *body) reply {
			refusal := errNoFleet
			if s.Fleet != nil {
				refusal = s.Fleet.Admit(r.Header.Get(region.ToHeader), r.Header.Get(region.FromHeader))
			}
			if refusal = cmp.Or(refusal, region.CheckVersion(r.Header.Get(region.VersionHeader))); refusal != nil {
				return refuse(refusal)
			}
			return serve(r.Context(), b.data)
		}}
	}
	return []*route{
		{
			method: http.MethodGet, path: api.RegionsPath, scopes: []access.Scope{access.Read}, summary: "The fleet's regions, and how far behind each one's leases are here",
			get: func(*http.Request) reply { return outcome(s.regions()) }, answer: api.RegionsAnswer{},
		},
		{
			method: http.MethodPost, path: api.RegionsPath, scopes: []access.Scope{access.Admin}, summary: "Name this region, or add or retire another",
			post: s.postRegion, room: s.adminCommandRoom, request: api.RegionChange{}, answer: api.Done{},
		},
		{
			method: http.MethodGet, path: api.LeaseRecordPath, scopes: []access.Scope{access.Read}, summary: "The owners and routes that the cluster went by, in pages",
			ask: s.askLeaseRecord, params: []string{"from", "to", "since", "after"}, unshared: true, answer: api.LeaseRecord{},
		},
		peer(region.HeartbeatPath, s.answerHeartbeat),
		peer(region.SharePath, func(ctx context.Context, data []byte) reply {
			var request query.Request
			if refusal := region.Unpack(data, &request); refusal != nil {
				return refuse(refusal)
			}
			g := light
			if request.Heavy() {
				g = heavy
			} else if request.Selection != nil || len(request.Readiness) > 0 {
				g = records
			}
			j := job{g, func(wanted context.Context, v *visit) reply { return s.share(wanted, v, &request) }}
			if key := request.GraphKey(); key != "" {
				a, _ := s.answers.get(ctx, region.SharePath+key, j)
				return a.reply(nil, false)
			}
			return g.passAs(demand{}, func(v *visit) reply { return j.compute(ctx, v) })
		}),
		peer(region.ProbesPath, func(_ context.Context, data []byte) reply {
			var q probed.RegionQuery
			if refusal := region.Unpack(data, &q); refusal != nil {
				return refuse(refusal)
			}
			return packed(s.Node.ProbedForRegion(q))
		}),
		peer(region.LeasesPath, func(_ context.Context, data []byte) reply {
			return leases.pass(func() reply { return s.exportLeases(data) })
		}),
	}
}

func packed[T any](v T, refusal *api.Error) reply {
	if refusal != nil {
		return refuse(refusal)
	}
	return reply{status: http.StatusOK, body: region.Pack(v), binary: true}
}

func (s *server) regions() (api.RegionsAnswer, *api.Error) {
	switch view := s.engine.View(); {
	case view == nil:
		return api.RegionsAnswer{}, s.engine.NotReady()
	case s.Fleet == nil:
		return api.RegionsAnswer{Regions: []api.RegionStatus{}}, nil
	default:
		return s.Fleet.List(view), nil
	}
}

// addRegions lists them in a status. One that is out of reach leaves this one healthy.
func (s *server) addRegions(status *api.Status) {
	a, _ := s.regions()
	if a.Region == "" {
		return
	}
	status.Region, status.Regions = a.Region, a.Regions
	for _, r := range a.Regions {
		if !r.Reached && r.RetiredAt.IsZero() {
			status.Warnings = append(status.Warnings, api.Warning{Code: api.WarnPartial, Message: "Answers lack the flows that region " + r.Name + " has counted, since it " + r.Problem + "."})
		}
	}
}

func (s *server) postRegion(_ http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.RegionChange](b)
	if s.Fleet == nil {
		refusal = errNoFleet
	}
	if refusal == nil {
		refusal = s.vouch(r.Context(), api.TicketRequest{Region: &c}, &c.Ticket)
	}
	if refusal != nil {
		return refuse(refusal)
	}
	return done(s.Fleet.Change(r.Context(), c))
}

func (s *server) answerHeartbeat(context.Context, []byte) reply {
	view := s.engine.View()
	if view == nil {
		return refuse(s.engine.NotReady())
	}
	return packed(region.HeartbeatOf(view, s.Node.Routing(), time.Now()), nil)
}

func (s *server) share(ctx context.Context, v *visit, request *query.Request) reply {
	turn := s.engine.Begin(api.DefaultLimit, func() bool { return ctx.Err() != nil })
	defer turn.End()
	turn.Busy = s.busy() || v.gate.busy()
	return packed(inTurn(turn, yielding(v, func(done func(*query.Share, *api.Error)) {
		s.engine.Share(request, turn, func(share *query.Share, err error) {
			if err != nil {
				done(nil, api.Errorf(api.CodeUnavailable, "%v", err))
			} else {
				done(share, nil)
			}
		})
	})))
}

func (s *server) askLeaseRecord(p *params) (*gate, func() reply) {
	r, after := p.timeRange(), p.text("after")
	return s.scans, func() reply {
		view, table := s.engine.View(), s.Node.Leases()
		if view == nil || table == nil {
			return refuse(s.engine.NotReady())
		}
		from, to, refusal := r.Resolve(time.Now(), query.DefaultHistory)
		if refusal != nil {
			return refuse(refusal)
		}
		return outcome(region.Record(view, table, from.Floor(), to.Window().End(), after))
	}
}

func (s *server) exportLeases(data []byte) reply {
	var request region.LeasesRequest
	if refusal := region.Unpack(data, &request); refusal != nil {
		return refuse(refusal)
	}
	view, table := s.engine.View(), s.Node.Leases()
	if view == nil || table == nil {
		return refuse(s.engine.NotReady())
	}
	return packed(region.Export(view, table, s.Node.Routing().ClusterID, &request))
}
