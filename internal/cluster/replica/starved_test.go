package replica

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// Its writes and round trips stay quick, as they do with a quarter of the CPU.
func TestANodeThatIsKeptFromItsCoresLeadsNothingUntilThatEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newCluster(t, 1, 3)
	starved := c.leaderOf(everywhere)
	w := startWriter(c, c.others(starved)[0])
	starved.SetCPUDenied(0.7)
	if !c.RunUntil(time.Second, func() bool { return starved.leads() == 0 && starved.host.Slow() == health.CPU }) {
		t.Fatalf("it leads %d groups, and is slow in %q", starved.leads(), starved.host.Slow())
	}
	if c.RunUntil(2*time.Minute, func() bool { return starved.leads() > 0 || starved.host.Slow() == "" }) {
		t.Fatal("it passed for well once it had nothing to do")
	}
	starved.SetCPUDenied(0)
	if w.longest(time.Minute + 5*time.Second); c.trouble() != "" {
		t.Error(c.trouble())
	}
}

// Under equal quotas, whichever node takes over is throttled in its turn, beside one that is now idle.
func TestLeadsDoNotCircleAmongNodesThatAreSlowOnlyUnderLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newCluster(t, 1, 3)
	startWriter(c, c.nodes[0])
	loaded, moves := c.leaderOf(keeper), 0
	for range 5 * time.Minute / loop.TickEvery {
		loaded.SetCPUDenied(0.7)
		c.Run(loop.TickEvery)
		if leader := c.leaderOf(keeper); leader != loaded {
			loaded.SetCPUDenied(0)
			loaded, moves = leader, moves+1
		}
	}
	if moves == 0 || moves > 6 {
		t.Errorf("the lead moved %d times in five minutes", moves)
	}
}

func TestNoLeadMovesOnAMachineThatKeepsEveryNodeWaitingInTurn(t *testing.T) {
	c := newCluster(t, 1, 3)
	startWriter(c, c.nodes[0])
	terms := c.terms()
	for _, n := range c.nodes {
		n.SetCPUDenied(0.45)
	}
	for turn := range 90 {
		c.Run(2 * time.Second)
		for _, n := range c.nodes {
			n.SetCPUDenied(0)
		}
		c.nodes[turn%len(c.nodes)].SetCPUDenied(0.7)
	}
	if c.terms() != terms {
		t.Errorf("there were %d elections", c.terms()-terms)
	}
}

// One busy group's entries say that their leader lives. The idle ones have only heartbeats.
func TestALeaderWhoseTimersAreLateKeepsItsIdleGroups(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.Run(5 * time.Second)
	late, terms := c.leaderOf(everywhere), c.terms()
	late.HoldTimers(1500 * time.Millisecond)
	for range 100 {
		c.submit(c.others(late)[0], everywhere, 100, func(error) {})
		c.Run(50 * time.Millisecond)
	}
	if c.terms() != terms {
		t.Errorf("there were %d elections", c.terms()-terms)
	}
}
