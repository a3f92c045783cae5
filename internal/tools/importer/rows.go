package importer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

const (
	// rowsPerSpillFile is about how many rows are in memory at once.
	rowsPerSpillFile = 4 << 20
	rowBytes         = 8 + 2 + 4
)

// A row stands for a flow of a piece. Its sum covers the time, the addresses, their network and the callee's port.
type row struct {
	sum   uint64
	port  uint16
	piece uint32
}

// units are those to which an export may round its times, the coarsest first.
var units = []int64{60e9, 1e9, 1e8, 1e7, 1e6, 1e5, 1e4, 1e3, 100, 10, 1}

// unitOf returns the coarsest unit, up to a given one, in which a time is whole.
func unitOf(t, atMost int64) int64 {
	return units[slices.IndexFunc(units, func(unit int64) bool { return unit <= atMost && t%unit == 0 })]
}

// checkEqualRows refuses two files of this command that have an equal row, unless both rows were imported before.
// A row without a source port equals one with any, and a time equals one that it may have been rounded from.
func (im *importer) checkEqualRows(ctx context.Context) error {
	if im.Distinct {
		return nil
	}
	unit := map[*piece]int64{}
	for _, p := range im.pieces {
		// A unit is a file's, and one instant on the minute does not show that its seconds were cut.
		first, last := records.FlowSpan(p.file)
		if unit[p] = unitOf(first.UnixNano(), unitOf(last.UnixNano(), units[0])); first.Equal(last) {
			unit[p] = min(unit[p], int64(time.Second))
		}
	}
	// meeting returns the pieces that may have the same row as another, where the coarser one's unit is wanted.
	meeting := func(wanted func(unit int64) bool) []*piece {
		return slices.DeleteFunc(slices.Clone(im.pieces), func(p *piece) bool {
			return !slices.ContainsFunc(im.pieces, func(q *piece) bool {
				u, times := max(unit[p], unit[q]), timesOf(&p.Import)
				return wanted(u) && mayRepeat(p, q) && timesOf(&q.Import).meets(span{times.first - u + 1, times.last + u - 1})
			})
		})
	}
	for _, p := range meeting(func(int64) bool { return true }) {
		if u := unit[p]; u > 1 {
			if err := im.set.EachFlow(ctx, p.file, func(flow *wire.Flow, _ wire.Scope) { u = unitOf(flow.Time, u) }); err != nil {
				return err
			}
			unit[p] = u
		}
	}
	for _, u := range units {
		pieces := meeting(func(coarser int64) bool { return coarser == u })
		if err := im.compareAt(ctx, u, pieces, func(a, b *piece) bool { return max(unit[a], unit[b]) == u && mayRepeat(a, b) }); err != nil {
			return err
		}
	}
	return nil
}

// compareAt compares the rows of some pairs of pieces, with their times rounded both down and up to a unit.
func (im *importer) compareAt(ctx context.Context, unit int64, pieces []*piece, compared func(a, b *piece) bool) error {
	flows := 0
	for _, p := range pieces {
		flows += p.Flows
	}
	spillFiles := make([]spillFile, (flows+rowsPerSpillFile-1)/rowsPerSpillFile)
	for i := range spillFiles {
		stage, err := os.CreateTemp("", "leasemap-rows-")
		if err != nil {
			return err
		}
		_ = os.Remove(stage.Name())
		defer func() { _, _ = stage.Close(), os.Remove(stage.Name()) }()
		spillFiles[i] = spillFile{stage, bufio.NewWriterSize(stage, 64<<10)}
	}
	var data []byte
	for i, p := range pieces {
		if err := im.set.EachFlow(ctx, p.flows, func(flow *wire.Flow, _ wire.Scope) {
			call := *flow
			call.SrcPort, call.Failed = 0, false
			for call.Time -= call.Time % unit; call.Time < flow.Time+unit; call.Time += unit {
				data = append(records.AppendForHash(data[:0], []wire.Flow{call}), networkOf(flow, p.scope)...)
				sum := xxhash.Sum64(data)
				spillFiles[sum%uint64(len(spillFiles))].add(row{sum, flow.SrcPort, uint32(i)})
			}
		}); err != nil {
			return err
		}
	}
	for _, p := range spillFiles {
		rows, err := p.sorted()
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		if err := compareRows(rows, pieces, compared); err != nil {
			return err
		}
	}
	return nil
}

func mayRepeat(a, b *piece) bool { return a.file != b.file && (!a.known || !b.known) }

// compareRows takes sorted rows.
func compareRows(rows []row, pieces []*piece, compared func(a, b *piece) bool) error {
	for i, r := range rows {
		for _, next := range rows[i+1:] {
			if next.sum != r.sum || r.port != 0 && next.port != r.port {
				break
			}
			if a, b := pieces[r.piece], pieces[next.piece]; compared(a, b) {
				return fmt.Errorf("%s and %s have rows with the same addresses and ports, and the same time as far as both give it, and %w; "+
					"give each line only once, or give --distinct if they are different calls", a.file.Name, b.file.Name, errMayRepeat)
			}
		}
	}
	return nil
}

// networkOf returns the scope's network if an end of a flow is in it. Its other ranges make no other flow of that.
func networkOf(flow *wire.Flow, scope api.Scope) string {
	if len(scope.Local) == 0 {
		return ""
	}
	ends := flow.API()
	if slices.ContainsFunc(scope.Local, func(r netip.Prefix) bool { return r.Contains(ends.Src.Addr()) || r.Contains(ends.Dst.Addr()) }) {
		return scope.Network
	}
	return ""
}

// A spillFile keeps rows in a temporary file.
type spillFile struct {
	stage  *os.File
	writer *bufio.Writer
}

// add leaves any error to sorted.
func (p spillFile) add(r row) {
	le := binary.LittleEndian
	_, _ = p.writer.Write(le.AppendUint32(le.AppendUint16(le.AppendUint64(p.writer.AvailableBuffer(), r.sum), r.port), r.piece))
}

func (p spillFile) sorted() ([]row, error) {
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
		rows = append(rows, row{binary.LittleEndian.Uint64(r), binary.LittleEndian.Uint16(r[8:]), binary.LittleEndian.Uint32(r[10:])})
	}
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(a.sum, b.sum), cmp.Compare(a.port, b.port), cmp.Compare(a.piece, b.piece))
	})
	return slices.Compact(rows), nil
}
