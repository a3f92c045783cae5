package progress

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestSpansAreTheSetOfTheirTimes(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		random := func() Span {
			from := hop.Time(r.IntN(60))
			return Span{From: from, To: from + hop.Time(r.IntN(9)-1)}
		}
		var all Spans
		var has [70]bool
		for range 12 {
			s, shared := random(), slices.Clone(all)
			before := all
			all = all.With(s)
			for t := s.From; t < s.To; t++ {
				has[t] = true
			}
			if !slices.Equal(before, shared) {
				t.Fatalf("seed %d: adding %v changed %v to %v", seed, s, shared, before)
			}
			asked := random()
			var want Spans
			for t := asked.From; t < asked.To; t++ {
				if n := len(want); has[t] && n > 0 && want[n-1].To == t {
					want[n-1].To++
				} else if has[t] {
					want = append(want, Span{From: t, To: t + 1})
				}
			}
			covered := asked.Empty() || slices.Equal(want, Spans{asked})
			if got := all.Within(asked.From, asked.To); !slices.Equal(got, want) || all.Cover(asked) != covered {
				t.Fatalf("seed %d: %v has %v of %v, want %v", seed, all, got, asked, want)
			}
		}
	}
}

// TestSourceKeepsItsInvariants checks those that are listed on the type.
func TestSourceKeepsItsInvariants(t *testing.T) {
	const slack = 100 * time.Second
	for seed := range uint64(300) {
		r, s := rand.New(rand.NewPCG(seed, 0)), New(0)
		sometimes := func(oneIn int) hop.Time {
			if r.IntN(oneIn) > 0 {
				return 0
			}
			return hop.Time(r.IntN(1000)) * 1e9
		}
		var heard []Request
		var ended hop.Time
		for now := range time.Duration(40) {
			before := s
			switch r.IntN(8) {
			case 0:
				s.Retire()
			case 1, 2:
				s.Infer(sometimes(1), slack)
			default:
				request := Request{Novelty: Novelty(r.IntN(2)), CompleteBefore: sometimes(12), Newest: sometimes(2), Last: r.IntN(6) == 0}
				request.Unbroken = min(request.Newest, sometimes(1))
				s.Hear(request, now)
				if request.Novelty == FirstCopy {
					request.Novelty = Repeat
				}
				heard = append(heard, request)
			}
			if s.State == api.SourceEnded {
				ended = s.Newest.Window().End()
			}
			least := before.Progress
			if before.Stopped() && !s.Stopped() { // It has come back, and keeps what it has stated.
				ended, least = 0, before.Stated
			}
			vouched := max(s.Stated, ended)
			if s.Stated == 0 {
				vouched = max(vouched, s.Unbroken.Add(-slack))
			}
			if s.Progress > vouched || s.Progress < least && (before.Stated != 0 || s.Stated == 0) {
				t.Fatalf("seed %d: %+v became %+v", seed, before, s)
			}
			wantRepeatsIgnored(t, seed, s, heard, now)
		}
	}
}

func wantRepeatsIgnored(t *testing.T, seed uint64, s Source, heard []Request, now time.Duration) {
	t.Helper()
	for _, request := range heard {
		again := s
		again.Hear(request, now+1)
		if request.Last && request.Novelty == Unnumbered && again.State == api.SourceEnded {
			again.State, again.Progress = s.State, s.Progress
		}
		if again != s {
			t.Fatalf("seed %d: a repeat of %+v made %+v of %+v", seed, request, again, s)
		}
	}
}

func TestPauseLastsAsLongAsTheOutageAndObeysALoweredLimit(t *testing.T) {
	var k Timekeeper
	for _, step := range []struct {
		clock, maxPause, uptime, paused time.Duration
		down                            bool
	}{
		{clock: 100, maxPause: 50},
		{clock: 102, maxPause: 50, uptime: 2},
		{clock: 105, maxPause: 50, uptime: 2, paused: 3},
		{clock: 106, maxPause: 50, uptime: 2, paused: 4, down: true},
		{clock: 107, maxPause: 50, uptime: 3, paused: 3},
		{clock: 20, maxPause: 50, uptime: 3, paused: 3},
		{clock: 900, maxPause: 50, uptime: 3, paused: 50},
		{clock: 901, maxPause: 10, uptime: 4, paused: 9},
	} {
		k.Pass(hop.Time(step.clock), step.down, Outages{Gap: 2, MaxPause: step.maxPause})
		if k.Uptime != step.uptime || k.Paused != step.paused {
			t.Fatalf("after %+v: %+v", step, k)
		}
	}
}

func TestSourcesThatGotStuckWithinOneSilenceAreASharedFaultThroughout(t *testing.T) {
	p := Patience{Silence: 5 * time.Minute, MassSilence: time.Hour}
	for idle := p.Silence / 2; idle < time.Hour; idle += 7 * time.Second {
		for apart, want := range map[time.Duration]bool{p.Silence: true, p.Silence + 30*time.Second: false} {
			o := Onsets{}
			for _, earlier := range []time.Duration{0, 0, apart} {
				o.Add(idle+earlier, p)
			}
			if o.SharedFault(10) != want {
				t.Fatalf("after %v, %v apart: %v", idle, apart, o)
			}
		}
	}
}
