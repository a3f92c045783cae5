package control

import (
	"bytes"
	"io"
	"net/netip"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/replica"
)

var (
	_ replica.Machine = (*Machine)(nil)
	_ Group           = (*replica.Group)(nil)
)

// A soloGroup commits at once, and repairs files from a copy of its disk.
type soloGroup struct {
	t        *testing.T
	world    *sim.World
	node     *sim.Node
	env      platform.Env
	executor platform.Executor
	machine  *Machine
	index    uint64
	peer     *sim.Disk
	version  compat.Version
}

func newSoloGroup(t *testing.T) *soloGroup {
	g := &soloGroup{t: t, world: sim.NewWorld(1), version: compat.Newest}
	g.node = g.world.Node("a")
	g.env, _ = g.node.Boot()
	g.executor = g.env.NewExecutor("control")
	g.machine = New(g, Config{
		Version: func() compat.Version { return g.version },
		Env:     g.env, Settings: Settings{CloseDelay: time.Second},
		Clock: func() (time.Time, bool) { return g.env.Now(), true }, Logs: func() int { return 1 }, Shards: func() int { return 1 }, FoundingShards: 1,
	})
	g.executor.Do(func() { g.machine.Lead(true) })
	return g
}

func (g *soloGroup) Executor() platform.Executor { return g.executor }
func (g *soloGroup) Dir() string                 { return "control" }

func (g *soloGroup) Propose(data []byte, done func([]byte, error)) { done(g.commit(data), nil) }

func (g *soloGroup) commit(data []byte) []byte {
	g.index++
	return g.machine.Apply(g.index, data)
}

func (g *soloGroup) Repair(file string, done func(error)) {
	f, err := g.peer.Open(path.Join(g.Dir(), file))
	if err == nil {
		err = platform.WriteAtomic(g.node.Disk, path.Join(g.Dir(), file), func(w io.Writer) error {
			size, _ := f.Size()
			_, err := io.Copy(w, io.NewSectionReader(f, 0, size))
			return err
		})
	}
	done(err)
}

func (g *soloGroup) Discard(files ...string) {
	for _, file := range files {
		if err := g.node.Disk.Remove(path.Join(g.Dir(), file)); err != nil {
			g.t.Error(err)
		}
	}
}

// live gives the address a new tenant each minute, with a flow log that keeps up.
func (g *soloGroup) live(minutes int) {
	for range minutes {
		for range 3 {
			g.world.Run(20 * time.Second)
			g.machine.Serve(MethodReport, reportOf(g.machine.View()), func([]byte, error) {})
		}
		now := g.env.Now()
		events := acquired(0, now.Format("cart-1504"))
		events[0].Time = now
		data, _ := g.machine.EncodeLeases(&api.LeaseRequest{Source: "a", CompleteBefore: now, Events: events}, hop.At(now))
		g.commit(data)
	}
}

// reportOf returns the report of a sole flow log that has done all that v allows.
func reportOf(v *View) []byte {
	r := idleLog(0)
	r.Seen, r.OldestPosition, r.Settled, r.Closed, r.Furthest = v.Position, v.Position, v.FixedBefore, v.CloseBefore, v.Clock
	return EncodeReport(r, Load{})
}

func (g *soloGroup) firstTenant() (string, error) {
	h, err := g.machine.Leases().Holder(address.From(address.Shared, netip.MustParseAddr("10.0.0.7")), hop.At(sim.Start.Add(90*time.Second)))
	return h.Workload, err
}

func TestLeaderTicksItsSettingsInAndSlowsDownWhenIdle(t *testing.T) {
	g := newSoloGroup(t)
	ticksIn := func(d time.Duration) uint64 {
		before := g.index
		g.world.Run(d)
		return g.index - before
	}
	if busy, _, idle := ticksIn(8*time.Second), ticksIn(time.Minute), ticksIn(8*time.Second); busy < 30 || idle > 9 {
		t.Errorf("%d ticks while busy and %d while idle", busy, idle)
	}
	if v := g.machine.View(); v.Settings.CloseDelay != time.Second || v.Settings.Slack != 100*time.Second || v.PausedFor != 0 {
		t.Errorf("the view is %+v", v)
	}
	if g.machine.Lead(false); ticksIn(time.Minute) > 0 {
		t.Error("a follower ticks")
	}
}

func TestArchiveRidesOutAFullDiskAndIsMerged(t *testing.T) {
	g := newSoloGroup(t)
	g.node.Disk.SetCapacity(1)
	g.live(20)
	if got, err := g.firstTenant(); got != "cart-0001" || len(g.machine.Snapshot().Files) > 0 {
		t.Fatalf("with a full disk: %q, %v", got, err)
	}
	g.node.Disk.SetCapacity(0)
	g.live(30)
	files := g.machine.Snapshot().Files
	if got, err := g.firstTenant(); got != "cart-0001" || !strings.HasSuffix(files[0], "12") || len(g.node.Disk.Files()) != len(files) {
		t.Errorf("got %q, %v; the snapshot lists %v of %v", got, err, files, g.node.Disk.Files())
	}
}

func TestDamagedArchiveIsRepairedAfterARestoreWithoutBeingAskedFor(t *testing.T) {
	g := newSoloGroup(t)
	g.live(20)
	g.peer = g.node.Disk.Clone()
	files := g.node.Disk.Files()
	g.node.Disk.Corrupt(files[0], 3)
	g.Discard(path.Base(files[1]))
	var snapshot bytes.Buffer
	if err := g.machine.Snapshot().Write(&snapshot); err != nil || g.machine.Restore(&snapshot) != nil {
		t.Fatal("the snapshot did not come back: ", err)
	}
	g.world.Run(time.Minute)
	if got, err := g.firstTenant(); got != "cart-0001" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestEntryOfALaterReleaseStopsTheNode(t *testing.T) {
	g := newSoloGroup(t)
	g.executor.Do(func() { g.commit([]byte{2, 0xa0}) })
	g.world.Run(time.Second)
	if err := g.node.Failure(); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("got %v", err)
	}
}

func TestTheRulesFollowTheClustersVersion(t *testing.T) {
	g := newSoloGroup(t)
	for _, g.version = range []compat.Version{compat.First, compat.Second} {
		g.live(1)
		g.commit(EncodeBarrier())
		if got := g.machine.View().Rules; got != g.version {
			t.Errorf("a cluster of version %d goes by the rules of %d", g.version, got)
		}
	}
}
