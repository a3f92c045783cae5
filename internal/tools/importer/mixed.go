package importer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// A file may have some lines of another among new ones, and no sample need be one of those.

// checkMixed refuses a file if any of its flows that could still count may be in a file that is not at hand.
// The instant at which one file goes on from another is left to their samples.
func (im *importer) checkMixed(ctx context.Context, f *records.File, marks []mark) error {
	first, last := spanOf(f)
	isCapture := f.LastSeen != 0
	marks = slices.DeleteFunc(slices.Clone(marks), func(m mark) bool {
		return m.file != nil || windowStart(m.First) > last || m.Last < windowStart(first) ||
			!isCapture && (m.Last <= first || m.First >= last) || im.hasFile(m.id)
	})
	if len(marks) == 0 {
		return nil
	}
	var origin *mark
	open := im.finalBefore()
	err := im.eachFlow(ctx, f, func(flow *wire.Flow, network string, sum uint64) {
		if origin != nil || flow.Time < open {
			return
		}
		t, window := traceOf(flow, network, sum), windowStart(flow.Time)
		if isCapture { // Each capture dates a connection by its own first event in a window, and a node may change its port.
			t.flow.rank, t.port = 0, 0
		}
		for i := range marks {
			m := &marks[i]
			// Two nodes see one event at two times, so captures that are not in turn are compared by whole windows.
			beside := first <= m.Last && m.First <= last
			goesOnInIt := isCapture && (beside || m.Continues) && window == windowStart(m.First)
			goesOnFromIt := isCapture && (beside || f.Hubble.Continues) && window == windowStart(m.Last)
			if (flow.Time >= m.First || goesOnInIt) && (flow.Time <= m.Last || goesOnFromIt) && !m.Sketch.lacks(t) {
				origin = m
				return
			}
		}
	})
	switch {
	case err != nil || origin == nil:
		return err
	case isCapture:
		return mayRepeat(f, origin.title(), "a connection may be in both in one window, which counts once only if both captures are in one command")
	}
	return im.doubt(ctx, f, origin, false)
}

const (
	// rowsPerPile is about how many fingerprints are in memory at once.
	rowsPerPile = 4 << 20
	// A row in a pile is a fingerprint and the number of its file.
	rowBytes = 8 + 4
)

// checkEqualRows refuses two files of this import that have an equal row with a source port, unless both
// have passed before. The whole second at which a file begins or ends is left to the samples.
func (im *importer) checkEqualRows(ctx context.Context, checked map[string]bool) error {
	files := overlapping(im.files)
	if im.compared || !slices.ContainsFunc(files, func(f *records.File) bool { return !checked[f.ID] }) {
		return nil
	}
	flows := 0
	for _, f := range files {
		flows += f.Flows
	}
	piles := make([]pile, flows/rowsPerPile+1)
	for i := range piles {
		stage, err := os.CreateTemp("", "leasemap-rows-")
		if err != nil {
			return err
		}
		_ = os.Remove(stage.Name())
		defer func() { _, _ = stage.Close(), os.Remove(stage.Name()) }()
		piles[i] = pile{stage, bufio.NewWriterSize(stage, 64<<10)}
	}
	open := im.finalBefore()
	for i, f := range files {
		first, last := spanOf(f)
		if err := im.eachFlow(ctx, f, func(flow *wire.Flow, _ string, sum uint64) {
			if t := flow.Time; flow.SrcPort != 0 && t >= open && (t%1e9 != 0 || first < t && t < last) {
				piles[sum%uint64(len(piles))].add(row{sum, uint32(i)})
			}
		}); err != nil {
			return err
		}
	}
	for _, p := range piles {
		rows, err := p.sorted()
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		for i := 1; i < len(rows); i++ {
			a, b := files[rows[i-1].file], files[rows[i].file]
			if rows[i-1].sum == rows[i].sum && a != b && (!checked[a.ID] || !checked[b.ID]) {
				return mayRepeat(b, a.Name, "they have a row with the same time, addresses and ports")
			}
		}
	}
	im.compared = true
	return nil
}

// overlapping returns the files that share some time with another.
func overlapping(files []*records.File) (some []*records.File) {
	spans := map[*records.File][2]int64{}
	for _, f := range files {
		if first, last := spanOf(f); len(f.Batches) > 0 {
			spans[f] = [2]int64{first, last}
		}
	}
	for _, f := range files {
		own, ok := spans[f]
		for g, other := range spans {
			if ok && g != f && own[0] <= other[1] && other[0] <= own[1] {
				some = append(some, f)
				break
			}
		}
	}
	return some
}

type row struct {
	sum  uint64
	file uint32
}

// A pile keeps rows in a temporary file.
type pile struct {
	stage  *os.File
	writer *bufio.Writer
}

// add leaves any error to sorted.
func (p pile) add(r row) {
	_, _ = p.writer.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(p.writer.AvailableBuffer(), r.sum), r.file))
}

func (p pile) sorted() ([]row, error) {
	flushed := p.writer.Flush()
	size, err := p.stage.Seek(0, io.SeekCurrent)
	if err = errors.Join(flushed, err); err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := p.stage.ReadAt(data, 0); err != nil {
		return nil, err
	}
	rows := make([]row, 0, size/rowBytes)
	for r := range slices.Chunk(data, rowBytes) {
		rows = append(rows, row{binary.LittleEndian.Uint64(r), binary.LittleEndian.Uint32(r[8:])})
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.sum, b.sum) })
	return rows, nil
}
