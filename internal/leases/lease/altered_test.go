package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// list sends claims as part of a resync by a source that has vouched for all fixed time.
func (s *scenario) list(claims ...api.Claim) Outcome {
	s.Helper()
	batch, err := s.PrepareRequest(&api.LeaseRequest{Source: s.source, Epoch: 1, Claims: claims})
	s.must(err)
	s.at++
	batch.VouchedBefore = s.fixed
	outcome, refusal := s.Apply(s.at, batch, s.fixed)
	if refusal != nil {
		s.Fatal(refusal)
	}
	return outcome
}

func TestAClaimIsTooLateIfItWouldHaveChangedAnOwnerOrARoute(t *testing.T) {
	cart, search := claimed("cart-1", 10, 0, api.YieldForGood), claimed("search-1", 50, 0, api.YieldForGood)
	edited := func(c api.Claim, edit func(*api.Claim)) api.Claim { edit(&c); return c }
	found, firm := edited(search, func(c *api.Claim) { c.Since = time.Time{} }), edited(cart, func(c *api.Claim) { c.Yields = "" })
	ended, retracted := claimed("cart-1", 10, 60, api.YieldForGood), api.Claim{Address: cart.Address, Workload: "cart-1", Service: "cart"}
	route := api.Claim{Service: "edge", Port: 443, Backend: "checkout", Sure: during(50, 0)}
	dated := edited(route, func(c *api.Claim) { c.Since = sec(50).UTC() })
	for name, try := range map[string]struct {
		events      []api.Event
		first       []api.Claim
		then        api.Claim
		from, until int
	}{
		"a new tenant":                   {first: []api.Claim{cart}, then: search, from: 50, until: 100},
		"an earlier end":                 {first: []api.Claim{cart}, then: ended, from: 60, until: 100},
		"a since":                        {first: []api.Claim{cart, found}, then: search, from: 50, until: 100},
		"a since with no rival":          {first: []api.Claim{found}, then: search},
		"a way to yield":                 {first: []api.Claim{firm, search}, then: cart, from: 50, until: 100},
		"a retraction":                   {first: []api.Claim{ended}, then: retracted, from: 10, until: 60},
		"a retraction of nothing":        {first: []api.Claim{search}, then: retracted},
		"a repeat":                       {first: []api.Claim{ended, search}, then: ended},
		"a later beginning":              {first: []api.Claim{cart}, then: edited(cart, func(c *api.Claim) { c.Sure = during(70, 0) })},
		"another id":                     {first: []api.Claim{cart}, then: edited(cart, func(c *api.Claim) { c.ID = "2" })},
		"what was sent as an event":      {events: []api.Event{acquired(10, pod, "cart-1")}, then: cart},
		"a route that was an event":      {events: []api.Event{routed(50, "edge", 443, "checkout")}, then: dated},
		"a new route":                    {then: route, from: 50, until: 100},
		"a route's since, over an event": {events: []api.Event{routed(10, "edge", 443, "legacy")}, first: []api.Claim{route}, then: dated, from: 50, until: 100},
	} {
		for _, horizon := range []int{0, 55, 100} {
			s := newScenario(t)
			s.send(try.events...)
			s.claim(try.first...)
			s.fixed = sec(100)
			s.archive(horizon)
			want := newPeriod(sec(try.from), sec(try.until))
			if got := s.list(try.then); got.Altered != want || (len(got.TooLateClaims) == 0) != want.isEmpty() {
				t.Errorf("%s, with a horizon at %d s, gets %+v", name, horizon, got)
			}
		}
	}
}

func TestRevisionsThatChangeAnOwnerOnlyTogetherAreTooLate(t *testing.T) {
	for _, try := range []struct{ end, horizon int }{{0, 0}, {90, 0}, {90, 200}} {
		s, cart, search := newScenario(t), claimed("cart-1", 10, try.end, api.YieldNever), claimed("search-1", 50, try.end, api.YieldNever)
		search.Since = time.Time{}
		s.claim(cart, search)
		s.fixed, cart.Yields, search.Since = sec(100), api.YieldMeanwhile, sec(50).UTC()
		if _, got := s.claim(cart); len(got.TooLateClaims) > 0 {
			t.Errorf("with %+v, the first gets %+v", try, got)
		}
		s.archive(try.horizon)
		if _, got := s.claim(search); len(got.TooLateClaims) == 0 {
			t.Errorf("with %+v, the second gets %+v", try, got)
		}
	}
}

// A revision that is told nothing is given to the recomputation as if it had come in time. Each trial stops at its first verdict.
func TestFixedTimeEqualsARecomputationThatKnowsOnlyTheVerdicts(t *testing.T) {
	t.Run("with one cut", func(t *testing.T) { reviseFixedTime(t, false) })
	t.Run("with a cut after some revisions", func(t *testing.T) { reviseFixedTime(t, true) })
}

