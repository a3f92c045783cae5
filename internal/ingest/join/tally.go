package join

import (
	"cmp"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Tally sums signed counts by window and hop, so that a hot hop leaves stage 1 as
// one row however many flows it had. The zero Tally is empty.
type Tally struct {
	deltas map[deltaKey]*counters
	spare  []*counters

	// The rest is memory that calls reuse.
	keys        [chunkFlows]hop.Key
	portKeys    [chunkFlows]hop.Key
	rest        [chunkFlows]joined
	requestKeys [len(requestSums)][]hop.Key
	sum         counter
	cells       [hop.Measures][]cell
	byPort      [hop.ErredAt - hop.Failure + 1][hop.Measures][]cell
	sorter      sorter
	rows        []hop.Row
}

// A deltaKey says which hop.Delta a flow belongs in.
type deltaKey struct {
	window hop.Window
	late   bool
	kind   hop.Kind
	via    hop.Party
	grade  hop.Grade
	shelf  hop.Shelf
	// split says that the rows are flows which have been through splitPorts already.
	split bool
}

func (k deltaKey) compare(other deltaKey) int {
	return cmp.Or(cmp.Compare(k.window, other.window), cmp.Compare(oneIf(k.late), oneIf(other.late)), cmp.Compare(k.kind, other.kind), cmp.Compare(k.via, other.via),
		cmp.Compare(k.grade, other.grade),
		cmp.Compare(k.shelf, other.shelf))
}

// counters has a counter for each measure of a hop.Count. Few flows add to any but the
// first, so the others cost little.
type counters [hop.Measures]counter

// maxSpare keeps enough emptied counters for the windows that corrections touch, in two kinds.
const maxSpare = 32

func (t *Tally) counters(key deltaKey) *counters {
	if c := t.deltas[key]; c != nil {
		return c
	}
	if t.deltas == nil {
		t.deltas = map[deltaKey]*counters{}
	}
	c := new(counters)
	if n := len(t.spare); n > 0 {
		c, t.spare = t.spare[n-1], t.spare[:n-1]
	}
	t.deltas[key] = c
	return c
}

// counting says how flows are added to a tally.
type counting struct {
	// Queued flows may wait until the drain. Only a block's are, since nothing bounds the number of others.
	late, queued bool
	// Those from portsFrom on keep their ports.
	portsFrom hop.Time
}

// count adds one for each of a chunk of flows, which d has just decoded.
func (t *Tally) count(flows []flow, hops []hop.Key, d *decoder, how counting) {
	for from, to := 0, 0; from < len(flows); from = to {
		w := flows[from].time.Window()
		if to = len(flows); flows[to-1].time >= w.End() {
			to = sort.Search(len(flows), func(i int) bool { return flows[i].time >= w.End() })
		}
		counted := hops[from:to]
		if w.Start() >= how.portsFrom {
			counted = withPorts(&t.portKeys, counted, d.ports[from:])
		}
		for i := range sums {
			s, keys := &sums[i], hops[from:to]
			if d.union&s.with != s.with {
				continue
			}
			if s.kind == hop.Flow {
				keys = counted
			}
			if d.union&(s.with|s.without) != 0 {
				keys = selectMarked(&t.keys, keys, d.marks[from:to], s)
			}
			if c := &t.counters(deltaKey{window: w, late: how.late, kind: s.kind})[s.measure]; how.queued {
				c.count(keys)
			} else {
				c.add(keys, 1)
			}
		}
	}
}

func selectMarked(keys *[chunkFlows]hop.Key, hops []hop.Key, marks []uint32, s *sum) []hop.Key {
	n, own := 0, *s
	for i, has := range marks { // A branch on a witness's mark would often be mispredicted.
		keys[uint8(n)] = hops[i]
		n += int(oneIf(own.takes(has)))
	}
	return keys[:n]
}

// add adds n for each flow, at once. They may be in any order.
func (t *Tally) add(all []joined, n int64) {
	for flows := range slices.Chunk(all, chunkFlows) {
		var union traits
		for i := range flows {
			union |= flows[i].traits
		}
		for len(flows) > 0 {
			w := flows[0].time.Window()
			for i := range sums {
				if s := &sums[i]; union.marks()&s.with == s.with {
					t.counters(deltaKey{window: w, kind: s.kind})[s.measure].add(selectHops(&t.keys, flows, w, s), n)
				}
			}
			rest := 0
			for _, f := range flows {
				t.rest[uint8(rest)] = f
				rest += int(oneIf(!f.isIn(w)))
			}
			flows = t.rest[:rest]
		}
	}
}

func (f *joined) isIn(w hop.Window) bool { return uint64(f.time-w.Start()) < uint64(hop.WindowLength) }

// selectHops returns the hops of the flows in a window that add to a sum.
//
//go:noinline
func selectHops(keys *[chunkFlows]hop.Key, flows []joined, w hop.Window, s *sum) []hop.Key {
	n := 0
	for i := range flows {
		// Few flows have a mark, and few chunks span two windows.
		if f := &flows[i]; s.takes(f.marks()) && f.isIn(w) {
			keys[uint8(n)] = f.hop
			n++
		}
	}
	return keys[:n]
}

// Rows returns about how many rows the tally holds.
func (t *Tally) Rows() (n int) {
	for _, c := range t.deltas {
		n += c[0].used
	}
	return n
}

// Drain empties the tally, and returns the deltas for each shard. They last until the next call.
func (t *Tally) Drain(layout hop.Layout) [][]hop.Delta {
	deltas := make([][]hop.Delta, layout.Shards())
	t.rows = t.rows[:0]
	var keys []deltaKey
	for key := range t.deltas {
		key.split = false
		keys = append(keys, key)
		for i := 0; i < len(splitKinds) && key.kind == hop.Flow; i++ {
			split := key
			split.kind = splitKinds[i]
			keys = append(keys, split)
		}
	}
	slices.SortFunc(keys, deltaKey.compare)
	for _, key := range slices.Compact(keys) {
		t.gather(key)
		for shard, rows := range t.partition(layout.At(key.window), key.kind) {
			if len(rows) > 0 {
				deltas[shard] = append(deltas[shard], hop.Delta{Window: key.window, Late: key.late, Kind: key.kind, Via: key.via, Grade: key.grade, Shelf: key.shelf, Rows: rows})
			}
		}
	}
	clear(t.deltas)
	// The largest counter goes to the first window of the next step.
	slices.SortStableFunc(t.spare, func(a, b *counters) int { return len(a[0].cells) - len(b[0].cells) })
	return deltas
}

// gather empties the counters of a delta into t.cells, in order. A window's flows come before what is split from them, and its main shelf before the others.
func (t *Tally) gather(key deltaKey) {
	for m := range t.cells {
		if t.cells[m] = t.cells[m][:0]; key.kind.ByPort() {
			split := &t.split(key.kind)[m]
			t.cells[m], *split = t.inOrder(append(t.cells[m], *split...)), (*split)[:0]
		}
	}
	if t.take(t.deltas[key]); key.kind == hop.Flow {
		t.splitPorts(key.late)
		key.split = true
		t.take(t.deltas[key])
	}
}

// take empties some counters, which may be nil, into t.cells.
func (t *Tally) take(c *counters) {
	if c == nil {
		return
	}
	for m := range c {
		t.cells[m] = t.inOrder(c[m].drainQueues(c[m].drain(t.cells[m]), &t.sum))
	}
	if len(t.spare) < maxSpare {
		t.spare = append(t.spare, c)
	}
}

// partition merges the sorted cells of each measure into rows, and deals those to n shards.
func (t *Tally) partition(n int, kind hop.Kind) [][]hop.Row {
	cells, shards := t.cells, make([][]hop.Row, n)
	room := len(cells[0])/n + len(cells[0])/(8*n)
	if cap(t.rows)-len(t.rows) < n*room {
		t.rows = make([]hop.Row, 0, len(t.rows)+2*n*room)
	}
	for i := range shards {
		at := len(t.rows)
		shards[i], t.rows = t.rows[at:at:at+room], t.rows[:at+room]
	}
	for {
		r, more := nextRow(&cells)
		switch {
		case !more:
			return shards
		case r.Count == hop.Count{}:
		case r.Key.Evidence() && kind == hop.Flow:
			for i := range shards {
				shards[i] = append(shards[i], r)
			}
		default:
			i := kind.Shard(r.Key, n)
			shards[i] = append(shards[i], r)
		}
	}
}

// nextRow takes the cells with the least key off the lists, and returns their sum.
func nextRow(cells *[hop.Measures][]cell) (r hop.Row, found bool) {
	for _, list := range cells {
		if len(list) > 0 && (!found || list[0].key < r.Key) {
			r.Key, found = list[0].key, true
		}
	}
	for m := range cells {
		for ; len(cells[m]) > 0 && cells[m][0].key == r.Key; cells[m] = cells[m][1:] {
			*r.Measure(m) += cells[m][0].flows
		}
	}
	return r, found
}
