package replica

import (
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

func (c conf) state() *pb.ConfState {
	return &pb.ConfState{Voters: convert[uint64](c.Voters), Learners: convert[uint64](c.Learners)}
}

func (c conf) has(store roster.StoreID) bool {
	return slices.Contains(c.Voters, store) || slices.Contains(c.Learners, store)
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
	h, l := r.host, r.lead
	// Raft turns a change that it won't have into an empty entry, without saying so.
	if (l.changeAt != 0 && h.now-l.changeAt < 2*second) || h.view.Index < r.conf.View {
		return
	}
	l.changeAt = 0
	// For a group that is everywhere, nextChange takes time with the square of the members.
	now := [2]uint64{h.view.Index, r.conf.Index}
	if l.placedAt == now {
		return
	}
	typ, store := r.nextChange()
	if store == 0 {
		if p, _ := h.view.Group(r.id); h.view.Settled(p) && p.ConfIndex == r.conf.Index {
			l.placedAt = now
		}
		return
	}
	if store == h.store.id {
		if h.now-l.handoverAt >= second {
			r.handOver()
		}
		return
	}
	change := &pb.ConfChange{Type: &typ, NodeId: new(uint64(store)), Context: binary.AppendUvarint(nil, h.view.Index)}
	if r.raft.ProposeConfChange(change) == nil {
		l.changeAt = h.now
	}
}

// nextChange returns a zero store if there is nothing to do for now.
func (r *replica) nextChange() (pb.ConfChangeType, roster.StoreID) {
	view := r.host.view
	p, _ := view.Group(r.id)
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
		return pb.ConfChangeRemoveNode, r.conf.Voters[i]
	}
	for _, store := range wanted {
		if !r.conf.has(store) {
			return pb.ConfChangeAddLearnerNode, store
		}
	}
	if unwanted := without(r.conf.Learners, wanted...); len(unwanted) > 0 {
		return pb.ConfChangeRemoveNode, unwanted[0]
	}
	for _, store := range without(voters, r.conf.Voters...) {
		if r.conf.has(store) && r.keepsUp(store) && r.hasQuorum(append(slices.Clone(r.conf.Voters), store)) {
			return pb.ConfChangeAddNode, store
		}
	}
	surplus := r.surplusVoter(voters)
	if slices.Contains(wanted, surplus) {
		return pb.ConfChangeAddLearnerNode, surplus
	}
	return pb.ConfChangeRemoveNode, surplus
}

// surplusVoter returns a voter that the group can now do without, or zero. One that
// doesn't keep up goes first, and this replica last.
func (r *replica) surplusVoter(wanted []roster.StoreID) roster.StoreID {
	if len(r.conf.Voters) <= len(wanted) {
		return 0
	}
	rank := func(s roster.StoreID) int { return int(packed.Bit(r.keepsUp(s)) + packed.Bit(s == r.host.store.id)) }
	surplus := slices.MinFunc(without(r.conf.Voters, wanted...), func(a, b roster.StoreID) int { return rank(a) - rank(b) })
	rest := without(r.conf.Voters, surplus)
	if !r.hasQuorum(rest) || (r.keepsUp(surplus) && r.keepingUp(rest) < len(wanted)) {
		return 0
	}
	return surplus
}

// confSaved reports whether every voter would find the present configuration after a
// power cut. Until then they may need the vote of one that it left out.
func (r *replica) confSaved() bool {
	return r.unsavedConfs == 0 && !slices.ContainsFunc(r.conf.Voters, func(s roster.StoreID) bool {
		return s != r.host.store.id && r.follower(s).applied < r.conf.Index
	})
}

func (r *replica) keepingUp(stores []roster.StoreID) int {
	n := 0
	for _, store := range stores {
		n += int(packed.Bit(r.keepsUp(store)))
	}
	return n
}

func (r *replica) hasQuorum(voters []roster.StoreID) bool { return r.keepingUp(voters) > len(voters)/2 }

func without[T comparable](list []T, unwanted ...T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return slices.Contains(unwanted, v) })
}

func (r *replica) applyConfChange(e *pb.Entry) {
	r.advance() // A snapshot that Raft has just taken in brings a later configuration.
	if e.GetIndex() <= r.conf.Index {
		return
	}
	change := new(pb.ConfChange)
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(fmt.Sprintf("BUG: entry %d of group %v: %v", e.GetIndex(), r.id, err))
	}
	state := r.raft.ApplyConfChange(change)
	view, _ := binary.Uvarint(change.Context)
	r.conf = conf{convert[roster.StoreID](state.Voters), convert[roster.StoreID](state.Learners), e.GetIndex(), max(view, r.conf.View)}
	r.dirty = true
	r.unsavedConfs++
	r.write(nil, []wal.Value{r.hardValue()}, func([]wal.Location) { r.unsavedConfs-- })
	if l := r.lead; l != nil {
		if store := roster.StoreID(change.GetNodeId()); !r.conf.has(store) {
			delete(l.followers, store)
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
