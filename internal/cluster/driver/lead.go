package driver

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// steadyFor is how long a follower must have kept up before it is given back the lead.
const steadyFor = 2 * loop.Second

// A leader's disk is often full only for a moment, so it hands over after fullFor.
const fullFor = 10 * loop.Second

// stalledAfter is longer than a sender waits for its write.
const stalledAfter = 5 * loop.Second

// leadership is what a replica keeps for one term as leader.
type leadership struct {
	term      uint64
	since     loop.Tick
	settled   bool // It has applied an entry of its own term.
	followers map[roster.StoreID]*follower
	// pace is the commit index of half a second to a second ago, which a follower
	// must have reached to count as keeping up. nextPace follows it.
	pace, nextPace uint64
	committedAt    loop.Tick // When the commit index last moved, or had no entry to move to.
	handoverAt     loop.Tick
	roomAt         loop.Tick // When its disk was last not nearly full.
	changeAt       loop.Tick // When the configuration change now under way was proposed, or 0.
	reporting      bool
	// reach is the furthest that a follower has come, and reachedAt is when.
	reach     uint64
	reachedAt loop.Tick
	// placedAt is the index of the view, and of the configuration, that were last found to agree.
	placedAt [2]uint64
}

// A follower is another replica, as its leader sees it.
type follower struct {
	// A peer may be there while its replica is not, so each has a Contact of its own.
	health.Contact
	store           roster.StoreID
	since, beatAt   loop.Tick
	match, applied  uint64
	unfit, squeezed bool
	pinned          bool
	keptUpAt        loop.Tick // When it last kept up.
	laggedAt        loop.Tick // When it last did not.
	readyAt         loop.Tick // When, as a learner, it was first fit for a vote, or 0.
	answering       bool      // Its answer to a heartbeat is being taken.

	held    *pb.Message   // An append without entries, for the next tick.
	parked  []*pb.Message // Appends for an onlooker.
	queue   []*pb.Message // Appends behind one that is being read from disk.
	sending *sending
}

func (r *replica) follower(id roster.StoreID) *follower {
	f := r.lead.followers[id]
	if f == nil {
		now := r.driver.Now
		f = &follower{store: id, since: now, keptUpAt: now, laggedAt: now}
		r.lead.followers[id] = f
	}
	return f
}

func (f *follower) hear(now loop.Tick, m *pb.Message, note []byte) {
	f.Hear(now)
	if m.GetType() == pb.MsgHeartbeatResp {
		n := decodeHeartbeatNote(note)
		f.applied, f.unfit, f.squeezed, f.pinned = n.index, n.unfit, n.squeezed, n.pinned
		if n.fetching && f.sending != nil {
			f.sending.fetchedAt = now
		}
	}
}

// keepsUp reports whether a store answers, and has both saved and applied all but the last second.
func (r *replica) keepsUp(id roster.StoreID) bool {
	if id == r.driver.Store.ID {
		return true
	}
	f := r.follower(id)
	return r.answers(f) && min(f.match, f.applied) >= max(r.lead.pace, 1)
}

func (r *replica) answers(f *follower) bool { return f.Answers(r.driver.Now) }

// noteRole follows a change of Raft's leader, role or term.
func (r *replica) noteRole() {
	s := r.raft.BasicStatus()
	r.keepFrames()
	if r.lead != nil && (s.RaftState != raft.StateLeader || s.GetTerm() != r.lead.term) {
		r.driver.Log.Info("no longer leading", "group", r.driver.View.Name(r.ID), "term", r.lead.term)
		r.stepDown()
	}
	if r.lead == nil && s.RaftState == raft.StateLeader {
		r.driver.Log.Info("leading", "group", r.driver.View.Name(r.ID), "term", s.GetTerm())
		r.abandonPending()
		r.ledTerm = s.GetTerm()
		r.lead = &leadership{
			term: s.GetTerm(), since: r.driver.Now, roomAt: r.driver.Now, followers: map[roster.StoreID]*follower{}, pace: r.Hard.Commit, nextPace: r.Hard.Commit,
		}
	}
	r.state, r.leader, r.stalled = s.RaftState, roster.StoreID(s.Lead), false
	r.driver.node.Publish()
}

