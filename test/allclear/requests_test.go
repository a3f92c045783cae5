package allclear

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/wire"
)

// A follower sends the lines of an access log.
type follower struct {
	outbox
	since time.Time
	seq   uint64
	seen  []wire.Request
	// stored has when each batch was acknowledged, and the time before which it completes the log.
	stored [][2]time.Time
}

func (f *follower) report() {
	f.After(tick, f.report)
	f.seq++
	now := f.Now()
	h := wire.Header{Source: "log", Run: "run", Seq: f.seq, WatchingSince: f.since.UnixNano(), CompleteBefore: now.UnixNano()}
	data := new(wire.Encoder).AppendLog(nil, h, f.seen)
	f.seen = nil
	f.add(func(m *member, acknowledged func()) {
		m.node.Ingest(data, func(r wire.Reply) {
			if r.Err == nil {
				f.stored = append(f.stored, [2]time.Time{f.Now(), now})
				acknowledged()
			}
		})
	})
}

// completeBefore returns the time before which an answer as of another has every request.
func (f *follower) completeBefore(asOf time.Time) (before time.Time) {
	for _, batch := range f.stored {
		if batch[0].Before(asOf) {
			before = batch[1]
		}
	}
	return before
}

// A loggedHistory has requests beside its other records.
type loggedHistory struct {
	*history
	log *follower
	// ended counts the requests of each window, by its start.
	ended map[int64]int64
}

// startLogged starts a cluster whose first addresses have these tenants, at the start of a window.
func startLogged(t *testing.T, seed uint64, first []api.Event) *loggedHistory {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed)
	c := newCluster(t, seed)
	c.Run(c.Now().Truncate(time.Minute).Add(time.Minute).Sub(c.Now()))
	h := &loggedHistory{
		history: &history{cluster: c, truth: recompute.New(), scheduler: scheduler{outbox: outbox{cluster: c}, states: true}},
		log:     &follower{outbox: outbox{cluster: c}, since: c.Now()}, ended: map[int64]int64{},
	}
	for i, tenant := range first {
		h.lease(i, tenant, 0)
	}
	h.scheduler.report()
	h.log.report()
	for i := range h.probes {
		h.probes[i] = &probe{outbox: outbox{cluster: c}, name: fmt.Sprint("probe-", i), states: true, silent: true, since: c.Now(), next: new(delivery)}
		h.probes[i].report()
	}
	return h
}

func (h *loggedHistory) logLine(r api.Request) {
	r.Time = h.Now()
	h.truth.AddRequestIn(api.Scope{}, r)
	h.log.seen = append(h.log.seen, wire.RequestFrom(r))
	if !r.Stalled {
		h.ended[r.Time.Truncate(recompute.WindowLength).Unix()]++
	}
}

func (h *loggedHistory) request() {
	end := func() netip.AddrPort { return netip.AddrPortFrom(address(h.Rand.IntN(historyAddresses+1)), 80) }
	r := api.Request{
		Src: end(), Dst: netip.AddrPortFrom(address(h.Rand.IntN(4)), 80), Status: [...]uint16{200, 200, 404, 500, 0}[h.Rand.IntN(5)],
		Upstream: fmt.Sprint("upstream-", h.Rand.IntN(3)), Sidecar: h.Chance(0.1),
		Seconds: [...]float64{0, 0.25, 3, 40, 200, 4000}[h.Rand.IntN(6)], PrecisionSeconds: [...]float64{0, 0.001, 1}[h.Rand.IntN(3)],
	}
	if h.Chance(0.9) {
		r.Backend, r.Interrupted = end(), h.Chance(0.05)
		if r.Stalled = h.Chance(0.02); h.Chance(0.2) {
			r.SilentSeconds = [...]uint32{1, 30, 200, 4000}[h.Rand.IntN(4)]
		}
	}
	h.logLine(r)
}

