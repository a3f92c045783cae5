package history

import (
	"fmt"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// fileEntryBytes is about the most that an entry takes in a file, in both orders, without its excesses.
const fileEntryBytes = 12

// A Builder makes one file. Its bytes depend only on what was added, not on the
// order, so every replica makes the same file.
type Builder struct {
	// Sum has all the file's rows. Add one window's collapsed hops to it, and then call EndWindow.
	Sum collapse.Sum
	// Rows is kept as it is, in a draft.
	Rows []byte
	span Span
	// Ended has, beside Sum.Rows, their counts when the last window ended. In a minute, windows
	// has what each added, up to the last row that there was then.
	ended   []hop.Count
	windows [Minute][]hop.Count
	totals  []Totals
	// For each hop from a proxy, a bit for each cell that has it.
	evidence map[hop.Key]int64
}

// NewBuilder starts the file of span, with room for so many rows.
func NewBuilder(span Span, rows int) *Builder {
	b := &Builder{span: span, totals: make([]Totals, span.cells()), evidence: map[hop.Key]int64{}, ended: make([]hop.Count, 0, rows)}
	b.Sum.Grow(rows)
	return b
}

// EndWindow takes what has been added to Sum since the last call as all of w, which has that evidence.
func (b *Builder) EndWindow(w hop.Window, evidence collapse.Evidence) {
	cell, rows := int(w-b.span.Start)%b.span.cells(), b.Sum.Rows
	b.ended = bulk.Grow(b.ended, len(rows)-len(b.ended))[:len(rows)]
	added := b.windows[cell] // A roll-up's one cell is only scratch.
	added = bulk.Grow(added[:0], len(rows))[:len(rows)]
	for n := range rows {
		r := &rows[n]
		added[n], b.ended[n] = r.Minus(b.ended[n]), r.Count
		if path := &b.Sum.Paths[r.Path]; path.Kind == hop.Flow {
			b.totals[cell].Count(hop.NewKey(r.Caller, path.Entry, 0), added[n].Flows)
		}
	}
	b.windows[cell] = added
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
	for id, p := range b.Sum.Paths {
		if !p.Direct() {
			listed = append(listed, collapse.PathID(id))
		}
	}
	slices.SortFunc(listed, func(i, j collapse.PathID) int { return b.Sum.Paths[i].Compare(b.Sum.Paths[j]) })
	targets := make([]uint32, len(b.Sum.Paths))
	for id, p := range b.Sum.Paths {
		targets[id] = uint32(len(listed)) + uint32(p.Callee)
	}
	for target, id := range listed {
		targets[id] = uint32(target)
		f.add(b.Sum.Paths[id])
	}

	order := make([]bulk.Keyed, len(b.Sum.Rows))
	for n := range order {
		order[n] = bulk.Keyed{Key: uint64(rowKey(targets[b.Sum.Rows[n].Path], uint32(b.Sum.Rows[n].Caller))), Row: n}
	}
	order, spare := bulk.Sort(order, nil)
	// Each row's entry is made once, in the first order, and copied for the second.
	entries, excess := make([]entry, len(order)), packed.BitWriter{}
	for i, at := range order {
		if b.span.Length == Minute {
			entries[i].setMinute(&b.windows, at.Row, &excess)
		} else {
			entries[i].setRollUp(&b.Sum.Rows[at.Row].Total, b.span)
		}
		_, caller := splitKey(hop.Key(at.Key))
		entries[i].key, order[i] = hop.Key(at.Key), bulk.Keyed{Key: uint64(caller), Row: i}
	}
	file := make([]byte, 0, 2*len(excess.Bytes)+fileEntryBytes*len(entries))
	for chunk := range slices.Chunk(entries, blockRows) {
		file, f.byCallee = b.appendBlock(file, f.byCallee, chunk, excess.Bytes)
	}
	order, _ = bulk.Sort(order, spare)
	var chunk [blockRows]entry
	for rows := range slices.Chunk(order, blockRows) {
		for i, at := range rows {
			chunk[i] = entries[at.Row]
			target, caller := splitKey(chunk[i].key)
			chunk[i].key = rowKey(caller, target)
		}
		file, f.byCaller = b.appendBlock(file, f.byCaller, chunk[:len(rows)], excess.Bytes)
	}

	var evidence []hop.Row
	for _, k := range slices.Sorted(maps.Keys(b.evidence)) {
		evidence = append(evidence, hop.Row{Key: k, Count: hop.Count{Flows: b.evidence[k]}})
	}
	start := len(file)
	file = hop.AppendRows(file, evidence)
	f.evidence, start = extentFrom(file, start), len(file)
	file = append(file, b.Rows...)
	f.source = extentFrom(file, start)
	return f.appendTo(file)
}

func (b *Builder) mustBalance() {
	var flows int64
	for i := range b.Sum.Rows {
		if r := &b.Sum.Rows[i]; b.Sum.Paths[r.Path].Kind == hop.Flow {
			flows += r.Flows
		}
	}
	if want := b.Totals().Flows; flows != want {
		panic(fmt.Sprintf("BUG: the rows of %s have %d flows, and its totals %d", b.span.Name(), flows, want))
	}
}

// appendBlock adds a block to a file and to its index. A minute's entries have places in excess.
func (b *Builder) appendBlock(file []byte, index []block, entries []entry, excess []byte) ([]byte, []block) {
	start, w := len(file), packed.BitWriter{Bytes: appendEntries(file, entries, b.span)}
	for i := 0; i < len(entries) && b.span.Length == Minute; i++ {
		var width uint64
		for m := range hop.Measures {
			width += entries[i].cells[m][widthAt]
		}
		w.Copy(excess, uint(entries[i].cells[0][placeAt]), uint(width)*uint(Minute))
	}
	return w.Bytes, append(index, block{entries[0].key, extentFrom(w.Bytes, start)})
}

func extentFrom(file []byte, start int) extent {
	return extent{int64(start), uint32(len(file) - start), platform.Checksum(0, file[start:])}
}
