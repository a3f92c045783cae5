package driver

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// heirTicks is the head start of the voter that the roster names as a failed leader's
// heir. It loses only if it is down too, or lacks an entry that the other has.
const heirTicks = 2 * heartbeatTicks

// An election is what a follower keeps about the last leader that it heard from, to replace it.
type election struct {
	leader  roster.StoreID
	term    uint64
	heardAt loop.Tick
	// outranks is set once a voter with a shorter log has asked to succeed it.
	outranks bool
	// standAt is when it is to stand because an election is tied.
	standAt loop.Tick
	// complaints has when each other voter last said that the leader keeps it waiting.
	complaints map[roster.StoreID]loop.Tick
	// heir is set once this follower has abandoned the leader.
	heir roster.StoreID
}

// complain tells the other voters while the leader is behind. The followers judge, because
// a leader that is slow to reach would be as slow to tell them that it gives way.
//
// A leader that has lost its quorum complains of itself. What it sent before may arrive
// long afterwards, and would pass for a sign of life.
func (r *replica) complain() {
	d, e := r.driver, &r.election
	deposed := r.ledTerm != 0 && r.ledTerm == r.Hard.Term
	behind := e.leader != 0 && e.term == r.Hard.Term && d.peers.Get(e.leader).Behind(d.Now)
	if !deposed && !behind || !slices.Contains(r.conf.Voters, d.Store.ID) {
		return
	}
	sure := deposed || d.peers.Health.Slow(d.peers.Get(e.leader).Peer, d.Now)
	for _, id := range without(r.conf.Voters, d.Store.ID) {
		if deposed || id != e.leader {
			d.peers.Send(id, mesh.Control, calls.Message{Group: r.ID, Note: packed.Append(nil, r.Hard.Term, packed.Bit(sure))}, nil)
		}
	}
	if !deposed && sure {
		r.abandonIfAgreed()
	}
}

// hearComplaint takes the word of a voter that is sure, if this one sees the symptom too.
func (r *replica) hearComplaint(from roster.StoreID, note []byte) {
	d, e, numbers := r.driver, &r.election, packed.Reader{Rest: note}
	if e.leader == 0 || e.term != numbers.Uint() || e.term != r.Hard.Term {
		return
	}
	if e.complaints == nil {
		e.complaints = map[roster.StoreID]loop.Tick{}
	}
	switch leader := d.peers.Get(e.leader); {
	case from == e.leader:
		r.abandon(without(r.conf.Voters, from))
	case leader.Behind(d.Now) && (numbers.Uint() != 0 || d.peers.Health.Slow(leader.Peer, d.Now)):
		e.complaints[from] = d.Now
		r.abandonIfAgreed()
	default:
		e.complaints[from] = d.Now
	}
	r.standIfDue()
}

// abandonIfAgreed abandons the leader if enough voters complain to elect one of themselves.
func (r *replica) abandonIfAgreed() {
	d := r.driver
	agreed := slices.DeleteFunc(slices.Clone(r.conf.Voters), func(id roster.StoreID) bool {
		at, complained := r.election.complaints[id]
		return id != d.Store.ID && (!complained || d.Now-at > health.LateAfter)
	})
	if len(agreed) > len(r.conf.Voters)/2 {
		r.abandon(agreed)
	}
}

// abandon treats the leader as dead, and picks its heir among some voters. Raft's own handover
// would first wait for all its entries to reach that one.
func (r *replica) abandon(agreed []roster.StoreID) {
	d, e := r.driver, &r.election
	if e.heir != 0 || len(agreed) == 0 {
		return
	}
	leader, _ := d.View.Holder(e.leader)
	if heir, _ := d.View.Member(d.View.Heir(r.ID, leader.ID)); slices.Contains(agreed, heir.Store) {
		e.heir = heir.Store
	} else {
		e.heir = agreed[0]
	}
	d.Log.Info("abandoning a leader", "group", d.View.Name(r.ID), "leader", leader.Name, "term", e.term)
	d.peers.Get(e.leader).NoteAbandoned(d.Now)
	e.heardAt, r.dirty = d.Now-electionTicks, true
	_ = r.raft.ForgetLeader()
}