// checkLive holds an answer about open windows to the number of their requests. Late leases are
// moving those between shards, and none may show twice or not at all.
func (h *loggedHistory) checkLive() (checked bool) {
	h.t.Helper()
	to := h.Now().Add(-3 * time.Second).Truncate(recompute.WindowLength)
	var a *api.EdgesAnswer
	h.viaAny(func(m *member) {
		f := query.Filter{Range: query.Range{From: to.Add(-2 * time.Minute), To: to}}
		m.engine.Edges(query.EdgeFilter{Filter: f}, func(got *api.EdgesAnswer, _ *api.Error) { a = got })
	})
	for i := 0; i < 100 && a == nil; i++ { // A node may crash before it answers.
		h.Run(time.Millisecond)
	}
	if a == nil || a.Partial || h.log.completeBefore(a.AsOf).Before(to) {
		return false
	}
	got, want := a.Requests, int64(0)
	for _, r := range a.Relays {
		got += r.Requests
	}
	for at := a.From; at.Before(a.To); at = at.Add(recompute.WindowLength) {
		want += h.ended[at.Unix()]
	}
	if got != want {
		h.t.Fatalf("at %v, the windows from %v to %v show %d requests of %d", h.Now(), a.From, a.To, got, want)
	}
	return true
}

func TestRequestsEndAsRecomputedAndChangeNoTotalOfFlows(t *testing.T) {
	slowtest.SkipIfShort(t)
	const length, windows = 4 * time.Minute, 24
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		h := startLogged(t, seed, slices.Concat(tenants, tenants[3:9]))
		start, live := h.Now(), 0
		h.After(h.Between(0, length), func() { h.crash(1, 20*time.Second) })
		for h.Now().Before(start.Add(length - time.Second)) {
			for h.record(); !h.Chance(0.2); {
				h.request()
			}
			if h.Chance(0.15) {
				h.lease(h.Rand.IntN(historyAddresses), tenants[h.Rand.IntN(len(tenants))], h.Between(0, maxLateness-5*time.Second))
			}
			if h.Run(h.Between(1, 600*time.Millisecond)); h.checkLive() {
				live++
			}
		}
		h.Run(time.Second)
		h.crash(3, 5*time.Second)
		h.Run(4 * time.Minute)
		want, requests := h.truth.Result(), int64(0)
		spans := [][2]int{{0, windows}}
		for w := range windows {
			spans = append(spans, [2]int{w, w + 1}, [2]int{w, w + 1 + h.Rand.IntN(windows-w)})
		}
		for _, span := range spans {
			at := func(w int) time.Time { return start.Add(time.Duration(w) * recompute.WindowLength) }
			all := query.Filter{Range: query.Range{From: at(span[0]), To: at(span[1])}}
			hops := answer(h.cluster, func(e *query.Engine, done func(*api.HopsAnswer, *api.Error)) { e.Hops(all, done) })
			edges := h.edges(all)
			if diff := want.Sum(all.From, all.To).Diff(recompute.FromAnswers(*hops, *edges)); len(diff) > 0 || !edges.IsFinal() {
				t.Fatalf("seed %d, windows %v, final before %v: %q", seed, span, edges.FinalBefore, diff)
			}
			if requests += edges.Requests; len(edges.Edges) > 0 {
				h.checkLoggedViews(all.Range, edges.Edges[h.Rand.IntN(len(edges.Edges))])
			}
		}
		if status := answer(h.cluster, (*query.Engine).Status); requests < 10_000 || live < 300 || status.Flows != h.flows {
			t.Errorf("seed %d: %d requests and %d live answers were checked, and status counts %d flows of %d", seed, requests, live, status.Flows, h.flows)
		}
	}
}

