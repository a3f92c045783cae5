package web_test

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
	"github.com/leasemap/leasemap/internal/testkit/programtest"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// markup is a service's name that would run, and fetch, if it were ever parsed.
const markup = `<script>document.title="run"</script><img src=x>`

// crowd is how many services call dns.
const crowd = 9000

// longNames differ only at their ends, and call shop/checkout.
var longNames = []string{
	"personalization-platform/recommendations-feature-store-materializer-eu-west-1",
	"personalization-platform/recommendations-feature-store-materializer-eu-west-2",
	"personalization-platform/recommendations-feature-store-materializer-us-east-1",
	"personalization-platform/recommendations-feature-store-materializer-us-east-2",
}

// A fleet is a real three-node cluster, and the sender of its flows and leases. It
// states its progress, so the test decides what is settled and no timer does.
type fleet struct {
	tb      testing.TB
	cluster *local.Cluster
	client  *client.Client
	// settled is where both watermarks stand. All that the test adds later is open.
	settled   time.Time
	addresses map[string]netip.Addr
	last      netip.Addr
	seq       uint64

	binary       string
	dir          string
	writeHistory func(*fleet)
}

// maxHistoryAge is how far settled may lie behind the clock when a story begins. The stories
// count on a live page's five minutes to reach back to a minute before settled, which they do
// until it is four minutes old. So each story has two minutes, however long the others took.
const maxHistoryAge = 2 * time.Minute

// startFleet returns once the history that it is given to write is final.
func startFleet(tb testing.TB, writeHistory func(*fleet)) *fleet {
	tb.Helper()
	dir := tb.TempDir()
	binary, err := programtest.Build(dir)
	check(tb, err)
	f := &fleet{tb: tb, binary: binary, dir: filepath.Join(dir, "cluster"), writeHistory: writeHistory}
	tb.Cleanup(func() { check(tb, f.stop()) })
	f.start()
	return f
}

func (f *fleet) start() {
	port, err := local.FreePort(0, 3)
	check(f.tb, err)
	f.cluster, err = local.Open(local.Options{Dir: f.dir, Binary: f.binary, Nodes: 3, Port: port, Attached: true})
	check(f.tb, err)
	check(f.tb, f.cluster.Up(f.tb.Context()))
	f.client, err = client.New(client.Config{Nodes: f.cluster.Addrs()})
	check(f.tb, err)

	f.settled = time.Now().Add(-40 * time.Second).Truncate(10 * time.Second)
	f.addresses, f.last, f.seq = map[string]netip.Addr{}, netip.MustParseAddr("10.0.0.0"), 0
	f.writeHistory(f)
	f.awaitFinal()
}

func (f *fleet) stop() (err error) {
	if f.client != nil {
		f.client.Close()
	}
	if f.cluster != nil {
		err = f.cluster.Destroy()
	}
	f.client, f.cluster = nil, nil
	return err
}

