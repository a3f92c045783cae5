package finality

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/wire"
)

// An estate is a generated fleet with several schedulers, played to a cluster step by step. Each tenant is a
// service of its own, so an edge that names a previous tenant is in no recomputation.
type estate struct {
	*cluster
	rng *rand.Rand
	// now is the event time, which moves by step.
	began, now time.Time
	step       time.Duration
	// The last of the sources is a file, which leases one range around all the others' addresses.
	sources []*lessor
	plots   []*plot
	tenants int
	// ordered is from when to when a stale source was last being retired.
	ordered [2]time.Time

	flows   []api.Flow
	run     string
	seq     uint64
	told    []func(*recompute.Map)
	answers []*api.EdgesAnswer
}

// A lessor is a lease source. It has had the first acked of its events acknowledged.
type lessor struct {
	name        string
	block       netip.Prefix
	events      []api.Event
	acked       int
	stated      time.Time
	silentUntil time.Time
	retired     bool
	// scoped has the single IPs that it has stated, each with the time of the first request that left it out, or zero.
	scoped map[netip.Addr]time.Time
	// After a restore it may have leased any address from unboundFrom on, until its progress passes boundAt, when it stated its scope again.
	unboundFrom, boundAt time.Time
}

// A plot is an address, and its present tenant. One outside all blocks may go to another source.
type plot struct {
	address netip.Addr
	source  *lessor
	tenant  string
	// A middlebox keeps its service and its role when its tenant changes.
	service string
	role    api.Role
}

var everything = netip.MustParsePrefix("10.0.0.0/8")

func newEstate(c *cluster, seed uint64, began time.Time, step time.Duration) *estate {
	e := &estate{cluster: c, rng: rand.New(rand.NewPCG(seed, 43)), began: began, now: began, step: step, run: "first"}
	for n := range byte(4) {
		s := &lessor{name: fmt.Sprint("east-", n), block: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, n, 0, 0}), 24), scoped: map[netip.Addr]time.Time{}}
		e.sources = append(e.sources, s)
		for host := range byte(4) {
			e.plots = append(e.plots, &plot{address: netip.AddrFrom4([4]byte{10, n, 0, host}), source: s})
		}
		e.plots = append(e.plots, &plot{address: netip.AddrFrom4([4]byte{10, 9, 0, n}), source: s})
	}
	// One proxy is followed by what it calls, and a gateway that two sources lease by its routes.
	e.plots[0].service, e.plots[0].role = "lb", api.RoleProxy
	for _, p := range []*plot{e.plots[5], e.plots[10]} {
		p.service, p.role = "gw", api.RoleGateway
	}
	file := &lessor{name: "file", events: []api.Event{{Kind: api.Acquire, Time: began, Prefix: everything, Workload: "office", Service: "office"}}}
	e.sources = append(e.sources, file)
	for _, p := range e.plots {
		e.let(p, began)
	}
	e.route(began)
	for _, s := range e.sources {
		e.order(api.Declare, s)
	}
	return e
}

func (e *estate) let(p *plot, at time.Time) {
	e.tenants++
	p.tenant = fmt.Sprint("pod-", e.tenants)
	event := api.Event{Kind: api.Acquire, Time: at, Address: p.address, Workload: p.tenant, Service: p.tenant, UntilReleased: e.rng.IntN(2) == 0}
	if p.role != "" {
		event.Service, event.Role = p.service, p.role
	}
	p.source.events = append(p.source.events, event)
}

func (e *estate) route(at time.Time) {
	if s, backend := e.sources[1], e.anyPlot(); backend.tenant != "" && backend.role == "" {
		s.events = append(s.events, api.Event{Kind: api.Route, Time: at, Service: "gw", Port: 443, Backend: backend.tenant, BackendPort: 80})
	}
}

func (e *estate) anyPlot() *plot { return e.plots[e.rng.IntN(len(e.plots))] }

// instant returns a time in the step that ends now.
func (e *estate) instant() time.Time {
	return e.now.Add(-1 - time.Duration(e.rng.Int64N(int64(e.step))))
}

func (e *estate) isLive(s *lessor) bool { return !s.retired && !e.now.Before(s.silentUntil) }

