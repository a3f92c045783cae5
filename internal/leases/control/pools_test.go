package control

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A scheduler changes its pools now and then, restarts, is retired and comes back. An address of a pool may be waiting for its
// next tenant, so only a line for less than the pool may name it. All other addresses and times must keep their lines.
func TestAPoolKeepsRangesOffForJustAsLongAsItIsInItsScope(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 9))
		c, s := generateCampus(rng), emptyCluster(t, 1000, "file", "sched")
		s.send(api.LeaseRequest{Source: "file", Open: true, Run: "r", Claims: c.lines, CompleteBefore: at(100)})
		s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(100)})
		var pool netip.Prefix
		var pools []netip.Prefix
		for step := range 8 {
			req, retired := api.LeaseRequest{Source: "sched", CompleteBefore: at(200 + 100*step), Clock: at(900 + step)}, rng.IntN(6) == 0
			if retired {
				s.send(api.LeaseRequest{Source: "sched", Run: fmt.Sprint(step), Last: true}) // Or its pool would stay reserved until now.
				s.change(api.Retire, "sched")
				s.change(api.Declare, "sched")
			}
			switch next := netip.PrefixFrom(campusHost(rng.IntN(64)), []int{16, 23, 24, 30}[rng.IntN(4)]).Masked(); rng.IntN(8) {
			case 0:
				req.Prefixes, req.Reserved, req.Unbounded, pool = []netip.Prefix{next}, true, true, netip.Prefix{}
			case 1:
				req.Prefixes, pool = []netip.Prefix{next}, netip.Prefix{}
			case 2, 3, 4:
				req.Prefixes, req.Reserved, pool = []netip.Prefix{next}, true, next
			case 5:
				own := netip.PrefixFrom(next.Addr(), next.Bits()-rng.IntN(3)).Masked()
				req.LeaseScope, pool = api.LeaseScope{Prefixes: []netip.Prefix{next}, Ranges: []netip.Prefix{own}, Reserved: true}, netip.Prefix{}
			}
			s.send(req)
			s, pools = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now), append(pools, pool)
		}
		c.db = api.Claim{}
		for step, pool := range pools {
			for n := range 64 {
				a := campusHost(n)
				want := c.owner(a)
				if pool.Contains(a) && !slices.ContainsFunc(c.lines, func(l api.Claim) bool { return l.Address.Contains(a) && l.Address.Bits() > pool.Bits() }) {
					want = api.Unattributed
				}
				if got, err := s.table.Holder(address.From(address.Shared, a), sec(150+100*step)); err != nil || got.Service != want || got.Reason == lease.TwoClaims {
					t.Fatalf("seed %d: in step %d of %v, %s has %+v, %v, want %s", seed, step, pools, a, got, err, want)
				}
			}
		}
	}
}

func TestAPoolEndsNoLeaseAndGivesWayToItsOwnSource(t *testing.T) {
	scope := api.LeaseScope{Prefixes: prefixes("10.0.0.0/24"), Reserved: true}
	office := []api.Event{{Kind: api.Acquire, Time: at(50), Prefix: scope.Prefixes[0], Workload: "office", Service: "office"}}
	for source, want := range map[string]string{"sched": "office", "file": ""} {
		for _, first := range []bool{true, false} {
			s := emptyCluster(t, 1000, "file", "sched")
			if first {
				s.send(api.LeaseRequest{Source: source, Events: office})
			}
			s.send(api.LeaseRequest{Source: "sched", LeaseScope: scope})
			s.send(api.LeaseRequest{Source: source, Events: office})
			s.states("sched", 200)
			if conflicts := s.table.Conflicts(sec(0), sec(200)); len(conflicts) > 0 {
				t.Errorf("the range of %s makes the conflicts %+v", source, conflicts)
			}
			s.change(api.Retire, "sched")
			s.wantHolders(100, want)
			s.wantHolders(300, want) // It may have had tenants until the order.
			s.wantHolders(s.now+1, "office")
		}
	}
}

func TestAPoolGivesWayToItsSourcesEarliestLeaseInAnyOrder(t *testing.T) {
	scope := api.LeaseScope{Prefixes: prefixes("10.0.0.0/24")}
	lease := func(name string, second int) api.Event {
		return api.Event{Kind: api.Acquire, Time: at(second), Prefix: scope.Prefixes[0], Workload: name, Service: name}
	}
	s := emptyCluster(t, 1000, "sched")
	s.send(api.LeaseRequest{Source: "sched", LeaseScope: scope})
	s.send(api.LeaseRequest{Source: "sched", Events: []api.Event{lease("lab", 150), lease("office", 50)}})
	s.wantHolders(100, "office")
	s.wantHolders(200, "lab")
}

