package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A cell is some callers of two backends, blue and green, with a path between that leads to one at a time.
// The last windows of its hour may have an outage. Its methods are the oracle.
type cell struct {
	name  string
	path  []string // Any of gw, proxy and vip. The last has the route, unless it is a proxy.
	moves []int    // The windows in which the path changes its backend.
	// From the window down on, the calls into path[broken] fail, or those into the backend if that is past the end.
	down, broken int
	calls        map[string]func(window int) bool
}

const cellWindows = 360

func newCell(number int, random *rand.Rand) *cell {
	paths := [][]string{{}, {"proxy"}, {"gw"}, {"gw", "proxy"}, {"vip"}}
	c := &cell{name: fmt.Sprintf("cell%02d-", number), path: paths[number%len(paths)], down: cellWindows - 6 - random.IntN(6)}
	if c.broken = number / len(paths) % (len(c.path) + 1); random.IntN(6) == 0 {
		c.down = cellWindows
	}
	for at := 30 + random.IntN(150); at < c.down-2 && len(c.path) > 0 && len(c.moves) < 3; at += 5 + random.IntN(170) {
		c.moves = append(c.moves, at)
	}
	left, joined := 100+random.IntN(230), random.IntN(200)
	c.calls = map[string]func(int) bool{
		"steady": func(int) bool { return true }, "left": func(w int) bool { return w < left }, "joined": func(w int) bool { return w >= joined },
	}
	return c
}

func (c *cell) backend(window int) string {
	n, _ := slices.BinarySearch(c.moves, window+1)
	return []string{"blue", "green"}[n%2]
}

// hops returns the services that a call passes, as probes see it, and whether its last hop fails.
func (c *cell) hops(caller string, window int) (chain []string, failed bool) {
	chain = slices.Concat([]string{caller}, c.path, []string{c.backend(window)})
	if failed = window >= c.down; failed {
		chain = chain[:c.broken+2]
	}
	if len(chain) > 2 && chain[1] == "vip" {
		chain = slices.Delete(chain, 1, 2)
	}
	return chain, failed
}

func (c *cell) victims(backend string) []string {
	if c.down == cellWindows || backend != c.backend(cellWindows) {
		return nil
	}
	return []string{c.name + "joined", c.name + "steady"}
}

// flowsTo counts a caller's flows that can be followed to a backend, from a window on.
func (c *cell) flowsTo(caller, backend string, from int) (flows int64) {
	for w := from; w < cellWindows; w++ {
		chain, _ := c.hops(caller, w)
		if c.calls[caller](w) && c.backend(w) == backend && (chain[len(chain)-1] == backend || slices.Equal(c.path, []string{"gw"})) {
			flows++
		}
	}
	return flows
}

// play sends the cell's hour.
func (c *cell) play(cl *cluster, number int, start time.Time) {
	at := func(window int) time.Time { return start.Add(time.Duration(window) * 10 * time.Second) }
	addresses := map[string]netip.AddrPort{}
	var events []api.Event
	for i, s := range slices.Concat([]string{"blue", "green", "auth", "steady", "left", "joined"}, c.path) {
		addresses[s] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(number), byte(i + 1)}), 80)
		role := map[string]api.Role{"gw": api.RoleGateway, "proxy": api.RoleProxy}[s]
		events = append(events, api.Event{Kind: api.Acquire, Time: at(-6), Address: addresses[s].Addr(), Workload: c.name + s, Service: c.name + s, Role: role})
	}
	route := func(from, to string, window int) {
		events = append(events, api.Event{Kind: api.Route, Time: at(window), Service: c.name + from, Port: 80, Backend: c.name + to, BackendPort: 80})
	}
	if len(c.path) == 2 {
		route("gw", "proxy", -6)
	} else if len(c.path) == 1 && c.path[0] != "proxy" {
		for _, w := range append([]int{-6}, c.moves...) {
			route(c.path[0], c.backend(w), w)
		}
	}
	var flows []api.Flow
	for w := range cellWindows {
		for caller, calls := range c.calls {
			chain, failed := c.hops(caller, w)
			for i := 1; i < len(chain) && calls(w); i++ {
				flows = append(flows, api.Flow{Time: at(w).Add(time.Second), Src: addresses[chain[i-1]], Dst: addresses[chain[i]], Failed: failed && i == len(chain)-1})
			}
		}
		if slices.Contains(c.path, "gw") && w >= cellWindows-20 {
			flows = append(flows, api.Flow{Time: at(w), Src: addresses["gw"], Dst: addresses["auth"]})
		}
	}
	ok[api.LeaseResponse](cl, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: at(-6), Events: events})
	ok[api.FlowResponse](cl, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: uint64(number + 1), CompleteBefore: start, Flows: flows})
}