// churn changes one address's tenant. The address moves only to a source that can say so in time.
func (e *estate) churn() {
	p, at := e.anyPlot(), e.instant()
	if p.tenant != "" {
		p.source.events = append(p.source.events, api.Event{Kind: api.Release, Time: at, Address: p.address, Workload: p.tenant})
	}
	if heir := e.sources[e.rng.IntN(4)]; !p.source.block.Contains(p.address) && e.isLive(heir) && !heir.stated.Before(e.now.Add(-e.step)) {
		p.source = heir
	}
	if p.tenant = ""; e.rng.IntN(5) > 0 {
		e.let(p, at)
	}
	if e.rng.IntN(8) == 0 {
		e.route(at)
	}
}

// scope is the source's block, the other addresses that it has now, and those of its events that are yet to be sent.
func (e *estate) scope(s *lessor) api.LeaseScope {
	if !s.block.IsValid() {
		return api.LeaseScope{Ranges: []netip.Prefix{everything}}
	}
	scope := api.LeaseScope{Prefixes: []netip.Prefix{s.block}}
	for _, p := range e.plots {
		if p.source == s {
			scope.Prefixes, s.scoped[p.address] = append(scope.Prefixes, api.Range(p.address)), time.Time{}
		} else if left, had := s.scoped[p.address]; had && left.IsZero() {
			s.scoped[p.address] = e.now
		}
	}
	return scope
}

// until repeats a request, on any node that is up, until it is not refused for the time being.
func (e *estate) until(request func(n *node.Node, done func(*api.Error))) {
	e.Helper()
	var refusal *api.Error
	for deadline := e.Now().Add(4 * time.Minute); e.Now().Before(deadline); e.wait(300 * time.Millisecond) {
		i, answered := e.rng.IntN(len(e.nodes)), false
		if !e.hosts[i].Up() {
			continue
		}
		e.endpoints[i].Do(func() { request(e.nodes[i], func(r *api.Error) { answered, refusal = true, r }) })
		switch e.RunUntil(6*time.Second, func() bool { return answered }); {
		case answered && refusal == nil:
			return
		case answered && refusal.Code != api.CodeUnavailable && refusal.Code != api.CodeOverloaded:
			e.Fatalf("at %v a request was refused: %v", e.now.Sub(e.began), refusal)
		}
	}
	e.Fatalf("at %v a request was never taken: %v", e.now.Sub(e.began), refusal)
}

func (e *estate) submit(req api.LeaseRequest) (answer api.LeaseResponse) {
	e.until(func(n *node.Node, done func(*api.Error)) {
		n.SubmitLeases(req, func(a api.LeaseResponse, refusal *api.Error) { answer = a; done(refusal) })
	})
	if len(answer.TooLate) > 0 {
		e.Fatalf("at %v %s is too late with %+v: %+v", e.now.Sub(e.began), req.Source, req.Events[answer.TooLate[0].Index], answer)
	}
	return answer
}

// report sends a source's events before a time. After a restore it first lists all that it has ever sent.
func (e *estate) report(s *lessor, before time.Time) {
	fresh := s.events[s.acked:]
	if i := slices.IndexFunc(fresh, func(event api.Event) bool { return !event.Time.Before(before) }); i >= 0 {
		fresh = fresh[:i]
	}
	req := api.LeaseRequest{Source: s.name, LeaseScope: e.scope(s), Now: e.now, Events: fresh, CompleteBefore: before}
	if answer := e.submit(req); answer.MustList {
		e.submit(api.LeaseRequest{Source: s.name, Events: s.events[:s.acked+len(fresh)], Listed: answer.RestoredAt, CompleteBefore: s.stated})
		e.submit(req)
		s.boundAt = e.now
	}
	for _, event := range fresh {
		e.told = append(e.told, func(m *recompute.Map) { m.AddEventFrom(s.name, api.Scope{}, event, time.Time{}) })
	}
	s.acked, s.stated = s.acked+len(fresh), before
}

func (e *estate) sendFlows(flows []api.Flow, completeBefore time.Time) {
	e.sendBatch(api.FlowRequest{CompleteBefore: completeBefore, Flows: flows})
}

