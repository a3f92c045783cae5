package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

// wantQuiet checks the answer about the question's callee, and the one about the whole graph.
func (s *scenario) wantQuiet(q Question, want ...string) {
	s.Helper()
	q.Quiet = true
	graph := q
	graph.Kind, graph.Callee = Graph, Any
	for _, asked := range []Question{q, graph} {
		var got []string
		for _, seen := range QuietCallers(asked, []Part{s.read(asked)}) {
			if seen.Pair.Callee() == q.Callee || seen.Via.Contains(q.Callee) {
				got = append(got, fmt.Sprintf("%s in %d", way(seen.Pair, seen.Via), seen.Last-day))
			}
		}
		if !slices.Equal(got, want) {
			s.Fatalf("kind %d: got quiet callers %q, want %q", asked.Kind, got, want)
		}
	}
}

func TestAnOutageLeavesItsVictimsListedForAnHour(t *testing.T) {
	s := newScenario(t, Config{})
	s.route(1, gatewayID, 443, checkout, 80)
	s.count(day, flows{direct(cart, checkout): 9, direct(search, checkout): 9})
	s.count(day+7, flows{hop.NewKey(plain(cart), gateway, 443): 9})
	s.count(day+40, flows{direct(payments, checkout): 1, direct(cart, search): 1})
	for _, final := range []hop.Window{8, 30, 2 * history.Hour} {
		s.advance(day+final, day+final)
		s.wantQuiet(callersOf(checkout, day+20, day+50), "cart > gateway > checkout in 7", "search > checkout in 0")
		s.wantQuiet(callersOf(gatewayID, day+20, day+50), "cart > gateway > checkout in 7")
		s.wantQuiet(callersOf(checkout, day+7, day+50), "search > checkout in 0")
	}
	s.wantQuiet(callersOf(checkout, day+LookBack+7, day+LookBack+50), "cart > gateway > checkout in 7", "payments > checkout in 40")
	s.wantQuiet(callersOf(checkout, day+LookBack+8, day+LookBack+50), "payments > checkout in 40")
}

func TestACallerThatStoppedInAnOpenWindowIsQuietAndAGhostIsNot(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day, flows{direct(cart, checkout): 9})
	s.count(day+10, flows{direct(cart, checkout): 9, direct(search, checkout): 1})
	s.advance(day+6, day+6)
	s.wantQuiet(callersOf(checkout, day+11, day+14), "cart > checkout in 10")
}

func TestQuietCallersFollowALateRouteWhileWindowsAreHeldOpen(t *testing.T) {
	s := newScenario(t, Config{})
	now := day + 30*history.Minute
	s.count(day, flows{direct(cart, checkout): 1})
	s.count(day+20, flows{hop.NewKey(plain(cart), gateway, 443): 1})
	s.count(now, flows{direct(search, checkout): 1})
	s.advance(day+6, day+6)
	if s.a.state.Load().seen.held == nil {
		t.Fatal("the held windows were not indexed")
	}
	q := callersOf(checkout, now, now+1)
	s.wantQuiet(q, "cart > checkout in 0")

	s.route((day + 10).Start(), gatewayID, 443, checkout, 80)
	s.wantQuiet(q, "cart > gateway > checkout in 20")
	s.route((day + 15).Start(), gatewayID, 443, payments, 80)
	s.wantQuiet(q, "cart > checkout in 0")
	s.route((day + 16).Start(), gatewayID, 443, checkout, 80)
	s.world.Run(time.Minute)
	s.wantQuiet(q, "cart > gateway > checkout in 20")
}

func TestAQuietCallerWasLastSeenPastAGhostWhileWindowsAreHeldOpen(t *testing.T) {
	s := newScenario(t, Config{})
	hour, now := day+history.Hour, day+2*history.Hour
	s.count(hour, flows{direct(cart, checkout): 1})
	s.count(hour+2, flows{intoProxy: 7, usualHop: 6, ghostHop: 1})
	s.count(now, flows{hop.NewKey(sidedoor, plain(search), 0): 1})
	s.advance(hour+1, day)
	q := callersOf(checkout, now, now+1)
	s.count(hour-9, flows{hop.NewKey(sidedoor, plain(search), 0): 1})
	s.wantQuiet(q, "cart > checkout in 360")

	s.count(hour-5, flows{usualHop: 1}) // A stuck probe is back, and shows what the proxy usually does.
	s.wantQuiet(q, "cart > proxy > checkout in 362")
	s.world.Run(time.Minute)
	if held := s.a.state.Load().seen.held; held == nil || len(held.open) == 0 {
		t.Fatal("the held windows were not indexed")
	}
	s.wantQuiet(q, "cart > proxy > checkout in 362")
}

func TestAPairIsQuietOnlyIfNoShardHasItInTheRange(t *testing.T) {
	pair, q := NewPair(cart, checkout), callersOf(checkout, day+9, day+10)
	settled, open := Part{Earlier: []Sighting{{Pair: pair, Last: day, Confirmed: true}}}, Part{Earlier: []Sighting{{Pair: pair, Last: day + 8}}}
	if got := QuietCallers(q, []Part{settled, open}); !slices.Equal(got, []Sighting{{Pair: pair, Last: day + 8, Confirmed: true}}) {
		t.Errorf("one shard's settled window and another's open one give %+v", got)
	}
	if got := QuietCallers(q, []Part{settled, {Edges: []Edge{{Pair: pair}}}}); len(got) > 0 {
		t.Errorf("a caller that changed its way gives %+v", got)
	}
}

func TestTheGraphListsAWayThroughAGatewayThatItsCallerHasLeft(t *testing.T) {
	s := newScenario(t, Config{})
	s.route(1, gatewayID, 443, checkout, 80)
	s.count(day, flows{hop.NewKey(plain(cart), gateway, 443): 9, hop.NewKey(plain(search), gateway, 443): 9})
	s.count(day+40, flows{direct(cart, checkout): 1, hop.NewKey(plain(search), gateway, 443): 1})
	q := callersOf(Any, day+20, day+50)
	q.Kind, q.Quiet = Graph, true
	for _, final := range []hop.Window{8, 50, 2 * history.Hour} {
		s.advance(day+final, day+final)
		if got := s.read(q).Earlier; len(got) != 1 || way(got[0].Pair, got[0].Via) != "cart > gateway > checkout" {
			t.Errorf("final before %d: got %+v", final, got)
		}
		s.wantQuiet(callersOf(checkout, q.From, q.To))
	}
}

func TestAnOldCallerThatStopsInALongStallIsQuietAndAGhostIsNot(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day, flows{direct(cart, checkout): 1})
	s.advance(day+1, day+1)
	s.count(day+700, flows{direct(cart, checkout): 1, direct(search, checkout): 1})
	s.wantQuiet(callersOf(checkout, day+730, day+760), "cart > checkout in 700")
}
