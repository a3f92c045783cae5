package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// restoreInZones starts a restored cluster with a node in each of the zones, of which the restore may be told.
func restoreInZones(t *testing.T, seed uint64, zones string, told bool) *cluster {
	c := newCluster(t, seed, len(zones))
	var founders []roster.Member
	for i, n := range c.nodes {
		founders = append(founders, roster.Member{Name: n.Addr, PeerAddr: n.Addr})
		if n.zone = zones[i : i+1]; told {
			founders[i].Zone = n.zone
		}
	}
	for _, n := range c.nodes {
		c.seedFor(n, "monday", founders)
	}
	c.oracle = newOracle()
	for _, n := range c.nodes {
		n.SetDelay(20 * time.Millisecond)
		c.start(n)
	}
	return c
}

func (c *cluster) loseZone(zone string) {
	for _, n := range c.nodes {
		if n.zone == zone {
			n.Crash()
		}
	}
}

func (c *cluster) wantEveryGroupToWrite() {
	c.t.Helper()
	for _, g := range c.groups() {
		c.write(c.live()[0], g, 1)
	}
}

// A restore that knows the zones need not wait for health.
func TestARestoredClusterThatIsHealthySurvivesAZone(t *testing.T) {
	for seed, zones := range []string{"aabbcc", "aaabc", "aabbccd"} {
		for _, told := range []bool{false, true} {
			c := restoreInZones(t, uint64(seed), zones, told)
			if !c.RunUntil(time.Minute, func() bool {
				if told {
					return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.host.Status().Ready })
				}
				return len(c.nodes[4].host.Health()) == 0
			}) {
				t.Fatalf("%s: it never starts:\n%s", zones, c.describe())
			}
			c.loseZone("a")
			c.wantEveryGroupToWrite()
		}
	}
}

func TestAMoveThatWaitsForAVoterSurvivesAZone(t *testing.T) {
	for seed := range uint64(3) {
		c := restoreInZones(t, seed, "abcabc", true)
		c.settle()
		c.nodes[1].HangDisk(30 * time.Second)
		c.wantEveryGroupToWrite()
		c.Run(2 * time.Second)
		if err := c.await(func(done func(error)) { c.nodes[2].host.Drain("node-0", done) }); err != nil {
			t.Fatal(err)
		}
		c.Run(15 * time.Second)
		c.loseZone("a")
		c.Run(20 * time.Second)
		c.wantEveryGroupToWrite()
		c.start(c.nodes[0])
		c.start(c.nodes[3])
		c.verify()
	}
}
