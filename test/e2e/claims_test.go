package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestRevisedClaimsMoveFlowsAsARecomputationDoes(t *testing.T) {
	slowtest.SkipIfShort(t)
	c, start, dir := startCluster(t), hoursAgo(1), t.TempDir()
	at := func(second int) string { return `"` + stamp(start.Add(time.Duration(second)*time.Second)) + `"` }
	pod := `{"address": "10.0.0.7", "workload": "job-1", "service": "job", "since": ` + at(10)
	var sent, flows []string
	send := func(body string) api.LeaseResponse {
		sent = append(sent, body)
		return ok[api.LeaseResponse](c, "/v1/leases", body)
	}
	epoch := send(`{"source": "pods", "open": true, "run": "1", "clock": "` + stamp(time.Now()) + `", "claims": [` + pod + `, "sure": {"from": ` + at(10) + `}}]}`).Epoch
	send(`{"source": "file", "open": true, "run": "1", "last": true, "complete_before": ` + at(60) + `, "claims": [
		{"address": "10.0.0.7", "workload": "db-1", "service": "db", "yields": "meanwhile", "sure": {"from": ` + at(0) + `}},
		{"address": "10.0.1.0/24", "workload": "edge-1", "service": "edge", "role": "gateway", "sure": {"from": ` + at(0) + `}},
		{"service": "edge", "port": 443, "backend": "cart", "sure": {"from": ` + at(0) + `}}]}`)
	for _, second := range []int{5, 15, 25, 35} {
		flows = append(flows, `{"time": `+at(second)+`, "src": "10.0.0.7:5000", "dst": "10.0.1.1:443"}`)
	}
	batch := `{"source": "probe", "run": "1", "seq": 1, "complete_before": ` + at(60) + `, "flows": [` + strings.Join(flows, ",") + `]}`
	ok[api.FlowResponse](c, "/v1/flows", batch)
	c.edges(start, start.Add(time.Minute), func(a api.EdgesAnswer) bool { return len(a.Edges) == 2 })
	send(fmt.Sprint(`{"source": "pods", "epoch": `, epoch, `, "revision": 1, "complete_before": `, at(60), `, "claims": [`, pod,
		`, "sure": {"from": `, at(10), `, "until": `, at(20), `}, "possible": {"from": `, at(10), `, "until": `, at(30), `}}]}`))

	got := map[string]int64{}
	for _, e := range c.edges(start, start.Add(time.Minute), final).Edges {
		got[e.Caller+" "+e.Callee] += e.Flows
	}
	if want := "map[(unattributed) cart:1 db cart:2 job cart:1]"; fmt.Sprint(got) != want {
		t.Errorf("the edges are %v, want %s", got, want)
	}
	if who := ok[api.WhoisAnswer](c, "/v1/whois?address=10.0.0.7&at="+stamp(start.Add(25*time.Second)), nil); who.Reason != api.Unsure {
		t.Errorf("whois answers %+v", who)
	}
	for name, text := range map[string]string{"claims.json": strings.Join(sent, "\n"), "flows.json": batch} {
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	run(t, "recompute", "--to", c.Addr(0), "--wait", "1m", "--claims", filepath.Join(dir, "claims.json"), filepath.Join(dir, "flows.json"))
}
