package driver

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

const (
	// A follower stands for election after 0.8 s without a leader at the soonest,
	// which is four missed heartbeats. Heartbeats wait for no disk and no machine.
	heartbeatTicks = 2
	electionTicks  = 8

	messageBytes = 1 << 20
	// inflightBytes carries 400 MB/s over a round trip, with its sync, of 20 ms.
	inflightBytes    = 8 << 20
	inflightMessages = 128
	// applyingBytes bounds what waits on a machine's executor. The rest waits on disk.
	applyingBytes = 16 << 20

	// A leader caches about 0.7 s of a full flow log, for followers that fall behind
	// and for ReadEntry. A follower caches only what waits to be applied.
	leaderCacheBytes   = 16 << 20
	followerCacheBytes = 8 << 20
	idleCacheBytes     = 64 << 10
)

// stored is what the disk holds of a replica.
type stored = store.Group

// A replica drives one group's Raft on the loop's executor. Its machine is in group.
type replica struct {
	*stored
	driver     *Driver
	wal        *wal.Log
	group      *Group
	kind       Kind
	raft       *raft.RawNode
	everywhere bool
	openedAt   loop.Tick
	closed     bool
	dirty      bool // Raft may have something ready.
	// leftOut is set while the copy is kept only for its vote. It gets no entries, so it is not read.
	leftOut bool

	conf     store.Conf
	state    raft.StateType
	leader   roster.StoreID
	lead     *leadership // Nil unless this replica leads.
	ledTerm  uint64      // The last term in which it did.
	election election
	applied  uint64
	// current is set once applied has reached goal, a leader's commit index.
	current bool
	goal    uint64
	goalAt  loop.Tick
	// stalled is set while the present leader has had entries to commit for stalledAfter, and has committed none.
	stalled bool

	unsavedConfs int    // Changes that are applied, but whose commit is not yet durable.
	announced    uint64 // What it last told the leader that it had applied.
	writing      int    // Appends that are not yet durable.

	lent      []lentFrame
	proposals proposals
	snapshots snapshots
	damage    damage
	lack      lack
}

// post runs f on the loop's executor, unless the replica is closed by then.
func (r *replica) post(f func()) {
	r.driver.Post(func() {
		if !r.closed {
			r.dirty = true
			f()
		}
	})
}

func (r *replica) step(m *pb.Message) {
	r.dirty = true
	_ = r.raft.Step(m) // It refuses only messages from stores that have left the group.
}

func (r *replica) tick() {
	r.dirty = true
	r.raft.Tick()
	r.tickProposals()
	r.mend()
	switch {
	case r.lead != nil:
		r.tickLeader()
	case r.driver.Now-r.openedAt < electionTicks && r.driver.Every(heartbeatTicks):
		r.campaignIfPreferred()
	default:
		r.complain()
		r.standIfDue()
	}
}

// advance carries out all that Raft has ready.
func (r *replica) advance() {
	for r.dirty && !r.closed {
		r.dirty = false
		proposed := r.proposeQueued()
		if !r.raft.HasReady() {
			return
		}
		rd := r.raft.Ready()
		r.awaitOutcomes(proposed, rd.Entries)
		term, vote := r.Hard.Term, r.Hard.Vote
		if !raft.IsEmptyHardState(rd.HardState) {
			r.Hard = store.HardState{Term: rd.GetTerm(), Vote: rd.GetVote(), Commit: rd.GetCommit()}
		}
		if rd.SoftState != nil || term != r.Hard.Term {
			r.noteRole()
		}
		r.dispatch(rd.Messages, term != r.Hard.Term || vote != r.Hard.Vote)
	}
}

func (r *replica) dispatch(messages []*pb.Message, voted bool) {
	var campaign []*pb.Message
	for _, m := range messages {
		switch m.GetType() {
		case pb.MsgVote:
			// A term that a crash could erase must not collect votes.
			campaign = append(campaign, m)
		case pb.MsgStorageAppend:
			r.persist(m, voted, slices.Concat(campaign, m.Responses))
		case pb.MsgStorageApply:
			r.apply(m)
		default:
			r.send(m)
		}
	}
}

