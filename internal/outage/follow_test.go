package outage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// pagesAfter reports whether a scene would page after some open windows, by an outage that goes on or by one that is held.
func (s *scene) pagesAfter(windows ...outage.Window) bool {
	next := scene{state: s.state}
	var all []outage.Ranked
	for i, w := range windows {
		var ended []outage.Outage
		w.At = s.now + 1 + hop.Window(i)
		next.state, ended = outage.Step(next.state, &w)
		for _, o := range ended {
			all = append(all, outage.Ranked{Record: outage.Record{Outage: o, Service: "db"}})
		}
	}
	return len(paging(append(all, next.ranked("db")...))) > 0
}

func TestAPageThatHasGoneComesBackOnlyWithFailures(t *testing.T) {
	good, bad := outage.Window{Flows: signal(row("job", 20, 0))}, outage.Window{Flows: signal(row("job", 20, 20))}
	s := new(scene).repeat(30, good).repeat(4, bad)
	if !s.pagesAfter(good) || !s.pagesAfter(good, good, good, good) {
		t.Error("good calls that have not settled took the page")
	}
	if s.repeat(1, good).pagesAfter() {
		t.Fatal("good calls that have settled left the page")
	}
	if s.pagesAfter(good) {
		t.Error("the next window's good calls page")
	}
	if s.flows(14).pagesAfter(good) {
		t.Error("the good calls that end the outage page")
	}
	if !s.pagesAfter(bad) || !s.pagesAfter(bad, good) {
		t.Error("new failures do not page until good calls have settled")
	}
}

func TestABystanderThatBeginsToFailPages(t *testing.T) {
	s := new(scene).flows(60, row("web", 20, 0)).flows(3, row("web", 20, 20)).flows(1, row("cart", 1, 0), row("web", 20, 20))
	s.flows(1, row("cart", 1, 0), row("web", 20, 0)).flows(130, row("cart", 100, 0))
	if !s.flows(2, row("cart", 100, 100)).pagesAfter() {
		t.Errorf("it has %+v", s.ranked("db"))
	}
}

func TestAQuietBystanderNeverEndsAnOutageWhoseProbeIsMissing(t *testing.T) {
	for name, strayAt := range map[string]int{"always served": -1, "an early stray failure": 20, "a late one": 200} {
		scraper := row("scraper", 1, 0)
		s := new(scene).flows(60, scraper, row("web", 20, 0)).flows(1, scraper, row("web", 20, 20)).flows(1, row("web", 20, 20))
		repaired, watch := s.now+501, outage.Watch{Missing: []hop.Window{s.now + 1}}
		for n := range 500 {
			if scraper.Bad = 0; n == strayAt {
				scraper.Bad = 1
			}
			if s.repeat(1, outage.Window{Flows: signal(scraper), Watch: watch}); !s.pagesAfter() {
				t.Errorf("%s: no page after %d windows, and %+v has ended", name, n, s.ended)
				break
			}
		}
		if s.flows(5, scraper, row("web", 20, 0)); s.state.GoesOn() || len(s.ended) != 1 || s.ended[0].Until > repaired {
			t.Errorf("%s: once the victim is served, %+v has ended", name, s.ended)
		}
	}
}

func silentFrom(w hop.Window) outage.Watch {
	return outage.Watch{Missing: []hop.Window{w}, Silent: []hop.Window{w}}
}

func TestACallersMachinesThatWereServedAllAlongEndNoOutageWhoseProbeIsMissing(t *testing.T) {
	for seed := range uint64(20) {
		random, s := rand.New(rand.NewPCG(seed, 6)), new(scene)
		rate, share := 20+200*random.Float64(), 0.3+0.4*random.Float64()
		play := func(n int, calls, share float64, watch outage.Watch) (paged int) {
			for range n {
				paged += len(paging(s.repeat(1, outage.Window{Flows: signal(drawn(random, "web", calls, share)), Watch: watch}).ranked("db")))
			}
			return paged
		}
		play(60, rate, 0.003, outage.Watch{})
		play(12, rate, share, outage.Watch{})
		earlier, missing := *s, silentFrom(s.now+1)
		if paged := play(200, rate*(1-share), 0.003, missing); paged != 200 || s.ranked("db")[0].UnwatchedSince != earlier.now+1 {
			t.Errorf("seed %d: it paged in %d of 200 windows, and has %+v", seed, paged, s.ranked("db"))
		}
		if play(60, rate, 0.003, missing); s.state.GoesOn() {
			t.Errorf("seed %d: all calls are served again, and it goes on", seed)
		}
		*s = earlier
		play(200, rate*(1-share), 0.003, missing)
		play(4, rate*(1-share), 0.003, outage.Watch{})
		if was := earlier.ranked("db")[0]; len(s.ended) != 1 || s.ended[0].Until != earlier.now+1 || s.ended[0].Count != was.Count || s.ended[0].Victims[0].Count != was.Victims[0].Count {
			t.Errorf("seed %d: once the probe is retired, %+v has ended as %+v", seed, was, s.ended)
		}
		// A machine of the service took its probe with it, and the failed calls had been tried again elsewhere.
		if *s = earlier; play(6, rate*(1-share), 0.003, silentFrom(s.now-11)) > 1 {
			t.Errorf("seed %d: a probe that was gone before the failures holds the page", seed)
		}
	}
}

func TestOnlyCallersThatHaveFailedEndAnOutageWhoseProbeIsMissing(t *testing.T) {
	for name, calls := range map[string]func(n int) []outage.Row{
		"a slow scraper":       func(n int) []outage.Row { return []outage.Row{row("scraper", int64(n%6/5), 0)} },
		"a new one":            func(n int) []outage.Row { return []outage.Row{row("other", int64(min(n/30, 1)), 0)} },
		"its first call fails": func(n int) []outage.Row { return []outage.Row{row("scraper", 1, int64(max(1-n, 0)))} },
		"a job beside it":      func(n int) []outage.Row { return []outage.Row{row("job", int64(n%150/149), 0), row("scraper", 1, 0)} },
	} {
		for _, blind := range []bool{false, true} {
			s := new(scene).flows(60, row("scraper", 1, 0), row("web", 20, 0)).flows(2, row("web", 20, 20))
			watch := silentFrom(s.now + 1)
			if blind {
				watch.Silent, watch.Blinded = nil, watch.Silent
			}
			for n := range 500 {
				if s.repeat(1, outage.Window{Flows: signal(calls(n)...), Watch: watch}); !s.pagesAfter() {
					t.Errorf("%s, blind %v: no page after %d windows, and %+v has ended", name, blind, n, s.ended)
					break
				}
			}
			if s.repeat(5, outage.Window{Flows: signal(row("web", 20, 0)), Watch: watch}); s.state.GoesOn() {
				t.Errorf("%s, blind %v: it goes on once the victim is served", name, blind)
			}
		}
	}
}
