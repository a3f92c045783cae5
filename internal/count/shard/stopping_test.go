package shard

import (
	"errors"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// loseLeasesAfter has replica a's node lose its lease table after giving it out so many times.
func (s *scenario) loseLeasesAfter(times int) {
	s.a.config.Leases = func() *lease.Table {
		if times--; times < 0 {
			return nil
		}
		return s.table
	}
}

func routedScenario(t *testing.T) *scenario {
	s := newScenario(t, Config{})
	s.route(1, gatewayID, 8443, checkout, 8080)
	for w := range hop.Window(3) {
		s.count(day+w, flows{hop.NewKey(plain(cart), gateway, 8443): 1})
	}
	return s
}

func TestAReadHasAllItsRoutesOrFails(t *testing.T) {
	for times := range 6 {
		s := routedScenario(t)
		s.advance(day+3, day+3)
		s.loseLeasesAfter(times)
		part, err := s.a.Read(callersOf(checkout, day, day+3))
		if err == nil {
			s.wantEdges(part.Edges, "cart > gateway > checkout 3 confirmed")
		} else if !errors.Is(err, replica.ErrUnavailable) {
			t.Fatalf("no other replica is asked after %v", err)
		}
	}
}

func TestAReadFailsWithoutAView(t *testing.T) {
	s := routedScenario(t)
	s.advance(day+3, day+3)
	s.view.Store(nil)
	if _, err := s.a.Read(callersOf(checkout, day, day+3)); !errors.Is(err, replica.ErrUnavailable) {
		t.Fatalf("the read gave %v", err)
	}
}

func TestNoFileIsSealedWithoutItsRoutes(t *testing.T) {
	for times := range 6 {
		s := routedScenario(t)
		s.loseLeasesAfter(times)
		s.advance(day+6, day+6)
		s.loseLeasesAfter(1 << 30)
		s.wantEdges(s.read(callersOf(checkout, day, day+6)).Edges, "cart > gateway > checkout 3 confirmed")
	}
}