// victimsIn returns the services that an answer calls failing or hit, but for middleboxes.
func victimsIn(a api.Failures) (victims []string) {
	for _, f := range a.Failing {
		if f.Ongoing && f.Confirmed && !f.Relay {
			victims = append(victims, f.Caller)
		} else if f.Ongoing && f.Confirmed {
			victims = append(victims, f.Behind...)
		}
	}
	slices.Sort(victims)
	return slices.Compact(victims)
}

// A viewer asks about one range of one cell, and holds each view to the oracle.
type viewer struct {
	*cluster
	*cell
	from      int
	begin, to time.Time
}

func (v viewer) asking(view string, pairs ...string) string {
	query := url.Values{"from": {stamp(v.begin)}, "to": {stamp(v.to)}}
	for i := 0; i < len(pairs); i += 2 {
		query.Set(pairs[i], pairs[i+1])
	}
	return "/v1/" + view + "?" + query.Encode()
}

func (v viewer) want(what string, got, want any) {
	if fmt.Sprint(got) != fmt.Sprint(want) {
		v.t.Errorf("%s%v, broken at %d from %d, moves %v, from window %d: %s gives %v, want %v", v.name, v.path, v.broken, v.down, v.moves, v.from, what, got, want)
	}
}

func (v viewer) checkBackend(backend string) {
	victims := v.victims(backend)
	for _, callee := range []string{v.name + backend, v.name + backend[:2] + "*"} {
		edges, blast := ok[api.EdgesAnswer](v.cluster, v.asking("edges", "callee", callee), nil), ok[api.BlastAnswer](v.cluster, v.asking("blast", "service", callee), nil)
		v.want("edges of "+callee, victimsIn(edges.Failures), victims)
		v.want("blast of "+callee, victimsIn(blast.Failures), victims)
		v.want("changes of "+callee, victimsIn(ok[api.ChangesAnswer](v.cluster, v.asking("changes", "callee", callee), nil).Failures), victims)
		var troubled []string
		for _, d := range blast.Ranked.Services {
			if (d.Trouble == api.CallFailing || d.Trouble == api.CallHit) && d.Service != v.name+"gw" {
				troubled = append(troubled, d.Service)
			}
		}
		v.want("the ranking of "+callee, slices.Sorted(slices.Values(troubled)), victims)
	}
	for _, caller := range slices.Sorted(maps.Keys(v.calls)) {
		a := ok[api.ExplainAnswer](v.cluster, v.asking("explain", "caller", v.name+caller, "callee", v.name+backend, "by", "workload"), nil)
		v.want("explain of "+caller+" to "+backend, slices.Contains(victimsIn(a.Failures), v.name+caller), slices.Contains(victims, v.name+caller))
		flows := v.flowsTo(caller, backend, v.from)
		v.want("the breakdown of "+caller+" to "+backend, []int64{a.Breakdown.Flows, a.Breakdown.EdgeFlows}, []int64{flows, flows})
	}
	if len(victims) > 0 && v.from == 0 {
		page := run(v.t, "callers", v.name+backend, "--to", v.Addr(0), "--from", stamp(v.begin), "--to-time", stamp(v.to))
		v.want("the row of the caller that left", regexp.MustCompile(`left .*hit`).FindString(page), "")
	}
	if len(victims) > 0 && v.from > 0 {
		csv := run(v.t, "export", "--to", v.Addr(0), "--callee", v.name+backend, "--from", stamp(v.begin), "--to-time", stamp(v.to))
		if slices.Equal(v.path, []string{"gw", "proxy"}) && v.broken == 1 { // The outage is the proxy's, which refuses a relay.
			v.want("export", []bool{strings.Contains(csv, v.name+"gw,"+v.name+"proxy,relay,"), strings.Contains(csv, v.name+"steady,"+v.name+"proxy,hit,")}, []bool{true, true})
			return
		}
		v.want("export", strings.Count(csv, ",front,") > 0, v.broken < len(v.path) && !slices.Equal(v.path, []string{"gw"}))
	}
}

var scrapedSeries = regexp.MustCompile(`(?m)^leasemap_edge_(flows|failing_ratio|hit)\{.*callee="(.*)",caller="(.*)"\} (.*)$`)

