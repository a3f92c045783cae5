package records

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

type end struct{ address, pod string }

var (
	client = end{"10.0.0.1:50000", "cart-7f9c"}
	server = end{"10.0.0.2:8080", "checkout-1a2b"}
)

func hubbleEvent(second int, from, to end, extra string, flags ...string) string {
	src, dst := netip.MustParseAddrPort(from.address), netip.MustParseAddrPort(to.address)
	endpoint := func(e end) string {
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
		"events disagree":           {[]string{hubbleEvent(1, client, server, call), hubbleEvent(2, server, client, call)}, 0},
	} {
		set := mustLoad(t, strings.Join(tc.events, ""), Options{})
		flows, _ := contents(t, set)
		if h := set.Files[0].Hubble; len(flows) != tc.want || h.Connections != 1 || (h.Unknown == 1) != (tc.want == 0) {
			t.Errorf("%s: got %v and %+v", name, flows, h)
		}
		for _, f := range flows {
			if f.Src.String() != client.address {
				t.Errorf("%s: drew %v", name, f)
			}
		}
	}
}

func TestLostAndPortlessEventsAreReported(t *testing.T) {
	set := mustLoad(t, `{"lost_events":{"source":"HUBBLE_RING_BUFFER","num_events_lost":"7"},"time":"2024-05-01T03:00:00Z"}
		{"node_status":{"state_change":"NODE_CONNECTED"}}
		{"flow":{"IP":{"source":"10.0.0.1","destination":"10.0.0.2"},"l4":{"ICMPv4":{"type":8}}}}`, Options{})
	if h := set.Files[0].Hubble; h.Lost != 7 || h.Skipped != 2 {
		t.Fatalf("got %+v", h)
	}
}

func TestPodsHoldAnAddressOnlyWhileTheyWereSeenThere(t *testing.T) {
	next, hostPod := end{client.address, "search-9"}, end{server.address, "agent-1"}
	set := mustLoad(t, hubbleEvent(1, client, server, call)+hubbleEvent(4, client, hostPod, call)+hubbleEvent(8, next, server, call), Options{HubbleLeases: true})
	_, events := contents(t, set)
	var got []string
	for _, e := range events {
		got = append(got, fmt.Sprint(e.Kind, " ", e.Time.Format("05.999999999"), " ", e.Workload, " ", e.Service))
	}
	want := []string{"acquire 01 shop/cart-7f9c shop/cart", "release 04.000000001 shop/cart-7f9c ", "acquire 08 shop/search-9 shop/search", "release 08.000000001 shop/search-9 "}
	if !slices.Equal(got, want) || set.DisputedPods != 2 {
		t.Fatalf("got %q, with %d disputed", got, set.DisputedPods)
	}
}

// The sample is testdata/basic-sample-400-tcp-flows.json of github.com/cilium/hubble-otel.
func TestRealCaptureAccountsForEveryConnection(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(os.Getenv("LEASEMAP_SAMPLES"), "hubble", "basic-sample-400-tcp-flows.json"))
	if err != nil {
		t.Skipf("set LEASEMAP_SAMPLES to a folder with Hubble's sample: %v", err)
	}
	set := mustLoad(t, string(text), Options{HubbleLeases: true})
	flows, _ := contents(t, set)
	if h := set.Files[0].Hubble; h.Events != 400 || h.Connections != 57 || h.Unknown != 5 || len(flows) != 53 || set.DisputedPods != 0 {
		t.Fatalf("got %d flows, and %+v", len(flows), h)
	}
	for _, f := range flows {
		if !slices.Contains([]uint16{9080, 4244, 14250, 14269}, f.Dst.Port()) {
			t.Errorf("%v does not go to a listening port", f)
		}
	}
}
