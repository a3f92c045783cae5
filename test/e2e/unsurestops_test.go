package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// In each of these, relays to the service stop and caller0 goes on. Its calls may or may not need the service.
var unsureStops = []struct {
	name   string
	layout layout
	// signed means that the counts are a sign of an outage, even if the service keeps its leases.
	signed bool
	second func(c *episode, at float64, up bool)
}{
	{"a busy caller leaves at once, and all calls had been relayed", byGateway, true, func(c *episode, at float64, up bool) {
		c.relayIf(up, at, 80, "tv", "gw0", "pod0")
		c.relayIf(int(at)%10 == 0, at, 80, "caller0", "gw0")
		c.relayIf(up && int(at)%10 == 0, at, 80, "gw0", "pod0")
	}},
	{"a busy caller leaves at once, and only its calls had been relayed", byGateway, false, func(c *episode, at float64, up bool) {
		c.relayIf(up, at, 80, "tv", "gw0", "pod0")
		c.relayIf(int(at)%10 == 0, at, 80, "caller0", "gw0")
	}},
	{"a pool is not seen again", byGateway, false, func(c *episode, at float64, up bool) {
		c.relay(at, 80, "caller0", "gw0")
		c.relayIf(up && int(at)%200 == 0, at, 80, "gw0", "pod0")
	}},
	{"a proxy goes on with its lookups", byProxy, false, func(c *episode, at float64, up bool) {
		c.relay(at, 80, "caller0", "lb")
		c.relayIf(up, at, 80, "lb", "pod0")
		c.relayIf(int(at)%30 == 0, at, 53, "lb", "search")
		c.relayIf(at == 880, at, 80, "lb", "tv")
		c.relayIf(at == 1360, at, 80, "lb", "vip")
	}},
	{"a proxy fails at a released address, and makes its first lookup", byProxy, false, func(c *episode, at float64, up bool) {
		c.relay(at, 80, "caller0", "lb")
		c.flow(at, 80, "lb", "pod0", !up && c.fault == crash, false)
		c.relayIf(at == 1360, at, 53, "lb", "search")
	}},
	{"a proxy has calls from a gateway with no route", byProxy, false, func(c *episode, at float64, up bool) {
		c.relay(at, 80, "caller0", "lb")
		c.relay(at, 80, "gw1", "lb")
		c.relayIf(up, at, 80, "lb", "pod0")
	}},
}

// In the last of those stories the relay had kept up, and every caller goes on, so no fact explains its stop.
const unexplainedStop = 5

func TestGeneratedStopsThatFlowsCannotDecidePageOnlyIfTheBackendIsGone(t *testing.T) {
	t.Parallel()
	h, n := &incidentHistory{start: hoursAgo(1)}, uint64(len(unsureStops))
	for seed := *incidentSeed; seed < *incidentSeed+uint64(*incidentCount/4); seed++ {
		story, random := unsureStops[seed%n], rand.New(rand.NewPCG(seed, 62))
		c := &episode{
			seed: seed, layout: story.layout, fault: []fault{crash, jobEnded}[seed/n%2], began: 900 + random.IntN(400), ended: historyEnd,
			callers: 1, period: 2, history: h, addresses: map[string]netip.Addr{},
		}
		c.lease()
		for at := 500.0; at < historyEnd; at += c.period {
			story.second(c, at, !c.down(at))
		}
		c.layout = layout(fmt.Sprint(c.layout, ", where ", story.name))
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(_ int, v *verdicts) {
		if pages := v.pages(v.name("app"), historyEnd); pages != (v.fault == crash || v.seed%n == unexplainedStop) {
			v.breach(map[bool]string{false: "missed page", true: "needless page"}[pages], "for app")
		}
		for _, question := range [][]string{{"edges", "callee", v.name("app")}, {"edges", "caller", v.caller(0)}, {"blast", "service", v.name("app")}} {
			a := lastMinutes[api.Coverage](v, question[0], historyEnd, question[1:]...)
			if (v.fault == crash || unsureStops[v.seed%n].signed) && !warnsOfRelays(a) && len(v.outagesAt(v.name("app"), historyEnd)) == 0 {
				v.breach("hidden outage", "%v has %v", question, a.Warnings)
			}
		}
	})
}