func (r *replica) stepDown() {
	if r.lead == nil {
		return
	}
	r.lead = nil
	r.group.executor.Do(r.group.stopLeading)
	r.giveUp(r.proposals.queued, calls.ErrNotLeader)
	r.proposals.queued = nil
}

// A pulse has the uptimes of the last tick or heartbeat in its place, and of the last flush.
type pulse struct{ beatAt, flushedAt time.Duration }

// beatIfTickIsLate sends heartbeats while the loop runs and its timer does not. Go's timers can wait a second behind one
// goroutine if no core is idle, and a group that has no entries to send would then elect another leader.
//
// It goes by the flush before this one, since a tick that had come by then would have run. So a loop that is itself
// behind sends no more, and loses its leads as soon as before.
func (d *Driver) beatIfTickIsLate() {
	p := &d.pulse
	late := p.flushedAt-p.beatAt > heartbeatTicks*loop.TickEvery
	if p.flushedAt = d.Env.Uptime(); !late {
		return
	}
	p.beatAt = p.flushedAt
	for _, r := range d.replicas {
		if r.lead != nil {
			r.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalApplyThread)}) // Raft takes it from no other sender.
		}
	}
}

func (r *replica) tickLeader() {
	d, l := r.driver, r.lead
	if d.Every(loop.Second / 2) {
		l.pace, l.nextPace = l.nextPace, r.Hard.Commit
	}
	if r.Hard.Commit > l.pace || r.Hard.Commit >= r.Log.Last().Index {
		l.committedAt = d.Now
	}
	r.stalled = d.Now-max(l.since, l.committedAt) >= stalledAfter
	var snapshotting []roster.StoreID
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		r.follower(roster.StoreID(id)).match = pr.Match
		if pr.State == tracker.StateSnapshot {
			snapshotting = append(snapshotting, roster.StoreID(id))
		}
	})
	for _, id := range slices.Concat(r.conf.Voters, r.conf.Learners) {
		r.tickFollower(r.follower(id), slices.Contains(snapshotting, id))
	}
	if r.yieldIfStranded(); r.damage.broken {
		r.abdicate()
		return
	}
	if !l.settled || d.Stopping {
		return
	}
	r.reconfigure()
	r.passLead()
	r.report()
}

func (r *replica) tickFollower(f *follower, snapshotting bool) {
	if r.keepsUp(f.store) {
		f.keptUpAt = r.driver.Now
	} else {
		f.laggedAt = r.driver.Now
	}
	if !r.onlooker(f) || r.driver.Now%onlookerTicks == 1 {
		r.releaseAppends(f)
	}
	if f.sending != nil {
		r.tickSending(f, snapshotting)
	} else if f.pinned && r.answers(f) && r.driver.Now-f.keptUpAt > steadyFor {
		r.unpin(f)
	}
}

// lagging returns the voters that have not kept up for a while.
func (r *replica) lagging() []roster.StoreID {
	return slices.DeleteFunc(slices.Clone(r.conf.Voters), func(s roster.StoreID) bool {
		return r.driver.Now-r.follower(s).keptUpAt < health.GoneAfter
	})
}

// squeezed reports whether this replica leads a group that can't commit without a
// disk that is under pressure.
func (r *replica) squeezed() bool {
	if r.lead == nil || r.everywhere {
		return false
	}
	roomy, squeezed := 0, false
	for _, id := range r.conf.Voters {
		if f := r.follower(id); id == r.driver.Store.ID || (r.answers(f) && !f.squeezed) {
			roomy++
		} else if r.answers(f) {
			squeezed = true
		}
	}
	return squeezed && roomy <= len(r.conf.Voters)/2
}

// roomyOthers returns the other voters that answer, and whose disks are not under pressure.
func (r *replica) roomyOthers() []roster.StoreID {
	return slices.DeleteFunc(slices.Clone(r.conf.Voters), func(id roster.StoreID) bool {
		return id == r.driver.Store.ID || !r.answers(r.follower(id)) || r.follower(id).squeezed
	})
}

// unfit reports whether this replica had better not lead.
func (r *replica) unfit() bool {
	d := r.driver
	return d.Stopping || !r.current || d.disk.exhausted || d.node.Unwritable() || r.hindered() || r.uninformed()
}

