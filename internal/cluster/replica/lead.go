package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// steadyFor is how long a follower must have kept up before it is given back the lead.
	steadyFor = 2 * second
	// laggingAfter is how long it may fail to before that is reported.
	laggingAfter = 3 * second
)

// leadership is what a replica keeps for one term as leader.
type leadership struct {
	term      uint64
	settled   bool // It has applied an entry of its own term.
	followers map[roster.StoreID]*follower
	// pace is the commit index of half a second to a second ago, which a follower
	// must have reached to count as keeping up. nextPace follows it.
	pace, nextPace uint64
	handoverAt     tick
	changeAt       tick // When the configuration change now under way was proposed, or 0.
	reporting      bool
	// placedAt is the index of the view, and of the configuration, that were last found to agree.
	placedAt [2]uint64
}

// A follower is another replica, as its leader sees it.
type follower struct {
	store           roster.StoreID
	since           tick
	heardAt, beatAt tick
	match, applied  uint64
	unfit, squeezed bool
	keptUpAt        tick // When it last kept up.
	laggedAt        tick // When it last did not.
	reporting       bool

	held    *pb.Message   // An append without entries, for the next tick.
	parked  []*pb.Message // Appends for an onlooker.
	queue   []*pb.Message // Appends behind one that is being read from disk.
	sending *sending
}

func (r *replica) follower(store roster.StoreID) *follower {
	f := r.lead.followers[store]
	if f == nil {
		now := r.host.now
		f = &follower{store: store, since: now, keptUpAt: now, laggedAt: now}
		r.lead.followers[store] = f
	}
	return f
}

func (f *follower) hear(now tick, m *pb.Message) {
	f.heardAt = now
	if m.GetType() == pb.MsgHeartbeatResp {
		f.applied, f.unfit, f.squeezed = m.GetIndex(), m.GetReject(), m.GetRejectHint() != 0
	}
}

// keepsUp reports whether a store answers, and has both saved and applied all but the last second.
func (r *replica) keepsUp(store roster.StoreID) bool {
	if store == r.host.store.id {
		return true
	}
	f := r.follower(store)
	return r.answers(f) && min(f.match, f.applied) >= max(r.lead.pace, 1)
}

func (r *replica) answers(f *follower) bool {
	return f.heardAt != 0 && r.host.now-f.heardAt <= 3*second/2
}

// noteRole follows a change of Raft's leader, role or term.
func (r *replica) noteRole() {
	s := r.raft.BasicStatus()
	if r.lead != nil && (s.RaftState != raft.StateLeader || s.GetTerm() != r.lead.term) {
		r.host.log.Info("no longer leading", "group", r.host.view.Name(r.id), "term", r.lead.term)
		r.stepDown()
	}
	if r.lead == nil && s.RaftState == raft.StateLeader {
		r.host.log.Info("leading", "group", r.host.view.Name(r.id), "term", s.GetTerm())
		r.abandonPending()
		r.lead = &leadership{term: s.GetTerm(), followers: map[roster.StoreID]*follower{}, pace: r.hard.commit, nextPace: r.hard.commit}
	}
	r.state, r.leader = s.RaftState, roster.StoreID(s.Lead)
	r.host.publish()
}

func (r *replica) stepDown() {
	if r.lead == nil {
		return
	}
	r.lead = nil
	r.group.lane.Do(r.group.stopLeading)
	r.giveUp(r.proposals.queued, ErrNotLeader)
	r.proposals.queued = nil
}

func (r *replica) tickLeader() {
	h, l := r.host, r.lead
	if h.every(second / 2) {
		l.pace, l.nextPace = l.nextPace, r.hard.commit
	}
	var snapshotting []roster.StoreID
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		r.follower(roster.StoreID(id)).match = pr.Match
		if pr.State == tracker.StateSnapshot {
			snapshotting = append(snapshotting, roster.StoreID(id))
		}
	})
	for _, store := range slices.Concat(r.conf.Voters, r.conf.Learners) {
		r.tickFollower(r.follower(store), slices.Contains(snapshotting, store))
	}
	if h.slow() && r.resign() || !l.settled || h.stopping {
		return
	}
	r.reconfigure()
	r.passLead()
	r.report()
	if r.id == roster.Group {
		r.noteSilences()
		r.addGroups()
	}
}

