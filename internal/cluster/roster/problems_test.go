package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAThirdOfTheNodesGoneIsAProblemEvenOnceTheirCopiesAreRebuilt(t *testing.T) {
	c := newCluster(t, 9, 3)
	for _, i := range []int{0, 3, 6} {
		if problems := c.Problems(); len(problems) > 0 {
			t.Errorf("before node %d goes: %q", i, problems)
		}
		c.do(Command{Presence: &Presence{Store: c.member(i).Store, Silent: true, Down: true}})
		c.settle()
	}
	if got, want := c.Problems(), []string{"3 of 9 nodes are gone from zone zone-0: bring them back, or remove them"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if c.do(Command{Remove: "node-0"}); len(c.Problems()) > 0 {
		t.Errorf("with 2 of 8 gone: %q", c.Problems())
	}
}

func TestWithThreeZonesHealthMeansThatAnyMayBeLost(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 3+r.IntN(8), 0)
		for _, p := range c.Groups {
			p.Leader = p.Replicas[0]
			c.do(Command{Report: &GroupReport{p.ID, p.Report}})
		}
		for range 15 {
			m := c.member(r.IntN(len(c.Members)))
			m.Zone = fmt.Sprint(r.IntN(4))
			c.do(Command{Join: &Join{Member: m, Replaces: m.Store}})
			zones := map[string][]StoreID{}
			for _, m := range c.Members {
				if m.Zone == "" {
					m.Zone = m.Name
				}
				zones[m.Zone] = append(zones[m.Zone], m.Store)
			}
			stops := false
			for _, lost := range zones {
				for _, p := range c.Groups {
					left := slices.DeleteFunc(slices.Clone(p.Voters), func(s StoreID) bool { return slices.Contains(lost, s) })
					stops = stops || len(left) <= len(p.Voters)/2
				}
			}
			if problems := fmt.Sprint(c.Problems()); strings.Contains(problems, "loss of zone") != (stops && len(zones) >= 3) {
				t.Fatalf("seed %d: the loss of one of %d zones stops a group: %v, and the problems are %q", seed, len(zones), stops, problems)
			}
			if c.settle(); len(c.Problems()) > 0 {
				t.Fatalf("seed %d: after the moves: %q", seed, c.Problems())
			}
		}
	}
}
