package driver

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// heirTicks is the head start of the voter that the roster names as a failed leader's
// heir. It loses only if it is down too, or lacks an entry that the other has.
const heirTicks = 2 * heartbeatTicks

// A vigil is a follower's watch on the last leader that it heard from.
type vigil struct {
	leader  roster.StoreID
	term    uint64
	heardAt loop.Tick
	// outranks is set once a voter with a shorter log has asked to succeed it.
	outranks bool
	// heir is set once the leader has resigned.
	heir roster.StoreID
}

// A resignation is a slow leader's word that its followers should treat it as dead.
// Raft's own handover would first wait for all its entries to reach the heir.
type resignation struct {
	term uint64
	heir roster.StoreID
}

// slowWait is how long a group must have lacked a leader before a slow node stands.
const slowWait = 3 * loop.Second

// successors returns the other voters that answer, and would lead.
func (r *replica) successors() []roster.StoreID {
	return slices.DeleteFunc(slices.Clone(r.conf.Voters), func(s roster.StoreID) bool {
		return s == r.driver.Store.ID || !r.answers(r.follower(s)) || r.follower(s).unfit
	})
}

// resign stops leading, if the other voters can elect one of themselves. Raft goes on
// thinking that it leads until it misses its quorum, but none of its messages is sent.
func (r *replica) resign() bool {
	d, successors := r.driver, r.successors()
	if len(successors) <= len(r.conf.Voters)/2 {
		return false
	}
	word := resignation{r.lead.term, successors[0]}
	if heir, _ := d.View.Member(d.View.Heir(r.ID, d.Self)); slices.Contains(successors, heir.Store) {
		word.heir = heir.Store
	}
	for _, id := range without(r.conf.Voters, d.Store.ID) {
		d.peers.Send(id, mesh.Control, calls.Message{Group: r.ID, Note: packed.Append(nil, word.term, uint64(word.heir))}, nil)
	}
	d.Log.Info("resigning", "group", d.View.Name(r.ID), "term", word.term)
	r.stepDown()
	r.leader, r.vigil = 0, vigil{heardAt: d.Now}
	d.node.Publish()
	return true
}

func (r *replica) hearResignation(from roster.StoreID, note []byte) {
	numbers := packed.Reader{Rest: note}
	word := resignation{numbers.Uint(), roster.StoreID(numbers.Uint())}
	if r.vigil.leader != from || r.vigil.term != word.term || r.Hard.Term != word.term || r.vigil.heir != 0 {
		return
	}
	r.vigil.heir, r.vigil.heardAt, r.dirty = word.heir, r.driver.Now-electionTicks, true
	_ = r.raft.ForgetLeader()
	r.standIfDue()
}

// resigned reports whether a message is from a leader that has since resigned.
func (r *replica) resigned(from roster.StoreID, m *pb.Message) bool {
	return r.vigil.heir != 0 && from == r.vigil.leader && m.GetTerm() == r.vigil.term
}

// vacancy returns for how long that leader has been overdue, which is negative while
// it is not. It is false if the group has moved on, or leaves its elections to chance.
func (r *replica) vacancy() (loop.Tick, bool) {
	v := r.vigil
	return r.driver.Now - v.heardAt - electionTicks, v.leader != 0 && v.term == r.Hard.Term && (!r.everywhere || v.heir != 0)
}

// watch follows a peer's message, before Raft does.
func (r *replica) watch(from roster.StoreID, m *pb.Message) {
	switch t := m.GetType(); {
	case (t == pb.MsgHeartbeat || t == pb.MsgApp) && m.GetTerm() >= r.Hard.Term:
		r.vigil = vigil{leader: from, term: m.GetTerm(), heardAt: r.driver.Now}
	case t == pb.MsgPreVote && store.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Less(r.Log.Last()):
		r.vigil.outranks = true
	}
}

func (r *replica) isHeir() bool {
	if r.vigil.outranks || r.vigil.heir != 0 {
		return r.vigil.outranks || r.vigil.heir == r.driver.Store.ID
	}
	view := r.driver.View
	leader, _ := view.Holder(r.vigil.leader)
	return view.Heir(r.ID, leader.ID) == r.driver.Self
}

// defersToHeir reports whether it is too early for this replica to ask for votes.
func (r *replica) defersToHeir() bool {
	if r.driver.node.IsSlow() {
		return r.driver.Now-r.vigil.heardAt < slowWait
	}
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
	p, _ := r.driver.View.Group(r.ID)
	if p.Replicas[0] == r.driver.Self && r.leader == 0 && r.state != raft.StateCandidate {
		_ = r.raft.Campaign()
	}
}
