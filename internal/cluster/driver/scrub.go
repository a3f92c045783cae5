package driver

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

const (
	// scrubRate is in bytes a second: a sixth of what a node writes at full load.
	scrubRate = 10 << 20
	// A round begins soon after a start, and then scrubRest after the one before has ended.
	scrubRest = 60 * loop.Second
)

// A scrubber reads all that a restart or a peer may need of the store, so that damage is found
// while the other copies are whole. A round takes the snapshots, and then the log's segments.
type scrubber struct {
	wal    *wal.Log // Of the store that the rest is about.
	busy   bool
	nextAt loop.Tick
	// What is left of the round.
	replicas      []*replica
	segment, last wal.Segment
	// badHead is the newest segment whose head is damaged. A start needs the heads of all but the first.
	badHead wal.Segment
	headErr error
}

func (d *Driver) scrub() {
	s := &d.scrubber
	if s.busy {
		return
	}
	if s.wal != d.Store.WAL {
		*s = scrubber{wal: d.Store.WAL, nextAt: d.Now + loop.Second}
	}
	if d.Now < s.nextAt || d.Stopping {
		return
	}
	stats := s.wal.Stats()
	switch {
	case s.last == 0:
		s.replicas, s.segment, s.last = d.replicas, stats.First, stats.Last
	case len(s.replicas) > 0:
		s.replicas[0].scrubSnapshot()
		s.replicas = s.replicas[1:]
	case s.wal.Next(s.segment) <= s.last:
		s.segment = s.wal.Next(s.segment)
		d.scrubSegment(s.segment)
		s.segment++
	default:
		s.last, s.nextAt = 0, d.Now+scrubRest
	}
}

// scrubStep reads so many bytes by check, whose result runs on the loop's executor.
func (d *Driver) scrubStep(bytes int64, check func() (take func())) {
	s := &d.scrubber
	s.busy, s.nextAt = true, d.Now+loop.Tick(bytes*int64(loop.Second)/scrubRate)
	d.snapshotExecutor.Do(func() {
		take := check()
		d.Post(func() {
			s.busy = false
			take()
		})
	})
}

func (r *replica) scrubSnapshot() {
	info := r.Snapshot
	if r.closed || info.File == "" {
		return
	}
	name := r.snapshotPath(info.File)
	r.driver.scrubStep(info.Bytes, func() func() {
		err := platform.Verify(r.driver.Env.FS(), name)
		return func() {
			if !r.closed {
				r.lostSnapshot(info.File, err)
			}
		}
	})
}

// scrubSegment checks a segment's head, and those of its entries that a snapshot needs.
func (d *Driver) scrubSegment(segment wal.Segment) {
	type entry struct {
		*replica
		index uint64
		at    wal.Location
	}
	var entries []entry
	for _, r := range d.replicas {
		for i, last := max(r.Log.LastBefore(segment), r.snapshots.durable.Base.Index)+1, r.Log.LastBefore(segment+1); i <= last; i++ {
			if at := r.Log.Location(i); at.Size > 0 {
				entries = append(entries, entry{r, i, at})
			}
		}
	}
	s, bytes := &d.scrubber, int64(0)
	log := s.wal
	if len(entries) > 0 {
		bytes = d.cfg.SegmentBytes
	}
	d.scrubStep(bytes, func() func() {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.at.Offset, b.at.Offset) })
		at := make([]wal.Location, len(entries))
		for i, e := range entries {
			at[i] = e.at
		}
		errs, headErr := log.Check(at), log.CheckHead(segment)
		return func() {
			for i, e := range entries {
				if errs[i] != nil && !e.closed && e.Log.Location(e.index) == e.at {
					e.lost(e.index, errs[i])
				}
			}
			if store.IsDamage(headErr) && segment > s.badHead {
				s.badHead, s.headErr = segment, headErr
			}
		}
	})
}
