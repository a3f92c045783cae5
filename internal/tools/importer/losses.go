package importer

import (
	"context"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// A loss is a source without batches. It stands for calls that are missing from first to last.
type loss struct {
	name        string
	first, last int64
	records.Missed
}

// lossesOf returns what the files say that they lack. They tell when that was noticed, and not when it was.
func lossesOf(files []*records.File) (losses []loss) {
	for _, f := range files {
		if len(f.Batches) > 0 && f.Missed != (records.Missed{}) {
			first, last := spanOf(f)
			if f.LastSeen != 0 {
				first, last = min(first, f.FirstSeen), max(last, f.LastSeen)
			}
			losses = append(losses, loss{api.ImportPrefix + f.ID + "-lost", first, last, f.Missed})
		}
	}
	return losses
}

// noteRefused makes a loss of those flows of a refused batch that are within history. Its caller holds mu.
func (im *importer) noteRefused(h wire.Header, flows []wire.Flow) {
	l, history := loss{name: fmt.Sprintf("%s-lost-%d", h.Source, h.Seq), first: math.MaxInt64}, im.expiredBefore()
	for i := range flows {
		if t := flows[i].Time; t >= history {
			l.first, l.last, l.Lost = min(l.first, t), max(l.last, t), l.Lost+1
		}
	}
	if l.Lost > 0 {
		im.losses = append(im.losses, l)
	}
}

// reportLosses goes before the holds end, so that no window is final without its notice. A notice
// runs from a source's previous statement to the one that tells of the loss.
func (im *importer) reportLosses(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	for _, l := range im.losses {
		group.Go(func() error {
			h := wire.Header{Source: l.name, Run: run, WatchingSince: windowStart(l.first), CompleteBefore: l.first}
			if err := im.say(ctx, h); err != nil {
				return err
			}
			h.CompleteBefore, h.Last, h.Lost, h.Blind = l.last, true, l.Lost, l.Blind
			return im.say(ctx, h)
		})
	}
	return group.Wait()
}
