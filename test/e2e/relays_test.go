package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// These generated incidents happen along chains of middleboxes, mostly with no flow that fails at the service.

const (
	givenUp    fault = "a middlebox gives up on the service"
	jobEnded   fault = "the callers end, and health checks go on"
	probeEnded fault = "a middlebox's probe is stopped"
	idleCanary fault = "a front's second backend gets no more calls"

	// The probe stops long after any outage has begun, or it might be the cause of that too.
	probeEnd = 1200
)

var chainStops = [][]string{
	{"gw0"}, {"lb"}, {"gw0", "vip"}, {"gw0", "lb"}, {"gw0", "gw1"}, {"lb", "gw0"}, {"lb", "vip"}, {"gw0", "vip", "lb"}, {"gw0", "vip", "gw1"}, {"gw0", "gw1", "vip"},
}

// A chainEpisode is an episode whose callers reach the service by some stops.
type chainEpisode struct {
	*episode
	stops []string
	// culprit is the middlebox that gives up, or whose probe stops. It tries again after retry seconds, unless that is 0.
	culprit string
	retry   int
	// bystander means that a job calls the last middlebox, and busy that the gateways have other calls. So has a proxy whose backend crashes.
	bystander, busy bool
}

func TestGeneratedIncidentsAlongChainsAreToldAsTheyHappened(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	var all []*chainEpisode
	for i := range uint64(*incidentCount) {
		all = append(all, h.addChain(*incidentSeed+i))
	}
	h.judge(t, func(i int, v *verdicts) { all[i].check(v) })
}

func (h *incidentHistory) addChain(seed uint64) *chainEpisode {
	random, faults := rand.New(rand.NewPCG(seed, 56)), []fault{givenUp, crash, givenUp, jobEnded, givenUp, probeEnded, idleCanary, refusedOnWay}
	c := &chainEpisode{stops: chainStops[seed%uint64(len(chainStops))], busy: random.IntN(2) == 0}
	c.episode = &episode{
		seed: seed, fault: faults[seed/uint64(len(chainStops))%8], gap: noGap, began: 350 + 10*random.IntN(25), ended: historyEnd,
		callers: 2, period: oneOf(random, 2.0, 5), background: oneOf(random, 0, 0.01), random: random, history: h, addresses: map[string]netip.Addr{},
	}
	boxes := c.middleboxes()
	switch c.culprit = oneOf(random, boxes...); {
	case c.fault == givenUp:
		c.retry = oneOf(random, 0, 0, 130, 300, 700)
		c.bystander = c.culprit != boxes[len(boxes)-1] && c.culprit != "lb" && random.IntN(2) == 0
	case c.fault == refusedOnWay:
		c.culprit, c.period = boxes[len(boxes)-1], map[bool]float64{false: 2, true: 20}[len(boxes) > 1 && boxes[1] == "gw1"]
	case c.fault == probeEnded:
		c.began = probeEnd
	case c.fault == idleCanary && c.stops[len(c.stops)-1] != "vip":
		c.fault = noFault
	}
	c.layout = layout(fmt.Sprintf("by %v, of which %s is picked, with retries after %d s; bystander %v, busy %v", c.stops, c.culprit, c.retry, c.bystander, c.busy))
	h.incidents = append(h.incidents, c.episode)
	c.leaseChain()
	for at := 0.0; at < historyEnd; at++ {
		c.second(at)
	}
	return c
}

func (c *chainEpisode) middleboxes() []string {
	return slices.DeleteFunc(slices.Clone(c.stops), func(s string) bool { return s == "vip" })
}

func (c *chainEpisode) leaseChain() {
	c.lease()
	for _, name := range []string{"canary", "checker"} {
		c.acquire(name, name, "")
	}
	for i, next := range append(slices.Clone(c.stops[1:]), "app") {
		if c.stops[i] != "lb" {
			c.route(c.stops[i], 80, next)
		}
	}
	if c.fault == refusedOnWay && c.culprit == "gw1" {
		c.route("gw0", 81, "gw1")
		c.route("gw1", 81, "search")
	}
	if c.fault == idleCanary {
		c.route("vip", 80, "canary")
	}
}

// second adds the flows of one.
func (c *chainEpisode) second(at float64) {
	every, boxes := func(seconds int) bool { return seconds > 0 && int(at)%seconds == 0 }, c.middleboxes()
	for i := 0; i < c.callers && every(int(c.period)) && (c.fault != jobEnded || !c.down(at)); i++ {
		c.pass(at, fmt.Sprint("caller", i), boxes)
	}
	if c.bystander && every(20) {
		c.pass(at, "tv", boxes[len(boxes)-1:])
	}
	if c.fault == jobEnded && every(10) {
		c.relay(at, 80, "checker", boxes[0])
	}
	if c.fault == refusedOnWay {
		c.besideRefusals(at, every)
	}
	if c.fault == crash && c.busy && boxes[len(boxes)-1] == "lb" && every(40) {
		c.relay(at, 53, "lb", "search")
	}
	for i, next := range append(slices.Clone(boxes[1:]), "pod0") {
		if boxes[i] == c.culprit && c.down(at) && every(c.retry) {
			c.flow(at, 80, boxes[i], next, true, false)
		}
		if boxes[i] != "lb" && c.busy && every(10) {
			c.send(at, boxes[i], "search", false)
		}
	}
}

// besideRefusals has a proxy scraped, and look its backend up once it refuses. Two gateways have a busy port that stays well.
func (c *chainEpisode) besideRefusals(at float64, every func(seconds int) bool) {
	if c.culprit == "lb" && every(10) {
		c.relay(at, 9100, "checker", "lb")
	}
	if c.culprit == "lb" && c.down(at) && every(60) {
		c.relay(at, 53, "lb", "search")
	}
	for i := 0; i < 8 && c.culprit == "gw1" && at > settledEnd-500; i++ {
		c.relay(at, 81, "checker", "gw0", "gw1", "search")
	}
}

