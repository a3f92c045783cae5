package records

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/wire"
)

// A Position says where in its file a flow came from. Each scope's rows of flows are numbered from 0,
// so a row keeps its number as the file grows.
type Position struct {
	Row int
	// FailedBy is the later row, of another observer, that made the flow a failed one, or 0.
	FailedBy int
	// Back is how many rows earlier the flow is of which this is another observer's witness, or 0.
	Back int
	// Stray says that earlier captures show it to be no call. It is then part of the file's ID, but of no batch.
	Stray bool
}

// Sum hashes a flow as its own row has it, in a form that never changes. The sums of a file's first rows add
// up to the same whatever follows them.
func (p Position) Sum(flow *wire.Flow) uint64 {
	own := [1]wire.Flow{*flow}
	own[0].Failed = flow.Failed && p.FailedBy == 0
	var buf [80]byte
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(AppendForHash(buf[:0], own[:]), uint64(p.Row)))
}

// Rewind gives a flow the outcome that it had when its file had so many rows.
func (p Position) Rewind(flow *wire.Flow, rows int) { flow.Failed = flow.Failed && p.FailedBy < rows }

// Rows bound the positions of some flows, and add up their sums. End is not included.
type Rows struct {
	Start, End int
	Sum        uint64
}

func (r *Rows) add(other Rows) {
	if r.End == 0 {
		r.Start = other.Start
	}
	*r = Rows{min(r.Start, other.Start), max(r.End, other.End), r.Sum + other.Sum}
}

// Rows returns those of the file's flows of a scope.
func (f *File) Rows(scope wire.Scope) (rows Rows) {
	for _, b := range f.Batches {
		if b.Scope == scope {
			rows.add(b.rows)
		}
	}
	return rows
}

func rowsOf(flows []wire.Flow, positions []Position) (rows Rows) {
	for i, p := range positions {
		rows.add(Rows{p.Row, p.Row + 1, p.Sum(&flows[i])})
	}
	return rows
}

// WithStrays returns a copy of a file whose batches keep their strays.
func (f *File) WithStrays() *File {
	whole := *f
	whole.Batches = mapped(f.Batches, func(b *Batch) *Batch {
		all := *b
		all.calls = extent{}
		return &all
	})
	return &whole
}

func withoutStrays(flows []wire.Flow, positions []Position) (calls []wire.Flow) {
	for i, p := range positions {
		if !p.Stray {
			calls = append(calls, flows[i])
		}
	}
	return calls
}

// encodePositions returns nil if they are just the rows from start on.
func encodePositions(positions []Position, start int) (data []byte) {
	plain := true
	for _, p := range positions {
		plain = plain && p == Position{Row: start}
		data, start = binary.AppendUvarint(binary.AppendVarint(data, int64(p.Row-start)), uint64(p.FailedBy)), p.Row+1
		data = binary.AppendUvarint(data, uint64(p.Back)<<1|packed.Bit(p.Stray))
	}
	if plain {
		return nil
	}
	return data
}

// cutPosition decodes the position that follows one.
func cutPosition(data []byte, after Position) (_ Position, rest []byte) {
	skipped, n := binary.Varint(data) // No data gives zeros.
	failedBy, m := binary.Uvarint(data[n:])
	back, k := binary.Uvarint(data[n+m:])
	return Position{after.Row + 1 + int(skipped), int(failedBy), int(back >> 1), back&1 == 1}, data[n+m+k:]
}
