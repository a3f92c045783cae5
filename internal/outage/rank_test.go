package outage_test

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// diesAt returns a scene of so many windows, in which all of a caller's calls fail after some.
func diesAt(caller string, after, windows int) *scene {
	return new(scene).flows(after, row(caller, 100, 0)).flows(windows-after, row(caller, 100, 100))
}

func wantPages(t *testing.T, name string, all []outage.Ranked, want ...string) {
	t.Helper()
	if got := paging(all); !slices.Equal(got, want) {
		t.Errorf("%s: %v page, want %v", name, got, want)
	}
}

func TestACauseWhoseLevelShiftsGoesOnExplainingItsVictims(t *testing.T) {
	for name, mildFor := range map[string]int{"it gets worse soon": 18, "it goes on as another outage": 100} {
		db := new(scene).flows(30, row("api", 100, 0)).flows(mildFor, row("api", 100, 10)).flows(20, row("api", 100, 100))
		wantPages(t, name, append(db.ranked("db"), diesAt("web", 31, int(db.now)).ranked("api")...), "db")
	}
}

func TestAnOutageExplainsNoneOfItsVictimsNamesakeInAnotherRegion(t *testing.T) {
	for region, want := range map[string][]string{"west": {"recs"}, "east": {"recs", "cart"}} {
		recs, cart := down("cart").ranked("recs"), down("web").ranked("cart")
		recs[0].Region, recs[0].Victims[0].Region, cart[0].Region = "west", "west", region
		wantPages(t, region, append(recs, cart...), want...)
	}
}

func TestFailuresThatStoppedBeforeAnOutageTakeNoPageFromIt(t *testing.T) {
	relay := func(bad int64) outage.Row {
		r := row("gateway", 100, bad)
		r.Relay, r.Behind = true, []outage.Entry{{Path: outage.Path{Caller: "web", Via: "gateway"}, Calls: 100}}
		return r
	}
	for name, db := range map[string]*scene{"direct": down("web"), "relayed": new(scene).flows(10, relay(0)).flows(10, relay(100))} {
		db.flows(50)
		wantPages(t, name+", with them", append(db.ranked("db"), diesAt("browser", 12, 70).ranked("web")...), "db")
		wantPages(t, name+", after them", append(db.ranked("db"), diesAt("browser", 60, 70).ranked("web")...), "db", "web")
	}
}

func TestADeadBackendExplainsOnlyAProxysRefusalsOfItsOwnCalls(t *testing.T) {
	refusals := func(service string) []outage.Ranked {
		served, refused := row("web", 100, 0), row("web", 100, 100)
		served.Via, refused.Via, refused.RejectedAt = "box", "box", "box"
		return new(scene).repeat(10, outage.Window{Refusals: signal(served)}).repeat(10, outage.Window{Refusals: signal(refused)}).ranked(service)
	}
	for name, c := range map[string]struct {
		role    hop.Role
		refused string
		want    []string
	}{
		"a gateway":                     {hop.Gateway, "newsletter", []string{"newsletter", "box"}},
		"a proxy that refuses others":   {hop.Proxy, "checkout", []string{"newsletter", "box"}},
		"a proxy that refuses only its": {hop.Proxy, "newsletter", []string{"newsletter"}},
	} {
		backend, box := down("box").ranked("newsletter"), down("web").ranked("box")
		backend[0].Victims[0].Relay, box[0].Role = true, c.role
		wantPages(t, name, slices.Concat(backend, box, refusals(c.refused)), c.want...)
	}
}

func TestACauseThatGetsMilderGoesOnExplainingAnOutageThatHasEnded(t *testing.T) {
	db := new(scene).flows(10, row("cart", 1000, 0)).flows(20, row("cart", 1000, 600)).flows(2000, row("cart", 1000, 30))
	cart := diesAt("web", 11, 14).flows(5, row("web", 100, 0))
	all := append(db.ranked("db"), outage.Ranked{Record: outage.Record{Service: "cart", Outage: cart.ended[0]}})
	if wantPages(t, "a mild one", all); len(all) != 2 || all[1].Root {
		t.Errorf("it has %+v", all)
	}
}

func TestACauseThatWasMildAsAnOutageBeganTakesNoPageFromItLater(t *testing.T) {
	for _, mildFor := range []int{40, 130} {
		cache := new(scene).flows(30, row("api", 1000, 0)).flows(mildFor, row("api", 1000, 40)).flows(20, row("api", 1000, 1000))
		wantPages(t, "it dies", append(cache.ranked("cache"), diesAt("web", 42, int(cache.now)).ranked("api")...), "cache", "api")
	}
}

func TestTwoDeadBackendsExplainAProxysRefusalsOfTheirCalls(t *testing.T) {
	served, refused := row("web", 100, 0), row("web", 100, 100)
	served.Via, refused.Via, refused.RejectedAt = "box", "box", "box"
	all := down("web").ranked("box")
	all[0].Role = hop.Proxy
	for _, service := range []string{"cart", "search"} {
		backend := down("box").ranked(service)
		backend[0].Victims[0].Relay = true
		all = slices.Concat(all, backend, new(scene).repeat(10, outage.Window{Refusals: signal(served)}).repeat(10, outage.Window{Refusals: signal(refused)}).ranked(service))
	}
	wantPages(t, "two backends", all, "cart", "search")
}

func TestAServiceThatForwardsToAnotherRegionIsExplainedThroughThat(t *testing.T) {
	west, east, db := down("web").ranked("api"), down("api").ranked("api"), down("api").ranked("db")
	west[0].Region, east[0].Victims[0].Region, east[0].Region, db[0].Victims[0].Region, db[0].Region = "west", "west", "east", "east", "east"
	wantPages(t, "its database dies", slices.Concat(west, east, db), "db")
	wantPages(t, "it dies there", slices.Concat(west, east), "api")
}
