package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// A shuffle is a cluster in three zones or more, under load, whose copies keep moving.
type shuffle struct {
	*storm
	zones []string
}

func newShuffle(t *testing.T, seed uint64, zones string) *shuffle {
	s := &shuffle{storm: &storm{cluster: restoreInZones(t, seed, zones, true), loaded: true}}
	for _, n := range s.nodes {
		s.zones = append(s.zones, n.zone)
	}
	s.settle()
	s.load()
	return s
}

// add starts a new node, whose disk may fill before it has any copy but those that are everywhere.
func (s *shuffle) add(zone string, full bool) {
	n := s.newNode()
	if n.zone = zone; full {
		n.Disk.SetCapacity(6 * s.config.SegmentBytes)
	}
	s.start(n)
}

// insist retries an order as a client would.
func (s *shuffle) insist(order func(string, func(error)), n *node) {
	s.t.Helper()
	for failures := 0; s.await(func(done func(error)) { order(n.Addr, done) }) != nil; s.Run(100 * time.Millisecond) {
		if failures++; failures > 50 {
			s.t.Fatalf("the roster takes no order\n%s", s.describe())
		}
	}
}

// drain leaves each zone an active node.
func (s *shuffle) drain(n *node) {
	successor := func(m roster.Member) bool { return m.Name != n.Addr && m.Zone == n.zone && m.State == roster.Active }
	if _, joined := s.view().Named(n.Addr); joined && slices.ContainsFunc(s.view().Members, successor) {
		s.logf("drain %s", n.Addr)
		s.insist(s.live()[0].host.Drain, n)
		s.RunUntil(time.Second, func() bool { m, _ := s.view().Named(n.Addr); return m.State == roster.Draining })
	}
}

func (s *shuffle) step() {
	switch n := pick(s.storm, s.nodes); s.Rand.IntN(6) {
	case 0, 1:
		if len(s.nodes) < 8 {
			s.add(n.zone, s.Chance(0.5))
		}
	case 2:
		s.live()[0].host.Resume(n.Addr, func(error) {})
	case 3:
		if len(s.live()) == len(s.nodes) {
			s.stepWithout(n)
		}
	default:
		s.drain(n)
	}
}

// stepWithout ends once the node counts again, which every disk must have room to record.
func (s *shuffle) stepWithout(n *node) {
	s.logf("kill %s", n.Addr)
	n.Kill()
	s.watch(6*time.Second, -1)
	for range 3 {
		s.step()
		s.watch(time.Second, -1)
	}
	s.recover(nil)
	s.watch(5*time.Second, -1)
}

// watch runs for a time, or until replicas have changed their voters so often. No leader's voters may need one zone meanwhile.
func (s *shuffle) watch(limit time.Duration, changes int) {
	s.t.Helper()
	before := 0
	for end := s.Elapsed() + limit; s.Elapsed() < end && changes != 0; s.Run(5 * time.Millisecond) {
		v, votes := s.view(), 0
		for _, n := range s.live() {
			if n.host.loop.Store == nil {
				continue
			}
			for _, at := range n.host.driver.Progress() {
				if zone := v.VitalZone(at.Voters); zone != "" {
					s.t.Fatalf("%s needs zone %s, with the voters %x\n%s", v.Name(at.Group), zone, at.Voters, s.describe())
				}
			}
			for _, g := range n.host.driver.Status() {
				votes += g.Voters
			}
		}
		if votes != before && before != 0 {
			changes--
		}
		before = votes
	}
}

// survive loses a zone, and sees that the others take writes and have all that was acknowledged.
func (s *shuffle) survive(zone string) {
	s.t.Helper()
	s.logf("lose zone %s", zone)
	s.recover(nil)
	s.loseZone(zone)
	s.loaded = false
	s.wantEveryGroupToWrite()
	s.insist(s.live()[0].host.Resume, s.live()[0])
	s.recover(nil)
	s.verify()
}

