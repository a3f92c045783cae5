package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// checkCopies refuses two files of a command that are called distinct, if one begins with all the other's flows.
// One whole second shows nothing, since a log may be cut within it.
func (im *importer) checkCopies(ctx context.Context) error {
	for i := 0; i < len(im.pieces) && im.Distinct; i++ {
		c := im.pieces[i]
		if copied, err := im.shorterCopy(ctx, c); err != nil {
			return err
		} else if copied != nil {
			return fmt.Errorf("%s begins with all the rows of %s, and %w; give each line only once, or join them into one file if they are different calls",
				c.file.Name, copied.file.Name, errMayRepeat)
		}
	}
	return nil
}

// shorterCopy returns a new piece with whose whole file c's begins, or nil.
func (im *importer) shorterCopy(ctx context.Context, c *piece) (*piece, error) {
	var others []*api.Import
	for _, other := range im.pieces {
		if !other.known && mayBeCopies(c, other) {
			others = append(others, &other.Import)
		}
	}
	if len(others) == 0 {
		return nil, nil
	}
	begun, _, err := im.beginnings(ctx, c.file, c.flows.Batches[0].Scope, others)
	if len(begun) == 0 {
		return nil, err
	}
	return im.pieces[slices.IndexFunc(im.pieces, func(other *piece) bool { return &other.Import == begun[0] })], err
}

func mayBeCopies(a, b *piece) bool {
	first, last := max(a.First.UnixNano(), b.First.UnixNano()), min(a.Last.UnixNano(), b.Last.UnixNano())
	if !mayRepeat(a, b) || first > last {
		return false
	}
	grown := func(c *piece) bool { return len(c.before) > 0 && c.before[0] != unchained }
	if grown(a) && grown(b) { // The imports that they begin with tell, however they have grown.
		return a.before[0] == b.before[0]
	}
	return first < last || first%1e9 != 0
}
