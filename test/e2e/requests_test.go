package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// logs returns a line a second in [from, to) of calls through a middlebox. The backend may be zero.
func (s *regionScene) logs(from, to int, caller, middlebox, backend netip.Addr, status uint16) (lines []api.Request) {
	for second := from; second < to; second++ {
		line := api.Request{Time: s.at(second).Add(time.Second / 2), Seconds: 0.01, Src: netip.AddrPortFrom(caller, 0), Dst: netip.AddrPortFrom(middlebox, 80), Status: status, Upstream: "stock"}
		if backend.IsValid() {
			line.Backend = netip.AddrPortFrom(backend, 8080)
		}
		lines = append(lines, line)
	}
	return lines
}

func loggedRows(a api.EdgesAnswer) (rows []string) {
	for _, e := range a.Edges {
		rows = append(rows, fmt.Sprintf("%s>%s>%s %d flows, %d of %d", e.Caller, strings.Join(e.Via, ">"), e.Callee, e.Flows, e.Errors, e.Requests))
	}
	return rows
}

func TestSpooledRequestsReachEveryInterface(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := &region{cluster: startCluster(t)}
	s, gateway := newRegionScene([]*region{r}), r.host("gateway")
	s.calls(1, r, "kiosk", r.host("stock"), 0, 60, false)
	s.calls(1, r, "kiosk", r.host("checkout"), 0, 60, false)
	r.awaitProbe()
	config := client.ProbeConfig{Source: "ingress", SpoolDir: t.TempDir(), WatchingSince: s.start}
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer down.Close()
	unheard := must(must(client.New(client.Config{Nodes: []string{down.Listener.Addr().String()}})).NewProbe(config))
	lines := slices.Concat(s.logs(0, 60, r.host("web"), gateway, r.host("stock"), 200), s.logs(0, 60, r.host("cart"), gateway, r.host("stock"), 502))
	if err := unheard.AddRequests(t.Context(), lines...); err != nil || unheard.Sync(t.Context()) != nil || unheard.Stop() != nil {
		t.Fatalf("the lines were not spooled: %v", err)
	}
	probe := must(must(client.New(client.Config{Nodes: r.Addrs()})).NewProbe(config))
	if probe.Advance(s.at(60)); probe.Close(t.Context()) != nil {
		t.Fatal("the spool was not delivered")
	}
	s.send(60, r)

	span := during(s.start, s.at(60))
	a := r.finalEdges(span + "&callee=stock")
	wantRows(t, "stock's callers", loggedRows(a), "cart>gateway>stock 0 flows, 60 of 60", "kiosk>>stock 60 flows, 0 of 0", "web>gateway>stock 0 flows, 0 of 60")
	if a.Flows != 60 || a.ConnectionsOnly || a.TotalUnlogged != 1 || a.TotalOngoing != 1 || !r.finalEdges(span+"&callee=checkout").ConnectionsOnly {
		t.Errorf("stock has %d flows and %+v", a.Flows, a.Failures)
	}
	for command, wants := range map[string][]string{
		"callers stock":                      {"cart", "requests", "No access log shows", "RATES OF", "50.0%"},
		"callers checkout":                   {"No access log shows"},
		"callees cart":                       {"stock", "errors"},
		"callers stock --json":               {`"request_rate": 1`},
		"explain cart stock --by address":    {"over 60 of the edge's 60 requests", r.host("stock").String()},
		"blast stock":                        {"cart", "web"},
		"explain cart stock":                 {"cart > gateway > stock", "ERRORS"},
		"export --callee stock --format csv": {",requests,errors\n", ",60,60\n"},
	} {
		out := run(t, append(strings.Fields(command), "--from", stamp(s.start), "--to-time", stamp(s.at(60)), "--to", r.Addr(0))...)
		for _, want := range wants {
			if !strings.Contains(out, want) {
				t.Errorf("%s lacks %q:\n%s", command, want, out)
			}
		}
	}
	const ends = `"time": "2027-01-05T03:00:01Z", "src": "10.0.0.1:0", "dst": "10.0.0.2:80"`
	for fields, refusal := range map[string]string{`"seconds": 1`: "status", `"status": 200, "backand": "10.0.0.3:80"`: "backand", `"status": 200, "seconds": -1`: "seconds"} {
		status, body := r.call("/v1/flows", `{"source": "bad", "run": "r", "seq": 1, "requests": [{`+ends+`, `+fields+`}]}`)
		if status != http.StatusBadRequest || !strings.Contains(string(body), refusal) {
			t.Errorf("%s got %d %s", fields, status, body)
		}
	}
}

