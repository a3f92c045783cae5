package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// saysLost reports whether the map has been told that a time is forgotten.
func (b *bench) saysLost(n float64) bool {
	listed := map[uint64]bool{}
	return slices.ContainsFunc(b.Requests(), func(r api.LeaseRequest) bool {
		endsResync := !listed[r.Epoch] && (r.Last || !r.CompleteBefore.IsZero())
		listed[r.Epoch] = listed[r.Epoch] || endsResync
		return endsResync && !second(n).Before(r.Forgotten.From) && second(n).Before(r.Forgotten.Until)
	})
}

func TestEmptyMapIsToldOfEveryTenantOrThatItsTimeIsForgotten(t *testing.T) {
	for seed := range uint64(12) {
		b, rng, held := newBench(t), rand.New(rand.NewPCG(seed, 0)), map[float64]bool{}
		b.see(100)
		var tenants []*Holder
		for n, lostAt := 105.0, float64(110+5*rng.IntN(10)); n < 170; n += 5 {
			if n == lostAt {
				b.refuse(api.CodeForbidden, func(api.LeaseRequest) bool { return true })
			}
			if rng.IntN(3) == 0 {
				tenants = []*Holder{holder(fmt.Sprint("job", n)).started(n)}[:rng.IntN(2)]
			}
			held[n] = len(tenants) > 0
			_ = b.try(second(n), tenants...) // It fails once the map is lost.
		}
		b.Forget()
		b.Answer(nil)
		b.Cluster, b.ServicePrefix = []string{"", "east", ""}[seed%3], []string{"", "", "e/"}[seed%3]
		b.restart()
		b.see(170, tenants...)
		for n, was := range held {
			if was && len(b.Claims("", address, second(n))) == 0 && !b.saysLost(n) {
				t.Errorf("seed %d: the tenant of %v s leaves no trace", seed, n)
			}
		}
	}
}

func TestOnlyTheTimeOfDroppedClaimsIsForgotten(t *testing.T) {
	b, db := newBench(t), holder("db").at("10.0.0.8", Assigned).started(0)
	b.see(100, db)
	b.see(150, db, holder("job").started(145).finished(148))
	b.see(151, db)
	b.see(200, db)
	b.see(201, db)
	b.Forget()
	b.restart()
	b.see(202, db)
	for n, want := range map[float64]bool{144: false, 145: true, 148.9: true, 149: false} {
		if b.saysLost(n) != want {
			t.Errorf("%v s is forgotten: %v", n, !want)
		}
	}
}

func TestDirectoryThatDoesNotSayWhatItDroppedHasForgottenItsPast(t *testing.T) {
	for _, upgradedFirst := range []bool{false, true} {
		b := newBench(t)
		b.copyDir("testdata/version4")
		b.restart()
		stated := b.source.state.Stated.UTC()
		if upgradedFirst {
			b.answer(api.LeaseResponse{Progress: stated.Add(-testDelay)})
			if b.see(300); b.saysLost(0) {
				t.Error("an ordinary upgrade loses time")
			}
			b.Forget()
			b.Answer(nil)
		}
		b.see(301)
		if n := stated.Sub(origin).Seconds(); !b.saysLost(0) || !b.saysLost(n-1) {
			t.Errorf("upgraded first: %v: the time before %v s is not forgotten", upgradedFirst, n)
		}
	}
}

func TestTimeUnderAFormerNameIsForgottenOnlyAtALaterMap(t *testing.T) {
	b, job := newBench(t), holder("job").started(0)
	b.see(100, job)
	b.Cluster = "east"
	b.restart()
	if b.see(105, job); b.saysLost(50) {
		t.Error("a new name loses time")
	}
	b.Forget()
	if b.see(110, job); !b.saysLost(50) {
		t.Error("an empty map is not told of that time")
	}
}
