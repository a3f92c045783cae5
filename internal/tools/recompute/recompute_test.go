package recompute

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

var epoch = time.Date(2024, 5, 1, 3, 0, 0, 0, time.UTC)

func at(seconds string) time.Time {
	d, _ := time.ParseDuration(seconds + "s")
	return epoch.Add(d)
}

func port(s string) uint16 {
	n, _ := strconv.Atoi(s)
	return uint16(n)
}

// play adds lines of these forms. An address is whole, or the last byte of 10.0.0.x.
//
//	acquire TIME[@EFFECTIVE] ADDRESS WORKLOAD SERVICE [ROLE]
//	hold    the same, until released
//	release TIME[@EFFECTIVE] ADDRESS WORKLOAD
//	route   TIME[@EFFECTIVE] SERVICE PORT [BACKEND BACKEND_PORT]
//	keep    is route, until released
//	retire  TIME[@EFFECTIVE]
//	flow    TIME SRC DST [PORT [failed]]
//
// A line may start with "SOURCE:". The sources east and west each have a network,
// in which 10.244.0.0/16 is local, given as its two halves.
func play(lines []string) Result {
	m := New()
	address := func(s string) netip.Addr {
		if !strings.ContainsAny(s, ".:") {
			s = "10.0.0." + s
		}
		return netip.MustParseAddr(s)
	}
	for _, line := range lines {
		w := append(strings.Fields(line), "", "", "", "")
		var source string
		var scope api.Scope
		if strings.HasSuffix(w[0], ":") {
			source, w = strings.TrimSuffix(w[0], ":"), w[1:]
		}
		if source == "east" || source == "west" {
			scope = api.Scope{Network: source, Local: []netip.Prefix{netip.MustParsePrefix("10.244.0.0/17"), netip.MustParsePrefix("10.244.128.0/17")}}
		}
		when, effective, tooLate := strings.Cut(w[1], "@")
		e, from := api.Event{Kind: api.EventKind(w[0]), Time: at(when)}, time.Time{}
		if tooLate {
			from = at(effective)
		}
		if e.Kind == "hold" {
			e.Kind, e.UntilReleased = api.Acquire, true
		}
		if e.Kind == "keep" {
			e.Kind, e.UntilReleased = api.Route, true
		}
		switch e.Kind {
		case api.Route:
			e.Service, e.Port, e.Backend, e.BackendPort = w[2], port(w[3]), w[4], port(w[5])
		case api.Acquire, api.Release:
			e.Workload, e.Service, e.Role = w[3], w[4], api.Role(w[5])
			if strings.Contains(w[2], "/") {
				e.Prefix = netip.MustParsePrefix(w[2])
			} else {
				e.Address = address(w[2])
			}
		case "retire":
			m.Retire(source, e.Time, from)
			continue
		default:
			mapped := netip.AddrFrom16(address(w[2]).As16())
			src, dst := netip.AddrPortFrom(mapped, 1), netip.AddrPortFrom(address(w[3]), port(w[4]))
			m.AddFlowIn(scope, api.Flow{Time: e.Time, Src: src, Dst: dst, Failed: w[5] == "failed"})
			continue
		}
		m.AddEventFrom(source, scope, e, from)
	}
	return m.Result()
}

const fleet = "acquire 0 1 web-1 web; acquire 0 2 co-1 checkout; acquire 0 3 gw-1 gw gateway; acquire 0 4 lb-1 lb proxy; "

