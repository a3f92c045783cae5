package e2e

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestARouteThatWentAfterTheBackupEndsThoughAnEndedSourceLeasedItsGateway(t *testing.T) {
	t.Parallel()
	c, start := planCluster(t, map[string]string{"outage-pause": "1s", "close-delay": "1s"}).start(), hoursAgo(1)
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	cart := api.Event{Kind: api.Acquire, Time: start, Address: netip.MustParseAddr("10.0.0.7"), Workload: "cart-1", Service: "cart"}
	sentAgain := api.Event{Kind: api.Acquire, Time: start, Address: netip.MustParseAddr("10.0.0.8"), Workload: "edge-1", Service: "edge", Role: api.RoleGateway}
	notSentAgain := sentAgain
	notSentAgain.Address, notSentAgain.Workload = netip.MustParseAddr("10.0.0.9"), "edge-2"
	leases := func(r api.LeaseRequest) api.LeaseResponse { return ok[api.LeaseResponse](c, "/v1/leases", r) }
	callBoth := func(run string, when time.Time) api.EdgesAnswer {
		end := when.Add(10 * time.Second)
		batch := api.FlowRequest{Source: "probe", Run: run, Seq: 1, CompleteBefore: end}
		for _, gateway := range []api.Event{sentAgain, notSentAgain} {
			batch.Flows = append(batch.Flows, api.Flow{Time: when, Src: netip.AddrPortFrom(cart.Address, 5000), Dst: netip.AddrPortFrom(gateway.Address, 443)})
		}
		ok[api.FlowResponse](c, "/v1/flows", batch)
		leases(api.LeaseRequest{Source: "scheduler", CompleteBefore: end})
		return c.edges(when, end, final)
	}
	leases(api.LeaseRequest{Source: "scheduler", CompleteBefore: start, Events: []api.Event{cart, {Kind: api.Route, Time: start, Service: "edge", Port: 443, Backend: "legacy"}}})
	leases(api.LeaseRequest{Source: "file", CompleteBefore: start, Last: true, Events: []api.Event{sentAgain, notSentAgain}})
	wantCounts(t, callBoth("before", at(10)), "cart > legacy 2, 0 failed")

	archive := filepath.Join(t.TempDir(), "backup.tar")
	run(t, "backup", archive, "--to", c.Addr(0))
	c = planCluster(t, nil)
	run(t, "restore", archive, "--dir", c.dir, "--port", fmt.Sprint(c.port), "--nodes", fmt.Sprint(c.Nodes()))
	leases(api.LeaseRequest{Source: "file", EventsOnly: true, Events: []api.Event{sentAgain}})
	restoredAt := leases(api.LeaseRequest{Source: "scheduler", CompleteBefore: at(100)}).RestoredAt
	leases(api.LeaseRequest{Source: "scheduler", CompleteBefore: at(200), Listed: restoredAt, Events: []api.Event{cart}})
	after := callBoth("after", time.Now().Truncate(10*time.Second).Add(10*time.Second))
	wantCounts(t, after, "cart > (unattributed) 1, 0 failed", "cart > edge 1, 0 failed")
	if !slices.ContainsFunc(after.Warnings, func(w api.Warning) bool { return w.Code == "restored" }) {
		t.Errorf("the warnings are %v", after.Warnings)
	}
}
