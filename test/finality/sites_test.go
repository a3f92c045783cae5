package finality

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/wire"
)

// A replay plays, in turns, three sites with a lease source each and one probe that sends every kind of record.
type replay struct {
	*cluster
	sites        []*site
	began, until time.Time
	turn         time.Duration
	perTurn      int
	// sent has every batch that was stored, and run names the probe's present one.
	sent []api.FlowRequest
	run  string
	seq  uint64
}

// A site has a proxy at its first address, and pods at the others. A pod's service is named after its site.
type site struct {
	name    string
	prefix  netip.Prefix
	tenants [siteSize]api.Event
	// events[:told] have been sent, and the source's progress is toldBefore.
	events     []api.Event
	told       int
	toldBefore time.Time
	silent     bool
	// retiredAt, unless zero, is its progress when it was retired.
	retiredAt  time.Time
	restoredAt time.Time
}

const siteSize, siteServices = 12, 4

func (c *cluster) replay(ago, turn time.Duration, perTurn int) *replay {
	began := c.Now().Truncate(time.Hour).Add(-ago)
	e := &replay{cluster: c, began: began, until: began, turn: turn, perTurn: perTurn, run: "first"}
	for i, name := range []string{"east", "west", "north"} {
		e.sites = append(e.sites, &site{name: name, prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i), 0, 0}), 24), toldBefore: began})
	}
	for _, s := range e.sites {
		for i := range s.tenants {
			e.deploy(s, i, began)
		}
		e.tell(s, began)
	}
	return e
}

func (s *site) address(i int) netip.Addr {
	ip := s.prefix.Addr().As4()
	ip[3] = byte(1 + i)
	return netip.AddrFrom4(ip)
}

func (e *replay) anySite() *site { return e.sites[e.Rand.IntN(len(e.sites))] }

func (e *replay) anyService(s *site) string {
	return fmt.Sprint(s.name, "-", e.Rand.IntN(siteServices))
}

// deploy gives an address a new tenant. A new proxy has a new backend, at any site.
func (e *replay) deploy(s *site, i int, at time.Time) {
	if old := s.tenants[i]; old.Workload != "" {
		s.events = append(s.events, api.Event{Kind: api.Release, Time: at, Address: old.Address, Workload: old.Workload})
	}
	tenant := api.Event{Kind: api.Acquire, Time: at, Address: s.address(i), Workload: fmt.Sprint(s.name, "-pod-", len(s.events)), Service: e.anyService(s)}
	if i == 0 {
		tenant.Service, tenant.Role = s.name+"-proxy", api.RoleProxy
		s.events = append(s.events, api.Event{Kind: api.Route, Time: at, Service: tenant.Service, Port: 80, Backend: e.anyService(e.anySite()), BackendPort: 80})
	}
	s.tenants[i], s.events = tenant, append(s.events, tenant)
}

// anyEnd returns an address of any site, and now and then one that is never leased.
func (e *replay) anyEnd(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(e.anySite().address(e.Rand.IntN(siteSize+1)), port)
}

// nextBatch makes the next turn's lease events and records. The probe's progress trails by a turn.
func (e *replay) nextBatch() api.FlowRequest {
	anyTime := func() time.Time { return e.until.Add(e.Between(time.Millisecond, e.turn-time.Millisecond)) }
	for _, s := range e.sites {
		if s.retiredAt.IsZero() {
			e.deploy(s, e.Rand.IntN(siteSize), anyTime())
		}
	}
	r := api.FlowRequest{CompleteBefore: e.until}
	for range e.perTurn {
		f := api.Flow{Time: anyTime(), Src: e.anyEnd(uint16(32768 + e.Rand.IntN(28000))), Dst: e.anyEnd(80), Failed: e.Chance(0.05)}
		switch e.Rand.IntN(10) {
		case 0:
			f.Kind = api.KindWitness
		case 1:
			proxy := netip.AddrPortFrom(e.anySite().address(0), 80)
			r.Requests = append(r.Requests, api.Request{Time: f.Time, Src: f.Src, Dst: proxy, Backend: f.Dst, Status: 200 + 300*uint16(e.Rand.IntN(2))})
			continue
		}
		r.Flows = append(r.Flows, f)
	}
	e.until = e.until.Add(e.turn)
	return r
}

