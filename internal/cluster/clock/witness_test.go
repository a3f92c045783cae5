package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A watch feeds a Witness, and stands in for the roster's record.
type watch struct {
	Witness
	cluster, own, ran time.Duration // The clocks are how far they are ahead.
	recorded          bool
}

// run returns how many of its ticks ended in doubt.
func (w *watch) run(ticks int) (doubts int) {
	for range ticks {
		w.ran += 100 * time.Millisecond
		now := time.Unix(1_800_000_000, 0).Add(w.ran)
		w.Note(now.Add(w.cluster), now.Add(w.own), now.Add(w.cluster), w.ran)
		if w.recorded = w.Doubts(w.recorded); w.recorded {
			doubts++
		}
	}
	return doubts
}

func TestANodeNoticesLostTimeWhateverItsOwnClockWasSetToBefore(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		seconds := func(least, most int) time.Duration { return time.Duration(least+r.IntN(most-least)) * time.Second }
		var w watch
		for range 1 + r.IntN(3) {
			if w.own = seconds(-5, 30); w.run(1+r.IntN(10_000)) > 0 {
				t.Fatalf("seed %d: its own clock, %v ahead, raises a doubt", seed, w.own)
			}
		}
		if w.cluster = -seconds(10, 100); w.run(20_000) < 20_000 {
			t.Fatalf("seed %d: with its own clock %v ahead, it does not doubt one that is %v behind", seed, w.own, -w.cluster)
		}
		if restarted := (watch{cluster: w.cluster, own: w.own, recorded: true}); restarted.run(100) < 100 {
			t.Fatalf("seed %d: a restart ends the doubt", seed)
		}
		if w.cluster = 0; w.run(100) > 0 {
			t.Fatalf("seed %d: with its own clock %v ahead, it doubts one that is right again", seed, w.own)
		}
	}
}

func TestTimeThatIsLostInSmallStepsIsNoticed(t *testing.T) {
	for _, own := range []time.Duration{0, 3 * time.Second} {
		w := watch{own: own}
		for ; w.cluster > -15*time.Second; w.cluster -= time.Second {
			w.run(20)
		}
		if !w.recorded {
			t.Errorf("with its own clock %v ahead, it has no doubt", own)
		}
	}
}

func TestNothingButTheClustersClockOrALevelOneEndsADoubt(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := watch{own: time.Duration(r.IntN(200)) * time.Second}
		w.run(10)
		w.cluster = -70 * time.Second
		for step := range 10 {
			if ticks := 1 + r.IntN(5000); w.run(ticks) < ticks {
				t.Fatalf("seed %d: after step %d, with its own clock %v ahead, it trusts one that is %v behind", seed, step, w.own, -w.cluster)
			}
			switch d := time.Duration(r.IntN(200)) * time.Second; r.IntN(5) {
			case 0:
				w.Witness, w.ran = Witness{}, 0
			case 1, 2:
				w.own = d
			default:
				w.cluster = -10*time.Second - d
			}
		}
	}
}
