package driver

import (
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

func confState(c store.Conf) *pb.ConfState {
	state := &pb.ConfState{Voters: convert[uint64](without(c.Voters, c.Leaving...)), Learners: convert[uint64](c.Learners)}
	if c.Joint() {
		state.VotersOutgoing, state.LearnersNext = convert[uint64](without(c.Voters, c.Joining...)), convert[uint64](c.Leaving)
	}
	return state
}

func confOf(state *pb.ConfState, index, view uint64) store.Conf {
	c := store.Conf{Voters: convert[roster.StoreID](state.Voters), Learners: convert[roster.StoreID](state.Learners), Index: index, View: view}
	if old := convert[roster.StoreID](state.VotersOutgoing); len(old) > 0 {
		c.Joining, c.Leaving = without(c.Voters, old...), without(old, c.Voters...)
		c.Voters = append(c.Voters, c.Leaving...)
	}
	return c
}

func convert[To, From ~uint64](from []From) []To {
	to := make([]To, len(from))
	for i, n := range from {
		to[i] = To(n)
	}
	return to
}

// reconfigure takes the group one step towards its placement: add a learner, promote
// it once it keeps up, and remove the voter that it replaces. A move never lowers the
// number of copies that are current.
func (r *replica) reconfigure() {
	d, l := r.driver, r.lead
	// Raft turns a change that it won't have into an empty entry, without saying so.
	if (l.changeAt != 0 && d.Now-l.changeAt < 2*loop.Second) || d.View.Index < r.conf.View {
		return
	}
	l.changeAt = 0
	// For a group that is everywhere, nextChange takes time with the square of the members.
	now := [2]uint64{d.View.Index, r.conf.Index}
	if l.placedAt == now {
		return
	}
	change := r.nextChange()
	if change == nil {
		if p, _ := d.View.Group(r.ID); d.View.Settled(p) && p.ConfIndex == r.conf.Index {
			l.placedAt = now
		}
		return
	}
	if r.ousts(change) {
		// A joint configuration allows no other change, so it ends even if that takes an election.
		if d.Now-l.handoverAt < loop.Second || r.handOver() || !r.conf.Joint() {
			return
		}
	}
	change.Context = binary.AppendUvarint(nil, d.View.Index)
	if r.raft.ProposeConfChange(change) == nil {
		l.changeAt = d.Now
	}
}

// ousts reports whether a change would leave this replica without a vote.
func (r *replica) ousts(change *pb.ConfChangeV2) bool {
	self := r.driver.Store.ID
	return slices.Contains(r.conf.Leaving, self) || len(change.Changes) == 1 && change.Changes[0].GetNodeId() == uint64(self)
}

func changeOf(typ pb.ConfChangeType, stores ...roster.StoreID) *pb.ConfChangeV2 {
	change := new(pb.ConfChangeV2)
	for _, id := range stores {
		change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: &typ, NodeId: new(uint64(id))})
	}
	return change
}

// nextChange returns nil if there is nothing to do for now.
func (r *replica) nextChange() *pb.ConfChangeV2 {
	if r.conf.Joint() {
		return new(pb.ConfChangeV2) // The empty change ends it.
	}
	view := r.driver.View
	p, _ := view.Group(r.ID)
	voters := view.Stores(p.Replicas)
	wanted := voters
	if r.everywhere {
		wanted = nil
		for _, m := range view.Members {
			wanted = append(wanted, m.Store)
		}
	}
	wanted = slices.DeleteFunc(slices.Clone(wanted), func(s roster.StoreID) bool { _, ok := view.Holder(s); return !ok })
	// A retired voter goes before its successor comes: four voters of which one is gone
	// would need all the other three, and be stuck for good if the new disk failed too.
	if i := slices.IndexFunc(r.conf.Voters, view.Retired); i >= 0 && len(r.conf.Voters) >= roster.Copies {
		return changeOf(pb.ConfChangeRemoveNode, r.conf.Voters[i])
	}
	for _, id := range wanted {
		if !r.conf.Has(id) {
			return changeOf(pb.ConfChangeAddLearnerNode, id)
		}
	}
	if unwanted := without(r.conf.Learners, wanted...); len(unwanted) > 0 {
		return changeOf(pb.ConfChangeRemoveNode, unwanted[0])
	}
	next := r.nextVoters(p, voters)
	if next == nil {
		return nil
	}
	joining, leaving := without(next, r.conf.Voters...), without(r.conf.Voters, next...)
	change := changeOf(pb.ConfChangeAddNode, joining...)
	change.Changes = append(change.Changes, changeOf(pb.ConfChangeAddLearnerNode, leaving...).Changes...)
	if len(change.Changes) > 1 {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	} else if len(without(leaving, wanted...)) > 0 {
		return changeOf(pb.ConfChangeRemoveNode, leaving...)
	}
	return change
}

// confSaved reports whether every voter would find the present configuration after a
// power cut. Until then they may need the vote of one that it left out.
func (r *replica) confSaved() bool {
	return r.unsavedConfs == 0 && !slices.ContainsFunc(r.conf.Voters, func(s roster.StoreID) bool {
		return s != r.driver.Store.ID && r.follower(s).applied < r.conf.Index
	})
}

// without takes linear time, since a snapshot may list a hundred thousand files.
func without[T comparable](list []T, unwanted ...T) []T {
	set := make(map[T]bool, len(unwanted))
	for _, v := range unwanted {
		set[v] = true
	}
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return set[v] })
}

// decodeChange also reads the type of entry that releases up to 0.5.0 wrote.
func decodeChange(e *pb.Entry) (*pb.ConfChangeV2, error) {
	if e.GetType() == pb.EntryConfChange {
		single := new(pb.ConfChange)
		err := proto.Unmarshal(e.Data, single)
		return single.AsV2(), err
	}
	change := new(pb.ConfChangeV2)
	return change, proto.Unmarshal(e.Data, change)
}

func (r *replica) applyConfChange(e *pb.Entry) {
	r.advance() // A snapshot that Raft has just taken in brings a later configuration.
	if e.GetIndex() <= r.conf.Index {
		return
	}
	change, err := decodeChange(e)
	if err != nil {
		panic(fmt.Sprintf("BUG: entry %d of group %v: %v", e.GetIndex(), r.ID, err))
	}
	view, _ := binary.Uvarint(change.Context)
	r.conf = confOf(r.raft.ApplyConfChange(change), e.GetIndex(), max(view, r.conf.View))
	r.dirty = true
	r.unsavedConfs++
	r.write(nil, []wal.Value{r.HardValue()}, func([]wal.Location) { r.unsavedConfs-- })
	if l := r.lead; l != nil {
		for _, c := range change.Changes {
			if id := roster.StoreID(c.GetNodeId()); !r.conf.Has(id) {
				delete(l.followers, id)
			} else {
				r.follower(id).readyAt = 0
			}
		}
		l.changeAt = 0
		// Raft allows the next change once it has heard that this one is applied.
		r.post(func() {
			if r.lead == l && l.settled {
				r.reconfigure()
			}
		})
	}
}
