package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

var chainSeed = flag.Uint64("chain-seed", 1, "the seed of the generated chains of fronts, proxies and gateways")

const (
	chains       = 16
	chainWindows = 130 // Enough for a roll-up of ten minutes, wherever they start.
	chainPorts   = 3   // From 80 up. The last never has a route.
)

// A chain has two callers, then virtual IPs, machines, proxies and gateways, then three backends, which
// call a store. Each port leads to later stages, by routes that move, and has outages and strays.
type chain struct {
	name     string
	services []string
	ports    map[chainPort]*portScript
}

// A chainPort is a place in chain.services, and a port.
type chainPort struct {
	service int
	port    uint16
}

// A portScript says, for each window, where a port leads and what share of its calls fail.
type portScript struct {
	next    [chainWindows][]chainPort
	failing [chainWindows]float64
}

func (c *chain) is(service int, kinds ...string) bool {
	return slices.ContainsFunc(kinds, func(kind string) bool { return strings.HasPrefix(c.services[service], c.name+kind) })
}

// A chainHistory is all that happened in some chains.
type chainHistory struct {
	random *rand.Rand
	start  time.Time
	chains []*chain
	events []api.Event
	flows  []api.Flow
}

func (h *chainHistory) at(window int) time.Time {
	return h.start.Add(time.Duration(window) * recompute.WindowLength)
}

func (h *chainHistory) address(at chainPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(len(h.chains)), byte(at.service + 1)}), at.port)
}

func (h *chainHistory) addChain() {
	c := &chain{name: fmt.Sprintf("c%02d/", len(h.chains)), ports: map[chainPort]*portScript{}}
	h.chains = append(h.chains, c)
	roles := map[string]api.Role{"vip": api.RoleFront, "node:": api.RoleFront, "lb": api.RoleProxy, "gw": api.RoleGateway}
	kinds := []string{"web", "web"}
	for range 2 + h.random.IntN(4) {
		if kind := []string{"vip", "vip", "node:", "lb", "lb", "gw"}[h.random.IntN(6)]; kind != "node:" || !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	for i, kind := range append(kinds, "app", "app", "app", "store") {
		name := fmt.Sprint(c.name, kind, i)
		c.services = append(c.services, name)
		h.events = append(h.events, api.Event{Kind: api.Acquire, Time: h.at(-6), Address: h.address(chainPort{service: i}).Addr(), Workload: name, Service: name, Role: roles[kind]})
	}
	for i := 2; i < len(c.services); i++ {
		for port := range uint16(chainPorts) {
			h.script(c, chainPort{i, 80 + port})
		}
	}
	for caller := range 6 {
		entry, rate := chainPort{2 + h.random.IntN(len(kinds)-1), uint16(80 + h.random.IntN(2*chainPorts-1)/2)}, []int{1, 4, 20}[h.random.IntN(3)]
		for n := range chainWindows * rate {
			h.call(c, n/rate, caller%2, entry)
		}
	}
	for n := range 3 * chainWindows {
		h.call(c, n/3, len(kinds)+n%3, chainPort{len(c.services) - 1, 80})
	}
}

func (h *chainHistory) script(c *chain, at chainPort) {
	s := new(portScript)
	if c.ports[at] = s; c.is(at.service, "store") {
		return
	}
	for w := 0; w < chainWindows; w += 1 + h.random.IntN(40) {
		share := []float64{0, 0, 0, 0.01, 0.04, 0.3, 1, 1}[h.random.IntN(8)]
		for later := w; later < chainWindows; later++ {
			s.failing[later] = share
		}
	}
	if c.is(at.service, "lb") && at.port > 80 && h.random.IntN(5) > 0 { // The others are shared.
		first := c.ports[chainPort{at.service, 80}]
		s.next, s.failing = first.next, first.failing
		return
	}
	for w := 0; w < chainWindows && !c.is(at.service, "app") && at.port < 80+chainPorts-1; w += 1 + h.random.IntN(70) {
		route := api.Event{Kind: api.Route, Time: h.at(w).Add(time.Duration(h.random.IntN(2)) * time.Second), Service: c.services[at.service], Port: at.port}
		if c.is(at.service, "node:") {
			route.Service = c.name + "node:*"
		}
		var next []chainPort
		var routes []api.Event
		for range []int{0, 1, 1, 1, 1, 1, 1, 2}[h.random.IntN(8)] {
			to := chainPort{at.service + 1 + h.random.IntN(len(c.services)-at.service-2), uint16(80 + h.random.IntN(2))}
			route.Backend, route.BackendPort = c.services[to.service], to.port
			next, routes = append(next, to), append(routes, route)
		}
		if routes == nil {
			routes = []api.Event{route}
		}
		if !c.is(at.service, "lb") {
			h.events = append(h.events, routes...)
		}
		for later := w; later < chainWindows; later++ {
			s.next[later] = next
		}
	}
}

// call adds the flows that probes see of one call. A virtual IP shows only if the call ends there.
func (h *chainHistory) call(c *chain, window, caller int, at chainPort) {
	s := c.ports[at]
	failed, next := h.random.Float64() < s.failing[window], s.next[window]
	if failed || len(next) == 0 || !c.is(at.service, "vip", "node:") {
		h.flows = append(h.flows, api.Flow{Time: h.at(window).Add(2 * time.Second), Src: h.address(chainPort{caller, 5000}), Dst: h.address(at), Failed: failed})
		caller = at.service
	}
	if !failed && len(next) > 0 {
		h.call(c, window, caller, next[h.random.IntN(len(next))])
	}
}

// playChains sends a history that ends within the last five minutes, in which virtual IPs have the given role, and whose last windows may be open.
func playChains(t *testing.T, virtualIPRole api.Role, open int) (*cluster, *chainHistory) {
	t.Helper()
	t.Logf("-chain-seed %d", *chainSeed)
	c := startCluster(t)
	h := &chainHistory{random: rand.New(rand.NewPCG(*chainSeed, 0)), start: hoursAgo(0).Add(-time.Minute - chainWindows*recompute.WindowLength)}
	for range chains {
		h.addChain()
	}
	for i, e := range h.events {
		if e.Role == api.RoleFront {
			h.events[i].Role = virtualIPRole
		}
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: h.at(chainWindows - open), Events: h.events})
	for i, flows := range slices.Collect(slices.Chunk(h.flows, 20_000)) {
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: uint64(i + 1), CompleteBefore: h.start, Flows: flows})
	}
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", CompleteBefore: h.at(chainWindows)})
	for sent, node := time.Now(), 0; node < c.Nodes(); node++ {
		c.edges(h.start, h.at(chainWindows-open), func(a api.EdgesAnswer) bool { return final(a) && a.AsOf.After(sent) })
	}
	c.awaitJudged(h.start, h.at(chainWindows-open))
	return c, h
}

