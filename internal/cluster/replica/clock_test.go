package replica

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func (c *cluster) wantRightClock(n *node) {
	c.t.Helper()
	if now, ok := n.host.Clock(); !ok || now.Sub(c.Now()).Abs() > 20*time.Millisecond {
		c.t.Fatalf("%s has %v, %v at %v", n.Addr, now, ok, c.Now())
	}
}

func TestTwoNodesThatRestartRememberWhoseClockIsWrong(t *testing.T) {
	for _, skew := range []time.Duration{5 * time.Second, -time.Hour} {
		c := newCluster(t, 1, 3)
		c.nodes[2].SetClockSkew(skew)
		c.Run(5 * time.Second)
		c.nodes[0].Kill()
		c.Run(10 * time.Second)
		for range 2 {
			c.restart(c.nodes[1:]...)
			c.Run(5 * time.Second)
			c.wantRightClock(c.nodes[1])
			c.wantRightClock(c.nodes[2])
		}

		// Nothing can tell which of two clocks went wrong while both nodes were off.
		c.nodes[2].SetClockSkew(2 * skew)
		c.restart(c.nodes[1:]...)
		c.Run(5 * time.Second)
		health := c.nodes[1].host.Health()
		if _, known := c.nodes[1].host.Clock(); known || !slices.ContainsFunc(health, func(p string) bool { return strings.Contains(p, "clocks of nodes node-1 and node-2 differ") }) {
			t.Errorf("the clock is known: %v, and it says %q", known, health)
		}
	}
}

func TestAClockThatIsConfirmedHasMadeUpForASuspension(t *testing.T) {
	for _, oneDead := range []bool{false, true} {
		c := newCluster(t, 1, 3)
		n := c.nodes[2]
		confirm := func() (confirmed bool) {
			_ = c.await(func(done func(error)) { n.host.ConfirmClock(func(ok bool) { confirmed = ok; done(nil) }) })
			return confirmed
		}
		if oneDead {
			c.nodes[0].Kill()
		}
		n.Suspend(time.Minute)
		if !confirm() {
			t.Fatal("no voter answered")
		}
		c.wantRightClock(n)
		c.Run(5 * time.Second)
		c.wantRightClock(n)

		c.isolate(n)
		if confirm() || !n.host.Status().ClockUnconfirmed {
			t.Error("a node that is cut off is sure of the time")
		}
		c.Heal()
		if c.Run(3 * time.Second); n.host.Status().ClockUnconfirmed || !confirm() {
			t.Error("it stays unsure")
		}
	}
}
