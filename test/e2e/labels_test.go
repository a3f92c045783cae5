package e2e

import (
	"maps"
	"regexp"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func labelled(service, team, tier string) api.ServiceLabels {
	return api.ServiceLabels{Service: service, Labels: api.Labels{Team: team, Tier: tier}}
}

func (r *region) label(source string, services ...api.ServiceLabels) {
	ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: source, EventsOnly: true, Services: services})
}

func (r *region) awaitLabels(query string, want map[string]api.Labels) {
	r.t.Helper()
	whole(r, "/v1/edges?"+query, func(a *api.EdgesAnswer) (api.Coverage, bool) { return a.Coverage, maps.Equal(a.Labels, want) })
}

func TestTeamsTiersZonesAndVersions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	t.Run("one cluster", func(t *testing.T) {
		t.Parallel()
		only := &region{number: 1, cluster: planCluster(t, map[string]string{"outage-pause": "1s"})}
		only.start()
		checkLabels(t, only)
	})
	t.Run("two regions", func(t *testing.T) {
		t.Parallel()
		all := startRegions(t, "east", "west")
		join(all, 0)
		checkLabels(t, all...)
	})
}

// checkLabels asks the first region about a checkout that runs, and is labelled, in the last. Its new version fails.
func checkLabels(t *testing.T, all ...*region) {
	near, far, s := all[0], all[len(all)-1], newRegionScene(all)
	for i, version := range []string{"v1", "v2"} {
		s.events[far] = append(s.events[far], api.Event{
			Kind: api.Acquire, Time: s.at(60 * i), Address: far.ip(50), Workload: version, Service: "checkout", Zone: "zone-of-" + version, Version: version,
		})
		s.calls(2, near, "cart", far.ip(50), 60*i, 60+50*i, i == 1)
	}
	s.calls(1, near, "kiosk", far.host("checkout"), 0, 60, false)
	s.calls(1, near, "kiosk", far.host("checkout"), 60, 110, true)
	s.calls(3, near, "web", near.host("cart"), 0, 60, false)
	s.calls(3, near, "web", near.host("cart"), 60, 110, true)
	near.label("catalogue", labelled("cart", "shop", "2"), labelled("web", "shop", "1"), labelled("stock", "idle", ""))
	far.label("catalogue", labelled("checkout", "=pay", "1"))
	s.send(110, all...)
	span := during(s.start, s.at(110))
	for _, r := range all {
		r.finalEdges(span)
		r.awaitLabels(span+"&callee=checkout", map[string]api.Labels{"cart": {Team: "shop", Tier: "2"}, "checkout": {Team: "=pay", Tier: "1"}})
	}

	for question, want := range map[string][]string{
		"callee=checkout&caller_team=shop":   {"cart>checkout"},
		"callee=checkout&caller_team=idle":   nil,
		"callee=checkout&callee_team=shop":   nil,
		"caller_team=shop":                   {"web>cart", "cart>checkout"},
		"caller=*t&caller_team=shop":         {"cart>checkout"},
		"caller_team=shop&caller_tier=1":     {"web>cart"},
		"caller_team=idle&caller_tier=1":     nil,
		"callee_tier=1":                      {"cart>checkout", "kiosk>checkout"},
		"caller=cart&caller_tier=2&callee=*": {"cart>checkout"},
	} {
		var got []string
		for _, e := range near.finalEdges(span + "&" + question).Edges {
			got = append(got, e.Caller+">"+e.Callee)
		}
		wantRows(t, question, got, want...)
	}
	asked := []string{"--from", stamp(s.start), "--to-time", stamp(s.at(110)), "--to", near.Addr(0)}
	for _, c := range []struct {
		args       []string
		has, lacks string
	}{
		{[]string{"callers", "checkout"}, `(?s)TEAM +TIER.*cart +shop +2 .*kiosk`, `web`},
		{[]string{"callers", "checkout", "--team", "shop"}, `cart +shop +2`, `kiosk`},
		{[]string{"callees", "*", "--tier", "2"}, `cart +shop +2 +web`, `checkout`},
		{[]string{"hops", "--caller-tier", "2"}, `cart +shop +2 +checkout +=pay +1`, `kiosk`},
		{[]string{"failing"}, `(?s)checkout +=pay +1.*cart +shop +2`, `idle`},
		{[]string{"failing", "--team", "shop", "--json"}, `(?s)"service": "cart".*"root": false`, `"service": "checkout"`},
		{[]string{"blast", "checkout", "--tier", "1"}, `web +shop +1`, `(?s)Ranked.*kiosk`},
		{[]string{"explain", "cart", "checkout", "--by", "version"}, `v1 +120 +54.5%\n +v2 +100 +45.5% +100`, `\n +zone-of`},
		{[]string{"explain", "cart", "checkout", "--by", "zone"}, `zone-of-v1 +120 `, `kiosk`},
		{[]string{"export", "--caller-team", "shop"}, `(?m)callee_tier$(?s:.*)^cart,checkout,.*,shop,2,'=pay,1$`, `kiosk`},
		{[]string{"export", "--format", "dot"}, `"cart" \[label="cart\\nteam shop\\ntier 2"\]`, `idle`},
		{[]string{"export", "--format", "grafana", "--blast", "checkout"}, `"detail__team": "shop"`, `idle`},
	} {
		if out := run(t, append(c.args, asked...)...); !regexp.MustCompile(c.has).MatchString(out) || regexp.MustCompile(c.lacks).MatchString(out) {
			t.Errorf("%v should have %s and lack %s:\n%s", c.args, c.has, c.lacks, out)
		}
	}
	asker := must(client.New(client.Config{Nodes: near.Addrs()}))
	defer asker.Close()
	if _, err := asker.Edges(t.Context(), client.Query{CallerLabels: api.Labels{Team: "shpo"}}); api.CodeOf(err) != api.CodeInvalid {
		t.Errorf("a misspelt team gets %v", err)
	}

	// A final window has today's labels. They outlast a restart, but not their source.
	far.label("catalogue", labelled("checkout", "money", ""), labelled("kiosk", "retail", ""))
	far.label("second", labelled("checkout", "audit", "0"))
	near.label("catalogue", labelled("cart", "", ""))
	both := map[string]api.Labels{"checkout": {Team: "audit,money", Tier: "0"}, "kiosk": {Team: "retail"}}
	near.awaitLabels(span+"&callee=checkout", both)
	must(near.Down())
	near.start()
	near.awaitLabels(span+"&callee=checkout", both)
	if a := near.finalEdges(span + "&callee_team=audit"); a.Total != 2 {
		t.Errorf("one of checkout's two teams has the edges %v", a.Edges)
	}
	run(t, "sources", "retire", "catalogue", "--kind", "leases", "--to", far.Addr(0))
	near.awaitLabels(span+"&callee=checkout", map[string]api.Labels{"checkout": {Team: "audit", Tier: "0"}})
}

func TestAGatewaysTeamSeesItsFailingRelays(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := &region{cluster: startCluster(t)}
	s := newRegionScene([]*region{r})
	s.calls(2, r, "web", r.host("gateway"), 0, 110, false)
	s.calls(2, r, "gateway", r.host("billing"), 0, 60, false)
	s.calls(2, r, "gateway", r.host("billing"), 60, 110, true)
	r.label("catalogue", labelled("gateway", "edge", ""), labelled("web", "shop", ""), labelled("stock", "idle", ""))
	s.send(120, r)
	span := during(s.start, s.at(110)) + "&callee=gateway"
	const row = "gateway@>billing@ ongoing=true behind=[web] targets=[]"
	for team, want := range map[string][]string{"": {row}, "&caller_team=shop": {row}, "&caller_team=edge": {row}, "&caller_team=idle": nil} {
		wantRows(t, "with "+team, failingRows(r.finalEdges(span+team).Failures), want...)
	}
}
