package control

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

var requestSeeds = flag.Uint64("request-seeds", 20, "how many sequences of generated requests to apply")

const likeAnImport = api.ImportPrefix + "202701080300"

// A requester sends whatever the API takes. It draws every name from a few, so that they collide.
type requester struct {
	*scenario
	*rand.Rand
	// rules is the version of the entries that it logs.
	rules int
}

func oneOf[T any](r *requester, choices ...T) T { return choices[r.IntN(len(choices))] }

func (r *requester) name() string { return oneOf(r, "a", likeAnImport, likeAnImport, "import-a") }

func (r *requester) instant() time.Time { return at(r.now + 10 - r.IntN(1<<r.IntN(10))) }

// sometimes returns a value once in so many times, and otherwise the zero value.
func sometimes[T any](r *requester, in int, value T) (zero T) {
	if r.IntN(in) == 0 {
		return value
	}
	return zero
}

func (r *requester) event() api.Event {
	e := api.Event{
		Kind: oneOf(r, api.Acquire, api.Acquire, api.Release, api.Route, api.Ready, api.Unready), Time: r.instant(), Service: r.name(),
		UntilReleased: r.IntN(3) == 0,
	}
	switch e.Kind {
	case api.Route:
		e.Port, e.Backend, e.Restated = 443, sometimes(r, 2, r.name()), r.IntN(4) == 0
	case api.Acquire, api.Release:
		e.Address, e.Workload, e.Role = host(byte(r.IntN(2))), r.name(), sometimes(r, 3, api.RoleGateway)
		e.End, e.Sighted = sometimes(r, 4, r.instant()), r.IntN(8) == 0
	case api.Ready, api.Unready:
	}
	return e
}

func (r *requester) claim() api.Claim {
	c := api.Claim{Service: r.name(), ID: sometimes(r, 3, r.name()), Since: sometimes(r, 2, r.instant())}
	c.Sure = sometimes(r, 1+r.IntN(2), api.Period{From: r.instant(), Until: sometimes(r, 2, r.instant())})
	c.Possible = sometimes(r, 3, api.Period{From: r.instant(), Until: sometimes(r, 2, r.instant())})
	if r.IntN(3) == 0 {
		c.Port, c.Backend = 443, sometimes(r, 2, r.name())
		return c
	}
	c.Address, c.Workload, c.Role = api.Range(host(byte(r.IntN(2)))), r.name(), sometimes(r, 3, api.RoleProxy)
	c.Yields = oneOf(r, api.YieldNever, api.YieldMeanwhile, api.YieldForGood)
	return c
}

func (r *requester) leaseRequest() api.LeaseRequest {
	req := api.LeaseRequest{
		Source: r.name(), Run: sometimes(r, 2, fmt.Sprint(r.IntN(40))), Instance: sometimes(r, 30, r.name()), Last: r.IntN(8) == 0,
		CompleteBefore: sometimes(r, 3, r.instant()), Clock: sometimes(r, 2, at(r.now)), ReleaseOnRetire: r.IntN(20) == 0,
	}
	var s leaseSource
	if i, known := r.findSource(req.Source); known {
		s = r.Sources[i]
	}
	switch r.IntN(4) {
	case 0:
		req.Open = true
	case 1, 2:
		req.Epoch, req.Revision = s.Epoch.Number, s.Epoch.Revision+uint64(r.IntN(2))
	default:
		req.Now, req.Listed = sometimes(r, 3, r.instant()), sometimes(r, 3, givenTime(r.resyncDue(&s)))
		req.Relist, req.EventsOnly = r.IntN(8) == 0, r.IntN(6) == 0
	}
	for range r.IntN(4) {
		if e := r.event(); e.Check() == nil && (!req.InEpoch() || e.Kind == api.Ready || e.Kind == api.Unready) {
			req.Events = append(req.Events, e)
		}
		if c := r.claim(); c.Check() == nil && req.InEpoch() {
			req.Claims = append(req.Claims, c)
		}
	}
	req.Probes = sometimes(r, 10, []api.ExpectedProbe{{Source: r.name(), Since: r.instant()}})
	return req
}

func (r *requester) importRequest() api.ImportRequest {
	first := r.now - r.IntN(300)
	req := importOf(r.name(), first, first+r.IntN(50))
	req.Source, req.Finish, req.More = r.name()+sometimes(r, 2, fmt.Sprint(r.IntN(9))), r.IntN(3) > 0, r.IntN(8) == 0
	req.Imports[0].Flows, req.Imports[0].Distinct = r.IntN(2), r.IntN(2) == 0
	return req
}

