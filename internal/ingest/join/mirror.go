package join

import (
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// An undirected record is decoded as two flows: itself, and then its mirror, which goes from its
// destination to its source. Nothing after the decoder tells the two apart.

// mirror gives each undirected record its mirror, in a column of sources and that of their
// destinations. It reuses their memory, and they must share none.
func mirror[T any](srcs, dsts []T, marks []uint32) ([]T, []T) {
	srcs, dsts = repeat(srcs, marks), repeat(dsts, marks)
	for i, at := 0, 0; at < len(srcs); i, at = i+1, at+1 {
		if marks[i]&wire.MarkUndirected != 0 {
			at++
			srcs[at], dsts[at] = dsts[at], srcs[at]
		}
	}
	return srcs, dsts
}

// repeat doubles the values of the undirected records in a column, which may be nil. It reuses the column's memory.
func repeat[T any](column []T, marks []uint32) []T {
	n, at := len(column), len(column)
	for _, m := range marks[:n] {
		at += int(oneIf(m&wire.MarkUndirected != 0))
	}
	column = slices.Grow(column, at-n)[:at]
	for i := n - 1; i >= 0; i-- {
		value, copies := column[i], 1+int(oneIf(marks[i]&wire.MarkUndirected != 0))
		column[at-1], column[at-copies] = value, value
		at -= copies
	}
	return column
}

// rawFlows returns a batch's flows in p with all their fields, as chunks yields them, in dst's memory.
func (d *decoder) rawFlows(dst []wire.Flow, b *wire.Batch, p Period) []wire.Flow {
	openWithin(&d.raw, b, p)
	flows := repeat(d.raw.AppendFlows(dst[:0]), d.raw.Marks())
	for i := 0; i < len(flows); i++ {
		if flows[i].Undirected {
			i++
			f := &flows[i]
			f.Src, f.Dst, f.SrcPort, f.DstPort = f.Dst, f.Src, f.DstPort, f.SrcPort
		}
	}
	return flows
}