func TestAProgramsScopeComesIntoForceWhateverItSendsFirst(t *testing.T) {
	for how, begin := range map[string]func(*desk, *client.LeaseSource){
		"a list":                      func(d *desk, s *client.LeaseSource) { d.lists(s, 600) },
		"less than its last run said": func(d *desk, s *client.LeaseSource) { d.sends(s, at(499)) },
		"events and no time":          func(d *desk, s *client.LeaseSource) { d.sends(s, time.Time{}, leased(550, 9, "db")) },
	} {
		t.Run(how, func(t *testing.T) {
			d, s := restarted(t)
			d.sendOnly("file", officeRange(600))
			s.Resumes = true
			s.SetLeaseScope(api.LeaseScope{Prefixes: prefixes("10.0.0.0/31")})
			begin(d, s)
			d.sends(s, at(700))
			d.wantHolders(700, "", "", "office")
		})
	}
}

func TestAPoolOfOneAddressHasItOnlyBetweenTenants(t *testing.T) {
	release := leased(200, 0, "cart")
	release.Kind = api.Release
	claim := api.Claim{Address: prefixes("10.0.0.0/32")[0], Workload: "db", Service: "db", Sure: api.Period{From: at(300), Until: at(400)}, Yields: api.YieldMeanwhile}
	s := emptyCluster(t, 1000, "file", "sched", "vms")
	s.sendOnly("file", officeRange(50))
	s.send(api.LeaseRequest{Source: "sched", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/32"), Reserved: true}})
	s.send(api.LeaseRequest{Source: "sched", Events: []api.Event{leased(100, 0, "cart"), release}})
	s.send(api.LeaseRequest{Source: "vms", Open: true, Run: "r", Claims: []api.Claim{claim}, CompleteBefore: at(50)})
	for second, want := range map[int]string{60: "", 150: "cart", 250: "", 350: "db", 450: ""} {
		s.wantHolders(second, want, "office")
	}
	if conflicts := s.table.Conflicts(sec(0), sec(500)); len(conflicts) > 0 {
		t.Errorf("the conflicts are %+v", conflicts)
	}
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(500)})
	s.send(api.LeaseRequest{Source: "sched", LeaseScope: api.LeaseScope{Prefixes: prefixes(), Reserved: true}})
	s.wantHolders(550, "office")
}

func TestAnAddressThatOnlyWidensAScopeIsNoPool(t *testing.T) {
	release := leased(200, 4, "cart")
	release.Kind = api.Release
	s := emptyCluster(t, 1000, "file", "sched")
	s.sendOnly("file", officeRange(50))
	s.send(api.LeaseRequest{Source: "sched", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/30"), Reserved: true}, Events: []api.Event{leased(100, 4, "cart"), release}})
	s.wantHolders(250, "", "", "", "", "office")
}

func TestAfterARetirementJustTheStatedAddressesAreReservedAgain(t *testing.T) {
	released := func(second int, n byte) api.Event {
		e := leased(second, n, "cart")
		e.Kind = api.Release
		return e
	}
	s := newScenario(t)
	s.sendOnly("file", officeRange(1000))
	s.send(api.LeaseRequest{Source: "sched", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/32", "10.0.0.1/32"), Reserved: true}, Events: []api.Event{leased(1001, 1, "cart")}})
	s.run(5)
	s.send(api.LeaseRequest{Source: "sched", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/32"), Reserved: true}, CompleteBefore: at(s.now)})
	s.run(5)
	s.send(api.LeaseRequest{Source: "sched", Events: []api.Event{released(s.now, 1)}, CompleteBefore: at(s.now)})
	for _, away := range []int{5, 600} {
		s.change(api.Retire, "sched")
		s.keepUp(away, "other")
		s.states("sched", s.now)
		s.wantHolders(s.now+10, "", "office")
	}
}

func TestSingleAddressesThatWereStatedBeforeAnUpgradeAreReservedAfterIt(t *testing.T) {
	s := newScenarioAt(t, compat.First)
	s.sendOnly("file", officeRange(1000))
	s.send(api.LeaseRequest{Source: "sched", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/32"), Reserved: true}, CompleteBefore: at(1000)})
	s.version = compat.Second
	s.run(1)
	s.states("sched", s.now)
	s.wantHolders(s.now+10, "", "office")
}
