package outage_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

func (s *scene) open(n int, w outage.Window) *scene {
	for range n {
		s.now++
		w.At = s.now
		s.state, _ = outage.Step(s.state, &w)
	}
	return s
}

func signal(rows ...outage.Row) outage.Signal { return outage.Signal{Rows: rows} }

func TestAServiceThatDiesLateInAWindowPagesThoughItsCallerBacksOff(t *testing.T) {
	scraper := row("scraper", 10, 0)
	s := new(scene).flows(30, scraper, row("web", 2000, 0)).flows(1, scraper, row("web", 1630, 30)).flows(1, scraper, row("web", 2, 2))
	for range 300 {
		if len(paging(s.ranked("db"))) != 1 {
			t.Fatalf("in window %d it has %+v", s.now, s.ranked("db"))
		}
		s.flows(1, scraper)
	}
}

func TestAVictimThatIsServedSaysNothingOfOneThatWentOnFailing(t *testing.T) {
	s := new(scene).flows(30, row("cart", 100, 0), row("web", 100, 0)).flows(10, row("cart", 100, 100), row("web", 100, 100))
	s.flows(1, row("cart", 100, 100), row("web", 100, 0)).flows(20, row("web", 100, 0))
	if len(s.ended) > 0 || len(paging(s.ranked("db"))) != 1 {
		t.Errorf("%+v has ended, and %+v goes on", s.ended, s.ranked("db"))
	}
}

func TestAnOutageBecomesMildByItsVictimsGoodCalls(t *testing.T) {
	s := new(scene).flows(30, row("web", 1000, 0)).flows(10, row("web", 1000, 1000)).flows(4, row("web", 1000, 20))
	if all := s.ranked("db"); len(all) != 1 || all[0].Recovering || len(paging(all)) > 0 {
		t.Errorf("it has %+v", all)
	}
}

func TestMachinesGoodChecksDoNotMakeAnOutageMild(t *testing.T) {
	checks := row("node:n1", 80, 0)
	if s := new(scene).flows(30, checks, row("web", 2, 0)).flows(30, checks, row("web", 2, 2)); len(paging(s.ranked("db"))) != 1 {
		t.Errorf("it has %+v", s.ranked("db"))
	}
}

func TestAMachinesFailuresPageOnlyIfAMiddleboxHasTakenItsCallsIn(t *testing.T) {
	direct, relayed := row("node:n1", 100, 100), row("node:n1", 100, 100)
	relayed.Via = "ingress"
	for name, c := range map[string]struct {
		w     outage.Window
		pages int
	}{
		"its own errors":            {outage.Window{Errors: signal(direct)}, 0},
		"the ingress refuses it":    {outage.Window{Refusals: signal(relayed)}, 0},
		"errors behind the ingress": {outage.Window{Errors: signal(relayed)}, 1},
	} {
		if all := new(scene).repeat(5, c.w).ranked("db"); len(all) != 1 || len(paging(all)) != c.pages {
			t.Errorf("%s: it has %+v", name, all)
		}
	}
}

func TestOnlyACauseThatPagesTakesAPage(t *testing.T) {
	well := func(caller string) *scene { return new(scene).flows(10, row(caller, 300, 0)) }
	fails := func(caller string, bad int64) outage.Window {
		return outage.Window{Flows: signal(row(caller, 300, bad))}
	}
	for name, c := range map[string]struct {
		db    *scene
		pages string
	}{
		"it may be a redeploy":                   {well("api").open(5, fails("api", 30)), "api"},
		"it has served api, which calls no more": {well("api").repeat(2, fails("api", 300)).repeat(1, fails("api", 0)).open(2, outage.Window{}), "api"},
		"it shows later":                         {well("api").open(4, fails("api", 0)).open(1, fails("api", 300)), "db"},
	} {
		if got := paging(slices.Concat(well("web").open(5, fails("web", 300)).ranked("api"), c.db.ranked("db"))); !slices.Equal(got, []string{c.pages}) {
			t.Errorf("%s: %v page", name, got)
		}
	}
}

