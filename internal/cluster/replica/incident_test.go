package replica

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/driver"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

func TestOneSyncedCopyIsNotEnough(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leaderOf(keeper)
	for _, n := range c.others(leader) {
		n.Disk.SetSyncDelay(10 * time.Second)
	}
	if err := c.tryWrite(leader, keeper); !errors.Is(err, ErrUnknown) {
		t.Fatalf("a write that only the leader had synced gave %v", err)
	}
}

func TestLeadGoesAwayAndComesBack(t *testing.T) {
	for name, fail := range map[string]func(*node){"killed": (*node).Kill, "paused": (*node).Pause} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			leader := c.leaderOf(keeper)
			fail(leader)
			if !c.RunUntil(2*time.Second, func() bool {
				return slices.ContainsFunc(c.others(leader), func(n *node) bool { return n.ledgers[keeper].leading })
			}) {
				t.Fatal("no new leader within two simulated seconds")
			}
			c.write(c.others(leader)[0], keeper, 5)
			if leader.Up() {
				leader.Resume()
			} else {
				c.start(leader)
			}
			c.verify()
			if c.leaderOf(keeper) != leader {
				t.Fatal("the lead did not come back")
			}
		})
	}
}

func TestRollingRestartRefusesNothing(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, n := range c.nodes {
		stopped, via := false, c.others(n)[0]
		n.host.Stop(func() {
			stopped = true
			c.After(0, n.Kill)
		})
		for i := 0; i < 100 || !stopped; i++ {
			c.submit(via, c.groups()[i%len(c.groups())], 100, func(err error) {
				if err != nil {
					t.Errorf("while %s stops: %v", n.Addr, err)
				}
			})
			c.Run(2 * time.Millisecond)
		}
		c.start(n)
		c.verify()
	}
}

func TestMinorityRefusesWritesAndStillAnswers(t *testing.T) {
	c := newCluster(t, 1, 3)
	alone := c.leaderOf(keeper)
	c.write(alone, keeper, 3)
	c.isolate(alone)
	c.Run(3 * time.Second)
	if err := c.tryWrite(alone, keeper); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a write gave %v", err)
	}
	if state, err := c.read(alone, keeper); err != nil || state.Count != 3 {
		t.Errorf("a read gave %+v, %v", state, err)
	}
	if health := alone.host.Health(); !slices.Contains(health, "keeper 0 has no leader") {
		t.Errorf("its health is %q", health)
	}
}

func (c *cluster) read(via *node, g GroupID) (state ledgerState, err error) {
	err = c.await(func(done func(error)) {
		via.host.Call(g, AnyReplica, 0, nil, 5*time.Second, func(answer []byte, err error) {
			if err == nil {
				err = codec.Decode(answer, &state)
			}
			done(err)
		})
	})
	return state, err
}

func TestReadFailsOverToAnotherReplica(t *testing.T) {
	c := newCluster(t, 1, 5)
	outsider := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.ledgers[filer] == nil })]
	c.write(outsider, filer, 2)
	c.leaderOf(filer).Pause()
	if state, err := c.read(outsider, filer); err != nil || state.Count != 2 {
		t.Fatalf("got %+v, %v", state, err)
	}
}

func TestCatchingUpFromSmallEntriesTakesFewReads(t *testing.T) {
	const writes = 400
	c := newCluster(t, 1, 3, func(cfg *Config) { cfg.SegmentBytes, cfg.SnapshotBytes, cfg.DiskBudget = 4<<20, 64<<20, 64<<20 })
	c.write(c.nodes[0], keeper, writes)
	reads := func() int { return c.nodes[0].Disk.Reads() + c.nodes[1].Disk.Reads() }
	before := reads()
	c.nodes[2].Kill()
	c.nodes[2].SetDisk(sim.NewDisk())
	c.restart(c.nodes...) // No cache is left, so each replays its log, and one sends it.
	c.settle()
	if got := reads() - before; got > writes/2 {
		t.Errorf("%d entries took %d reads", writes, got)
	}
	c.verify()
}

func TestLongAbsenceIsMadeUpByASnapshot(t *testing.T) {
	c := newCluster(t, 1, 3)
	away, via := c.nodes[2], c.nodes[0]
	c.write(via, filer, 25)
	away.Kill()
	for range 40 {
		c.write(via, keeper, 10)
		c.write(via, filer, 10)
	}
	if used, written := via.host.Status().Disk.LogBytes, via.host.Status().Disk.WrittenBytes; used > written/2 {
		t.Fatalf("the absent node pins %d of the %d bytes written", used, written)
	}
	c.start(away)
	c.verify()
	c.verifyFiles(away)
	if first, _ := away.host.loop.Store.Group(keeper).Log.FirstIndex(); first < 300 {
		t.Errorf("it has entries from %d on, so it got no snapshot", first)
	}
	c.Run(2 * time.Minute)
	for _, n := range c.nodes {
		if files, _ := n.Disk.List(n.ledgers[filer].group.Dir()); len(files) != keptFiles {
			t.Errorf("%s has files %q", n.Addr, files)
		}
	}
}

