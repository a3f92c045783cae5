package e2e

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// These generated incidents share a relay: two gateways have a port for each of several services, and each port has outages of its own.

// A sharedPort leads a caller to a service. The second gateway refuses it in each outage, from one second up to another.
type sharedPort struct {
	caller, service string
	period          int
	outages         [][2]int
}

func (p sharedPort) down(at int) bool {
	return slices.ContainsFunc(p.outages, func(o [2]int) bool { return o[0] <= at && at < o[1] })
}

func TestGeneratedOutagesOfOneRelaysPortsKeepTheirOwnTimesAndVictims(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	var all [][]sharedPort
	for i := range uint64(*incidentCount) {
		all = append(all, h.addPorts(*incidentSeed+i))
	}
	h.judge(t, func(i int, v *verdicts) {
		for _, p := range all[i] {
			p.checkNow(v)
			p.checkTimes(v)
		}
	})
}

func (h *incidentHistory) addPorts(seed uint64) (ports []sharedPort) {
	random := rand.New(rand.NewPCG(seed, 57))
	c := &episode{seed: seed, callers: 3, fault: refusedOnWay, gap: oneOf(random, noGap, ghostly), background: oneOf(random, 0, 0, 0.002), history: h, addresses: map[string]netip.Addr{}}
	c.lease()
	for i := range 3 {
		p := sharedPort{caller: fmt.Sprint("caller", random.IntN(c.callers)), service: fmt.Sprint("backend", i), period: oneOf(random, 1, 3, 5)}
		early, late := 200+10*random.IntN(30), 900+10*random.IntN(20)
		for _, o := range [][2]int{{early, early + oneOf(random, 60, 180)}, oneOf(random, [2]int{late, late + 60}, [2]int{late, late + 180}, [2]int{late + 300, historyEnd})} {
			if random.IntN(2) == 0 {
				p.outages = append(p.outages, o)
			}
		}
		if i > 0 && random.IntN(4) == 0 {
			p.outages = ports[0].outages
		}
		ports = append(ports, p)
		p.play(c, uint16(80+i), random)
	}
	c.layout = layout(fmt.Sprint("by the ports ", ports))
	h.incidents = append(h.incidents, c)
	return ports
}

func (p sharedPort) play(c *episode, port uint16, random *rand.Rand) {
	c.acquire(p.service, p.service, "")
	c.route("gw0", port, "gw1")
	c.route("gw1", port, p.service)
	for second := 0; second < historyEnd; second += p.period {
		// Nothing tells a stray from an outage that it is next to.
		at, failed := float64(second), p.down(second) || random.Float64() < c.background && !slices.ContainsFunc(p.outages, func(o [2]int) bool { return o[0]-90 < second && second < o[1]+90 })
		c.relay(at, port, p.caller, "gw0")
		if c.flow(at, port, "gw0", "gw1", failed, false); !failed {
			c.relay(at, port, "gw1", p.service)
		}
		if c.gap == ghostly && at >= settledEnd {
			c.relay(at, port, "tv", "gw0")
			c.flow(at, port, "tv", p.service, true, false)
		}
	}
}

// checkNow wants the port's caller hit, in every view, only if the port is down as the history ends. A ghost never is.
func (p sharedPort) checkNow(v *verdicts) {
	caller, service, down := v.name(p.caller), v.name(p.service), p.down(historyEnd-1)
	if pages := v.pages(service, historyEnd) || down && v.pages(v.name("gw1"), historyEnd); pages != down {
		v.breach(map[bool]string{false: "missed page", true: "needless page"}[pages], "for %s", service)
	}
	command := func(args ...string) string {
		return run(v.t, append(args, "--to", v.Addr(0), "--from", stamp(v.history.at(historyEnd-300)), "--to-time", stamp(v.history.at(historyEnd)))...)
	}
	a, radius := lastMinutes[api.EdgesAnswer](v, "edges", historyEnd, "callee", service), lastMinutes[api.BlastAnswer](v, "blast", historyEnd, "service", service)
	exported := must(csv.NewReader(strings.NewReader(command("export", "--callee", service))).ReadAll())
	for who, due := range map[string]bool{caller: down, v.name("tv"): false} {
		for view, hit := range map[string]bool{
			"answer": inTrouble(a.Failures, who),
			"radius": slices.ContainsFunc(radius.Ranked.Services, func(d api.Dependent) bool { return d.Service == who && d.Trouble == api.CallHit }),
			"export": slices.ContainsFunc(exported, func(row []string) bool { return row[0] == who && row[2] == "hit" }),
			"command": who == caller && slices.ContainsFunc(strings.Split(command("callees", who), "\n"), func(line string) bool {
				return strings.Contains(line, service) && strings.Contains(line, "hit behind")
			}),
		} {
			if hit != due {
				v.breach("wrong victims", "that %s is hit at %s is %v in the %s", who, service, hit, view)
			}
		}
	}
}