func TestParkedCallsCountAsThoseOfAnOpenWindow(t *testing.T) {
	parked := func(caller string, bad int64) outage.Row {
		r := row(caller, 100, bad)
		r.Parked = true
		return r
	}
	for name, c := range map[string]struct {
		row            outage.Row
		outages, pages int
	}{"a ghost": {parked("ghost", 100), 0, 0}, "a redeploy": {parked("web", 15), 1, 0}, "a dead service": {parked("web", 100), 1, 1}} {
		s := new(scene).flows(30, row("web", 100, 0)).open(5, outage.Window{Finality: outage.Settled, Flows: signal(c.row)})
		if all := s.open(5, outage.Window{Finality: outage.Settled}).ranked("db"); len(all) != c.outages || len(paging(all)) != c.pages {
			t.Errorf("%s: it has %+v", name, all)
		}
	}
}

func TestAServiceThatHasLostItsAddressesPagesBeforeThatSettles(t *testing.T) {
	released := row("web", 100, 100)
	released.Released = true
	for noAddress, pages := range map[bool]int{true: 1, false: 0} {
		s := new(scene).flows(10, row("web", 100, 0)).open(3, outage.Window{Flows: signal(released), NoAddress: noAddress})
		if all := s.ranked("db"); len(paging(all)) != pages {
			t.Errorf("with no address %v, it has %+v", noAddress, all)
		}
	}
}

func TestOnlyAProbeThatWentMissingWithARelayExcusesIt(t *testing.T) {
	relay := row("proxy", 100, 0)
	relay.Relay, relay.Behind = true, []outage.Entry{{Path: outage.Path{Caller: "web", Via: "proxy"}, Calls: 100}}
	stopped := relay
	stopped.Count, stopped.Unwatched = outage.Count{}, true
	for since, excuse := range map[hop.Window]outage.Excuse{1: outage.NoExcuse, 200: outage.ProbeStopped} {
		s := new(scene).flows(200, relay).repeat(8, outage.Window{Flows: signal(stopped), Watch: outage.Watch{Missing: []hop.Window{since}}})
		if all := s.ranked("db"); len(all) != 1 || all[0].Excuse != excuse {
			t.Errorf("with a probe missing since %d, it has %+v", since, all)
		}
	}
}

func TestExpectedFailuresStandInForNoOtherVictims(t *testing.T) {
	web, well, failing, burst := row("web", 150, 0), row("cart", 60, 0), row("cart", 60, 60), row("bot", 400, 400)
	start := func() *scene { return new(scene).flows(30, row("bot", 10, 0), well, web) }
	for name, s := range map[string]*scene{
		"it joins after them":      start().flows(2, burst, well, web).flows(2, well, web).flows(1, row("cart", 60, 12), web).flows(20, failing, web),
		"it backs off before them": start().flows(3, failing, web).flows(40, burst, web),
	} {
		if all := s.flows(60, web).ranked("db"); len(paging(all, "bot")) != 1 {
			t.Errorf("%s: it has %+v", name, all)
		}
	}
}

func TestAnEarlierExemptShareDoesNotMakeAMildOutagePage(t *testing.T) {
	bot, cart, web := row("bot", 10, 10), row("cart", 5, 0), row("web", 300, 0)
	for name, c := range map[string]struct {
		rows  []outage.Row
		pages int
	}{
		"few of a large caller's calls fail":      {[]outage.Row{bot, cart, row("web", 300, 9)}, 0},
		"a small caller fails":                    {[]outage.Row{bot, row("cart", 5, 5), web}, 0},
		"it has a large part of those that count": {[]outage.Row{row("bot", 1000, 1000), row("cart", 5, 5), row("web", 20, 0)}, 1},
	} {
		s := new(scene).flows(30, row("bot", 10, 0), cart, web).flows(20, bot, cart, web).flows(40, bot, row("web", 1, 0)).flows(60, bot, cart, web)
		if all := s.flows(60, c.rows...).ranked("db"); len(all) != 2 || len(paging(all, "bot")) != c.pages {
			t.Errorf("%s: it has %+v", name, all)
		}
	}
}

func TestChecksDoNotShortenTheStretchOfAQuietCaller(t *testing.T) {
	checks, bot := row("node:n1", 600, 0), row("bot", 100, 100)
	s := new(scene).flows(30, row("bot", 100, 0), row("web", 3, 0), checks).flows(20, bot, row("web", 3, 0), checks)
	for round := range 20 {
		s.flows(3, bot, row("web", 3, 2), checks).flows(3, bot, row("web", 3, 1), checks).flows(1, bot, row("web", 3, 0), checks)
		if all := s.ranked("db"); round >= 5 && len(paging(all, "bot")) != 1 {
			t.Fatalf("in round %d it has %+v", round, all)
		}
	}
}

