package kube

import (
	"testing"

	discoveryv1 "k8s.io/api/discovery/v1"
)

func TestSliceThatLeavesAPodByAnUndatedEditEndsItsRouteThere(t *testing.T) {
	for next, backend := range map[string]string{"172.20.0.9": "", two: "ns/newdb"} {
		p := newPlay(t)
		p.put(madeAt(-2000, podOf("db", one, runs(0))), madeAt(-500, podOf("newdb", two, runs(0))))
		p.see(10, newerThanPods(listing("ns", "legacy", one))...)
		p.see(30)
		if next == two {
			p.stop()
		}
		edited := newerThanPods(listing("ns", "legacy", next))
		edited[1].(*discoveryv1.EndpointSlice).ManagedFields = nil // It may have been written just now.
		if p.put(edited...); next == two {
			p.start()
		}
		p.see(40)
		p.wantBackends("ns/legacy.svc", 80, "ns/db", 15)
		if p.wantBackends("ns/legacy.svc", 80, backend, 50); next == two {
			p.wantBackends("ns/legacy.svc", 80, "", 35) // The edit came at some time in the stop.
		}
	}
}
