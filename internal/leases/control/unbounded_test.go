package control

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
)

func TestAnUnboundedScopeHasEveryAddressThatIsNoOtherSources(t *testing.T) {
	for seed := range uint64(5) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		some := func() (list []netip.Prefix) {
			for range 6 {
				list = append(list, netip.PrefixFrom(host(byte(random.IntN(256))), 28+random.IntN(5)).Masked())
			}
			return list
		}
		own, west, held, released := some(), some(), byte(random.IntN(128)), byte(128+random.IntN(128))
		s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: own, Unbounded: true}})
		s.send(api.LeaseRequest{Source: "west", LeaseScope: api.LeaseScope{Prefixes: west, Ranges: prefixes("0.0.0.0/0"), Unbounded: true}})
		s.send(api.LeaseRequest{Source: "gone", LeaseScope: api.LeaseScope{Prefixes: some()}})
		s.send(api.LeaseRequest{Source: "unscoped", Events: []api.Event{
			leased(990, held, "db"), leased(990, released, "job"), {Kind: api.Release, Time: at(995), Address: host(released), Workload: "job"},
		}})
		s.change(api.Retire, "gone")
		s.keepUp(4, "east", "west", "unscoped")
		s.keepUp(200, "west", "unscoped")
		if len(s.doubters(address.From(address.Shared, netip.MustParseAddr("2001:db8::1")), 1100)) == 0 {
			t.Errorf("seed %d: IPv6 is not in doubt", seed)
		}
		for n := range 256 {
			ip := host(byte(n))
			has := func(p netip.Prefix) bool { return p.Contains(ip) }
			want := slices.ContainsFunc(own, has) || !slices.ContainsFunc(west, has) && byte(n) != held
			doubted := len(s.doubters(address.From(address.Shared, ip), 1100)) > 0
			if late := s.send(api.LeaseRequest{Source: "east", Events: []api.Event{leased(1100, byte(n), "new")}}); doubted != want || (len(late) == 0) != want {
				t.Fatalf("seed %d: %v should be in doubt: %v; it is: %v, and its lease is too late: %v", seed, ip, want, doubted, late)
			}
		}
	}
}

func TestAnUnboundedScopeGivesUpAnAddressThatHasBecomeAnothersSinceItsLastSilence(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/30"), Unbounded: true}})
	s.send(api.LeaseRequest{Source: "west", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.4/31")}})
	s.keepUp(4, "east", "west")
	s.keepUp(200, "west")
	s.wantDoubted(1100, 0, 1, 2, 3, 6, 7)
	s.send(api.LeaseRequest{Source: "west", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.4/30")}})
	s.keepUp(20, "east", "west")
	s.keepUp(200, "west")
	s.wantDoubted(1300, 0, 1, 2, 3)
}
