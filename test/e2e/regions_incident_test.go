package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A regionScene has regions in which each service has the same host number.
type regionScene struct {
	start  time.Time
	events map[*region][]api.Event
	flows  map[*region][]api.Flow
	seq    uint64
}

var sceneHosts = []string{"web", "cart", "checkout", "gateway", "billing", "proxy", "stock", "kiosk"}

func (r *region) host(service string) netip.Addr { return r.ip(1 + slices.Index(sceneHosts, service)) }

func newRegionScene(all []*region) *regionScene {
	s := &regionScene{start: hoursAgo(1), events: map[*region][]api.Event{}, flows: map[*region][]api.Flow{}}
	for _, r := range all {
		for _, service := range sceneHosts {
			role := map[string]api.Role{"gateway": api.RoleGateway, "proxy": api.RoleProxy}[service]
			s.events[r] = append(s.events[r], api.Event{Kind: api.Acquire, Time: s.start, Address: r.host(service), Workload: r.name + "-" + service, Service: service, Role: role})
		}
		s.events[r] = append(s.events[r], api.Event{Kind: api.Route, Time: s.start, Service: "gateway", Port: 443, Backend: "billing"})
	}
	return s
}

func (s *regionScene) at(second int) time.Time {
	return s.start.Add(time.Duration(second) * time.Second)
}

// calls has the caller's region count so many calls a second in [from, to).
func (s *regionScene) calls(n int, in *region, caller string, callee netip.Addr, from, to int, failed bool) {
	for second := from; second < to; second++ {
		flow := api.Flow{Time: s.at(second), Src: netip.AddrPortFrom(in.host(caller), 40_000), Dst: netip.AddrPortFrom(callee, 443), Failed: failed}
		s.flows[in] = append(s.flows[in], slices.Repeat([]api.Flow{flow}, n)...)
	}
}

func (s *regionScene) send(complete int, all ...*region) {
	s.seq++
	for _, r := range all {
		ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", Events: s.events[r], CompleteBefore: s.at(complete)})
		ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "1", Seq: s.seq, Flows: s.flows[r], CompleteBefore: s.at(complete)})
		s.events[r], s.flows[r] = nil, nil
	}
}

func failingRows(a api.Failures) (rows []string) {
	for _, f := range a.Failing {
		in := append(f.Regions, api.RegionFlows{})[0]
		rows = append(rows, fmt.Sprintf("%s@%s>%s@%s ongoing=%v behind=%v targets=%v", f.Caller, in.Caller, f.Callee, in.Callee, f.Ongoing, f.Behind, f.Targets))
	}
	return rows
}

func edgeRows(a api.EdgesAnswer) (rows []string) {
	for _, e := range a.Edges {
		for _, in := range e.Regions {
			rows = append(rows, fmt.Sprintf("%s@%s>%s@%s %d", e.Caller, in.Caller, e.Callee, in.Callee, in.Flows))
		}
	}
	return rows
}

func wantRows(t *testing.T, what string, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s:\n got %q\nwant %q", what, got, want)
	}
}

func warningOf(c api.Coverage, code api.WarningCode) string {
	for _, w := range c.Warnings {
		if w.Code == code {
			return w.Message
		}
	}
	return ""
}

