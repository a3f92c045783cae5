package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// A fleetHistory is what each region's scheduler and probe send. In every region the same services run, addresses change
// hands, a gateway's route moves, a proxy has no route, a private range is in use, and the internet is leased.
type fleetHistory struct {
	start, end time.Time
	events     map[*region][]api.Event
	flows      map[*region][]api.Flow
}

var (
	privateScope  = api.Scope{Network: "pods", Local: []netip.Prefix{netip.MustParsePrefix("192.168.0.0/16")}}
	fleetServices = []string{"cart", "checkout", "db", "search", "shop/web", "shop/api"}
)

const (
	gatewayHost, proxyHost = 100, 101
	reusedHosts            = 10
)

func newFleetHistory(seed uint64, all []*region, start time.Time) *fleetHistory {
	random := rand.New(rand.NewPCG(seed, 44))
	h := &fleetHistory{start: start, end: start.Add(time.Minute), events: map[*region][]api.Event{}, flows: map[*region][]api.Flow{}}
	moment := func() time.Time { return start.Add(time.Duration(random.Int64N(int64(time.Minute)))) }
	service := func() string { return fleetServices[random.IntN(len(fleetServices))] }
	for _, r := range all {
		add := func(e api.Event) {
			if e.Kind == api.Acquire {
				e.Workload = fmt.Sprint(r.name, "-", seed, "-", len(h.events[r]))
			}
			h.events[r] = append(h.events[r], e)
		}
		add(api.Event{Kind: api.Acquire, Time: start, Prefix: netip.MustParsePrefix("0.0.0.0/0"), Service: "internet"})
		add(api.Event{Kind: api.Acquire, Time: start, Prefix: netip.PrefixFrom(r.ip(8), 30), Service: "block-of-" + r.name})
		add(api.Event{Kind: api.Acquire, Time: start, Address: r.ip(gatewayHost), Service: "gateway", Role: api.RoleGateway})
		add(api.Event{Kind: api.Acquire, Time: start, Address: r.ip(proxyHost), Service: "proxy", Role: api.RoleProxy})
		add(api.Event{Kind: api.Acquire, Time: start, Address: netip.MustParseAddr("192.168.0.1"), Service: "private-to-" + r.name})
		add(api.Event{Kind: api.Route, Time: start, Service: "gateway", Port: 443, Backend: service()})
		add(api.Event{Kind: api.Route, Time: moment(), Service: "gateway", Port: 443, Backend: service()})
		for host := range reusedHosts {
			add(api.Event{Kind: api.Acquire, Time: start, Address: r.ip(host), Service: service()})
			for range random.IntN(4) {
				if last := h.events[r][len(h.events[r])-1]; last.Kind == api.Acquire && random.IntN(2) == 0 {
					add(api.Event{Kind: api.Release, Time: last.Time.Add(time.Duration(random.IntN(20_000)) * time.Millisecond), Address: last.Address, Workload: last.Workload})
				} else {
					add(api.Event{Kind: api.Acquire, Time: moment(), Address: r.ip(host), Service: service()})
				}
			}
		}
		h.events[r] = slices.DeleteFunc(h.events[r], func(e api.Event) bool { return !e.Time.Before(h.end) })
		random.Shuffle(len(h.events[r]), func(i, j int) { h.events[r][i], h.events[r][j] = h.events[r][j], h.events[r][i] })
		end := func(ofRegion *region) netip.Addr {
			switch n := random.IntN(20); n {
			case 0:
				return netip.MustParseAddr("192.168.0.1")
			case 1:
				return netip.MustParseAddr("203.0.113.9")
			case 2, 3:
				return ofRegion.ip(gatewayHost + n - 2)
			}
			return ofRegion.ip(random.IntN(reusedHosts + 4))
		}
		for range 1500 {
			src, dst := end(r), end(all[random.IntN(len(all))])
			if random.IntN(5) == 0 { // The callee's probe reports it.
				src, dst = dst, src
			}
			if src == r.ip(proxyHost) && random.IntN(20) > 0 {
				dst = r.ip(1)
			}
			h.flows[r] = append(h.flows[r], api.Flow{Time: moment(), Src: netip.AddrPortFrom(src, 40_000), Dst: netip.AddrPortFrom(dst, 443), Failed: random.IntN(50) == 0})
		}
	}
	return h
}

