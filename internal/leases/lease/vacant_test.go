package lease

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func noneLags(string, hop.Time) bool { return false }

func TestAddressIsVacantOnceItsLastTenantHasLeft(t *testing.T) {
	s, left, stays := newScenario(t), netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	s.scope = east
	s.from("kube").send(acquired(10, "10.0.0.1", "shop-1"), acquired(10, "10.0.0.2", "shop-1"))
	s.from("file").send(acquired(0, "10.0.0.0/24", "all-1"), acquired(20, "10.0.0.1", "front-1"), acquired(20, "10.0.0.2", "front-1"), released(30, "10.0.0.1", "front-1"))
	got := s.Vacancies(&api.LeaseRequest{Scope: east, AskVacant: []netip.Addr{left, stays}}, noneLags)
	if want := []api.Vacancy{{Address: left, Since: sec(30).UTC()}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestRangeIsVacantUnlessItIsLeasedThoughToNobody(t *testing.T) {
	s, left, reserved := newScenario(t), netip.MustParsePrefix("10.1.0.0/16"), acquired(10, "10.2.0.0/16", "pods-1")
	reserved.Service = api.Unattributed
	s.from("file").send(acquired(10, "10.1.0.0/16", "office-1"), released(30, "10.1.0.0/16", "office-1"), reserved)
	got := s.Vacancies(&api.LeaseRequest{AskRanges: []netip.Prefix{left, reserved.Range()}}, noneLags)
	if want := []api.Vacancy{{Prefix: left, Since: sec(30).UTC()}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestRivalsAreTheLeasesThatHoldAndThatOnlyOthersHaveSent(t *testing.T) {
	s, pod, line := newScenario(t), acquired(10, "10.0.0.1", "job-1"), acquired(20, "10.0.0.1", "edge-1")
	pod.UntilReleased, line.Role = true, api.RoleGateway
	s.from("kube").send(pod)
	s.from("file").send(acquired(5, "10.0.0.1", "ended-1"), line)
	req := &api.LeaseRequest{Source: "kube", AskVacant: []netip.Addr{pod.Address}}
	if got := s.Rivals(req); !slices.Equal(got, []api.Event{line}) {
		t.Errorf("got %+v, want %+v", got, line)
	}
	if s.from("kube").send(line); len(s.Rivals(req)) != 0 {
		t.Errorf("its own copy is a rival: %+v", s.Rivals(req))
	}
}

func TestVacancyBeginsAfterAReleaseOfTheAskersOwnWorkload(t *testing.T) {
	s, line := newScenario(t), acquired(10, "10.0.0.1", "db-1")
	s.from("file").send(line)
	s.from("other").send(acquired(20, "10.0.0.1", "db-1"), released(30, "10.0.0.1", "db-1"))
	req := &api.LeaseRequest{Source: "file", AskVacant: []netip.Addr{line.Address}}
	for range 2 { // The first acquire may have left memory, and then the first try fails.
		if vacant := s.Vacancies(req, noneLags); len(vacant) > 0 {
			line.Time = vacant[0].Since
			s.from("file").send(line)
		}
	}
	if vacant := s.Vacancies(req, noneLags); len(vacant) > 0 || line.Time.Sub(sec(30).UTC()) != 1 {
		t.Errorf("after an acquire at %v it is vacant: %v", line.Time, vacant)
	}
}
