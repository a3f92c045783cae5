package lease

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAddressIsVacantOnceItsLastTenantHasLeft(t *testing.T) {
	s, left, stays := newScenario(t), netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	s.scope = east
	s.from("kube").send(acquired(10, "10.0.0.1", "shop-1"), acquired(10, "10.0.0.2", "shop-1"))
	s.from("file").send(acquired(0, "10.0.0.0/24", "all-1"), acquired(20, "10.0.0.1", "front-1"), acquired(20, "10.0.0.2", "front-1"), released(30, "10.0.0.1", "front-1"))
	got := s.Vacancies(&api.LeaseRequest{Scope: east, AskVacant: []netip.Addr{left, stays}})
	if want := []api.Vacancy{{Address: left, Since: sec(30).UTC()}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
