package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/clock"
	"github.com/leasemap/leasemap/internal/cluster/diskcheck"
	"github.com/leasemap/leasemap/internal/cluster/driver"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// Host runs a node's replicas. Its exported methods are safe from any goroutine;
// everything else runs on the loop's executor.
type Host struct {
	loop  *loop.Loop
	cfg   Config
	kinds []KindSpec

	peers   *calls.Peers
	router  *calls.Router
	member  *membership.Member
	check   *diskcheck.Check // Of the current store.
	driver  *driver.Driver
	clock   clock.Clock
	witness clock.Witness
	gauge   gauge

	heldOut       heldOut
	confirmations confirmations

	notes     sync.Map // Of []byte, by name.
	published atomic.Pointer[published]
}

// syncPace is the least time between two syncs of the log. Most of a sync's cost is
// fixed, so a little waiting saves much CPU.
const syncPace = 4 * time.Millisecond

// Start opens the node's store and returns. Joining and the check of the disk go on
// in the background, and no machine is made until they are done.
func Start(env platform.Env, net mesh.Network, cfg Config, kinds []KindSpec) (*Host, error) {
	cfg.PeerAddr = cmp.Or(cfg.PeerAddr, net.Addr())
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	if err := cfg.CheckStore(env.FS()); err != nil {
		return nil, err
	}
	h := &Host{loop: loop.New(env, cfg.Name), cfg: cfg, kinds: kinds}
	w := wiring{h}
	disk := driver.Config{DiskBudget: cfg.DiskBudget, SnapshotBytes: cfg.SnapshotBytes, SegmentBytes: cfg.SegmentBytes}
	h.peers = calls.New(h.loop, net, w)
	h.router = calls.NewRouter(h.peers, w)
	h.member = membership.New(h.loop, membership.Config{
		Me:    roster.Member{Name: cfg.Name, PeerAddr: cfg.PeerAddr, ClientAddr: cfg.ClientAddr, Zone: cfg.Zone, Build: cfg.Build},
		Peers: cfg.Peers, Unclaimed: cfg.Unclaimed, Kinds: kindInfos(kinds),
		WAL: wal.Options{SegmentBytes: cfg.SegmentBytes, MinFreeBytes: disk.ReserveBytes(), Pace: syncPace},
	}, w)
	if err := h.member.Open(); err != nil {
		return nil, err
	}
	h.loop.Start(h.flush)
	h.driver = driver.New(h.loop, h.peers, w, disk, h.driverKinds())
	h.publish()
	h.peers.Listen()
	h.loop.Executor.Do(h.tick)
	return h, nil
}

func (c *Config) complete() error {
	c.Build = c.build()
	c.RebuildAfter = cmp.Or(c.RebuildAfter, 5*time.Minute)
	c.SnapshotBytes = cmp.Or(c.SnapshotBytes, 128<<20)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 32<<20)
	if c.OnSlow == nil {
		c.OnSlow = func() {}
	}
	if c.Lag == nil {
		c.Lag = func() roster.Lag { return 0 }
	}
	if c.HungRead == nil {
		c.HungRead = func(time.Duration) time.Duration { return 0 }
	}
	if c.Unwritable == nil {
		c.Unwritable = func() string { return "" }
	}
	c.Peers = slices.Compact(slices.Sorted(slices.Values(c.Peers)))
	if c.Name == "" {
		return errors.New("the node has no name")
	}
	return nil
}

func kindInfos(kinds []KindSpec) []roster.KindInfo {
	var infos []roster.KindInfo
	for _, k := range kinds {
		infos = append(infos, roster.KindInfo{Kind: k.Kind, Name: k.Name, Everywhere: k.Everywhere, PerNode: k.PerNode, Count: k.Count})
	}
	return infos
}

// driverKinds returns the roster's kind, and the application's.
func (h *Host) driverKinds() []driver.Kind {
	kinds := []driver.Kind{{Kind: roster.Group.Kind, New: func(*driver.Group) Machine { return h.member.NewRosterMachine(h.Roster()) }}}
	for _, spec := range h.kinds {
		if slices.ContainsFunc(kinds, func(k driver.Kind) bool { return k.Kind == spec.Kind }) {
			panic(fmt.Sprintf("BUG: kind %d is taken", spec.Kind))
		}
		kinds = append(kinds, driver.Kind{Kind: spec.Kind, CheckFile: spec.CheckFile, Forgets: spec.Forgets, New: func(g *driver.Group) Machine {
			return spec.New(&Group{g, h})
		}})
	}
	return kinds
}

func (h *Host) flush() {
	h.driver.Advance()
	h.peers.Flush()
}

func (h *Host) tick() {
	l := h.loop
	l.Executor.After(loop.TickEvery, h.tick)
	l.Now++
	h.peers.Expire()
	h.member.Tick()
	h.check.Tick()
	h.tickRound()
	if l.Stage == loop.Running {
		h.checkHealth()
		h.reportTrouble()
		h.driver.Tick()
		h.tendRoster()
		h.retireIfDamaged()
		h.saveSkew()
	}
	if l.Stage != loop.Retiring && l.Stage != loop.Removed {
		h.sampleClocks()
		h.peers.CheckLinks()
		h.member.CallAbsentees(l.Stage == loop.Running && h.router.Leader(roster.Group) != 0)
	}
	if l.Every(loop.Second/2) || l.Stage != loop.Running {
		h.publish()
	}
	l.FlushSoon()
}

// tendRoster does what falls to the roster's leader.
func (h *Host) tendRoster() {
	silences := h.driver.Silences(roster.Group)
	if silences == nil {
		return
	}
	now, known := h.Clock()
	if !known {
		now = time.Time{}
	}
	h.member.NoteSilences(silences, now, h.cfg.RebuildAfter)
	for _, spec := range h.kinds {
		if h.loop.Every(loop.Second / 4) {
			h.member.AddKind(roster.Growth{Kind: spec.Kind, Count: spec.Count, Name: spec.Name})
		}
		if spec.CountFor != nil && h.loop.Every(loop.Second) {
			h.member.AddGroups(spec.Kind, spec.CountFor)
		}
	}
}

// handoverMax bounds how long Stop waits for others to take over this node's groups.
const handoverMax = 2 * time.Second

// Stop hands over leadership, closes the machines and the log, and then calls done.
// The network is the caller's to close.
func (h *Host) Stop(done func()) {
	h.loop.Post(func() {
		h.loop.Stopping = true
		h.stopWhenIdle(h.loop.Env.Uptime()+handoverMax, done)
	})
}

func (h *Host) stopWhenIdle(deadline time.Duration, done func()) {
	l := h.loop
	if !h.driver.Leave() || l.Env.Uptime() >= deadline {
		h.driver.CloseAll()
	}
	l.FlushSoon()
	if h.driver.Closing() {
		l.Executor.After(loop.TickEvery/10, func() { h.stopWhenIdle(deadline, done) })
		return
	}
	h.flush()
	l.Executor.Close()
	h.peers.Close()
	h.driver.Stop(func() {
		l.Files.Do(func() {
			l.Files.Close()
			if l.Store != nil {
				l.Store.WAL.Close()
			}
			done()
		})
	})
}
