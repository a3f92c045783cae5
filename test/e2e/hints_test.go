package e2e

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/bench"
)

func TestReplayTellsNewCallersFromGhosts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	out := run(t, "bench", "--scenario", "new-callers", "--replay", "--scale", "0.02", "--rate", "20000", "--duration", "115s", "--dir", t.TempDir(), "--json")
	var report bench.Report
	_, rest, _ := strings.Cut(out, `{"exact"`) // The progress comes first.
	if err := json.NewDecoder(strings.NewReader(`{"exact"` + rest)).Decode(&report); err != nil {
		t.Fatal(err)
	}
	h := report.Result.Observed.Hints
	if n := h.Newcomers; n.All < 20 || n.Real*10 < n.All*9 || n.Ghost > 0 {
		t.Errorf("new callers: %v", n)
	}
	if g := h.Ghosts; g.All < 500 || g.Ghost*2 < g.All || g.Real*100 > g.All {
		t.Errorf("ghosts: %v", g)
	}
}

func TestBreakdownSharesOutEveryFlowOfAnEdge(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, at := startCluster(t), time.Now().Add(-10*time.Second)
	lease := func(at time.Time, ip, workload, service, node string) api.Event {
		return api.Event{Kind: api.Acquire, Time: at, Address: netip.MustParseAddr(ip), Workload: workload, Service: service, Node: node}
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", Events: []api.Event{
		lease(at.Add(-time.Second), "10.0.0.1", "web-1", "web", "a"),
		lease(at.Add(2*time.Second), "10.0.0.1", "web-2", "web", "b"), // The address stays in the service.
		lease(at.Add(-time.Second), "10.0.0.9", "db-1", "db", "a"),
	}})
	for i := range 6 { // So many probes that their flows go to several logs.
		flow := func(src string) api.Flow {
			return api.Flow{
				Time: at.Add(time.Duration(i) * time.Second), Src: netip.MustParseAddrPort(src),
				Dst: netip.AddrPortFrom(netip.MustParseAddr("10.0.0.9"), uint16(80+i/5)), Failed: i == 0,
			}
		}
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: fmt.Sprint("probe-", i), Run: "r", Seq: 1, Flows: []api.Flow{flow("10.0.0.1:1"), flow("192.0.2.1:1")}})
	}
	for question, want := range map[string]string{
		"caller=web&by=workload":           "web-2 4/0, web-1 2/1, db-1 6/1",
		"caller=web&by=node":               "b 4/0, a 2/1, a 6/1",
		"caller=web&by=port":               "80 5/1, 81 1/0",
		"caller=(unattributed)&by=address": "192.0.2.1never_leased 6/1, 10.0.0.9 6/1",
	} {
		eventually(t, func() error {
			b := ok[api.ExplainAnswer](c, "/v1/explain?callee=db&"+question, nil).Breakdown
			if b == nil {
				return fmt.Errorf("%s has no breakdown", question)
			}
			var shares []string
			for _, s := range append(b.Callers, b.Callees...) {
				shares = append(shares, fmt.Sprintf("%s%s %d/%d", s.Key, s.Reason, s.Flows, s.Failed))
			}
			if got := strings.Join(shares, ", "); got != want || b.Flows != 6 || b.EdgeFlows != 6 {
				return fmt.Errorf("%s gives %q over %d of %d flows, and not %q", question, got, b.Flows, b.EdgeFlows, want)
			}
			return nil
		})
	}
}
