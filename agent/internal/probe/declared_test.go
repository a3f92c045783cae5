package probe

import (
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

func TestCallsThatWereCountedBeforeARoutersRangeWasHeardOfAreNoticed(t *testing.T) {
	for opener, want := range map[string]string{"203.0.113.2": "203.0.113.2 may count twice", "192.0.2.2": ""} {
		node, router, called := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), settledAudit(), ago(20)
		router.Fleet.CountsFor = prefixes("203.0.113.0/24")
		node.see(uplink, opener, "198.51.100.1", "10.1.0.5", opener, called)
		wantNotice(t, opener, node.audit.after(fakeCluster{age: time.Minute}, clusterOf(router.probe())), called, want)
	}
}

func TestRouterThatIsNotGrantedItsRangeOnlyWitnessesAndSaysSo(t *testing.T) {
	older := settledAudit()
	older.Fleet.CountsFor = prefixes("203.0.113.0/25")
	for _, opener := range []string{"203.0.113.2", "203.0.113.200"} {
		s, to := newSeat("10.0.0.1/32", "", ""), socket("192.0.2.1")
		s.fleet.CountsFor = prefixes("203.0.113.0/24")
		s.audit.Fleet = s.fleet
		own := s.audit.probe()
		own.Source = s.audit.Source
		s.audit.after(clusterOf(older.probe(), own))
		records := s.records(call{opener: socket(opener), dialled: to, callee: to, link: uplink, protocol: protoTCP, nanos: time.Now().UnixNano()})
		if len(records) != 1 || records[0].Counts() || !strings.Contains(s.hidden.reason, "overlaps") {
			t.Errorf("%s: it sent %+v, and says %q", opener, records, s.hidden.reason)
		}
	}
}

func TestRangeToCountForMustHaveMachinesWithNoProbe(t *testing.T) {
	for callers, valid := range map[string]bool{"10.1.0.0/24": true, "10.0.0.0/8": true, "0.0.0.0/0": true, "10.2.0.0/24": false} {
		if err := (Fleet{prefixes("10.0.0.0/8"), prefixes("10.1.0.0/16"), prefixes(callers)}).Check(); (err == nil) != valid {
			t.Errorf("%s: got %v", callers, err)
		}
	}
}

func TestCallsThatWereLeftToARouterWhichHasStoppedAreNoticed(t *testing.T) {
	for stops, want := range map[bool]string{true: "203.0.113.2 were left to a router", false: ""} {
		node, router, called := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), settledAudit(), ago(20)
		router.Fleet.CountsFor = prefixes("203.0.113.0/24")
		described := router.probe()
		node.audit.after(clusterOf(described))
		node.see(uplink, "203.0.113.2", "198.51.100.1", "10.1.0.5", "203.0.113.2", called)
		stale := clusterOf(described)
		stale.age, described.Stopped = time.Minute, stops
		wantNotice(t, want, node.audit.after(stale, clusterOf(described)), called, want)
	}
}

func TestGatewayLeavesItsNeighboursCallsOnlyToAProbeThatMayComeBeforeIt(t *testing.T) {
	for _, bridged := range []bool{false, true} {
		other, gateway := newSeat("10.0.0.2/32", "", ""), newSeat("10.0.0.1/32", "", "")
		if other.audit.Fleet.CountsFor = prefixes("203.0.113.0/24"); bridged {
			other.bridgeOf = map[uint32]uint32{uplink: 9}
		}
		gateway.audit.after(clusterOf(other.audit.probe()))
		for _, first := range []bool{false, true} {
			c := call{opener: socket("203.0.113.2"), dialled: socket("192.0.2.1"), callee: socket("192.0.2.1"), exit: socket("10.0.0.1"), link: uplink, protocol: protoTCP, firstHop: first}
			if counts := gateway.counts(&c, gateway.machine); counts != (first && !bridged) {
				t.Errorf("as the first hop (%v), beside a bridge (%v), that it counts is %v", first, bridged, counts)
			}
		}
	}
}

func TestRouterStopsCountingBesideAProbeOfAnEarlierRelease(t *testing.T) {
	s, called := newSeat("10.0.0.1/32", "", ""), ago(20)
	s.fleet.CountsFor = prefixes("203.0.113.0/24")
	s.audit.Fleet = s.fleet
	own, said := s.audit.probe(), &wire.Forwarding{Unseen: []wire.Unseen{{Until: 1}}}
	own.Source, own.Machine = s.audit.Source, own.Machine.WithForwarding(said)
	old := probed.Probe{Source: "old", Machine: wire.NewMachine("", []wire.MachineRange{{Prefix: prefixes("10.0.0.2/32")[0], Own: true}})}
	s.audit.after(clusterOf(own, old)) // It is only announced.
	s.see(uplink, "203.0.113.2", "192.0.2.1", "192.0.2.1", "203.0.113.2", called)
	old.Machine = old.Machine.WithForwarding(said)
	wantNotice(t, "before it heard", s.audit.after(clusterOf(own, old)), called, "earlier release")
	for _, old.Stopped = range []bool{false, true} {
		s.audit.after(clusterOf(own, old))
		c := call{opener: socket("203.0.113.2"), dialled: socket("192.0.2.1"), callee: socket("192.0.2.1"), link: uplink, protocol: protoTCP}
		if s.counts(&c, s.machine) != old.Stopped {
			t.Errorf("that it counts is %v", !old.Stopped)
		}
	}
}
