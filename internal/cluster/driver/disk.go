package driver

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

const (
	defaultDiskBudget = 4 << 30
	// snapshotRatio keeps what snapshots write to an eighth of what the log does.
	snapshotRatio = 8
	// A machine that keeps its entries leaves most of their bytes unread as it applies them. So a
	// restart can replay keeperRatio times as many.
	keeperRatio = 4
	// entriesMax bounds both the entries that a restart replays for a group and the
	// spare ones that it keeps indexed, at 32 bytes each.
	entriesMax = 50_000
	// refreshEvery is how often a quiet machine is asked which entries and files it still needs.
	refreshEvery = 30 * loop.Second
	// queuedBytesMax is where a follower whose disk has stalled stops taking entries.
	queuedBytesMax = 128 << 20
	// Kept entries are freed only after moves and snapshots that grow with them. So past smallBacklog
	// segments of them, the reserve grows by one for each settlingShare.
	smallBacklog, settlingShare = 32, 16
	// However full a disk is, it gives one part in backlogShare of its free space to the entries that it has missed.
	backlogShare = 4
	// followerSegments is how many of an exhausted disk's small segments are kept for followers that are catching up.
	followerSegments = 8
)

// ReserveBytes is the free space below which the node reports Pressure: four seconds
// of writes at full rate. Below half of that it takes only small entries, and those that a quorum needs it for.
func (c *Config) ReserveBytes() int64 { return 8 * c.SegmentBytes }

type diskState struct {
	free, total int64
	exhausted   bool
	spare       int64 // Bytes of log that no machine keeps.
	held        int64 // Bytes that they do.
	settling    int64 // What is added to the reserve for those.
	madeUp      int64 // Bytes of large entries that others had committed, taken since the disk was exhausted.
	unmeasured  int64 // Bytes of large entries that free may not show yet.
}

// refusesEntries reports whether a follower must drop an append. The leader sends it
// again, or later a snapshot, which frees the log.
func (d *Driver) refusesEntries(r *replica, entries []*pb.Entry, committed uint64) bool {
	if len(entries) == 0 {
		return false
	}
	if d.Store.WAL.Stats().QueuedBytes > queuedBytesMax {
		return true
	}
	// What others can commit without this disk must leave room for the snapshots that will release its log.
	if reserve := d.cfg.ReserveBytes(); d.disk.exhausted && d.disk.free < reserve/4 && d.disk.held > reserve/2 && r.ID != roster.Group && !d.View.Starved() {
		return true
	}
	if r.everywhere || payloadBytes(entries) <= calls.SmallBytes {
		return false
	}
	if !d.disk.exhausted { // A backlog can come faster than the disk is looked at, and must not run through the reserve meanwhile.
		refuses := d.disk.total > 0 && d.disk.free-d.disk.unmeasured < d.cfg.ReserveBytes()/2-d.cfg.SegmentBytes
		d.disk.unmeasured += payloadBytes(entries)
		return refuses
	}
	// A group that has no quorum without this disk takes no flows. Its new entries are those that free it.
	if p, _ := d.View.Group(r.ID); !d.View.Cornered(p) {
		return true
	}
	return entries[len(entries)-1].GetIndex() <= committed && !d.disk.makeUp(payloadBytes(entries), d.cfg.SegmentBytes)
}

// makeUp reports whether there is room for entries that were committed without this disk, and counts them if so.
// They may be any amount of raw flows. So they leave floor to the groups that keep no entries.
func (s *diskState) makeUp(bytes, floor int64) bool {
	if s.unmeasured+bytes > s.free-floor && s.madeUp+bytes > s.free/backlogShare {
		return false
	}
	s.madeUp, s.unmeasured = s.madeUp+bytes, s.unmeasured+bytes
	return true
}

// pinned reports whether the entries that this replica keeps are on a disk that is exhausted.
func (r *replica) pinned() bool {
	return r.driver.disk.exhausted && r.snapshots.durable.Keeps && !r.Log.Empty()
}

