package replica

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// Raft leaves some fields of heartbeats unused, and they carry our own news: a
// heartbeat's Index is the leader's commit index, once that is sure to be the group's;
// a response's Index is what the follower has applied, its Reject says that it would
// rather not lead, and its RejectHint that its disk is under pressure.

// crowd is the number of replicas beyond which a group is spared needless messages:
// proposals go out together, and learners get fewer heartbeats.
const crowd = 8

func (r *replica) crowded() bool { return len(r.conf.Voters)+len(r.conf.Learners) > crowd }

// onlooker reports whether a follower is one of a crowd's learners. It gets its
// entries once in onlookerTicks, just after the voters have committed some.
func (r *replica) onlooker(f *follower) bool {
	return r.crowded() && !slices.Contains(r.conf.Voters, f.store)
}

const onlookerTicks = 2 * heartbeatTicks

// receive passes a peer's message to Raft, if it is safe to.
func (r *replica) receive(from *peer, m *pb.Message) {
	if r.resigned(from.store, m) {
		return
	}
	if r.lead != nil && m.GetTerm() == r.lead.term {
		r.follower(from.store).hear(r.host.now, m)
	}
	r.watch(from.store, m)
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if r.belowFloor(m) {
			return
		}
	case pb.MsgHeartbeat:
		if !r.checkHeartbeat(from, m) {
			return
		}
	case pb.MsgApp:
		if r.host.refusesEntries(r, m.Entries) {
			return
		}
	case pb.MsgSnap:
		r.receiveOffer(from, m)
		return
	case pb.MsgAppResp, pb.MsgVoteResp, pb.MsgPreVoteResp, pb.MsgHeartbeatResp, pb.MsgTimeoutNow:
	default:
		return
	}
	r.step(m)
}

// belowFloor reports whether a candidate may lack entries that this store has forgotten.
func (r *replica) belowFloor(vote *pb.Message) bool {
	last := position{vote.GetLogTerm(), vote.GetIndex()}
	return last.less(r.host.check.floors[r.id]) || last.less(r.dropped)
}

// checkHeartbeat catches a store that has lost entries which the leader knows it had.
func (r *replica) checkHeartbeat(from *peer, m *pb.Message) bool {
	r.advance()
	if r.closed {
		return false
	}
	if m.GetTerm() < r.hard.term {
		return true
	}
	if last := r.log.last().Index; m.GetCommit() > last {
		// A replica that has just moved back may get heartbeats meant for the one it dropped.
		delayed := m.GetCommit() <= r.dropped.Index && r.host.now-r.openedAt < 10*second
		if p, _ := r.host.view.Group(r.id); !delayed && m.GetTerm() >= p.Term {
			r.host.retire(fmt.Errorf("the disk is old: %s knows that it had entry %d of %s, and it has %d",
				from.addr, m.GetCommit(), r.host.view.Name(r.id), last))
		}
		return false
	}
	// A goal that took long to reach would be stale by then, so it keeps moving.
	if !r.current && m.GetIndex() != 0 && (r.goal == 0 || r.host.now-r.goalAt > 2*second) {
		r.goal, r.goalAt = m.GetIndex(), r.host.now
		r.noteCurrent()
	}
	return true
}

// send passes one of Raft's messages to a peer.
func (r *replica) send(m *pb.Message) {
	h := r.host
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if r.belowFloor(m) || h.stopping || (m.GetType() == pb.MsgPreVote && r.defersToHeir()) {
			return
		}
	case pb.MsgHeartbeatResp:
		if r.unsavedConfs == 0 {
			r.announced = r.applied
		}
		m.Index, m.Reject, m.RejectHint = new(r.announced), new(r.unfit()), new(packed.Bit(r.log.wal.Pressure() != nil))
	case pb.MsgHeartbeat, pb.MsgApp, pb.MsgSnap:
		if r.lead != nil && m.GetTerm() == r.lead.term {
			r.sendAsLeader(r.follower(roster.StoreID(m.GetTo())), m)
		}
		return
	}
	r.transmit(m, mesh.Control, nil)
}

func (r *replica) transmit(m *pb.Message, class mesh.Class, dropped func()) {
	r.host.send(r.host.peer(roster.StoreID(m.GetTo())).addr, class, item{typ: itemRaft, group: r.id, raft: m}, dropped)
}

func (r *replica) sendAsLeader(f *follower, m *pb.Message) {
	switch {
	case m.GetType() == pb.MsgSnap:
		r.startSending(f)
	case m.GetType() == pb.MsgHeartbeat:
		if r.onlooker(f) && f.heardAt != 0 && r.host.now-f.beatAt < second {
			return
		}
		if r.lead.settled {
			m.Index = new(r.hard.commit)
		}
		f.beatAt = r.host.now
		r.transmit(m, mesh.Control, nil)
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
