package replica

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSimulation")
	seeds     = flag.Uint64("seeds", 12, "how many seeds TestSimulation runs")
)

// TestSimulation runs a seeded storm of faults under load, then lets the cluster
// recover. To replay one: go test -run Simulation -seed N -seeds 1 -logs.
func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newStorm(t, seed)
			s.rage(25)
			s.verify()
			s.awaitRest()
		})
	}
}

// awaitRest sees that every detour ends, and that every slow node takes its leads again.
func (s *storm) awaitRest() {
	rested := func() bool {
		v := s.view()
		awayFromHome := func(p roster.Placement) bool { return p.Leader != p.Replicas[0] }
		return s.trouble() == "" && len(v.Troubles()) == 0 && !slices.ContainsFunc(v.Groups, awayFromHome)
	}
	if !s.calm(18*time.Minute, rested) {
		s.t.Fatalf("work does not come back: %q %s", s.view().Troubles(), s.trouble())
	}
}

// A copy moved away from a paused node and straight back, and a heartbeat from before
// the move made its disk look old.
func TestCopyThatMovesStraightBackKeepsItsStore(t *testing.T) {
	s := newStorm(t, 965)
	s.rage(25)
	s.verify()
}

func TestSimulationReplays(t *testing.T) {
	run := func() string {
		s := newStorm(t, 7)
		s.rage(8)
		return fmt.Sprint(s.Elapsed(), s.oracle.applied, s.describe())
	}
	if first, second := run(), run(); first != second {
		t.Fatal("one seed gave two histories")
	}
}

// A storm is a cluster under load and faults.
type storm struct {
	*cluster
	backups map[*node][]*sim.Disk
	paused  map[*node]bool
	victim  *node // The one node whose disk may have forgotten something.
	rotten  bool
	loaded  bool
}

func newStorm(t *testing.T, seed uint64) *storm {
	founders := []int{3, 3, 3, 4, 5}[seed%5]
	if seed%25 == 9 {
		founders = loop.Crowd + 2
	}
	c := newCluster(t, seed, founders, func(cfg *Config) { cfg.RebuildAfter = 6 * time.Second })
	return &storm{cluster: c, backups: map[*node][]*sim.Disk{}, paused: map[*node]bool{}}
}

func pick[T any](s *storm, from []T) T { return from[s.Rand.IntN(len(from))] }

func (s *storm) load() {
	if !s.loaded {
		return
	}
	s.After(s.Between(0, 40*time.Millisecond), s.load)
	if groups := s.groups(); len(groups) > 0 {
		s.submit(pick(s, s.live()), pick(s, groups), pick(s, []int{10, 1000, 5000, 20000}), func(error) {})
	}
}

func (s *storm) rage(faults int) {
	s.loaded = true
	s.load()
	for range faults {
		n := pick(s, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.gone }))
		pick(s, []func(*node){
			s.crash, s.crash, s.stop, s.powerCut, s.pause, s.partition, s.badNetwork, s.slowDisk, s.fullDisk,
			s.slowNode, s.outage,
			s.backUp, s.backUp, s.damage, s.damage, s.damage, s.resize, s.recover, s.recover, s.recover, s.heal,
		})(n)
		s.Run(s.Between(0, pick(s, []time.Duration{50 * time.Millisecond, time.Second, 5 * time.Second})))
		s.checkNodes()
	}
	s.recover(nil)
	s.Run(time.Second)
	s.loaded = false
	s.recover(nil)
}

func (s *storm) logf(format string, args ...any) {
	if *showLogs {
		fmt.Printf("== %v %s\n", s.Elapsed(), fmt.Sprintf(format, args...))
	}
}

func (s *storm) checkNodes() {
	for _, n := range s.nodes {
		if err := n.Failure(); err != nil && !errors.Is(err, sim.ErrPowerCut) {
			s.t.Fatalf("%s failed: %v", n.Addr, err)
		}
		if n.Up() && !n.gone && n != s.victim && n.host.member.RetiredFor() != nil {
			s.t.Fatalf("%s retired a sound disk: %v", n.Addr, n.host.member.RetiredFor())
		}
	}
	if s.oracle.broken != nil {
		s.t.Fatal(s.oracle.broken)
	}
}

func (s *storm) down(n *node) {
	delete(s.paused, n)
	if n.Up() {
		pick(s, []func(){n.Crash, n.Kill})()
	}
}

func (s *storm) restartSoon(n *node) {
	s.After(s.Between(0, pick(s, []time.Duration{100 * time.Millisecond, 10 * time.Second})), func() {
		if !n.Up() && !n.gone {
			s.logf("start %s", n.Addr)
			s.start(n)
		}
	})
}

func (s *storm) crash(n *node) {
	s.logf("crash %s", n.Addr)
	if n.Up() && s.Chance(0.3) {
		n.Disk.CrashAfter(s.Rand.IntN(30))
		return
	}
	s.down(n)
	s.restartSoon(n)
}

func (s *storm) stop(n *node) {
	if host := n.host; n.Up() {
		s.logf("stop %s", n.Addr)
		stopped := false
		host.Stop(func() { stopped = true })
		s.RunUntil(10*time.Second, func() bool { return stopped })
		s.down(n)
		s.restartSoon(n)
	}
}

func (s *storm) powerCut(*node) {
	s.logf("power cut")
	clear(s.paused)
	for _, n := range s.nodes {
		n.Crash()
		s.restartSoon(n)
	}
}

