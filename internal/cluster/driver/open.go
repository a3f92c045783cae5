package driver

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// Place opens and drops replicas as the view says.
func (d *Driver) Place() {
	if d.Stage != loop.Running || d.Stopping {
		return
	}
	d.node.Publish() // A new machine may look at the roster.
	me, _ := d.View.Holder(d.Store.ID)
	for _, p := range d.View.Groups {
		r := d.replica(p.ID)
		switch wanted := p.Holds(me) || d.View.Kind(p.ID.Kind).Everywhere; {
		case d.closing[p.ID]:
		case r == nil && (wanted || d.Involved(p)):
			d.openReplica(p)
			if d.View.Kind(p.ID.Kind).Everywhere {
				d.node.Publish() // A status without it would have nothing to catch up with.
			}
		case r != nil && !wanted && d.View.Settled(p) && r.conf.Index <= p.ConfIndex:
			d.dropReplica(r)
		case r != nil:
			r.setLeftOut(!wanted)
		}
	}
}

func (r *replica) setLeftOut(out bool) {
	if out == r.leftOut {
		return
	}
	// A copy that is wanted again must first catch up.
	r.leftOut, r.current, r.goal = out, false, 0
	if r.lead != nil && r.lead.settled {
		r.goal = r.applied
		r.noteCurrent()
	}
	r.driver.node.Publish()
}

// serving reports whether a copy counts as this node's, in its status and for its requests.
func (r *replica) serving() bool { return !r.leftOut || r.lead != nil }

func (d *Driver) openReplica(p roster.Placement) {
	i := slices.IndexFunc(d.kinds, func(k Kind) bool { return k.Kind == p.ID.Kind })
	if i < 0 {
		d.Env.Fail(fmt.Errorf("the cluster has a group, %s, that this release can't run", d.View.Name(p.ID)))
		return
	}
	r := &replica{stored: d.Store.Group(p.ID), wal: d.Store.WAL, driver: d, everywhere: d.View.Kind(p.ID.Kind).Everywhere, openedAt: d.Now, dirty: true}
	r.conf, r.applied = store.Conf{Voters: p.Founders}, r.Snapshot.Base.Index
	if r.Snapshot.File != "" {
		if len(r.Snapshot.Conf.Voters) == 0 { // A restore wrote it, before the founders had met.
			r.Snapshot.Conf = r.conf
		}
		r.conf = r.Snapshot.Conf
	}
	r.snapshots = snapshots{durable: r.Snapshot, takenAt: d.Now}
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(d.Store.ID), Storage: raftStorage{r.Log, r}, Applied: r.applied, Logger: raftLogger{},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: messageBytes, MaxInflightBytes: inflightBytes, MaxInflightMsgs: inflightMessages,
		MaxCommittedSizePerReady: applyingBytes,
	})
	if err != nil {
		panic(fmt.Sprintf("BUG: %v", err))
	}
	r.group, r.kind = newGroup(r, d.kinds[i].New), d.kinds[i]
	r.group.startFrom(r.Snapshot)
	at, _ := slices.BinarySearchFunc(d.replicas, p.ID, func(r *replica, id roster.GroupID) int { return r.ID.Compare(id) })
	d.replicas = slices.Insert(slices.Clone(d.replicas), at, r)
	r.campaignIfPreferred()
}

// closeReplica stops a replica at once. Its machine closes later, and then closed
// runs on the loop's executor; until that calls its argument, the group is not reopened.
func (d *Driver) closeReplica(r *replica, closed func(finish func())) {
	r.closed, d.closing[r.ID] = true, true
	d.replicas = slices.DeleteFunc(slices.Clone(d.replicas), func(other *replica) bool { return other == r })
	r.stepDown()
	r.abandonPending()
	d.node.Publish()
	r.group.close(func() {
		closed(func() {
			delete(d.closing, r.ID)
			d.Place()
		})
	})
}

// CloseAll stops every replica.
func (d *Driver) CloseAll() {
	for _, r := range d.replicas {
		d.closeReplica(r, func(finish func()) { finish() })
	}
}

// dropReplica deletes a copy that has moved to another node.
func (d *Driver) dropReplica(r *replica) {
	d.Log.Info("dropping a copy that has moved", "group", d.View.Name(r.ID))
	files := []string{r.group.dir}
	for _, name := range r.snapshotFiles() {
		files = append(files, r.snapshotPath(name))
	}
	if floor := d.node.Floor(r.ID); r.Dropped.Less(floor) {
		r.Dropped = floor
	}
	d.node.ForgetFloor(r.ID)
	d.closeReplica(r, func(finish func()) {
		records, values := r.Drop()
		r.wal.Append(records, values, func(wal.Mark, []wal.Location) {
			for _, name := range files {
				d.RemoveFile(name)
			}
			d.Files.Do(func() { d.Post(finish) })
		})
	})
}

// raftStorage is what Raft may read.
type raftStorage struct {
	*store.Log
	replica *replica
}

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := s.replica.Hard
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit}, confState(s.replica.conf), nil
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) { return s.replica.offer() }

// raftLogger silences Raft, whose changes of role are logged by noteRole, but keeps its panics.
type raftLogger struct{}

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}
func (raftLogger) Error(...any)            {}
func (raftLogger) Errorf(string, ...any)   {}

func (l raftLogger) Fatal(v ...any)                 { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any) { l.Panicf(format, v...) }
func (l raftLogger) Panicf(format string, v ...any) { l.Panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                   { panic("BUG: raft: " + fmt.Sprint(v...)) }