// play sends all flows, and then the leases in shuffled pieces.
func (h *fleetHistory) play(all []*region, seq uint64, between func()) {
	for _, r := range all {
		ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "1", Seq: seq, Scope: privateScope, Flows: h.flows[r], CompleteBefore: h.end})
	}
	const pieces = 3
	for piece := range pieces {
		for _, r := range all {
			n := len(h.events[r])
			ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", Scope: privateScope, Events: h.events[r][piece*n/pieces : (piece+1)*n/pieces], CompleteBefore: h.start})
		}
		between()
	}
	for _, r := range all {
		ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: h.end})
	}
}

// fleetRows has flows and failed flows, by a row's kind, ends, way and regions.
type fleetRows map[string][2]int64

func (rows fleetRows) add(kind, caller, callee, way string, in api.RegionFlows) {
	key := fmt.Sprintf("%s %s@%s -> %s@%s %s", kind, caller, in.Caller, callee, in.Callee, way)
	rows[key] = [2]int64{rows[key][0] + in.Flows, rows[key][1] + in.Failed}
}

// leasesKnownTo returns a region's own leases, and the others' in their own ranges. Those have their region before
// their names, so the recomputation keeps the regions' routes apart.
func leasesKnownTo(r *region, histories []*fleetHistory, all []*region) *recompute.Map {
	m := recompute.New()
	for _, owner := range all {
		prefix := ""
		if owner != r {
			prefix = "region:" + owner.name + "/"
			m.AddEventFrom("nobody", api.Scope{}, api.Event{Kind: api.Acquire, Time: histories[0].start, Prefix: owner.addresses(), Workload: "none", Service: prefix + api.Unattributed}, time.Time{})
		}
		for _, h := range histories {
			for _, e := range h.events[owner] {
				if e.Service != "" {
					e.Service = prefix + e.Service
				}
				if e.Backend != "" {
					e.Backend = prefix + e.Backend
				}
				if owner == r || e.Kind == api.Route || owner.addresses().Contains(e.Range().Addr()) {
					m.AddEventFrom(owner.name, privateScope, e, time.Time{})
				}
			}
		}
	}
	return m
}

// A located is a service in a region.
type located struct{ service, region string }

func (r *region) locate(name string) located {
	if rest, copied := strings.CutPrefix(name, "region:"); copied {
		region, service, _ := strings.Cut(rest, "/")
		return located{service, region}
	} else if name == api.Unattributed {
		return located{name, api.UnknownRegion}
	}
	return located{name, r.name}
}

// recomputed sums what some regions would each work out from their own flows.
func recomputed(histories []*fleetHistory, all, counting []*region, keep func(caller, callee, callerRegion, calleeRegion string) bool) fleetRows {
	rows, last, leased := fleetRows{}, histories[len(histories)-1], map[located]bool{}
	for _, r := range all {
		leased[located{api.Unattributed, r.name}] = true
		for _, h := range histories {
			for _, e := range h.events[r] {
				leased[located{e.Service, r.name}] = true
			}
		}
	}
	type relay struct {
		middlebox located
		callee    string
	}
	counts, relayedTo := map[*region]recompute.Counts{}, map[relay][]string{}
	for _, r := range counting {
		m := leasesKnownTo(r, histories, all)
		for _, f := range last.flows[r] {
			m.AddFlowIn(privateScope, f)
		}
		counts[r] = m.Result().Total()
		for row := range counts[r].Relays {
			key := relay{r.locate(row.Caller), r.locate(row.Callee).service}
			relayedTo[key] = append(relayedTo[key], r.locate(row.Callee).region)
		}
	}
	add := func(kind string, from, to located, way string, flows, failed int64) {
		if keep(from.service, to.service, from.region, to.region) {
			rows.add(kind, from.service, to.service, way, api.RegionFlows{Caller: from.region, Callee: to.region, Flows: flows, Failed: failed})
		}
	}
	for r, counted := range counts {
		for e, flows := range counted.Edges {
			to, via, regions := r.locate(e.Callee), []string{}, []string{}
			for _, name := range e.Via.Names() {
				via, regions = append(via, r.locate(name).service), slices.Compact(slices.Sorted(slices.Values(relayedTo[relay{r.locate(name), to.service}])))
			}
			if len(regions) == 1 {
				to.region = regions[0]
			} else if len(regions) > 1 || !leased[to] {
				to.region = api.UnknownRegion
			}
			add("edge", r.locate(e.Caller), to, fmt.Sprint(via, e.Unresolved), flows, counted.FailedEdges[e])
		}
		for relay, flows := range counted.Relays {
			add("relay", r.locate(relay.Caller), r.locate(relay.Callee), "", flows, counted.FailedRelays[relay])
		}
		for hop, flows := range counted.Hops {
			add("hop", r.locate(hop.Caller), r.locate(hop.Callee), fmt.Sprint(hop.Port), flows, counted.FailedHops[hop])
		}
	}
	return rows
}

