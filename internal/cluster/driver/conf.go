package driver

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// fenceTime is about how long a node takes to put up a fence and have it vouched for.
const fenceTime = loop.Second / 2

func confState(c store.Conf) *pb.ConfState {
	return &pb.ConfState{Voters: convert[uint64](c.Voters), Learners: convert[uint64](c.Learners)}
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
	typ, id := r.nextChange()
	if id == 0 {
		if p, _ := d.View.Group(r.ID); d.View.Settled(p) && p.ConfIndex == r.conf.Index {
			l.placedAt = now
		}
		return
	}
	if id == d.Store.ID {
		if d.Now-l.handoverAt >= loop.Second {
			r.handOver()
		}
		return
	}
	change := &pb.ConfChange{Type: &typ, NodeId: new(uint64(id)), Context: binary.AppendUvarint(nil, d.View.Index)}
	if r.raft.ProposeConfChange(change) == nil {
		l.changeAt = d.Now
	}
}

// nextChange returns a zero store if there is nothing to do for now.
func (r *replica) nextChange() (pb.ConfChangeType, roster.StoreID) {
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
		return pb.ConfChangeRemoveNode, r.conf.Voters[i]
	}
	for _, id := range wanted {
		if !r.conf.Has(id) {
			return pb.ConfChangeAddLearnerNode, id
		}
	}
	if unwanted := without(r.conf.Learners, wanted...); len(unwanted) > 0 {
		return pb.ConfChangeRemoveNode, unwanted[0]
	}
	for _, id := range without(voters, r.conf.Voters...) {
		// A restarted node asks only those that the roster lists, so it must list every voter.
		if !r.conf.Has(id) || !slices.Contains(p.Learners, id) || !r.keepsUp(id) || !r.hasQuorum(append(slices.Clone(r.conf.Voters), id)) {
			continue
		}
		if !r.wouldWaitOnOneZone(id, voters) && r.mayPromote(r.follower(id)) {
			return pb.ConfChangeAddNode, id
		}
	}
	surplus := r.surplusVoter(r.conf.Voters, voters)
	if slices.Contains(wanted, surplus) {
		return pb.ConfChangeAddLearnerNode, surplus
	}
	return pb.ConfChangeRemoveNode, surplus
}

// wouldWaitOnOneZone reports whether a learner's vote would make a zone vital, with no voter that could go at once.
// The move can't end either way, and is safer where it is.
func (r *replica) wouldWaitOnOneZone(learner roster.StoreID, wanted []roster.StoreID) bool {
	view, next := r.driver.View, append(slices.Clone(r.conf.Voters), learner)
	return len(next) > len(wanted) && view.CanSpareAZone() && view.VitalZone(r.conf.Voters) == "" && view.VitalZone(next) != "" &&
		r.surplusVoter(next, wanted) == 0
}

// mayPromote reports whether a learner that keeps up may get its vote now. While a voter is away, the group then
// needs the learner until that voter is removed. So it must be answering this very moment, and have had time
// to put up a fence, without which it could not restart.
func (r *replica) mayPromote(f *follower) bool {
	f.readyAt = cmp.Or(f.readyAt, r.driver.Now)
	return r.keepingUp(r.conf.Voters) == len(r.conf.Voters) || f.answering && r.driver.Now-f.readyAt >= fenceTime
}

// noteAnswer follows the answer to a heartbeat.
func (r *replica) noteAnswer(f *follower) {
	if f.readyAt != 0 && r.lead.settled && !r.driver.Stopping && !r.damage.broken {
		f.answering = true
		r.reconfigure()
		f.answering = false
	}
}

// surplusVoter returns a voter that the group can now do without, or zero. One that
// doesn't keep up goes first, and this replica last.
func (r *replica) surplusVoter(voters, wanted []roster.StoreID) roster.StoreID {
	if len(voters) <= len(wanted) {
		return 0
	}
	rank := func(s roster.StoreID) int { return int(packed.Bit(r.keepsUp(s)) + packed.Bit(s == r.driver.Store.ID)) }
	surplus := slices.MinFunc(without(voters, wanted...), func(a, b roster.StoreID) int { return rank(a) - rank(b) })
	rest := without(voters, surplus)
	if !r.hasQuorum(rest) || (r.keepsUp(surplus) && r.keepingUp(rest) < len(wanted)) {
		return 0
	}
	return surplus
}

// confSaved reports whether every voter would find the present configuration after a
// power cut. Until then they may need the vote of one that it left out.
func (r *replica) confSaved() bool {
	return r.unsavedConfs == 0 && !slices.ContainsFunc(r.conf.Voters, func(s roster.StoreID) bool {
		return s != r.driver.Store.ID && r.follower(s).applied < r.conf.Index
	})
}

func (r *replica) keepingUp(stores []roster.StoreID) int {
	n := 0
	for _, id := range stores {
		n += int(packed.Bit(r.keepsUp(id)))
	}
	return n
}

func (r *replica) hasQuorum(voters []roster.StoreID) bool { return r.keepingUp(voters) > len(voters)/2 }

// without takes linear time, since a snapshot may list a hundred thousand files.
func without[T comparable](list []T, unwanted ...T) []T {
	set := make(map[T]bool, len(unwanted))
	for _, v := range unwanted {
		set[v] = true
	}
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return set[v] })
}

func (r *replica) applyConfChange(e *pb.Entry) {
	r.advance() // A snapshot that Raft has just taken in brings a later configuration.
	if e.GetIndex() <= r.conf.Index {
		return
	}
	change := new(pb.ConfChange)
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(fmt.Sprintf("BUG: entry %d of group %v: %v", e.GetIndex(), r.ID, err))
	}
	state := r.raft.ApplyConfChange(change)
	view, _ := binary.Uvarint(change.Context)
	r.conf = store.Conf{
		Voters: convert[roster.StoreID](state.Voters), Learners: convert[roster.StoreID](state.Learners),
		Index: e.GetIndex(), View: max(view, r.conf.View),
	}
	r.dirty = true
	r.unsavedConfs++
	r.write(nil, []wal.Value{r.HardValue()}, func([]wal.Location) { r.unsavedConfs-- })
	if l := r.lead; l != nil {
		if id := roster.StoreID(change.GetNodeId()); !r.conf.Has(id) {
			delete(l.followers, id)
		} else {
			r.follower(id).readyAt = 0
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