func TestARequestGoesOnFromABackendThatPassesItOn(t *testing.T) {
	slowtest.SkipIfShort(t)
	names := []string{"web", "ingress", "vip", "lb", "gateway", "node:1", "pay", "search"}
	roles := map[string]api.Role{"ingress": api.RoleGateway, "vip": api.RoleFront, "lb": api.RoleProxy, "gateway": api.RoleGateway, "node:1": api.RoleFront}
	var leases []api.Event
	for _, name := range names {
		leases = append(leases, api.Event{Service: name, Role: roles[name]})
	}
	at := func(name string) netip.AddrPort { return netip.AddrPortFrom(address(slices.Index(names, name)), 80) }
	h := startLogged(t, *firstSeed, leases)
	start, pick := h.Now(), func(from ...string) string { return from[h.Rand.IntN(len(from))] }
	for second := range 180 {
		if second < 6 || h.Chance(0.1) {
			route := api.Event{Kind: api.Route, Time: h.Now(), Service: pick("vip", "gateway", "node:*"), Port: 80, Backend: pick("pay", "search", "lb", "gateway"), BackendPort: 80}
			h.send(route, h.Between(0, maxLateness/2))
		}
		if h.Chance(0.2) {
			f := api.Flow{Time: h.Now(), Src: at("lb"), Dst: at(pick("pay", "pay", "pay", "vip"))}
			h.truth.AddFlow(f)
			h.probes[0].seen = append(h.probes[0].seen, wire.FlowFrom(f))
		}
		for _, backend := range names[2:] {
			h.logLine(api.Request{Src: at("web"), Dst: at("ingress"), Backend: at(backend), Status: 500})
			h.logLine(api.Request{Src: at("search"), Dst: at(backend), Backend: at(backend), Status: 500, Sidecar: true})
			h.logLine(api.Request{Src: at("gateway"), Dst: at("ingress"), Backend: at(backend), Status: 500})
		}
		h.Run(time.Second)
		h.checkLive()
	}
	span := query.Range{From: start, To: start.Add(4 * time.Minute)}
	h.Run(5 * time.Minute)
	want, followed := h.truth.Result().Sum(span.From, span.To), int64(0)
	for _, callee := range names[2:] {
		got, due := map[recompute.Path]int64{}, map[recompute.Path]int64{}
		a := h.edges(query.Filter{Callee: callee, Range: span})
		for _, r := range a.Relays {
			if r.Errors > 0 {
				got[""] += r.Errors
			}
		}
		for _, e := range a.Edges {
			if e.Callee == callee {
				got[recompute.Via(e.Via...)] += e.Errors
			}
		}
		for call, errors := range want.Errors {
			if call.Callee == callee {
				due[call.Via] += errors
			}
		}
		if !maps.Equal(got, due) {
			t.Errorf("the errors at %s are %v, want %v", callee, got, due)
		}
		if callee == "pay" {
			followed = min(got[""]-360, got["ingress"]-180, got[recompute.Via("ingress", "lb")])
		}
	}
	if followed <= 0 {
		t.Error("no request was followed through a front, or none through the proxy")
	}
}

// The log has no other line, so nothing else has the cluster look at the time in which this one began.
func TestALateLeaseInTheMiddleOfALongRequestTakesItsClient(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, late := range []time.Duration{time.Second, 25 * time.Second, maxLateness - 5*time.Second} {
		h := startLogged(t, 1, []api.Event{{Service: "ingress", Role: api.RoleGateway}, {Service: "checkout"}, {Service: "catalog"}})
		for range 120 { // Only at a busy address does the table say when a late lease stops mattering.
			h.Run(time.Second)
			h.lease(catalog, api.Event{Service: "catalog"}, 0)
		}
		start := h.Now()
		h.Run(time.Second)
		h.lease(catalog, api.Event{Service: "intruder"}, late)
		h.Run(time.Second)
		h.lease(catalog, api.Event{Service: "catalog"}, 0)
		h.Run(20 * time.Second)
		at := func(i int) netip.AddrPort { return netip.AddrPortFrom(address(i), 80) }
		h.logLine(api.Request{Src: at(catalog), Dst: at(ingress), Backend: at(checkout), Status: 200, Seconds: 22})
		h.Run(5 * time.Minute)
		a := h.edges(query.Filter{Range: query.Range{From: start, To: start.Add(time.Minute)}})
		if len(a.Edges) != 1 || a.Edges[0].Caller != api.Unattributed || a.Requests != 1 || !a.IsFinal() {
			t.Errorf("with leases %v late, the edges are %+v", late, a.Edges)
		}
	}
}

