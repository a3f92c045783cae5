package lease

import (
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A Chore is slow work on one file of the archive. The table's writer gets it and
// finishes it, and any goroutine runs it in between, one chore at a time. Chores
// move records between memory and files, and change no answer.
type Chore struct {
	table  *Table
	result cutRange
	// inputs are written to the result's file. If nil, that file is only checked.
	inputs []*segment
	// checked is the segment whose file is being scrubbed, or nil.
	checked *segment
	// names are those of the file, once it has been read.
	names *claimNames
}

// File returns the name of the file that the chore writes or checks.
func (c *Chore) File() string { return c.result.name() }

// NextWrite returns the next write or merge that is due, or nil.
func (t *Table) NextWrite() *Chore {
	for _, s := range t.segments {
		if s.Packed != nil && s.Last <= t.cuts {
			return &Chore{table: t, result: s.cutRange, inputs: []*segment{s}}
		}
	}
	for _, s := range t.segments {
		if parent, ok := s.parent(); ok && parent.Last <= t.cuts {
			inputs := t.within(parent)
			whole := len(inputs) == mergeWidth && inputs[0].First == parent.First
			if whole && inputs[mergeWidth-1].Horizon <= inputs[0].Horizon.Add(widestFile) && !slices.ContainsFunc(inputs, isDamaged) {
				return &Chore{table: t, result: parent, inputs: inputs}
			}
		}
	}
	return nil
}

// Scrub returns a check of the nth file, counting round and round, or nil if there
// is none. A failed check shows in Repairs.
func (t *Table) Scrub(n int) *Chore {
	if len(t.segments) == 0 || t.segments[n%len(t.segments)].Packed != nil {
		return nil
	}
	s := t.segments[n%len(t.segments)]
	return &Chore{table: t, result: s.cutRange, checked: s}
}

// Repairs returns, for each damaged file, the chores of which any one mends it. The
// File of each is to be fetched from another replica first: the file itself, or one
// that the other replica may have merged it into by now.
func (t *Table) Repairs() [][]*Chore {
	var repairs [][]*Chore
	for _, s := range t.segments {
		if isDamaged(s) {
			var choices []*Chore
			for r, ok := s.cutRange, true; ok && r.Last <= t.cuts; r, ok = r.parent() {
				choices = append(choices, &Chore{table: t, result: r})
			}
			repairs = append(repairs, choices)
		}
	}
	return repairs
}

func isDamaged(s *segment) bool { return s.damaged.Load() }

func (t *Table) within(r cutRange) []*segment {
	return slices.DeleteFunc(slices.Clone(t.segments), func(s *segment) bool { return !r.contains(s.cutRange) })
}

// Run does the work. A new file is read back before its inputs may go.
func (c *Chore) Run() error {
	if c.inputs != nil {
		err := platform.WriteAtomic(c.table.fs, c.table.path(c.result), func(w io.Writer) error {
			return encodeFile(w, c.result, c.table.merged(c.inputs))
		})
		if err != nil {
			return err
		}
	}
	c.names = newClaimNames()
	for r, err := range c.table.records(&segment{segmentInfo: segmentInfo{cutRange: c.result}}, nil) {
		if err != nil {
			if c.checked != nil {
				c.checked.damaged.Store(true)
			}
			return err
		}
		c.names.add(&r)
	}
	if c.names.shrink(); c.checked != nil {
		c.checked.names.Store(c.names)
	}
	return nil
}

// merged yields the records of all the segments in order.
func (t *Table) merged(segments []*segment) iter.Seq2[record, error] {
	if len(segments) == 1 {
		return t.records(segments[0], nil)
	}
	return func(yield func(record, error) bool) {
		next, stop := iter.Pull2(t.merged(segments[:len(segments)/2]))
		defer stop()
		left, leftErr, more := next()
		for right, err := range t.merged(segments[len(segments)/2:]) {
			for ; more && (leftErr != nil || err == nil && left.compare(right) <= 0); left, leftErr, more = next() {
				if !yield(left, leftErr) || leftErr != nil {
					return
				}
			}
			if !yield(right, err) || err != nil {
				return
			}
		}
		for more && yield(left, leftErr) {
			left, leftErr, more = next()
		}
	}
}

// Finish puts the file of a chore that ran without error in place of what it holds.
// It does nothing if those records have been merged or forgotten meanwhile.
func (c *Chore) Finish() {
	t := c.table
	parts := t.within(c.result)
	if c.checked != nil || len(parts) == 0 || parts[0].First != c.result.First || parts[len(parts)-1].Last != c.result.Last {
		return
	}
	whole := &segment{segmentInfo: segmentInfo{cutRange: c.result, Horizon: parts[len(parts)-1].Horizon}}
	whole.names.Store(c.names)
	i := slices.Index(t.segments, parts[0])
	segments := slices.Replace(slices.Clone(t.segments), i, i+len(parts), whole)
	t.mu.Lock()
	t.segments = segments
	t.mu.Unlock()
}

// Obsolete returns those of the names that are archive files whose records have
// been merged or forgotten.
func (t *Table) Obsolete(names []string) []string {
	first := t.cuts + 1
	if len(t.segments) > 0 {
		first = t.segments[0].First
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		r, ok := parseName(strings.TrimSuffix(name, platform.TempSuffix))
		merged := slices.ContainsFunc(t.segments, func(s *segment) bool { return s.cutRange != r && s.contains(r) })
		return !ok || !merged && r.Last >= first
	})
}
