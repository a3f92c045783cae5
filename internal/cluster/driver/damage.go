package driver

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// damage is what a replica needs and can't read. Its terms, votes and the rest of its log are
// sound, so it goes on voting and saving entries: a group may have no quorum without it.
type damage struct {
	err      error  // The first that was found, or nil.
	entry    uint64 // The newest such entry.
	snapshot string // Such a file.
	// broken says that the machine is stuck on it.
	broken bool
	// mendAt is when to try whether a new snapshot can do without it.
	mendAt loop.Tick
	// yielded is the term in which it gave up the lead for that, and passed is the last entry that it could pass on.
	yielded, passed uint64
}

// lost handles an entry that the disk could not give back. If no snapshot needs it, it is only forgotten.
func (r *replica) lost(index uint64, err error) {
	switch {
	case !store.IsDamage(err) || index <= r.Log.Base.Index:
	case r.isSpare(index):
		r.driver.Warn("forgetting old entries that can't be read", err)
		r.Log.Compact(index)
	default:
		r.damage.entry = max(r.damage.entry, index)
		r.noteDamage(err)
	}
}

func (r *replica) isSpare(index uint64) bool {
	return index <= r.snapshots.durable.Base.Index && index <= r.applied
}

// lostSnapshot is lost for a snapshot's file. It reports whether that is still needed.
func (r *replica) lostSnapshot(file string, err error) bool {
	if !store.IsDamage(err) || r.Snapshot.File != file {
		return false
	}
	r.damage.snapshot = file
	r.noteDamage(err)
	return true
}

func (r *replica) noteDamage(err error) {
	if r.damage.err == nil {
		r.damage.err = fmt.Errorf("%s: %w", r.driver.View.Name(r.ID), err)
		r.driver.Log.Error("this node's store is damaged", "error", r.damage.err)
	}
}

// noteBroken follows damage that stopped the machine.
func (r *replica) noteBroken() {
	r.damage.broken, r.current = true, false
	r.driver.node.Publish()
}

// mend ends damage by a new snapshot, if the machine no longer needs what is gone.
func (r *replica) mend() {
	dm := &r.damage
	switch {
	case dm.err == nil || dm.broken:
	case r.isSpare(dm.entry) && (dm.snapshot == "" || dm.snapshot != r.snapshots.durable.File):
		r.driver.Log.Info("a new snapshot has replaced what was damaged", "group", r.driver.View.Name(r.ID))
		r.Log.Compact(dm.entry)
		*dm = damage{}
	case r.driver.Now >= dm.mendAt && dm.entry <= r.applied && !r.snapshots.taking && r.snapshots.restoring == 0:
		dm.mendAt = r.driver.Now + refreshEvery
		r.takeSnapshot()
	}
}

// Damage returns the first damage that the store has, or nil, and the groups that have any.
func (d *Driver) Damage() (groups []roster.GroupID, err error) {
	for _, r := range d.replicas {
		if r.damage.err != nil {
			groups, err = append(groups, r.ID), cmp.Or(err, r.damage.err)
		}
	}
	if s := &d.scrubber; s.wal == d.Store.WAL && s.badHead > s.wal.Stats().First {
		err = cmp.Or(err, s.headErr)
	}
	return groups, err
}

// hindered reports whether damage keeps a replica from leading well. The other machines
// depend on those that are everywhere.
func (r *replica) hindered() bool {
	return r.damage.err != nil || slices.ContainsFunc(r.driver.replicas, func(other *replica) bool { return other.everywhere && other.damage.broken })
}

// abdicate passes on the lead of a broken replica. Under it no follower may ever count as current,
// so any voter will do that answers.
func (r *replica) abdicate() {
	d := r.driver
	if d.Now-r.lead.handoverAt < 2*loop.Second && r.lead.handoverAt != 0 || r.handOver() {
		return
	}
	heirs := slices.DeleteFunc(r.otherVoters(int(d.Now/(2*loop.Second))), func(id roster.StoreID) bool { return !r.answers(r.follower(id)) })
	if len(heirs) > 0 {
		r.transferTo(heirs[0])
	}
}

// A lack is a file that a machine keeps asking its peers for in vain.
type lack struct {
	file        string
	first, last loop.Tick
}

const (
	// A lack counts once it has lasted lackCounts, since a machine may find another way at once.
	lackCounts = 2 * loop.Second
	// It has ended when no attempt has failed for lackEnds.
	lackEnds = 10 * loop.Second
)

func (r *replica) noteRepair(file string, err error) {
	switch l, now := &r.lack, r.driver.Now; {
	case err == nil && file == l.file:
		*l = lack{}
	case err == nil:
	case l.file == "" || now-l.last > lackEnds:
		*l = lack{file, now, now}
	case file == l.file:
		l.last = now
	}
}

// Lacks names a file that is damaged here and that no peer gives, or is "".
func (d *Driver) Lacks() string {
	for _, r := range d.replicas {
		if l := r.lack; l.last-l.first >= lackCounts && d.Now-l.last <= lackEnds {
			return l.file + " of " + d.View.Name(r.ID)
		}
	}
	return ""
}