// try makes a request of any node that is up, and returns its refusal.
func (e *replay) try(request func(node int, done func(*api.Error))) *api.Error {
	node, refusal := e.Rand.IntN(len(e.nodes)), api.Errorf(api.CodeOverloaded, "no answer")
	if answered := false; e.hosts[node].Up() {
		request(node, func(err *api.Error) { refusal, answered = err, true })
		e.RunUntil(6*time.Second, func() bool { return answered })
	}
	return refusal
}

func (e *replay) must(request func(node int, done func(*api.Error))) {
	e.Helper()
	for deadline := e.Elapsed() + 2*time.Minute; ; e.wait(300 * time.Millisecond) {
		if refusal := e.try(request); refusal == nil {
			return
		} else if e.Elapsed() > deadline {
			e.Fatal(refusal)
		}
	}
}

func (e *replay) await(what string, most time.Duration, ok func() bool) {
	e.Helper()
	if !e.RunUntil(most, ok) {
		v := e.view()
		e.Fatalf("%s: at %v the watermarks are %v, %v and %v, %+v is parked, and %+v awaited",
			what, e.until, v.SettledBefore.UTC(), v.FinalBefore.UTC(), v.PublishedFinal().UTC(), v.Fleet.Parked, v.Awaited)
	}
}

// tell sends a site's events before a time. If it is told to list its leases, it sends them all again.
func (e *replay) tell(s *site, before time.Time) {
	end := len(s.events)
	for end > s.told && s.events[end-1].Time.After(before) {
		end--
	}
	var answer api.LeaseResponse
	req := api.LeaseRequest{Source: s.name, CompleteBefore: before, Listed: s.restoredAt, Events: s.events[s.told:end]}
	req.Prefixes = []netip.Prefix{s.prefix}
	e.must(func(node int, done func(*api.Error)) {
		e.nodes[node].SubmitLeases(req, func(a api.LeaseResponse, refusal *api.Error) { answer = a; done(refusal) })
	})
	if s.told, s.toldBefore = end, before; answer.MustList {
		s.told, s.restoredAt = 0, answer.RestoredAt
		e.tell(s, before)
	}
}

func (e *replay) ingest(r api.FlowRequest, reply *wire.Reply) func(int, func(*api.Error)) {
	r.Source, r.Run, r.Seq = "probe", e.run, e.seq+1
	return func(node int, done func(*api.Error)) {
		e.nodes[node].Ingest(new(wire.Encoder).AppendRequest(nil, &r), func(got wire.Reply) { *reply = got; done(got.Err) })
	}
}

func (e *replay) send(r api.FlowRequest) {
	e.Helper()
	if len(r.Flows) > 0 && len(r.Requests) > 0 { // A batch has one or the other.
		e.send(api.FlowRequest{Requests: r.Requests})
		r.Requests = nil
	}
	var reply wire.Reply
	if e.must(e.ingest(r, &reply)); reply.Status == api.Late {
		e.Fatalf("a batch is late before %v", hop.Time(reply.ClosedBefore).UTC())
	}
	e.seq++
}

// play replays some time, and waits until the watermarks have followed it without the silent sites.
func (e *replay) play(d time.Duration) {
	e.Helper()
	for end := e.until.Add(d); e.until.Before(end); {
		r := e.nextBatch()
		e.send(r)
		e.sent = append(e.sent, r)
		e.tellAll()
	}
	e.await("the watermarks stand", 5*time.Minute, func() bool { return e.view().FinalBefore >= hop.At(e.until.Add(-e.turn)) })
}

func (e *replay) tellAll() {
	for _, s := range e.sites {
		if !s.silent {
			e.tell(s, e.until)
		}
	}
}

// restoreAndResume has the probe send again what the backup lacks.
func (e *replay) restoreAndResume(archive []byte, backedUpBefore time.Time) {
	e.restore(archive)
	e.run, e.seq = e.run+"'", 0
	e.tellAll()
	e.wait(time.Minute) // Only then is a source asked to confirm its events.
	e.tellAll()
	early := func(t time.Time) bool { return t.Before(backedUpBefore) }
	for _, r := range e.sent {
		r.Flows = slices.DeleteFunc(slices.Clone(r.Flows), func(f api.Flow) bool { return early(f.Time) })
		r.Requests = slices.DeleteFunc(slices.Clone(r.Requests), func(r api.Request) bool { return early(r.Time) })
		if len(r.Flows)+len(r.Requests) > 0 {
			e.send(r)
		}
	}
}

