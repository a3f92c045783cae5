package e2e

import (
	"encoding/csv"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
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

// A chain has two callers, then fronts, machines, proxies and gateways, then three backends, which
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

// call adds the flows that probes see of one call. A front shows only if the call ends there.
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

// playChains sends a history that ends within the last five minutes, in which fronts have the given
// role, and whose last windows may be open. It returns the recomputation of the same history with their true one.
func playChains(t *testing.T, frontRole api.Role, open int) (*cluster, *chainHistory, *recompute.Map) {
	t.Helper()
	t.Logf("-chain-seed %d", *chainSeed)
	c, truth := startCluster(t), recompute.New()
	h := &chainHistory{random: rand.New(rand.NewPCG(*chainSeed, 0)), start: hoursAgo(0).Add(-time.Minute - chainWindows*recompute.WindowLength)}
	for range chains {
		h.addChain()
	}
	for i, e := range h.events {
		if truth.AddEvent(e, time.Time{}); e.Role == api.RoleFront {
			h.events[i].Role = frontRole
		}
	}
	for _, f := range h.flows {
		truth.AddFlow(f)
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: h.at(chainWindows - open), Events: h.events})
	for i, flows := range slices.Collect(slices.Chunk(h.flows, 20_000)) {
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: uint64(i + 1), CompleteBefore: h.start, Flows: flows})
	}
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", CompleteBefore: h.at(chainWindows)})
	for range c.Nodes() {
		c.edges(h.start, h.at(chainWindows-open), final)
	}
	return c, h, truth
}

// A chainRange holds the views of one range to the recomputation, and to the rows of the whole graph.
type chainRange struct {
	*cluster
	random   *rand.Rand
	from, to time.Time
	verdicts []recompute.Verdict
	lately   []recompute.Verdict // Those of the five minutes up to its end.
	whole    []api.Failing
}

func (h *chainHistory) ranges(c *cluster, truth *recompute.Map) (all []chainRange) {
	first := h.random.IntN(chainWindows - 50)
	for _, windows := range [][2]int{{chainWindows - 30, chainWindows}, {0, chainWindows}, {first, first + 3 + h.random.IntN(45)}} {
		r := chainRange{cluster: c, random: h.random, from: h.at(windows[0]), to: h.at(windows[1])}
		r.verdicts, r.whole = truth.Verdicts(r.from, r.to), r.rows("edges")
		r.lately = truth.Verdicts(r.to.Add(-api.DefaultRange), r.to)
		all = append(all, r)
	}
	return all
}

func (r chainRange) path(view string, pairs ...string) string {
	return viewer{begin: r.from, to: r.to}.asking(view, append(pairs, "limit", "0")...)
}

func (r chainRange) rows(view string, pairs ...string) []api.Failing {
	return slices.DeleteFunc(ok[api.Failures](r.cluster, r.path(view, pairs...), nil).Failing, r.isBrief)
}

// isBrief is true of a row that is listed only for an outage within the range. The generated incidents judge those.
func (r chainRange) isBrief(f api.Failing) bool {
	if f.Brief && (f.Ongoing || f.Failed < api.MinRecentFailed || recompute.Share{Failed: f.Failed, Flows: f.Flows}.Failing()) {
		r.t.Errorf("%s is no brief outage", describeRow(f))
	}
	return f.Brief
}

// eachView passes on the rows of every kind of question about a chain, and the ends that it picks.
func (r chainRange) eachView(c *chain, check func(path string, rows []api.Failing, caller, callee string)) {
	ask := func(view, caller, callee string, pairs ...string) {
		check(r.path(view, pairs...), r.rows(view, pairs...), caller, strings.TrimSuffix(callee, "*"))
	}
	for _, s := range append([]string{c.name + "*", c.name + "app*"}, c.services[2:]...) {
		ask("edges", "", s, "callee", s)
		switch r.random.IntN(3) {
		case 0:
			ask("changes", "", s, "callee", s)
		case 1:
			ask("blast", "", s, "service", s)
		default:
			ask("edges", c.services[0], s, "caller", c.services[0], "callee", s)
		}
	}
	for _, s := range c.services {
		ask("edges", s, "", "caller", s)
	}
}

