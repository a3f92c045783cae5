package e2e

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// Each of these stories has nearly the flows of another with the opposite truth.
var lookalikes = []struct {
	name   string
	layout layout
	pages  bool
	second func(c *episode, at float64, every func(int) bool)
}{
	{"a job ends behind a proxy whose lookups were as many as its scrapes", byProxy, false, func(c *episode, at float64, every func(int) bool) {
		c.relayIf(at < 900, at, 80, "caller0", "lb", "pod0")
		c.relayIf(at < 900 && every(30), at, 53, "lb", "search")
		c.relayIf(every(30), at, 9100, "tv", "lb")
	}},
	{"a job's last calls need no relay, and health checks go on", byGateway, false, func(c *episode, at float64, every func(int) bool) {
		c.relayIf(at < 940, at, 80, "caller0", "gw0")
		c.relayIf(at < 900, at, 80, "gw0", "pod0")
		c.relayIf(every(20), at, 80, "tv", "gw0")
	}},
	{"a proxy fails over to a pool, and goes on checking the old address", byProxy, false, func(c *episode, at float64, _ func(int) bool) {
		c.relay(at, 80, "caller0", "lb")
		c.flow(at, 80, "lb", map[bool]string{false: "pod0", true: "moved"}[at >= 400], at >= 400, false)
		c.relayIf(at >= 400 && int(at-400)%800 < 10, at, 80, "lb", "search")
	}},
	{"a gateway's probe ends while its caller pauses", byGateway, false, func(c *episode, at float64, _ func(int) bool) {
		if c.relayIf(at < probeEnd-90 || at >= probeEnd+90, at, 80, "caller0", "gw0"); at < probeEnd-90 {
			c.history.stopped = append(c.history.stopped, c.record(at, 80, "gw0", "pod0", false))
		}
	}},
	{"a proxy refuses some calls, and then its backend dies", byProxy, true, func(c *episode, at float64, every func(int) bool) {
		refused := at >= 1000 || at >= 880 && every(5)
		c.flow(at, 80, "caller0", "lb", refused, false)
		if c.relayIf(!refused, at, 80, "lb", "pod0"); at == 900 {
			c.flow(at, 53, "lb", "search", true, false)
		}
	}},
	{"a proxy's quieter backend dies after its busy one", byProxy, true, func(c *episode, at float64, every func(int) bool) {
		c.flow(at, 81, "tv", "lb", at >= 700, false)
		if c.relayIf(at < 700, at, 81, "lb", "search"); every(5) {
			c.flow(at, 80, "caller0", "lb", at >= 1000, false)
			c.relayIf(at < 1000, at, 80, "lb", "pod0")
		}
	}},
}

func (c *episode) relayIf(due bool, at float64, port uint16, stops ...string) {
	if due {
		c.relay(at, port, stops...)
	}
}

// pagesOrItsProxyDoes reports whether a service pages, or has a critical outage that the proxy which pages explains.
func (v *verdicts) pagesOrItsProxyDoes(service string, at float64) bool {
	return slices.ContainsFunc(v.outagesAt(service, at), func(o api.Outage) bool {
		return o.Severity == api.Critical && (o.Root || slices.Contains(o.CausedBy, v.name("lb")) && v.pages(v.name("lb"), at))
	})
}

func TestStoriesThatLookAlikePageOnlyIfTheServiceIsDown(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	for i, story := range lookalikes {
		c := &episode{seed: uint64(i), layout: story.layout, callers: 1, history: h, addresses: map[string]netip.Addr{}}
		c.lease()
		for second := range historyEnd {
			story.second(c, float64(second), func(period int) bool { return second%period == 0 })
		}
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(i int, v *verdicts) {
		if story := lookalikes[i]; v.pagesOrItsProxyDoes(v.name("app"), settledEnd) != story.pages {
			t.Errorf("%s: that it pages is not %v", story.name, story.pages)
		}
	})
}

func TestNeitherAnOutageNorAFrontChangesHowSureACallerOfAnUnroutedPortIs(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	for i, next := range []string{"app", "vip"} {
		c := &episode{seed: uint64(i), layout: byProxy, callers: 2, history: h, addresses: map[string]netip.Addr{}}
		c.lease()
		c.route("lb", 80, next)
		c.route("vip", 80, "app")
		for at := 1200.0; at < historyEnd; at++ {
			c.relay(at, 80, "caller0", "lb")
			c.relay(at, 81, "caller1", "lb")
			for i, dead := 0, at >= settledEnd-100; i < 2 || dead && i < 4; i++ {
				c.flow(at, 80, "lb", "pod0", dead, false)
			}
		}
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(_ int, v *verdicts) {
		for end, trouble := range map[float64]api.Trouble{settledEnd - 100: "", settledEnd: api.CallHit} {
			a := lastMinutes[api.BlastAnswer](v, "blast", end, "service", v.name("app"))
			if !slices.ContainsFunc(a.Doubtful, func(d api.Dependent) bool {
				return d.Service == v.caller(1) && d.Certainty == api.Possible
			}) || !slices.ContainsFunc(slices.Concat(a.Confirmed, a.Doubtful), func(d api.Dependent) bool {
				return d.Service == v.caller(0) && d.Trouble == trouble
			}) {
				v.breach("wrong radius", "at %v it confirms %+v, and doubts %+v", end, a.Confirmed, a.Doubtful)
			}
		}
	})
}

func TestAServiceBehindAFrontIsAPossibleCalleeOfItsCaller(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	c := &episode{layout: byGatewayVirtualIP, callers: 1, history: h, addresses: map[string]netip.Addr{}}
	c.lease()
	c.relay(1200, 80, "caller0", "gw0", "pod0")
	page := run(t, "callees", c.caller(0), "--to", h.play(t).Addr(0), "--from", stamp(h.at(1200)), "--to-time", stamp(h.at(settledEnd)))
	if _, rest, _ := strings.Cut(page, "Possible callees (1)"); !strings.Contains(rest, c.name("app")) || strings.Contains(page, "Possible callers") {
		t.Error(page)
	}
}
