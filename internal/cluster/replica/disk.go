package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/wal"
)

const (
	defaultDiskBudget = 4 << 30
	// snapshotRatio keeps what snapshots write to an eighth of what the log does.
	snapshotRatio = 8
	// entriesMax bounds both the entries that a restart replays for a group and the
	// spare ones that it keeps indexed, at 32 bytes each.
	entriesMax = 50_000
	// refreshEvery is how often a quiet machine is asked which entries and files it still needs.
	refreshEvery = 30 * second
	// queuedBytesMax is where a follower whose disk has stalled stops taking entries.
	queuedBytesMax = 128 << 20
)

// reserveBytes is the free space below which the node reports Pressure: four seconds
// of writes at full rate. Below half of that it takes only small entries.
func (c *Config) reserveBytes() int64 { return 8 * c.SegmentBytes }

type diskState struct {
	free, total int64
	exhausted   bool
}

// refusesEntries reports whether a follower must drop an append. The leader sends it
// again, or later a snapshot, which frees the log.
func (h *Host) refusesEntries(r *replica, entries []*pb.Entry) bool {
	if len(entries) == 0 {
		return false
	}
	return h.store.wal.Stats().QueuedBytes > queuedBytesMax || (h.disk.exhausted && !r.everywhere && payloadBytes(entries) > smallBytes)
}

// manageDisk takes the snapshots that are due, and deletes the segments that are over budget.
//
// The budget counts back from the oldest entry that a machine keeps. The spare
// entries within it let a replica that was away catch up without a snapshot.
func (h *Host) manageDisk() {
	if free, total, err := h.env.FS().Space(); err == nil {
		h.disk = diskState{free, total, free < h.cfg.reserveBytes()/2}
	}
	stats := h.store.wal.Stats()
	kept := stats.Last
	for _, r := range h.replicas {
		if r.snapshots.durable.Keeps {
			kept = min(kept, r.neededSegment(stats.Last))
		}
	}
	budget, room := h.spareSegments(kept - stats.First)
	cut := kept - min(kept, budget, room)
	// Followers that are catching up may take as much again, so that they can finish.
	limit := kept - min(kept, 2*budget, room)
	soon := cut + (kept-cut)/4
	for _, r := range h.replicas {
		needed := r.neededSegment(stats.Last)
		if r.wantsSnapshot(needed < soon && cut > stats.First, needed < stats.Last, room < budget) {
			r.takeSnapshot()
		}
		if r.snapshots.durable.Keeps && stats.Last-needed > max(2, min(budget, room)/2) {
			r.carryForward()
		}
		r.sweep()
	}
	for _, r := range h.replicas {
		cut = min(cut, r.neededSegment(stats.Last), max(limit, r.followersSegment(stats.Last)))
	}
	h.truncate(cut, stats.First)
}

// spareSegments returns how many spare segments the budget allows, and how many the
// disk has room for, given those that it holds now.
func (h *Host) spareSegments(now wal.Segment) (budget, room wal.Segment) {
	bytes := h.cfg.DiskBudget
	if bytes == 0 {
		bytes = min(defaultDiskBudget, h.disk.total/10)
	}
	segments := func(n int64) wal.Segment { return wal.Segment(min(max(0, n), 1<<24)) }
	return segments(bytes / h.cfg.SegmentBytes), segments(int64(now) + (h.disk.free-2*h.cfg.reserveBytes())/h.cfg.SegmentBytes)
}

func (h *Host) truncate(cut, first wal.Segment) {
	for _, r := range h.replicas {
		// A restart replays from the base, so Raft may still ask for what follows it.
		base := min(r.snapshots.durable.Base.Index, r.applied)
		r.log.compact(min(base, max(r.log.lastBefore(cut), base-min(base, entriesMax))))
	}
	// Only open replicas were asked what they need.
	unasked := func(g *groupStore) bool { return h.closing[g.id] || (len(g.log.slots) > 0 && h.replica(g.id) == nil) }
	if cut > first && !slices.ContainsFunc(h.store.sortedGroups(), unasked) {
		h.store.wal.DeleteBefore(cut)
	}
}

// neededSegment returns the oldest segment that a restart would need for this replica.
func (r *replica) neededSegment(head wal.Segment) wal.Segment {
	if r.snapshots.durable.Base.Index < r.log.base.Index {
		return 0 // The snapshot that replaces its old entries is not durable yet.
	}
	return r.log.segment(r.snapshots.durable.Base.Index+1, head)
}

// carryForward writes a quiet group's kept entries again at the head of the log, if
// they are few. Otherwise they would pin all that busier groups have written since.
func (r *replica) carryForward() {
	s, last := &r.snapshots, r.log.last()
	first := s.durable.Base.Index + 1
	if s.carrying || last.Index-first >= entriesMax {
		return
	}
	entries, err := r.log.Entries(first, last.Index+1, uint64(r.host.cfg.SegmentBytes))
	if err != nil || len(entries) == 0 || entries[len(entries)-1].GetIndex() != last.Index {
		return
	}
	s.carrying = true
	r.load(entries, func(loaded []*pb.Entry) {
		// To a restart they overwrite themselves, so they must still be the log's end.
		if loaded == nil || r.log.last() != last || r.snapshot.Base.Index >= first {
			s.carrying = false
			return
		}
		r.write(r.records(loaded), nil, func(at []wal.Location) {
			r.log.locate(loaded, at)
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
				oldest = min(oldest, r.log.segment(f.sending.info.Base.Index+1, head))
			} else if r.answers(f) && f.match >= r.log.base.Index {
				oldest = min(oldest, r.log.segment(f.match+1, head))
			}
		}
	}
	return oldest
}

// wantsSnapshot is told whether the replica is about to keep the log over budget,
// whether it needs an old segment at all, and whether the disk is short of room.
func (r *replica) wantsSnapshot(inTheWay, pinning, tight bool) bool {
	s := &r.snapshots
	age := r.host.now - s.takenAt
	switch {
	case age < second:
		return false
	case inTheWay || s.entries >= entriesMax || s.bytes >= max(r.host.cfg.SnapshotBytes, snapshotRatio*r.snapshot.Bytes):
		return true
	case r.snapshot.Keeps && pinning:
		return age >= refreshEvery || (tight && age >= 2*second)
	}
	return len(s.discarded) > 0 && age >= 2*refreshEvery
}