func TestIncidents(t *testing.T) {
	var chain strings.Builder
	for i := range 9 {
		fmt.Fprintf(&chain, "route 0 gw %d gw %d; ", i+1, i+2)
	}
	for name, tc := range map[string]struct{ events, edges string }{
		"a handover at the flow's instant":     {"acquire 5 1 cart-1 cart; flow 4.999999999 1 2; flow 5 1 2", "cart -> checkout 1; web -> checkout 1"},
		"between tenants":                      {"release 5 1 web-1; flow 5 1 2", "(unattributed) -> checkout 1"},
		"a release ends only its own lease":    {"acquire 3 1 cart-1 cart; release 4 1 web-1; flow 5 1 2", "cart -> checkout 1"},
		"an older lease does not come back":    {"acquire 3 1 cart-1 cart; release 4 1 cart-1; flow 5 1 2", "(unattributed) -> checkout 1"},
		"two claims until one is released":     {"acquire 0 1 cart-1 cart; release 6 1 web-1; flow 5 1 2; flow 6 1 2", "(unattributed) -> checkout 1; cart -> checkout 1"},
		"a workload takes its address again":   {"release 2 1 web-1; acquire 4 1 web-1 web; flow 5 1 2", "web -> checkout 1"},
		"a too-late lease spares the past":     {"acquire 2@10 1 cart-1 cart; flow 5 1 2; flow 15 1 2", "cart -> checkout 1; web -> checkout 1"},
		"a too-late lease keeps its own time":  {"acquire 2@10 1 cart-1 cart; acquire 3 1 ads-1 ads; flow 15 1 2", "ads -> checkout 1"},
		"a gateway is not followed on traffic": {"flow 5 1 3 443; flow 5 3 2", "web -> gw (unresolved) 1"},
		"a route that starts in mid window":    {"route 1 gw 443 checkout 80; flow 5 1 3 443; flow 15 1 3 443", "web -> checkout via gw 1; web -> gw (unresolved) 1"},
		"a route that is said again":           {"route 0 gw 443 checkout 80; route 4 gw 443 checkout 80; flow 5 1 3 443", "web -> checkout via gw 1"},
		"two sources' routes that differ":      {"a: keep 0 gw 443 checkout 80; b: keep 10 gw 443 web 80; b: route 20 gw 443; flow 15 1 3 443; flow 25 1 3 443", "web -> checkout via gw 1; web -> gw (unresolved) 1"},
		"a route that flaps":                   {"route 0 gw 443 checkout 80; route 7 gw 443; route 8 gw 443 checkout 80; flow 5 1 3 443", "web -> gw (unresolved) 1"},
		"two routes at one instant":            {"route 0 gw 443 checkout 80; route 0 gw 443 checkout 81; flow 5 1 3 443", "web -> gw (unresolved) 1"},
		"a too-late route":                     {"route 0@10 gw 443 checkout 80; flow 5 1 3 443; flow 15 1 3 443", "web -> checkout via gw 1; web -> gw (unresolved) 1"},
		"a route to a proxy":                   {"route 0 gw 443 lb 80; flow 5 1 3 443; flow 5 4 2; flow 5 4 99", "web -> checkout via gw,lb 1"},
		"a proxy with two backends":            {"flow 5 1 4 80; flow 5 4 2; flow 5 4 1", "web -> lb (unresolved) 1"},
		"a proxy in front of a gateway":        {"route 0 gw 443 checkout 80; flow 5 1 4 80; flow 5 4 3 443", "web -> checkout via lb,gw 1"},
		"a proxy that uses two of its ports":   {"route 0 gw 443 checkout 80; flow 5 1 4 80; flow 5 4 3 443; flow 5 4 3 444", "web -> gw via lb (unresolved) 1"},
		"a loop":                               {"route 0 gw 443 lb 80; route 0 lb 80 gw 443; flow 5 1 3 443", "web -> gw via gw,lb (unresolved) 1"},
		"too many steps":                       {chain.String() + "flow 5 1 3 1", "web -> gw via gw,gw,gw,gw,gw,gw,gw,gw (unresolved) 1"},
	} {
		wantEdges(t, name, tc.events, tc.edges)
	}
}

// wantEdges plays the events in several orders, with and without repeats.
func wantEdges(t *testing.T, name, events, want string) {
	t.Helper()
	for seed := range uint64(5) {
		lines := strings.Split(fleet+events, "; ")
		for _, line := range slices.Clone(lines) {
			if seed%2 == 1 && !strings.Contains(line, "flow") {
				lines = append(lines, line)
			}
		}
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		// A retirement comes after what it releases.
		retires := func(line string) int { return strings.Count(line, "retire") }
		slices.SortStableFunc(lines, func(a, b string) int { return retires(a) - retires(b) })
		total := play(lines).Total()
		var edges []string
		var flows int64
		for _, e := range Sorted(total.Edges) {
			edge := fmt.Sprint(e, " ", total.Edges[e])
			if total.FailedEdges[e] > 0 {
				edge += fmt.Sprint(" failed ", total.FailedEdges[e])
			}
			edges, flows = append(edges, edge), flows+total.Edges[e]
		}
		for _, relayed := range total.Relays {
			flows += relayed
		}
		if got := strings.Join(edges, "; "); got != want || flows != total.Flows() || int(flows) != strings.Count(events, "flow") {
			t.Errorf("%s, seed %d: got %s, with %d flows; want %s", name, seed, got, flows, want)
		}
	}
}

