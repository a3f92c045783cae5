package allclear

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// Each story has its own services and all share one cluster, so their faults are at once.
func TestAnErrorWithNoBackendIsChargedOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	names := []string{"web", "west/web", "ingress", "reviews.svc", "v1", "v2", "cart", "search", "flaky", "east/db", "west/db", "mail", "stable", "canary", "new", "sick"}
	tenants := make([]api.Event, len(names))
	for i, name := range names {
		tenants[i] = api.Event{Service: name, Role: map[string]api.Role{"ingress": api.RoleGateway, "reviews.svc": api.RoleFront}[name]}
	}
	h := startLogged(t, 1, tenants)
	for _, version := range []string{"v1", "v2"} {
		h.send(api.Event{Kind: api.Route, Time: h.Now(), Service: "reviews.svc", Port: 80, Backend: version}, 0)
	}
	at := func(name string, host byte) netip.AddrPort {
		if i := slices.Index(names, name); i >= 0 && host == 0 {
			return netip.AddrPortFrom(address(i), 80)
		}
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 96, host, byte(slices.Index(names, name))}), 80)
	}
	for _, name := range []string{"cart", "search", "flaky", "east/db", "west/db", "new", "sick"} {
		h.send(api.Event{Kind: api.Acquire, Time: h.Now(), Address: at(name, 1).Addr(), Workload: name + ".svc", Service: name}, 0)
	}
	second := func(faulty bool) {
		call := func(client string, called netip.AddrPort, upstream, backend string, sidecar, dead bool) {
			r := api.Request{Src: at(client, 0), Dst: called, Backend: at(backend, 0), Upstream: upstream, Sidecar: sidecar, Status: 200}
			if dead && faulty {
				r.Backend, r.Status = netip.AddrPort{}, 503
			}
			h.logLine(r)
		}
		h.Run(time.Second)
		for i := range 30 {
			call("web", at("flaky", 1), "flaky", "flaky", true, i == 0)
		}
		for range 3 {
			call("web", at("reviews.svc", 0), "reviews|v1", "v1", true, false)
			call("web", at("reviews.svc", 0), "reviews|v2", "v2", true, true)
			call("web", at("cart", 1), "cart", "cart", true, false)
			call("web", at("cart", 1), "search", "search", true, true)
			call("web", at("east/db", 1), "db", "east/db", true, true)
			call("west/web", at("west/db", 1), "db", "west/db", true, false)
			call("web", at("ingress", 2), "mail", "mail", false, true)
			call("web", at("ingress", 0), "split", "stable", false, false)
			call("web", at("ingress", 0), "split", "canary", false, true)
			if faulty {
				call("web", at("new", 1), "new", "new", true, true)
			}
			h.logLine(api.Request{Src: at("web", 0), Dst: at("sick", 1), Backend: at("sick", 0), Upstream: "sick", Sidecar: true, Status: map[bool]uint16{false: 200, true: 500}[faulty]})
		}
	}
	for i := range 119 + 180 {
		second(i >= 119)
	}

	h.Run(5 * time.Second)
	s := &shop{loggedHistory: h}
	var got []string
	for _, o := range s.outages() {
		if o.Pages || o.Service != "flaky" {
			got = append(got, fmt.Sprint(o.Service, " ", o.Pages, " ", o.Failed))
		}
	}
	slices.Sort(got)
	if want := "[canary true 540 east/db true 540 mail true 540 new true 540 search true 540 sick true 540 v2 true 540]"; fmt.Sprint(got) != want {
		t.Errorf("the outages are %v, want %s", got, want)
	}
	during := query.Range{From: h.Now().Truncate(time.Minute).Add(-time.Minute), To: h.Now().Truncate(time.Minute)}
	h.Run(4 * time.Minute)
	s.wantErrors(query.Filter{Range: during, Callee: "cart"})
	s.wantErrors(query.Filter{Range: during, Callee: "search"}, "web[]search {180 180} 180 true")
	s.wantErrors(query.Filter{Range: during, Callee: "mail"}, "web[(unattributed)]mail {180 180} 180 true")
	s.wantErrors(query.Filter{Range: during, Callee: "west/db"})
	all := query.Filter{Range: during}
	hops := answer(h.cluster, func(e *query.Engine, done func(*api.HopsAnswer, *api.Error)) { e.Hops(all, done) })
	edges, truth := h.edges(all), h.truth.Result().Sum(all.From, all.To)
	if diff := truth.Diff(recompute.FromAnswers(*hops, *edges)); len(diff) > 0 {
		t.Errorf("recomputing gives %q", diff)
	}
	moved := &edges.Edges[slices.IndexFunc(edges.Edges, func(e api.Edge) bool { return e.Callee == "search" })]
	if moved.Requests, moved.Errors, moved.NoBackend = 181, 181, 181; len(truth.Diff(recompute.FromAnswers(*hops, *edges))) == 0 {
		t.Error("recomputing misses an error too many")
	}
}
