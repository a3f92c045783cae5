package e2e

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// An incident is an hour of steady calls that ended a while ago. Its last 100 s stay open.
type incident struct {
	*cluster
	end       time.Time
	addresses map[string]netip.Addr
	events    []api.Event
	flows     []api.Flow
}

// at returns the time so many seconds before the end.
func (in *incident) at(ago int) time.Time { return in.end.Add(-time.Duration(ago) * time.Second) }

func (in *incident) deploy(role api.Role, services ...string) {
	for _, service := range services {
		in.addresses[service] = netip.AddrFrom4([4]byte{10, 0, 0, byte(len(in.addresses) + 1)})
		in.events = append(in.events, api.Event{Kind: api.Acquire, Time: in.at(4000), Address: in.addresses[service], Workload: service, Service: service, Role: role})
	}
}

// calls adds a flow for each second from one time before the end until another. Those in each pair of
// such times in outages fail.
func (in *incident) calls(caller, callee string, port uint16, from, until int, outages ...int) {
	for ago := from; ago > until; ago-- {
		flow := api.Flow{Time: in.at(ago), Src: netip.AddrPortFrom(in.addresses[caller], 40000), Dst: netip.AddrPortFrom(in.addresses[callee], port)}
		for outage := range slices.Chunk(outages, 2) {
			flow.Failed = flow.Failed || outage[0] >= ago && ago > outage[1]
		}
		in.flows = append(in.flows, flow)
	}
}

// page runs a command about so many seconds before the end, and returns its lines with single spaces.
func (in *incident) page(seconds int, args ...string) string {
	text := run(in.t, append(args, "--to", in.Addr(0), "--from", stamp(in.at(seconds)), "--to-time", stamp(in.end))...)
	return regexp.MustCompile(` +`).ReplaceAllString(text, " ")
}

// want looks for patterns in a page, in which @N is the time N seconds before the end. One that starts
// with "-" must be absent.
func (in *incident) want(page string, patterns ...string) {
	in.t.Helper()
	for _, pattern := range patterns {
		pattern, absent := strings.CutPrefix(pattern, "-")
		pattern = regexp.MustCompile(`@\d+`).ReplaceAllStringFunc(pattern, func(text string) string {
			return `(\S+ )?` + in.end.Add(-must(time.ParseDuration(text[1:]+"s"))).UTC().Format(time.TimeOnly)
		})
		if regexp.MustCompile("(?m)"+pattern).MatchString(page) == absent {
			in.t.Errorf("want %v for %q in:\n%s", !absent, pattern, page)
		}
	}
}

