package driver

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// GroupStatus describes one of a node's replicas.
type GroupStatus struct {
	ID      roster.GroupID
	Name    string // Such as "shard 3".
	Role    string // "leader", "follower", "candidate", "learner" or "waiting".
	Leader  roster.NodeID
	Current bool // It has caught up with a leader since it started.
	Stalled bool // Its leader has committed none of its entries for seconds.
	Term    uint64
	Commit  uint64
	Applied uint64
	// Voters is the size of the group. Copies, which only a leader knows, counts
	// the voters that are up and current.
	Voters, Copies int
}

// Status describes the replicas, in order, but for those that their groups have left out.
func (d *Driver) Status() []GroupStatus {
	var all []GroupStatus
	for _, r := range d.replicas {
		if r.serving() {
			all = append(all, r.status())
		}
	}
	return all
}

func (r *replica) status() GroupStatus {
	leader, _ := r.driver.View.Holder(r.leader)
	s := GroupStatus{
		ID: r.ID, Name: r.driver.View.Name(r.ID), Role: "follower", Leader: leader.ID, Current: r.current, Stalled: r.stalled,
		Term: r.Hard.Term, Commit: r.Hard.Commit, Applied: r.applied, Voters: len(r.conf.Voters),
	}
	switch {
	case r.lead != nil:
		s.Role, s.Copies = "leader", len(r.conf.Voters)-len(r.lagging())
	case !slices.Contains(r.conf.Voters, r.driver.Store.ID):
		s.Role = "learner"
	case r.leader == 0 && r.Log.Last().Less(r.driver.node.Floor(r.ID)):
		s.Role = "waiting"
	case r.state != raft.StateFollower:
		s.Role = "candidate"
	}
	return s
}

// LeaderOf returns whom the replica of a group follows, or false if there is none here.
func (d *Driver) LeaderOf(g roster.GroupID) (roster.StoreID, bool) {
	if r := d.replica(g); r != nil && r.serving() {
		return r.leader, true
	}
	return 0, false
}

// InTouch reports whether the roster has a leader that this node hears. Otherwise its view may be out of date.
func (d *Driver) InTouch() bool {
	leader, _ := d.LeaderOf(roster.Group)
	return leader != 0
}

// DiskLevel says how full the disk is.
func (d *Driver) DiskLevel() roster.DiskLevel {
	switch {
	case d.disk.exhausted:
		return roster.DiskExhausted
	case errors.Is(d.Store.WAL.Pressure(), wal.ErrDiskFull):
		return roster.DiskShort
	}
	return 0
}

// Space returns the disk's free and total bytes, as of the last half second.
func (d *Driver) Space() (free, total int64) { return d.disk.free, d.disk.total }

// Room returns how much more the disk can take before its reserve, once all spare log is gone.
func (d *Driver) Room() int64 {
	return max(0, d.disk.free+d.disk.spare-d.disk.settling-d.cfg.ReserveBytes())
}

// Pressure is non-nil if a group that this node leads can't commit without a disk that is nearly full.
func (d *Driver) Pressure() error {
	for _, r := range d.replicas {
		if r.squeezed() {
			return fmt.Errorf("the other nodes that hold %s are short of disk", d.View.Name(r.ID))
		}
	}
	return nil
}

// Silences is nil unless this node leads the group. It says for how long a store has not
// answered this leader, and whether it ever has.
func (d *Driver) Silences(g roster.GroupID) func(roster.StoreID) (loop.Tick, bool) {
	r := d.replica(g)
	if r == nil || r.lead == nil || !r.lead.settled || d.Stopping {
		return nil
	}
	return func(id roster.StoreID) (loop.Tick, bool) {
		if id == d.Store.ID {
			return 0, true
		}
		f := r.follower(id)
		return d.Now - max(f.HeardAt, f.since), f.HeardAt != 0
	}
}

// Progress is this node's answer as a witness. Where it is sure to have no vote it
// counts only committed entries: it can't be elected, so a floor that only it could
// reach would keep the group from ever having a leader. Likewise one that yields leaves
// out what it can't pass on.
func (d *Driver) Progress() []store.Progress {
	var positions []store.Progress
	for _, s := range d.Store.Groups() {
		r := d.replica(s.ID)
		if r != nil {
			r.advance()
		}
		last := s.Reached()
		if r != nil && r.applied == r.Hard.Commit && !slices.Contains(r.conf.Voters, d.Store.ID) {
			last = r.Log.Position(r.Hard.Commit)
		} else if r != nil && r.yields() {
			last = r.Log.Position(max(r.Hard.Commit, min(r.damage.passed, r.Log.Last().Index)))
		}
		at := store.Progress{Group: s.ID, Term: s.Hard.Term, Last: last}
		if r != nil && r.lead != nil && r.lead.settled && !r.conf.Joint() {
			at.Voters = r.conf.Voters
		}
		positions = append(positions, at)
	}
	return positions
}
