package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A Builder makes one file. Its bytes depend only on what was added, not on the
// order, so every replica makes the same file.
type Builder struct {
	span    Span
	sum     collapse.Sum
	windows [][Minute]hop.Count // Beside sum.Rows, for a minute.
	totals  []Totals
	// For each hop from a proxy, a bit for each cell that has it.
	evidence map[hop.Key]int64
}

// NewBuilder starts the file of span.
func NewBuilder(span Span) *Builder {
	return &Builder{span: span, totals: make([]Totals, span.cells()), evidence: map[hop.Key]int64{}}
}

// AddWindow adds all the collapsed hops of w, and the evidence behind them.
func (b *Builder) AddWindow(w hop.Window, t collapse.Table, evidence collapse.Evidence) {
	cell := int(w-b.span.Start) % b.span.cells()
	if len(b.sum.Rows) == 0 { // Later windows have mostly the same rows.
		room := len(t.Rows) + len(t.Rows)/4
		b.sum.Rows, b.windows = make([]collapse.Row, 0, room), make([][Minute]hop.Count, 0, room)
	}
	var ids []collapse.PathID
	for _, p := range t.Paths {
		ids = append(ids, b.sum.Intern(p))
	}
	for i := range t.Rows {
		r := &t.Rows[i]
		b.totals[cell].Count(t.Paths[r.Path].Hop(r.Caller), r.Flows)
		n := b.sum.Row(ids[r.Path], r.Caller)
		b.sum.Rows[n].Add(&r.Total)
		if b.span.Length == Minute {
			if n == len(b.windows) {
				b.windows = append(bulk.Grow(b.windows, 1), [Minute]hop.Count{})
			}
			b.windows[n][cell] = b.windows[n][cell].Plus(r.Count)
		}
	}
	for k := range evidence.Hops() {
		b.evidence[k] |= 1 << cell
	}
}

// Totals sums all that was added.
func (b *Builder) Totals() (sum Totals) {
	for _, t := range b.totals {
		sum.Add(t)
	}
	return sum
}

// Bytes returns the file.
func (b *Builder) Bytes() []byte {
	b.mustBalance()
	f := footer{span: b.span, totals: b.totals}
	var listed []collapse.PathID
	for id, p := range b.sum.Paths {
		if p.Entry.Middlebox() {
			listed = append(listed, collapse.PathID(id))
		}
	}
	slices.SortFunc(listed, func(i, j collapse.PathID) int { return b.sum.Paths[i].Compare(b.sum.Paths[j]) })
	targets := make([]uint32, len(b.sum.Paths))
	for id, p := range b.sum.Paths {
		targets[id] = uint32(len(listed)) + uint32(p.Callee)
	}
	for target, id := range listed {
		targets[id] = uint32(target)
		f.add(b.sum.Paths[id])
	}

	var file []byte
	file, f.byCallee = b.appendBlocks(file, func(r *collapse.Row) hop.Key { return rowKey(targets[r.Path], uint32(r.Caller)) })
	file, f.byCaller = b.appendBlocks(file, func(r *collapse.Row) hop.Key { return rowKey(uint32(r.Caller), targets[r.Path]) })

	var evidence []hop.Row
	for _, k := range slices.Sorted(maps.Keys(b.evidence)) {
		evidence = append(evidence, hop.Row{Key: k, Count: hop.Count{Flows: b.evidence[k]}})
	}
	start := len(file)
	file = hop.AppendRows(file, evidence)
	f.evidence = extentFrom(file, start)
	return f.appendTo(file)
}

func (b *Builder) mustBalance() {
	var flows int64
	for _, r := range b.sum.Rows {
		flows += r.Flows
	}
	if want := b.Totals().Flows; flows != want {
		panic(fmt.Sprintf("BUG: the rows of %s have %d flows, and its totals %d", b.span.Name(), flows, want))
	}
}

// appendBlocks appends every row, in the order of key.
func (b *Builder) appendBlocks(file []byte, key func(*collapse.Row) hop.Key) ([]byte, []block) {
	type place struct {
		key hop.Key
		row int
	}
	order := make([]place, len(b.sum.Rows))
	for n := range b.sum.Rows {
		order[n] = place{key(&b.sum.Rows[n]), n}
	}
	slices.SortFunc(order, func(a, b place) int { return cmp.Compare(a.key, b.key) })

	var (
		index   []block
		entries []entry
		excess  packed.BitWriter
	)
	for chunk := range slices.Chunk(order, blockRows) {
		entries, excess = entries[:0], packed.BitWriter{Bytes: excess.Bytes[:0]}
		for _, at := range chunk {
			if b.span.Length == Minute {
				entries = append(entries, minuteEntry(at.key, &b.windows[at.row], &excess))
			} else {
				entries = append(entries, rollUpEntry(at.key, &b.sum.Rows[at.row].Total, b.span))
			}
		}
		start := len(file)
		file = append(appendEntries(file, entries, b.span), excess.Bytes...)
		index = append(index, block{chunk[0].key, extentFrom(file, start)})
	}
	return file, index
}

func extentFrom(file []byte, start int) extent {
	return extent{int64(start), uint32(len(file) - start), platform.Checksum(0, file[start:])}
}