// checkTimes wants each of the port's outages, and no other's, in a range of all the history.
func (p sharedPort) checkTimes(v *verdicts) {
	near := func(t time.Time, second int) bool {
		return t.Sub(v.history.at(float64(min(second, settledEnd)))).Abs() <= 30*time.Second
	}
	tells := func(f api.Failing, o [2]int) bool {
		return f.Ongoing == (o[1] > settledEnd) && !f.Inconclusive && near(f.Since, o[0]) && near(cmp.Or(f.Ended, v.history.at(settledEnd)), o[1]) && slices.Contains(f.Behind, v.name(p.caller))
	}
	rows := fresh[api.EdgesAnswer](v.cluster, "edges", v.history.start, v.history.at(settledEnd), "callee", v.name(p.service)).Failing
	if len(rows) != len(p.outages) {
		v.breach(map[bool]string{true: "hidden outage", false: "false alarm"}[len(rows) < len(p.outages)], "%s has %+v", p.service, rows)
		return
	}
	slices.SortFunc(rows, func(a, b api.Failing) int { return a.Since.Compare(b.Since) })
	for i, f := range rows {
		if !tells(f, p.outages[i]) {
			v.breach("wrong times", "%s has %+v, and the history starts at %v", p.service, f, v.history.start)
		}
		for _, question := range [][]string{{"caller", v.name(p.caller)}, {"callee", v.name("gw1")}} {
			others := fresh[api.EdgesAnswer](v.cluster, "edges", v.history.start, v.history.at(settledEnd), question...).Failing
			if !slices.ContainsFunc(others, func(g api.Failing) bool { // Ports that failed together share a row.
				return g.Outage == f.Outage && tells(g, p.outages[i]) && (describeRow(g) == describeRow(f) || len(g.Onward) > 1 && g.Failed > f.Failed)
			}) {
				v.breach("views differ", "%s has %+v, and %v has %+v", p.service, f, question, others)
			}
		}
	}
}

// An abandonedPort is an episode in which caller0 reaches the service, and caller1 another, by two ports of the same stops.
type abandonedPort struct {
	*chainEpisode
	// both means that the fault is at both ports.
	both bool
}

func TestGeneratedOutagesOfAPortThatIsGivenUpStrandOnlyItsCallers(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	var all []abandonedPort
	for i := range uint64(*incidentCount) {
		all = append(all, h.addAbandoned(*incidentSeed+i))
	}
	h.judge(t, func(i int, v *verdicts) { all[i].check(v) })
}

func (h *incidentHistory) addAbandoned(seed uint64) abandonedPort {
	random := rand.New(rand.NewPCG(seed, 59))
	stops := [][]string{{"gw0", "gw1"}, {"gw0", "vip"}, {"gw0", "gw1", "vip"}, {"gw0", "vip", "gw1"}}[seed%4]
	c := abandonedPort{&chainEpisode{stops: stops, retry: oneOf(random, 0, 0, 300), bystander: random.IntN(2) == 0}, random.IntN(4) == 0}
	c.culprit = oneOf(random, c.middleboxes()...)
	c.episode = &episode{
		seed: seed, fault: oneOf(random, givenUp, givenUp, jobEnded, noFault), gap: noGap, began: 900 + random.IntN(300), ended: historyEnd,
		callers: 2, period: oneOf(random, 3.0, 15), history: h, addresses: map[string]netip.Addr{},
	}
	if c.fault == noFault {
		c.gap = oneOf(random, noGap, lateBatch, onlyWitness)
	}
	c.lease()
	c.layout = layout(fmt.Sprintf("by %v, of which %s is picked, with retries after %d s; bystander %v, both %v", stops, c.culprit, c.retry, c.bystander, c.both))
	h.incidents = append(h.incidents, c.episode)
	for i, service := range []string{"app", "search"} {
		for n, next := range append(slices.Clone(stops[1:]), service) {
			c.route(stops[n], uint16(80+i), next)
		}
		for at := 0.0; at < historyEnd; at += c.period {
			c.callPort(at, i)
		}
	}
	return c
}

func (c abandonedPort) callPort(at float64, i int) {
	port, down := uint16(80+i), c.down(at) && (i == 0 || c.both)
	way := slices.Concat([]string{fmt.Sprint("caller", i)}, c.middleboxes(), []string{[]string{"pod0", "search"}[i]})
	if last := way[len(way)-2:]; c.bystander && last[0] != c.culprit {
		c.relay(at, port, "tv", last[0], last[1])
	}
	for n := 1; n < len(way) && (!down || c.fault != jobEnded); n++ {
		stopped := down && way[n-1] == c.culprit
		if !stopped || c.retry > 0 && int(at)%c.retry == 0 {
			c.flow(at, port, way[n-1], way[n], stopped, i == 0 && way[n-1] == c.culprit)
		}
		if stopped {
			return
		}
	}
}