func TestOneCallToANewServiceAsABackendDiesTakesNoWarningAway(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	for i, reported := range []float64{985, 995, 1002, 1015} {
		c := &episode{seed: uint64(i), layout: byProxy, fault: crash, began: 1000, ended: historyEnd, callers: 1, history: h, addresses: map[string]netip.Addr{}}
		c.lease()
		for at := 500.0; at < historyEnd; at++ {
			c.relay(at, 80, "caller0", "lb")
			c.relayIf(!c.down(at), at, 80, "lb", "pod0")
			c.relayIf(int(at)%30 == 0, at, 53, "lb", "search")
			c.relayIf(at == reported, at, 443, "lb", "tv")
		}
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(_ int, v *verdicts) {
		if a := lastMinutes[api.Coverage](v, "edges", settledEnd, "callee", v.name("app")); !warnsOfRelays(a) {
			v.breach("false all-clear", "%v", a.Warnings)
		}
	})
}

func TestAServiceThatIsLeasedAsARangeOrAFrontIsNotTakenForGone(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	for i, lease := range []api.Event{{Prefix: netip.MustParsePrefix("203.0.113.0/24")}, {Address: netip.MustParseAddr("198.51.100.7"), Role: api.RoleFront}} {
		c := &episode{seed: uint64(i), layout: byProxy, callers: 1, history: h, addresses: map[string]netip.Addr{}}
		c.lease()
		lease.Kind, lease.Time, lease.Workload, lease.Service = api.Acquire, h.at(-60), c.name("db"), c.name("db")
		h.events, c.addresses["db"] = append(h.events, lease), netip.MustParseAddr([]string{"203.0.113.7", "198.51.100.7"}[i])
		for at := 500.0; at < historyEnd; at++ {
			c.relayIf(at < 940, at, 80, "caller0", "lb")
			c.relayIf(at < 900, at, 80, "lb", "db")
			c.relayIf(int(at)%30 == 0, at, 9100, "tv", "lb")
		}
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(_ int, v *verdicts) {
		if v.pages(v.name("db"), settledEnd) {
			v.breach("needless page", "%+v", v.outagesAt(v.name("db"), settledEnd))
		}
	})
}

func warnsOfRelays(a api.Coverage) bool {
	return slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnNotRelayed })
}

func TestHealthyPoolsPageNobodyBehindAFrontWithNoAddressOrAfterAMove(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	c := &episode{layout: byProxy, fault: crash, began: 1000, callers: 2, history: h, addresses: map[string]netip.Addr{}}
	c.lease()
	c.route("gw0", 80, "headless")
	c.route("headless", 80, "search")
	c.route("headless", 81, "tv")
	for at := 0.0; at < historyEnd; at += 2 {
		c.relay(at, 80, "caller0", "gw0")
		c.relayIf(int(at)%400 == 0, at, 80, "gw0", "search")
		c.relay(at, 80, "caller1", "lb")
		c.relayIf(at < 1000, at, 80, "lb", "pod0")
		c.relayIf(at >= 900 && int(at)%300 == 0, at, 80, "lb", "search")
	}
	v := &verdicts{cluster: h.play(t), episode: c}
	for _, service := range []string{"search", "app", "gw0", "lb"} {
		if v.pages(c.name(service), settledEnd) {
			t.Errorf("%s pages: %+v", service, v.outagesAt(c.name(service), settledEnd))
		}
	}
}

func TestARadiusWhoseCallersAreOnlyPossibleIsNoAllClear(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	c := &episode{layout: byProxy, callers: 1, history: h, addresses: map[string]netip.Addr{}}
	c.lease()
	c.route("lb", 80, "app")
	c.relay(settledEnd-100, 81, "caller0", "lb", "pod0")
	v := &verdicts{cluster: h.play(t), episode: c}
	if w := lastMinutes[api.Coverage](v, "blast", settledEnd, "service", c.name("app")).Warnings; len(w) != 1 || w[0].Code != api.WarnTargetUnknown {
		t.Errorf("the warnings are %v", w)
	}
}