// abandoned reports whether a message is from a leader that this follower has abandoned. If no
// election comes of that, as when the others have changed their minds, it follows that leader again.
func (r *replica) abandoned(from roster.StoreID, m *pb.Message) bool {
	e := r.election
	overdue, _ := r.vacancy()
	return e.heir != 0 && from == e.leader && m.GetTerm() == e.term && overdue < electionTicks
}

// vacancy returns for how long that leader has been overdue, which is negative while
// it is not. It is false if the group has moved on, or leaves its elections to chance.
func (r *replica) vacancy() (loop.Tick, bool) {
	e := r.election
	return r.driver.Now - e.heardAt - electionTicks, e.leader != 0 && e.term == r.Hard.Term && (!r.everywhere || e.heir != 0)
}

// watch follows a peer's message, before Raft does.
func (r *replica) watch(from roster.StoreID, m *pb.Message) {
	switch t := m.GetType(); {
	case (t == pb.MsgHeartbeat || t == pb.MsgApp) && m.GetTerm() >= r.Hard.Term:
		if r.election.term != m.GetTerm() {
			clear(r.election.complaints)
		}
		r.election = election{leader: from, term: m.GetTerm(), heardAt: r.driver.Now, complaints: r.election.complaints}
	case t == pb.MsgPreVote && store.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Less(r.Log.Last()):
		r.election.outranks = true
	case t == pb.MsgVote && m.GetTerm() > r.Hard.Term:
		// A quorum has backed this candidate, whose term will depose the leader in any case. Raft
		// would ignore it if that leader has just been heard again, and leave the group with none.
		_ = r.raft.ForgetLeader()
	}
}

// breakTie follows a request for a vote, after Raft has. If the candidate can't get this one and
// this replica is the better choice, it stands again after a whole tick, which spares a random timeout.
// If the candidate wins all the same, it is heard from before then.
func (r *replica) breakTie(vote *pb.Message) {
	s, theirs := r.raft.BasicStatus(), store.Position{Term: vote.GetLogTerm(), Index: vote.GetIndex()}
	rival := s.RaftState == raft.StateCandidate && theirs == r.Log.Last() && s.ID < vote.GetFrom()
	if s.Lead == raft.None && s.GetTerm() == vote.GetTerm() && (rival || theirs.Less(r.Log.Last())) {
		r.election.standAt = r.driver.Now + 2
	}
}

func (r *replica) isHeir() bool {
	if r.election.outranks || r.election.heir != 0 {
		return r.election.outranks || r.election.heir == r.driver.Store.ID
	}
	view := r.driver.View
	leader, _ := view.Holder(r.election.leader)
	return view.Heir(r.ID, leader.ID) == r.driver.Self
}

// defersToHeir reports whether it is too early for this replica to ask for votes.
func (r *replica) defersToHeir() bool {
	overdue, ok := r.vacancy()
	return ok && overdue >= 0 && overdue < heirTicks && !r.isHeir()
}

// standIfDue has the heir stand as soon as Raft allows, and the others after its head
// start. It asks on every tick, since another voter may have heard the leader later, or
// be out of reach for now. Failing that, Raft's random timeouts take over.
func (r *replica) standIfDue() {
	overdue, ok := r.vacancy()
	if ok && (overdue >= 0 && r.isHeir() || overdue == heirTicks) || r.election.standAt == r.driver.Now {
		_ = r.raft.Campaign()
	}
}

// campaignIfPreferred spares a group that has just started an election's wait. It
// deposes nobody, since voters that hear from a leader ignore it.
func (r *replica) campaignIfPreferred() {
	p, _ := r.driver.View.Group(r.ID)
	if p.Replicas[0] == r.driver.Self && r.leader == 0 && r.state != raft.StateCandidate {
		_ = r.raft.Campaign()
	}
}