// checkLoggedViews holds the other views to an edge that the whole map lists.
func (h *loggedHistory) checkLoggedViews(during query.Range, e api.Edge) {
	h.t.Helper()
	views := map[string][]api.Edge{
		"callers": h.edges(query.Filter{Range: during, Callee: e.Callee}).Edges,
		"callees": h.edges(query.Filter{Range: during, Caller: e.Caller}).Edges,
		"explain": answer(h.cluster, func(engine *query.Engine, done func(*api.ExplainAnswer, *api.Error)) {
			engine.Explain(query.Filter{Range: during, Caller: e.Caller, Callee: e.Callee, Limit: 1}, done)
		}).Edges,
	}
	for _, middlebox := range e.Via {
		views["callers of its middlebox"] = h.edges(query.Filter{Range: during, Callee: middlebox}).Edges
	}
	for view, edges := range views {
		if !slices.ContainsFunc(edges, func(f api.Edge) bool {
			return f.Caller == e.Caller && f.Callee == e.Callee && slices.Equal(f.Via, e.Via) && f.Flows == e.Flows && f.Logged == e.Logged
		}) {
			h.t.Fatalf("during %v, %s lacks %+v: %+v", during, view, e, edges)
		}
	}
	if e.Caller != e.Callee && !blastNames(h.blast(query.Filter{Range: during, Callee: e.Callee}, 1))[e.Caller] {
		h.t.Fatalf("during %v, the blast radius lacks %+v", during, e)
	}
}

func (c *cluster) blast(f query.Filter, depth int) *api.BlastAnswer {
	return answer(c, func(e *query.Engine, done func(*api.BlastAnswer, *api.Error)) {
		e.Blast(query.BlastFilter{Filter: f, Depth: depth}, done)
	})
}

// The shop's addresses. The ingress routes by path, so flows don't show who calls what behind it.
const (
	ingress = iota
	checkout
	catalog
	database
	web
	mobile
	recs
	socket
	cart
)

// A shop makes five calls a second on each of its edges, by pooled connections that are seen once a second.
type shop struct {
	*loggedHistory
	// serve says what becomes of a request for checkout.
	serve func(*api.Request)
	// spareDead has the ingress's health checks of a spare replica fail, and databaseDead checkout's calls.
	spareDead, databaseDead bool
	// unlogged has the log go without lines.
	unlogged bool
}

func newShop(t *testing.T) *shop {
	t.Helper()
	names := []api.Event{{Service: "ingress", Role: api.RoleGateway}}
	for _, name := range []string{"checkout", "catalog", "database", "web", "mobile", "recs", "socket", "cart"} {
		names = append(names, api.Event{Service: name})
	}
	s := &shop{loggedHistory: startLogged(t, 1, names), serve: func(*api.Request) {}}
	s.After(time.Second, s.second)
	s.Run(3 * time.Minute)
	return s
}

func (s *shop) second() {
	s.After(time.Second, s.second)
	at := func(i int) netip.AddrPort { return netip.AddrPortFrom(address(i), 80) }
	connect := func(src, dst int, failed bool) {
		s.probes[0].seen = append(s.probes[0].seen, wire.FlowFrom(api.Flow{Time: s.Now(), Src: at(src), Dst: at(dst), Failed: failed}))
	}
	for _, pair := range [][2]int{{web, ingress}, {mobile, ingress}, {recs, ingress}, {socket, ingress}, {ingress, checkout}, {ingress, catalog}, {cart, checkout}} {
		connect(pair[0], pair[1], false)
	}
	for range 5 {
		connect(checkout, database, s.databaseDead)
	}
	if s.spareDead {
		connect(ingress, checkout, true)
	}
	for _, pair := range slices.Repeat([][2]int{{web, checkout}, {mobile, checkout}, {web, catalog}, {recs, catalog}}, 5) {
		r := api.Request{Src: at(pair[0]), Dst: at(ingress), Backend: at(pair[1]), Status: 200, Upstream: fmt.Sprint("pool-", pair[1]), Seconds: 0.01}
		if pair[1] == checkout {
			s.serve(&r)
		}
		if !s.unlogged {
			s.logLine(r)
		}
	}
}

