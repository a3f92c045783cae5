package query

import (
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestAServiceWhoseCallsAreCountedElsewhereGetsNoAllClear(t *testing.T) {
	n := querytest.New(3, "web", "shop/agent", "shop/vip", "shop/orders", "node:a", "node:b")
	route := func(seconds int, service, backend string) {
		n.Lease(api.Event{Kind: api.Route, Time: ago(seconds).UTC(), Service: service, Port: 80, Backend: backend})
	}
	route(900, "shop/agent", "node:a")
	route(255, "shop/agent", "node:b")
	route(900, "shop/vip", "shop/orders")
	n.Add(0, ago(200), 10, "web", "node:b")
	for _, tc := range []struct {
		Filter
		names string
	}{
		{Filter{Callee: "shop/agent"}, `"node:a", "node:b"`},
		{Filter{Caller: "shop/agent", Range: Range{From: ago(250).UTC()}}, `"node:b"`},
		{Filter{Callee: "shop/*"}, `"node:a", "node:b"`},
		{Filter{Callee: "shop/vip"}, `"shop/orders"`},
		{Filter{Callee: "shop/agent", Range: Range{From: ago(1200).UTC(), To: ago(900).UTC()}}, ""},
		{Filter{Callee: "node:b"}, ""},
		{Filter{}, ""},
	} {
		var got string
		for _, w := range edgesOf(t, n, tc.Filter).Warnings {
			if _, names, _ := strings.Cut(w.Message, "counted under "); w.Code == api.WarnCountedElsewhere {
				got += strings.TrimSuffix(names, ". Ask there too.")
			}
		}
		if got != tc.names {
			t.Errorf("%+v points to %s, want %s", tc.Filter, got, tc.names)
		}
	}
}

func TestASharedAddressIsNoTargetOfRejectedCalls(t *testing.T) {
	n := querytest.New(3, "web", "shop/agent", "node:a")
	n.Lease(api.Event{Kind: api.Route, Time: ago(900).UTC(), Service: "shop/agent", Port: api.SharedPort, Backend: "node:a"})
	n.Add(0, ago(10), 1000, "web", "node:a")
	n.Add(0, ago(10), 30, "web", "shop/agent").Failed = 30
	own := edgesOf(t, n, Filter{Callee: "shop/agent"}).Failing
	if node := edgesOf(t, n, Filter{Callee: "node:a"}).Failing; len(node) > 0 || len(own) != 1 || own[0].RecentFlows != 30 {
		t.Errorf("the node has the failures %+v, and the service %+v", node, own)
	}
}
