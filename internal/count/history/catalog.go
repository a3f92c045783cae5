package history

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// ErrCoarse means that a range cuts through an hour that is kept only whole.
var ErrCoarse = errors.New("history that old is kept only as whole hours")

// A File is an entry in the catalog.
type File struct {
	Span
	Bytes int64
}

// A Catalog lists a shard's files. It is immutable: each change returns a new one.
// A span with no flows has no file, so years between two windows cost nothing.
type Catalog struct {
	// The files hold every window in [Start, Sealed), and those before Fine only as
	// whole hours. Start and Fine are whole hours, and Sealed is a whole minute.
	// None of them retreats.
	Start, Fine, Sealed hop.Window
	// Trimmed is how far the disk budget has pushed Start, here or on a replica that this one is to follow.
	Trimmed hop.Window
	// While Drafting, the windows from Exact on are not final, and their files are drafts. Exact never retreats.
	Drafting bool       `cbor:",omitempty"`
	Exact    hop.Window `cbor:",omitempty"`
	// Levels has the files of each of Lengths, oldest first.
	Levels [len(Lengths)][]File
}

func levelOf(s Span) int { return slices.Index(Lengths[:], s.Length) }

// All yields every file.
func (c *Catalog) All() iter.Seq[File] {
	return slices.Values(slices.Concat(c.Levels[:]...))
}

// Bytes returns the size of all the files.
func (c *Catalog) Bytes() (total int64) {
	for _, files := range c.Levels {
		for i := range files {
			total += files[i].Bytes
		}
	}
	return total
}

// from returns the files of a level that end after w.
func (c *Catalog) from(level int, w hop.Window) []File {
	files := c.Levels[level]
	return files[sort.Search(len(files), func(i int) bool { return files[i].End() > w }):]
}

// NextWithRows returns the first window from w on that a file may have rows of, or one past all others.
func (c *Catalog) NextWithRows(w hop.Window) hop.Window {
	next := hop.Forever.Window()
	if hours := c.from(levelOf(Span{Length: Hour}), w); len(hours) > 0 && max(w, hours[0].Start) < c.Fine {
		next = hours[0].Start
	}
	if minutes := c.from(0, w); len(minutes) > 0 {
		next = min(next, minutes[0].Start)
	}
	return max(w, next)
}

// Has reports whether s has a file.
func (c *Catalog) Has(s Span) bool {
	files := c.from(levelOf(s), s.Start)
	return len(files) > 0 && files[0].Span == s
}

// With adds a file, which must be the newest of its length, apart from any drafts. A minute seals every
// window before its end.
func (c *Catalog) With(f File) *Catalog {
	next, level := *c, levelOf(f.Span)
	later := c.from(level, f.Start)
	if len(later) > 0 && (later[0].Start < f.End() || later[0].Draft == 0) {
		panic(fmt.Sprintf("BUG: history file %s is out of order", f.Name()))
	}
	next.Levels[level] = slices.Insert(slices.Clip(c.Levels[level]), len(c.Levels[level])-len(later), f)
	next.Sealed = max(c.Sealed, f.End())
	return &next
}

// UnsealedHour returns the hour that is being sealed, and whether it can still be sealed whole:
// none of its minutes has a file, and every earlier hour has its own.
func (c *Catalog) UnsealedHour() (Span, bool) {
	hour := Span{Start: Floor(c.Sealed, Hour), Length: Hour}
	_, pending := c.NextRollUp()
	return hour, !pending && !c.Drafting && len(c.from(0, hour.Start)) == 0
}

// UnsummedHour returns the oldest hour that has flows and lacks its own final file.
func (c *Catalog) UnsummedHour() (Span, bool) {
	if minutes := c.from(0, c.finalEnd(levelOf(Span{Length: Hour}))); len(minutes) > 0 {
		return Span{Start: Floor(minutes[0].Start, Hour), Length: Hour}, true
	}
	return Span{}, false
}

// WithOnly adds the file of UnsealedHour or UnsummedHour. That hour and all before it then have no detail and no drafts.
func (c *Catalog) WithOnly(hour File) *Catalog {
	if c.Drafting {
		c = c.ExactTo(hour.End())
	}
	next := c.With(hour)
	next.Fine = hour.End()
	next.dropExpired()
	return next
}

// SealedTo records that no window before w, a whole minute, is still to be added.
func (c *Catalog) SealedTo(w hop.Window) *Catalog {
	next := *c
	next.Sealed = max(c.Sealed, w)
	return &next
}