func (e *replay) retire(s *site) {
	e.must(func(node int, done func(*api.Error)) {
		e.nodes[node].ChangeSource(api.SourceChange{Name: s.name, Kind: api.LeaseSource, Action: api.Retire}, done)
	})
	s.retiredAt, s.events = s.toldBefore, s.events[:s.told]
}

func (e *replay) set(name, value string) {
	e.must(func(node int, done func(*api.Error)) {
		e.nodes[node].ChangeSetting(api.SettingChange{Name: name, Value: value}, func(_ api.SettingChanged, refusal *api.Error) { done(refusal) })
	})
}

// finish brings back every site that is not retired, and waits until all is final and nothing is parked.
func (e *replay) finish() {
	e.Helper()
	for _, s := range e.sites {
		s.silent = !s.retiredAt.IsZero()
	}
	e.tellAll()
	e.send(api.FlowRequest{CompleteBefore: e.until})
	e.await("not all is final", 15*time.Minute, func() bool {
		v := e.view()
		if v.PublishedSettled() >= hop.At(e.until) && v.Fleet.Parked.Bytes > 0 {
			e.Fatalf("all is settled, and %+v is parked", v.Fleet.Parked)
		}
		return v.PublishedFinal() >= hop.At(e.until)
	})
	e.wait(time.Minute) // Old windows are rolled up.
}

func (e *replay) truth() recompute.Result {
	m := recompute.New()
	for _, s := range e.sites {
		for _, event := range s.events {
			m.AddEventFrom(s.name, api.Scope{}, event, time.Time{})
		}
		if !s.retiredAt.IsZero() {
			m.RetirePassedOver(s.name, s.retiredAt)
		}
	}
	m.LeasesComplete()
	for _, r := range e.sent {
		for _, f := range r.Flows {
			m.AddFlow(f)
		}
		for _, request := range r.Requests {
			m.AddRequestIn(api.Scope{}, request)
		}
	}
	return m.Result()
}

// wantExact compares all time with the truth, in six parts for each turn, or by the hour where that is all there is.
func (e *replay) wantExact() {
	e.Helper()
	truth := e.truth()
	for at := e.began; at.Before(e.until); {
		hops, _ := e.Hops(e.Context(), client.Query{From: at, To: at.Add(e.turn / 6)})
		edges, _ := e.Edges(e.Context(), client.Query{From: hops.From, To: hops.To})
		if wrong := truth.Sum(hops.From, hops.To).Diff(recompute.FromAnswers(hops, edges)); len(wrong) > 0 || hops.From.After(at) || !edges.IsFinal() {
			e.Fatalf("from %v it is %v that all is final, and %q", hops.From, edges.IsFinal(), wrong[:min(len(wrong), 10)])
		}
		at = hops.To
	}
}

// answerOf asks until an answer is fresh and whole.
func answerOf[A any](e *replay, coverage func(*A) *api.Coverage, ask func(*query.Engine, func(*A, *api.Error))) (answer A) {
	e.Helper()
	e.must(func(node int, done func(*api.Error)) {
		n := e.nodes[node]
		ask(query.New(query.Config{Node: n, Host: n.Host(), Now: e.Now}), func(a *A, refusal *api.Error) {
			if refusal == nil {
				if answer = *a; coverage(a).Stale || coverage(a).Partial {
					refusal = api.Errorf(api.CodeOverloaded, "%+v", coverage(a).Warnings)
				}
			}
			done(refusal)
		})
	})
	return answer
}

func filterOf(q client.Query) query.Filter {
	return query.Filter{Callee: q.Callee, Range: query.Range{From: q.From, To: q.To}}
}

func (e *replay) Hops(_ context.Context, q client.Query) (api.HopsAnswer, error) {
	return answerOf(e, func(a *api.HopsAnswer) *api.Coverage { return &a.Coverage }, func(engine *query.Engine, done func(*api.HopsAnswer, *api.Error)) {
		engine.Hops(filterOf(q), done)
	}), nil
}

func (e *replay) Edges(_ context.Context, q client.Query) (api.EdgesAnswer, error) {
	return answerOf(e, func(a *api.EdgesAnswer) *api.Coverage { return &a.Coverage }, func(engine *query.Engine, done func(*api.EdgesAnswer, *api.Error)) {
		engine.Edges(query.EdgeFilter{Filter: filterOf(q)}, done)
	}), nil
}

func (e *replay) status() api.Status {
	return answerOf(e, func(*api.Status) *api.Coverage { return &api.Coverage{} }, (*query.Engine).Status)
}