func TestCommandsSayWhoIsFailingNow(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	in := &incident{cluster: startCluster(t), end: hoursAgo(1), addresses: map[string]netip.Addr{}}
	in.deploy(api.RoleProxy, "orders-proxy", "stock-proxy")
	in.deploy(api.RoleService, "web", "cart", "orders", "stock", "search", "batch", "mail", "moved", "pay-v1", "pay-v2", "pay.svc", "till", "outside", "scanner")
	in.deploy(api.RoleFront, "node:a")

	in.calls("web", "cart", 80, 3600, 0)
	in.calls("cart", "orders-proxy", 80, 3600, 0)
	in.calls("orders-proxy", "orders", 80, 3600, 0, 20, 0)

	in.calls("cart", "stock-proxy", 80, 3600, 0)
	in.calls("stock-proxy", "stock", 80, 3600, 0)
	in.calls("cart", "stock", 80, 60, 0, 60, 0) // From an address whose next lease is late.

	in.calls("web", "search", 80, 3600, 0, 2400, 2100, 10, 0)
	in.calls("batch", "search", 80, 3600, 0, 1500, 1400, 1330, 1200)
	in.calls("cart", "search", 80, 3600, 0, 3, 1)

	in.calls("moved", "mail", 80, 3600, 40) // It may go on from an address whose lease is late.
	in.calls("batch", "mail", 80, 3600, 200)

	for _, backend := range []string{"pay-v1", "pay-v2"} {
		in.events = append(in.events, api.Event{Kind: api.Unready, Time: in.at(60), Service: backend},
			api.Event{Kind: api.Route, Time: in.at(4000), Service: "pay.svc", Port: 80, Backend: backend},
			api.Event{Kind: api.Route, Time: in.at(4000), Service: "node:*", Port: 30080, Backend: backend})
	}
	in.calls("till", "pay.svc", 80, 160, 0, 160, 0)
	in.calls("outside", "node:a", 30080, 160, 0, 160, 0)
	in.calls("scanner", "node:a", 23, 160, 0, 160, 0)

	ok[api.LeaseResponse](in.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: in.at(100), Events: in.events})
	ok[api.FlowResponse](in.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, CompleteBefore: in.end, Flows: in.flows})
	for range in.Nodes() {
		in.edges(in.at(3600), in.end, func(a api.EdgesAnswer) bool { return a.FinalBefore.Equal(in.at(100)) && a.Failed > 0 })
	}

	// A backend is down behind its proxy.
	for _, command := range [][]string{{"callers", "orders"}, {"callees", "cart"}, {"changes", "orders"}, {"changes"}, {"blast", "orders"}, {"explain", "cart", "orders"}} {
		in.want(in.page(300, command...), `^! orders-proxy orders 66.7% 20 20 @20 relays for cart$`, `^! cart orders hit orders-proxy$`, `-No changes`)
	}
	in.want(in.page(300, "callers", "orders"), `^! cart 300 .* hit behind orders-proxy$`)
	in.want(in.page(300, "blast", "orders"), `^! cart .* cart > orders hit behind orders-proxy$`, `^ web .* web > cart > orders$`)

	// A ghost fails on a pair that another path confirms.
	for _, command := range [][]string{{"callers", "stock"}, {"changes", "stock"}, {"blast", "stock"}, {"explain", "cart", "stock"}} {
		in.want(in.page(300, command...), `^Failures on unconfirmed paths \(1\)`, `^\? cart stock 100.0% 60 60 @60 or earlier unconfirmed`, `-^!`, `-Failing now`)
	}
	in.want(in.page(300, "callers", "stock"), `^Confirmed \(1\)`, `^\? cart 60 .* unconfirmed`)
	in.want(in.page(300, "explain", "cart", "stock"), `^The direct path is unconfirmed`)

	// An hour has an outage of 10 s at its end, earlier ones, and some stray failures.
	for _, command := range [][]string{{"callers", "search"}, {"changes", "search"}, {"changes"}, {"blast", "search"}} {
		in.want(in.page(3600, command...), `^! web search 33.3% 10 10 @10$`, `^Failed earlier \(3\)`, `^ web search 300 300 @2400 @2100$`,
			`^ batch search 100 100 @1500 @1400$`, `^ batch search 130 130 @1330 @1200$`, `-^!? cart search \d`)
	}
	in.want(in.page(300, "callers", "search"), `^Failing now \(1\)`, `^! web search 33.3% 10 10 @10$`, `-Failed earlier`)

	// Only settled windows can show that a caller has stopped.
	in.want(in.page(300, "callers", "mail"), `^ moved 260 \S+ 0(\.00)?\? `, `^ batch 100 \S+ stopped `)

	// Calls are rejected in front of a service.
	for _, command := range [][]string{{"callers", "pay-v1"}, {"changes", "pay-v2"}, {"blast", "pay-v2"}} {
		in.want(in.page(300, command...), `^! till pay.svc 100.0% .* rejected in front`, `^! outside node:a 100.0% .* rejected in front`, `-scanner`, `-found no`)
	}
	in.want(in.page(300, "blast", "pay-v2"), `^! till .* till > pay-v2 100.0% failing now$`)
	in.want(in.page(300, "callers", "node:*"), `^node:\* matches 1 service`)

	_, metrics := in.call("/metrics", nil)
	for _, code := range []string{"probe_blind", "flows_lost", "lease_too_late", "conflicting_leases"} {
		in.want(string(metrics), fmt.Sprintf(`^leasemap_warning\{code=%q\} 0$`, code))
	}
}
