package probe

import (
	"strings"
	"testing"
	"time"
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