// manageDisk takes the snapshots that are due, and deletes the segments that are over budget.
//
// The budget counts back from the oldest entry that a machine keeps. The spare
// entries within it let a replica that was away catch up without a snapshot.
func (d *Driver) manageDisk() {
	stats := d.Store.WAL.Stats()
	kept := stats.Last
	var keepers []uint32
	for _, r := range d.replicas {
		if r.snapshots.durable.Keeps {
			kept, keepers = min(kept, r.neededSegment(stats.Last)), append(keepers, uint32(store.PackGroup(r.ID)))
		}
	}
	d.disk.held = d.Store.WAL.BytesFrom(kept)
	d.disk.spare = d.Store.WAL.BytesFrom(0) - d.disk.held
	d.disk.settling = max(0, d.disk.held/d.cfg.SegmentBytes-smallBacklog) / settlingShare * d.cfg.SegmentBytes
	d.Store.WAL.Reserve(d.disk.settling)
	if free, total, err := d.Env.FS().Space(); err == nil {
		d.disk.free, d.disk.total, d.disk.exhausted = free, total, free < d.cfg.ReserveBytes()/2+d.disk.settling
	}
	if d.disk.unmeasured = stats.QueuedBytes; !d.disk.exhausted {
		d.disk.madeUp = 0
	}
	budget, room := d.spareSegments()
	cut := kept - min(kept, budget, room)
	// Followers that are catching up may take as much again, so that they can finish.
	limit := kept - min(kept, 2*budget, room)
	soon := cut + (kept-cut)/4
	for _, r := range d.replicas {
		needed := r.neededSegment(stats.Last)
		// On an exhausted disk, a group that keeps no entries goes round in a few segments. A large snapshot is taken more seldom.
		recycles := d.disk.exhausted && !r.Snapshot.Keeps && needed+wal.Segment(r.Snapshot.Bytes/d.cfg.SegmentBytes) < stats.Last
		if r.wantsSnapshot(recycles || needed < soon && cut > stats.First, needed < stats.Last, room < budget) {
			r.takeSnapshot()
		}
		if r.snapshots.durable.Keeps && !d.disk.exhausted && d.Store.WAL.BytesFrom(needed) > int64(max(2, min(budget, room)/2))*d.cfg.SegmentBytes {
			r.carryForward()
		}
		r.sweep()
	}
	for _, r := range d.replicas {
		cut = min(cut, r.neededSegment(stats.Last), max(limit, r.followersSegment(stats.Last)))
	}
	d.truncate(cut, stats.First)
	if d.Store.WAL.Shrink(d.disk.exhausted, keepers...); d.disk.exhausted {
		d.freeUnneeded(stats.Last)
	}
}

// freeUnneeded frees the segments that no group needs, though a machine keeps older ones. So
// the groups that keep no entries can go on for any time in the last of a disk.
func (d *Driver) freeUnneeded(head wal.Segment) {
	from := map[uint32]wal.Segment{}
	for _, g := range d.Store.Groups() {
		needed := head
		if r := d.replica(g.ID); r != nil {
			needed = min(r.neededSegment(head), max(r.followersSegment(head), head-min(head, followerSegments)))
			r.Log.Compact(min(r.snapshots.durable.Base.Index, r.applied, r.Log.LastBefore(needed)))
		} else if d.closing[g.ID] {
			continue
		}
		if !g.Log.Empty() {
			needed = min(needed, g.Log.Segment(0, 0))
		}
		from[uint32(store.PackGroup(g.ID))] = needed
	}
	d.Store.WAL.Free(from)
}

// spareSegments returns how many spare segments the budget allows, and how many the
// disk has room for.
func (d *Driver) spareSegments() (budget, room wal.Segment) {
	bytes := d.cfg.DiskBudget
	if bytes == 0 {
		bytes = min(defaultDiskBudget, d.disk.total/10)
	}
	segments := func(n int64) wal.Segment { return wal.Segment(min(max(0, n), 1<<24)) }
	return segments(bytes / d.cfg.SegmentBytes), segments(d.disk.spare/d.cfg.SegmentBytes + (d.disk.free-d.disk.settling-2*d.cfg.ReserveBytes())/d.cfg.SegmentBytes)
}

