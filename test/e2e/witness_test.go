package e2e

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestWitnessBehindABalancerWithARouteGivesNoWarning(t *testing.T) {
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	end, at := start.Add(time.Minute), map[string]netip.AddrPort{}
	events := []api.Event{{Kind: api.Route, Time: start, Service: "edge", Port: 80, Backend: "db"}}
	for i, s := range strings.Fields("edge db good failing hidden") {
		at[s] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + i)}), 80)
		events = append(events, api.Event{Kind: api.Acquire, Time: start, Address: at[s].Addr(), Workload: s, Service: s, Role: map[string]api.Role{"edge": api.RoleGateway}[s]})
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end, Events: events})
	var flows []api.Flow
	warns := map[string]bool{"good": false, "failing": true, "hidden": true}
	for caller := range warns {
		called := start.Add(25 * time.Second)
		if flows = append(flows, api.Flow{Time: called, Src: at[caller], Dst: at["db"], Kind: api.KindWitness, Failed: caller == "failing"}); caller != "hidden" {
			flows = append(flows, api.Flow{Time: called, Src: at[caller], Dst: at["edge"]})
		}
	}
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, WatchingSince: start, CompleteBefore: end, Flows: flows})
	for range c.Nodes() {
		c.edges(start, end, final)
	}
	for caller, want := range warns {
		a := ok[api.EdgesAnswer](c, "/v1/edges?callee=db&caller="+caller+"&from="+stamp(start)+"&to="+stamp(end), nil)
		if slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnUncountedCalls }) != want {
			t.Errorf("%s has the warnings %v", caller, a.Warnings)
		}
	}
}

func TestUncountedCallsArePossibleAndNoAllClear(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	end, names := start.Add(time.Minute), strings.Fields("mesh hidden db api cache pod node outsider ntp-a ntp-b behind slow fading vip app stray peer vpn")
	address := func(s string) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + slices.Index(names, s))}), 80)
	}
	record := func(second time.Duration, src, dst, marks string) api.Flow {
		has := func(mark string) bool { return strings.Contains(marks, mark) }
		f := api.Flow{Time: start.Add(second * time.Second), Src: address(src), Dst: address(dst), Failed: has("failed"), Undirected: has("undirected"), Translated: has("translated")}
		if has("witness") {
			f.Kind = api.KindWitness
		}
		return f
	}
	events := []api.Event{{Kind: api.Route, Time: start, Service: "vip", Port: 80, Backend: "fading"}, {Kind: api.Route, Time: start, Service: "vip", Port: 81, Backend: "stray"}}
	for _, s := range names {
		events = append(events, api.Event{Kind: api.Acquire, Time: start, Address: address(s).Addr(), Workload: s, Service: s, Role: map[string]api.Role{"mesh": api.RoleGateway, "vip": api.RoleFront}[s]})
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end, Events: events})
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, WatchingSince: start, CompleteBefore: end, Flows: []api.Flow{
		record(19, "api", "cache", ""), record(20, "api", "cache", "witness"), // The probes disagree on the window.
		record(25, "pod", "cache", ""), record(25, "node", "cache", "witness"), record(25, "node", "cache", "translated witness"),
		record(25, "hidden", "api", "witness"),
		record(25, "outsider", "pod", ""), record(25, "outsider", "pod", "failed witness"),
		record(25, "app", "vip", "failed witness"),
		record(25, "ntp-a", "ntp-b", "undirected"),
		record(25, "peer", "vpn", ""), record(25, "peer", "vpn", "undirected"), // Only some of its datagrams have a direction.
		record(25, "behind", "mesh", "witness"), record(25, "mesh", "db", ""),
		record(5, "fading", "cache", ""), record(45, "fading", "cache", "witness"),
	}})
	if a := c.edges(start, end, final); a.Flows != 5 {
		t.Errorf("the edges have %d flows", a.Flows)
	}
	c.call("/v1/flows", api.FlowRequest{Source: "slow", Run: "r", Seq: 1, Last: true, Flows: []api.Flow{record(25, "slow", "hidden", "witness")}})
	for range c.Nodes() {
		c.edges(start, end, func(a api.EdgesAnswer) bool { return a.TotalPossible == 9 })
	}
	during := "&from=" + stamp(start) + "&to=" + stamp(end)
	for question, want := range map[string]string{
		"callee=cache":  "",
		"callee=fading": "app>>fading witnessed true",
		"callee=vip":    "app>>vip witnessed true",
		"callee=stray":  "",
		"callee=api":    "hidden>>api witnessed false",
		"caller=hidden": "hidden>>api witnessed false",
		"callee=pod":    "outsider>>pod witnessed true",
		"callee=ntp-a":  "ntp-b>>ntp-a undirected false",
		"callee=ntp-b":  "ntp-a>>ntp-b undirected false",
		"callee=db":     "behind>mesh>db witnessed false",
		"callee=hidden": "slow>>hidden witnessed false",
	} {
		a, got := ok[api.EdgesAnswer](c, "/v1/edges?"+question+during, nil), ""
		for _, p := range a.PossibleCallers {
			got += fmt.Sprintf("%s>%s>%s %s %v", p.Caller, p.Via, p.Callee, p.Reason, p.Failed)
		}
		if warns := slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnUncountedCalls }); got != want || warns != (want != "") {
			t.Errorf("%s gives %q and warns %v; want %q", question, got, a.Warnings, want)
		}
	}
	if a := ok[api.EdgesAnswer](c, "/v1/edges?callee=vpn"+during, nil); len(a.Edges) != 1 || len(a.PossibleCallers) != 1 {
		t.Errorf("the datagram that is in no total is hidden by the edge: %+v", a.PossibleCallers)
	}
	var paths []string
	for _, d := range ok[api.BlastAnswer](c, "/v1/blast?service=cache"+during, nil).Doubtful {
		paths = append(paths, fmt.Sprint(d.Path, d.Certainty))
	}
	if want := []string{"[app fading cache]possible", "[hidden api cache]possible", "[slow hidden api cache]possible"}; !slices.Equal(paths, want) {
		t.Errorf("the blast radius has %q, want %q", paths, want)
	}
	for _, about := range []string{"", "&callee=cache"} {
		a := ok[api.ChangesAnswer](c, "/v1/changes?from="+stamp(start.Add(30*time.Second))+"&to="+stamp(end)+about, nil)
		if gone := a.Doubtful.Vanished; len(gone) != 1 || gone[0].Caller != "fading" || a.TotalVanished == 0 {
			t.Errorf("%d callers are surely gone, and these perhaps: %+v", a.TotalVanished, gone)
		}
	}
	for callee, want := range map[string]bool{"api": true, "cache": false} {
		a := ok[api.ChangesAnswer](c, "/v1/changes?callee="+callee+"&from="+stamp(start.Add(20*time.Second))+"&to="+stamp(start.Add(40*time.Second)), nil)
		if slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnUncountedCalls }) != want {
			t.Errorf("the changes to %s warn %v", callee, a.Warnings)
		}
	}
	for refusal, f := range map[string]api.Flow{"a request goes": {Kind: "request"}, "not flow or witness": {Kind: "witnes"}, "only a witness": {Translated: true}} {
		f.Time, f.Src, f.Dst = time.Now(), address("api"), address("db")
		if status, body := c.call("/v1/flows", api.FlowRequest{Source: "bad", Run: "r", Seq: 1, Flows: []api.Flow{f}}); status != http.StatusBadRequest || !strings.Contains(string(body), refusal) {
			t.Errorf("%+v got %d %s", f, status, body)
		}
	}
}
