package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// An import is known by the rows that its file gives alone. What is sent may differ: a capture's strays are left out,
// and a call counts at its earliest row.
//
// Invariant: an import's batches never change. So its origin says how they were amended when it was first begun.

func (c *piece) noteAmendments() {
	c.Origin.Redated, c.Origin.Strays, c.Origin.StraySum = c.file.RepeatedRows > 0, c.flows.Strays, c.straySum()
	c.began = c.Origin
}

func (c *piece) straySum() string {
	if c.flows.Strays == 0 {
		return ""
	}
	return sumText(c.flows.StraySum, "")
}

// amend gives each piece that is to be sent the batches that its import began with.
func (im *importer) amend(ctx context.Context) (err error) {
	for _, c := range im.pieces {
		switch {
		case c.counted || err != nil:
		case c.began.Redated:
			c.flows, err = im.set.Redated(ctx, c.flows, c.file, records.Rows{Start: c.began.HeldFrom, End: c.began.Rows})
		case c.began.StraySum == c.straySum():
		case c.began.Strays == 0:
			c.flows = c.flows.WithStrays()
		case slices.ContainsFunc(im.earlier.Imports, func(i api.Import) bool { return i.Name == c.Name && i.State == api.ImportDone }):
			c.counted = true
		default:
			err = fmt.Errorf("%s has an unfinished import that was begun beside other captures, which showed some of its events to be no calls; give it with the captures that it had then", c.file.Name)
		}
	}
	return err
}
