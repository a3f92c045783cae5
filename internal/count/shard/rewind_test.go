package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestAMoveIsLeftOutUntilItIsForgottenOrSealed(t *testing.T) {
	for name, pass := range map[string]func(*scenario){
		"forgotten": func(s *scenario) { s.last.AsOf = s.last.AsOf.Add(keepMovesFor + time.Second); s.step() },
		"sealed":    func(s *scenario) { s.advance(day+6, day+6) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Config{})
			s.count(day, flows{direct(search, checkout): 5})
			q := callersOf(checkout, day, day+12)
			q.Settled, q.Final, q.Moves = day, day, s.read(q).Moves
			s.last.Move = true
			s.count(day, flows{direct(search, checkout): -5, direct(cart, checkout): 5})
			s.last.Move = false
			s.count(day, flows{direct(cart, checkout): 1})

			part := s.read(q)
			s.wantEdges(part.Edges, "cart > checkout 1 provisional=1", "search > checkout 5 provisional=5")
			if !slices.Equal(part.Moves, q.Moves) {
				t.Fatalf("the part claims moves %v", part.Moves)
			}
			pass(s)
			part = s.read(q)
			s.wantEdges(part.Edges, "cart > checkout 6 provisional=6")
			if !part.Moves.Beyond(q.Moves) {
				t.Fatalf("the part hides its move: %v", part.Moves)
			}
		})
	}
}

func TestWhatWasCachedWithAMoveIsNotServedWithoutIt(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day, flows{direct(search, checkout): 1})
	q := callersOf(checkout, day+1, day+2)
	before := s.read(q).Moves
	s.last.Move = true
	s.count(day, flows{direct(search, checkout): -1, hop.NewKey(gateway, plain(checkout), 0): 1})
	with := s.read(q).Relayers
	q.Moves = before
	if without := s.read(q).Relayers; len(with) != 1 || len(without) != 0 {
		t.Fatalf("relayers are %v with the move, and %v without", with, without)
	}
}

func TestAMoveIsLeftOutOfALargeWindow(t *testing.T) {
	s := newScenario(t, Config{})
	counted, moved := flows{}, flows{}
	for caller := range hop.ServiceID(5000) {
		counted[direct(caller, checkout)] = 2
		moved[direct(caller, checkout)] = -int64(caller % 3)
		moved[direct(caller/3, cart)] += int64(caller % 3)
	}
	s.count(day, counted)
	q := callersOf(Any, day, day+1)
	want := s.read(q)
	s.last.Move, q.Moves = true, want.Moves
	s.count(day, moved)
	if got := s.read(q); !slices.Equal(got.Edges, want.Edges) || got.Totals != want.Totals {
		t.Fatalf("got %d edges and %+v, want %d and %+v", len(got.Edges), got.Totals, len(want.Edges), want.Totals)
	}
}

func TestAMoveThatChangesAProxysWayIsRelatedOnlyToItsBackend(t *testing.T) {
	s := newScenario(t, Config{})
	ghost := hop.NewKey(proxy, plain(cart), 0)
	s.count(day, flows{hop.NewKey(plain(search), proxy, 80): 5, hop.NewKey(proxy, plain(checkout), 0): 5, direct(search, cart): 1})
	s.last.Move = true
	for _, flow := range []int64{1, -1} {
		s.count(day, flows{ghost: flow, direct(search, cart): -flow})
		for callee, want := range map[hop.ServiceID]int{checkout: 0, proxyID: 0, cart: 0, payments: 1} {
			if part := must(s.a.read(callersOf(callee, day, day+1), true)); len(part.Unrelated) != want {
				t.Errorf("with %+d on the ghost, service %d calls %v unrelated", flow, callee, part.Unrelated)
			}
		}
	}
}

func TestAMoveOfWitnessesIsLeftOutAsThatOfFlowsIs(t *testing.T) {
	for _, kind := range []hop.Kind{hop.Witness, hop.Undirected} {
		s := newScenario(t, Config{})
		s.count(day, flows{direct(cart, checkout): 1})
		s.step(hop.Delta{Window: day, Kind: kind, Rows: sortedRows(flows{direct(search, checkout): 2, direct(payments, search): 1})})
		for _, q := range []Question{callersOf(checkout, day, day+12), callersOf(checkout, day, day+720)} {
			q.Settled, q.Final = day, day
			before := s.read(q)
			s.last.Move = true
			s.step(hop.Delta{Window: day, Kind: kind, Rows: sortedRows(flows{direct(search, checkout): -1, direct(payments, checkout): 1})})
			s.last.Move = false
			after := s.read(q)
			q.Moves = before.Moves
			unmatched := func(p Part) []Edge { return slices.Concat(p.Witnessed, p.Undirected) }
			if got := unmatched(s.read(q)); !slices.Equal(got, unmatched(before)) || slices.Equal(got, unmatched(after)) {
				t.Errorf("kind %d: without the move there are %+v, want %+v", kind, got, unmatched(before))
			}
		}
	}
}
