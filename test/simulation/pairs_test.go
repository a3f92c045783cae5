package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A hiccup is a short fault. It returns how long it lasts, and the node that can't serve meanwhile.
var hiccups = map[string]func(s *schedule, m *member) (time.Duration, *member){
	"disk-stall": func(_ *schedule, m *member) (time.Duration, *member) {
		m.HangDisk(2 * time.Second)
		return 2 * time.Second, m
	},
	"cut-off": func(s *schedule, m *member) (time.Duration, *member) {
		for _, other := range s.others(m) {
			s.Partition([]string{m.Addr}, []string{other.Addr})
		}
		return 3 * time.Second, m
	},
	"links-stall": func(s *schedule, _ *member) (time.Duration, *member) {
		var sides [][]string
		for _, m := range s.members {
			sides = append(sides, []string{m.Addr})
		}
		s.Partition(sides...)
		return 1200 * time.Millisecond, nil
	},
}

const (
	pairGap, pairLasts = 10 * time.Second, 20 * time.Second
	// A new edge takes at most newEdgeMostly at the 99th percentile, and newEdgeAlways at worst.
	newEdgeMostly, newEdgeAlways = 2 * time.Second, 5 * time.Second
)

// A lasting fault goes on until the next repair. Says is what the status must say of its node.
var lastingFaults = map[string]struct {
	says  string
	begin func(s *schedule, m, peer *member)
}{
	"disk-hung": {"is slow in its disk", func(_ *schedule, m, _ *member) { m.HangDisk(pairLasts) }},
	"link":      {"link between", func(s *schedule, m, peer *member) { s.brokenLink(m, peer, true).begin(0) }},
	"delay":     {"is slow in its network", func(_ *schedule, m, _ *member) { m.SetDelay(700 * time.Millisecond) }},
	"cpu-5":     {"", func(s *schedule, m, _ *member) { s.starve(m) }},
	"death":     {"is not answering", func(_ *schedule, m, _ *member) { m.Kill() }},
}

// starve lets a node run for 5 ms in each 100, until the next repair.
func (s *schedule) starve(m *member) {
	repairs := s.repairs
	var turn func()
	turn = func() {
		if s.repairs == repairs {
			m.Pause()
			s.After(95*time.Millisecond, m.Resume)
			s.After(100*time.Millisecond, turn)
		}
	}
	turn()
}

// A hiccup must not turn off the defences against the next fault, on another node.
func TestEachPairOfFaultsKeepsNewEdgesPrompt(t *testing.T) {
	slowtest.SkipIfShort(t)
	for first := range hiccups {
		for second := range lastingFaults {
			t.Run(first+"+"+second, func(t *testing.T) {
				for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/16); seed++ {
					play(t, plan{fleetSeed: seed, seed: seed, calm: true, script: func(c *canaries) { playPair(c, first, second) }})
				}
			})
		}
	}
}

func playPair(c *canaries, first, second string) {
	a := c.target()
	others := c.others(a)
	b, third := others[0], others[1]
	var said string
	c.Run(max(0, playFrom-c.Elapsed()))
	waits := c.fly(func() {
		c.Run(c.Between(time.Second, 2*time.Second))
		c.logf("%s on %s", first, a.Addr)
		lasts, sick := hiccups[first](c.schedule, a)
		c.excuse(sick)
		c.Run(lasts)
		c.Heal()
		c.Run(freshness)
		c.excuse(nil)
		c.Run(pairGap - freshness)
		c.logf("%s on %s", second, b.Addr)
		if lastingFaults[second].begin(c.schedule, b, third); second != "link" {
			c.excuse(b)
		}
		c.Run(pairLasts - time.Second)
		said = strings.Join(slices.Concat(a.node.Host().Roster().Troubles(), a.node.Host().Health()), "; ")
	})
	p99, worst := waits[(len(waits)*99+99)/100-1], waits[len(waits)-1]
	figures := fmt.Sprintf("%d new edges took %v at p99 and %v at worst", len(waits), p99.Round(time.Millisecond), worst.Round(time.Millisecond))
	if c.t.Logf("seed %d: %s", c.seed, figures); p99 > newEdgeMostly || worst > newEdgeAlways {
		c.failf("%s", figures)
	}
	if want := lastingFaults[second].says; !strings.Contains(said, want) || want != "" && !strings.Contains(said, b.Addr) || strings.Contains(said, a.Addr) {
		c.failf("with %s on %s, the status says %q", second, b.Addr, said)
	}
}
