package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

func TestALookBackIntoCrowdedOpenWindowsLagsOnlyMoves(t *testing.T) {
	s := newScenario(t, Config{})
	ghosts, now := flows{direct(search, checkout): 2}, day+30*history.Minute
	for caller := range hop.ServiceID(laggingRows) {
		ghosts[direct(services+caller, payments)] = 1
	}
	s.count(day, ghosts)
	s.count(now, flows{direct(cart, checkout): 1})
	q := callersOf(checkout, now, now+1)
	want := func(when string, relayers ...hop.ServiceID) {
		t.Helper()
		if got := s.read(q).Relayers; !slices.Equal(got, relayers) {
			t.Fatalf("%s the relayers are %v, want %v", when, got, relayers)
		}
	}
	move := func(to hop.Party) {
		s.last.Move = true
		s.count(day, flows{direct(search, checkout): -1, hop.NewKey(to, plain(checkout), 0): 1})
		s.last.Move = false
	}
	want("at first")
	before := s.read(q).Moves
	move(gateway)
	want("just after a move")
	s.world.Run(lagTicks*keepEvery + time.Millisecond)
	want("a while after a move", gatewayID)

	s.count(day, flows{hop.NewKey(proxy, plain(checkout), 0): 1})
	want("just after a count", gatewayID, proxyID)

	own := callersOf(checkout, day, now+1)
	own.Moves = before
	s.wantEdges(s.read(own).Edges, "cart > checkout 1 provisional=1", "search > checkout 2 provisional=2")

	move(sidedoor)
	s.advance(day+1, day)
	want("once settled", gatewayID, proxyID, sidedoorID)
}
