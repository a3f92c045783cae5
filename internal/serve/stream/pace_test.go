package stream

import (
	"testing"
	"time"
)

func at(ms float64) time.Time { return time.Unix(1000, int64(ms*1e6)) }

func TestLoopRestsUntilTheBeatUnlessASenderIsEager(t *testing.T) {
	p := pace{beat: 20 * time.Millisecond}
	check := func(why string, start, now float64, want time.Duration) {
		if got := max(0, p.rest(at(start), at(now))); got != want {
			t.Errorf("%s: rests for %v, want %v", why, got, want)
		}
	}
	p.arrived(at(0), at(-1000))
	check("a probe with a batch a second", 0, 1, 19*time.Millisecond)
	check("a round that ran past the next beat", 19, 21, 0)
	check("a clock that was set back", 0, -5000, p.beat)
	p.arrived(at(30), at(20))
	check("an eager sender", 30, 31, eagerGap)
	check("after it has gone", 100, 101, 19*time.Millisecond)
}

func TestEachBeatIsFlushedOnceAndSoon(t *testing.T) {
	p := pace{beat: 20 * time.Millisecond}
	for _, round := range []struct {
		start      float64
		more, want bool
	}{
		{0.5, false, true}, {4.5, false, false},
		{20, true, false}, {21, false, true},
		{40, true, false}, {42, true, true}, {43, false, false},
	} {
		if got := p.flushDue(at(round.start), round.more); got != round.want {
			t.Errorf("%+v: got %v", round, got)
		}
	}
}