// uninformed reports whether this node is catching up with a group that is everywhere, which
// the other groups' leaders can't work without. A new leader is given time, since all groups
// start together, and a crowd's learner has a heartbeat only each second.
func (r *replica) uninformed() bool {
	d := r.driver
	if r.everywhere || (r.lead != nil && d.Now-r.lead.since < steadyFor) {
		return false
	}
	return d.node.Trails() || slices.ContainsFunc(d.replicas, func(other *replica) bool { return other.everywhere && !other.current })
}

// passLead gives the lead to the member that should have it, once that one is
// steady, and to anybody if this replica is unfit. A disk that is nearly full leads only if the group can't do without it.
func (r *replica) passLead() {
	d := r.driver
	p, _ := d.View.Group(r.ID)
	preferred := d.View.Stores(p.Replicas)[0]
	if !errors.Is(r.wal.Pressure(), wal.ErrDiskFull) {
		r.lead.roomAt = d.Now
	}
	switch {
	case d.Now-r.lead.handoverAt < 2*loop.Second && r.lead.handoverAt != 0:
	case r.unfit():
		r.handOver()
	case d.Now-r.lead.roomAt >= fullFor && len(r.roomyOthers()) > len(r.conf.Voters)/2:
		if i := slices.IndexFunc(r.roomyOthers(), r.canTakeOver); i >= 0 {
			r.transferTo(r.roomyOthers()[i])
		}
	case r.canTakeOver(preferred) && !r.follower(preferred).squeezed && d.Now-r.follower(preferred).laggedAt >= steadyFor && d.peers.Get(preferred).Trusted(d.Now):
		r.transferTo(preferred)
	}
}

func (r *replica) canTakeOver(id roster.StoreID) bool {
	return slices.Contains(r.conf.Voters, id) && r.fitToLead(id)
}

func (r *replica) fitToLead(id roster.StoreID) bool {
	d, p := r.driver, r.driver.peers.Get(id)
	ailing := p.Late(d.Now) || p.Behind(d.Now) || p.WasSlow(d.Now)
	return id != d.Store.ID && r.keepsUp(id) && !r.follower(id).unfit && !ailing
}

// handOver passes the lead to the first voter that can take it, if there is one.
func (r *replica) handOver() bool {
	p, _ := r.driver.View.Group(r.ID)
	for _, id := range slices.Concat(r.driver.View.Stores(p.Replicas), r.conf.Voters) {
		if r.canTakeOver(id) {
			r.transferTo(id)
			return true
		}
	}
	return false
}

func (r *replica) transferTo(id roster.StoreID) {
	r.dirty, r.lead.handoverAt = true, r.driver.Now
	r.raft.TransferLeader(uint64(id))
}

// leave gets a replica ready for its node to stop, and reports whether it needs longer.
func (r *replica) leave() bool {
	if r.lead == nil {
		return len(r.proposals.pending) > 0 || (r.leader == 0 && r.driver.Now-r.proposals.ledAt < outcomeWait)
	}
	return r.raft.BasicStatus().LeadTransferee != 0 || r.handOver()
}

// report tells the roster about the group, if what it has on record is out of date.
func (r *replica) report() {
	d, l := r.driver, r.lead
	if l.reporting || !d.Every(loop.Second/5) {
		return
	}
	p, _ := d.View.Group(r.ID)
	now := roster.Report{Leader: d.Self, Term: l.term, Voters: r.conf.Voters, ConfIndex: r.conf.Index, Lagging: r.lagging()}
	if !r.conf.Joint() && r.confSaved() || (p.ConfIndex == r.conf.Index && p.Seen == p.Changed) {
		now.Seen = p.Changed
	}
	if now.Learners = r.conf.Learners; r.everywhere {
		now.Learners = slices.DeleteFunc(d.View.Stores(p.Replicas), func(s roster.StoreID) bool { return !slices.Contains(r.conf.Learners, s) })
	}
	if now.Equal(p.Report) || l.changeAt != 0 || d.View.Index < r.conf.View {
		return
	}
	l.reporting = true
	d.node.Command(roster.Command{Report: &roster.GroupReport{Group: r.ID, Report: now}}, func(error) {
		// The view that it makes may take a moment longer than the answer.
		d.Executor.After(3*loop.TickEvery, func() { l.reporting = false })
	})
}
