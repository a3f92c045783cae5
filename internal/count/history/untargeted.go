package history

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// UntargetedBefore returns the end of the last file that has rows of release 0.4.1 or earlier, which lack their targets, or 0.
// Such files come first, so it stops at the first with only later rows.
func (s *Store) UntargetedBefore(c *Catalog) (before hop.Window, err error) {
	spans := c.appendCover(nil, levelOf(Span{Length: Hour}), c.Start, c.Fine)
	for _, span := range c.appendCover(spans, levelOf(Span{Length: Minute}), c.Fine, c.Sealed) {
		var ways []portRun
		if err := s.read(span, false, func(r *reader) error { ways = r.ways; return nil }); err != nil {
			return 0, &FileError{span, err}
		}
		if slices.ContainsFunc(ways, func(w portRun) bool {
			return w.entry.KeepsPort() && !w.kind.Logged() && !w.kind.ByPort() && w.target == w.textEnd
		}) {
			before = span.End()
		} else if slices.ContainsFunc(ways, func(w portRun) bool { return w.target < w.textEnd }) {
			break
		}
	}
	return before, nil
}

// coverApart is cover with no file that has windows on both sides of w, unless only whole hours are kept there.
func (c *Catalog) coverApart(from, w, to hop.Window) ([]Span, error) {
	if w < c.Fine {
		w = Ceil(w, Hour)
	}
	if w <= from || w >= to {
		return c.cover(from, to)
	}
	early, err := c.cover(from, w)
	if err != nil {
		return nil, err
	}
	late, err := c.cover(w, to)
	return append(early, late...), err
}