// awaitProbe keeps windows open for the scene's probe, while another source sends first.
func (r *region) awaitProbe() {
	ok[api.Done](r.cluster, "/v1/sources", api.SourceChange{Name: "probe", Kind: api.FlowSource, Action: api.Declare})
}

func TestRequestsCrossRegions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 5*time.Millisecond)
	east, west, s := all[0], all[1], newRegionScene(all)
	// East's gateway has a client in west, and later a backend there, which gives errors.
	lines := map[*region][]api.Request{
		east: slices.Concat(
			s.logs(0, 60, west.host("cart"), east.host("gateway"), east.host("stock"), 200),
			s.logs(0, 60, east.host("web"), east.host("gateway"), east.host("stock"), 200),
			s.logs(20, 60, east.host("kiosk"), east.host("gateway"), west.host("checkout"), 500)),
		west: s.logs(0, 30, west.host("web"), west.host("gateway"), west.host("stock"), 200),
	}
	for _, r := range all {
		s.calls(1, r, "web", r.host("cart"), 0, 60, false)
		r.awaitProbe()
		ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "ingress", Run: "1", Seq: 1, Requests: lines[r], WatchingSince: s.start, CompleteBefore: s.at(60)})
	}
	s.send(60, all...)
	span := during(s.start, s.at(60))
	for _, r := range all {
		wantRows(t, "stock's callers", loggedRows(r.finalEdges(span+"&callee=stock")), "web>gateway>stock 0 flows, 0 of 90", "cart>gateway>stock 0 flows, 0 of 60")
		wantRows(t, "those in west", loggedRows(r.finalEdges(span+"&callee=stock&callee_region=west")), "web>gateway>stock 0 flows, 0 of 30")
		a := r.finalEdges(span + "&callee=checkout")
		wantRows(t, "checkout's callers", loggedRows(a), "kiosk>gateway>checkout 0 flows, 40 of 40")
		wantRows(t, "checkout's failures", failingRows(a.Failures), "kiosk@east>checkout@west ongoing=true behind=[] targets=[]")
		if !r.finalEdges(span + "&callee=cart").ConnectionsOnly {
			t.Error("cart's callers seem to be logged")
		}
	}
}

func TestEveryViewHasAnotherRegionsRequests(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	gateway, stock := east.host("gateway"), east.host("stock")
	lines := map[*region][]api.Request{east: slices.Concat(
		s.logs(0, 60, west.host("cart"), gateway, stock, 200), slices.Repeat(s.logs(60, 120, west.host("cart"), gateway, stock, 200), 10),
		s.logs(0, 60, west.host("web"), gateway, stock, 200), s.logs(60, 120, west.host("web"), gateway, netip.Addr{}, 503))}
	for _, r := range all {
		s.calls(1, r, "web", r.host("cart"), 0, 120, false)
		r.awaitProbe()
		ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "ingress", Run: "1", Seq: 1, Requests: lines[r], WatchingSince: s.start, CompleteBefore: s.at(120)})
	}
	s.send(120, all...)
	span := during(s.at(60), s.at(120))
	for _, r := range all {
		a := r.finalEdges(span + "&callee=stock&latest=true")
		wantRows(t, "stock's callers", loggedRows(a), "cart>gateway>stock 0 flows, 0 of 600", "web>gateway>stock 0 flows, 60 of 60")
		if e := a.Edges[0]; e.RequestRate != 10 || e.LatestRequests == nil || e.LatestRequests.Rate != 10 || a.Edges[1].NoBackend != 60 {
			t.Errorf("%s has the edges %+v", r.name, a.Edges)
		}
		for _, ends := range []string{"", "&callee=stock"} {
			c := ok[api.ChangesAnswer](r.cluster, "/v1/changes?"+span+ends, nil)
			if c.TotalNew+c.TotalVanished > 0 || len(c.Changed) != 1 || !c.Changed[0].ByRequests || c.Changed[0].Rate != 10 || c.Changed[0].BaseRate != 1 {
				t.Errorf("%s has the changes %+v", r.name, c)
			}
		}
		if p := ok[api.SeriesAnswer](r.cluster, "/v1/series?callee=stock&points=1&"+span, nil).Points[0]; p.Logged != a.Logged {
			t.Errorf("%s has the point %+v", r.name, p)
		}
		b := ok[api.ExplainAnswer](r.cluster, "/v1/explain?caller=cart&callee=stock&by=workload&"+span, nil).RequestBreakdown
		if b == nil || b.Requests != 600 || len(b.Callees) != 1 || b.Callees[0].Key != "east-stock" || b.Callees[0].Requests != 600 {
			t.Errorf("%s has the breakdown %+v", r.name, b)
		}
		out := run(t, "changes", "stock", "--from", stamp(s.at(60)), "--to-time", stamp(s.at(120)), "--to", r.Addr(0))
		if !strings.Contains(out, "RATES OF") || !strings.Contains(out, "+900%") {
			t.Error(out)
		}
	}
}

