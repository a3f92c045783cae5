package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

func TestANodeThatTrailsTheOthersGivesUpItsLeads(t *testing.T) {
	c := newCluster(t, 1, 3)
	setLag := func(lag roster.Lag, nodes ...*node) {
		for _, n := range nodes {
			n.host.cfg.Lag = func() roster.Lag { return lag }
		}
		c.Run(10 * time.Second)
	}
	n := c.leaderOf(keeper)
	setLag(roster.Trailing, n)
	if c.leaderOf(keeper) == n || c.leaderOf(filer) == n || !n.host.Status().Trails {
		t.Fatal("it keeps a lead, or does not know that it trails\n", c.describe())
	}
	if said := c.view().Troubles(); len(said) != 1 || !strings.HasPrefix(said[0], "node "+n.Addr+" is far behind") {
		t.Fatalf("the troubles are %q", said)
	}

	setLag(roster.Trailing, c.nodes...)
	if said := c.view().Troubles(); len(said) > 0 || slices.ContainsFunc(c.nodes, func(n *node) bool { return n.host.Status().Trails }) {
		t.Fatalf("all lag, and one is blamed: %q", said)
	}
	setLag(0, c.nodes...)
	c.verify()
}

func TestALeadDoesNotFollowEachSpellOfTrailing(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.leaderOf(keeper)
	for range 3 {
		n.host.cfg.Lag = func() roster.Lag { return roster.Trailing }
		c.Run(8 * time.Second)
		n.host.cfg.Lag = func() roster.Lag { return 0 }
		if c.Run(15 * time.Second); c.leaderOf(keeper) == n {
			t.Fatal("it has the lead between two spells\n", c.describe())
		}
	}
	if c.Run(55 * time.Second); c.leaderOf(keeper) != n {
		t.Fatal("the lead has not come back\n", c.describe())
	}
	c.verify()
}

func TestANodeIsNotBlamedBesideOthersThatAreNearlyAsFarBehind(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.leaderOf(keeper)
	for _, other := range c.nodes {
		other.host.cfg.Lag = func() roster.Lag { return roster.Strained }
	}
	for _, lag := range []roster.Lag{roster.Strained, roster.Trailing} {
		n.host.cfg.Lag = func() roster.Lag { return lag }
		if c.Run(5 * time.Second); c.leaderOf(keeper) != n || len(c.view().Troubles()) > 0 {
			t.Fatalf("at %v its lead has moved, or the troubles are %q", lag, c.view().Troubles())
		}
	}
	c.verify()
}
