package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// placeReplicas opens and drops replicas as the view says.
func (h *Host) placeReplicas() {
	if h.stage != running || h.stopping {
		return
	}
	h.publish() // A new machine may look at the roster.
	me, _ := h.view.Holder(h.store.id)
	for _, p := range h.view.Groups {
		r := h.replica(p.ID)
		switch wanted := p.Holds(me) || h.view.Kind(p.ID.Kind).Everywhere; {
		case h.closing[p.ID]:
		case r == nil && (wanted || h.involved(p, me)):
			h.openReplica(p)
		case r != nil && !wanted && h.view.Settled(p) && r.conf.Index <= p.ConfIndex:
			h.dropReplica(r)
		}
	}
}

func (h *Host) openReplica(p roster.Placement) {
	i := slices.IndexFunc(h.kinds, func(k KindSpec) bool { return k.Kind == p.ID.Kind })
	if i < 0 {
		h.env.Fail(fmt.Errorf("the cluster has a group, %s, that this release can't run", h.view.Name(p.ID)))
		return
	}
	r := &replica{groupStore: h.store.group(p.ID), host: h, everywhere: h.view.Kind(p.ID.Kind).Everywhere, openedAt: h.now, dirty: true}
	r.conf, r.applied = conf{Voters: p.Founders}, r.snapshot.Base.Index
	r.snapshots = snapshots{durable: r.snapshot, takenAt: h.now}
	if r.snapshot.File != "" {
		r.conf = r.snapshot.Conf
	}
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(h.store.id), Storage: raftStorage{r.log, r}, Applied: r.applied, Logger: raftLogger{},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: messageBytes, MaxInflightBytes: inflightBytes, MaxInflightMsgs: inflightMessages,
		MaxCommittedSizePerReady: applyingBytes,
	})
	if err != nil {
		panic(fmt.Sprintf("BUG: %v", err))
	}
	r.group, r.checkFile = newGroup(r, h.kinds[i].New), h.kinds[i].CheckFile
	r.group.startFrom(r.snapshot)
	at, _ := slices.BinarySearchFunc(h.replicas, p.ID, func(r *replica, id GroupID) int { return r.id.Compare(id) })
	h.replicas = slices.Insert(slices.Clone(h.replicas), at, r)
	r.campaignIfPreferred()
}

// closeReplica stops a replica at once. Its machine closes later, and then closed
// runs on the host's lane; until that calls its argument, the group is not reopened.
func (h *Host) closeReplica(r *replica, closed func(finish func())) {
	r.closed, h.closing[r.id] = true, true
	h.replicas = slices.DeleteFunc(slices.Clone(h.replicas), func(other *replica) bool { return other == r })
	r.stepDown()
	r.abandonPending()
	h.publish()
	r.group.close(func() {
		closed(func() {
			delete(h.closing, r.id)
			h.placeReplicas()
		})
	})
}

func (h *Host) closeReplicas() {
	for _, r := range h.replicas {
		h.closeReplica(r, func(finish func()) { finish() })
	}
}

// dropReplica deletes a copy that has moved to another node.
func (h *Host) dropReplica(r *replica) {
	h.log.Info("dropping a copy that has moved", "group", h.view.Name(r.id))
	store, files := h.store, []string{r.group.dir}
	for _, name := range r.snapshotFiles() {
		files = append(files, r.snapshotPath(name))
	}
	if floor := h.check.floors[r.id]; r.dropped.less(floor) {
		r.dropped = floor
	}
	delete(h.check.floors, r.id)
	h.closeReplica(r, func(finish func()) {
		records, values := r.drop()
		store.wal.Append(records, values, func(wal.Mark, []wal.Location) {
			for _, name := range files {
				h.removeFile(name)
			}
			h.fileLane.Do(func() { h.post(finish) })
		})
	})
}

// raftStorage is what Raft may read.
type raftStorage struct {
	*entryLog
	replica *replica
}

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := s.replica.hard
	return &pb.HardState{Term: &hard.term, Vote: &hard.vote, Commit: &hard.commit}, s.replica.conf.state(), nil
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
