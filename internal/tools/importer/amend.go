package importer

import (
	"context"
	"fmt"
	"math"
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
			err = im.redate(ctx, c)
		case c.began.StraySum == c.straySum():
		case c.began.Strays == 0:
			c.flows = c.flows.WithStrays()
		case im.isDone(c):
			c.counted = true
		default:
			err = fmt.Errorf("%s has an unfinished import that was begun beside other captures, which showed some of its events to be no calls; give it with the captures that it had then", c.file.Name)
		}
	}
	return err
}

// redate dates a piece's calls by the rows that followed it as it began. In another export those have other numbers, and late ones may lie among them.
func (im *importer) redate(ctx context.Context, c *piece) error {
	var ahead records.Rows
	if c.began.HeldFrom > 0 {
		moved := c.flows.Rows(c.flows.Batches[0].Scope).End - c.began.End
		ahead = records.Rows{Start: c.began.HeldFrom + moved, End: c.began.Rows + moved}
	}
	for _, rows := range []records.Rows{ahead, {Start: ahead.Start, End: math.MaxInt}} {
		dated, err := im.set.Redated(ctx, c.flows, c.file, rows)
		if err != nil {
			return err
		}
		if !c.begun && im.finalized {
			c.Origin.Dated = dated.ID
		}
		if c.began.Dated == "" || c.began.Dated == dated.ID {
			c.flows = dated
			return nil
		}
	}
	if im.isDone(c) {
		c.counted = true
		return nil
	}
	return fmt.Errorf("%s has the rows of an unfinished import, but not the later ones that dated its calls, and %w; give the file that it had then", c.file.Name, errMayRepeat)
}

func (im *importer) isDone(c *piece) bool {
	return slices.ContainsFunc(im.earlier.Imports, func(i api.Import) bool { return i.Name == c.Name && i.State == api.ImportDone })
}
