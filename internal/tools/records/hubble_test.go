package records

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

type side struct{ address, pod string }

var (
	client = side{"10.0.0.1:50000", "cart-7f9c"}
	server = side{"10.0.0.2:8080", "checkout-1a2b"}
)

func hubbleEvent(second int, from, to side, extra string, flags ...string) string {
	src, dst := netip.MustParseAddrPort(from.address), netip.MustParseAddrPort(to.address)
	endpoint := func(e side) string {
		app, _, _ := strings.Cut(e.pod, "-")
		return fmt.Sprintf(`{"namespace":"shop","labels":["k8s:app=%s"],"pod_name":%q}`, app, e.pod)
	}
	for i, flag := range flags {
		flags[i] = fmt.Sprintf("%q:true", flag)
	}
	return fmt.Sprintf(`{"flow":{"time":"2024-05-01T03:00:%02dZ","IP":{"source":"%v","destination":"%v"},`+
		`"l4":{"TCP":{"source_port":%d,"destination_port":%d,"flags":{%s}}},"source":%s,"destination":%s,%s}}`+"\n",
		second, src.Addr(), dst.Addr(), src.Port(), dst.Port(), strings.Join(flags, ","), endpoint(from), endpoint(to), extra)
}

const (
	call    = `"is_reply":false`
	reply   = `"is_reply":true`
	unknown = `"verdict":"FORWARDED"`
)

// counted returns a set's flows that are in the totals, and how many other records it has.
func counted(t *testing.T, set *Set) (flows []api.Flow, others int) {
	all, _ := contents(t, set)
	flows = slices.DeleteFunc(all, func(f api.Flow) bool { return !f.Counts() })
	return flows, len(all) - len(flows)
}

func TestAReplyIsNeverDrawnAsACall(t *testing.T) {
	bare := strings.TrimSuffix(strings.TrimPrefix(hubbleEvent(1, server, client, `"reply":true`), `{"flow":`), "}\n")
	for name, tc := range map[string]struct {
		events []string
		want   int // Flows, which must all run from the client.
	}{
		"many events in one window": {[]string{hubbleEvent(2, server, client, reply), hubbleEvent(1, client, server, call), hubbleEvent(3, server, client, unknown)}, 1},
		"a long connection":         {[]string{hubbleEvent(1, server, client, unknown), hubbleEvent(35, client, server, call)}, 2},
		"only replies":              {[]string{hubbleEvent(1, server, client, reply)}, 1},
		"the old unwrapped form":    {[]string{bare}, 1},
		"a handshake's answer":      {[]string{hubbleEvent(1, server, client, unknown, "SYN", "ACK")}, 1},
		"a SYN outranks tracking":   {[]string{hubbleEvent(1, client, server, unknown, "SYN"), hubbleEvent(2, server, client, call)}, 1},
		"no direction":              {[]string{hubbleEvent(1, server, client, unknown, "ACK")}, 0},
		"the old reply is false":    {[]string{hubbleEvent(1, server, client, `"reply":false`)}, 0},
		"a server's lone FIN":       {[]string{hubbleEvent(1, server, client, call, "FIN", "ACK")}, 0},
		"tracking began midway":     {[]string{hubbleEvent(1, server, client, call, "ACK"), hubbleEvent(1, client, server, reply, "ACK")}, 0},
		"a late UDP answer":         {[]string{strings.Replace(hubbleEvent(1, server, client, call), "TCP", "UDP", 1)}, 0},
		"protobuf's other names":    {[]string{strings.NewReplacer("_port", "Port", "is_reply", "isReply").Replace(hubbleEvent(1, server, client, reply))}, 1},
		"ports as text":             {[]string{strings.NewReplacer("50000", `"50000"`, "8080", "8080.0").Replace(hubbleEvent(1, server, client, reply))}, 1},
		"events disagree":           {[]string{hubbleEvent(1, client, server, call), hubbleEvent(2, server, client, call)}, 0},
	} {
		set := mustLoad(t, strings.Join(tc.events, ""), Options{})
		flows, others := counted(t, set)
		if h := set.Files[0].Hubble; len(flows) != tc.want || others != h.Unknown || h.Connections != 1 || (h.Unknown == 1) != (tc.want == 0) {
			t.Errorf("%s: got %v and %+v", name, flows, h)
		}
		for _, f := range flows {
			if f.Src.String() != client.address {
				t.Errorf("%s: drew %v", name, f)
			}
		}
	}
}