func (e *estate) sendBatch(batch api.FlowRequest) {
	e.seq++
	batch.Source, batch.Run, batch.Seq = "probe", e.run, e.seq
	data := new(wire.Encoder).AppendRequest(nil, &batch)
	e.until(func(n *node.Node, done func(*api.Error)) {
		n.Ingest(data, func(r wire.Reply) {
			if r.Status == api.Late {
				e.Errorf("at %v a batch is late", e.now.Sub(e.began))
			}
			done(r.Err)
		})
	})
}

// play is one step. A source that returns catches up by at most pace in each.
func (e *estate) play(pace time.Duration) {
	e.now = e.now.Add(e.step)
	e.wait(max(100*time.Millisecond, e.now.Sub(e.Now())))
	e.churn()
	var flows []api.Flow
	for range 6 {
		from, to := e.anyPlot(), e.anyPlot()
		if from.role == api.RoleProxy {
			to = e.plots[6]
		}
		flows = append(flows, api.Flow{
			Time: e.instant(), Src: netip.AddrPortFrom(from.address, 40000), Dst: netip.AddrPortFrom(to.address, 443), Failed: e.rng.IntN(10) == 0,
		})
	}
	flows = slices.DeleteFunc(flows, func(f api.Flow) bool { return !f.Time.Before(e.ordered[0]) && !f.Time.After(e.ordered[1]) })
	e.flows = append(e.flows, flows...)
	for _, s := range e.sources {
		if e.isLive(s) {
			e.report(s, slices.MinFunc([]time.Time{e.now, slices.MaxFunc([]time.Time{s.stated, e.began}, time.Time.Compare).Add(pace)}, time.Time.Compare))
		}
	}
	e.sendFlows(flows, e.now)
}

// newest returns the newest view that a running node has.
func (e *estate) newest() *control.View {
	view := &control.View{}
	for i, n := range e.nodes {
		if v := n.View(); e.hosts[i].Up() && v != nil && v.Position > view.Position {
			view = v
		}
	}
	return view
}

func (e *estate) order(action api.SourceAction, s *lessor) {
	e.until(func(n *node.Node, done func(*api.Error)) {
		n.ChangeSource(api.SourceChange{Name: s.name, Kind: api.LeaseSource, Action: action}, done)
	})
}

// retire gives up a source that is silent and passed over, if there is one.
func (e *estate) retire() {
	for _, lag := range e.newest().Doubts.Sources() {
		s := e.sources[slices.IndexFunc(e.sources, func(s *lessor) bool { return s.name == lag.Name })]
		stale := slices.ContainsFunc(e.newest().LeaseSources, func(o api.Source) bool { return o.Name == s.name && o.MustList })
		if !e.isLive(s) && lag.Fixed == hop.At(s.stated).Floor() {
			e.retireWithGap(s, stale)
			s.retired = true
			e.told = append(e.told, func(m *recompute.Map) { m.RetirePassedOver(s.name, s.stated) })
			return
		}
	}
}

// retireWithGap retires a source. If that has not listed since a restore, its routes end too. Tenants may have come and gone in its
// scope, and after a backup anywhere, so no range owns that until the order. No flow is made while the order is under way, at an unknown instant.
func (e *estate) retireWithGap(s *lessor, stale bool) {
	e.wait(2 * time.Second)
	e.ordered[0] = e.newest().Clock.UTC()
	e.order(api.Retire, s)
	e.ordered[1] = e.Now()
	if stale {
		e.endRoutes(s, s.stated)
	}
	gaps := map[netip.Prefix]time.Time{everything: slices.MaxFunc([]time.Time{s.stated, s.unboundFrom}, time.Time.Compare)}
	if isUnbound := stale || !s.unboundFrom.IsZero() && !s.stated.After(s.boundAt); !isUnbound {
		clear(gaps)
	}
	gaps[cmp.Or(s.block, everything)] = s.stated
	for prefix, from := range gaps {
		unknown := api.Claim{Address: prefix, Workload: "unknown", ID: s.name, Possible: api.Period{From: from, Until: e.ordered[0]}}
		e.told = append(e.told, func(m *recompute.Map) { m.AddClaimFrom("restore", api.Scope{}, unknown, time.Time{}) })
	}
	for ip, left := range s.scoped {
		if !s.block.Contains(ip) && (left.IsZero() || !left.Before(s.stated)) {
			unknown := api.Claim{Address: api.Range(ip), Workload: "unknown", Possible: api.Period{From: s.stated, Until: e.ordered[0]}, Since: time.Unix(0, 1), Yields: api.YieldMeanwhile}
			e.told = append(e.told, func(m *recompute.Map) { m.AddClaimFrom("restore", api.Scope{}, unknown, time.Time{}) })
		}
	}
}