func reviseFixedTime(t *testing.T, cuts bool) {
	spared := 0
	for seed := range uint64(15 * *archiveSeeds) {
		tr, sent := claimTrial{trial: newTrial(t, seed, 3)}, []api.Claim(nil)
		for range 6 {
			c := tr.randomClaim(100)
			c.ID = fmt.Sprint(len(sent))
			sent = append(sent, c)
		}
		tr.claim(sent...)
		tr.fixed = sec(200)
		tr.archive(10 * tr.rng.IntN(21))
		for {
			i := tr.rng.IntN(len(sent))
			c, other := sent[i], tr.randomClaim(100)
			switch tr.rng.IntN(4) {
			case 0:
				c.Sure, c.Possible, c.Since = api.Period{}, api.Period{}, time.Time{}
			case 1:
				c.Since = pick(tr.rng, []time.Time{{}, c.Sure.From, sec(grain).UTC()})
			case 2:
				c.Yields = other.Yields
			default:
				c, i = other, len(sent)
				c.ID, sent = fmt.Sprint(i), append(sent, api.Claim{})
			}
			if c.Check() != nil {
				continue
			}
			if len(tr.list(c).TooLateClaims) > 0 {
				break
			}
			sent[i], spared = c, spared+1
			tr.taken = []func(*recompute.Map){func(m *recompute.Map) {
				for _, c := range sent {
					m.AddClaimFrom(tr.source, api.Scope{}, c, time.Time{})
				}
			}}
			tr.wantSame(fmt.Sprint("with seed ", seed, ", recomputed it is"), tr.owners(200), tr.recomputed(200))
			if cuts && tr.rng.IntN(2) == 0 {
				tr.archive(int(tr.fixed/second) + 10)
			}
		}
	}
	if spared < 2**archiveSeeds {
		t.Errorf("only %d revisions were not too late", spared)
	}
}

func TestARoleThatIsTakenBackInTimeLeavesNoTrace(t *testing.T) {
	proxy := claimed("checkout-1", 10, 0, api.YieldNever)
	plain, later, retracted := proxy, proxy, api.Claim{Address: proxy.Address, Workload: proxy.Workload, Service: proxy.Service, Role: api.RoleProxy}
	proxy.Role, later.Role, later.Sure = api.RoleProxy, api.RoleProxy, during(50, 0)
	other := acquired(70, "10.9.9.9", "checkout-2")
	other.Role = api.RoleProxy
	for name, try := range map[string]struct {
		then   api.Claim
		events []api.Event
		fixed  int
		want   []int
	}{
		"corrected":          {then: plain},
		"retracted":          {then: retracted},
		"begun later":        {then: later, want: []int{50, 70}},
		"beside another":     {then: plain, events: []api.Event{other}, want: []int{70}},
		"corrected too late": {then: plain, fixed: 20, want: []int{10, 50, 70}},
	} {
		s := newScenario(t)
		s.claim(proxy)
		s.send(try.events...)
		checkout, _ := s.Service("checkout")
		asProxy := func() []int {
			return slices.DeleteFunc([]int{10, 50, 70}, func(at int) bool { return s.Routes(sec(at).Window()).Role(checkout) != hop.Proxy })
		}
		asProxy() // This fills the cache.
		s.fixed = sec(try.fixed)
		if s.claim(try.then); !slices.Equal(asProxy(), try.want) || s.HasBeenProxy(checkout) != (try.want != nil) {
			t.Errorf("%s, it is a proxy at %v, want %v", name, asProxy(), try.want)
		}
	}
}

func TestACopyThatWouldHaveEndedAnArchivedLatePromiseIsTooLate(t *testing.T) {
	s := newScenario(t)
	s.from("east").send(acquired(10, pod, "cart-1"), acquired(20, pod, "search-1"))
	s.archive(100)
	s.from("west").send(promising(5, pod, "old-1"), released(150, pod, "old-1"))
	s.archive(200)
	s.wantVerdicts(s.send(acquired(10, pod, "cart-1")), Verdict{From: sec(200)})
}

func TestAClaimOfAnyRoleCanBeRevisedToAnyBesideAnyOfItsService(t *testing.T) {
	roles := []api.Role{api.RoleService, api.RoleProxy, api.RoleGateway, api.RoleFront}
	relays := func(r api.Role) bool { return r == api.RoleProxy || r == api.RoleGateway }
	for i := range 64 {
		s, c, other := newScenario(t), claimed("checkout-1", 10, 0, api.YieldNever), acquired(10, "10.9.9.9", "checkout-2")
		other.Role, c.Role = roles[i/16], roles[i/4%4]
		s.send(other)
		s.claim(c)
		c.Role, c.Sure = roles[i%4], during(10, 90)
		s.claim(c)
		id, _ := s.Service(c.Service)
		if _, middlebox := s.middleboxes[id]; middlebox != (relays(other.Role) || relays(c.Role)) {
			t.Errorf("a %s that is revised to a %s, beside a %s, leaves a middlebox: %v", roles[i/4%4], c.Role, other.Role, middlebox)
		}
	}
}