func TestPortsThatTellNothingNeedOtherSupport(t *testing.T) {
	grpc, other := side{"10.0.0.2:50051", server.pod}, side{"10.0.0.1:50001", client.pod}
	handshake := hubbleEvent(1, other, grpc, unknown, "SYN")
	for events, want := range map[string]int{
		hubbleEvent(1, client, grpc, call, "ACK"):              0,
		hubbleEvent(1, grpc, client, reply, "ACK"):             1,
		handshake + hubbleEvent(1, client, grpc, call, "ACK"):  2,
		handshake + hubbleEvent(1, client, grpc, reply, "ACK"): 1,
	} {
		flows, _ := counted(t, mustLoad(t, events, Options{}))
		if len(flows) != want || slices.ContainsFunc(flows, func(f api.Flow) bool { return f.Dst.Port() != 50051 }) {
			t.Errorf("got %v, want %d flows, from\n%s", flows, want, events)
		}
	}
}

func TestEveryEventLeftOutHasACountAndACause(t *testing.T) {
	good := hubbleEvent(1, client, server, call, "SYN")
	set := mustLoad(t, `{"lost_events":{"source":"HUBBLE_RING_BUFFER","num_events_lost":"7"},"time":"2024-05-01T03:00:00Z"}
		{"node_status":{"state_change":"NODE_CONNECTED"}}
		{"flow":{"IP":{"source":"10.0.0.1","destination":"10.0.0.2"},"l4":{"ICMPv4":{"type":8}}}}`+
		strings.Replace(good, "10.0.0.1", "", 1)+strings.Replace(good, "10.0.0.2", "", 1)+strings.Replace(good, "8080", "0", 1)+
		hubbleEvent(1, client, side{"10.0.0.2:0", ""}, `"sock_xlate_point":"SOCK_XLATE_POINT_PRE_DIRECTION_REV"`)+good, Options{})
	want := Skipped{notTraffic: 1, noAddress: 2, noPorts: 2, socketOnly: 1}
	if f := set.Files[0]; f.Hubble.Lost != 7 || f.Hubble.Skipped != want || f.Flows != 1 || len(set.Notes()) != 6 {
		t.Fatalf("got %+v, with the notes %q", f, set.Notes())
	}
}

// describe lists a capture's flows as "SECOND DESTINATION", with "!" after a failed one and "?" after one that is in no total.
func describe(t *testing.T, events []string) string {
	t.Helper()
	var results []string
	for range 2 {
		flows, _ := contents(t, mustLoad(t, strings.Join(events, ""), Options{}))
		var got []string
		for _, f := range flows {
			got = append(got, fmt.Sprint(f.Time.Second(), " ", f.Dst.Addr(), map[bool]string{true: "!"}[f.Failed], map[bool]string{false: "?"}[f.Counts()]))
		}
		results = append(results, strings.Join(got, ", "))
		slices.Reverse(events)
	}
	if results[0] != results[1] {
		t.Errorf("the order of the events matters: %q", results)
	}
	return results[0]
}