func (e *estate) endRoutes(s *lessor, at time.Time) {
	for _, route := range s.events[:s.acked] {
		if route.Kind == api.Route {
			route.Time, route.Backend, route.BackendPort = slices.MaxFunc([]time.Time{route.Time, at}, time.Time.Compare), "", 0
			e.told = append(e.told, func(m *recompute.Map) { m.AddEvent(route, time.Time{}) })
		}
	}
}

// moveHouse restores a new cluster from a backup. Nobody sends a retired source's routes again, so they count no longer.
// The probe sends again only the flows of the windows that are open there.
func (e *estate) moveHouse() {
	e.restore(e.backUp())
	for _, s := range e.sources {
		if s.unboundFrom.IsZero() || !s.boundAt.IsZero() && s.stated.After(s.boundAt) {
			s.unboundFrom = e.newest().FixedBefore.UTC()
		}
		if s.boundAt = (time.Time{}); s.retired {
			e.endRoutes(s, e.newest().FixedBefore.UTC())
		}
	}
	open := e.newest().BeganAt.UTC()
	e.run, e.seq = fmt.Sprint("after ", e.now), 0
	e.sendFlows(slices.DeleteFunc(slices.Clone(e.flows), func(f api.Flow) bool { return f.Time.Before(open) }), e.now)
}

func (e *estate) engine(n *node.Node) *query.Engine {
	return query.New(query.Config{Node: n, Host: n.Host(), Now: e.Now, Resume: e.endpoints[slices.Index(e.nodes, n)].Do})
}

// ask keeps the answer, to be checked at the end.
func (e *estate) ask(from, to time.Time) (edges *api.EdgesAnswer) {
	e.until(func(n *node.Node, done func(*api.Error)) {
		e.engine(n).Edges(query.EdgeFilter{Filter: query.Filter{Range: query.Range{From: from, To: to}}}, func(a *api.EdgesAnswer, refusal *api.Error) {
			edges = a
			done(refusal)
		})
	})
	e.answers = append(e.answers, edges)
	return edges
}

// audit has every source return, and checks all answers and some windows against a recomputation.
func (e *estate) audit(windows int) {
	e.Helper()
	end := e.now.Truncate(recompute.WindowLength)
	for _, s := range e.sources {
		s.silentUntil = time.Time{}
	}
	for deadline := e.Now().Add(15 * time.Minute); !e.ask(e.began, end).IsFinal(); e.wait(2 * time.Second) {
		if e.play(6 * time.Hour); e.Now().After(deadline) {
			e.Fatalf("not all is final: %+v", e.answers[len(e.answers)-1].Warnings)
		}
	}
	for range windows {
		from := e.began.Add(time.Duration(e.rng.Int64N(int64(end.Sub(e.began)))))
		e.ask(from, from.Add(1))
	}
	m := recompute.New()
	for _, tell := range e.told {
		tell(m)
	}
	for _, f := range e.flows {
		m.AddFlow(f)
	}
	truth := m.Result()
	paths := map[recompute.Edge]bool{}
	for edge := range truth.Total().Edges {
		paths[edge] = true
	}
	for _, a := range e.answers {
		want, got := truth.Sum(a.From, a.To), recompute.FromAnswers(api.HopsAnswer{}, *a)
		want.Hops, want.FailedHops = nil, nil
		if diff := want.Diff(got); a.IsFinal() && len(diff) > 0 {
			e.Fatalf("the final answer about %v to %v has %d wrong rows: %q", a.From.Sub(e.began), a.To.Sub(e.began), len(diff), diff[:min(len(diff), 8)])
		}
		for _, edge := range a.Edges {
			if edge.Confirmed && !paths[recompute.Edge{Caller: edge.Caller, Callee: edge.Callee, Via: recompute.Via(edge.Via...), Unresolved: edge.Unresolved}] {
				e.Fatalf("the answer about %v to %v confirms %+v, which never was", a.From.Sub(e.began), a.To.Sub(e.began), edge)
			}
		}
	}
}