// pass adds the flows of a call through some middleboxes.
func (c *chainEpisode) pass(at float64, from string, boxes []string) {
	for _, to := range boxes {
		ends := (c.fault == givenUp || c.fault == refusedOnWay) && c.down(at) && to == c.culprit
		c.send(at, from, to, ends && c.fault == refusedOnWay)
		if from = to; ends {
			return
		}
	}
	pod := "pod0"
	if c.fault == idleCanary && !c.down(at) {
		pod = oneOf(c.random, pod, "canary")
	}
	c.send(at, from, pod, c.fault == crash && c.down(at) || c.random.Float64() < c.background)
}

func (c *chainEpisode) send(at float64, from, to string, failed bool) {
	switch h := c.history; {
	case c.fault != probeEnded || from != c.culprit:
		c.flow(at, 80, from, to, failed, false)
	case at < probeEnd:
		h.stopped = append(h.stopped, c.record(at, 80, from, to, failed))
	}
}

func (c *chainEpisode) check(v *verdicts) {
	app, outage := c.name("app"), c.fault == givenUp || c.fault == crash || c.fault == refusedOnWay
	for _, service := range []string{app, c.name("canary"), c.name("search")} {
		switch pages := v.pages(service, settledEnd); {
		case outage && service == app && !pages && !v.pagesForStop(settledEnd):
			v.breach("missed page", "for %s", service)
		case pages && (!outage || service != app):
			v.breach("needless page", "for %s", service)
		}
	}
	for _, question := range [][]string{{"callee", app}, {"caller", c.caller(0)}, {"callee", c.name(c.stops[0])}} {
		a := lastMinutes[api.EdgesAnswer](v, "edges", settledEnd, question...)
		// Flows can't tell health checks from calls that are stranded, so a relay whose callers have ended is warned of, and hits nobody.
		told := inTrouble(a.Failures, c.caller(0)) || len(a.Unrelayed) > 0 && !outage ||
			c.fault != refusedOnWay && c.fault != jobEnded && slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == "not_relayed" })
		if told != outage && c.fault != probeEnded {
			v.breach(map[bool]string{false: "hidden outage", true: "false alarm"}[told], "%v has %+v and %v", question, a.Failing, a.Warnings)
		}
	}
	hit := map[string]bool{}
	for _, d := range lastMinutes[api.BlastAnswer](v, "blast", settledEnd, "service", app).Ranked.Services {
		hit[d.Service] = d.Trouble == api.CallFailing || d.Trouble == api.CallHit
	}
	if hit[c.caller(0)] != outage || hit[c.caller(1)] != outage || hit[c.name("tv")] && c.retry == 0 {
		v.breach("wrong victims", "the radius has %v", hit)
	}
}

func TestAProxysFailoverIdlenessAndFormerBackendPageNobody(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	story := func(seed uint64) *episode {
		c := &episode{seed: seed, layout: byProxy, callers: 2, history: h, addresses: map[string]netip.Addr{}}
		c.lease()
		return c
	}
	failover, idle, former, exited := story(0), story(1), story(2), story(3)
	for at := 0.0; at < historyEnd; at++ {
		// A standby takes over after 20 s, and the proxy goes on checking an address that nobody has.
		failover.relay(at, 80, "caller0", "lb")
		died := at >= settledEnd-100
		if failover.flow(at, 80, "lb", map[bool]string{false: "pod0", true: "moved"}[died], died, false); at >= settledEnd-80 {
			failover.relay(at, 80, "lb", "search")
		}
		// Calls by a gateway with no route end.
		if at < 900 {
			idle.relay(at, 80, "caller0", "gw0", "lb", "pod0")
		}
		// A metrics port closes, the backend is replaced, and the new one dies.
		if former.flow(at, 80, "caller0", "lb", at >= 1400, false); at < 1400 {
			former.relay(at, 80, "lb", map[bool]string{false: "pod0", true: "search"}[at >= 600])
		}
		// A proxy refuses, looks its backend up, and at last exits.
		if exited.flow(at, 80, "caller0", "lb", at >= 900, false); at < 900 {
			exited.relay(at, 80, "lb", "pod0")
		} else if at < 1300 && int(at)%60 == 0 {
			exited.relay(at, 53, "lb", "search")
		}
		if int(at)%15 == 0 {
			exited.flow(at, 9100, "tv", "lb", at >= 1300, false)
			idle.relay(at, 9100, "gw0", "lb")
			idle.relay(at, 9100, "tv", "lb")
			former.flow(at, 9100, "tv", "lb", at >= 300, false)
		}
	}
	v := &verdicts{cluster: h.play(t), episode: failover}
	if a := lastMinutes[api.EdgesAnswer](v, "edges", settledEnd, "caller", failover.caller(0)); len(a.Unrelayed) > 0 {
		t.Errorf("after the failover, %v are stranded", a.Unrelayed)
	}
	for service, due := range map[string]bool{idle.name("app"): false, former.name("app"): false, former.name("lb"): true, exited.name("lb"): true, exited.name("search"): false} {
		if v.pages(service, settledEnd) != due {
			t.Errorf("that %s pages is not %v", service, due)
		}
	}
	for _, backend := range []string{former.name("search"), exited.name("app")} {
		if len(v.outagesAt(backend, settledEnd)) == 0 {
			t.Errorf("its proxy's refusals are no outage of %s", backend)
		}
	}
}
