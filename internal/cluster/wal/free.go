package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// freedKey names the value in which the log keeps its own account of what Free has done.
const freedKey = "wal/freed"

// freed is that account. It is durable before any segment in it is touched.
//
// Invariant: every record of a freed segment lies before its group's From. Recovery leaves out all
// of a group's records before that, so each group sees a log whose oldest segments were deleted, with no hole.
type freed struct {
	From map[uint32]Segment
	// Runs has the first and the last of each run of freed segments. The head of a run's first lists
	// the records of the segment before the run, so that one is only cut down to its head.
	Runs [][2]Segment
}

func (f *freed) has(s Segment) bool {
	return slices.ContainsFunc(f.Runs, func(run [2]Segment) bool { return run[0] <= s && s <= run[1] })
}

// gone reports whether not even the segment's head is kept.
func (f *freed) gone(s Segment) bool { return f.has(s) && f.has(s-1) }

func (f *freed) add(first, last Segment) {
	if n := len(f.Runs); n > 0 && f.Runs[n-1][1]+1 == first {
		f.Runs[n-1][1] = last
	} else if first <= last {
		f.Runs = append(f.Runs, [2]Segment{first, last})
	}
}

func parseFreed(data []byte) (f freed, err error) {
	if len(data) > 0 {
		if err := codec.Decode(data, &f); err != nil {
			return f, fmt.Errorf("%w: the list of freed segments is unreadable: %w", ErrCorrupt, err)
		}
	}
	return f, nil
}

// Free deletes, in the background, each segment that has no record that is needed, however old the segments
// before it are. A group in from needs only its records from that segment on, now and for good. The others need all.
func (l *Log) Free(from map[uint32]Segment) {
	l.post(0, func() error {
		if next, some := l.writer.planFreeing(from); some && !l.freeing {
			l.freeing = true
			l.Append(nil, []Value{{freedKey, codec.Append(nil, next)}}, func(Mark, []Location) {
				l.mu.Lock()
				l.freed = next // Before the files go: see Read.
				l.mu.Unlock()
				l.post(0, l.free)
			})
		}
		return nil
	})
}

// planFreeing returns the account that from leads to, and whether that frees any room.
func (w *writer) planFreeing(from map[uint32]Segment) (next freed, some bool) {
	next, _ = parseFreed(w.values[freedKey]) // Recovery has read it.
	next.From, next.Runs = maps.Collect(maps.All(next.From)), nil
	for group, s := range from {
		next.From[group] = max(next.From[group], s)
	}
	for i := 0; i+1 < len(w.segments); i++ {
		s := w.segments[i]
		if !slices.ContainsFunc(s.groups, func(g uint32) bool { return next.From[g] <= s.n }) {
			next.add(s.n, w.segments[i+1].n-1)
			some = some || !s.cut
		}
	}
	return next, some
}

// free deals with one freed segment a step, so that appends get their turns.
func (l *Log) free() error {
	w := l.writer
	i := slices.IndexFunc(w.segments, func(s segment) bool { return l.freed.has(s.n) && (!s.cut || l.freed.gone(s.n) || s.n == w.first()) })
	if l.freeing = i >= 0; !l.freeing {
		return nil
	}
	l.post(0, l.free)
	defer l.publish()
	if i == 0 || l.freed.gone(w.segments[i].n) {
		return l.remove(i)
	}
	return w.cutToHead(i)
}

// cutToHead leaves only the table of a segment's first batch.
func (f *files) cutToHead(i int) error {
	s := &f.segments[i]
	s.cut, s.groups = true, nil
	b, err := f.readStart(s.n, platform.BlockBytes)
	if err != nil {
		return err
	}
	h, ok, _ := parseHeader(b, s.n, 0)
	if !ok {
		return nil // The scrubber reports a damaged head.
	}
	file, err := f.fs.OpenDirect(segmentName(f.dir, s.n))
	if err != nil {
		return err
	}
	s.size = platform.WholeBlocks(int64(h.tableEnd))
	return errors.Join(file.Truncate(s.size), file.Sync(), file.Close())
}

// Shrink makes new segments a sixteenth of their size, or ends that. A record that is needed then keeps less room.
// The records of the lasting groups will be needed for long, so they are kept apart from others meanwhile.
func (l *Log) Shrink(on bool, lasting ...uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shrunk, l.lasting = on, lasting
}

// A layout says how segments are begun and ended.
type layout struct {
	segmentBytes int64
	lasting      []uint32
}

func (l *Log) layout() layout {
	l.mu.Lock()
	defer l.mu.Unlock()
	whole := l.writer.segmentBytes
	if l.shrunk {
		return layout{min(whole, platform.WholeBlocks(max(whole/16, 16*platform.BlockBytes))), l.lasting}
	}
	return layout{segmentBytes: whole}
}

// apartBytes is the most that other groups write into a small segment before its lasting records, between them, or after them.
const apartBytes = 8 * platform.BlockBytes

// keepApart ends a small segment early, and gives back the rest of its room, if the next batch would mix
// lasting records with many others. Otherwise each would keep a whole segment of records that nobody needs.
func (w *writer) keepApart(next []Record, how layout) error {
	if w.file == nil || len(how.lasting) == 0 {
		return nil
	}
	lasts := func(group uint32) bool { return slices.Contains(how.lasting, group) }
	s, lastingEnd := &w.segments[len(w.segments)-1], int64(0)
	if s.size > how.segmentBytes || s.size == w.offset {
		return nil // Cutting a large one down would make the disk seem to have room.
	}
	for _, r := range slices.Backward(w.records) {
		if lasts(r.Group) {
			lastingEnd = int64(r.Offset) + int64(r.Size)
			break
		}
	}
	if w.offset-lastingEnd <= apartBytes || lastingEnd == 0 && !slices.ContainsFunc(next, func(r Record) bool { return lasts(r.Group) }) {
		return nil
	}
	s.size = w.offset
	return w.file.Truncate(s.size)
}

// BytesFrom returns the size of the segments from s on, without the one being written.
func (l *Log) BytesFrom(s Segment) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, kept := range l.segments {
		if kept.n >= s && kept.n < l.stats.Last {
			bytes += kept.size
		}
	}
	return bytes
}

// Next returns the first segment from s on that is on disk, or a later one than any.
func (l *Log) Next(s Segment) Segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.segments, func(kept segment) bool { return kept.n >= s }); i >= 0 {
		return l.segments[i].n
	}
	return s
}
