package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// standby returns a bench for another copy of b's source, which awaits its turn.
func (b *bench) standby() (*bench, *turn) {
	other, own := &bench{Recorder: b.Recorder, t: b.t, Config: b.Config}, &turn{awaited: true}
	other.Dir, other.Turn = b.t.TempDir(), own
	other.restart()
	return other, own
}

func (b *bench) standBy(n float64, holders ...*Holder) {
	b.t.Helper()
	sent := len(b.Requests())
	if err := b.try(second(n), holders...); !errors.Is(err, errStandingBy) || len(b.Requests()) > sent {
		b.t.Fatalf("a copy that stands by got %v, and has sent %+v", err, b.Requests()[sent:])
	}
}

func TestACopyThatHasStoodByGoesOnWithWhatItHasSeen(t *testing.T) {
	first := newBench(t)
	standby, own := first.standby()
	db, job, cart := holder("db").started(0), holder("job").at("10.0.0.8", Assigned), holder("cart").at("10.0.0.9", Assigned).started(0)
	cart.Readiness = Ready
	orphan := *db
	orphan.Service, orphan.Unsure = "db-0", true
	for n := 1.0; n < 1000; n += 5 {
		holders := []*Holder{&orphan}
		switch {
		case n < 50:
			holders = []*Holder{db, cart, job.started(n - 3).finished(n - 2)}
			holders[2].Workload = second(n).String()
		case n < 920:
			holders = append(holders, cart)
		case n < 950:
			holders = append(holders, job.started(920).finished(min(n, 925)))
		}
		if standby.standBy(n, holders...); n < 900 {
			first.see(n, holders...)
		}
		if n == 501 {
			standby.restart()
		}
	}
	if kept := len(standby.source.state.addresses[job.Addresses[0].Range]); kept != 1 {
		t.Errorf("it keeps %d jobs", kept)
	}
	own.awaited = false
	standby.seeEach(1000, 1003, &orphan)
	standby.restart()
	standby.seeEach(1003, 1020, &orphan)
	first.want("db", 10, 880, 890, 950, 1010)
	first.wantAt("", "10.0.0.8", "job", 921)
	if got := first.Readiness("cart", second(1010)); got.Kind != api.Unready {
		t.Errorf("cart is %+v", got)
	}
	first.wantNoneLate()
}

func TestACopyThatBeganToStandByAfterTheOtherHadStoppedSaysWhatItHasMissed(t *testing.T) {
	for _, began := range []float64{60, 600} {
		first, db := newBench(t), holder("db").started(0)
		first.seeEach(1, 30, db)
		standby, own := first.standby()
		standby.standBy(began, db)
		own.awaited = false
		standby.see(began+60, db)
		first.want("db", 10, 40, began+60)
		if !slices.ContainsFunc(first.Requests(), func(r api.LeaseRequest) bool {
			return r.Unwatched.From.Equal(second(19)) && !r.Unwatched.Until.Before(second(began))
		}) {
			t.Errorf("no request says that the time up to %v s was not watched", began)
		}
	}
}