// A chainRange holds the views of one range to the generated flows, and to the rows of the whole history's graph.
type chainRange struct {
	*cluster
	*chainHistory
	from, to time.Time
	whole    []api.Failing
}

func (h *chainHistory) ranges(c *cluster) (all []chainRange) {
	first := h.random.IntN(chainWindows - 50)
	whole := chainRange{cluster: c, from: h.start, to: h.at(chainWindows)}.rows("edges")
	for _, windows := range [][2]int{{chainWindows - 30, chainWindows}, {0, chainWindows}, {first, first + 3 + h.random.IntN(45)}} {
		all = append(all, chainRange{c, h, h.at(windows[0]), h.at(windows[1]), whole})
	}
	return all
}

func (r chainRange) rows(view string, pairs ...string) []api.Failing {
	return fresh[api.Failures](r.cluster, view, r.from, r.to, append(pairs, "limit", "0")...).Failing
}

// eachView passes on the rows of every kind of question about a chain.
func (r chainRange) eachView(c *chain, check func(question []string, rows []api.Failing)) {
	ask := func(view string, pairs ...string) { check(append([]string{view}, pairs...), r.rows(view, pairs...)) }
	for _, s := range append([]string{c.name + "*", c.name + "app*"}, c.services[2:]...) {
		ask("edges", "callee", s)
		switch r.random.IntN(3) {
		case 0:
			ask("changes", "callee", s)
		case 1:
			ask("blast", "service", s)
		default:
			ask("edges", "caller", c.services[0], "callee", s)
		}
	}
	for _, s := range c.services {
		ask("edges", "caller", s)
	}
}

// describeRow has all that no range or question may change.
func describeRow(f api.Failing) string {
	service := f.Callee
	if f.Front {
		service = f.Targets[0]
	}
	return fmt.Sprintf("%s to %s: %d of %d, relay %v, from %s to %s", f.Caller, service, f.Failed, f.Flows, f.Relay, stamp(f.Since), stamp(f.Ended))
}

// agree wants each victim in a view to be the same in the whole history's graph.
func (r chainRange) agree(question []string, rows []api.Failing) {
	for _, f := range rows {
		same := func(g api.Failing) bool { return g.Caller == f.Caller && describeRow(g) == describeRow(f) }
		if f.Outage != "" && !slices.ContainsFunc(r.whole, same) && !r.isToldBeyond(f) {
			r.t.Errorf("%v from %s has %s, and the whole graph does not", question, stamp(r.from), describeRow(f))
		}
	}
}

