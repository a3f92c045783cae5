package records

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func sample(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile("testdata/hubble-" + name + ".jsonl")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// gapsIn lists what a capture is said to lack, which must not depend on the order of its lines.
func gapsIn(t *testing.T, text string) string {
	t.Helper()
	var results [2]string
	lines := strings.SplitAfter(text, "\n")
	for i := range results {
		f := mustLoad(t, strings.Join(lines, ""), Options{}).Files[0]
		var got []string
		for _, g := range f.Gaps {
			if err := api.CheckBlind(g.Blind); err != nil {
				t.Error(err)
			}
			got = append(got, fmt.Sprintf("%s-%s %v", time.Unix(0, g.First).UTC().Format("4:05"), time.Unix(0, g.Last+1).UTC().Format("4:05"), g.Missed))
		}
		if f.Missed != (Missed{}) {
			got = append(got, fmt.Sprint("always ", f.Missed))
		}
		results[i] = strings.Join(got, "; ")
		slices.Reverse(lines)
	}
	if results[0] != results[1] {
		t.Errorf("the order of the events matters: %q", results)
	}
	return results[0]
}

func TestACaptureSaysWhenItMayLackCalls(t *testing.T) {
	seen := func(node string, seconds ...int) (text string) {
		for _, second := range seconds {
			text += hubbleEvent(second, client, server, call+`,"node_name":"`+node+`"`)
		}
		return text
	}
	status := func(state string) string {
		return `{"node_status":{"state_change":"` + state + `","node_names":["b"]},"time":"2024-05-01T03:00:25Z"}` + "\n"
	}
	const lacks = "{0 the capture does not cover the node"
	for name, tc := range map[string]struct{ text, want string }{
		"a busy node's buffer is shorter": {sample(t, "uneven-nodes"), `0:00-4:50 ` + lacks + ` "busy"}`},
		"nodes are out of reach":          {sample(t, "node-unavailable"), `0:00-1:40 ` + lacks + `s "n2", "n3"}`},
		"a node stops early":              {seen("a", 1, 55) + seen("b", 2, 22), `0:20-1:00 ` + lacks + ` "b"}`},
		"a node is lost for a while":      {seen("a", 1, 55) + seen("b", 2, 12, 42, 52) + status("NODE_ERROR"), `0:10-0:50 ` + lacks + ` "b"}`},
		"a node is idle for a while":      {seen("a", 1, 55) + seen("b", 2, 52) + status("NODE_CONNECTED"), ""},
		"a full buffer is read":           {sample(t, "ring-start"), ""},
		"a buffer overtakes its reader":   {strings.Replace(sample(t, "ring-start"), `lost":"1"`, `lost":"9"`, 1), "always {9 }"},
		"a loss is dated":                 {sample(t, "dated-loss"), "1:00-1:10 {40 }"},
		"a loss is not dated":             {strings.Replace(sample(t, "dated-loss"), `"first"`, `"other"`, 1), "always {40 }"},
		"balancing at the socket":         {sample(t, "socket-outage"), "0:00-1:00 {0 " + socketBlindness + "}"},
	} {
		if got := gapsIn(t, tc.text); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
	many := seen("a", 1, 55)
	for i := range 500 {
		many += seen(fmt.Sprint(strings.Repeat(`é\n`, 200), i), 55)
	}
	if got := gapsIn(t, many); strings.Count(got, lacks) != 1 || !strings.Contains(got, "497 more") {
		t.Errorf("500 late nodes give %s", got)
	}
}

func TestANodeWhoseFileBeginsLaterIsMissedInTheOthers(t *testing.T) {
	quiet := filepath.Join(t.TempDir(), "quiet")
	if err := os.WriteFile(quiet, []byte(hubbleEvent(1, client, server, call+`,"node_name":"quiet"`)), 0o600); err != nil {
		t.Fatal(err)
	}
	set, err := Load(t.Context(), []string{quiet, Stdin}, strings.NewReader(hubbleEvent(51, client, server, call+`,"node_name":"busy"`)), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	if gaps := set.Files[0].Gaps; len(gaps) != 1 || !strings.HasSuffix(gaps[0].Blind, `"busy"`) {
		t.Errorf("the gaps are %+v", gaps)
	}
}

// namesIn lists a capture's leases that have a role, and its routes.
func namesIn(t *testing.T, text string) string {
	t.Helper()
	_, events := contents(t, mustLoad(t, text, Options{HubbleLeases: true}))
	var got []string
	for _, e := range events {
		if e := e.Event; e.Kind == api.Route {
			got = append(got, fmt.Sprintf("%s %s:%d>%s", e.Time.Format("4:05"), e.Service, e.Port, e.Backend))
		} else if e.Role != "" {
			got = append(got, fmt.Sprint(e.Role, " ", e.Service))
		}
	}
	return strings.Join(got, ", ")
}

func TestACaptureLeadsServicesAndControlPlanesToTheirBackends(t *testing.T) {
	const routed = "front shop/checkout-http, 0:00 shop/checkout-http:80>shop/checkout"
	canary, second := side{"10.0.0.3:8080", "canary-1"}, side{"10.0.0.1:50001", client.pod}
	through := func(from, to side) string {
		return hubbleEvent(1, from, clusterIP, toCheckout, "SYN") + hubbleEvent(1, from, to, call, "SYN")
	}
	for name, tc := range map[string]struct{ text, want string }{
		"by translated replies":  {sample(t, "service-name"), routed},
		"by socket events":       {strings.ReplaceAll(sample(t, "socket-outage"), `service":{"name":"checkout`, `service":{"name":"checkout-http`), routed},
		"of the workload's name": {sample(t, "socket-outage"), "front shop/checkout, 0:00 shop/checkout:80>"},
		"over two workloads": {through(client, server) + through(second, canary),
			"front shop/checkout.svc, 0:00 shop/checkout.svc:80>shop/canary, 0:00 shop/checkout.svc:80>shop/checkout"},
		"switched to another": {strings.ReplaceAll(through(client, side{server.address, "blue-1"})+strings.ReplaceAll(through(second, canary), "T03:00", "T03:02"), "canary", "green"),
			"front shop/checkout, 0:00 shop/checkout:80>shop/blue, 2:00 shop/checkout:80>shop/green"},
		"perhaps switched": {strings.ReplaceAll(through(client, side{server.address, "blue-1"})+strings.ReplaceAll(through(second, canary), "T03:00:0", "T03:00:3"), "canary", "green"),
			"front shop/checkout, 0:00 shop/checkout:80>shop/blue, 0:30 shop/checkout:80>, 0:30 shop/checkout:80>shop/blue, 0:30 shop/checkout:80>shop/green"},
		"a worker's view": {sample(t, "control-plane-worker"), "gateway node:192.168.0.10, 0:00 node:192.168.0.10:6443>kube-apiserver"},
		"Relay's view":    {sample(t, "control-plane-relay"), "gateway node:cp1, 0:00 node:cp1:6443>kube-apiserver"},
		"a node that calls a webhook": {sample(t, "control-plane-relay") + strings.Replace(hubbleEvent(2, side{"192.168.0.10:50000", ""}, server, call, "SYN"), "k8s:app=\"", "reserved:remote-node\"", 1),
			"0:00 kube-apiserver:6443>node:cp1"},
	} {
		if got := namesIn(t, tc.text); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}

func TestRunsOfACronWorkflowAreOneService(t *testing.T) {
	for _, text := range []string{sample(t, "argo"), strings.ReplaceAll(sample(t, "argo"), "workloads", "unseen")} {
		_, events := contents(t, mustLoad(t, text, Options{HubbleLeases: true}))
		var services []string
		for _, e := range events {
			services = append(services, e.Event.Service)
		}
		if got := strings.Join(slices.Compact(slices.Sorted(slices.Values(services))), " "); strings.TrimSpace(got) != "shop/db shop/nightly" {
			t.Errorf("the services are %s", got)
		}
	}
}

func TestAWindowWhoseRequestsWereAllDeniedIsFailed(t *testing.T) {
	request := func(second int, verdict string) string {
		return hubbleEvent(second, client, server, call+`,"l7":{},"verdict":"`+verdict+`"`)
	}
	if got := describe(t, []string{request(1, "DROPPED"), request(11, "DROPPED"), request(12, "FORWARDED")}); got != "1 10.0.0.2!, 11 10.0.0.2" {
		t.Errorf("got %s", got)
	}
	if got := describe(t, strings.SplitAfter(sample(t, "l7-denied"), "\n")); strings.Count(got, "10.0.2.7") != 6 || strings.Count(got, "!") != 6 {
		t.Errorf("six denied calls give %s", got)
	}
}

func TestAProxysOnwardConnectionIsNoSecondCall(t *testing.T) {
	text := sample(t, "proxy-leg")
	lines := strings.SplitAfter(text, "\n")
	for name, tc := range map[string]struct{ text, want string }{
		"beside the pod's":        {text, "1 10.0.2.7"},
		"no pod went to a proxy":  {strings.ReplaceAll(text, "TO_PROXY", "TO_ENDPOINT"), "1 10.0.2.7, 1 10.0.2.7"},
		"of another identity":     {strings.ReplaceAll(text, `{"labels":["k8s:app=web"`, `{"identity":777,"labels":["k8s:app=web"`), "1 10.0.2.7, 1 10.0.2.7"},
		"refused by the backend":  {strings.Join(lines[:4], "") + strings.Replace(lines[4], "SYN", "RST", 1), "1 10.0.2.7!"},
		"with no view of the pod": {strings.Join(lines[3:], ""), "1 10.0.2.7"},
	} {
		if got := describe(t, strings.SplitAfter(tc.text, "\n")); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}

func TestCallsThatOnlySocketEventsShowAreCountedAndNotFailed(t *testing.T) {
	var lone, busy string
	for i := range 30 {
		lone += hubbleEvent(2*i, side{"10.0.0.1:0", client.pod}, clusterIP, toCheckout+`,"sock_xlate_point":"`+beforeTranslation+`"`)
		busy += after(100, hubbleEvent(2*i, side{fmt.Sprint("10.0.0.1:", 40000+i), client.pod}, side{"203.0.113.9:5432", ""}, call, "SYN"))
	}
	for _, text := range []string{lone, lone + busy} {
		got := describe(t, strings.SplitAfter(text, "\n"))
		if strings.Count(got, "10.96.0.9") != 30 || strings.Contains(got, "!") || !strings.Contains(gapsIn(t, text), socketBlindness) {
			t.Errorf("30 calls give %s, with the gaps %s", got, gapsIn(t, text))
		}
	}
}