func (c abandonedPort) check(v *verdicts) {
	for i, service := range []string{c.name("app"), c.name("search")} {
		var due []string
		if c.fault == givenUp && (i == 0 || c.both) {
			due = []string{fmt.Sprintln(c.caller(i), service, c.name(c.culprit))}
		}
		if pages := v.pages(service, historyEnd) || due != nil && v.pagesForStop(historyEnd); pages != (due != nil) {
			v.breach(map[bool]string{false: "missed page", true: "needless page"}[pages], "for %s", service)
		}
		views := map[string][]string{"radius": nil}
		for _, d := range lastMinutes[api.BlastAnswer](v, "blast", historyEnd, "service", service).Ranked.Services {
			if d.Trouble == api.CallHit {
				views["radius"] = append(views["radius"], fmt.Sprintln(d.Service, service, d.Behind))
			}
		}
		for _, question := range [][]string{{"callee", service}, {"caller", c.caller(i)}, {"callee", c.name("gw0")}, {"callee", c.name(c.stops[1])}} {
			var told []string
			for _, u := range lastMinutes[api.EdgesAnswer](v, "edges", historyEnd, question...).Unrelayed {
				if u.Caller == c.caller(i) || u.Callee == service {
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
}

func TestOnlyCallersThatARouteTiesToAProxysBackendAreSurelyInItsRadius(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	c := &episode{layout: byProxy, callers: 3, history: h, addresses: map[string]netip.Addr{}}
	c.lease()
	c.route("lb", 80, "app")
	c.route("lb", 81, "app")
	for at := 1200.0; at < historyEnd; at++ {
		c.relay(at, 80, "caller0", "lb", "pod0", "search")
		if c.relay(at, 81, "caller1", "lb", "pod0"); int(at)%15 == 0 {
			c.relay(at, 9100, "caller2", "tv", "lb")
			c.relay(at, 80, "lb", "pod0") // A health check.
		}
	}
	v := &verdicts{cluster: h.play(t), episode: c}
	for root, want := range map[string]string{"app": "[caller0 caller1]", "search": "[app caller0 caller1]", "lb": "[caller0 caller1 caller2 tv]"} {
		var sure []string
		for _, d := range lastMinutes[api.BlastAnswer](v, "blast", settledEnd, "service", c.name(root)).Confirmed {
			sure = append(sure, strings.TrimPrefix(d.Service, c.name("")))
		}
		if slices.Sort(sure); fmt.Sprint(sure) != want {
			t.Errorf("the radius of %s confirms %v, want %s", root, sure, want)
		}
	}
	for _, question := range [][]string{{"callee", c.name("app")}, {"caller", c.name("tv")}, nil} {
		followed := slices.DeleteFunc(lastMinutes[api.EdgesAnswer](v, "edges", settledEnd, question...).Edges, func(e api.Edge) bool {
			return !slices.Contains(e.Via, c.name("lb")) || e.Caller != c.name("tv")
		})
		if len(followed) > 0 {
			t.Errorf("%v has %+v, by a port with no route", question, followed)
		}
	}
}

func TestQuietPortsArePartOfAnOutageOnlyIfTheyFailTogether(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	const quiet = 100
	for seed, whole := range []bool{false, true} {
		c := &episode{seed: uint64(seed), callers: 1 + quiet, history: h, addresses: map[string]netip.Addr{}}
		c.lease()
		for i := range c.callers {
			p := sharedPort{fmt.Sprint("caller", i), fmt.Sprint("backend", i), 30, [][2]int{{settledEnd - 50, historyEnd}}}
			if i == 0 {
				p.period = 1
			} else if stray := settledEnd - 30*(1+i%50); !whole {
				p.outages = [][2]int{{stray, stray + 30}}
			}
			p.play(c, uint16(80+i), rand.New(rand.NewPCG(0, 0)))
		}
		h.incidents = append(h.incidents, c)
	}
	cluster := h.play(t)
	for i, c := range h.incidents {
		rows := fresh[api.EdgesAnswer](cluster, "edges", h.at(settledEnd-300), h.at(settledEnd), "callee", c.name("gw1")).Failing
		if len(rows) != 1 || !rows[0].Ongoing || rows[0].TotalBehind != 1+i*quiet {
			t.Errorf("%d callers are hit, and the rows are %.600s", 1+i*quiet, fmt.Sprintf("%+v", rows))
		}
	}
}