func describeCounts(f api.Failing) string {
	return fmt.Sprintf("%s > %s for %v: %d of %d, lately %d of %d, relay %v, uncertain %v",
		f.Caller, f.Callee, f.Targets, f.Failed, f.Flows, f.RecentFailed, f.RecentFlows, f.Relay, f.Uncertain)
}

func describeRow(f api.Failing) string {
	return fmt.Sprint(describeCounts(f), ", ", []bool{f.Front, f.Confirmed, f.Ongoing, f.Inconclusive}, ", ", stamp(f.Since), " to ", stamp(f.LastFailed))
}

func rowOf(v recompute.Verdict) api.Failing {
	return api.Failing{
		Caller: v.Caller, Callee: v.Callee, Targets: v.Targets, Relay: v.Relay, Uncertain: v.Uncertain,
		Failed: v.Row.All.Failed, Flows: v.Row.All.Flows, RecentFailed: v.Row.Recent.Failed, RecentFlows: v.Row.Recent.Flows,
	}
}

func picks(v recompute.Verdict, caller, callee string) bool {
	return strings.HasPrefix(v.Caller, caller) && slices.ContainsFunc(v.Passes, func(s string) bool { return strings.HasPrefix(s, callee) })
}

// isOutage reports whether no test of chance could excuse a verdict's recent failures.
func isOutage(v recompute.Verdict) bool {
	return v.Row.Recent.Failed >= 10 && 2*v.Row.Recent.Failed > v.Sum.Recent.Flows
}

// goesOnAtFront reports whether a few recent rejections at a front go on from five minutes of them.
func (r chainRange) goesOnAtFront(v recompute.Verdict) bool {
	return v.Targets != nil && !v.Uncertain && !strings.Contains(v.Callee, "/lb") && v.Row.Recent.Failing() && slices.ContainsFunc(r.lately, func(l recompute.Verdict) bool {
		return l.Caller == v.Caller && l.Callee == v.Callee && l.Row.Recent == v.Row.Recent && l.Sum.All.Failing() && l.Sum.All.Failed > 1
	})
}

// agree holds a view's rows to those of the whole graph. A question about a middlebox has only the ways through it.
func (r chainRange) agree(path string, rows []api.Failing, _, callee string) {
	for _, f := range rows {
		partOfPair := !f.Front && !f.Relay && !strings.HasPrefix(f.Callee, callee)
		if !partOfPair && !slices.ContainsFunc(r.whole, func(g api.Failing) bool { return g.Caller == f.Caller && describeRow(g) == describeRow(f) }) {
			r.t.Errorf("%s has %s, and the whole graph %v", path, describeRow(f),
				slices.DeleteFunc(slices.Clone(r.whole), func(g api.Failing) bool { return g.Caller != f.Caller || g.Callee != f.Callee }))
		}
	}
}

// recomputed holds a view's rows to the verdicts. It may also have the relays that carry its edges, and
// the rows at targets that are failing together with rejections.
func (r chainRange) recomputed(path string, rows []api.Failing, caller, callee string) {
	rows = slices.Clone(rows)
	for _, v := range r.verdicts {
		if !picks(v, caller, callee) {
			continue
		}
		if v.Routes != nil {
			rows = r.withoutRoutes(path, rows, v)
			continue
		}
		i := slices.IndexFunc(rows, func(f api.Failing) bool {
			return f.Caller == v.Caller && describeCounts(f) == describeCounts(rowOf(v))
		})
		if i < 0 {
			r.t.Errorf("%s lacks %s", path, describeCounts(rowOf(v)))
			continue
		}
		if f := rows[i]; !f.Confirmed || isOutage(v) && !f.Ongoing || f.Front && f.Ongoing && !v.Sum.Recent.Alarming() && !r.goesOnAtFront(v) {
			r.t.Errorf("%s has %s, of a sum of %+v", path, describeRow(f), v.Sum)
		}
		rows = slices.Delete(rows, i, i+1)
	}
	for _, f := range rows {
		beside := slices.ContainsFunc(r.verdicts, func(v recompute.Verdict) bool { return v.Caller == f.Caller && slices.Contains(v.Targets, f.Callee) })
		// A few recent failures go on from five minutes of them, which a long range may dilute.
		beside = beside || f.Ongoing && slices.ContainsFunc(r.lately, func(v recompute.Verdict) bool {
			return v.Caller == f.Caller && v.Callee == f.Callee && v.Row.Recent == recompute.Share{Failed: f.RecentFailed, Flows: f.RecentFlows} && v.Row.Recent.Failing()
		})
		if len(f.Behind) == 0 && (f.Front || !beside && strings.HasPrefix(f.Callee, callee)) || caller+callee == "" && f.Front {
			r.t.Errorf("%s has %s, which is not due", path, describeRow(f))
		}
	}
}

