package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// checkCopies refuses two files of a command that are called distinct, and share more than chance gives two logs: one begins
// with all the other's flows, or has its first or last two with source ports. One whole second shows nothing, since a log may be cut within it.
func (im *importer) checkCopies(ctx context.Context) error {
	if !im.Distinct {
		return nil
	}
	pieces := slices.DeleteFunc(slices.Clone(im.pieces), func(a *piece) bool {
		return !slices.ContainsFunc(im.pieces, func(b *piece) bool { return mayBeCopies(a, b) })
	})
	byEnd := map[uint64][]*piece{}
	for _, c := range pieces {
		var head, tail uint64
		if err := im.eachPair(ctx, endsOf(c.flows), c.scope, func(sum uint64, ports bool) {
			if ports {
				head, tail = cmp.Or(head, sum), sum
			}
		}); err != nil {
			return err
		}
		byEnd[head], byEnd[tail] = append(byEnd[head], c), append(byEnd[tail], c)
	}
	for _, c := range pieces {
		copied, startErr := im.shorterCopy(ctx, c, pieces)
		if err := cmp.Or(startErr, im.eachPair(ctx, c.flows, c.scope, func(sum uint64, _ bool) {
			if i := slices.IndexFunc(byEnd[sum], func(other *piece) bool { return mayBeCopies(c, other) }); i >= 0 {
				copied = byEnd[sum][i]
			}
		})); err != nil {
			return err
		}
		if copied != nil {
			return fmt.Errorf("%s has the rows with which %s begins or ends, and %w; give each line only once, or join them into one file if they are different calls",
				c.file.Name, copied.file.Name, errMayRepeat)
		}
	}
	return nil
}

// shorterCopy returns a new piece among some with whose whole file c's begins, or nil.
func (im *importer) shorterCopy(ctx context.Context, c *piece, pieces []*piece) (*piece, error) {
	var others []*api.Import
	for _, other := range pieces {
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
	return pieces[slices.IndexFunc(pieces, func(other *piece) bool { return &other.Import == begun[0] })], err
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
