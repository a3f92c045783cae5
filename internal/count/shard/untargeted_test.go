package shard

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

func TestNoReplicaSealsTargetsIntoWindowsOfAnEarlierRelease(t *testing.T) {
	s := newScenario(t, Config{})
	s.route(day.Start(), gatewayID, 443, checkout, 80)
	s.targetsFrom = (day + 2).Start()
	for _, w := range []hop.Window{day + 1, day + 2} {
		s.count(w, flows{hop.NewKey(plain(cart), gateway, 443): 1})
	}
	for _, final := range []hop.Window{day + 3, day + 12} { // They are sealed by the second.
		s.advance(final, final)
		q := callersOf(checkout, day, day+6)
		q.Targets = true
		if got := s.read(q).Edges; len(got) != 2 || (got[0].Target == collapse.PortUnknown) == (got[1].Target == collapse.PortUnknown) {
			t.Errorf("the edges are %+v", got)
		}
	}
}

// Two replicas got their targets from different minutes on. The truth is the one that has fewer, as it was.
func TestReplicasThatSealedTargetsFromDifferentMinutesComeToAgree(t *testing.T) {
	const minute, minutes = 6, 75
	for seed := range uint64(6) {
		r := rand.New(rand.NewPCG(seed, 0))
		late := day + hop.Window(2+r.IntN(minutes-3))*minute
		early, end := late-hop.Window(1+r.IntN(2))*minute, day+minutes*minute
		var agreed hop.Time
		var replicas []*scenario
		for _, from := range []hop.Window{late, early} {
			s := newScenario(t, Config{Untargeted: func(before hop.Time) { agreed = max(agreed, before) }})
			s.route(day.Start(), gatewayID, 443, checkout, 80)
			s.targetsFrom = from.Start()
			for w := day; w < end; w += minute {
				s.count(w, flows{hop.NewKey(plain(cart), gateway, 443): 1})
			}
			s.advance(end+12, end+12)
			s.targetsFrom, s.matchingFrom = 0, end.Start()
			replicas = append(replicas, s)
		}
		read := func(s *scenario, from, to hop.Window) []Edge {
			q := callersOf(checkout, from, to)
			q.Targets = true
			edges := s.read(q).Edges
			for i := range edges {
				clear(edges[i].Windows[:]) // Those depend on which roll-ups are read.
			}
			return edges
		}
		ranges := [][2]hop.Window{{day, end}, {early, late}, {late, end}}
		var truth [][]Edge
		for _, span := range ranges {
			if truth = append(truth, read(replicas[0], span[0], span[1])); span[0] < late && reflect.DeepEqual(read(replicas[1], span[0], span[1]), truth[len(truth)-1]) {
				t.Fatalf("seed %d: they agree from the start", seed)
			}
		}
		for range 2 {
			for _, s := range replicas {
				s.untargetedBefore = agreed
				s.advance(end+12, end+12)
			}
		}
		for i, span := range ranges {
			for _, s := range replicas {
				if got := read(s, span[0], span[1]); agreed != late.Start() || !reflect.DeepEqual(got, truth[i]) {
					t.Errorf("seed %d: with no targets before %d, %v has %+v, want %+v", seed, agreed.Window(), span, got, truth[i])
				}
			}
		}
	}
}