func TestAFailedAttemptCountsOnce(t *testing.T) {
	syn := func(second int, verdict string) string { return hubbleEvent(second, client, server, verdict, "SYN") }
	answer := func(second int, flags ...string) string { return hubbleEvent(second, server, client, reply, flags...) }
	const dropped = `"verdict":"DROPPED"`
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"a good call":                  {[]string{syn(1, call), answer(1, "SYN", "ACK")}, "1 10.0.0.2"},
		"a lone SYN":                   {[]string{syn(1, call)}, "1 10.0.0.2"},
		"a dropped SYN":                {[]string{syn(1, call), syn(1, dropped)}, "1 10.0.0.2!"},
		"dropped again and again":      {[]string{syn(5, dropped), syn(6, dropped), syn(8, dropped), syn(12, dropped), syn(20, dropped), syn(36, dropped)}, "5 10.0.0.2!"},
		"never answered":               {[]string{syn(8, call), syn(9, call), syn(11, call)}, "8 10.0.0.2!"},
		"refused":                      {[]string{syn(9, call), answer(10, "RST", "ACK")}, "9 10.0.0.2!"},
		"a dropped answer":             {[]string{syn(1, call), hubbleEvent(1, server, client, dropped, "SYN", "ACK")}, "1 10.0.0.2!"},
		"answers that never arrive":    {[]string{syn(8, call), answer(8, "SYN", "ACK"), syn(9, call), syn(11, call), answer(11, "SYN", "ACK")}, "8 10.0.0.2!"},
		"an answer dropped on its way": {[]string{syn(1, call), answer(1, "SYN", "ACK"), hubbleEvent(1, server, client, dropped, "SYN", "ACK")}, "1 10.0.0.2!"},
		"reset soon after its answer":  {[]string{syn(1, call), answer(1, "SYN", "ACK"), answer(2, "RST")}, "1 10.0.0.2"},
		"through at the first retry":   {[]string{syn(9, dropped), syn(10, call), answer(10, "SYN", "ACK")}, "9 10.0.0.2, 10 10.0.0.2"},
		"reset once it was open":       {[]string{syn(1, call), answer(1, "SYN", "ACK"), answer(15, "RST")}, "1 10.0.0.2, 15 10.0.0.2"},
		"the port is used again":       {[]string{syn(1, dropped), syn(31, dropped), syn(51, call), answer(51, "SYN", "ACK")}, "1 10.0.0.2!, 31 10.0.0.2!, 51 10.0.0.2"},
		"UDP with no reply":            {[]string{strings.Replace(hubbleEvent(1, client, server, call), "TCP", "UDP", 1)}, "1 10.0.0.2"},
	} {
		if got := describe(t, tc.events); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}

var clusterIP = side{"10.96.0.9:80", ""}

const toCheckout = `"destination_service":{"namespace":"shop","name":"checkout"}`

func TestACallToAServiceCountsOnce(t *testing.T) {
	socket := side{"10.0.0.1:0", client.pod}
	asked := func(second int, cookie string) string {
		return hubbleEvent(second, socket, clusterIP, toCheckout+`,"sock_xlate_point":"SOCK_XLATE_POINT_PRE_DIRECTION_FWD","socket_cookie":"`+cookie+`"`)
	}
	chosen := func(second int, cookie string) string {
		return hubbleEvent(second, socket, server, `"sock_xlate_point":"SOCK_XLATE_POINT_POST_DIRECTION_FWD","socket_cookie":"`+cookie+`"`)
	}
	atService, atBackend := hubbleEvent(9, client, clusterIP, toCheckout, "SYN"), hubbleEvent(10, client, server, call, "SYN")
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"before and after NAT":      {[]string{atService, atBackend}, "10 10.0.0.2"},
		"only a reply from its IP":  {[]string{hubbleEvent(9, clusterIP, client, `"source_service":{"name":"checkout"}`, "SYN", "ACK"), atBackend}, "10 10.0.0.2"},
		"its backend is not seen":   {[]string{atService, hubbleEvent(45, client, server, call, "SYN")}, "9 10.96.0.9, 45 10.0.0.2"},
		"translated at the socket":  {[]string{asked(10, "7"), chosen(10, "7"), atBackend}, "10 10.0.0.2"},
		"translated after it":       {[]string{asked(9, "7"), atService, atBackend}, "10 10.0.0.2"},
		"its choice was not traced": {[]string{asked(10, "7"), atBackend}, "10 10.0.0.2"},
		"a later call's packets":    {[]string{asked(5, "7"), atBackend}, "5 10.96.0.9, 10 10.0.0.2"},
		"another Service's packets": {[]string{strings.Replace(asked(10, "8"), "10.96.0.9", "10.96.0.8", 1), chosen(10, "8"), asked(10, "7"), atBackend}, "10 10.96.0.9, 10 10.0.0.2"},
		"no packets":                {[]string{asked(1, "7"), asked(2, "8"), atBackend}, "1 10.96.0.9, 2 10.96.0.9, 10 10.0.0.2"},
		"filtered by Service":       {[]string{asked(1, "7"), asked(2, "8"), atService}, "9 10.96.0.9"},
		"another socket's backend":  {[]string{asked(1, "7"), asked(2, "8"), chosen(2, "8")}, "1 10.96.0.9"},
		"a backend for a later try": {[]string{asked(1, "7"), asked(5, "7"), chosen(5, "7")}, "1 10.96.0.9"},
	} {
		if got := describe(t, tc.events); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}