func TestFailuresAreJudgedForEachPairOfRegionsAndFollowedAcrossThem(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 12*time.Millisecond)
	east, west, s := all[0], all[1], newRegionScene(all)
	// One call in a hundred crosses, and all those fail. A Service in west has that pod as its outside endpoint.
	s.calls(99, east, "web", east.host("checkout"), 0, 120, false)
	s.calls(1, west, "web", east.host("checkout"), 0, 60, false)
	s.calls(1, west, "web", east.host("checkout"), 60, 120, true)
	s.events[west] = append(s.events[west],
		api.Event{Kind: api.Acquire, Time: s.at(5), Address: east.host("checkout"), Workload: "endpoint-1", Service: "outside", UntilReleased: true},
		api.Event{Kind: api.Acquire, Time: s.start, Address: east.ip(99), Workload: "endpoint-2", Service: "outside"})
	s.calls(1, west, "kiosk", east.ip(99), 0, 120, false)
	// West's cart calls through east's gateway, whose relays fail. West's own gateway is well.
	s.calls(2, west, "cart", east.host("gateway"), 0, 120, false)
	s.calls(2, east, "gateway", east.host("billing"), 0, 60, false)
	s.calls(2, east, "gateway", east.host("billing"), 60, 120, true)
	s.calls(2, west, "web", west.host("gateway"), 0, 120, false)
	s.calls(2, west, "gateway", west.host("billing"), 0, 120, false)
	// West's kiosk calls east's proxy, which has no route and then refuses it. East's probe witnesses that.
	s.calls(2, west, "kiosk", east.host("proxy"), 0, 60, false)
	s.calls(2, west, "kiosk", east.host("proxy"), 60, 120, true)
	s.calls(2, east, "proxy", east.host("stock"), 0, 60, false)
	// West's proxy has another backend, which is down. Billing stops at that proxy, and east's gateway has a call of its own to it.
	s.calls(1, west, "billing", west.host("proxy"), 0, 120, false)
	s.calls(1, east, "gateway", west.host("proxy"), 0, 120, false)
	s.calls(2, west, "proxy", west.host("kiosk"), 10, 60, false)
	s.calls(2, west, "proxy", west.host("kiosk"), 60, 120, true)
	for _, f := range s.flows[west] {
		if f.Kind = api.KindWitness; east.addresses().Contains(f.Dst.Addr()) && f.Dst.Addr() != east.ip(99) {
			s.flows[east] = append(s.flows[east], f)
		}
	}
	s.send(120, all...)

	span := during(s.start, s.at(120))
	for _, r := range all {
		a := r.finalEdges(span + "&callee=checkout")
		wantRows(t, "checkout's callers", edgeRows(a), "web@east>checkout@east 11880", "web@west>checkout@east 120")
		wantRows(t, "checkout's failures", failingRows(a.Failures), "web@west>checkout@east ongoing=true behind=[] targets=[]")
		if len(a.PossibleCallers) > 0 || slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code != api.WarnNoLeaseSource }) {
			t.Errorf("a call between regions has %v and %v", a.PossibleCallers, a.Warnings)
		}
		if a = r.finalEdges(span + "&callee=outside"); a.Flows != 120 {
			t.Errorf("the endpoint that east has not leased has %v", edgeRows(a))
		}
		for _, question := range []string{"callee=billing", "caller=cart", "caller=gateway", "callee=billing&callee_region=east", "callee=billing&match=car"} {
			wantRows(t, question, failingRows(r.finalEdges(span+"&"+question).Failures), "gateway@east>billing@east ongoing=true behind=[cart] targets=[]")
		}
		for _, question := range []string{"caller=web&callee=billing", "callee=billing&callee_region=west"} {
			wantRows(t, question, failingRows(r.finalEdges(span+"&"+question).Failures))
		}
		a = r.finalEdges(span + "&callee=stock")
		// A remote proxy is followed only by routes.
		if !strings.Contains(warningOf(a.Coverage, api.WarnTargetUnknown), "Calls have failed at proxy") || len(a.Failing) > 0 {
			t.Errorf("stock has the failures %q, and warns of %v", failingRows(a.Failures), a.Warnings)
		}
		wantRows(t, "the proxy's failures", failingRows(r.finalEdges(span+"&callee=proxy&callee_region=east").Failures), "kiosk@west>proxy@east ongoing=true behind=[] targets=[]")
		if got := fmt.Sprint(a.PossibleCallers); len(a.PossibleCallers) != 1 || !strings.HasPrefix(got, "[{kiosk proxy unresolved") || warningOf(a.Coverage, api.WarnUncountedCalls) != "" {
			t.Errorf("stock's possible callers are %s, with %v", got, a.Warnings)
		}
		blast := whole(r, "/v1/blast?service=billing&"+span, func(a *api.BlastAnswer) (api.Coverage, bool) { return a.Coverage, true })
		if got := blast.Ranked.Services[0]; got.Service != "cart" || got.Trouble != api.CallHit || blast.Ranked.Services[1].Trouble != "" {
			t.Errorf("the blast radius ranks %+v", blast.Ranked.Services)
		}
		blast = whole(r, "/v1/blast?service=kiosk&"+span, func(a *api.BlastAnswer) (api.Coverage, bool) { return a.Coverage, true })
		if !slices.ContainsFunc(blast.Ranked.Services, func(d api.Dependent) bool {
			return d.Service == "gateway" && d.Certainty == api.Possible && d.Depth == 1
		}) {
			t.Errorf("the gateway's own call is not possible in %+v", blast.Ranked.Services)
		}
		wantRows(t, "kiosk's failures", failingRows(blast.Failures), "proxy@west>kiosk@west ongoing=true behind=[billing] targets=[]")
	}
	page := run(t, "callers", "*", "--callee-region", "east", "--caller-region", "west", "--from", stamp(s.start), "--to-time", stamp(s.at(120)), "--to", east.Addr(0))
	if !strings.Contains(page, "west>east") || !strings.Contains(page, "cart") || strings.Contains(page, "11,880") {
		t.Errorf("what still calls east:\n%s", page)
	}
	if who := ok[api.WhoisAnswer](west.cluster, "/v1/whois?address="+east.host("cart").String(), nil); who.Service != "cart" || who.Workload != "east-cart" || who.Region != "east" {
		t.Errorf("whois answers %+v", who)
	}
}

