package e2e

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/internal/tools/recompute/rejudge"
)

// workload gives a service an address, under a name for calls.
func (in *incident) workload(name, service, zone, version string) api.Event {
	in.addresses[name] = netip.MustParseAddr(fmt.Sprintf("2001:db8::%x:1", len(in.addresses)))
	return api.Event{Kind: api.Acquire, Time: in.at(4000), Address: in.addresses[name], Workload: name, Service: service, Node: name, Zone: zone, Version: version}
}

func TestOutagesNameTheirZone(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	in := &incident{cluster: startCluster(t), end: hoursAgo(0).Add(-10 * time.Second), addresses: map[string]netip.Addr{}}
	in.events = append(in.events, in.workload("web", "web", "a", ""), in.workload("lone", "lone", "b", "v1"))
	// Zone b is lost twice, and has yet to come back.
	in.calls("web", "lone", 80, 900, 0, 700, 600, 60, 0)
	for _, service := range []string{"cart", "mail", "search"} {
		for _, zone := range []string{"a", "b", "c"} {
			in.events = append(in.events, in.workload(service+zone, service, zone, "v1"))
			in.calls("web", service+zone, 80, 900, 0, map[string][]int{"b": {700, 600, 60, 0}}[zone]...)
		}
	}
	// A canary of checkout fails every call. Its lease is late, and its address was that of an idle workload of mail.
	in.events = append(in.events, in.workload("old", "checkout", "a", "v1"), in.workload("canary", "mail", "b", "v1"))
	late := api.Event{Kind: api.Acquire, Time: in.at(430), Address: in.addresses["canary"], Workload: "new", Service: "checkout", Zone: "a", Version: "v2"}
	in.calls("web", "old", 80, 900, 0)
	in.calls("web", "canary", 80, 430, 300, 400, 300)

	ok[api.LeaseResponse](in.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: in.at(500), Events: in.events})
	ok[api.FlowResponse](in.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, CompleteBefore: in.end, Flows: in.flows})
	in.edges(in.at(900), in.end, func(a api.EdgesAnswer) bool { return a.FinalBefore.Equal(in.at(500)) && a.Failed > 0 })
	ok[api.LeaseResponse](in.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: in.at(20), Events: []api.Event{late}})
	var got []api.Outage
	for range in.Nodes() {
		eventually(t, func() error {
			a := ok[api.OutagesAnswer](in.cluster, "/v1/outages?"+during(in.at(900), in.end), nil)
			if got = a.Outages; a.Stale || !a.FinalBefore.Equal(in.at(20)) || len(got) != 9 || got[4].State != api.OutageFinal || !got[0].Pages {
				return fmt.Errorf("the outages are %+v", a)
			}
			return nil
		})
	}

	in.want(in.page(900, "outages"), `^ checkout @400 @300 critical 100 200 flows final root; called by web$`,
		`^ lone @700 @600 .* root; in zone b, with 3 other services; `)
	in.want(in.page(300, "failing"), `^ONE CAUSE: 4 services began to fail together in zone b`)
	_, scrape := in.call("/metrics/failing", nil)
	in.want(string(scrape), `root="true",service="\(zone b\)"`, `cause="These fail there: cart, lone, mail, search."`, `root="false",service="lone"`)
	if n := strings.Count(string(scrape), `root="true"`); n != 1 {
		t.Errorf("%d series page", n)
	}

	m := recompute.New()
	m.CountPorts = true
	for _, e := range append(in.events, late) {
		m.AddEvent(e, time.Time{})
	}
	for _, f := range in.flows {
		m.AddFlow(f)
	}
	for i, want := range rejudge.Judge(m, m.Result(), in.end, "").Outages {
		if got[i].ID != want.ID || want.State == api.OutageFinal && !reflect.DeepEqual(got[i].Cause, want.Cause) {
			t.Errorf("%s has %+v, and %s is recomputed with %+v", got[i].ID, got[i].Cause, want.ID, want.Cause)
		}
	}
}

// Each region has three zones with a machine each, and mail and search on all of them.
func TestALostMachineOfOneRegionPagesOnceAndACanaryByItself(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	for _, r := range all {
		for n := range 9 {
			zone := string(rune('a' + n%3))
			e := api.Event{Kind: api.Acquire, Time: s.start, Address: r.ip(100 + n), Workload: fmt.Sprint(n), Node: r.name + zone, Zone: zone, Version: "v1"}
			if e.Service = [...]string{"mail", "search", "node:" + e.Node}[n/3]; n >= 6 {
				e.Role = api.RoleFront
			}
			s.events[r] = append(s.events[r], e)
			for _, from := range all { // Each region counts its own callers' flows.
				s.calls(1, from, "web", e.Address, 0, 200, false)
				s.calls(1, from, "web", e.Address, 200, 300, r == west && zone == "b")
			}
		}
	}
	old := api.Event{Kind: api.Acquire, Time: s.start, Address: east.ip(120), Workload: "old", Service: "pay", Version: "v1"}
	canary := api.Event{Kind: api.Acquire, Time: s.at(190), Address: east.ip(121), Workload: "new", Service: "pay", Version: "v2"}
	s.events[east] = append(s.events[east], old, canary)
	var lines []api.Request
	for i := range 3000 {
		to, status := old.Address, uint16(200)
		if i >= 2000 && i%4 == 0 {
			to, status = canary.Address, 500
		}
		dst := netip.AddrPortFrom(to, 80)
		lines = append(lines, api.Request{Time: s.at(1 + i/10), Src: netip.AddrPortFrom(east.host("web"), 0), Dst: dst, Backend: dst, Status: status, Sidecar: true})
	}
	ok[api.FlowResponse](east.cluster, "/v1/flows", api.FlowRequest{Source: "lines", Run: "1", Seq: 1, Requests: lines[:2990], CompleteBefore: s.at(1)})
	s.send(300, all...) // Until the lines are complete too, no window can close without these flows.
	ok[api.FlowResponse](east.cluster, "/v1/flows", api.FlowRequest{Source: "lines", Run: "1", CompleteBefore: s.at(300)})

	for _, r := range all {
		r.finalEdges(during(s.start, s.at(300)))
		var rows []string
		for _, o := range whole(r, "/v1/outages?"+during(s.start, s.at(300)), func(a *api.OutagesAnswer) (api.Coverage, bool) { return a.Coverage, !a.Stale }).Outages {
			rows = append(rows, fmt.Sprint(o.Service, " ", o.Kind, " pages=", o.Pages, o.PagesAs, " ", o.Words()))
		}
		const lost = " failing pages=true(node westb in region west) The failures are in node westb."
		wantRows(t, r.name+"'s outages", slices.Sorted(slices.Values(rows)), "mail"+lost, "node:westb"+lost,
			"pay failing pages=true ", "search"+lost)
	}
}
