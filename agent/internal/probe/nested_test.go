package probe

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

// countsCall reports whether a seat sends a flow for a guest's call.
func (s *seat) countsCall(opener, callee string) bool {
	c := call{opener: socket(opener), dialled: socket(callee), callee: socket(callee), link: guestLink, protocol: protoTCP, nanos: ago(20).UnixNano()}
	return slices.ContainsFunc(s.records(c), func(f api.Flow) bool { return f.Counts() })
}

// guestWith is a running probe whose machine has an address, a range that it has stated, and further ones.
func guestWith(own, stated, routed string) probed.Probe {
	p, ranges := watched(own, 600, 0), []wire.MachineRange{{Prefix: prefixes(own)[0], Own: true}, {Prefix: prefixes(stated)[0]}}
	for _, r := range prefixes(routed) {
		ranges = append(ranges, wire.MachineRange{Prefix: r, Routed: true})
	}
	p.Machine = wire.NewMachine("", ranges)
	return p
}

func TestHostLeavesTheCallsOfAProbedGuestsContainers(t *testing.T) {
	host := newSeat("10.0.0.1/32", "10.9.0.0/24 172.17.0.0/16", "")
	cluster := clusterOf(guestWith("10.9.0.11/32", "10.244.1.0/24", "10.244.2.0/24 172.17.0.0/16"), guestWith("10.244.1.5/32", "10.245.0.0/24", ""))
	host.countsCall("10.244.1.2", "192.0.2.1")
	if host.audit.after(cluster); !host.audit.holdsAt(ago(20)) {
		t.Error("progress passes the call before the guest's ranges are known")
	}
	if got := host.audit.after(cluster); got.reason == "" {
		t.Error("the call that it counted before it heard has no notice")
	}
	for opener, want := range map[string]bool{"10.244.1.2": false, "10.244.2.2": false, "10.245.0.2": false, "172.17.0.2": true, "10.9.0.12": true} {
		if host.countsCall(opener, "192.0.2.1") != want {
			t.Errorf("it counts the call of %s: %v", opener, !want)
		}
	}
}

func TestMachinesInEachOthersRangesDoNotBothLeaveACall(t *testing.T) {
	host := newSeat("172.17.5.5/32", "10.9.0.0/24", "")
	self := watched("172.17.5.5/32", 600, 0)
	self.Source = host.audit.Source
	cluster := clusterOf(self, guestWith("10.9.0.11/32", "10.244.1.0/24", "172.17.0.0/16"))
	if host.audit.after(cluster, cluster); !host.countsCall("10.244.1.2", "192.0.2.1") {
		t.Error("it leaves the call to a guest that takes this machine for its own guest")
	}
}

func TestHostKnowsTheProbeOfAGuestWithNoRouteWhileItsLinkLasts(t *testing.T) {
	const guest = "10.1.0.5"
	for _, callee := range []string{"192.0.2.1", "10.0.0.1"} {
		host, cluster := newSeat("10.0.0.1/32", "", ""), clusterOf(watched(guest+"/32", 600, 0))
		host.audit.ranges.setMachine(&machine{bridgeOf: map[uint32]uint32{guestLink: 9}})
		host.countsCall(guest, callee)
		host.audit.after(cluster)
		host.audit.ranges.expire(time.Now().Add(2*stateFor), host.audit.nested.knows)
		if host.audit.after(cluster); host.countsCall(guest, callee) {
			t.Errorf("it counts the guest's call to %s", callee)
		}
		host.audit.ranges.setMachine(&machine{})
		if host.audit.after(cluster); host.audit.nested.has(netip.MustParseAddr(guest)) {
			t.Error("the guest has gone, and is still taken for this machine's")
		}
	}
}

func TestOutsiderInAProbedGuestsIdleRangeIsCounted(t *testing.T) {
	host, cluster := newSeat("10.0.0.1/32", "10.9.0.0/24", ""), clusterOf(guestWith("10.9.0.11/32", "10.244.1.0/24", "172.17.0.0/16"))
	host.audit.after(cluster, cluster)
	c := call{opener: socket("172.17.5.2"), dialled: socket("10.9.0.4"), callee: socket("10.9.0.4"), link: uplink, protocol: protoTCP, nanos: ago(20).UnixNano()}
	if records := host.records(c); len(records) != 1 || !records[0].Counts() {
		t.Errorf("got %+v", records)
	}
}
