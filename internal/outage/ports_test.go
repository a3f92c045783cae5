package outage_test

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/outage"
)

// scraped returns a window in which a caller has calls to port 8080, and a scraper good ones to 9090.
func scraped(caller string, calls, bad int64) outage.Window {
	w := outage.Window{Flows: outage.Signal{Rows: []outage.Row{row("scraper", 10, 0)}}, OpenPorts: []uint16{9090}, Sends: true}
	if calls > 0 {
		own := row(caller, calls, bad)
		own.Port = 8080
		w.Flows.Rows = append(w.Flows.Rows, own)
		slices.SortFunc(w.Flows.Rows, func(a, b outage.Row) int { return a.Compare(b.Path) })
	}
	if bad < calls {
		w.OpenPorts = []uint16{8080, 9090}
	}
	return w
}

func deadPort(caller string, windows int) *scene {
	return new(scene).repeat(30, scraped(caller, 100, 0)).repeat(windows, scraped(caller, 100, 100))
}

func TestGoodCallsToAnotherPortNeitherEndAnOutageNorMakeItMilder(t *testing.T) {
	s := deadPort("web", 2)
	for range 100 {
		if s.repeat(2, scraped("web", 0, 0)).repeat(1, scraped("web", 1, 1)); len(paging(s.ranked("db"))) != 1 {
			t.Fatalf("in window %d, %+v goes on and %+v has ended", s.now, s.state.Ongoing(), s.ended)
		}
	}
	if s.repeat(4, scraped("web", 100, 0)); len(s.ended) != 1 || s.ended[0].Ending != outage.Recovered {
		t.Errorf("once the port answers, %+v has ended", s.ended)
	}
}

func TestAScraperMakesNoServiceOfACascadeSeemCutOff(t *testing.T) {
	all := slices.Concat(deadPort("web", 40).ranked("api"), deadPort("api", 40).ranked("cache"), deadPort("api", 40).ranked("db"))
	if got := paging(all); !slices.Equal(got, []string{"cache", "db"}) {
		t.Errorf("%v page", got)
	}
}

func TestARiseFromAMildOutageIsExplainedByWhatBeganWithIt(t *testing.T) {
	api := new(scene).flows(30, row("web", 1000, 0)).flows(200, row("web", 1000, 30)).flows(3, row("web", 1000, 1000))
	db := new(scene).flows(230, row("api", 100, 0)).flows(3, row("api", 100, 100))
	if got := paging(slices.Concat(api.ranked("api"), db.ranked("db"))); !slices.Equal(got, []string{"db"}) {
		t.Errorf("%v page", got)
	}
}

func TestOpenWindowsPageOnlyIfMostCallsFail(t *testing.T) {
	for bad, pages := range map[int64]int{20: 0, 90: 1} {
		s := new(scene).flows(30, row("web", 100, 0))
		for range 4 {
			s.now++
			s.state, _ = outage.Step(s.state, &outage.Window{At: s.now, Flows: outage.Signal{Rows: []outage.Row{row("web", 100, bad)}}})
		}
		if all := s.ranked("db"); len(all) != 1 || len(paging(all)) != pages {
			t.Errorf("with %d of 100 failed, the outages are %+v", bad, all)
		}
		if s.flows(2, row("web", 100, bad)); len(paging(s.ranked("db"))) != 1 {
			t.Errorf("with %d of 100 failed, it does not page once settled", bad)
		}
	}
}

func TestAPortThatNeverAnsweredPagesOnlyIfTheServicesCallersHaveMovedThere(t *testing.T) {
	for _, c := range []struct {
		caller string
		good   int64
		pages  int
	}{{"web", 0, 1}, {"web", 100, 0}, {"stranger", 0, 0}} {
		moved := row(c.caller, 100, 100)
		moved.Port = 9000
		w := scraped("web", c.good, 0)
		w.Flows.Rows = append(w.Flows.Rows, moved)
		slices.SortStableFunc(w.Flows.Rows, func(a, b outage.Row) int { return a.Compare(b.Path) })
		if all := deadPort("web", 0).repeat(3, w).ranked("db"); len(all) != 1 || len(paging(all)) != c.pages {
			t.Errorf("%+v gives %+v", c, all)
		}
	}
}

