package e2e

import (
	"fmt"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestQuestionsThatStartWithNoName(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	in := &incident{cluster: startCluster(t), end: hoursAgo(0).Add(-10 * time.Second), addresses: map[string]netip.Addr{}}
	in.deploy(api.RoleProxy, "db-proxy", "mail-proxy")
	in.deploy(api.RoleGateway, "gw")
	in.deploy(api.RoleService, "web", "cart", "orders", "db", "idle", "shared", "recent", "node:a", "starting", "mail", "scraper", "retired", "collector")
	in.calls("web", "cart", 80, 900, 0, 30, 0)
	in.calls("web", "orders", 80, 900, 0, 30, 0)
	in.calls("cart", "orders", 80, 900, 0, 40, 0)
	in.calls("orders", "db-proxy", 80, 900, 0)
	in.calls("db-proxy", "db", 80, 900, 0, 50, 0)
	in.calls("node:a", "starting", 80, 900, 0, 20, 0)
	in.calls("web", "gw", 80, 900, 0)
	in.calls("gw", "shared", 80, 900, 800)
	in.calls("web", "mail-proxy", 80, 900, 0)
	in.calls("mail-proxy", "mail", 80, 900, 0, 500, 400)
	in.calls("scraper", "mail-proxy", 9090, 900, 0, 60, 0) // The port of its metrics is closed.
	in.calls("scraper", "retired", 9090, 900, 0, 900, 0)
	in.calls("db", "collector", 4318, 900, 0, 900, 0) // This old failure hides no root.
	in.calls("web", "recent", 80, 50, 0)
	ok[api.LeaseResponse](in.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: in.at(100), Events: in.events})
	ok[api.FlowResponse](in.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, CompleteBefore: in.end, Flows: in.flows})
	for range in.Nodes() {
		in.edges(in.at(900), in.end, func(a api.EdgesAnswer) bool { return a.FinalBefore.Equal(in.at(100)) && a.Failed > 0 })
	}

	in.want(in.page(300, "failing"), `^! mail-proxy @60 critical 1 60 called by scraper$`, `^! db @50 critical 1 50 called by orders$`, `^! starting @20 warning `,
		`^ orders @40 critical 2 70 called by cart, web; can't reach db$`, `^ cart @30 `)
	in.want(in.page(300, "path", "web", "db"), `^web > orders > db \(confirmed\)$`, `^! web > orders 300 30 .* failing now$`, `^! orders > db-proxy > db 300 .* hit behind db-proxy$`)
	in.want(in.page(300, "callers", "mail"), `^WARNING target_unknown.* Ask about mail-proxy`, `-^! scraper`)
	_, scrape := in.call("/metrics/failing", nil)
	in.want(string(scrape), `^leasemap_failing_since_timestamp_seconds\{root="true",service="db",severity="critical"\} `, `root="false",service="cart"`, `root="false",service="starting",severity="warning"`)
	in.want(in.page(900, "outages"), `^! db @50 critical 50 50 flows provisional root; `, `^! orders @40 critical .* explained by db; `, `^ mail @500 @400 critical 100 100 flows final `)
	in.want(in.page(600, "outages", "db"), `^ orders db-proxy @50 - `)
	in.want(in.page(600, "failing"), `^Failed earlier \(1\)`, `^ mail @500 @400 `)

	final := []string{"--from", stamp(in.at(600)), "--to-time", stamp(in.at(100))}
	for _, c := range []struct {
		args []string
		code int
	}{
		{append([]string{"failing"}, final...), 0},
		{append([]string{"unused", "idle"}, final...), 0},
		{append([]string{"unused", "recent"}, final...), 2}, // It has had a caller since.
		{append([]string{"unused", "retired"}, final...), 1},
		{[]string{"expected", "add", "scraper", "ret*:9090", "--why", "a stale target", "--until", "1h"}, 0},
		{append([]string{"unused", "retired"}, final...), 0},
		{[]string{"expected", "remove", "scraper", "ret*"}, 1},
		{[]string{"expected", "remove", "scraper", "ret*:9090"}, 0},
		{append([]string{"unused", "retired"}, final...), 1},
		{append([]string{"unused", "db"}, final...), 1},
		{append([]string{"unused", "shared"}, final...), 2}, // It has a possible caller.
		{append([]string{"unused", "idel"}, final...), 2},
		{[]string{"unused", "idle", "--from", stamp(in.at(600))}, 2},
		{[]string{"unused", "idle", "--from", stamp(in.at(2000)), "--to-time", stamp(in.at(100))}, 2}, // Some of that was not watched.
		{[]string{"unused", "recent"}, 2},
		{[]string{"unused", "db"}, 1},
		{[]string{"unused", "idle", "--lately", "1h"}, 2},
		{[]string{"unused"}, 2},
	} {
		if text, code := exitOf(t, append(c.args, "--to", in.Addr(0))...); code != c.code {
			t.Errorf("%v exits with %d, want %d:\n%s", c.args, code, c.code, text)
		}
	}
}