func (s *storm) pause(n *node) {
	if n.Up() && !s.paused[n] {
		s.logf("pause %s", n.Addr)
		s.paused[n] = true
		n.Pause()
		s.After(s.Between(0, 5*time.Second), func() { s.resume(n) })
	}
}

func (s *storm) resume(n *node) {
	if s.paused[n] && n.Up() {
		n.Resume()
	}
	delete(s.paused, n)
}

func (s *storm) partition(n *node) {
	other := pick(s, s.others(n))
	if s.Chance(0.5) {
		s.logf("isolate %s", n.Addr)
		s.isolate(n)
	} else {
		s.logf("cut %s to %s", n.Addr, other.Addr)
		s.Cut(n.Addr, other.Addr)
	}
}

func (s *storm) badNetwork(*node) {
	s.logf("bad network")
	s.SetLink(sim.Link{Delay: s.Between(0, 20*time.Millisecond), Jitter: 5 * time.Millisecond, Loss: 0.05, Duplicate: 0.05, Reorder: 0.1, Hold: 500 * time.Millisecond})
}

func (s *storm) slowDisk(n *node) {
	s.logf("slow disk %s", n.Addr)
	n.Disk.SetSyncDelay(s.Between(0, pick(s, []time.Duration{30 * time.Millisecond, 2 * time.Second})))
}

func (s *storm) slowNode(n *node) {
	if s.Chance(0.5) {
		s.logf("delay %s", n.Addr)
		n.SetDelay(s.Between(0, time.Second))
	} else {
		s.logf("starve %s", n.Addr)
		n.SetWorkTime(s.Between(0, 50*time.Millisecond))
	}
}

// outage keeps a node away until it is recorded as out, and then has another's disk fail.
func (s *storm) outage(n *node) {
	s.logf("outage of %s", n.Addr)
	s.isolate(n)
	s.Run(s.Between(4*time.Second, 8*time.Second))
	if s.Chance(0.5) {
		s.Heal()
		s.Run(s.Between(0, time.Second))
		s.isolate(pick(s, s.nodes))
	}
	if other := pick(s, s.others(n)); !other.gone {
		pick(s, []func(*node){s.damage, s.crash})(other)
	}
}

func (s *storm) fullDisk(n *node) {
	s.logf("full disk %s", n.Addr)
	n.Disk.SetCapacity(n.Disk.Used() + s.Rand.Int64N(1<<20) + 1)
}

func (s *storm) backUp(n *node) { s.backups[n] = append(s.backups[n], n.Disk.Clone()) }

// damage gives a node an old, empty or corrupt disk, perhaps during a power cut, which
// wipes out the peers' newest marks. One disk may fail at a time.
func (s *storm) damage(n *node) {
	if s.victim != nil {
		n = s.victim
	}
	s.victim = n
	s.backUp(n)
	s.Run(s.Between(0, 100*time.Millisecond))
	s.down(n)
	if s.Chance(0.5) {
		s.powerCut(nil)
	}
	switch backups, files := s.backups[n], n.Disk.Files(); s.Rand.IntN(5) {
	case 0:
		s.logf("empty disk %s", n.Addr)
		n.SetDisk(sim.NewSeededDisk(s.Rand.Uint64()))
	case 1:
		if len(files) > 0 {
			name := pick(s, files)
			s.logf("corrupt %s %s", n.Addr, name)
			n.Disk.Corrupt(name, s.Rand.Uint64())
			s.rotten = true
		}
	case 2:
		s.logf("old disk %s", n.Addr)
		n.SetDisk(pick(s, backups).Clone())
	default:
		s.logf("slightly old disk %s", n.Addr)
		n.SetDisk(backups[len(backups)-1].Clone())
	}
	s.restartSoon(n)
}

// resize adds a node, drains one, or removes one that is drained.
func (s *storm) resize(n *node) {
	m, _ := s.view().Named(n.Addr)
	switch {
	case len(s.live()) == 0:
	case len(s.nodes) < 7 && s.Chance(0.5):
		s.logf("join")
		s.start(s.newNode())
	case m.State != roster.Draining:
		s.logf("drain %s", n.Addr)
		pick(s, s.live()).host.Drain(n.Addr, func(error) {})
	case s.Chance(0.5):
		s.logf("resume %s", n.Addr)
		pick(s, s.live()).host.Resume(n.Addr, func(error) {})
	case !slices.Contains(s.config.Peers, n.Addr) && n != s.victim:
		s.heal(nil)
		s.logf("remove %s", n.Addr)
		if len(s.view().Held(m)) == 0 && s.await(func(done func(error)) { s.live()[0].host.Remove(n.Addr, done) }) == nil {
			n.gone = true
		}
	}
}

// recover ends all faults.
func (s *storm) recover(*node) {
	s.logf("recover")
	s.Heal()
	s.SetLink(sim.Link{Delay: 200 * time.Microsecond, Jitter: 200 * time.Microsecond})
	for _, n := range s.nodes {
		s.resume(n)
		n.SetDelay(0)
		n.SetWorkTime(0)
		n.Disk.SetSyncDelay(0)
		n.Disk.SetCapacity(0)
		n.Disk.CrashAfter(1 << 60)
		if !n.Up() && !n.gone {
			s.start(n)
		}
	}
}

// heal also waits for every copy to be whole, after which another disk may fail.
// Corruption can lie unread for any time, so a node that has it stays the victim.
func (s *storm) heal(*node) {
	s.recover(nil)
	s.settle()
	if !s.rotten {
		s.victim = nil
	}
}
