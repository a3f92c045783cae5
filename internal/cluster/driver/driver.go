// Package driver runs a node's Raft groups on go.etcd.io/raft: it saves and sends what each
// asks for, feeds their state machines, moves their copies and leads as the roster says, and
// catches other replicas up. All but Group's methods belong to the loop's executor.
package driver

import (
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// transferRate caps the bytes a second that a node sends to catch others up. It is
// twice what a node takes in at full load, so that a replica gains on the log.
const transferRate = 128 << 20

// A Node is what a Driver needs of the rest of its node.
type Node interface {
	// Publish follows a change that other goroutines should see at once.
	Publish()
	// Retire gives up this node's store.
	Retire(reason error)
	// Command submits a change of the roster. Done runs on the loop's executor.
	Command(c roster.Command, done func(error))
	// Floor returns the least log that this node may vote for in a group, until ForgetFloor.
	Floor(roster.GroupID) store.Position
	ForgetFloor(roster.GroupID)
	// Trails reports whether this node has fallen far behind with a group that is everywhere, while most have not.
	Trails() bool
	// Unwritable reports whether this node can't create files.
	Unwritable() bool
}

// A Kind says how to run a family of groups.
type Kind struct {
	Kind      roster.Kind
	New       func(*Group) Machine
	CheckFile func(fsys platform.FS, dir, name string) error
	Forgets   func(entry []byte) bool
}

// Config bounds the disk that the groups use.
type Config struct {
	DiskBudget, SnapshotBytes, SegmentBytes int64
}

// A Driver has all of a node's replicas.
type Driver struct {
	*loop.Loop
	peers  *calls.Peers
	node   Node
	cfg    Config
	kinds  []Kind
	memory platform.Memory // As it was at the start.

	snapshotExecutor platform.Executor // Writes snapshots, and scrubs.
	replicas         []*replica        // In order of ID.
	closing          map[roster.GroupID]bool
	disk             diskState
	throttle         throttle
	pieces           pieceQueue
	pulse            pulse
	scrubber         scrubber
}

// New returns a driver with no replica open.
func New(l *loop.Loop, peers *calls.Peers, node Node, cfg Config, kinds []Kind) *Driver {
	return &Driver{
		Loop: l, peers: peers, node: node, cfg: cfg, kinds: kinds, memory: l.Env.Memory(),
		snapshotExecutor: l.Env.NewExecutor("snapshots"), closing: map[roster.GroupID]bool{},
	}
}

func (d *Driver) replica(id roster.GroupID) *replica {
	for _, r := range d.replicas {
		if r.ID == id {
			return r
		}
	}
	return nil
}

// Tick is for a node that is running.
func (d *Driver) Tick() {
	d.pulse.beatAt = d.Env.Uptime()
	d.throttle.refill(transferRate)
	for _, r := range d.replicas {
		r.tick()
	}
	if d.Every(loop.Second/2) || d.disk.total == 0 {
		d.manageDisk()
	}
	d.scrub()
	if d.Every(loop.Second) {
		d.Place()
	}
}

// Advance carries out all that Raft has ready.
func (d *Driver) Advance() {
	d.beatIfTickIsLate()
	for _, r := range d.replicas {
		r.advance()
	}
}

// Receive passes on a peer's message. It is false if the group has no replica here.
func (d *Driver) Receive(from *calls.Peer, m calls.Message) bool {
	r := d.replica(m.Group)
	switch {
	case r == nil:
		return false
	case m.Raft == nil:
		r.hearComplaint(from.Store, m.Note)
	default:
		r.borrow(m)
		r.receive(from, m.Raft, m.Note)
	}
	return true
}

// Serve answers a request for a group. Respond runs on the loop's executor.
func (d *Driver) Serve(from *calls.Peer, req calls.Request, respond func([]byte, error)) {
	later := func(body []byte, err error) { d.Post(func() { respond(body, err) }) }
	switch r := d.replica(req.Group); {
	case r == nil:
		respond(nil, calls.ErrUnavailable)
	case req.Service == calls.Fetch && from != nil:
		r.serveFetch(from, req.Body, later)
	case req.Service == calls.Submit:
		r.propose(proposal{data: req.Body, done: later})
	case req.Service == calls.CallLeader && r.lead == nil:
		respond(nil, calls.ErrNotLeader)
	case req.Service == calls.CallLeader || (req.Service == calls.CallAny && r.current):
		r.group.executor.Do(func() { r.group.serve(req, later) })
	default:
		respond(nil, calls.ErrUnavailable)
	}
}

// Leave gets the replicas ready for the node to stop, and reports whether they need longer.
func (d *Driver) Leave() (busy bool) {
	for _, r := range d.replicas {
		busy = r.leave() || busy
	}
	return busy
}

// Closing reports whether a replica is open, or its machine has yet to close.
func (d *Driver) Closing() bool { return len(d.replicas) > 0 || len(d.closing) > 0 }

// Stop calls done, on any executor, once no snapshot is being written. All replicas must have closed.
func (d *Driver) Stop(done func()) {
	d.snapshotExecutor.Do(func() {
		d.snapshotExecutor.Close()
		done()
	})
}