func TestRegionIsCutOffAndHealsAndIsRetired(t *testing.T) {
	t.Parallel()
	all := startRegions(t, "east", "west", "north")
	east, west, north, s := all[0], all[1], all[2], newRegionScene(all)
	join(all[:2], 12*time.Millisecond)
	west.add(north, 0)
	eventually(t, func() error {
		if a := ok[api.EdgesAnswer](east.cluster, "/v1/edges", nil); !strings.Contains(warningOf(a.Coverage, api.WarnPartial), "region north is known to west") {
			return fmt.Errorf("east does not miss north: %v", a.Warnings)
		}
		return nil
	})
	east.add(north, 0)
	north.add(east, 0)
	north.add(west, 0)
	s.calls(1, east, "web", west.host("cart"), 0, 60, false)
	s.calls(1, west, "kiosk", west.host("cart"), 0, 60, false)
	s.send(60, all...)
	before := east.finalEdges(during(s.start, s.at(60)))

	// During the cut, cart's address goes to stock.
	west.cutOff(true)
	s.events[west] = []api.Event{{Kind: api.Acquire, Time: s.at(90), Address: west.host("cart"), Workload: "stock-2", Service: "stock"}}
	s.calls(1, east, "web", west.host("cart"), 60, 120, false)
	s.send(120, all...)
	for range 3 {
		a := ok[api.EdgesAnswer](east.cluster, "/v1/edges?callee=cart&"+during(s.start, s.at(120)), nil)
		i := slices.IndexFunc(a.Regions, func(r api.RegionCoverage) bool { return r.Name == "west" })
		if !a.Partial || !strings.Contains(warningOf(a.Coverage, api.WarnPartial), "region west") || a.Regions[i].Reached || a.FinalBefore.After(before.FinalBefore) {
			t.Errorf("during the cut, east answers with %+v", a.Coverage)
		}
	}
	eventually(t, func() error {
		a := ok[api.EdgesAnswer](west.cluster, "/v1/edges?region=west&"+during(s.start, s.at(120)), nil)
		if got := edgeRows(a); a.Partial || !slices.Equal(got, []string{"kiosk@west>cart@west 60"}) {
			return fmt.Errorf("alone, west has %v and %v", got, a.Warnings)
		}
		return nil
	})
	west.cutOff(false)
	wantRows(t, "after the cut", edgeRows(north.finalEdges(during(s.start, s.at(120)))), "web@east>cart@west 90", "kiosk@west>cart@west 60", "web@east>stock@west 30")

	// West is lost when its leases have got to 135 s.
	s.send(135, west)
	eventually(t, func() error {
		for _, source := range ok[api.SourcesAnswer](east.cluster, "/v1/sources?kind=leases", nil).Sources {
			if source.Name == "region:west" && source.Progress.Equal(s.at(135)) {
				return nil
			}
		}
		return fmt.Errorf("east has not copied west's progress")
	})
	must(west.Down())
	s.calls(1, east, "web", west.host("cart"), 120, 180, false)
	s.send(180, east, north)
	for _, r := range []*region{east, north} {
		run(t, "regions", "retire", "west", "--yes", "--to", r.Addr(0))
	}
	wantRows(t, "after the retirement", edgeRows(east.finalEdges("region=east&"+during(s.at(120), s.at(180)))), "web@east>(unattributed)@unknown 50", "web@east>stock@west 10")
	if a := ok[api.EdgesAnswer](east.cluster, "/v1/edges?"+during(s.start, s.at(60)), nil); !strings.Contains(warningOf(a.Coverage, api.WarnPartial), "region west was retired") {
		t.Errorf("the time before has %v", a.Warnings)
	}
	if a := ok[api.EdgesAnswer](east.cluster, "/v1/edges?"+during(time.Now().Add(time.Minute), time.Now().Add(2*time.Minute)), nil); len(a.Regions) != 2 {
		t.Errorf("the time after has %v", a.Regions)
	}
}

