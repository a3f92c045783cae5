package allclear

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// Two of checkout's addresses stop answering, and a late lease gives one of them to mail.
func TestAnUnansweredCallIsNeverChargedToTheNextTenant(t *testing.T) {
	slowtest.SkipIfShort(t)
	const web, ingress, kept, reused, batch, files = 0, 1, 2, 3, 4, 5
	h := startLogged(t, *firstSeed, []api.Event{
		{Service: "web"}, {Service: "ingress", Role: api.RoleGateway}, {Service: "checkout"}, {Service: "checkout"}, {Service: "batch"}, {Service: "files"},
	})
	at := func(i int) netip.AddrPort { return netip.AddrPortFrom(address(i), 80) }
	start := h.Now()
	h.Run(5 * time.Second)
	h.logLine(api.Request{Src: at(web), Dst: at(ingress), Backend: at(reused), Upstream: "checkout", Status: 200})
	h.logLine(api.Request{Src: at(web), Dst: at(ingress), Backend: at(files), Upstream: "files", Status: 200, Interrupted: true})
	h.Run(10 * time.Second)
	h.lease(reused, api.Event{Service: "mail"}, 20*time.Second)
	h.Run(10 * time.Second)
	for _, dead := range []int{kept, reused} {
		h.logLine(api.Request{Src: at(web), Dst: at(ingress), Backend: at(dead), Upstream: "checkout", Status: 502, SilentSeconds: 21})
		h.logLine(api.Request{Src: at(batch), Dst: at(dead), Backend: at(dead), Stalled: true, Seconds: 20})
	}
	h.Run(4 * time.Minute)

	early := query.Filter{Range: query.Range{From: start, To: start.Add(10 * time.Second)}}
	failing := answer(h.cluster, func(e *query.Engine, done func(*api.FailingAnswer, *api.Error)) { e.Failing(early, done) })
	if !slices.ContainsFunc(failing.Warnings, isInterrupted) {
		t.Errorf("the list of failing services has the warnings %v", failing.Warnings)
	}
	for from, want := range map[time.Time]bool{start: true, start.Add(10 * time.Second): false} {
		f := query.OutageFilter{Filter: query.Filter{Range: query.Range{From: from, To: from.Add(10 * time.Second)}}}
		outages := answer(h.cluster, func(e *query.Engine, done func(*api.OutagesAnswer, *api.Error)) { e.Outages(f, done) })
		if slices.ContainsFunc(outages.Warnings, isInterrupted) != want {
			t.Errorf("the list of outages from %v has the warnings %v", from, outages.Warnings)
		}
	}
	for callee, want := range map[string]string{
		"checkout": "web 2/3; batch may have failed; ", "mail": "", "files": "web 0/1; interrupted",
	} {
		a, got := h.edges(query.Filter{Range: query.Range{From: start, To: start.Add(time.Minute)}, Callee: callee}), ""
		for _, e := range a.Edges {
			got += fmt.Sprintf("%s %d/%d; ", e.Caller, e.Errors, e.Requests)
		}
		for _, c := range a.PossibleCallers {
			if c.Failed {
				got += c.Caller + " may have failed; "
			}
		}
		if slices.ContainsFunc(a.Warnings, isInterrupted) {
			got += "interrupted"
		}
		if got != want || !a.IsFinal() {
			t.Errorf("the callers of %s are %q, want %q", callee, got, want)
		}
	}
}

