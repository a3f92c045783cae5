package records

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// masked adds source_xlated to an event.
func masked(event, address string) string {
	return strings.Replace(event, `"IP":{`, `"IP":{"source_xlated":"`+address+`",`, 1)
}

func datagram(second int, from, to side, extra string) string {
	return strings.Replace(hubbleEvent(second, from, to, extra), "TCP", "UDP", 1)
}

func TestAnyNATLeavesOneCallFromItsTrueCaller(t *testing.T) {
	syn, atServicePort := hubbleEvent(1, client, server, call, "SYN"), side{"10.0.0.2:80", server.pod}
	answer := func(flags ...string) string {
		return masked(hubbleEvent(1, atServicePort, client, reply, flags...), "10.96.0.9")
	}
	node, moved, second := side{"10.9.0.1:61000", ""}, side{"10.0.0.1:61000", client.pod}, side{"10.0.0.1:50001", client.pod}
	masqueraded := masked(hubbleEvent(1, moved, server, call, "SYN"), "10.9.0.1")
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"a reply with the Service's port":   {[]string{syn, answer("SYN", "ACK")}, "1 10.0.0.2"},
		"a reset with the Service's port":   {[]string{syn, answer("RST", "ACK")}, "1 10.0.0.2!"},
		"only that reply":                   {[]string{answer("SYN", "ACK")}, "1 10.0.0.2"},
		"a reset from the Service":          {[]string{syn, hubbleEvent(1, clusterIP, client, reply+`,"source_service":{"name":"checkout"}`, "RST")}, "1 10.0.0.2!"},
		"a Service that only a reply names": {[]string{hubbleEvent(1, client, clusterIP, call, "SYN"), answer("SYN", "ACK")}, "1 10.0.0.2"},
		"all three views":                   {[]string{hubbleEvent(1, client, clusterIP, call, "SYN"), syn, answer("RST")}, "1 10.0.0.2!"},
		"one port to two callees":           {[]string{syn, hubbleEvent(1, client, side{"10.0.0.3:80", "db-1"}, call, "SYN")}, "1 10.0.0.2, 1 10.0.0.3"},
		"masqueraded":                       {[]string{masqueraded, hubbleEvent(1, node, server, call, "SYN")}, "1 10.0.0.2"},
		"masqueraded to another port":       {[]string{syn, masqueraded, hubbleEvent(1, server, node, reply, "RST")}, "1 10.0.0.2!"},
		"beside a second connection":        {[]string{syn, masqueraded, hubbleEvent(1, second, server, call, "SYN")}, "1 10.0.0.2, 1 10.0.0.2"},
	} {
		if got := describe(t, tc.events); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
		flows, _ := contents(t, mustLoad(t, strings.Join(tc.events, ""), Options{}))
		for _, f := range flows {
			if f.Src.Addr().String() != "10.0.0.1" {
				t.Errorf("%s: drew %v", name, f)
			}
		}
	}
}

func TestADroppedDatagramIsAFailedCall(t *testing.T) {
	const denied = `"verdict":"DROPPED","drop_reason_desc":"POLICY_DENIED"`
	dns := side{"10.0.0.53:53", "dns-1"}
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"as it leaves":         {[]string{datagram(1, client, dns, denied), datagram(1, client, dns, denied)}, "1 10.0.0.53!"},
		"as it arrives":        {[]string{datagram(1, client, dns, call), datagram(1, client, dns, denied)}, "1 10.0.0.53!"},
		"and then answered":    {[]string{datagram(1, client, dns, denied), datagram(2, dns, client, reply)}, "1 10.0.0.53"},
		"a very late answer":   {[]string{datagram(1, dns, client, denied)}, "1 10.0.0.53?"},
		"only for some window": {[]string{datagram(1, client, dns, denied), datagram(11, client, dns, call)}, "1 10.0.0.53!, 11 10.0.0.53"},
	} {
		if got := describe(t, tc.events); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}