// victims says who is failing or hit, and by what evidence.
func victims(a *api.Failures) (list []string) {
	for _, f := range a.Failing {
		if f.Confirmed && f.Ongoing && !f.Spared {
			list = append(list, fmt.Sprintf("%s>%s %v %v", f.Caller, f.Callee, f.ByRequests, f.Behind))
		}
	}
	slices.Sort(list)
	return list
}

func (s *shop) wantVictims(f query.Filter, want ...string) {
	s.t.Helper()
	if got := victims(&s.edges(f).Failures); !slices.Equal(got, want) {
		s.t.Errorf("%+v has the victims %q, want %q", f, got, want)
	}
}

// wantRadius checks each ranked service's certainty and trouble. One more is always unlikely.
func (s *shop) wantRadius(service string, want map[string]string) {
	s.t.Helper()
	a, got := s.blast(query.Filter{Callee: service}, 3), map[string]string{}
	for _, d := range a.Ranked.Services {
		got[d.Service] = fmt.Sprint(d.Certainty, " ", d.Trouble)
	}
	if !maps.Equal(got, want) || a.Ranked.Unlikely != 1 {
		s.t.Errorf("the radius of %s has %q and %d unlikely, want %q and 1", service, got, a.Ranked.Unlikely, want)
	}
}

func TestLogsNameTheCallersBehindAnIngress(t *testing.T) {
	s := newShop(t)
	a := s.edges(query.Filter{Callee: "checkout"})
	var got []string
	for _, e := range a.Edges {
		got = append(got, fmt.Sprint(e.Caller, e.Via, e.Flows > 0, e.Requests > 0, e.Confirmed))
	}
	for _, c := range a.PossibleCallers {
		got = append(got, fmt.Sprint(c.Caller, " logged=", c.Logged, " unlikely=", c.Unlikely))
	}
	want := []string{
		"mobile[ingress] false true true", "web[ingress] false true true", "cart[] true false true",
		"socket logged=false unlikely=false", "mobile logged=true unlikely=false", "web logged=true unlikely=false", "recs logged=false unlikely=true",
	}
	if !slices.Equal(got, want) || a.TotalPossible != 4 || a.TotalLogged != 2 || a.TotalUnlikely != 1 {
		t.Errorf("got %q, in %+v", got, a)
	}
	if a.ConnectionsOnly || !slices.Equal(a.Unlogged, []api.Pair{{Caller: "cart", Callee: "checkout"}}) || !s.edges(query.Filter{Callee: "database"}).ConnectionsOnly {
		t.Errorf("the calls that no log shows are %+v", a.Failures)
	}
	s.wantVictims(query.Filter{})
	s.wantRadius("checkout", map[string]string{"web": "confirmed ", "mobile": "confirmed ", "cart": "confirmed ", "socket": "possible "})
}