func TestAddressesAreNamedAlikeWhicheverNodeReports(t *testing.T) {
	pod := func(name, more string) string {
		return `"destination":{"namespace":"shop","pod_name":"` + name + `"` + more + `}`
	}
	labelled := func(labels string) string { return `"destination":{"labels":[` + labels + `]}` }
	const world, host, apiServer = `"reserved:world"`, `"reserved:host"`, `"reserved:kube-apiserver"`
	long := strings.Repeat("a", 53)
	// Each case is the events at one address, and the service that it gets.
	cases := []struct {
		events []string
		want   string
	}{
		{[]string{pod("api-v2-6b746f74dc-9rcxx", `,"workloads":[{"name":"api-v2"}],"labels":["k8s:app=api"]`)}, "shop/api-v2"},
		{[]string{pod("api-v2-6b746f74dc-r7bs2", `,"labels":["k8s:app=api"]`)}, "shop/api-v2"},
		{[]string{pod("api-v2-84779c7bb-6x8gl", `,"labels":[`+world+`]`)}, "shop/api-v2"},
		{[]string{pod("roll-84779c7bb-6x8gl", `,"workloads":[{"name":"roll-84779c7bb","kind":"ReplicaSet"}]`)}, "shop/roll"},
		{[]string{pod("cart-v1-7f9c-aaaaa", `,"workloads":[{"name":"cart-v1"}]`)}, "shop/cart-v1"},
		{[]string{pod("cart-v1-7f9c-bbbbb", "")}, "shop/cart-v1"},
		{[]string{pod("backup-28475920-x7k2p", "")}, "shop/backup"},
		{[]string{pod("logs-2024-fwc6m", "")}, "shop/logs-2024"},
		{[]string{pod("kafka-12", "")}, "shop/kafka"},
		{[]string{pod(long+"-6b749rcxx", "")}, "shop/" + long},
		{[]string{pod(long+"-cache9rcx", "")}, "shop/" + long + "-cache9rcx"},
		{[]string{pod(long+"abcde9rcxx", `,"workloads":[{"name":"whole"}],"labels":["k8s:app=w"]`)}, "shop/whole"},
		{[]string{pod(long+"abcder7bs2", `,"labels":["k8s:app=w"]`)}, "shop/whole"},
		{[]string{pod(long+"abcdex7k2p", `,"labels":["k8s:app=other"]`)}, "shop/other"},
		{[]string{pod(long+"abcdeb9m4q", "")}, "shop/" + long + "abcdeb9m4q"},
		{[]string{pod(long+"abcd-9rcxx", `,"workloads":[{"name":"read"}],"labels":["k8s:app=r"]`)}, "shop/read"},
		{[]string{pod(long+"abcd-x7k2p", `,"labels":["k8s:app=write"]`)}, "shop/write"},
		{[]string{pod("redis-cache", "")}, "shop/redis-cache"},
		{[]string{pod("debug", `,"labels":["k8s:app=tools"]`), pod("debug", "")}, "shop/tools"},
		{[]string{labelled(host) + `,"node_name":"east/n1"`, labelled(`"reserved:remote-node"`)}, "node:n1"},
		{[]string{labelled(host) + `,"node_name":"n2",` + toCheckout, labelled(apiServer)}, "node:n2"},
		{[]string{labelled(`"reserved:remote-node"`) + "," + toCheckout}, ""},
		{[]string{labelled(host) + `,"node_name":"n3"`, labelled(`"k8s:app=cart"`)}, ""},
		{[]string{labelled(apiServer)}, "kube-apiserver"},
		{[]string{labelled(world) + "," + toCheckout, labelled(world) + `,"destination_names":["checkout.shop.svc"]`}, "shop/checkout"},
		{[]string{labelled(world), labelled(world) + `,"destination_names":["pay.example.com"]`}, "pay.example.com"},
		{[]string{labelled(world) + `,"destination_names":["a.example"]`, labelled(world) + `,"destination_names":["b.example"]`}, ""},
	}
	var text strings.Builder
	for i, tc := range cases {
		for _, event := range tc.events {
			fmt.Fprintf(&text, `{"flow":{"time":"2024-05-01T03:00:01Z","IP":{"source":"10.0.0.1","destination":"10.0.1.%d"},`+
				`"l4":{"UDP":{"source_port":50000,"destination_port":53}},%s}}`+"\n", i, event)
		}
	}
	_, events := contents(t, mustLoad(t, text.String(), Options{HubbleLeases: true}))
	got := map[int]string{}
	for _, e := range events {
		got[int(e.Event.Address.As4()[3])] += e.Event.Service
	}
	for i, tc := range cases {
		if got[i] != tc.want {
			t.Errorf("%s: got %q, want %q", tc.events, got[i], tc.want)
		}
	}
}

