package shard

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

var (
	intoProxy = hop.NewKey(plain(cart), proxy, 443)
	usualHop  = hop.NewKey(proxy, plain(checkout), 0)
	ghostHop  = hop.NewKey(proxy, plain(payments), 0)
)

const (
	followed = "cart > proxy > checkout 7 provisional=7"
	cutOff   = "cart > proxy 7 provisional=7 unresolved"
)

// throughProxy returns the edges of one window.
func (s *scenario) throughProxy(w, settled hop.Window) []Edge {
	s.Helper()
	q := callersOf(Any, w, w+1)
	q.Settled, q.Final = settled, 0
	return s.read(q).Edges
}

func TestAGhostAmongAProxysHopsDoesNotCutOffItsCallers(t *testing.T) {
	for _, final := range []hop.Window{day, day + 12} { // The usual hop is in memory, or in a file.
		s := newScenario(t, Config{})
		s.count(day+3, flows{usualHop: 1})
		s.advance(day+12, final)
		s.count(day+20, flows{intoProxy: 7, usualHop: 6, ghostHop: 1})
		s.wantEdges(s.throughProxy(day+20, day+12), followed)
		s.wantEdges(s.read(callersOf(payments, day+20, day+21)).Edges)

		stops, graph := callersOf(proxyID, day+20, day+21), callersOf(Any, day+20, day+21)
		stops.Kind, graph.Kind = Stops, Graph
		for _, part := range []Part{s.read(stops), s.read(graph)} {
			if !slices.Equal(part.SetAside, []Pair{NewPair(proxyID, payments)}) || !slices.Equal(part.Passed, []Pair{NewPair(cart, proxyID)}) {
				t.Fatalf("%v were set aside, and %v passed", part.SetAside, part.Passed)
			}
		}

		s.advance(day+21, final) // It was no ghost after all.
		s.wantEdges(s.throughProxy(day+20, day+21), cutOff+" confirmed")
		if part := s.read(stops); len(part.SetAside)+len(part.Passed) > 0 {
			t.Fatalf("a settled window has set aside %v", part.SetAside)
		}
	}
}

func TestAProxysHabitLastsExactlyAnHour(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day+1, flows{usualHop: 1})
	s.count(day+3, flows{usualHop: 1})
	s.advance(day+LookBack, day+LookBack)
	for w, want := range map[hop.Window]string{day + 3 + LookBack: followed, day + 4 + LookBack: cutOff} {
		s.count(w, flows{intoProxy: 7, usualHop: 6, ghostHop: 1})
		s.wantEdges(s.throughProxy(w, day+LookBack), want)
	}
}

func TestAShardThatIsAheadFollowsAProxyAsTheOthersDo(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day, flows{usualHop: 1})
	s.count(day+1, flows{intoProxy: 7, usualHop: 6, ghostHop: 1})
	s.advance(day+2, day)
	s.wantEdges(s.throughProxy(day+1, day+2), cutOff+" confirmed")
	s.wantEdges(s.throughProxy(day+1, day+1), followed)
	s.wantEdges(s.throughProxy(day+1, day), cutOff)
}

// A new shard has no hops from before it was added, so the old ones must not use theirs.
func TestHabitsStartAgainWhenAShardIsAdded(t *testing.T) {
	s := newScenario(t, Config{})
	s.layout = hop.Layout{{Shards: 1}, {From: day + 10, Shards: 2}}
	s.count(day+9, flows{usualHop: 1})
	s.count(day+20, flows{intoProxy: 7, usualHop: 6, ghostHop: 1})
	s.advance(day+12, day)
	s.wantEdges(s.throughProxy(day+20, day+12), cutOff)

	s.count(day+10, flows{usualHop: 1})
	s.wantEdges(s.throughProxy(day+20, day+12), followed)
}

func TestAHabitThatCameLateToASettledWindowOutlastsItsSealing(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day+7, flows{hop.NewKey(sidedoor, plain(search), 0): 1})
	s.count(day+20, flows{intoProxy: 7, usualHop: 6, ghostHop: 1})
	s.advance(day+12, day)
	s.wantEdges(s.throughProxy(day+20, day+12), cutOff)
	s.count(day+1, flows{usualHop: 1})
	s.advance(day+12, day+6)
	s.wantEdges(s.throughProxy(day+20, day+12), followed)
}