// isToldBeyond is true of a middlebox's victim whose rows in the whole graph name the services beyond it.
func (r chainRange) isToldBeyond(f api.Failing) bool {
	box := append(f.Targets, f.Callee)[0]
	return !f.Relay && !strings.Contains(box, "/app") && slices.ContainsFunc(r.whole, func(g api.Failing) bool {
		return g.Caller == f.Caller && (g.Callee == f.Callee || slices.Contains(g.Via, box))
	})
}

// A dialled is the flows from a service to one port.
type dialled struct {
	caller, callee string
	port           uint16
}

// tally counts the generated flows and their failures in some time.
func (h *chainHistory) tally(from, to time.Time) map[dialled][2]int64 {
	name := func(at netip.AddrPort) string { return h.chains[at.Addr().As4()[2]-1].services[at.Addr().As4()[3]-1] }
	all := map[dialled][2]int64{}
	for _, f := range h.flows {
		if key := (dialled{name(f.Src), name(f.Dst), f.Dst.Port()}); !f.Time.Before(from) && f.Time.Before(to) {
			sum := all[key]
			if sum[0]++; f.Failed {
				sum[1]++
			}
			all[key] = sum
		}
	}
	return all
}

// checkTruth wants a row in both ends' views for each port at which most of 20 flows or more failed, and no victim without its failures.
func (r chainRange) checkTruth() {
	outages := 0
	for d, sum := range r.tally(r.from, r.to) {
		// The flows that got through a virtual IP are not seen there, so its failures are only some of an unknown number.
		if sum[1] < 20 || 2*sum[1] < sum[0] || strings.Contains(d.callee, "/vip") || strings.Contains(d.callee, "/node:") {
			continue
		}
		outages++
		for _, question := range [][]string{{"caller", d.caller}, {"callee", d.callee}} {
			if !slices.ContainsFunc(r.rows("edges", question...), func(f api.Failing) bool {
				return f.Caller == d.caller && slices.Contains(slices.Concat([]string{f.Callee}, f.Via, f.Targets), d.callee)
			}) {
				r.t.Errorf("%v from %s lacks %v, of whose %d flows %d failed", question, stamp(r.from), d, sum[0], sum[1])
			}
		}
	}
	if outages == 0 {
		r.t.Error("the range has no outage to find")
	}
}

// checkCounts wants no victim to have more failures than its caller had in that time.
func (r chainRange) checkCounts() {
	for _, f := range r.whole {
		var failed int64
		for d, sum := range r.tally(f.Since, cmp.Or(f.Ended, r.at(chainWindows))) {
			if d.caller == f.Caller {
				failed += sum[1]
			}
		}
		if f.Outage != "" && (f.Failed == 0 || f.Failed > failed) {
			r.t.Errorf("%s, but its caller had %d failures then", describeRow(f), failed)
		}
	}
}

// checkRadius wants each caller with an ongoing row to be in trouble in its service's radius.
func (r chainRange) checkRadius(c *chain) {
	for _, root := range c.services[len(c.services)-4:] {
		a := fresh[api.BlastAnswer](r.cluster, "blast", r.from, r.to, "service", root, "limit", "0")
		for _, f := range a.Failing {
			if f.Confirmed && f.Ongoing && !f.Relay && slices.Contains(append(f.Targets, f.Callee), root) &&
				!slices.ContainsFunc(a.Ranked.Services, func(d api.Dependent) bool { return d.Service == f.Caller && d.Trouble != "" }) {
				r.t.Errorf("the radius of %s from %s does not have %s in trouble", root, stamp(r.from), describeRow(f))
			}
		}
	}
}

// Releases up to 0.4.1 had no role for a virtual IP.
func TestEveryViewOfGeneratedChainsHasTheSameVictims(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, role := range []api.Role{api.RoleFront, api.RoleService} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			c, h := playChains(t, role, 0)
			ranges := h.ranges(c)
			ranges[0].checkCounts()
			for _, r := range ranges {
				r.checkTruth()
				r.agree(nil, r.rows("changes"))
				for _, chain := range h.chains {
					r.eachView(chain, r.agree)
					r.checkRadius(chain)
				}
			}
		})
	}
}

func TestViewsOfGeneratedChainsAgreeInOpenWindows(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, h := playChains(t, api.RoleFront, 9)
	live := h.ranges(c)[0]
	for _, chain := range h.chains {
		live.eachView(chain, live.agree)
	}
}
