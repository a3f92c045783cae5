package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// The bodies here are written out, so that renaming a field in the api package fails.
func TestStatusCodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(1)
	at := func(seconds time.Duration) string { return stamp(start.Add(seconds * time.Second)) }
	flow := func(when string) string { return `{"time":"` + when + `","src":"10.0.0.1:5000","dst":"10.0.0.2:80"}` }
	batch := func(seq int, flows ...string) string {
		return fmt.Sprintf(`{"source":"probe","run":"r","seq":%d,"flows":[%s]}`, seq, strings.Join(flows, ","))
	}
	acquire := func(when, address, service string) string {
		return fmt.Sprintf(`{"source":"scheduler","events":[{"kind":"acquire","time":%q,"address":%q,"workload":"%s-1","service":%[3]q}]}`, when, address, service)
	}
	expect := func(story, path string, body any, wantStatus int, wantText string) {
		t.Helper()
		status, text := c.call(path, body)
		if compact := must(json.Marshal(json.RawMessage(text))); status != wantStatus || !strings.Contains(string(compact), wantText) {
			t.Errorf("%s: got %d %s, want %d with %s", story, status, text, wantStatus, wantText)
		}
	}
	const flows, leases = "/v1/flows", "/v1/leases"

	expect("a healthy cluster", "/v1/status", nil, http.StatusOK, `"healthy":true`)
	expect("a lease source's first word", leases, `{"source":"scheduler","complete_before":"`+at(0)+`"}`, http.StatusOK, `"too_late":[]`)
	expect("a lease", leases, acquire(at(0), "10.0.0.1", "cart"), http.StatusOK, `"too_late":[]`)
	expect("a batch", flows, batch(1, flow(at(5))), http.StatusOK, `"status":"`)
	expect("its repeat", flows, batch(1, flow(at(5))), http.StatusOK, `"status":"duplicate"`)
	expect("its name on other flows", flows, batch(1, flow(at(6))), http.StatusConflict, `"code":"conflict"`)
	expect("broken JSON", flows, `{"source":`, http.StatusBadRequest, `"code":"invalid"`)
	expect("a bad second flow", flows, batch(2, flow(at(5)), strings.Replace(flow(at(5)), "10.0.0.2", "10.0.0", 1)), http.StatusBadRequest, "flows[1]")
	expect("a reserved name", leases, acquire(at(0), "10.0.0.2", "(mine)"), http.StatusBadRequest, "events[0]")
	expect("too many flows", flows, batch(2, slices.Repeat([]string{flow(at(5))}, api.MaxFlows+1)...), http.StatusRequestEntityTooLarge, `"code":"too_large"`)
	expect("a flow from the future", flows, batch(2, flow(at(5)), flow(at(7200))), http.StatusUnprocessableEntity, `"code":"future_time"`)
	expect("a lease from the future", leases, acquire(at(7200), "10.0.0.2", "db"), http.StatusUnprocessableEntity, `"code":"future_time"`)
	expect("a backward range", "/v1/edges?from="+at(10)+"&to="+at(0), nil, http.StatusBadRequest, `"code":"invalid"`)

	expect("a heartbeat", flows, `{"source":"probe","complete_before":"`+at(20)+`"}`, http.StatusOK, `"status":"`)
	expect("a lease heartbeat", leases, `{"source":"scheduler","complete_before":"`+at(20)+`"}`, http.StatusOK, `"too_late":[]`)
	c.edges(start, start.Add(20*time.Second), final)

	partlyLate, verdict := batch(2, flow(at(7)), flow(at(8)), flow(at(20))), `{"status":"late","closed_before":"`+at(20)+`"}`
	expect("a batch that begins in a closed window", flows, partlyLate, http.StatusAccepted, verdict)
	expect("its repeat", flows, partlyLate, http.StatusAccepted, verdict)
	expect("a repeat from before the window closed", flows, batch(1, flow(at(5))), http.StatusOK, `"status":"duplicate"`)
	expect("a flow from before all history", flows, batch(3, flow(at(-40*24*3600))), http.StatusUnprocessableEntity, `"code":"expired"`)
	for range 2 {
		expect("a lease for a settled time", leases, acquire(at(1), "10.0.0.2", "db"), http.StatusOK, `"too_late":[{"index":0,"effective_from":"`+at(20)+`"}]`)
	}
	a := c.edges(start, start.Add(20*time.Second), func(a api.EdgesAnswer) bool { return len(a.Late) > 0 })
	if got := (stage{}).lines(a); !slices.Equal(got, []string{"edge cart (unattributed) 1"}) || len(a.Late) != 1 || a.Late[0].Flows != 2 {
		t.Errorf("only the first batch should count, and the late flows be listed once: %q, late %+v", got, a.Late)
	}
	expect("whois", "/v1/whois?address=10.0.0.1&at="+at(5), nil, http.StatusOK, `"workload":"cart-1"`)
	expect("hops", "/v1/hops?caller=cart&from="+at(0)+"&to="+at(10), nil, http.StatusOK, `{"caller":"cart","callee":"(unattributed)","port":0,"flows":1,"provisional":false,"failed":0}`)

	expect("a later heartbeat", flows, `{"source":"probe","complete_before":"`+at(30)+`"}`, http.StatusOK, `"status":"`)
	expect("a later lease heartbeat", leases, `{"source":"scheduler","complete_before":"`+at(30)+`"}`, http.StatusOK, `"too_late":[]`)
	c.edges(start.Add(20*time.Second), start.Add(30*time.Second), final)
	expect("a repeat once the whole batch is in closed windows", flows, partlyLate, http.StatusAccepted, verdict)
	a = c.edges(start.Add(20*time.Second), start.Add(30*time.Second), final)
	if got := (stage{}).lines(a); !slices.Equal(got, []string{"edge cart db 1"}) || len(a.Late) != 0 {
		t.Errorf("the rest of the late batch should count once: %q, late %+v", got, a.Late)
	}
}
