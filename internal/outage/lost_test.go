package outage_test

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

func atPort(port uint16, r outage.Row) outage.Row {
	r.Port = port
	return r
}

func answering(ports []uint16, rows ...outage.Row) outage.Window {
	return outage.Window{OpenPorts: ports, Flows: signal(rows...)}
}

var mainPort, metricsPort, bothPorts = []uint16{8080}, []uint16{9090}, []uint16{8080, 9090}

// wantPageThroughout plays so many windows, and wants a page after each.
func (s *scene) wantPageThroughout(t *testing.T, name string, windows int, next func(n int) outage.Window) {
	t.Helper()
	for n := range windows {
		if len(paging(s.repeat(1, next(n)).ranked("db"))) == 0 {
			t.Fatalf("%s: no page after %d windows, and %+v has ended", name, n, s.ended)
		}
	}
}

func rejected(calls int64) outage.Row {
	r := row("web", calls, calls)
	r.RejectedAt, r.RejectedPort = "svc-db", 8080
	return r
}

func TestAVictimThatIsServedAtOnePortEndsNoOutageAtAnother(t *testing.T) {
	for name, failing := range map[string]func(int64) outage.Row{"direct": func(n int64) outage.Row { return atPort(8080, row("web", n, n)) }, "rejected": rejected} {
		dead := answering(nil, atPort(9090, row("scraper", 10, 10)), failing(100))
		dead.Unready = name == "rejected"
		s := new(scene).repeat(60, answering(bothPorts, row("scraper", 10, 0), row("web", 100, 0))).repeat(6, dead)
		s.wantPageThroughout(t, name, 100, func(n int) outage.Window {
			w := answering(metricsPort, row("scraper", 10, 0), failing(int64(n%6/5)))
			w.Unready = dead.Unready
			return w
		})
		if s.repeat(5, answering(bothPorts, row("scraper", 10, 0), row("web", 100, 0))); s.state.GoesOn() {
			t.Errorf("%s: it goes on once all are served", name)
		}
	}
}

func TestARejectedVictimsGoodCallsAtAnotherPortEndNoOutageOfAnUnreadyService(t *testing.T) {
	dead, idle := answering(metricsPort, row("web", 2, 0), rejected(100)), answering(metricsPort, row("web", 2, 0))
	dead.Unready, idle.Unready = true, true
	s := new(scene).repeat(60, answering(bothPorts, row("web", 102, 0))).repeat(12, dead)
	s.wantPageThroughout(t, "its breaker is open", 100, func(int) outage.Window { return idle })
	if s.repeat(5, answering(bothPorts, row("web", 102, 0))); s.state.GoesOn() {
		t.Error("it goes on once the service is ready")
	}
}

func TestAVictimThatGivesUpKeepsAPortThatAnswersOthersForAnHour(t *testing.T) {
	other, retired := row("other", 20, 0), atPort(9090, row("web", 2, 2))
	s := new(scene).repeat(30, answering(bothPorts, other, row("web", 102, 0))).repeat(12, answering(mainPort, other, atPort(8080, row("web", 100, 100)), retired))
	for _, want := range [][]uint16{bothPorts, metricsPort} {
		if got := s.repeat(300, answering(mainPort, other, retired)).ranked("db")[0].Victims[0].Ports; !slices.Equal(got, want) {
			t.Errorf("after window %d it has the ports %v, want %v", s.now, got, want)
		}
	}
}

func TestAVictimsOtherMachineEndsNoOutageWhileItsProbeIsBlindOrThenDead(t *testing.T) {
	s := new(scene).flows(60, row("web", 150, 0)).flows(18, row("web", 150, 100))
	blind := outage.Watch{Missing: []hop.Window{s.now + 1}, Blinded: []hop.Window{s.now + 1}}
	s.wantPageThroughout(t, "blind", 60, func(int) outage.Window { return outage.Window{Flows: signal(row("web", 50, 0)), Watch: blind} })
	dead := silentFrom(s.now + 1)
	s.wantPageThroughout(t, "dead", 60, func(int) outage.Window { return outage.Window{Flows: signal(row("web", 50, 0)), Watch: dead} })
	if s.flows(5, row("web", 150, 0)); s.state.GoesOn() {
		t.Error("it goes on once both machines are seen to be served")
	}
}

