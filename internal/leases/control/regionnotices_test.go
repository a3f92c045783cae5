package control

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// The region has hosts 0 to 3. Two sources hold host 9 at once, and later host 1 too.
func TestPeersAreToldOnlyOfConflictsInTheAddressesThatTheyCopy(t *testing.T) {
	s := newScenario(t)
	s.addRegion("west", "10.0.0.4/30")
	sources := []string{"a", "b", "region:west"}
	contest := func(address netip.Addr) {
		for _, source := range sources[:2] {
			s.send(api.LeaseRequest{Source: source, Events: []api.Event{{Kind: api.Acquire, Time: at(s.now), Address: address, Workload: source, Service: source, UntilReleased: true}}})
		}
		s.keepUp(30, sources...)
	}
	isConflict := func(n Notice) bool { return n.Code == ConflictingLeases }
	s.keepUp(1, sources...)
	if contest(host(9)); !slices.ContainsFunc(s.Notices, isConflict) || len(s.view().OwnLeaseNotices()) > 0 {
		t.Fatalf("of the notices %v, peers get %v", s.Notices, s.view().OwnLeaseNotices())
	}
	began := sec(s.now).Floor()
	contest(host(1))
	if told := s.view().OwnLeaseNotices(); len(told) != 1 || !isConflict(told[0]) || told[0].From != began {
		t.Errorf("of a conflict from %s on, peers get %v", began.UTC(), told)
	}
}