// rows returns a region's final answers. It leaves out the edges that only pass through the question's callee.
func (r *region) rows(query string, keep func(caller, callee, callerRegion, calleeRegion string) bool) fleetRows {
	r.t.Helper()
	rows, seen := fleetRows{}, map[string]bool{}
	add := func(kind, caller, callee, way string, flows int64, regions []api.RegionFlows) {
		for _, in := range regions {
			if flows -= in.Flows; keep(caller, callee, in.Caller, in.Callee) || kind != "edge" || strings.HasPrefix(way, "[]") {
				rows.add(kind, caller, callee, way, in)
			}
		}
		key := fmt.Sprint(kind, " ", caller, " ", callee, " ", way)
		if flows != 0 || seen[key] {
			r.t.Errorf("%s: the row %s is there twice, or its regions %v lack %d flows", query, key, regions, flows)
		}
		seen[key] = true
	}
	a := r.finalEdges(query)
	for _, e := range a.Edges {
		add("edge", e.Caller, e.Callee, fmt.Sprint(e.Via, e.Unresolved), e.Flows, e.Regions)
	}
	for _, relay := range a.Relays {
		add("relay", relay.Caller, relay.Callee, "", relay.Flows, relay.Regions)
	}
	for _, h := range whole(r, "/v1/hops?limit=0&"+query, func(a *api.HopsAnswer) (api.Coverage, bool) { return a.Coverage, a.IsFinal() }).Hops {
		add("hop", h.Caller, h.Callee, fmt.Sprint(h.Port), h.Flows, h.Regions)
	}
	if slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == "lease_too_late" || w.Code == "conflicting_leases" }) {
		r.t.Errorf("a sound fleet has notices: %v", a.Warnings)
	}
	return rows
}

func (rows fleetRows) mustEqual(t *testing.T, want fleetRows, what string) {
	t.Helper()
	keys := maps.Clone(want)
	maps.Copy(keys, rows)
	wrong := slices.DeleteFunc(slices.Sorted(maps.Keys(keys)), func(key string) bool { return rows[key] == want[key] })
	if len(wrong) > 0 || len(want) == 0 {
		t.Errorf("%s: %d of %d rows differ", what, len(wrong), len(want))
	}
	for _, key := range wrong[:min(len(wrong), 5)] {
		t.Errorf("%s has %v, want %v", key, rows[key], want[key])
	}
}