func TestChecksFromBeforeAnOutageWasFoundDoNotDelayItsPage(t *testing.T) {
	checks := row("node:n1", 600, 0)
	if all := new(scene).flows(30, checks, row("web", 2, 0)).flows(10, checks, row("web", 2, 2)).ranked("db"); len(paging(all)) != 1 {
		t.Errorf("it has %+v", all)
	}
}

func TestACallerThatBacksOffAtOnceCountsByItsPartOfTheEarlierCalls(t *testing.T) {
	for name, c := range map[string]struct {
		before, tries, failed int64
		pages                 bool
	}{
		"half of the calls":          {500, 2, 2, true},
		"a tenth of them":            {55, 1, 1, true},
		"too few for a page":         {15, 1, 1, false},
		"it calls less, and gets in": {500, 2, 1, false},
	} {
		web := row("web", 500, 0)
		s := new(scene).flows(60, row("cart", c.before, 0), web).flows(1, row("cart", 10, 10), web).flows(4, row("cart", c.tries, c.failed), web)
		for range 300 {
			if all := s.ranked("db"); len(all) != 1 || len(paging(all)) > 0 != c.pages {
				t.Errorf("%s: in window %d it has %+v", name, s.now, all)
				break
			}
			s.flows(1, row("cart", c.tries, c.failed), web)
		}
		if got := s.ranked("db")[0].Victims[0].Latest(); got.Calls > 30*c.tries {
			t.Errorf("%s: its latest calls are given as %+v", name, got)
		}
		if got := s.ranked("db")[0].Latest; got.Bad == 0 || got.Bad*(500+c.tries) != got.Calls*c.failed {
			t.Errorf("%s: the service's are given as %+v", name, got)
		}
		if s.flows(4, row("cart", c.before, 0), web); s.state.GoesOn() {
			t.Errorf("%s: it goes on once cart is served", name)
		}
	}
}

func TestCallersThatBackOffOneAfterAnotherPageBeforeThatSettles(t *testing.T) {
	s := new(scene).flows(30, row("cart", 1600, 0), row("web", 1400, 0))
	s.open(1, outage.Window{Flows: signal(row("cart", 200, 30), row("web", 1400, 0))}).open(1, outage.Window{Flows: signal(row("cart", 2, 2), row("web", 550, 30))})
	if s.open(4, outage.Window{Flows: signal(row("cart", 2, 2), row("web", 2, 2))}); len(paging(s.ranked("db"))) != 1 {
		t.Errorf("it has %+v", s.ranked("db"))
	}
}

func TestACallerThatStopsAsItBeginsToFailPages(t *testing.T) {
	web, burst := row("web", 500, 0), row("cart", 1000, 30)
	for name, c := range map[string]struct {
		s     *scene
		pages bool
	}{
		"beside another":        {new(scene).flows(60, row("cart", 2000, 0), web).flows(1, burst, web).flows(4, web), true},
		"the only one":          {new(scene).flows(60, row("cart", 2000, 0)).flows(1, burst).flows(4), true},
		"it goes on":            {new(scene).flows(60, row("cart", 2000, 0)).flows(1, burst).flows(1).flows(3, row("cart", 2000, 0)), false},
		"during a mild outage":  {new(scene).flows(60, row("cart", 2000, 0), web).flows(10, burst, web).flows(10, web), false},
		"its probe has stopped": {new(scene).flows(60, row("cart", 2000, 0)).flows(1, burst).repeat(10, outage.Window{Watch: outage.Watch{Blind: true}}), false},
	} {
		if all := c.s.ranked("db"); len(paging(all)) > 0 != c.pages {
			t.Errorf("%s: it has %+v", name, all)
		}
	}
}

func TestChecksDoNotDelayThePageOfADecayThatIsDatedEarlier(t *testing.T) {
	for seed := range uint64(60) {
		random, checks := rand.New(rand.NewPCG(seed, 9)), row("node:n1", 200, 0)
		s := new(scene).flows(120, checks, row("web", 10, 0))
		for n := range 38 {
			s.flows(1, checks, drawn(random, "web", 10, 0.2*min(float64(n)/20, 1)))
		}
		if all := s.ranked("db"); len(paging(all)) != 1 {
			t.Errorf("seed %d: it has %+v", seed, all)
		}
	}
}