func TestErrorsFailAPairWhoseConnectionsAreSound(t *testing.T) {
	s := newShop(t)
	s.serve, s.databaseDead = func(r *api.Request) { r.Status = 500 }, true
	s.Run(8 * time.Second)
	s.wantVictims(query.Filter{Callee: "checkout"}, "mobile>checkout true []", "web>checkout true []")
	s.wantVictims(query.Filter{Caller: "web"}, "web>checkout true []")
	s.wantVictims(query.Filter{Callee: "catalog"})
	s.wantVictims(query.Filter{}, "checkout>database false []", "mobile>checkout true []", "web>checkout true []")
	s.wantRadius("database", map[string]string{
		"checkout": "confirmed failing", "web": "confirmed failing", "mobile": "confirmed failing", "cart": "confirmed ", "socket": "possible ",
	})
	series := answer(s.cluster, func(e *query.Engine, done func(*api.SeriesAnswer, *api.Error)) {
		e.Series(query.Filter{Callee: "checkout"}, 60, done)
	})
	sums := map[string][2]bool{}
	for _, pair := range series.Series {
		sums[pair.Caller] = [2]bool{slices.Max(pair.Flows) > 0, slices.Max(append(pair.Errors, 0)) > 0}
	}
	if want := (map[string][2]bool{"cart": {true, false}, "web": {false, true}, "mobile": {false, true}}); !maps.Equal(sums, want) || series.Total != 3 {
		t.Errorf("the series of flows and errors are %+v", series.Series)
	}
	s.serve, s.databaseDead = func(*api.Request) {}, false
	s.Run(50 * time.Second)
	s.wantVictims(query.Filter{})
	if a := s.edges(query.Filter{Callee: "checkout"}); a.TotalFailing != 0 && (!a.Failing[0].ByRequests || a.Failing[0].Errors != 40 || a.Failing[0].Inconclusive) {
		t.Errorf("the outage is now listed as %+v", a.Failing)
	}
}

func TestClientsOfAnUpstreamWithNoBackendAreHitForItsLastOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newShop(t)
	s.serve = func(r *api.Request) { r.Backend, r.Status = netip.AddrPort{}, 503 }
	for _, wait := range []time.Duration{8 * time.Second, 12 * time.Minute} {
		s.Run(wait)
		s.wantVictims(query.Filter{Callee: "checkout"}, "mobile>ingress true []", "web>ingress true []")
		s.wantVictims(query.Filter{Callee: "catalog"})
		s.wantVictims(query.Filter{Callee: "ingress"}, "mobile>ingress true []", "web>ingress true []")
		s.wantVictims(query.Filter{Caller: "web"}, "web>ingress true []")
		s.wantVictims(query.Filter{Caller: "recs"})
		s.wantRadius("checkout", map[string]string{"web": "confirmed failing", "mobile": "confirmed failing", "cart": "confirmed ", "socket": "possible "})
	}
}

func TestLogsShowThatFailedHealthChecksHurtNobody(t *testing.T) {
	s := newShop(t)
	s.spareDead = true
	s.Run(25 * time.Second)
	s.wantVictims(query.Filter{Callee: "checkout"})
	if rows := s.edges(query.Filter{Callee: "checkout"}).Failing; len(rows) != 1 || !rows[0].Spared {
		t.Errorf("the failed checks are listed as %+v", rows)
	}
	s.serve = func(r *api.Request) { r.Status = 0 }
	s.Run(8 * time.Second)
	s.wantVictims(query.Filter{Callee: "checkout"}, "ingress>checkout false []", "mobile>checkout true []", "web>checkout true []")
}

func TestAClientWithAFewErrorsIsHitBehindFailingRelays(t *testing.T) {
	s, errors := newShop(t), 4
	s.spareDead = true
	s.Run(25 * time.Second)
	s.serve = func(r *api.Request) {
		if r.Src.Addr() == address(web) && errors > 0 {
			r.Status, errors = 0, errors-1
		}
	}
	s.Run(4 * time.Second)
	s.wantVictims(query.Filter{Callee: "checkout"}, "ingress>checkout false [web]")
	if s.edges(query.Filter{Callee: "checkout"}).Errors == 0 {
		t.Error("the answer has no errors")
	}
	s.Run(50 * time.Second) // The spare is still dead, but web's errors are over.
	s.wantVictims(query.Filter{Callee: "checkout"})
}