func TestEveryRegionAnswersWithTheSumOfAllRegionsRecomputations(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west", "north")
	join(all, 12*time.Millisecond)
	everything := func(_, _, _, _ string) bool { return true }
	var histories []*fleetHistory
	start := hoursAgo(1)
	for seed, fault := range []func(){
		func() {},
		func() { all[1].cutOff(true) },
		func() { // Whichever node copies the leases, and whichever serves them, is gone for one piece.
			for _, r := range all[:2] {
				node := len(histories) % r.Nodes()
				for _, g := range ok[api.Status](r.cluster, "/v1/status", nil).Groups {
					if g.Name == "control" && g.Leader != "" {
						must(fmt.Sscanf(g.Leader, "node-%d", &node))
					}
				}
				must(0, r.Kill(node))
				r.start()
			}
		},
	} {
		h, piece := newFleetHistory(uint64(seed), all, start.Add(time.Duration(seed)*time.Minute)), 0
		histories = append(histories, h)
		h.play(all, uint64(seed+1), func() {
			time.Sleep(500 * time.Millisecond) // So that the copies have each wrong owner for a while.
			if piece++; piece == 1 {
				fault()
			}
		})
		all[1].cutOff(false)
		want := recomputed(histories, all, all, everything)
		for _, r := range all {
			r.rows(during(h.start, h.end), everything).mustEqual(t, want, fmt.Sprintf("history %d at %s", seed, r.name))
		}
	}

	h := histories[len(histories)-1]
	span := during(h.start, h.end)
	for query, keep := range map[string]func(caller, callee, from, to string) bool{
		"callee=checkout":                       func(_, callee, _, _ string) bool { return callee == "checkout" },
		"caller=gateway":                        func(caller, _, _, _ string) bool { return caller == "gateway" },
		"callee=(unattributed)":                 func(_, callee, _, _ string) bool { return callee == api.Unattributed },
		"caller=private-to-north":               func(caller, _, _, _ string) bool { return caller == "private-to-north" },
		"caller=shop/*&callee=db":               func(caller, callee, _, _ string) bool { return strings.HasPrefix(caller, "shop/") && callee == "db" },
		"callee_region=west":                    func(_, _, _, to string) bool { return to == "west" },
		"callee_region=unknown":                 func(_, _, _, to string) bool { return to == api.UnknownRegion },
		"callee=*&callee_region=north":          func(_, callee, _, to string) bool { return to == "north" && callee != api.Unattributed },
		"callee=cart&caller_region=north":       func(_, callee, from, _ string) bool { return callee == "cart" && from == "north" },
		"caller_region=east&callee_region=west": func(_, _, from, to string) bool { return from == "east" && to == "west" },
	} {
		all[0].rows(span+"&"+query, keep).mustEqual(t, recomputed(histories, all, all, keep), query)
	}
	all[0].rows(span+"&region=north", everything).mustEqual(t, recomputed(histories, all, all[2:], everything), "region=north")
	checkOtherViews(t, all, h)
	checkExportedLeases(t, all[1], h)
}

