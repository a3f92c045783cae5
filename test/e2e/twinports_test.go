package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// A twinPorts is an episode in which caller0 and caller1 each have a port along a way. Only the first has the fault, and names of services alone may not tell them apart.
type twinPorts struct {
	*episode
	ways    [2][]string
	culprit string
	retry   int
	// canary means that the virtual IP's first port has a second backend, which gets no calls.
	canary bool
}

var twinWays = [][2][]string{
	{{"gw0", "gw1", "app"}, {"gw0", "gw1", "app"}},
	{{"gw0", "gw1", "app"}, {"gw0", "gw2", "app"}},
	{{"gw0", "gw1", "app"}, {"gw0", "app"}},
	{{"gw0", "gw1", "gw2", "app"}, {"gw0", "gw1", "gw2", "app"}},
	{{"gw0", "vip", "gw1", "app"}, {"gw0", "vip", "gw1", "app"}},
	{{"lb", "vip", "app"}, {"lb", "vip", "search"}},
	{{"lb", "vip", "gw1", "app"}, {"lb", "vip", "gw1", "search"}},
	{{"gw0", "lb", "app"}, {"gw0", "lb", "search"}},
	{{"gw0", "vip", "lb", "app"}, {"gw0", "vip", "lb", "search"}},
	{{"gw0", "vip", "app"}, {"gw0", "vip", "search"}},
	{{"gw0", "gw1", "vip", "app"}, {"gw0", "gw1", "vip", "search"}},
}

func TestGeneratedOutagesOfOnePortAreBehindTheSameMiddleboxInEveryView(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	var all []twinPorts
	for i := range uint64(*incidentCount * len(twinWays) / 20) {
		all = append(all, h.addTwins(*incidentSeed+i))
	}
	h.judge(t, func(i int, v *verdicts) { all[i].check(v) })
}

func withoutVirtualIPs(stops []string) []string {
	return slices.DeleteFunc(slices.Clone(stops), func(s string) bool { return s == "vip" })
}

func (h *incidentHistory) addTwins(seed uint64) twinPorts {
	random, n := rand.New(rand.NewPCG(seed, 60)), uint64(len(twinWays))
	c := twinPorts{ways: twinWays[seed%n], retry: oneOf(random, 0, 300), canary: seed/n%2 == 1 && slices.Index(twinWays[seed%n][0], "vip") == len(twinWays[seed%n][0])-2}
	c.episode = &episode{
		seed: seed, fault: []fault{givenUp, givenUp, jobEnded, oneOf(random, jobEnded, noFault)}[seed/n%4], gap: noGap, began: 900 + random.IntN(600), ended: historyEnd,
		callers: 2, period: oneOf(random, 3.0, 6), history: h, addresses: map[string]netip.Addr{},
	}
	boxes := withoutVirtualIPs(c.ways[0][:len(c.ways[0])-1])
	if slices.Equal(c.ways[0], c.ways[1]) { // Hops into a plain service have no port.
		boxes = boxes[:len(boxes)-1]
	}
	if c.culprit = boxes[(seed/n+seed%n)%uint64(len(boxes))]; c.fault == noFault {
		c.gap = oneOf(random, lateBatch, onlyWitness)
	}
	c.layout = layout(fmt.Sprintf("by %v, of which %s is picked, with retries after %d s; canary %v", c.ways, c.culprit, c.retry, c.canary))
	h.incidents = append(h.incidents, c.episode)
	c.lease()
	c.acquire("gw2", "gw2", api.RoleGateway)
	for _, name := range []string{"app", "canary", "mail", "checker"} {
		c.acquire(name, name, "")
	}
	if c.canary {
		c.route("vip", 80, "canary")
	}
	third := append(slices.Clone(c.ways[0][:len(c.ways[0])-1]), "mail")
	for i, way := range [][]string{c.ways[0], c.ways[1], third} {
		for n := 1; n < len(way); n++ {
			c.route(way[n-1], uint16(80+i), way[n])
		}
	}
	for at := 480.0; at < historyEnd; at += c.period {
		c.callFirst(at)
		c.relay(at, 81, append([]string{"caller1"}, withoutVirtualIPs(c.ways[1])...)...)
		c.relayIf(int(at)%12 == 0, at, 82, append([]string{"tv"}, withoutVirtualIPs(third)...)...)
		c.relayIf(c.fault == jobEnded && int(at)%30 == 0, at, 80, "checker", c.ways[0][0])
	}
	return c
}

func (c twinPorts) callFirst(at float64) {
	way := append([]string{"caller0"}, withoutVirtualIPs(c.ways[0])...)
	for n := 1; n < len(way) && (!c.down(at) || c.fault != jobEnded); n++ {
		stopped := c.down(at) && way[n-1] == c.culprit
		if !stopped || c.retry > 0 && int(at)%c.retry == 0 {
			c.flow(at, 80, way[n-1], way[n], stopped, way[n-1] == c.culprit)
		}
		if stopped {
			return
		}
	}
}