// The address of the last story goes to mail, so its error has no backend. A line with no upstream may be for any tenant of a released address.
func TestADeadBackendKeepsItsErrorsUntilAnotherHasItsAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	const web, ingress, checkout, first = 0, 1, 2, 3
	stories := []struct {
		service string
		silent  uint32
	}{{"answered-before-any-lease", 200}, {"silent-for-a-day", 26 * 3600}, {"released", 15}, {"replaced", 26 * 3600}}
	tenants := []api.Event{{Service: "web"}, {Service: "ingress", Role: api.RoleGateway}, {Service: "checkout"}}
	for _, s := range stories {
		tenants = append(tenants, api.Event{Service: s.service})
	}
	h := startLogged(t, *firstSeed, tenants)
	at := func(i int) netip.AddrPort { return netip.AddrPortFrom(address(i), 80) }
	start := h.Now()
	h.Run(15 * time.Second)
	h.send(api.Event{Kind: api.Release, Time: h.Now(), Address: address(first + 2), Workload: fmt.Sprint(first+2, start.UnixNano())}, 20*time.Second)
	h.lease(first+3, api.Event{Service: "mail"}, 20*time.Second)
	h.Run(10 * time.Second)
	h.logLine(api.Request{Src: at(web), Dst: at(ingress), Backend: at(checkout), Upstream: "shop", Status: 200})
	for i, s := range stories {
		h.logLine(api.Request{Src: at(web), Dst: at(ingress), Backend: at(first + i), Upstream: fmt.Sprint("shop", i), Status: 502, SilentSeconds: s.silent})
	}
	h.logLine(api.Request{Src: at(web), Dst: at(ingress), Backend: at(first + 2), Status: 502, SilentSeconds: 15})
	h.Run(4 * time.Minute)

	a, got := h.edges(query.Filter{Range: query.Range{From: start, To: start.Add(time.Minute)}}), map[string]int64{}
	for _, e := range a.Edges {
		got[e.Callee] += e.Errors
	}
	want := map[string]int64{"checkout": 0, "answered-before-any-lease": 1, "silent-for-a-day": 1, "released": 1, "ingress": 1, api.Unattributed: 1}
	if !maps.Equal(got, want) || !a.IsFinal() {
		t.Errorf("the errors are %v, want %v", got, want)
	}
}

func TestADeadBackendKeepsItsErrorsWhenItsAddressFallsToARange(t *testing.T) {
	slowtest.SkipIfShort(t)
	const web, ingress, released, reused = 0, 1, 2, 3
	h := startLogged(t, *firstSeed, []api.Event{{Service: "web"}, {Service: "ingress", Role: api.RoleGateway}, {Service: "canary"}, {Service: "canary"}})
	at := func(i int) netip.AddrPort { return netip.AddrPortFrom(address(i), 80) }
	start := h.Now()
	h.send(api.Event{Kind: api.Acquire, Time: start, Prefix: netip.MustParsePrefix("10.0.0.0/16"), Workload: "office", Service: "office"}, 0)
	h.Run(15 * time.Second)
	for _, dead := range []int{released, reused} {
		h.send(api.Event{Kind: api.Release, Time: h.Now(), Address: address(dead), Workload: fmt.Sprint(dead, start.UnixNano())}, 20*time.Second)
	}
	h.Run(5 * time.Second)
	h.lease(reused, api.Event{Service: "mail"}, 20*time.Second)
	h.Run(5 * time.Second)
	for _, dead := range []int{released, reused} {
		h.logLine(api.Request{Src: at(web), Dst: at(ingress), Backend: at(dead), Upstream: fmt.Sprint("shop", dead), Status: 502, SilentSeconds: 15})
	}
	h.Run(4 * time.Minute)

	all, got := query.Filter{Range: query.Range{From: start, To: start.Add(time.Minute)}}, map[string]int64{}
	edges := h.edges(all)
	for _, e := range edges.Edges {
		got[e.Callee] += e.Errors
	}
	diff := h.truth.Result().Sum(all.From, all.To).Diff(recompute.FromAnswers(api.HopsAnswer{}, *edges))
	if want := map[string]int64{"canary": 1, "ingress": 1}; !maps.Equal(got, want) || len(diff) > 0 {
		t.Errorf("the errors are %v, want %v, and recomputing gives %q", got, want, diff)
	}
}

func TestNoRangeOwnsAClientThatItsLogHides(t *testing.T) {
	slowtest.SkipIfShort(t)
	h := startLogged(t, *firstSeed, []api.Event{{Service: "ingress", Role: api.RoleGateway}, {Service: "checkout"}})
	start := h.Now()
	h.send(api.Event{Kind: api.Acquire, Time: start, Prefix: netip.MustParsePrefix("::/0"), Workload: "internet", Service: "internet"}, 0)
	h.Run(15 * time.Second)
	for _, client := range []string{"[::]:0", "[2001:db8::1]:0"} {
		h.logLine(api.Request{Src: netip.MustParseAddrPort(client), Dst: netip.AddrPortFrom(address(0), 80), Backend: netip.AddrPortFrom(address(1), 80), Status: 200})
	}
	h.Run(4 * time.Minute)

	got := map[string]int64{}
	for _, e := range h.edges(query.Filter{Range: query.Range{From: start, To: start.Add(time.Minute)}}).Edges {
		got[e.Caller] += e.Requests
	}
	if want := map[string]int64{"internet": 1, api.Unattributed: 1}; !maps.Equal(got, want) {
		t.Errorf("the requests are %v, want %v", got, want)
	}
}

func isInterrupted(w api.Warning) bool { return w.Code == api.WarnInterrupted }