func TestPodsOfOneNameAreToldApart(t *testing.T) {
	seen := func(second, host int, pod, more string) string {
		return fmt.Sprintf(`{"flow":{"time":"2024-05-01T03:00:%02dZ","IP":{"source":"10.0.0.1","destination":"10.0.1.%d"},`+
			`"l4":{"UDP":{"source_port":50000,"destination_port":53}},"destination":{"namespace":"shop","pod_name":%q%s}}}`+"\n", second, host, pod, more)
	}
	const east, west = `,"cluster_name":"east"`, `,"labels":["k8s:io.cilium.k8s.policy.cluster=west"]`
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"one cluster":  {[]string{seen(1, 1, "cache-1", east), seen(1, 2, "db-1", "")}, "shop/cache-1=shop/cache shop/db-1=shop/db"},
		"two clusters": {[]string{seen(1, 1, "cache-1", east), seen(2, 1, "cache-1", ""), seen(1, 2, "cache-1", west)}, "east/shop/cache-1=east/shop/cache west/shop/cache-1=west/shop/cache"},
		"one life":     {[]string{seen(1, 1, "db-0", `,"pod_uid":"a"`), seen(2, 1, "db-0", ""), seen(3, 1, "db-0", `,"pod_uid":"a"`)}, "shop/db-0=shop/db"},
		"two lives": {
			[]string{seen(1, 1, "db-0", `,"pod_uid":"a"`), seen(2, 1, "job-0", `,"pod_uid":"b"`), seen(3, 1, "db-0", `,"pod_uid":"c"`)},
			"shop/db-0/a=shop/db shop/db-0/c=shop/db shop/job-0=shop/job",
		},
	} {
		_, events := contents(t, mustLoad(t, strings.Join(tc.events, ""), Options{HubbleLeases: true}))
		var got []string
		for _, e := range events {
			if e.Event.Service != "" {
				got = append(got, e.Event.Workload+"="+e.Event.Service)
			}
		}
		if slices.Sort(got); strings.Join(got, " ") != tc.want {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

// after moves an event on by some milliseconds.
func after(ms int, event string) string {
	return strings.Replace(event, `Z"`, fmt.Sprintf(`.%03dZ"`, ms), 1)
}

// onNode makes the end of an event that has no pod a node.
func onNode(event string) string { return strings.ReplaceAll(event, `"k8s:app="`, `"reserved:host"`) }

func TestACallThatANodePassesOnCountsOnceFromItsCaller(t *testing.T) {
	node, nodePort, otherPort := side{"10.9.0.1:50000", ""}, side{"10.9.0.2:31299", ""}, side{"10.9.0.1:50001", ""}
	syn := func(ms int, from, to side) string { return after(ms, onNode(hubbleEvent(1, from, to, call, "SYN"))) }
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"masqueraded":                  {[]string{syn(0, client, server), syn(1, node, server)}, "10.0.0.1>10.0.0.2"},
		"and open for a while":         {[]string{hubbleEvent(1, client, server, call, "ACK"), onNode(hubbleEvent(4, node, server, call, "ACK"))}, "10.0.0.1>10.0.0.2"},
		"a node port":                  {[]string{syn(0, client, nodePort), syn(1, node, server)}, "10.0.0.1>10.0.0.2"},
		"one that keeps the caller":    {[]string{syn(0, client, nodePort), syn(1, client, server)}, "10.0.0.1>10.0.0.2"},
		"both in turn":                 {[]string{syn(0, client, nodePort), syn(1, node, nodePort), syn(2, side{"10.9.0.2:50000", ""}, server)}, "10.0.0.1>10.0.0.2"},
		"a masqueraded Service":        {[]string{hubbleEvent(1, client, clusterIP, toCheckout, "SYN"), syn(1, node, server)}, "10.0.0.1>10.0.0.2"},
		"another node's own call":      {[]string{hubbleEvent(1, client, clusterIP, toCheckout, "SYN"), strings.Replace(syn(700, node, server), `"time"`, `"node_name":"b","time"`, 1)}, "10.0.0.1>10.96.0.9 10.9.0.1>10.0.0.2"},
		"the node's own call":          {[]string{syn(0, client, server), syn(1, otherPort, server)}, "10.0.0.1>10.0.0.2 10.9.0.1>10.0.0.2"},
		"its own from that port later": {[]string{syn(0, client, nodePort), syn(500, node, server)}, "10.0.0.1>10.9.0.2 10.9.0.1>10.0.0.2"},
	} {
		flows, _ := contents(t, mustLoad(t, strings.Join(tc.events, ""), Options{}))
		var got []string
		for _, f := range flows {
			got = append(got, fmt.Sprint(f.Src.Addr(), ">", f.Dst.Addr()))
		}
		if strings.Join(got, " ") != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}

func TestAnotherCallFromItsPortDoesNotSwallowACallToAService(t *testing.T) {
	atService := hubbleEvent(1, client, clusterIP, toCheckout, "SYN")
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"a later connection": {[]string{atService, hubbleEvent(13, client, server, call, "SYN")}, "1 10.96.0.9, 13 10.0.0.2"},
		"after a drop":       {[]string{hubbleEvent(1, client, clusterIP, toCheckout+`,"verdict":"DROPPED"`, "SYN"), hubbleEvent(1, client, server, call, "SYN")}, "1 10.0.0.2, 1 10.96.0.9!"},
		"another datagram":   {[]string{datagram(1, client, clusterIP, toCheckout+","+call), after(500, datagram(1, client, server, call))}, "1 10.96.0.9, 1 10.0.0.2"},
		"the same datagram":  {[]string{datagram(1, client, clusterIP, toCheckout+","+call), after(1, datagram(1, client, server, call))}, "1 10.0.0.2"},
		"the same, open":     {[]string{hubbleEvent(1, client, clusterIP, toCheckout+","+call, "ACK"), hubbleEvent(6, client, server, call, "ACK")}, "6 10.0.0.2"},
	} {
		if got := describe(t, tc.events); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}

func TestOtherConnectionsDoNotHideACallWithNoBackend(t *testing.T) {
	asked := hubbleEvent(1, side{"10.0.0.1:0", client.pod}, clusterIP, toCheckout+`,"sock_xlate_point":"SOCK_XLATE_POINT_PRE_DIRECTION_FWD"`)
	outside := hubbleEvent(1, client, side{"203.0.113.9:5432", ""}, call, "SYN")
	for events, want := range map[string][2]int{
		after(100, outside): {1, 0},
		after(1, outside):   {0, 1},
		after(100, hubbleEvent(1, client, server, call, "SYN")):          {0, 1},
		after(100, hubbleEvent(1, client, clusterIP, toCheckout, "SYN")): {0, 0},
	} {
		if h := mustLoad(t, asked+events, Options{}).Files[0].Hubble; [2]int{h.SocketOnly, h.Unsure} != want {
			t.Errorf("%s gave %+v, want %v failed and unsure", events, h, want)
		}
	}
}

func TestAMeshOfNodesOnOnePortIsReadQuickly(t *testing.T) {
	const nodes = 300
	var capture strings.Builder
	at := func(n int) side { return side{fmt.Sprintf("10.9.%d.%d:51871", n>>8, n&255), ""} }
	for a := range nodes {
		for b := range a {
			capture.WriteString(onNode(hubbleEvent(1, at(a), at(b), call, "SYN")))
		}
	}
	timed := func(text string) time.Duration {
		began := time.Now()
		mustLoad(t, text, Options{})
		return time.Since(began)
	}
	if mesh, others := timed(capture.String()), timed(strings.ReplaceAll(capture.String(), "reserved:host", "reserved:world")); mesh > 20*others {
		t.Errorf("the nodes took %v, and other machines %v", mesh, others)
	}
}

func TestANodeIsOnlyAPossibleCallerFromThePortOfACallThatAnotherReports(t *testing.T) {
	node, nodePort := side{"10.9.0.1:50000", ""}, side{"10.9.0.2:31299", ""}
	own := func(reporter string, ms int, from, to side, flag string) string {
		return strings.Replace(after(ms%1000, onNode(hubbleEvent(1+ms/1000, from, to, call, flag))), `"time"`, `"node_name":"`+reporter+`","time"`, 1)
	}
	on := func(reporter string, ms int, from, to side, flag string) string {
		return strings.ReplaceAll(own(reporter, ms, from, to, flag), "reserved:host", "reserved:remote-node")
	}
	toOwnHost := strings.Replace(own("c", 101, node, side{"10.9.0.3:80", ""}, "SYN"), "reserved:host", "reserved:remote-node", 1)
	first := on("a", 100, client, nodePort, "SYN")
	for name, tc := range map[string]struct {
		events          string
		counted, doubts int
	}{
		"a node port":              {first + on("c", 101, node, server, "SYN"), 1, 1},
		"by a slower clock":        {first + on("c", 0, node, server, "SYN"), 1, 1},
		"that is open":             {on("a", 0, client, nodePort, "ACK") + on("c", 4000, node, server, "ACK"), 1, 1},
		"a Service":                {hubbleEvent(1, client, clusterIP, toCheckout, "SYN") + on("c", 1, node, server, "SYN"), 1, 1},
		"the node says it went on": {first + own("b", 101, node, server, "SYN"), 1, 1},
		"each on its own node":     {own("b", 100, client, nodePort, "SYN") + own("c", 101, node, server, "SYN"), 2, 0},
		"another node's Service":   {hubbleEvent(1, client, clusterIP, toCheckout, "SYN") + own("c", 1, node, server, "SYN"), 2, 0},
		"a backend on a host":      {own("b", 100, client, nodePort, "SYN") + toOwnHost, 1, 1},
		"from another port":        {first + on("c", 101, side{"10.9.0.1:50001", ""}, server, "SYN"), 2, 0},
		"seconds later":            {first + on("c", 2000, node, server, "SYN"), 2, 0},
		"later by one clock":       {first + on("a", 600, node, server, "SYN"), 2, 0},
		"a node's own server":      {on("a", 100, client, side{"10.9.0.2:9100", ""}, "SYN") + on("c", 101, node, server, "SYN"), 2, 0},
		"seen to go on":            {first + on("a", 101, client, side{"10.0.0.3:80", server.pod}, "SYN") + on("c", 101, node, server, "SYN"), 2, 0},
	} {
		set := mustLoad(t, tc.events, Options{})
		flows, _ := contents(t, set)
		records, lost := len(flows), set.Files[0].Missed.Lost
		if counted := len(slices.DeleteFunc(flows, func(f api.Flow) bool { return !f.Counts() })); counted != tc.counted || records-counted != tc.doubts || int(lost) != tc.doubts {
			t.Errorf("%s: %d of %d records count, and %d may be lost", name, counted, records, lost)
		}
	}
}