func TestAnyZoneCanBeLostAtAnyStepOfAnyMove(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newShuffle(t, seed, []string{"abc", "abca", "abcab", "abcabc", "abcdab"}[seed%5])
			s.SetLink(sim.Link{Delay: time.Millisecond, Jitter: 30 * time.Millisecond})
			for range 1 + s.Rand.IntN(6) {
				s.step()
				s.watch(s.Between(0, 3*time.Second), -1)
			}
			s.drain(pick(s.storm, s.nodes))
			s.watch(3*time.Second, 1+s.Rand.IntN(12))
			s.survive(pick(s.storm, s.zones))
		})
	}
}

// Chance decides whether the small disk fills before it gets the keeper's vote. Every run must
// survive the zone, and they go on until two have had that move wait for the disk.
func TestDrainsInTwoZonesOfWhichOneWaitsForAFullDiskSurviveAZone(t *testing.T) {
	for seed, waited := uint64(1), 0; waited < 2 && !t.Failed(); seed++ {
		if seed > 30 {
			t.Fatal("no move waits for the full disk")
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if drainTwoZones(t, seed) {
				waited++
			}
		})
	}
}

// drainTwoZones reports whether the full disk was left without the keeper's vote.
func drainTwoZones(t *testing.T, seed uint64) (waited bool) {
	s := newShuffle(t, seed, "abc")
	for _, old := range []*node{s.nodes[1], s.nodes[0]} {
		s.add(old.zone, old.zone == "b")
		s.watch(3*time.Second, -1)
		s.order(s.nodes[2].host.Drain, old)
	}
	s.watch(10*time.Second, -1)
	v := s.view()
	full, _ := v.Named(s.nodes[3].Addr)
	placed, _ := v.Group(keeper)
	waited = !slices.Contains(placed.Voters, full.Store)
	for i, waits := range []bool{false, true} {
		if m, _ := v.Named(s.nodes[i].Addr); waited && slices.Contains(v.Held(m), keeper) != waits {
			t.Fatalf("%s holds %v\n%s", m.Name, v.Held(m), s.describe())
		}
	}
	s.survive("a")
	return waited
}

// slowEntries delays entries, but not heartbeats, to all nodes but one.
type slowEntries struct {
	mesh.Network
	executor platform.Executor
	spared   string
}

func (s slowEntries) Send(to string, class mesh.Class, parts ...[]byte) bool {
	if class == mesh.Control || to == s.spared {
		return s.Network.Send(to, class, parts...)
	}
	frame := slices.Concat(parts...)
	s.executor.After(350*time.Millisecond, func() { s.Network.Send(to, class, frame) })
	return true
}

// The new voter has the longest log, and is the only one that has not heard that it votes.
func TestALeaderThatDiesAsItsVotersChangeHasASuccessor(t *testing.T) {
	for _, zones := range []string{"abca", "abcd"} {
		c := restoreInZones(t, 1, zones[:3], true)
		c.settle()
		leader, learner := c.nodes[1], c.newNode()
		leader.wrap = func(env platform.Env, net mesh.Network) mesh.Network {
			return slowEntries{net, env.NewExecutor("link"), learner.Addr}
		}
		c.restart(leader)
		c.settle()
		s := &storm{cluster: c, loaded: true}
		for range 8 {
			s.load()
		}
		learner.zone = zones[3:]
		c.start(learner)
		c.RunUntil(time.Minute, func() bool { return len(c.view().Members) == 4 })
		c.order(leader.host.Drain, c.nodes[0])
		promoted := func(g GroupStatus) bool { return g.Role == "leader" && g.Voters == 4 && g.ID != roster.Group }
		if !c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(leader.host.driver.Status(), promoted) }) {
			t.Fatalf("%s: the learner gets no vote\n%s", zones, c.describe())
		}
		c.Cut(leader.Addr, learner.Addr)
		c.Run(250 * time.Millisecond)
		leader.Kill()
		s.loaded = false
		c.wantEveryGroupToWrite()
		leader.wrap = nil
		s.recover(nil)
		c.verify()
	}
}