func (r *replica) tickFollower(f *follower, snapshotting bool) {
	if r.keepsUp(f.store) {
		f.keptUpAt = r.host.now
	} else {
		f.laggedAt = r.host.now
	}
	if f.store != r.host.store.id {
		r.expectNews(f.store, max(f.heardAt, f.since))
	}
	if !r.onlooker(f) || r.host.now%onlookerTicks == 1 {
		r.releaseAppends(f)
	}
	if f.sending != nil {
		r.tickSending(f, snapshotting)
	}
}

// expectNews pings a leader or follower that has missed a heartbeat, so that a broken link
// is found before an election is.
func (r *replica) expectNews(store roster.StoreID, heardAt tick) {
	beat := tick(heartbeatTicks)
	if r.crowded() && (!slices.Contains(r.conf.Voters, store) || !slices.Contains(r.conf.Voters, r.host.store.id)) {
		beat = second
	}
	if r.host.now-heardAt > beat+1 {
		r.host.ping(r.host.peer(store))
	}
}

// lagging returns the voters that have not kept up for a while.
func (r *replica) lagging() []roster.StoreID {
	return slices.DeleteFunc(slices.Clone(r.conf.Voters), func(s roster.StoreID) bool {
		return r.host.now-r.follower(s).keptUpAt < laggingAfter
	})
}

// squeezed reports whether this replica leads a group that can't commit without a
// disk that is under pressure.
func (r *replica) squeezed() bool {
	if r.lead == nil || r.everywhere {
		return false
	}
	roomy, squeezed := 0, false
	for _, store := range r.conf.Voters {
		if f := r.follower(store); store == r.host.store.id || (r.answers(f) && !f.squeezed) {
			roomy++
		} else if r.answers(f) {
			squeezed = true
		}
	}
	return squeezed && roomy <= len(r.conf.Voters)/2
}

// unfit reports whether this replica had better not lead.
func (r *replica) unfit() bool {
	h := r.host
	return h.stopping || !r.current || h.disk.exhausted || h.slow()
}

// passLead gives the lead to the member that should have it, once that one is
// steady, and to anybody if this replica is unfit.
func (r *replica) passLead() {
	h := r.host
	p, _ := h.view.Group(r.id)
	preferred := h.view.Stores(p.Replicas)[0]
	switch {
	case h.now-r.lead.handoverAt < 2*second && r.lead.handoverAt != 0:
	case r.unfit():
		r.handOver()
	case r.canTakeOver(preferred) && h.now-r.follower(preferred).laggedAt >= steadyFor:
		r.transferTo(preferred)
	}
}

func (r *replica) canTakeOver(store roster.StoreID) bool {
	return store != r.host.store.id && slices.Contains(r.conf.Voters, store) && r.keepsUp(store) && !r.follower(store).unfit
}

// handOver passes the lead to the first voter that can take it, if there is one.
func (r *replica) handOver() bool {
	p, _ := r.host.view.Group(r.id)
	for _, store := range slices.Concat(r.host.view.Stores(p.Replicas), r.conf.Voters) {
		if r.canTakeOver(store) {
			r.transferTo(store)
			return true
		}
	}
	return false
}

func (r *replica) transferTo(store roster.StoreID) {
	r.dirty, r.lead.handoverAt = true, r.host.now
	r.raft.TransferLeader(uint64(store))
}

// leave gets a replica ready for its node to stop, and reports whether it needs longer.
func (r *replica) leave() bool {
	if r.lead == nil {
		return len(r.proposals.pending) > 0 || (r.leader == 0 && r.host.now-r.proposals.ledAt < outcomeWait)
	}
	return r.raft.BasicStatus().LeadTransferee != 0 || r.handOver()
}

// report tells the roster about the group, if what it has on record is out of date.
func (r *replica) report() {
	h, l := r.host, r.lead
	if l.reporting || !h.every(second/5) {
		return
	}
	p, _ := h.view.Group(r.id)
	now := roster.Report{Leader: h.self, Term: l.term, Voters: r.conf.Voters, ConfIndex: r.conf.Index, Lagging: r.lagging()}
	if r.confSaved() || (p.ConfIndex == r.conf.Index && p.Seen == p.Changed) {
		now.Seen = p.Changed
	}
	if !r.everywhere {
		now.Learners = r.conf.Learners
	}
	if now.Equal(p.Report) || l.changeAt != 0 || h.view.Index < r.conf.View {
		return
	}
	l.reporting = true
	h.command(roster.Command{Report: &roster.GroupReport{Group: r.id, Report: now}}, func(error) {
		// The view that it makes may take a moment longer than the answer.
		h.lane.After(3*tickEvery, func() { l.reporting = false })
	})
}