func refused(t *testing.T, reason string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), program(), args...).CombinedOutput(); err == nil || !strings.Contains(string(out), reason) {
		t.Errorf("leasemap %s: %v, %s\nwant a refusal with %q", strings.Join(args, " "), err, out, reason)
	}
}

func TestClusterWithDataBecomesARegionAndWrongPeersAreRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "credentials")
	run(t, "credentials", dir, "127.0.0.1")
	run(t, "credentials", "add-token", dir, "regions", "east")
	east := &region{cluster: startCluster(t), name: "east", number: 1}
	s := newRegionScene([]*region{east})
	s.calls(1, east, "web", east.host("cart"), 0, 60, false)
	s.send(60, east)
	if a := east.finalEdges(during(s.start, s.at(60))); a.Regions != nil || a.Edges[0].Regions != nil {
		t.Errorf("a cluster that is no region answers with %+v", a)
	}

	// West has credentials, which "up" does not give.
	west := planCluster(t, map[string]string{"credentials": filepath.Join(dir, "hosts", "127.0.0.1"), "region": "west", "region-ranges": "10.0.0.0/8"})
	west.startWith(dir)
	ca, toEast := filepath.Join(dir, "ca.pem"), []string{"--to", east.Addr(0)}
	toWest := []string{"--to", strings.Join(west.Addrs(), ","), "--ca", ca, "--token", "@" + filepath.Join(dir, "admin.token")}
	add := func(name, token string) []string {
		return append([]string{"regions", "add", name, "--at", strings.Join(west.Addrs(), ","), "--region-ca", ca, "--region-token", token}, toEast...)
	}
	token := "@" + filepath.Join(dir, "tokens", "regions", "east.token")
	eventually(t, func() error {
		return exec.CommandContext(t.Context(), program(), append([]string{"regions"}, toWest...)...).Run()
	})
	refused(t, "is no region", "callers", "cart", "--callee-region", "east", "--to", east.Addr(0))
	refused(t, "this cluster is no region yet", add("west", token)...)
	run(t, append([]string{"regions", "set", "east", "--region-ranges", "10.1.0.0/16"}, toEast...)...)
	refused(t, "keeps its name", append([]string{"regions", "set", "south", "--region-ranges", "10.1.0.0/16"}, toEast...)...)
	refused(t, "range 10.0.0.0/8 of region west overlaps range 10.1.0.0/16 of region east", add("west", token)...)
	run(t, append([]string{"regions", "set", "west", "--region-ranges", "10.2.0.0/16"}, toWest...)...)
	refused(t, "this is region west, not north", add("north", token)...)
	refused(t, "the token is not one of this cluster's", add("west", "lm-regions-WRONG")...)
	refused(t, "needs the regions token", add("west", "@"+filepath.Join(dir, "read.token"))...)
	refused(t, "needs the regions token", add("west", "@"+filepath.Join(dir, "admin.token"))...)
	refused(t, "needs the read token", "callers", "cart", "--to", west.Addr(0), "--ca", ca, "--token", token)
	refused(t, "HTTP request to an HTTPS server", append([]string{"regions", "add", "west", "--at", west.Addr(0)}, toEast...)...)
	refused(t, "give --yes", append([]string{"regions", "retire", "west"}, toEast...)...)
	eventually(t, func() error { return exec.CommandContext(t.Context(), program(), add("west", token)...).Run() })
	refused(t, "overlaps range 10.2.0.0/16 of region west", append([]string{"regions", "set", "east", "--region-ranges", "10.0.0.0/14"}, toEast...)...)
	refused(t, `no region is named "south"`, "callers", "cart", "--region", "south", "--to", east.Addr(0))

	a := whole(east, "/v1/edges?"+during(s.start, s.at(60)), func(a *api.EdgesAnswer) (api.Coverage, bool) { return a.Coverage, len(a.Regions) == 2 })
	wantRows(t, "the flows from before", edgeRows(a), "web@east>cart@east 60")
	if warningOf(a.Coverage, api.WarnRegionAdded) == "" {
		t.Errorf("the time before west was added has only %v", a.Warnings)
	}
	if list := run(t, append([]string{"regions", "--json"}, toEast...)...); strings.Contains(list, strings.TrimSpace(string(must(os.ReadFile(token[1:]))))) {
		t.Errorf("the list shows the token: %s", list)
	}
}

