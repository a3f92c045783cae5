package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

func TestLookBackFollowsAWindowThatChangesWhileHeldOpen(t *testing.T) {
	s := newScenario(t, Config{})
	now := day + 30*history.Minute
	s.count(day, flows{direct(cart, checkout): 1})
	s.count(now, flows{direct(cart, checkout): 1, direct(search, checkout): 1})
	s.advance(now, day)
	if s.a.state.Load().seen.held == nil {
		t.Fatal("the held windows were not indexed")
	}
	q := callersOf(checkout, now, now+1)
	s.wantEdges(s.read(q).Edges, "cart > checkout 1 provisional=1 confirmed", "search > checkout 1 provisional=1")

	s.count(day+1, flows{direct(search, checkout): 1, hop.NewKey(gateway, plain(checkout), 0): 1}) // A stuck probe is back.
	for range 2 {
		part := s.read(q)
		s.wantEdges(part.Edges, "cart > checkout 1 provisional=1 confirmed", "search > checkout 1 provisional=1 confirmed")
		if !slices.Equal(part.Relayers, []hop.ServiceID{gatewayID}) {
			t.Fatalf("relayers are %v", part.Relayers)
		}
		s.world.Run(time.Minute)
	}
}

func TestWindowsHeldShortOfSettlingConfirmNothing(t *testing.T) {
	s := newScenario(t, Config{})
	now := day + 30*history.Minute
	s.count(day, flows{direct(cart, checkout): 1})
	s.count(day+1, flows{direct(search, checkout): 1})
	s.count(now, flows{direct(cart, checkout): 1, direct(search, checkout): 1})
	s.advance(day+1, day)
	s.wantEdges(s.read(callersOf(checkout, now, now+1)).Edges, "cart > checkout 1 provisional=1 confirmed", "search > checkout 1 provisional=1")
}

func TestSealedWindowsConfirmAnEdgeThroughTheCallee(t *testing.T) {
	s := newScenario(t, Config{})
	s.route(1, gatewayID, 8443, checkout, 8080)
	s.count(day, flows{hop.NewKey(plain(cart), gateway, 8443): 1})
	s.count(day+12, flows{hop.NewKey(plain(cart), gateway, 8443): 1})
	s.advance(day+6, day+6)
	s.wantEdges(s.read(callersOf(gatewayID, day+12, day+13)).Through, "cart > gateway > checkout 1 provisional=1 confirmed")
}

func TestHeldWindowsFullOfGhostsGetNoIndex(t *testing.T) {
	s := newScenario(t, Config{ResidentRows: 100 * heldShare})
	for w := range history.Hour {
		s.count(day+w, flows{direct(services+hop.ServiceID(w), checkout): 1})
		s.world.Run(time.Second)
		if held := s.a.state.Load().seen.held; w == 90 && held == nil || held != nil && len(held.open) > 100 {
			t.Fatalf("after %d windows the index is %+v", w, held)
		}
	}
	q := callersOf(checkout, day+history.Hour-1, day+history.Hour)
	q.Quiet = true
	if earlier := s.read(q).Earlier; len(earlier) != int(history.Hour)-1 {
		t.Fatalf("there are %d earlier callers", len(earlier))
	}
}