func (d *Driver) truncate(cut, first wal.Segment) {
	for _, r := range d.replicas {
		// A restart replays from the base, so Raft may still ask for what follows it.
		base := min(r.snapshots.durable.Base.Index, r.applied)
		r.Log.Compact(min(base, max(r.Log.LastBefore(cut), base-min(base, entriesMax))))
	}
	// Only open replicas were asked what they need.
	unasked := func(g *store.Group) bool { return d.closing[g.ID] || (!g.Log.Empty() && d.replica(g.ID) == nil) }
	if cut > first && !slices.ContainsFunc(d.Store.Groups(), unasked) {
		d.Store.WAL.DeleteBefore(cut)
	}
}

// neededSegment returns the oldest segment that a restart would need for this replica.
func (r *replica) neededSegment(head wal.Segment) wal.Segment {
	if r.snapshots.durable.Base.Index < r.Log.Base.Index {
		return 0 // The snapshot that replaces its old entries is not durable yet.
	}
	return r.Log.Segment(r.snapshots.durable.Base.Index+1, head)
}

// carryForward writes a quiet group's kept entries again at the head of the log, if
// they are few. Otherwise they would pin all that busier groups have written since. An exhausted disk
// has no room for the copy, and frees those segments where they are.
func (r *replica) carryForward() {
	s, last := &r.snapshots, r.Log.Last()
	first := s.durable.Base.Index + 1
	if s.carrying || last.Index-first >= entriesMax {
		return
	}
	entries, err := r.Log.Entries(first, last.Index+1, uint64(r.driver.cfg.SegmentBytes))
	if err != nil || len(entries) == 0 || entries[len(entries)-1].GetIndex() != last.Index {
		return
	}
	s.carrying = true
	r.keepFrames()
	r.load(entries, func(loaded []*pb.Entry) {
		// To a restart they overwrite themselves, so they must still be the log's end.
		if loaded == nil || r.Log.Last() != last || r.Snapshot.Base.Index >= first {
			s.carrying = false
			return
		}
		r.write(r.Records(loaded), nil, func(at []wal.Location) {
			r.Log.Locate(loaded, at)
			s.carrying = false
		})
	})
}

// followersSegment returns the oldest segment that a follower which answers has yet to get.
func (r *replica) followersSegment(head wal.Segment) wal.Segment {
	oldest := head
	if r.lead != nil {
		for _, f := range r.lead.followers {
			if f.sending != nil {
				oldest = min(oldest, r.Log.Segment(f.sending.info.Base.Index+1, head))
			} else if r.answers(f) && f.match >= r.Log.Base.Index {
				oldest = min(oldest, r.Log.Segment(f.match+1, head))
			}
		}
	}
	return oldest
}

// wantsSnapshot is told whether the replica is about to keep the log over budget,
// whether it needs an old segment at all, and whether the disk is short of room.
func (r *replica) wantsSnapshot(inTheWay, pinning, tight bool) bool {
	s := &r.snapshots
	age, least := r.driver.Now-s.takenAt, r.driver.cfg.SnapshotBytes
	if r.Snapshot.Keeps {
		least *= keeperRatio
	}
	switch {
	case age < loop.Second:
		return false
	case inTheWay || s.entries >= entriesMax || s.bytes >= max(least, snapshotRatio*r.Snapshot.Bytes):
		return true
	case s.entries == 0 && len(s.discarded) == 0 && (r.driver.disk.exhausted || r.driver.View.Starved()):
		return false // It would free nothing, and its description takes room.
	case r.Snapshot.Keeps && pinning:
		return age >= refreshEvery || (tight && age >= 2*loop.Second)
	}
	return len(s.discarded) > 0 && age >= 2*refreshEvery
}
