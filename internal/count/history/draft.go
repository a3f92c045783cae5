package history

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Windows close while some of their flows are parked. Their other rows are then sealed into drafts, which
// are read and rolled up as any file is. A minute's draft also keeps the rows that it was made from, so that
// it can be sealed again once the parked flows are back.

// A Draft is zero for a file that is final. Otherwise it is one more than how many of the file's first windows are.
// Replicas may write drafts at different moments. Those of one name have the same hops, and differ at most in
// how they follow the middleboxes that are in doubt.
type Draft int8

// ExactBefore returns the first window that no file has in its final form.
func (c *Catalog) ExactBefore() hop.Window {
	if c.Drafting {
		return c.Exact
	}
	return c.Sealed
}

// DraftingFrom records that the windows from w on are not final, unless that is known of earlier ones.
func (c *Catalog) DraftingFrom(w hop.Window) *Catalog {
	next := *c
	if !c.Drafting {
		next.Drafting, next.Exact = true, max(w, c.Sealed)
	}
	return &next
}

// NextMinute returns the span of the minute that is to be sealed next.
func (c *Catalog) NextMinute() Span {
	s := Span{Start: c.Sealed, Length: Minute}
	if c.Drafting {
		s.Draft = Draft(1 + max(0, c.Exact-s.Start))
	}
	return s
}

// FirstDraft returns the oldest minute that has a draft.
func (c *Catalog) FirstDraft() (Span, bool) {
	if files := c.from(0, c.Exact); c.Drafting && len(files) > 0 {
		return files[0].Span, true
	}
	return Span{}, false
}

// ExactTo records that all windows before w are final, and drops the drafts that have any whole minute of those.
// No draft may be left that a final file has not replaced.
func (c *Catalog) ExactTo(w hop.Window) *Catalog {
	next := *c
	next.Exact = max(c.Exact, min(w, c.Sealed))
	next.Drafting = next.Exact < c.Sealed
	for level, files := range c.Levels {
		next.Levels[level] = slices.DeleteFunc(slices.Clone(files), func(f File) bool { return f.Draft != 0 && next.Expired(f.Span) })
	}
	return &next
}

// Resealed takes the final file of the oldest minute that was not exact.
func (c *Catalog) Resealed(f File) *Catalog { return c.ExactTo(f.End()).With(f) }

// nextDraftRollUp is NextRollUp for the drafts of one level. None has the oldest minute that is not exact,
// since that is the next to change.
func (c *Catalog) nextDraftRollUp(level int) (Span, bool) {
	after := Ceil(Floor(c.Exact, Minute)+1, Lengths[level])
	if files := c.Levels[level]; len(files) > 0 {
		after = max(after, files[len(files)-1].End())
	}
	span, ok := c.firstWithParts(level, after)
	span.Draft = 1
	return span, ok && c.Drafting && span.End() <= c.Sealed
}

// Rows returns what Builder.Rows had for a minute's draft.
func (s *Store) Rows(span Span) (rows []byte, _ error) {
	err := s.each([]Span{span}, func(r *reader) (err error) {
		rows, err = r.source.read(r.file, nil)
		return err
	})
	return rows, err
}

// MinuteBytes returns the size of the file of the minute that starts at w, or 0.
func (c *Catalog) MinuteBytes(w hop.Window) int64 {
	if files := c.from(0, w); len(files) > 0 && files[0].Start == w {
		return files[0].Bytes
	}
	return 0
}