// exitOf runs a command of the program, and returns its output and its exit code.
func exitOf(t *testing.T, args ...string) (string, int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program(), args...)
	out, _ := cmd.CombinedOutput() // The code says what went wrong.
	return string(out), cmd.ProcessState.ExitCode()
}

func TestARootIsFoundAcrossRegions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	for _, failed := range []bool{false, true} {
		from, to := 0, 240
		if failed {
			from, to = 240, 300
		}
		s.calls(2, west, "web", west.host("proxy"), from, to, false)
		s.calls(2, west, "proxy", east.host("billing"), from, to, failed)
		s.calls(2, east, "billing", east.host("cart"), from, to, failed)
	}
	s.send(300, all...)
	span := during(s.at(0), s.at(300))
	for _, r := range all {
		r.finalEdges(span)
		for filter, due := range map[string]string{"": "[cart true [billing] billing false [web]]", "&caller_region=east": "[cart true [billing]]"} {
			var got []any
			for _, service := range ok[api.FailingAnswer](r.cluster, "/v1/failing?"+span+filter, nil).Services {
				if got = append(got, service.Service, service.Root, service.Victims); !service.Since.Equal(s.at(240)) {
					t.Errorf("%s: %+v has the wrong start", r.name, service)
				}
			}
			if fmt.Sprint(got) != due {
				t.Errorf("%s%s: %v, want %s", r.name, filter, got, due)
			}
		}
		if a := ok[api.PathAnswer](r.cluster, "/v1/path?caller=web&callee=cart&"+span, nil); len(a.Calls) != 2 || len(a.Calls[1].Failing) != 1 {
			t.Errorf("%s: %+v", r.name, a)
		}
	}
}

func TestNothingIsUnusedWhileTheTimeSinceTheLastFinalWindowIsInDoubt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		leases, flows time.Duration // How far behind each source is.
		code          int
	}{"both are current": {0, 0, 0}, "leases stopped": {3 * time.Hour, 0, 2}, "flows stopped": {0, 3 * time.Hour, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			in := &incident{cluster: startCluster(t), end: time.Now().Add(-30 * time.Hour).Truncate(time.Minute), addresses: map[string]netip.Addr{}}
			in.deploy(api.RoleService, "web", "cart", "idle")
			in.calls("web", "cart", 80, 60, 0)
			eventually(t, func() error {
				now := time.Now()
				ok[api.LeaseResponse](in.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: now.Add(-c.leases), Events: in.events})
				ok[api.FlowResponse](in.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, CompleteBefore: in.end, Flows: in.flows})
				ok[api.FlowResponse](in.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", CompleteBefore: now.Add(-c.flows)})
				text, code := exitOf(t, "unused", "idle", "--to", in.Addr(0))
				if a := ok[api.EdgesAnswer](in.cluster, "/v1/edges", nil); a.FinalBefore.Before(now.Add(-4*time.Hour)) || c.code == 0 && code != 0 {
					return fmt.Errorf("final before %v:\n%s", a.FinalBefore, text)
				}
				if text, code = exitOf(t, "unused", "idle", "--to", in.Addr(0)); code != c.code {
					t.Errorf("it exits with %d, want %d:\n%s", code, c.code, text)
				}
				return nil
			})
		})
	}
}