func TestAVictimsCountsKeepItsGoodCallsToAnotherPort(t *testing.T) {
	w := scraped("web", 0, 0)
	w.Flows.Rows = append(w.Flows.Rows, row("web", 7, 0))
	got := deadPort("web", 2).repeat(3, w).repeat(1, scraped("web", 5, 5)).repeat(2, w).state.Ongoing()
	if len(got) != 1 || len(got[0].Victims) != 1 || got[0].Victims[0].Count != (outage.Count{Calls: 240, Bad: 205}) {
		t.Errorf("%+v", got)
	}
}

func TestGoodCallsEndNoOutageOfAnotherPortHoweverManyHaveAnswered(t *testing.T) {
	s, all := new(scene), scraped("web", 100, 0)
	for port := range uint16(40) {
		all.OpenPorts = append(all.OpenPorts, 10_000+port)
	}
	elsewhere := scraped("web", 0, 0)
	elsewhere.Flows.Rows = append(elsewhere.Flows.Rows, row("web", 50, 0))
	if s.repeat(30, all).repeat(3, scraped("web", 100, 100)).repeat(20, elsewhere); len(s.ended) > 0 || len(paging(s.ranked("db"))) != 1 {
		t.Errorf("%+v has ended", s.ended)
	}
}

func TestAVictimHasOnlyThePortsAtWhichItNowFailsBeyondChance(t *testing.T) {
	window := func(own int64) outage.Window {
		metrics, api := row("web", 20, 20), row("web", 100, own)
		metrics.Port, api.Port = 9090, 8080
		return outage.Window{Flows: outage.Signal{Rows: []outage.Row{api, metrics}}, OpenPorts: []uint16{8080}}
	}
	s := new(scene).repeat(30, scraped("web", 100, 0))
	for _, c := range []struct {
		windows int
		own     int64
		ports   []uint16
	}{{30, 0, []uint16{9090}}, {1, 4, []uint16{9090}}, {10, 20, []uint16{8080, 9090}}, {40, 0, []uint16{9090}}} {
		if got := s.repeat(c.windows, window(c.own)).state.Ongoing(); len(got) != 1 || !slices.Equal(got[0].Victims[0].Ports, c.ports) {
			t.Fatalf("after %+v it has %+v", c, got)
		}
	}
}

func TestAnOutageAtAPortThatNeverAnsweredEndsOnceItsCallersAreBack(t *testing.T) {
	moved := row("web", 100, 100)
	moved.Port = 9000
	s := deadPort("web", 0).flows(10, moved).repeat(5, scraped("web", 100, 0))
	if len(s.ended) != 1 || s.ended[0].Kind != outage.FailedFlows || s.state.GoesOn() {
		t.Errorf("%+v has ended, and %+v goes on", s.ended, s.state.Ongoing())
	}
}

// History from before 0.6.0 has no ports, so only the job's own past shows that its port has answered.
func TestAPortThatOnlyAJobCallsPagesThoughOlderHistoryLacksIt(t *testing.T) {
	s, failed := new(scene), row("job", 30, 30)
	for range 3 {
		s.flows(12, row("job", 30, 0), row("web", 20, 0)).flows(48, row("web", 20, 0))
	}
	failed.Port = 5432
	s.repeat(3, outage.Window{OpenPorts: []uint16{80}, Flows: signal(row("web", 20, 0))})
	wantPages(t, "its next run fails", s.repeat(4, outage.Window{OpenPorts: []uint16{80}, Flows: signal(failed, row("web", 20, 0))}).ranked("db"), "db")
}