// keepRecent writes the history again, on a new cluster, once it is older than maxHistoryAge.
// No page may be open, and whatever was sent after the history is lost.
func (f *fleet) keepRecent() {
	if time.Since(f.settled) > maxHistoryAge {
		check(f.tb, f.stop())
		f.start()
	}
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// writeShop sends a shop around checkout, and a crowd around dns.
func (f *fleet) writeShop() {
	events := []api.Event{
		f.deploy("edge-gw", api.RoleGateway),
		{Kind: api.Route, Time: f.settled.Add(-time.Hour), Service: "edge-gw", Port: 443, Backend: "checkout", BackendPort: 80},
	}
	for _, name := range []string{"checkout", "cart", "storefront", "mobile", "search", "payments", "old-cron", "thumbnailer", "dns", "east", "west", "ledger", markup,
		"search-index", "indexer", "suggest", "admin", "node:a", "recs", "vault"} {
		events = append(events, f.deploy(name, api.RoleService))
	}
	then := f.settled.Add(-10 * time.Second)
	var flows []api.Flow
	call := func(n int, at time.Time, caller, callee string, port uint16) {
		flows = append(flows, f.calls(n, at, caller, callee, port)...)
	}
	call(50, then, "cart", "checkout", 80)
	call(20, then, "mobile", "edge-gw", 443)
	call(5, then, "search", "edge-gw", 9999) // No route, so it is only a possible caller.
	call(25, then, "edge-gw", "checkout", 80)
	call(3, then, markup, "checkout", 80)
	call(30, then, "checkout", "payments", 80)
	call(40, then, "storefront", "cart", 80)
	call(4, then, "node:a", "vault", 80)
	call(4, then, "recs", "node:a", 8125)
	call(40, then, "east", "ledger", 80)
	call(36, then, "west", "ledger", 80)
	call(9, f.settled.Add(-6*time.Minute), "old-cron", "checkout", 80)
	// The search index went down. One caller has given up, and another keeps trying.
	call(30, f.settled.Add(-6*time.Minute), "suggest", "search-index", 80)
	call(10, f.settled.Add(-6*time.Minute), "indexer", "search-index", 80)
	call(8, then, "admin", "suggest", 80)
	flows = append(flows, failed(f.calls(400, then, "indexer", "search-index", 80))...)
	events = append(events, api.Event{Kind: api.Unready, Time: f.settled.Add(-5 * time.Minute), Service: "search-index"})
	for _, name := range append([]string{"shop/checkout", "shop/cart", "shop/db", "shop/*s", "zones", "promo"}, longNames...) {
		events = append(events, f.deploy(name, api.RoleService))
	}
	for i, name := range longNames {
		call(400>>i, then, name, "shop/checkout", 80)
	}
	call(20, then, "shop/cart", "shop/checkout", 80)
	call(60, then, "shop/checkout", "shop/db", 80)
	call(20, then, "shop/checkout", "zones", 80)
	call(1, then, "shop/cart", "shop/*s", 80)
	call(5, then, "dns", "zones", 80)
	for i := range crowd {
		name := fmt.Sprintf("job-%04d", i)
		events = append(events, f.deploy(name, api.RoleService))
		call(2, then, name, "dns", 53)
	}
	call(95, then, "dns", "job-0000", 80) // So those beyond dns depend on zones by little.
	f.sendLeases(events...)
	f.sendFlows(flows)
}

func (f *fleet) awaitFinal() {
	for deadline := time.Now().Add(browsertest.Patience); ; time.Sleep(100 * time.Millisecond) {
		answer, err := f.client.Edges(f.tb.Context(), client.Query{Limit: 1})
		if err == nil && !answer.FinalBefore.Before(f.settled) && !answer.Stale {
			return
		}
		if time.Now().After(deadline) {
			f.tb.Fatalf("the history did not become final: %v, %+v", err, answer.Warnings)
		}
	}
}

// deploy gives a service an address of its own, from an hour ago.
func (f *fleet) deploy(service string, role api.Role) api.Event {
	f.last = f.last.Next()
	f.addresses[service] = f.last
	return api.Event{Kind: api.Acquire, Time: f.settled.Add(-time.Hour), Address: f.last, Workload: service + "-1", Service: service, Role: role}
}

// calls returns n flows between the addresses that two services were deployed on.
func (f *fleet) calls(n int, at time.Time, caller, callee string, port uint16) []api.Flow {
	flows := make([]api.Flow, n)
	for i := range flows {
		flows[i] = api.Flow{Time: at, Src: netip.AddrPortFrom(f.addresses[caller], uint16(40000+i)), Dst: netip.AddrPortFrom(f.addresses[callee], port)}
	}
	return flows
}

func (f *fleet) sendLeases(events ...api.Event) {
	f.sendLeasesIn(api.Scope{}, events...)
}

func (f *fleet) sendLeasesIn(scope api.Scope, events ...api.Event) {
	response, err := f.client.SendLeases(f.tb.Context(), api.LeaseRequest{Scope: scope, Source: "scheduler", CompleteBefore: f.settled, Events: events})
	if err != nil || len(response.TooLate) > 0 {
		f.tb.Fatalf("send leases: %v, %+v", err, response)
	}
}

func (f *fleet) sendFlows(flows []api.Flow) {
	if err := f.postFlows(flows); err != nil {
		f.tb.Fatal(err)
	}
}

func (f *fleet) postFlows(flows []api.Flow) error {
	f.seq++
	var response api.FlowResponse
	err := f.client.Post(f.tb.Context(), "/v1/flows", api.FlowRequest{Source: "probe", Run: "1", Seq: f.seq, CompleteBefore: f.settled, Flows: flows}, &response)
	if err != nil || response.Status == api.Late {
		return errors.Join(fmt.Errorf("send flows: %+v", response), err)
	}
	return nil
}

// url returns the address of the map on a node.
func (f *fleet) url(node int, query string) string {
	return "http://" + f.cluster.Addr(node) + "/" + query
}