// withoutRoutes takes out the rows of a relay's routes. Each must count whole routes that no other does, and no outage may be left.
// Which routes share a row depends on their times, and the generated outages of ports judge those.
func (r chainRange) withoutRoutes(path string, rows []api.Failing, v recompute.Verdict) []api.Failing {
	rows = slices.DeleteFunc(rows, func(f api.Failing) bool {
		if f.Caller != v.Caller || f.Callee != v.Callee {
			return false
		}
		parts := v.Parts()
		i := slices.IndexFunc(parts, func(part recompute.Verdict) bool { return describeCounts(f) == describeCounts(rowOf(part)) })
		if i < 0 || !f.Confirmed || isOutage(parts[i]) && !f.Ongoing {
			r.t.Errorf("%s has %s, of the routes %+v", path, describeRow(f), v.Routes)
		} else {
			v = parts[i]
		}
		return true
	})
	if slices.ContainsFunc(v.Routes, recompute.Shares.HadOutage) {
		r.t.Errorf("%s lacks an outage among the routes %+v from %s to %s", path, v.Routes, v.Caller, v.Callee)
	}
	return rows
}

// checkRadius holds the troubles of a chain's callers to the rows, one and two calls from the root.
func (r chainRange) checkRadius(c *chain) {
	for _, root := range c.services[len(c.services)-4:] {
		a := ok[api.BlastAnswer](r.cluster, r.path("blast", "service", root), nil)
		dependents := slices.Concat(a.Confirmed, a.Doubtful)
		for _, caller := range c.services[:2] {
			d := api.Dependent{Path: []string{caller, root}}
			if i := slices.IndexFunc(dependents, func(d api.Dependent) bool { return d.Service == caller }); i >= 0 {
				d = dependents[i]
			}
			due := slices.ContainsFunc(r.whole, func(f api.Failing) bool {
				return f.Caller == caller && f.Ongoing && (f.Callee == d.Path[1] || slices.Contains(f.Targets, d.Path[1]))
			})
			if strings.Contains(d.Path[1], "/app") && due != (d.Trouble == api.CallFailing) {
				r.t.Errorf("%s has %+v, and the rows say %v", r.path("blast", "service", root), d, due)
			}
		}
	}
}

// checkExport holds the rejections in the export of a chain's backends to the verdicts.
func (r chainRange) checkExport(c *chain) {
	text := run(r.t, "export", "--to", r.Addr(0), "--callee", c.name+"app*", "--from", stamp(r.from), "--to-time", stamp(r.to))
	rows, failed := must(csv.NewReader(strings.NewReader(text)).ReadAll()), map[[2]string]int64{}
	for _, row := range rows {
		if row[2] == "front" && strings.Contains(row[0], "/web") {
			failed[[2]string(row)] += must(strconv.ParseInt(row[slices.Index(rows[0], "failed")], 10, 64))
		}
	}
	for _, v := range r.verdicts {
		if v.Targets != nil && picks(v, c.name+"web", c.name+"app") {
			failed[[2]string{v.Caller, v.Callee}] -= v.Row.All.Failed
		}
	}
	for _, f := range ok[api.Failures](r.cluster, r.path("edges", "callee", c.name+"app*"), nil).Failing {
		if f.Brief && f.Front && strings.Contains(f.Caller, "/web") {
			failed[[2]string{f.Caller, f.Callee}] -= f.Failed
		}
	}
	for pair, more := range failed {
		if more != 0 {
			r.t.Errorf("the export from %s has %d more rejections of %v than are due", stamp(r.from), more, pair)
		}
	}
}

