package replica

import (
	"fmt"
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
	via := c.live()[0] // A storm may yet restart a node of the lost zone.
	for _, g := range c.groups() {
		c.write(via, g, 1)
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

// The storm starts while the copies move to their zones.
func TestSimulationInZones(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newStorm(t, seed)
			for len(s.nodes) < 6 {
				s.start(s.newNode())
			}
			s.settle()
			for i, n := range s.nodes {
				n.zone = fmt.Sprint(i / 2 % 3)
			}
			s.restart(s.nodes...)
			s.rage(25)
			s.verify()
			s.loseZone(fmt.Sprint(seed % 3))
			if s.view().CanSpareAZone() {
				s.wantEveryGroupToWrite()
			}
		})
	}
}