// commitAs applies an entry by the rules of some version.
func (s *scenario) commitAs(rules int, data []byte) []byte {
	s.Helper()
	e, err := decodeEntry(data)
	if err != nil {
		s.Fatal(err)
	}
	s.Rules, e.Rules = rules, rules
	return s.commit(codec.Append(nil, e))
}

func (r *requester) step() {
	switch n := r.IntN(100); {
	case n < 75:
		req := r.leaseRequest()
		if data, refusal := encodeLeases(r.table, &req, sec(r.now), 0); refusal == nil {
			r.commitAs(r.rules, data)
		}
	case n < 82:
		if req := r.importRequest(); req.Check() == nil {
			r.commitAs(r.rules, EncodeImport(&req))
		}
	case n < 92:
		name := r.name()
		if holds := r.Imports.Holds; len(holds) > 0 && r.IntN(2) == 0 {
			name = holds[0].Source
		}
		r.commitAs(r.rules, EncodeSourceChange(api.SourceChange{Name: name, Kind: api.LeaseSource, Action: oneOf(r, api.Declare, api.Retire, api.Retire)}, nil))
	case n < 99 || r.FinalBefore < epoch:
		r.probes(0, 1, r.now)
		r.run(r.IntN(20))
	default:
		r.scenario = r.restoreAt(int((r.FinalBefore-epoch)/1e9), r.now+r.IntN(100)).endPause()
	}
}

// allocated returns the bytes that some work takes from the heap. Unlike its time, that is the same on any machine.
func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestNoSequenceOfValidRequestsStopsTheLog(t *testing.T) {
	for seed := range *requestSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := &requester{scenario: newScenario(t), Rand: rand.New(rand.NewPCG(seed, 3)), rules: 6}
			for step := range 400 {
				if step == int(seed%2)*300 {
					r.rules = 7
				}
				if step == 50+int(seed%2)*300 {
					r.rules = stateVersion
				}
				r.step()
				r.view()
			}
			replica := newCore(lease.NewTable(nil, ""))
			if err := replica.restore(bytes.NewReader(snapshotOf(t, r.core))); err != nil || !reflect.DeepEqual(replica.describeSources(), r.describeSources()) {
				t.Errorf("the state does not come back from a snapshot: %v", err)
			}
		})
	}
}

// bulk returns a request of n records. Each of their fields is the same in all, takes turns, rises or falls, as the seed says.
func bulk(seed uint64, n int) api.LeaseRequest {
	req := api.LeaseRequest{Source: "a", CompleteBefore: at(0)}
	if req.Open = seed%4 > 0; req.Open {
		req.Run = "1"
	}
	for i := range n {
		rng := rand.New(rand.NewPCG(seed, 4))
		field := func() int { return []int{0, 0, i % 2, i, n - i}[rng.IntN(5)] }
		from := at(100).Add(time.Duration(field()) * time.Millisecond)
		c := api.Claim{ID: fmt.Sprint(field()), Sure: api.Period{From: from}, Service: "edge", Port: 443, Backend: fmt.Sprint("b", field()), BackendPort: uint16(field())}
		if rng.IntN(2) == 0 {
			c.Sure.Until = from.Add(time.Duration(1+field()) * time.Millisecond)
		}
		e := api.Event{Kind: api.Route, Time: from, Service: c.Service, Port: c.Port, Backend: c.Backend, BackendPort: c.BackendPort, UntilReleased: rng.IntN(2) == 0}
		if rng.IntN(2) == 0 {
			c = api.Claim{ID: c.ID, Sure: c.Sure, Since: from, Address: api.Range(host(0)), Workload: fmt.Sprint(field()), Service: c.Backend, Role: api.RoleProxy}
			c.Yields = []api.Yield{api.YieldNever, api.YieldMeanwhile, api.YieldForGood}[rng.IntN(3)]
			e = api.Event{Kind: api.Acquire, Time: from, Address: host(0), Workload: c.Workload, Service: c.Service, UntilReleased: e.UntilReleased}
			e.End, e.Sighted = c.Sure.Until, !c.Sure.Until.IsZero() && rng.IntN(2) == 0
		}
		if req.Open {
			req.Claims = append(req.Claims, c)
		} else {
			req.Events = append(req.Events, e)
		}
	}
	return req
}

func TestTheWorkOfARequestGrowsNoFasterThanItsRecords(t *testing.T) {
	cost := func(seed uint64, n int) uint64 {
		s, req := newScenario(t), bulk(seed, n)
		return allocated(func() {
			s.send(req)
			s.states("b", 500)
			s.states("a", 500)
			req.Source, req.CompleteBefore = "b", at(500)
			s.send(req) // It is a rival, and too late.
			edge, _ := s.table.Service("edge")
			s.table.RoutesIn(edge, 443, sec(100).Window())
			s.table.Backends(edge, 0, sec(500))
			s.listClaims("a", 500)
			s.change(api.Retire, "b")
			snapshot := snapshotOf(t, s.core)
			if err := s.restore(bytes.NewReader(snapshot)); err != nil {
				t.Fatal(err)
			}
		})
	}
	for seed := range 3 * *requestSeeds {
		if few, many := cost(seed, 125), cost(seed, 1000); many > 20*few {
			t.Errorf("with seed %d, 125 records take %d bytes, and 1,000 take %d", seed, few, many)
		}
	}
}

