package driver

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// A heartbeatNote goes with a heartbeat, or with its response.
type heartbeatNote struct {
	// index is the leader's commit index, once that is sure to be the group's, or what the
	// follower has applied.
	index uint64
	// unfit says that the follower would rather not lead, and squeezed that its disk is under pressure.
	unfit, squeezed bool
	// fetching says that it is at work on a snapshot, however slow its link.
	fetching bool
	// pinned says that its disk is exhausted, and that it keeps entries which only later ones would release.
	pinned bool
	// stalled is the leader's word that the group commits nothing.
	stalled bool
}

func (n heartbeatNote) encode() []byte {
	return packed.Append(nil, n.index, packed.Bit(n.unfit), packed.Bit(n.squeezed), packed.Bit(n.fetching), packed.Bit(n.pinned), packed.Bit(n.stalled))
}

func decodeHeartbeatNote(data []byte) heartbeatNote {
	r := packed.Reader{Rest: data}
	return heartbeatNote{r.Uint(), r.Uint() != 0, r.Uint() != 0, r.Uint() != 0, r.Uint() != 0, r.Uint() != 0}
}

// crowded reports whether the group is spared needless messages: proposals go out
// together, and learners get fewer heartbeats.
func (r *replica) crowded() bool { return len(r.conf.Voters)+len(r.conf.Learners) > loop.Crowd }

// onlooker reports whether a follower is one of a crowd's learners. It gets its
// entries once in onlookerTicks, just after the voters have committed some.
func (r *replica) onlooker(f *follower) bool {
	return r.crowded() && !slices.Contains(r.conf.Voters, f.store)
}

const onlookerTicks = 2 * heartbeatTicks

// receive passes a peer's message to Raft, if it is safe to.
func (r *replica) receive(from *calls.Peer, m *pb.Message, note []byte) {
	if r.abandoned(from.Store, m) {
		return
	}
	if r.lead != nil && m.GetTerm() == r.lead.term {
		f := r.follower(from.Store)
		if f.hear(r.driver.Now, m, note); m.GetType() == pb.MsgHeartbeatResp {
			r.noteAnswer(f)
		}
	}
	r.watch(from.Store, m)
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if r.hearConfNote(from.Store, note); r.belowFloor(m) {
			return
		}
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		r.hearConfNote(from.Store, note)
	case pb.MsgHeartbeat:
		n := decodeHeartbeatNote(note)
		if !r.checkHeartbeat(from, m, n.index) {
			return
		}
		if from.Store == r.leader {
			r.stalled = n.stalled
		}
	case pb.MsgApp:
		if r.driver.refusesEntries(r, m.Entries, m.GetCommit()) {
			return
		}
	case pb.MsgSnap:
		r.receiveOffer(from, m, note)
		return
	case pb.MsgAppResp, pb.MsgHeartbeatResp, pb.MsgTimeoutNow:
	default:
		return
	}
	if r.step(m); m.GetType() == pb.MsgVote {
		r.breakTie(m)
	}
}

// belowFloor reports whether a candidate may lack entries that this store has forgotten.
func (r *replica) belowFloor(vote *pb.Message) bool {
	last := store.Position{Term: vote.GetLogTerm(), Index: vote.GetIndex()}
	return last.Less(r.driver.node.Floor(r.ID)) || last.Less(r.Dropped)
}

// checkHeartbeat catches a store that has lost entries which the leader knows it had.
func (r *replica) checkHeartbeat(from *calls.Peer, m *pb.Message, goal uint64) bool {
	r.advance()
	if r.closed {
		return false
	}
	if m.GetTerm() < r.Hard.Term {
		return true
	}
	if last := r.Log.Last().Index; m.GetCommit() > last {
		// A replica that has just moved back may get heartbeats meant for the one it dropped.
		delayed := m.GetCommit() <= r.Dropped.Index && r.driver.Now-r.openedAt < 10*loop.Second
		if p, _ := r.driver.View.Group(r.ID); !delayed && m.GetTerm() >= p.Term {
			r.driver.node.Retire(fmt.Errorf("the disk is old: %s knows that it had entry %d of %s, and it has %d",
				from.Addr, m.GetCommit(), r.driver.View.Name(r.ID), last))
		}
		return false
	}
	// A goal that took long to reach would be stale by then, so it keeps moving.
	if !r.current && goal != 0 && (r.goal == 0 || r.driver.Now-r.goalAt > 2*loop.Second) {
		r.goal, r.goalAt = goal, r.driver.Now
		r.noteCurrent()
	}
	return true
}

// send passes one of Raft's messages to a peer.
func (r *replica) send(m *pb.Message) {
	d := r.driver
	var note []byte
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if r.belowFloor(m) || r.yields() || d.Stopping || (m.GetType() == pb.MsgPreVote && r.defersToHeir()) {
			return
		}
		note = r.confNote()
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		if m.GetReject() {
			note = r.confNote()
		}
	case pb.MsgHeartbeatResp:
		if r.unsavedConfs == 0 {
			r.announced = r.applied
		}
		note = heartbeatNote{r.announced, r.unfit(), r.wal.Pressure() != nil, r.snapshots.receiving != nil, r.pinned(), false}.encode()
	case pb.MsgHeartbeat, pb.MsgApp, pb.MsgSnap:
		if r.lead != nil && m.GetTerm() == r.lead.term && !r.yields() {
			r.sendAsLeader(r.follower(roster.StoreID(m.GetTo())), m)
		}
		return
	}
	r.transmit(m, note, mesh.Control, nil)
}

func (r *replica) transmit(m *pb.Message, note []byte, class mesh.Class, dropped func()) {
	r.driver.peers.Send(roster.StoreID(m.GetTo()), class, calls.Message{Group: r.ID, Raft: m, Note: note}, dropped)
}

func (r *replica) sendAsLeader(f *follower, m *pb.Message) {
	switch {
	case m.GetType() == pb.MsgSnap:
		r.startSending(f)
	case m.GetType() == pb.MsgHeartbeat:
		if r.onlooker(f) && f.HeardAt != 0 && r.driver.Now-f.beatAt < loop.Second {
			return
		}
		note := heartbeatNote{stalled: r.stalled}
		if r.lead.settled {
			note.index = r.Hard.Commit
		}
		f.beatAt = r.driver.Now
		f.Ask(f.beatAt)
		r.transmit(m, note.encode(), mesh.Control, nil)
	case len(m.Entries) == 0 && (!r.everywhere || r.crowded()):
		// It only moves the commit index, which the next entries will do for free.
		f.held = m
	case r.onlooker(f):
		f.held, f.parked = nil, append(f.parked, m)
	default:
		f.held = nil
		r.releaseAppends(f)
		r.queueAppend(f, m)
	}
}

// releaseAppends sends what was put off for a follower, in one frame.
func (r *replica) releaseAppends(f *follower) {
	for _, m := range f.parked {
		r.queueAppend(f, m)
	}
	if f.held != nil {
		r.queueAppend(f, f.held)
	}
	f.parked, f.held = nil, nil
}