// checkScrape holds /metrics/edges to the oracle. The viewer's range must be the whole hour.
func (v viewer) checkScrape() {
	firstWindow := func() int { return int(time.Since(v.begin.Add(api.DefaultRange)) / (10 * time.Second)) }
	var text []byte
	var first int
	eventually(v.t, func() error {
		first = firstWindow()
		_, text = v.call("/metrics/edges?callee="+v.name+"blue&callee="+v.name+"green", nil)
		if len(regexp.MustCompile(`(?m)^leasemap_watch_up.* 1$`).FindAll(text, -1)) < 2 || firstWindow() != first {
			return fmt.Errorf("the scrape is not whole, or its range has moved: %s", text)
		}
		return nil
	})
	for _, backend := range []string{"blue", "green"} {
		flows := map[string]string{}
		var victims []string
		for _, m := range scrapedSeries.FindAllStringSubmatch(string(text), -1) {
			switch kind, callee, caller := m[1], m[2], strings.TrimPrefix(m[3], v.name); {
			case callee != v.name+backend || slices.Contains(v.path, caller):
			case kind == "flows":
				flows[caller] = m[4]
			default:
				victims = append(victims, v.name+caller)
			}
		}
		slices.Sort(victims)
		v.want("the scrape of "+backend, slices.Compact(victims), v.victims(backend))
		want := map[string]string{}
		for caller := range v.calls {
			if v.flowsTo(caller, backend, 0) > 0 {
				want[caller] = fmt.Sprint(v.flowsTo(caller, backend, first))
			}
		}
		v.want("the scraped flows of "+backend, flows, want)
	}
}

func (v viewer) checkGateway() {
	quiet := func(callee string) (names []string) {
		for _, q := range ok[api.EdgesAnswer](v.cluster, v.asking("edges", "callee", callee), nil).QuietCallers {
			names = append(names, q.Caller)
		}
		return names
	}
	v.want("the quiet callers of gw*", quiet(v.name+"gw*"), quiet(v.name+"gw"))
	b := ok[api.ExplainAnswer](v.cluster, v.asking("explain", "caller", v.name+"steady", "callee", v.name+"gw", "by", "workload"), nil).Breakdown
	v.want("the breakdown of steady to gw", []int64{b.Flows, b.EdgeFlows}, []int{cellWindows - v.from, cellWindows - v.from})
	certainties := map[string]api.Certainty{}
	for _, d := range ok[api.BlastAnswer](v.cluster, v.asking("blast", "service", v.name+"auth"), nil).Ranked.Services {
		certainties[strings.TrimPrefix(d.Service, v.name)] = d.Certainty
	}
	v.want("the radius of auth", []api.Certainty{certainties["gw"], certainties["steady"]}, []api.Certainty{api.Confirmed, api.Possible})
	if v.from > 0 {
		v.want("changes of auth", ok[api.ChangesAnswer](v.cluster, v.asking("changes", "callee", v.name+"auth"), nil).TotalNew, 1)
	}
}

func TestEveryViewAgreesOnWhoCallsFailsAndIsHit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// The hour ends within the last 5 minutes, which is the only range that a scrape has.
	c, start, random := startCluster(t), hoursAgo(1).Add(-time.Minute), rand.New(rand.NewPCG(1, 0))
	end := start.Add(cellWindows * 10 * time.Second)
	cells := make([]*cell, 30)
	var all []string
	for i := range cells {
		cells[i] = newCell(i, random)
		cells[i].play(c, i, start)
		all = slices.Concat(all, cells[i].victims("blue"), cells[i].victims("green"))
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end})
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", CompleteBefore: end})
	c.awaitJudged(start, end)
	for _, cell := range cells {
		viewer{c, cell, 0, start, end}.checkScrape()
	}
	for _, from := range []int{0, cellWindows - 30} {
		v := viewer{c, cells[0], from, start.Add(time.Duration(from) * 10 * time.Second), end}
		v.want("the whole graph", victimsIn(ok[api.EdgesAnswer](c, v.asking("edges", "limit", "0"), nil).Failures), all)
		v.want("all changes", victimsIn(ok[api.ChangesAnswer](c, v.asking("changes", "limit", "0"), nil).Failures), all)
		for _, v.cell = range cells {
			v.checkBackend("blue")
			v.checkBackend("green")
			if slices.Contains(v.path, "gw") {
				v.checkGateway()
			}
		}
	}
}