func TestFailedFlowsArePartOfTheirRows(t *testing.T) {
	wantEdges(t, "direct", "flow 5 1 2 80; flow 5 1 2 80 failed; flow 15 1 2 80 failed", "web -> checkout 3 failed 2")
	wantEdges(t, "an edge has its first hop's", "flow 5 1 4 80 failed; flow 5 1 4 80; flow 5 4 2 80", "web -> checkout via lb 2 failed 1")
	wantEdges(t, "a failed relay is evidence", "flow 5 1 4 80; flow 5 4 2 80 failed", "web -> checkout via lb 1")
}

// A replay answers from a result, as a cluster with some grain of history would.
type replay struct {
	Result
	grain       time.Duration
	finalBefore time.Time
}

func (r replay) cover(q client.Query) (api.Coverage, Counts) {
	c := api.Coverage{From: q.From.Truncate(r.grain), To: q.To.Add(r.grain - 1).Truncate(r.grain), FinalBefore: r.finalBefore}
	return c, r.Sum(c.From, c.To)
}

func (r replay) Hops(_ context.Context, q client.Query) (a api.HopsAnswer, _ error) {
	var sum Counts
	a.Coverage, sum = r.cover(q)
	for h, flows := range sum.Hops {
		a.Hops = append(a.Hops, api.Hop{Caller: h.Caller, Callee: h.Callee, Port: h.Port, Flows: flows, Failed: sum.FailedHops[h]})
	}
	return a, nil
}

func (r replay) Edges(_ context.Context, q client.Query) (a api.EdgesAnswer, _ error) {
	var sum Counts
	a.Coverage, sum = r.cover(q)
	for e, flows := range sum.Edges {
		a.Edges = append(a.Edges, api.Edge{Caller: e.Caller, Callee: e.Callee, Via: e.Via.Names(), Unresolved: e.Unresolved, Flows: flows, Failed: sum.FailedEdges[e]})
	}
	for relay, flows := range sum.Relays {
		a.Relays = append(a.Relays, api.Relay{Caller: relay.Caller, Callee: relay.Callee, Flows: flows, Failed: sum.FailedRelays[relay]})
	}
	return a, nil
}

func TestComparisonFindsPlantedFaults(t *testing.T) {
	const truth = fleet + "route 0 gw 443 checkout 80; flow 5 1 3 443; flow 15 3 2; flow 95 1 2"
	for name, tc := range map[string]struct {
		events, finalBefore             string
		grain                           time.Duration
		compared, notFinal, differences int
	}{
		"equal":                   {truth, "120", WindowLength, 3, 0, 0},
		"rolled up":               {truth, "120", time.Minute, 3, 0, 0},
		"not all final":           {truth + "; flow 96 1 2", "90", WindowLength, 2, 1, 0},
		"counted twice":           {truth + "; flow 95 1 2", "120", WindowLength, 3, 0, 2},
		"a flow in an empty gap":  {truth + "; flow 55 1 2", "120", WindowLength, 3, 0, 2},
		"in the next window":      {strings.Replace(truth, "flow 15", "flow 25", 1), "120", WindowLength, 3, 0, 4},
		"a good call as failed":   {truth + " 80 failed", "120", WindowLength, 3, 0, 2},
		"a good relay as failed":  {strings.Replace(truth, "15 3 2", "15 3 2 80 failed", 1), "120", WindowLength, 3, 0, 2},
		"collapsed the wrong way": {truth + "; route 0 gw 443", "120", WindowLength, 3, 0, 2},
	} {
		cluster := replay{play(strings.Split(tc.events, "; ")), tc.grain, at(tc.finalBefore)}
		got, err := play(strings.Split(truth, "; ")).Compare(t.Context(), cluster)
		if err != nil || got.Compared != tc.compared || got.NotFinal != tc.notFinal || len(got.Differences) != tc.differences || (got.Err() != nil) != (tc.differences > 0) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}
