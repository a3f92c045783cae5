package probe

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestMasqueradedDatagramsThatAnotherMachineStopsAreWitnessedAsFailed(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		caller, callee := newSeat("10.0.0.1/32", "172.17.0.0/24", ""), newSeat("10.0.0.2/32", "10.2.0.0/24", "")
		want, got, first := map[string]bool{}, map[string]bool{}, time.Now()
		for port := 9000; port < 9010; port++ {
			at := ago(40).Add(time.Duration(r.Int64N(int64(20 * time.Second))))
			backend, exit := socket(fmt.Sprint("10.2.0.2:", port)), socket("10.0.0.1:40000")
			sent := call{opener: socket(fmt.Sprint("172.17.0.", 2+r.IntN(3))), dialled: backend, callee: backend, exit: exit, link: guestLink, nanos: at.UnixNano(), protocol: protoUDP}
			if r.IntN(2) == 0 {
				sent.dialled = socket(fmt.Sprint("10.0.0.2:", port))
				sent.callee = sent.dialled
				caller.appendFollowed(nil, &followedCall{sent, backend})
			} else {
				caller.records(sent)
			}
			taken := call{opener: exit, dialled: sent.dialled, callee: backend, link: uplink, nanos: sent.nanos + r.Int64N(int64(skew)), protocol: protoUDP}
			if r.IntN(3) == 0 {
				taken.failed, taken.reach = true, stoppedHere
				want[fmt.Sprint(sent.opener.Addr(), backend, sent.nanos)], first = true, earlier(first, at)
			}
			callee.records(taken)
		}
		if n := caller.audit.after(away, clusterOf(callee.audit.probe())); n != (notice{}) || caller.audit.holdsAt(first) != (len(want) > 0) {
			t.Fatalf("seed %d: progress does not wait for just the witnesses, or it says %+v", seed, n)
		}
		for _, f := range caller.appendDropped(nil) {
			got[fmt.Sprint(f.Src.Addr(), f.Dst, f.Time.UnixNano())] = f.Failed
		}
		if !maps.Equal(got, want) || caller.audit.holdsAt(time.Now()) || len(caller.audit.drops.masked) > 0 {
			t.Fatalf("seed %d: got %v, want %v, and %d names stay", seed, got, want, len(caller.audit.drops.masked))
		}
	}
}

func TestDatagramsThatAreStoppedInOneNetworkDoNotFailInAnother(t *testing.T) {
	for network, want := range map[string]int{"east": 1, "west": 0} {
		caller, callee := newSeat("10.0.0.1/32", "172.17.0.0/24", ""), newSeat("10.0.0.2/32", "10.2.0.0/24", "")
		caller.audit.Scope, callee.audit.Scope = api.Scope{Network: network, Local: prefixes("10.0.0.0/8")}, api.Scope{Network: "east", Local: prefixes("10.0.0.0/8")}
		to, exit, at := socket("10.2.0.2:8125"), socket("10.0.0.1:40000"), ago(30).UnixNano()
		caller.records(call{opener: socket("172.17.0.2"), dialled: to, callee: to, exit: exit, link: guestLink, nanos: at, protocol: protoUDP})
		callee.records(call{opener: exit, dialled: to, callee: to, link: uplink, nanos: at, protocol: protoUDP, failed: true, reach: stoppedHere})
		caller.audit.after(clusterOf(callee.audit.probe()))
		if got := caller.appendDropped(nil); len(got) != want {
			t.Errorf("%s has the failed witnesses %+v", network, got)
		}
	}
}