func TestLongCutParksOnlyTheCallsAcrossIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 12*time.Millisecond)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.calls(1, east, "web", west.host("cart"), 0, 60, false)
	s.send(60, all...)
	east.finalEdges(during(s.start, s.at(60)))

	// Both sides reuse addresses for half an hour. A new call begins within east, and the calls across the cut fail.
	const end = 1860
	west.cutOff(true)
	for _, r := range all {
		other := all[2-r.number]
		s.events[r] = []api.Event{{Kind: api.Acquire, Time: s.at(600), Address: r.host("cart"), Workload: r.name + "-stock-2", Service: "stock"}}
		s.calls(1, r, "web", other.host("cart"), 60, end, r == east)
	}
	s.calls(1, east, "kiosk", east.host("billing"), end-120, end, false)
	s.send(end, all...)
	eventually(t, func() error {
		a := ok[api.EdgesAnswer](east.cluster, "/v1/edges?"+during(s.at(60), s.at(end)), nil)
		if len(a.Edges) != 2 || a.Edges[0].Callee != "cart" || a.Edges[0].ParkedFlows != end-60 || !a.Edges[1].Confirmed || a.Edges[1].ParkedFlows > 0 {
			return fmt.Errorf("during the cut east has %+v", a.Edges)
		}
		return nil
	})
	changes := ok[api.ChangesAnswer](east.cluster, "/v1/changes?"+during(s.at(end-120), s.at(end)), nil)
	if found := changes.Doubtful.New; !changes.Partial || len(found) != 1 || found[0].Caller != "kiosk" || changes.TotalNew > 0 {
		t.Errorf("during the cut the changes are %+v", changes)
	}
	west.cutOff(false)
	for _, r := range all {
		a := r.finalEdges(during(s.at(60), s.at(end)))
		wantRows(t, "after the cut", edgeRows(a), "web@east>stock@west 1260", "web@west>stock@east 1260", "web@east>cart@west 540", "web@west>cart@east 540", "kiosk@east>billing@east 120")
		if len(a.Warnings) > 0 {
			t.Errorf("after the cut %s warns %v", r.name, a.Warnings)
		}
	}
}