// persist saves what Raft asks, and delivers the responses once it is durable. A
// change of the commit index alone is not worth a sync.
func (r *replica) persist(m *pb.Message, voted bool, responses []*pb.Message) {
	var records []wal.Record
	var values []wal.Value
	installed := func() {}
	if m.Snapshot != nil {
		installed = r.install()
		records, values = append(records, r.ResetRecord()), append(values, r.SnapshotValue())
	}
	if len(m.Entries) > 0 {
		r.Log.Append(m.Entries)
	}
	records = append(records, r.Records(m.Entries)...)
	if voted || len(records) > 0 {
		values = append(values, r.HardValue())
	}
	if len(values) == 0 && (r.writing == 0 || len(responses) == 0) {
		r.deliver(responses)
		return
	}
	r.write(records, values, func(at []wal.Location) {
		r.Log.Locate(m.Entries, at[len(at)-len(m.Entries):])
		r.trimCache()
		installed()
		r.deliver(responses)
	})
}

// write appends to the log, and runs done on the loop's executor once that is durable.
func (r *replica) write(records []wal.Record, values []wal.Value, done func([]wal.Location)) {
	d := r.driver
	r.writing++
	d.peers.Health.BeginWrite(d.Env.Uptime())
	r.wal.Append(records, values, func(_ wal.Mark, at []wal.Location) {
		d.Post(func() {
			if d.Store != nil && d.Store.WAL == r.wal {
				d.peers.Health.EndWrite(d.Env.Uptime())
			}
			if r.writing--; !r.closed {
				r.dirty = true
				done(at)
			}
		})
	})
}

func (r *replica) deliver(responses []*pb.Message) {
	for _, m := range responses {
		if m.GetTo() == uint64(r.driver.Store.ID) {
			r.step(m)
		} else {
			r.send(m)
		}
	}
}

// apply hands committed entries to the machine's executor.
func (r *replica) apply(m *pb.Message) {
	var leadTerm uint64
	if r.lead != nil {
		leadTerm = r.lead.term
	}
	work := r.claim(m.Entries)
	r.group.executor.Do(func() {
		changes, ok := r.group.apply(work, leadTerm)
		r.post(func() {
			if ok {
				r.noteApplied(m.Entries, changes)
			}
			// Entries that could not be read are either replaced by a snapshot, or in time end the store.
			if ok || m.Entries[len(m.Entries)-1].GetIndex() <= r.Log.Base.Index {
				r.deliver(m.Responses)
			}
		})
	})
}

func (r *replica) noteApplied(entries, confChanges []*pb.Entry) {
	last := entries[len(entries)-1]
	r.applied = max(r.applied, last.GetIndex())
	r.snapshots.note(entries, r.Snapshot.Index)
	if r.lead != nil && last.GetTerm() == r.lead.term && !r.lead.settled {
		r.lead.settled, r.goal = true, r.applied
	}
	for _, e := range confChanges {
		r.applyConfChange(e)
	}
	r.noteCurrent()
	r.returnFrames()
	r.trimCache()
}

func (r *replica) trimCache() {
	switch {
	case r.lead != nil:
		r.Log.Evict(r.driver.memory.Scale(leaderCacheBytes))
	case r.applied == r.Log.Last().Index:
		r.Log.Evict(idleCacheBytes)
	default:
		r.Log.Evict(r.driver.memory.Scale(followerCacheBytes))
	}
}

func (r *replica) noteCurrent() {
	if !r.current && !r.leftOut && !r.damage.broken && r.goal != 0 && r.applied >= max(r.goal, r.Snapshot.Index) && r.snapshots.restoring == 0 {
		r.current = true
		r.driver.node.Publish()
	}
}
