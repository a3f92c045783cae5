package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/detour"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A tick counts the host's timer. Unlike the clock it stands still while the process
// is paused or starved, so a node that wakes doesn't blame its peers for the silence.
type tick int64

const (
	tickEvery      = 100 * time.Millisecond
	second    tick = tick(time.Second / tickEvery)
)

// A stage is how far a node has come towards serving.
type stage uint8

const (
	joining  stage = iota // The store is not a member's yet.
	checking              // Peers are being asked whether the disk is current.
	passing               // It is, and the outcome is being saved.
	running
	retiring // The store is being given up for a new one.
	removed
)

// Host runs a node's replicas. Its exported methods are safe from any goroutine;
// everything else runs on its lane, which never waits for a machine or for bulk I/O.
type Host struct {
	env   platform.Env
	net   *detour.Network
	cfg   Config
	kinds []KindSpec
	log   *slog.Logger

	lane         platform.Lane
	snapshotLane platform.Lane // Writes snapshots.
	fileLane     platform.Lane // Reads and writes what is sent to catch a replica up.

	published atomic.Pointer[published]
	clockBase atomic.Int64 // The cluster's clock less Env.Uptime; 0 while unknown.

	now        tick
	stage      stage
	stopping   bool
	identity   identity
	store      *store // Nil only while retiring.
	fresh      bool   // The store was formatted by this process, so it can't be old.
	retiredFor error
	sweptFor   roster.StoreID
	join       joinState
	check      diskCheck
	fencing    fencing
	gauge      gauge
	disk       diskState
	warned     map[string]tick

	view     *roster.View // The newest that is known to be committed.
	viewAt   tick
	self     NodeID
	replicas []*replica // In order of ID.
	closing  map[GroupID]bool

	peers    map[roster.StoreID]*peer
	outboxes []*outbox
	filling  map[connection]*outbox // The last of each connection's outboxes.
	flushing bool                   // A flush is posted.
	calls    calls
	hints    map[GroupID]NodeID // Leaders of groups held elsewhere, where the view is behind.
	throttle throttle
}

// Start opens the node's store and returns. Joining and the check of the disk go on
// in the background, and no machine is made until they are done.
func Start(env platform.Env, net mesh.Network, cfg Config, kinds []KindSpec) (*Host, error) {
	cfg.PeerAddr = cmp.Or(cfg.PeerAddr, net.Addr())
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	h := &Host{
		env: env, net: detour.New(net), cfg: cfg, log: env.Log(), now: 1,
		closing: map[GroupID]bool{}, peers: map[roster.StoreID]*peer{}, hints: map[GroupID]NodeID{}, warned: map[string]tick{},
		filling: map[connection]*outbox{}, calls: calls{next: env.Random() >> 16, open: map[uint64]*call{}},
	}
	for i, kind := range kinds {
		if kind.Kind == roster.Group.Kind || slices.ContainsFunc(kinds[:i], func(k KindSpec) bool { return k.Kind == kind.Kind }) {
			panic(fmt.Sprintf("BUG: kind %d is taken", kind.Kind))
		}
	}
	h.kinds = append([]KindSpec{{Kind: roster.Group.Kind, New: h.newRosterMachine}}, kinds...)
	if err := h.openDisk(); err != nil {
		return nil, err
	}
	h.lane, h.snapshotLane, h.fileLane = env.NewLane("host"), env.NewLane("snapshots"), env.NewLane("files")
	h.publish()
	h.net.Receive(h.receive)
	h.lane.Do(h.tick)
	return h, nil
}

const (
	// transferRate caps the bytes a second that a node sends to catch others up. It is
	// twice what a node takes in at full load, so that a replica gains on the log.
	transferRate = 128 << 20
	// syncPace is the least time between two syncs of the log. Most of a sync's cost is
	// fixed, so a little waiting saves much CPU.
	syncPace = 4 * time.Millisecond
)

func (c *Config) complete() error {
	c.RebuildAfter = cmp.Or(c.RebuildAfter, 5*time.Minute)
	c.SnapshotBytes = cmp.Or(c.SnapshotBytes, 128<<20)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 32<<20)
	if c.OnSlow == nil {
		c.OnSlow = func() {}
	}
	c.Peers = slices.Compact(slices.Sorted(slices.Values(c.Peers)))
	switch {
	case c.Name == "":
		return errors.New("the node has no name")
	case c.Create && len(c.Peers) < roster.Copies:
		return fmt.Errorf("a cluster needs at least %d nodes to keep its copies, and %d were named", roster.Copies, len(c.Peers))
	}
	return nil
}

