package lease

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestANameThatIsUsedAgainGetsTheSameVerdictWhetherOrNotItIsArchived(t *testing.T) {
	late := 0
	for seed := range uint64(*archiveSeeds) {
		tr, inMemory := newTrial(t, seed, 3), newScenario(t)
		for now := 100; now < 3000; now += 100 {
			c := claimed(fmt.Sprint("cart-", tr.rng.IntN(3)), now+10, now+20, api.YieldNever)
			if c.ID = pick(tr.rng, []string{"", "9", "10"}); tr.rng.IntN(5) == 0 {
				c = api.Claim{Address: c.Address, Workload: c.Workload, Service: c.Service, ID: c.ID}
			}
			var verdicts [2]int
			lists := tr.rng.IntN(4) == 0 && !c.Since.IsZero()
			for i, s := range []*scenario{tr.scenario, inMemory} {
				if s.fixed = sec(now); lists {
					verdicts[i] = len(s.list(c).TooLateClaims)
				} else {
					_, first := s.claim(c)
					_, repeat := s.claim(c)
					verdicts[i] = len(first.TooLateClaims) + len(repeat.TooLateClaims)
				}
			}
			if late += verdicts[0]; verdicts[0] != verdicts[1] && !c.Since.IsZero() {
				t.Fatalf("with seed %d, %+v gets %d verdicts, and %d with no archive", seed, c, verdicts[0], verdicts[1])
			}
			if tr.Archive(sec(now), tr.at); tr.rng.IntN(2) == 0 {
				tr.archive(now)
			}
			if tr.rng.IntN(8) == 0 {
				tr.restart()
			}
		}
	}
	if late == 0 {
		t.Error("no claim was too late")
	}
}

func TestANameThatIsArchivedWhileItsRevisionIsOnItsWayGetsAVerdict(t *testing.T) {
	s := newScenario(t)
	s.claim(claimed("cart-1", 10, 20, api.YieldNever))
	batch, err := s.PrepareRequest(&api.LeaseRequest{Source: s.source, Claims: []api.Claim{claimed("cart-1", 110, 0, api.YieldNever)}})
	s.must(err)
	s.archive(100)
	if got, _ := s.Apply(s.at+1, batch, s.fixed); len(got.TooLateClaims) != 1 || got.Altered != newPeriod(sec(10), sec(20)) {
		t.Errorf("it gets %+v", got)
	}
}

func TestFewNewNamesPassForArchivedOnesAndNoneThatCountsItsIDs(t *testing.T) {
	const count = 5000
	s := newScenario(t)
	jobs := func(workload string, firstID int) (claims []api.Claim) {
		for i := range count {
			c := claimed(workload, 10, 20, api.YieldNever)
			c.Address, c.ID = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 32), fmt.Sprint(firstID+i)
			claims = append(claims, c)
		}
		return claims
	}
	passing := func(claims []api.Claim) (n int) {
		for i := range claims {
			r := s.claimRecord(&Batch{Source: s.source}, new(newClaim(&claims[i], api.Scope{})))
			n += int(bit(s.segments[0].names.Load().mayHave(&r)))
		}
		return n
	}
	s.claim(jobs("job-1", 0)...)
	s.archive(100)
	for _, when := range []string{"once written", "after a restart"} {
		if old, other, counted := passing(jobs("job-1", 0)), passing(jobs("job-2", 0)), passing(jobs("job-1", 2*count)); old != count || other > count/100 || counted > 0 {
			t.Errorf("%s, %d archived names pass, %d others, and %d with greater IDs", when, old, other, counted)
		}
		s.restart()
		scrub := s.Scrub(0)
		s.must(scrub.Run())
		scrub.Finish()
	}
}

func TestALostFileRefusesNoNewClaim(t *testing.T) {
	s := newScenario(t)
	s.claim(claimed("cart-1", 10, 20, api.YieldNever))
	s.archive(100)
	s.restart()
	s.must(s.disk.Remove(s.path(s.segments[0].cutRange)))
	if _, got := s.claim(claimed("cart-2", 110, 0, api.YieldNever)); got.Added != 1 {
		t.Errorf("it gets %+v", got)
	}
}