func (c twinPorts) check(v *verdicts) {
	var due []string
	if c.fault == givenUp {
		due = []string{fmt.Sprintln(c.caller(0), c.name("app"), c.name(c.culprit))}
	}
	for service, want := range map[string]bool{"app": due != nil, "search": false, "mail": false} {
		if v.pages(c.name(service), historyEnd) != want {
			v.breach(map[bool]string{true: "missed page", false: "needless page"}[want], "for %s", service)
		}
	}
	views := map[string][]string{"radius": nil}
	for _, d := range lastMinutes[api.BlastAnswer](v, "blast", historyEnd, "service", c.name("app")).Ranked.Services {
		if d.Trouble == api.CallHit {
			views["radius"] = append(views["radius"], fmt.Sprintln(d.Service, c.name("app"), d.Behind))
		}
	}
	for _, question := range [][]string{{"callee", c.name("app")}, {"caller", c.caller(0)}, {"callee", c.name(c.ways[0][0])}, {"callee", c.name(c.ways[0][1])}, {"callee", c.name("*")}} {
		var told []string
		for _, u := range lastMinutes[api.EdgesAnswer](v, "edges", historyEnd, question...).Unrelayed {
			if u.Callee != c.name("canary") || due == nil { // The calls were meant for it too.
				told = append(told, fmt.Sprintln(u.Caller, u.Callee, u.Behind))
			}
		}
		views[fmt.Sprint(question)] = told
	}
	for view, told := range views {
		if !slices.Equal(told, due) {
			v.breach("wrong victims", "%s has %q, want %q", view, told, due)
		}
	}
}

func TestGeneratedQuietAndPartialOutagesOfAPortHaveTheSameVictimsInEveryRange(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	for i := range uint64(*incidentCount / 8) {
		random := rand.New(rand.NewPCG(*incidentSeed+i, 61))
		c := &episode{seed: *incidentSeed + i, callers: 3, began: settledEnd - oneOf(random, 80, 200), ended: historyEnd, history: h, addresses: map[string]netip.Addr{}}
		if c.fault, c.period = someRefused, 1; c.began == settledEnd-80 {
			c.fault, c.period = refusedOnWay, 10
		}
		c.lease()
		earlier, beside := random.IntN(2) == 0, oneOf(random, 1, 10)
		for n, service := range []string{"app", "search", "mail"} {
			c.acquire(service+"0", service, "")
			port, period := uint16(80+n), []int{int(c.period), beside, beside}[n]
			c.route("gw0", port, "gw1")
			c.route("gw1", port, service)
			for second := 0; second < historyEnd; second += period {
				at := float64(second)
				failed := []bool{c.down(at) && (period > 1 || second%6 == 0), second%600 == 0, earlier && 700 <= second && second < 800}[n]
				c.relay(at, port, fmt.Sprint("caller", n), "gw0")
				c.flow(at, port, "gw0", "gw1", failed, false)
				c.relayIf(!failed, at, port, "gw1", service+"0")
			}
		}
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(_ int, v *verdicts) {
		for _, length := range []float64{30, 300, settledEnd} {
			for _, question := range [][]string{nil, {"callee", v.name("gw1")}, {"callee", v.name("app")}, {"caller", v.caller(0)}} {
				var hit []string
				for _, f := range fresh[api.EdgesAnswer](v.cluster, "edges", h.at(settledEnd-length), h.at(settledEnd), question...).Failing {
					if f.Ongoing && f.Caller == v.name("gw0") {
						hit = append(hit, f.Behind...)
					}
				}
				if !slices.Equal(hit, []string{v.caller(0)}) {
					v.breach("wrong victims", "%v over %v s has %v", question, length, hit)
				}
			}
		}
	})
}

func TestARouteThatMovesBehindABalancerStrandsNobody(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	c := &episode{layout: byGatewayChain, callers: 2, history: h, addresses: map[string]netip.Addr{}}
	c.lease()
	for i, end := range []string{"pod0", "search"} {
		port := uint16(80 + i)
		c.route("vip", port, "gw1")
		c.route("gw0", port, "vip")
		h.events[len(h.events)-1].Time = h.at(1200)
		for at := 800.0; at < historyEnd; at += 2 {
			c.relay(at, port, fmt.Sprint("caller", i), "gw0", map[bool]string{false: "gw1", true: "vip"}[at >= 1200])
			c.relay(at, port, "gw1", end)
		}
	}
	if v := (&verdicts{cluster: h.play(t), episode: c}); v.pages(c.name("app"), historyEnd) {
		t.Error("every call gets through, and the service pages")
	}
}

func TestManyPoolsHideNoStoppedRelay(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	c := &episode{layout: byGateway, callers: 1, history: h, addresses: map[string]netip.Addr{}}
	c.lease()
	for i := range uint16(100) {
		pool := fmt.Sprint("pool", i)
		c.acquire(pool, pool, "")
		c.route("gw0", 81+i, pool)
		for n := range 10 {
			c.relay(float64(n%2*(600+10*int(i))), 81+i, "gw0", pool)
		}
	}
	for at := 0.0; at < historyEnd; at += 10 {
		for i := range uint16(101) {
			c.relay(at, 80+i, "caller0", "gw0")
		}
		c.relayIf(at < 500, at, 80, "gw0", "pod0")
	}
	v := &verdicts{cluster: h.play(t), episode: c}
	for _, question := range [][]string{{"callee", c.name("app")}, {"caller", c.caller(0)}, nil} {
		if got := lastMinutes[api.EdgesAnswer](v, "edges", historyEnd, question...).Unrelayed; len(got) != 1 || got[0].Callee != c.name("app") {
			t.Errorf("%v has %+v", question, got)
		}
	}
}

func TestAProxyThatGivesUpOnAGatewayWithNoRoutePagesForIt(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	c := &episode{layout: byProxy, callers: 1, history: h, addresses: map[string]netip.Addr{}}
	c.lease()
	for at := 600.0; at < historyEnd; at += 2 {
		c.relay(at, 80, "caller0", "lb")
		c.relayIf(at < 1200, at, 80, "lb", "gw0", "pod0")
	}
	if v := (&verdicts{cluster: h.play(t), episode: c}); !v.pages(c.name("gw0"), historyEnd) {
		t.Errorf("the gateway has %+v", v.outagesAt(c.name("gw0"), historyEnd))
	}
}