// NextRollUp returns a span that is sealed, has flows and lacks its file. Shorter
// ones come first, so that the longer can be made from them.
func (c *Catalog) NextRollUp() (Span, bool) {
	for level := 1; level < len(Lengths); level++ {
		after := max(Ceil(c.Start, Lengths[level]), c.finalEnd(level))
		if span, ok := c.firstWithParts(level, after); ok && span.End() <= c.ExactBefore() {
			return span, true
		}
		if span, ok := c.nextDraftRollUp(level); ok {
			return span, true
		}
	}
	return Span{}, false
}

// finalEnd returns the end of a level's last file that is no draft, or 0.
func (c *Catalog) finalEnd(level int) hop.Window {
	files := c.Levels[level]
	if final := sort.Search(len(files), func(i int) bool { return files[i].Draft != 0 }); final > 0 {
		return files[final-1].End()
	}
	return 0
}

// firstWithParts returns the first span of a level, from a window on, that has files of the level below.
func (c *Catalog) firstWithParts(level int, from hop.Window) (Span, bool) {
	parts := c.from(level-1, from)
	if len(parts) == 0 {
		return Span{}, false
	}
	return Span{Start: Floor(parts[0].Start, Lengths[level]), Length: Lengths[level]}, true
}

// PartBytes returns the size of the files that a roll-up is made from.
func (c *Catalog) PartBytes(s Span) (total int64) {
	for _, f := range c.from(levelOf(s)-1, s.Start) {
		if f.Start >= s.End() {
			break
		}
		total += f.Bytes
	}
	return total
}

// Expired reports whether the file of s is of no further use. A day that has lost
// its first hours is: no range holds all of it.
func (c *Catalog) Expired(s Span) bool {
	return s.Start < c.Start || s.Length < Hour && s.Start < c.Fine || s.Draft != 0 && s.Start < Floor(c.Exact, Minute)
}

// Expire drops the windows before start, the detail of those before fine, and then
// the oldest hours until the files fit the budget. It never goes into the hour that
// is being sealed or has drafts, nor drops detail that is still to be rolled up.
//
// Invariant: a file that is kept only for a while costs no hour its place.
func (c *Catalog) Expire(start, fine hop.Window, budget int64) *Catalog {
	next, limit := *c, Floor(c.ExactBefore(), Hour)
	next.Start = max(c.Start, min(start, limit))
	if span, pending := next.NextRollUp(); !pending || span.Length > Hour {
		next.Fine = max(c.Fine, min(fine, limit))
	}
	next.dropExpired()
	for next.lastingBytes(fine) > budget {
		oldest := limit
		for f := range next.All() {
			oldest = min(oldest, f.Start)
		}
		if oldest == limit {
			break
		}
		next.Start = Floor(oldest, Hour) + Hour
		next.Trimmed = max(next.Trimmed, next.Start)
		next.dropExpired()
	}
	return &next
}

// lastingBytes is Bytes without the drafts, and the detail before fine that waits for its roll-up.
func (c *Catalog) lastingBytes(fine hop.Window) (total int64) {
	for _, files := range c.Levels {
		for _, f := range files {
			if isDueToGo := f.Length < Hour && f.Start < fine; f.Draft == 0 && !isDueToGo {
				total += f.Bytes
			}
		}
	}
	return total
}

func (c *Catalog) dropExpired() {
	for level, files := range c.Levels {
		c.Levels[level] = files[sort.Search(len(files), func(i int) bool { return !c.Expired(files[i].Span) }):]
	}
}

// cover returns the fewest files that hold just the windows [from, to), apart from
// the minutes at either end, which may hold more.
func (c *Catalog) cover(from, to hop.Window) ([]Span, error) {
	if from >= to {
		return nil, nil
	}
	for _, w := range []hop.Window{from, to} {
		if c.Start < w && w < c.Fine && w%Hour != 0 {
			return nil, fmt.Errorf("%w, up to %s", ErrCoarse, c.Fine.Start().UTC())
		}
	}
	return c.appendCover(nil, len(Lengths)-1, from, to), nil
}

func (c *Catalog) appendCover(dst []Span, level int, from, to hop.Window) []Span {
	if level < 0 || from >= to {
		return dst
	}
	for _, f := range c.from(level, from) {
		if f.Start >= to {
			break
		}
		if level == 0 || from <= f.Start && f.End() <= to {
			dst = append(c.appendCover(dst, level-1, from, f.Start), f.Span)
			from = f.End()
		}
	}
	return c.appendCover(dst, level-1, from, to)
}