func TestAServiceThatAnswersOthersTakesNoPageFromAVictimThatHasStoppedTrying(t *testing.T) {
	for name, c := range map[string]struct {
		later outage.Window
		want  []string
	}{
		"it answers":              {answering(mainPort, row("other", 100, 0)), []string{"db", "api"}},
		"only its exporter does":  {answering(metricsPort, row("other", 100, 0)), []string{"db"}},
		"its victim keeps trying": {answering(mainPort, atPort(8080, row("api", 1, 1)), row("other", 100, 0)), []string{"db"}},
	} {
		db := new(scene).repeat(30, answering(bothPorts, row("api", 100, 0), row("other", 100, 0)))
		db.repeat(3, answering(c.later.OpenPorts, atPort(8080, row("api", 100, 100)), row("other", 100, 0))).repeat(10, c.later)
		wantPages(t, name, append(db.ranked("db"), diesAt("web", 32, int(db.now)).ranked("api")...), c.want...)
	}
}

func TestACauseThatOnlyWarnedTakesNoPageThatHasBeenSent(t *testing.T) {
	for name, cache := range map[string]*scene{
		"its victim's share was grave": new(scene).flows(30, row("api", 100, 0), row("shop", 800, 0)).flows(130, row("api", 100, 10), row("shop", 800, 0)).flows(30, row("api", 100, 100), row("shop", 800, 800)),
		"it rises a little":            new(scene).flows(30, row("api", 100, 0)).flows(130, row("api", 100, 3)).flows(30, row("api", 100, 12)),
	} {
		wantPages(t, name, append(cache.ranked("cache"), diesAt("web", 42, int(cache.now)).ranked("api")...), "cache", "api")
	}
}

func TestABackendsLaterUnreadinessTakesNoPageFromADeadProxy(t *testing.T) {
	served, refused := row("web", 100, 0), row("web", 100, 100)
	served.Via, refused.Via, refused.RejectedAt = "box", "box", "box"
	ready, unready := outage.Window{Refusals: signal(refused)}, outage.Window{Refusals: signal(refused), Unready: true}
	all := func(db *scene) []outage.Ranked {
		box := diesAt("web", 10, int(db.now)).ranked("box")
		box[0].Role = hop.Proxy
		return append(box, db.ranked("db")...)
	}
	well := func() *scene { return new(scene).repeat(10, outage.Window{Refusals: signal(served)}) }
	db := well().repeat(30, ready)
	wantPages(t, "the proxy dies", all(db), "box")
	wantPages(t, "the backend is unready too", all(db.repeat(3, unready)), "box", "db")
	wantPages(t, "a window has no calls", all(db.repeat(1, outage.Window{})), "box", "db")
	wantPages(t, "it is ready again", all(db.repeat(1, ready)), "box")
	db = well()
	for range 10 {
		db.repeat(2, ready).repeat(6, unready)
	}
	wantPages(t, "the backend is in a crash loop", all(db), "db")
	db = well().repeat(30, unready)
	wantPages(t, "the backend goes first", all(db), "db")
	wantPages(t, "the proxy refuses it long after its return", all(db.repeat(8, ready)), "box")
}

func TestALogOfAnotherPortEndsNoOutageOfAPortThatAGatewayHasEjected(t *testing.T) {
	window := func(attempts, bad int64) outage.Window {
		relay, logged := atPort(5432, row("gateway", attempts, bad)), row("web", 20, 0)
		relay.Relay, relay.RelayPort, logged.Via = true, 5432, "gateway"
		relay.Behind = []outage.Entry{{Path: outage.Path{Caller: "other", Via: "gateway"}, Calls: 30}}
		w := outage.Window{Flows: signal(relay), Errors: signal(logged)}
		if bad < attempts {
			w.OpenPorts = []uint16{5432}
		}
		return w
	}
	s := new(scene).repeat(30, window(30, 0)).repeat(6, window(30, 30))
	s.wantPageThroughout(t, "ejected", 60, func(int) outage.Window { return window(0, 0) })
}