func TestPodsHoldAnAddressOnlyWhileTheyWereSeenThere(t *testing.T) {
	next, hostPod := side{client.address, "search-9"}, side{server.address, "agent-1"}
	set := mustLoad(t, hubbleEvent(1, client, server, call)+hubbleEvent(4, client, hostPod, call)+hubbleEvent(8, next, server, call), Options{HubbleLeases: true})
	_, events := contents(t, set)
	var got []string
	for _, e := range events {
		got = append(got, fmt.Sprint(e.Event.Kind, " ", e.Event.Time.Format("05.999999999"), "-", e.Event.End.Format("05.999999999"), " ", e.Event.Workload, " ", e.Event.Service))
	}
	want := []string{"acquire 01-04.000000001 shop/cart-7f9c shop/cart", "acquire 08-08.000000001 shop/search-9 shop/search"}
	if !slices.Equal(got, want) || set.Disputed != 2 {
		t.Fatalf("got %q, with %d disputed", got, set.Disputed)
	}
}

// The sample is testdata/basic-sample-400-tcp-flows.json of github.com/cilium/hubble-otel.
func TestRealCaptureAccountsForEveryConnection(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(os.Getenv("LEASEMAP_SAMPLES"), "hubble", "basic-sample-400-tcp-flows.json"))
	if err != nil {
		t.Skipf("set LEASEMAP_SAMPLES to a folder with Hubble's sample: %v", err)
	}
	set := mustLoad(t, string(text), Options{HubbleLeases: true})
	flows, others := counted(t, set)
	if h := set.Files[0].Hubble; h.Events != 400 || h.Connections != 57 || h.Unknown != 5 || h.Translated != 16 || len(flows) != 36 || others != 7 || set.Disputed != 0 {
		t.Fatalf("got %d flows, and %+v", len(flows), h)
	}
	for _, f := range flows {
		if f.Failed || !slices.Contains([]uint16{9080, 4244, 14250, 14269}, f.Dst.Port()) {
			t.Errorf("%v failed, or does not go to a listening port", f)
		}
	}
}
