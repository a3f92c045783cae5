package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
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
	byEnd, byID, lengths := map[uint64][]*piece{}, map[string][]*piece{}, map[int]bool{}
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
		byID[c.flows.ID], lengths[c.Flows] = append(byID[c.flows.ID], c), true
	}
	for _, c := range pieces {
		var copied *piece
		find := func(others []*piece) {
			if i := slices.IndexFunc(others, func(other *piece) bool { return mayBeCopies(c, other) }); i >= 0 {
				copied = others[i]
			}
		}
		var run records.Digest
		startErr := im.set.EachFlow(ctx, c.flows, func(flow *wire.Flow, scope wire.Scope) {
			if run.Add(flow); lengths[run.Flows] {
				find(byID[run.ID(scope)])
			}
		})
		if err := cmp.Or(startErr, im.eachPair(ctx, c.flows, c.scope, func(sum uint64, _ bool) { find(byEnd[sum]) })); err != nil {
			return err
		}
		if copied != nil {
			return fmt.Errorf("%s has the rows with which %s begins or ends, and %w; give each line only once, or join them into one file if they are different calls",
				c.file.Name, copied.file.Name, errMayRepeat)
		}
	}
	return nil
}

func mayBeCopies(a, b *piece) bool {
	first, last := max(a.First.UnixNano(), b.First.UnixNano()), min(a.Last.UnixNano(), b.Last.UnixNano())
	// Files that begin with the same import are one log's, however little they have grown.
	grown := len(a.before) > 0 && len(b.before) > 0 && a.before[0] == b.before[0] && a.before[0] != unchained
	return mayRepeat(a, b) && (first < last || first == last && (first%1e9 != 0 || grown))
}