func TestRepairFetchesAFileFromWhoeverHasIt(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.write(c.nodes[0], filer, fileEvery)
	c.settle()
	lose := func(n *node) {
		if err := n.Disk.Remove(path.Join(n.ledgers[filer].group.Dir(), fileName(1))); err != nil {
			t.Fatal(err)
		}
	}
	repair := func(done func(error)) { c.nodes[0].ledgers[filer].group.Repair(fileName(1), done) }
	lose(c.nodes[1])
	for range 2 {
		lose(c.nodes[0])
		if err := c.await(repair); err != nil {
			t.Fatal(err)
		}
		c.verifyFiles(c.nodes[0])
	}
	lose(c.nodes[2])
	if err := c.await(repair); !errors.Is(err, driver.ErrNobodyHasIt) {
		t.Fatalf("with no copy left: %v", err)
	}
}

// Were it passed on, one flipped bit would reach every copy as nodes are replaced.
func TestALeadersRottenFileIsNotPassedOn(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.write(c.nodes[0], filer, 20*fileEvery)
	c.settle()
	leader := c.leaderOf(filer)
	for _, name := range leader.ledgers[filer].files() {
		leader.Disk.Corrupt(path.Join(leader.ledgers[filer].group.Dir(), name), 0)
	}
	for _, n := range c.others(leader) {
		n.Kill()
		n.SetDisk(sim.NewDisk())
		c.start(n)
		c.settle()
		c.verifyFiles(n)
	}
}

func TestFullDisksGivePressureAndRecover(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leaderOf(keeper)
	for _, n := range c.others(leader) {
		n.Disk.SetCapacity(n.Disk.Used() + 300<<10)
	}
	c.Run(3 * time.Second)
	if leader.host.Pressure() == nil {
		t.Fatal("the leader reports no pressure, though both its followers are nearly full")
	}
	c.write(leader, everywhere, 3)
	for _, n := range c.nodes {
		n.Disk.SetCapacity(0)
	}
	c.verify()
	if err := leader.host.Pressure(); err != nil {
		t.Fatal(err)
	}
}

func TestLeaderWithAStalledDiskHandsOver(t *testing.T) {
	c := newCluster(t, 1, 3)
	stalled := c.leaderOf(keeper)
	stalled.Disk.SetSyncDelay(time.Minute)
	c.write(c.others(stalled)[0], keeper, 3)
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[1]
	n.Disk.FailSyncs(errors.New("I/O error"))
	c.write(c.nodes[0], keeper, 3)
	if n.Failure() == nil {
		t.Fatal("it went on")
	}
}

func TestOneBadClockChangesNothing(t *testing.T) {
	for bad := range 3 {
		c := newCluster(t, 1, 3)
		check := func() {
			t.Helper()
			c.Run(5 * time.Second)
			for _, n := range c.live() {
				if now, ok := n.host.Clock(); !ok || now.Sub(c.Now()).Abs() > 20*time.Millisecond {
					t.Fatalf("%s has %v, %v at %v", n.Addr, now, ok, c.Now())
				}
			}
		}
		c.nodes[bad].SetClockSkew(time.Duration(bad%2*4-2) * time.Minute)
		check()
		c.nodes[bad].Kill()
		c.start(c.nodes[bad])
		check()
		c.nodes[(bad+1)%3].Kill()
		check()
	}
}

// Answers say that they cover all before the clock, so it must never run ahead.
func TestResentPacketsDoNotPutTheClockAhead(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.Run(5 * time.Second)
	c.SetLink(sim.Link{Delay: time.Millisecond, Reorder: 0.2, Hold: 400 * time.Millisecond})
	for range 600 {
		c.Run(100 * time.Millisecond)
		for _, n := range c.live() {
			if now, _ := n.host.Clock(); now.After(c.Now()) || c.Now().Sub(now) > 20*time.Millisecond {
				t.Fatalf("%s is off by %v", n.Addr, now.Sub(c.Now()))
			}
		}
	}
}