// checkMetrics wants a ratio for every outage at a chain's backends, and for no caller without recent failures, unless none of its calls got through.
func (r chainRange) checkMetrics(c *chain, truth *recompute.Map) {
	for _, backend := range c.services[len(c.services)-4:][:3] {
		var text []byte
		asked := time.Now()
		eventually(r.t, func() error {
			if _, text = r.call("/metrics/edges?callee="+url.QueryEscape(backend), nil); !regexp.MustCompile(`(?m)^leasemap_watch_up.* 1$`).Match(text) {
				return fmt.Errorf("the scrape is not whole: %s", text)
			}
			return nil
		})
		for _, caller := range c.services[:2] {
			has := func(test func(recompute.Verdict) bool) bool {
				return slices.ContainsFunc(r.verdicts, func(v recompute.Verdict) bool { return picks(v, caller, backend) && test(v) })
			}
			pages := strings.Contains(string(text), fmt.Sprintf("leasemap_edge_failing_ratio{callee=%q,caller=%q}", backend, caller))
			if pages && !has(func(v recompute.Verdict) bool {
				return v.Sum.Recent.Alarming() || r.goesOnAtFront(v) || v.Targets == nil && v.Sum.Recent.Failing() && v.Sum.All.Failing() && v.Sum.All.Failed > 1
			}) && !r.neverServed(truth, asked, caller, backend) ||
				!pages && has(func(v recompute.Verdict) bool { return isOutage(v) && !v.Uncertain }) {
				r.t.Errorf("that %s fails at %s is %v in the metrics", caller, backend, pages)
			}
		}
	}
}

// neverServed reports whether all of a caller's flows for a backend failed, in the range of a scrape that was made since a time.
func (r chainRange) neverServed(truth *recompute.Map, asked time.Time, caller, backend string) bool {
	for at, now := asked.Truncate(recompute.WindowLength), time.Now(); at.Before(now); at = at.Add(recompute.WindowLength) {
		if slices.ContainsFunc(truth.Verdicts(at.Add(-api.DefaultRange), r.to), func(v recompute.Verdict) bool {
			return picks(v, caller, backend) && v.Row.All.Failed == v.Row.All.Flows
		}) {
			return true
		}
	}
	return false
}

func TestEveryViewOfGeneratedChainsHasTheRecomputedVerdicts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, h, truth := playChains(t, api.RoleFront, 0)
	ranges := h.ranges(c, truth)
	for _, chain := range h.chains {
		ranges[0].checkMetrics(chain, truth)
	}
	for _, r := range ranges {
		rejections := len(slices.DeleteFunc(slices.Clone(r.verdicts), func(v recompute.Verdict) bool { return v.Targets == nil }))
		if t.Logf("%d verdicts, of which %d are on rejections", len(r.verdicts), rejections); rejections < chains {
			t.Error("the history has too few rejections to show anything")
		}
		check := func(path string, rows []api.Failing, caller, callee string) {
			r.recomputed(path, rows, caller, callee)
			r.agree(path, rows, caller, callee)
		}
		check(r.path("edges"), r.whole, "", "")
		check(r.path("changes"), r.rows("changes"), "", "")
		for _, chain := range h.chains {
			r.eachView(chain, check)
			r.checkRadius(chain)
			r.checkExport(chain)
		}
	}
}

// Releases up to 0.4.1 had no role for a front, and so kept no port.
func TestFrontsWithoutTheRoleHideNoOutage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, h, truth := playChains(t, api.RoleService, 0)
	for _, r := range h.ranges(c, truth) {
		for _, v := range r.verdicts {
			for _, target := range v.Targets {
				if !strings.Contains(target, "/app") || strings.Contains(fmt.Sprint(v.Passes), "/node:") || 5*v.Row.All.Failed < v.Sum.All.Flows {
					continue // A machine with no role needs its backend's readiness.
				}
				if !slices.ContainsFunc(r.rows("edges", "callee", target), func(f api.Failing) bool { return f.Caller == v.Caller && f.Callee == v.Callee }) {
					t.Errorf("%s lacks %s", r.path("edges", "callee", target), describeCounts(rowOf(v)))
				}
			}
		}
		for _, chain := range h.chains {
			r.eachView(chain, r.agree)
			r.checkRadius(chain)
		}
	}
}

func TestViewsOfGeneratedChainsAgreeInOpenWindows(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, h, truth := playChains(t, api.RoleFront, 9)
	live := h.ranges(c, truth)[0]
	for _, chain := range h.chains {
		live.eachView(chain, live.agree)
	}
}