func TestStrayErrorsDoNotMakeADeadSpareAnOutage(t *testing.T) {
	s, served := newShop(t), 0
	s.serve = func(r *api.Request) {
		if served++; served%100 == 0 {
			r.Status = 500
		}
	}
	s.Run(2 * time.Minute)
	s.spareDead = true
	s.Run(25 * time.Second)
	s.wantVictims(query.Filter{Callee: "checkout"})
}

// The ingress comes to keep its connections to checkout, so that flows alone show a relay that has stopped.
func TestRequestsThatGetThroughShowThatARelayGoesOn(t *testing.T) {
	s := &shop{loggedHistory: startLogged(t, 1, []api.Event{
		{Service: "ingress", Role: api.RoleProxy}, {Service: "checkout"}, {Service: "catalog"}, {Service: "database"}, {Service: "web"}, {Service: "mobile"},
	})}
	pooled, logs := false, true
	var second func()
	second = func() {
		s.After(time.Second, second)
		at := func(i int) netip.AddrPort { return netip.AddrPortFrom(address(i), 80) }
		connect := func(src, dst int) {
			s.probes[0].seen = append(s.probes[0].seen, wire.FlowFrom(api.Flow{Time: s.Now(), Src: at(src), Dst: at(dst)}))
		}
		for _, caller := range []int{web, mobile} {
			if connect(caller, ingress); !pooled {
				connect(ingress, checkout)
			}
		}
		if logs {
			s.logLine(api.Request{Src: at(web), Dst: at(ingress), Backend: at(checkout), Status: 200, Seconds: 0.01})
		}
	}
	stranded := func(want int) {
		t.Helper()
		for f, want := range map[*query.Filter]int{{Callee: "checkout"}: want, {Callee: "ingress"}: want, {}: want, {Caller: "mobile"}: want / 2} {
			if a := s.edges(*f); a.TotalUnrelayed != want {
				t.Errorf("from %q to %q, %v are stranded, want %d", f.Caller, f.Callee, a.Unrelayed, want)
			}
		}
		a := answer(s.cluster, func(e *query.Engine, done func(*api.FailingAnswer, *api.Error)) { e.Failing(query.Filter{}, done) })
		if a.Total != min(want, 1) {
			t.Errorf("with %d stranded, failing are %+v", want, a.Services)
		}
	}
	second()
	s.Run(6 * time.Minute)
	pooled = true
	s.Run(3 * time.Minute)
	stranded(0)
	logs = false
	s.Run(3 * time.Minute)
	stranded(2)
}

func TestLateRequestsAreCountedAmongTheLateRows(t *testing.T) {
	s := newShop(t)
	at := func(i int) netip.AddrPort { return netip.AddrPortFrom(address(i), 80) }
	for _, client := range []int{web, mobile} {
		r := api.Request{Time: s.Now().Add(-170 * time.Second), Src: at(client), Dst: at(ingress), Backend: at(checkout), Status: 200}
		s.log.seen = append(s.log.seen, wire.RequestFrom(r))
	}
	s.Run(5 * time.Second)
	if a := s.edges(query.Filter{Callee: "checkout", Limit: 1}); len(a.Late) != 1 || a.TotalLate != 2 {
		t.Errorf("of %d late rows, listed are %+v", a.TotalLate, a.Late)
	}
}

func TestAnUpstreamThatItsClientsGaveUpOnIsNotSeenToRecover(t *testing.T) {
	s := newShop(t)
	s.serve = func(r *api.Request) { r.Backend, r.Status = netip.AddrPort{}, 503 }
	s.Run(time.Minute)
	s.serve = func(r *api.Request) {
		r.Backend, r.Upstream = netip.AddrPortFrom(address(catalog), 80), fmt.Sprint("pool-", catalog)
	}
	s.Run(time.Minute)
	if rows := s.edges(query.Filter{Callee: "checkout"}).Failing; len(rows) != 2 || !rows[0].Ongoing || !rows[1].Ongoing { // Only good calls end it.
		t.Errorf("the outage is listed as %+v", rows)
	}
}