// checkOtherViews compares each with the edges, which have been checked.
func checkOtherViews(t *testing.T, all []*region, h *fleetHistory) {
	span := during(h.start, h.end)
	edges, byCaller := all[0].finalEdges(span+"&callee=checkout"), map[string]int64{}
	for _, e := range edges.Edges {
		byCaller[e.Caller] += e.Flows
	}
	same := func(view string, got map[string]int64) {
		if !maps.Equal(got, byCaller) {
			t.Errorf("%s has %v, and the edges %v", view, got, byCaller)
		}
	}
	if top := all[1].finalEdges(span + "&callee=checkout"); !slices.EqualFunc(top.Edges, edges.Edges, func(a, b api.Edge) bool { return fmt.Sprint(a) == fmt.Sprint(b) }) {
		t.Errorf("two regions list %v and %v", top.Edges, edges.Edges)
	}
	top := whole(all[1], "/v1/edges?limit=2&callee=checkout&"+span, func(a *api.EdgesAnswer) (api.Coverage, bool) { return a.Coverage, true })
	if fmt.Sprint(top.Edges) != fmt.Sprint(edges.Edges[:2]) || top.Total != edges.Total || top.Flows != edges.Flows {
		t.Errorf("the limit keeps %v of %d, want %v of %d", top.Edges, top.Total, edges.Edges[:2], edges.Total)
	}
	got := map[string]int64{}
	for _, s := range whole(all[1], "/v1/series?callee=checkout&"+span, func(a *api.SeriesAnswer) (api.Coverage, bool) { return a.Coverage, true }).Series {
		for _, flows := range s.Flows {
			got[s.Caller] += flows
		}
	}
	same("the series", got)

	checkChanges(t, all, h, byCaller)

	got = map[string]int64{"checkout": byCaller["checkout"]}
	blast := whole(all[2], "/v1/blast?service=checkout&"+span, func(a *api.BlastAnswer) (api.Coverage, bool) { return a.Coverage, true })
	for _, d := range blast.Confirmed {
		if d.Depth == 1 && d.Service != "gateway" {
			got[d.Service] = d.Flows
		}
	}
	same("the blast radius", got)

	explained := whole(all[2], "/v1/explain?caller=cart&callee=checkout&by=workload&limit=100&"+span, func(a *api.ExplainAnswer) (api.Coverage, bool) { return a.Coverage, true })
	counted := map[string]bool{}
	for _, s := range explained.Samples {
		if counted[s.Region] = true; s.SrcHolder.Service != "cart" || !strings.HasPrefix(s.SrcHolder.Workload, s.SrcHolder.Region) {
			t.Errorf("a sample's caller is %+v", s.SrcHolder)
		}
	}
	if b := explained.Breakdown; b == nil || b.Flows != byCaller["cart"] || b.EdgeFlows != b.Flows || !maps.Equal(counted, map[string]bool{"north": true}) {
		t.Errorf("%d flows are explained by %+v, with samples from %v", byCaller["cart"], b, counted)
	}
	if said := warningOf(explained.Coverage, api.WarnSamplesMissing); !strings.HasPrefix(said, "In east, west: Raw flows stay") {
		t.Errorf("of the other regions' samples it says %q", said)
	}
	found := ok[api.ServicesAnswer](all[0].cluster, "/v1/services?q=private", nil)
	if got := fmt.Sprint(found.Total, found.Services); got != "3 [{private-to-east service} {private-to-west service} {private-to-north service}]" {
		t.Errorf("the search finds %s", got)
	}
}

func checkChanges(t *testing.T, all []*region, h *fleetHistory, byCaller map[string]int64) {
	span, got := during(h.start, h.end), map[string]int64{}
	empty := "&base_from=" + stamp(h.start.Add(-time.Minute)) + "&base_to=" + stamp(h.start)
	before := all[0].finalEdges(during(h.start.Add(-time.Minute), h.start) + "&callee=checkout")
	for _, e := range before.Edges {
		got[e.Caller] += e.Flows
	}
	for _, scope := range []string{"&callee=checkout", ""} {
		changes := whole(all[2], "/v1/changes?limit=0&factor=1.01&"+span+empty+scope, func(a *api.ChangesAnswer) (api.Coverage, bool) { return a.Coverage, true })
		listed := 0
		for _, c := range slices.Concat(changes.New, changes.Changed, changes.Vanished, changes.Doubtful.Changed) {
			if c.Callee != "checkout" || c.Caller == "gateway" || c.Caller == "proxy" {
				continue
			}
			if listed++; c.Flows != byCaller[c.Caller] || c.BaseFlows != got[c.Caller] || len(c.Regions)+len(c.BaseRegions) == 0 {
				t.Errorf("the change %+v differs from the edges' %d and %d flows", c, byCaller[c.Caller], got[c.Caller])
			}
		}
		if listed == 0 {
			t.Errorf("no change is listed: %+v", changes)
		}
	}
}

func checkExportedLeases(t *testing.T, r *region, h *fleetHistory) {
	claims, flows := filepath.Join(t.TempDir(), "claims.json"), filepath.Join(t.TempDir(), "flows.json")
	must(0, os.WriteFile(claims, []byte(run(t, "leases", "export", "--from", stamp(h.start), "--to", r.Addr(0))), 0o600))
	must(0, os.WriteFile(flows, must(json.Marshal(api.FlowRequest{Source: "probe", Run: "1", Seq: 1, Scope: privateScope, Flows: h.flows[r]})), 0o600))
	run(t, "recompute", "--to", r.Addr(1), "--wait", "1m", "--claims", claims, "--network", "pods", "--local", "192.168.0.0/16", flows)
}