func TestMetricsCountRequestsApartFromFlows(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := &region{cluster: startCluster(t)}
	s := newRegionScene([]*region{r})
	complete := int(time.Since(s.start).Seconds())
	from, to := complete-100, complete-40
	s.calls(1, r, "kiosk", r.host("stock"), from, to, false)
	lines := slices.Concat(s.logs(from, to, r.host("web"), r.host("gateway"), r.host("stock"), 200), s.logs(from, from+7, r.host("web"), r.host("gateway"), r.host("stock"), 503))
	r.awaitProbe()
	ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "ingress", Run: "1", Seq: 1, Requests: lines, CompleteBefore: s.at(complete)})
	s.send(complete, r)
	eventually(t, func() error {
		_, page := r.call("/metrics/edges?callee=stock", nil)
		has := func(series string) bool { return strings.Contains(string(page), "\nleasemap_edge_"+series) }
		if !has(`requests{callee="stock",caller="web"} 67`) || !has(`errors{callee="stock",caller="web"} 7`) ||
			!has(`flows{callee="stock",caller="kiosk"} 60`) || has(`requests{callee="stock",caller="kiosk"}`) {
			return fmt.Errorf("the metrics are\n%s", page)
		}
		return nil
	})
}

func TestALogWithoutProbesGivesNoAllClear(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := &region{cluster: startCluster(t)}
	s := newRegionScene([]*region{r})
	lines := s.logs(0, 60, r.host("web"), r.host("gateway"), r.host("stock"), 200)
	ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", Events: s.events[r], CompleteBefore: s.at(180)})
	ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "ingress", Run: "1", Seq: 1, Requests: lines, WatchingSince: s.start, CompleteBefore: s.at(120)})
	s.calls(1, r, "web", r.host("cart"), 120, 180, false)
	ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "1", Seq: 1, Flows: s.flows[r], CompleteBefore: s.at(180)})
	ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "ingress", Run: "1", CompleteBefore: s.at(180)})
	for minute, want := range []bool{true, true, false} { // The log is idle in the second.
		span := during(s.at(60*minute), s.at(60*minute+60))
		r.finalEdges(span)
		for _, question := range []string{"edges?callee=checkout", "hops?callee=checkout", "series?callee=checkout", "blast?service=checkout", "explain?caller=web&callee=checkout"} {
			if c := ok[api.Coverage](r.cluster, "/v1/"+question+"&"+span, nil); (warningOf(c, api.WarnNotObserved) != "") != want {
				t.Errorf("in minute %d, %s warns %v", minute, question, c.Warnings)
			}
		}
	}
	if a := r.finalEdges(during(s.start, s.at(180)) + "&callee=checkout"); warningOf(a.Coverage, api.WarnNotObserved) == "" || a.WatchedSeconds != 60 {
		t.Errorf("a probe watched the last of three minutes, and the answer has %v s and %v", a.WatchedSeconds, a.Warnings)
	}
}

func TestALogThatHasHadNoLineWatchesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, transport := range []client.Transport{client.Stream, client.HTTP, client.JSON} {
		r := &region{cluster: startCluster(t)}
		s := newRegionScene([]*region{r})
		r.host("stock")
		ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", Events: s.events[r], CompleteBefore: s.at(60)})
		sender := must(client.New(client.Config{Nodes: r.Addrs(), Transport: transport})).NewSender("ingress")
		defer sender.Close()
		h := wire.Header{Source: "ingress", Run: "1", WatchingSince: s.start.UnixNano(), CompleteBefore: s.at(60).UnixNano()}
		if err := sender.Send(t.Context(), new(wire.Encoder).AppendLog(nil, h, nil)).Err; err != nil {
			t.Fatal(err)
		}
		if a := r.finalEdges(during(s.start, s.at(60)) + "&callee=stock"); warningOf(a.Coverage, api.WarnNotObserved) == "" {
			t.Errorf("sent by %v, it gives an all-clear: %+v", transport, a.Coverage)
		}
	}
}
