package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// heirTicks is the head start of the voter that the roster names as a failed leader's
// heir. It loses only if it is down too, or lacks an entry that the other has.
const heirTicks = 2 * heartbeatTicks

// A vigil is a follower's watch on the last leader that it heard from.
type vigil struct {
	leader  roster.StoreID
	term    uint64
	heardAt tick
	// outranks is set once a voter with a shorter log has asked to succeed it.
	outranks bool
}

// vacancy returns for how long that leader has been overdue, which is negative while
// it is not. It is false if the group has moved on, or leaves its elections to chance.
func (r *replica) vacancy() (tick, bool) {
	v := r.vigil
	return r.host.now - v.heardAt - electionTicks, v.leader != 0 && v.term == r.hard.term && !r.everywhere
}

// watch follows a peer's message, before Raft does.
func (r *replica) watch(from roster.StoreID, m *pb.Message) {
	switch t := m.GetType(); {
	case (t == pb.MsgHeartbeat || t == pb.MsgApp) && m.GetTerm() >= r.hard.term:
		r.vigil = vigil{leader: from, term: m.GetTerm(), heardAt: r.host.now}
	case t == pb.MsgPreVote && position{m.GetLogTerm(), m.GetIndex()}.less(r.log.last()):
		r.vigil.outranks = true
	}
}

func (r *replica) isHeir() bool {
	if r.vigil.outranks {
		return true
	}
	view := r.host.view
	leader, _ := view.Holder(r.vigil.leader)
	return view.Heir(r.id, leader.ID) == r.host.self
}

// defersToHeir reports whether it is too early for this replica to ask for votes.
func (r *replica) defersToHeir() bool {
	overdue, ok := r.vacancy()
	return ok && overdue >= 0 && overdue < heirTicks && !r.isHeir()
}

// standIfDue has the heir stand as soon as Raft allows, and the others after its head
// start. It asks on every tick, since another voter may have heard the leader later.
// Failing that, Raft's random timeouts take over.
func (r *replica) standIfDue() {
	overdue, ok := r.vacancy()
	if ok && overdue >= 0 && overdue <= heirTicks && r.isHeir() == (overdue < heirTicks) {
		_ = r.raft.Campaign()
	}
}

// campaignIfPreferred spares a group that has just started an election's wait. It
// deposes nobody, since voters that hear from a leader ignore it.
func (r *replica) campaignIfPreferred() {
	p, _ := r.host.view.Group(r.id)
	if p.Replicas[0] == r.host.self && r.leader == 0 && r.state != raft.StateCandidate {
		_ = r.raft.Campaign()
	}
}