func TestALogSparesNoPortWhoseEveryCallGetsAFailedAttempt(t *testing.T) {
	window := func(attempts, bad int64) outage.Window {
		relay, logged := atPort(5432, row("gateway", attempts, bad)), row("web", 200, 0)
		relay.Relay, relay.RelayPort, logged.Via = true, 5432, "gateway"
		relay.Behind = []outage.Entry{{Path: logged.Path, Calls: 30}}
		w := outage.Window{Flows: signal(relay), Errors: signal(logged)}
		if bad < attempts {
			w.OpenPorts = []uint16{5432}
		}
		return w
	}
	well := func() *scene { return new(scene).repeat(30, window(30, 0)) }
	s := well().repeat(2, window(30, 30))
	s.wantPageThroughout(t, "dead", 30, func(int) outage.Window { return window(30, 30) })
	s.wantPageThroughout(t, "ejected", 30, func(int) outage.Window { return window(0, 0) })
	wantPages(t, "a copy is down, and calls are tried again", well().repeat(30, window(45, 15)).ranked("db"))
	wantPages(t, "a copy is down, and the others are pooled", well().repeat(30, window(3, 3)).ranked("db"))
}

func TestAServiceThatDiesLongAfterACauseHasHurtItPages(t *testing.T) {
	db := new(scene).flows(30, row("api", 50, 0)).flows(160, row("api", 50, 15))
	hurt := func() *scene { return new(scene).flows(30, row("web", 50, 0)) }
	dead := hurt().flows(150, row("web", 50, 15)).flows(10, row("web", 50, 50))
	wantPages(t, "it dies", append(db.ranked("db"), dead.ranked("api")...), "db", "api")
	breaks := hurt()
	for range 8 {
		breaks.flows(12, row("web", 50, 15)).flows(8, row("web", 50, 50))
	}
	wantPages(t, "its breaker opens and closes", append(db.ranked("db"), breaks.ranked("api")...), "db")
	db = new(scene).flows(30, row("api", 50, 0)).flows(150, row("api", 50, 15)).flows(10, row("api", 50, 50))
	wantPages(t, "its cause dies", append(db.ranked("db"), dead.ranked("api")...), "db")
}

func TestALesserVictimAtAnotherPortKeepsAPageOnlyWhileItTries(t *testing.T) {
	failing := func() *scene {
		s := new(scene).repeat(30, answering(bothPorts, row("job", 10, 0), row("web", 50, 0)))
		return s.repeat(10, answering(nil, atPort(9090, row("job", 10, 10)), atPort(8080, row("web", 50, 50))))
	}
	wantPages(t, "it has ended", failing().repeat(10, answering(nil, atPort(8080, row("web", 50, 50)))).repeat(4, answering(mainPort, row("web", 50, 0))).ranked("db"))
	failing().wantPageThroughout(t, "it has backed off", 60, func(n int) outage.Window {
		tries := int64(n % 3 / 2)
		return answering(mainPort, atPort(9090, row("job", tries, tries)), row("web", 50, 0))
	})
}

func TestACauseWhoseExporterIsBackExplainsAVictimBetweenItsTries(t *testing.T) {
	db := new(scene).repeat(30, answering(bothPorts, row("api", 50, 0), row("scraper", 10, 0)))
	db.repeat(6, answering(nil, atPort(8080, row("api", 50, 50)), atPort(9090, row("scraper", 10, 10)))).repeat(11, answering(metricsPort, row("scraper", 10, 0)))
	wantPages(t, "its breaker is open", append(db.ranked("db"), diesAt("web", 31, int(db.now)).ranked("api")...), "db")
}

func TestAnOutageIsNoWorseForALessHurtCallersEnd(t *testing.T) {
	api := new(scene).flows(30, row("job", 40, 0), row("web", 40, 0)).flows(120, row("job", 40, 12), row("web", 40, 40)).flows(30, row("web", 40, 40))
	wantPages(t, "the job ends", append(diesAt("api", 30, int(api.now)).ranked("db"), api.ranked("api")...), "db")
}

func TestAQuietCauseThatIsSlowToShowItsShareExplainsItsVictim(t *testing.T) {
	db := new(scene).flows(200, row("api", 20, 0))
	for range 45 {
		db.flows(1, row("api", 20, 1)).flows(1, row("api", 20, 2))
	}
	wantPages(t, "it fails 7.5%", append(db.ranked("db"), diesAt("web", 200, int(db.now)).ranked("api")...), "db")
}