func TestStartRefusesWhatCannotWork(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.nodes[0].Kill()
	for want, cfg := range map[string]Config{
		"has no name":     {},
		"belongs to node": {Name: "other"},
	} {
		env, net := c.nodes[0].Boot()
		if _, err := Start(env, net, cfg, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		c.nodes[0].Kill()
	}
	c.nodes[0].SetDisk(sim.NewDisk())
	env, net := c.nodes[0].Boot()
	if _, err := Start(env, net, Config{Name: "node-0"}, nil); err == nil || !strings.Contains(err.Error(), "no peers") {
		t.Errorf("an empty disk without peers gave %v", err)
	}
}

func TestDamagedKeptEntryIsNeverReturned(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.others(c.leaderOf(keeper))[0]
	for range keptEntries {
		if err := c.await(func(done func(error)) { c.submit(n, keeper, 10_000, done) }); err != nil {
			t.Fatal(err)
		}
	}
	c.settle()
	id, at := n.host.loop.Store.ID, n.host.loop.Store.Group(keeper).Log.Location(10)
	if !n.Disk.Corrupt(fmt.Sprintf("%s/wal/%010d.wal", store.Dir(id), at.Segment), uint64(at.Offset)) {
		t.Fatal("the segment is not where it was expected")
	}
	if err := n.ledgers[keeper].checkKept(); !store.IsDamage(err) {
		t.Fatalf("reading it gave %v", err)
	}
	c.verify()
	if err := n.ledgers[keeper].checkKept(); err != nil || n.host.loop.Store.ID == id {
		t.Fatalf("the id was not replaced: %v", err)
	}
}

func TestTheHeirWinsTheElection(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, 3)
		p, _ := c.view().Group(keeper)
		heir, _ := c.view().Member(c.view().Heir(keeper, p.Leader))
		leader := c.leaderOf(keeper)
		leader.Kill()
		c.Run(1100 * time.Millisecond)
		if got := c.leaderOf(keeper); got.Addr != heir.Name {
			t.Errorf("seed %d: %s leads, and the heir is %s", seed, got.Addr, heir.Name)
		}
	}
}

// The roster takes a moment to learn of an election. A call made in that moment used to go
// to the dead leader, and fail after more than a second.
func TestCallFindsANewLeaderBeforeTheRosterDoes(t *testing.T) {
	afterAnElection(t, true, func(took time.Duration, err error) bool { return err == nil && took < 100*time.Millisecond })
}

// A caller that the dead leader owes no answer has no cause to avoid it, until its greeting is overdue.
func TestCallToADeadLeaderEndsWhenTheRosterLearns(t *testing.T) {
	warned := false
	afterAnElection(t, false, func(took time.Duration, err error) bool {
		warned = warned || err == nil
		return (err == nil || errors.Is(err, ErrUnknown)) && took < time.Second
	})
	if !warned {
		t.Error("at no point of the round did an overdue greeting send the call to the new leader")
	}
}

// afterAnElection makes a call in that moment. The caller greets the leader every 2 s, and an
// overdue greeting warns it too, so the leader dies at several points of that round.
func afterAnElection(t *testing.T, wasCalling bool, good func(took time.Duration, err error) bool) {
	for phase := time.Duration(0); phase < 2*time.Second; phase += 500 * time.Millisecond {
		c := newCluster(t, 1, 12)
		p, _ := c.view().Group(GroupID{Kind: kindKeeper, N: 7})
		leader, via := c.leaderOf(p.ID), c.nodes[11]
		if via.ledgers[p.ID] != nil {
			t.Fatal("the caller has a replica")
		}
		call := func(done func(error)) {
			via.host.Call(p.ID, Leader, 0, nil, 3*time.Second, func(_ []byte, err error) { done(err) })
		}
		c.Run(3*time.Second + phase)
		c.isolate(leader)
		c.Run(300 * time.Millisecond)
		if wasCalling {
			call(func(error) {})
		}
		c.Run(600 * time.Millisecond)
		if known, _ := via.host.Roster().Group(p.ID); known.Leader != p.Leader {
			t.Fatal("the roster knows already")
		}
		began := c.Elapsed()
		if err := c.await(call); !good(c.Elapsed()-began, err) {
			t.Errorf("%v into the round, the call ended after %v with %v", phase, c.Elapsed()-began, err)
		}
	}
}

func TestNobodyWaitsForAnHeirThatLacksAnEntry(t *testing.T) {
	c := newCluster(t, 1, 3)
	p, _ := c.view().Group(keeper)
	heir, _ := c.view().Member(c.view().Heir(keeper, p.Leader))
	leader := c.leaderOf(keeper)
	c.Partition([]string{leader.Addr}, []string{heir.Name})
	c.write(leader, keeper, 1)
	leader.Kill()
	c.Run(time.Second)
	if c.leaderOf(keeper).Addr == heir.Name {
		t.Fatal("the heir leads without the entry")
	}
}