func TestAListingUnderAnImportsNameGoesOnAfterAHeartbeat(t *testing.T) {
	for _, rules := range []int{6, stateVersion} {
		s := newScenario(t)
		send := func(req api.LeaseRequest) api.LeaseResponse {
			req.Source = likeAnImport
			data, _ := encodeLeases(s.table, &req, sec(s.now), 0)
			answer, refusal := DecodeLeaseResult(s.commitAs(rules, data))
			if refusal != nil {
				t.Fatal(refusal)
			}
			return answer
		}
		number := send(api.LeaseRequest{Open: true, Run: "r", Clock: at(s.now)}).Epoch
		if answer := send(api.LeaseRequest{}); answer.MustList != (rules == stateVersion) {
			t.Errorf("by version %d the heartbeat gets %+v", rules, answer)
		}
		send(api.LeaseRequest{Epoch: number, Events: []api.Event{{Kind: api.Ready, Time: at(900), Service: "db"}}})
		send(api.LeaseRequest{Epoch: number, Claims: []api.Claim{claimed(100, 0, "db")}, CompleteBefore: at(900)})
		s.wantHolders(500, "db")
		s.want(900, unset)
	}
}

func TestALeaseSourceIsRetiredThoughAnImportHasHadItsName(t *testing.T) {
	s, r := newScenario(t), importOf("x", 105, 200)
	s.states("a", 300)
	r.Source = "a"
	s.submitImport(r, false)
	s.submitImport(r, true)
	if s.change(api.Retire, "a"); s.Sources[0].State != api.SourceRetired {
		t.Errorf("the source is %s", s.Sources[0].State)
	}
}

func TestWindowsThatClosedBeforeTheUpgradeKeepTheirMatching(t *testing.T) {
	for rules, want := range map[int]hop.Time{7: sec(500), 8: 0} {
		s := newScenario(t)
		s.states("a", 500)
		s.probes(0, 1, 900)
		s.want(500, 500)
		s.Rules = rules
		before := s.view().MatchingFrom
		s.states("a", 900)
		if s.want(900, 900); before != want || s.view().MatchingFrom != want {
			t.Errorf("from version %d, the rule begins at %d and then at %d", rules, before, s.view().MatchingFrom)
		}
	}
}

func TestWindowsThatClosedBeforeTheUpgradeToTargetsGetNone(t *testing.T) {
	for rules, want := range map[int]hop.Time{5: sec(500), 6: 0} {
		s := newScenario(t)
		s.states("a", 500)
		s.probes(0, 1, 900)
		s.want(500, 500)
		s.Rules = rules
		before := s.view().TargetsFrom
		s.states("a", 900)
		if s.want(900, 900); before != want || s.view().TargetsFrom != want {
			t.Errorf("from version %d, targets begin at %d and then at %d", rules, before, s.view().TargetsFrom)
		}
	}
}

func TestOnlyAClusterThatHadTheRulesOfVersion8SaysWhenItWasUpgraded(t *testing.T) {
	s := newScenario(t)
	if s.states("a", 500); s.view().UpgradedAt != 0 {
		t.Errorf("a new cluster was upgraded at %d", s.view().UpgradedAt)
	}
	s = newScenarioAt(t, compat.First)
	s.states("a", 500)
	latest, during := s.Clock.Add(s.Settings.FutureLimit), s.view().UpgradedAt
	s.version = compat.Second
	if s.states("a", 900); during <= latest || s.view().UpgradedAt != during {
		t.Errorf("flows may be as late as %d, and it was upgraded at %d and then at %d", latest, during, s.view().UpgradedAt)
	}
}

func TestWindowsThatMayHaveFlowsAtTheUpgradeKeepTheirProxies(t *testing.T) {
	s := newScenario(t)
	s.states("a", 500)
	if from := s.view().ProxiesFrom; from != 0 {
		t.Errorf("in a new cluster the rule begins at %d", from)
	}
	s.Rules = 7
	latest := s.Clock.Add(s.Settings.FutureLimit)
	during := s.view().ProxiesFrom
	s.states("a", 900)
	if after := s.view().ProxiesFrom; during <= latest || after != during {
		t.Errorf("flows may be as late as %d, and the rule begins at %d and then at %d", latest, during, after)
	}
}