func TestACallerThatNeverGotThroughInHistoryWithNoPortsPagesOnlyAtAPortThatAnswers(t *testing.T) {
	for port, want := range map[uint16][]string{9187: nil, 80: {"db"}} {
		failed := row("scraper", 10, 10)
		s := new(scene).repeat(60, outage.Window{Portless: true, Flows: signal(failed, row("web", 20, 0))})
		wantPages(t, "before the upgrade", s.ranked("db"))
		failed.Port = port
		wantPages(t, "after it", s.repeat(4, outage.Window{OpenPorts: []uint16{80}, Flows: signal(failed, row("web", 20, 0))}).ranked("db"), want...)
	}
	s := new(scene).repeat(60, outage.Window{Portless: true, Flows: signal(row("web", 20, 0))})
	all := s.repeat(4, outage.Window{Portless: true, Flows: signal(row("new", 10, 10), row("web", 20, 20))}).ranked("db")
	if wantPages(t, "a known caller fails too", all, "db"); len(all) != 1 || len(all[0].Victims) != 2 {
		t.Errorf("the outages are %+v", all)
	}
}

func TestAnOutageAtAVirtualIPHasThePortThatItsCallsWereFor(t *testing.T) {
	rejected := row("web", 20, 20)
	rejected.RejectedAt, rejected.RejectedPort = "vip", 5432
	for port, pages := range map[uint16]int{9100: 1, 5432: 0} {
		s := new(scene).flows(60, row("other", 1, 0), row("web", 20, 0)).flows(2, rejected)
		if got := s.ranked("db")[0].Victims[0].Ports; !slices.Equal(got, []uint16{5432}) {
			t.Errorf("its victim has the ports %v", got)
		}
		if s.repeat(30, outage.Window{OpenPorts: []uint16{port}, Flows: signal(row("other", 1, 0))}); len(paging(s.ranked("db"))) != pages {
			t.Errorf("once web has given up, and another caller is served at %d, it has %+v", port, s.ranked("db"))
		}
	}
}

func TestAVictimHasThePortsOfItsRejectedCallsOnlyWhileThoseAreBeyondChance(t *testing.T) {
	retired := row("web", 10, 10)
	retired.Port = 9090
	window := func(rejected int64, port uint16) outage.Window {
		r := row("web", rejected, rejected)
		r.RejectedAt, r.RejectedPort = "vip", port
		return outage.Window{OpenPorts: []uint16{8080}, Flows: signal(row("web", 100-rejected, 0), retired, r)}
	}
	s := new(scene).repeat(30, outage.Window{OpenPorts: []uint16{8080, 9090}, Flows: signal(row("web", 110, 0))})
	for i, c := range []struct {
		windows int
		w       outage.Window
		want    []uint16
	}{
		{30, window(0, 0), []uint16{9090}}, {1, window(1, 80), []uint16{9090}}, {3, window(100, 80), []uint16{80, 9090}},
		{40, window(0, 0), []uint16{9090}}, {3, window(100, 0), []uint16{9090, 65535}},
	} {
		if all := s.repeat(c.windows, c.w).ranked("db"); !slices.Equal(all[0].Victims[0].Ports, c.want) {
			t.Errorf("step %d: it has %+v", i, all)
		}
	}
}

func TestAVictimThatGivesUpKeepsThePortAtWhichItFailed(t *testing.T) {
	own, retired := row("web", 100, 100), row("web", 2, 2)
	own.Port, retired.Port = 8080, 9090
	s := new(scene).repeat(30, outage.Window{OpenPorts: []uint16{8080, 9090}, Flows: signal(row("web", 102, 0))}).flows(12, own, retired).flows(200, retired)
	if got := s.ranked("db")[0].Victims[0].Ports; !slices.Equal(got, []uint16{8080, 9090}) {
		t.Errorf("it has the ports %v", got)
	}
}