// post runs f on the host's lane, and afterwards sends and saves what it caused.
// Events that are already queued run first, so they share frames and syncs.
func (h *Host) post(f func()) {
	h.lane.Do(func() {
		f()
		h.flushSoon()
	})
}

func (h *Host) flushSoon() {
	if !h.flushing {
		h.flushing = true
		h.lane.Do(h.flush)
	}
}

func (h *Host) flush() {
	h.flushing = false
	for _, r := range h.replicas {
		r.advance()
	}
	h.sendOutboxes()
}

func (h *Host) every(n tick) bool { return h.now%n == 0 }

func (h *Host) tick() {
	h.lane.After(tickEvery, h.tick)
	h.now++
	h.expireCalls()
	switch h.stage {
	case retiring:
		h.finishRetiring()
	case joining:
		h.tryJoining()
	case checking:
		h.checkDisk()
	case running:
		h.tickRunning()
	}
	if h.stage != retiring && h.stage != removed {
		h.sampleClocks()
		h.checkLinks()
	}
	if h.every(second/2) || h.stage != running {
		h.publish()
	}
	h.flushSoon()
}

func (h *Host) tickRunning() {
	h.throttle.refill(transferRate)
	h.checkHealth()
	h.reportTrouble()
	h.tendFence()
	for _, r := range h.replicas {
		r.tick()
	}
	if h.every(second/2) || h.disk.total == 0 {
		h.refreshFloors()
		h.manageDisk()
	}
	if h.every(second) {
		h.placeReplicas()
		h.updateAddresses()
		h.removeRetiredStores()
	}
}

// warn logs a recurring trouble at most once in ten seconds.
func (h *Host) warn(what string, err error) {
	if at, ok := h.warned[what]; !ok || h.now-at >= 10*second {
		h.warned[what] = h.now
		h.log.Warn(what, "error", err)
	}
}

func (h *Host) replica(id GroupID) *replica {
	for _, r := range h.replicas {
		if r.id == id {
			return r
		}
	}
	return nil
}

// learn takes in a committed view from the roster's log or from a peer.
func (h *Host) learn(v *roster.View) {
	if h.view != nil && (v.Cluster != h.view.Cluster || v.Index <= h.view.Index) {
		return
	}
	h.setView(v)
	if h.stage == joining {
		h.tryJoining()
		return
	}
	if h.stage == retiring || h.stage == removed || h.leaveIfRetired() {
		return
	}
	if h.stage == running {
		h.store.wal.Append(nil, []wal.Value{viewValue(v)}, nil)
		h.placeReplicas()
	}
}

func (h *Host) setView(v *roster.View) {
	for _, m := range v.Members {
		// A peer's own frames say where it is sooner than the roster does.
		if p := h.peer(m.Store); m.State != roster.Removed && p.heardAt == 0 {
			p.addr = m.PeerAddr
		}
	}
	h.view, h.viewAt = v, h.now
	clear(h.hints)
}

// leaveIfRetired stops using a store that the roster no longer has. The directory of a
// member that was removed stays out for good, whichever store it holds.
func (h *Host) leaveIfRetired() bool {
	me, _ := h.view.Member(h.identity.Member)
	switch {
	case me.State == roster.Removed:
		h.log.Warn("this node has been removed from the cluster; only with an empty data directory can it join again")
		h.stage = removed
		h.closeReplicas()
	case h.view.Retired(h.store.id):
		h.retire(errors.New("the cluster has replaced it"))
	default:
		return false
	}
	return true
}

// handoverMax bounds how long Stop waits for others to take over this node's groups.
const handoverMax = 2 * time.Second

// Stop hands over leadership, closes the machines and the log, and then calls done.
// The network is the caller's to close.
func (h *Host) Stop(done func()) {
	h.post(func() {
		h.stopping = true
		h.stopWhenIdle(h.env.Uptime()+handoverMax, done)
	})
}

func (h *Host) stopWhenIdle(deadline time.Duration, done func()) {
	busy := false
	for _, r := range h.replicas {
		busy = r.leave() || busy
	}
	if !busy || h.env.Uptime() >= deadline {
		h.closeReplicas()
	}
	h.flushSoon()
	if len(h.replicas) > 0 || len(h.closing) > 0 {
		h.lane.After(tickEvery/10, func() { h.stopWhenIdle(deadline, done) })
		return
	}
	h.flush()
	h.lane.Close()
	h.failCalls()
	h.snapshotLane.Do(func() {
		h.snapshotLane.Close()
		h.fileLane.Do(func() {
			h.fileLane.Close()
			if h.store != nil {
				h.store.wal.Close()
			}
			done()
		})
	})
}
