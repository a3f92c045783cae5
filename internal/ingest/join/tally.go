package join

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Tally sums signed counts by window and hop, so that a hot hop leaves stage 1 as
// one row however many flows it had. The zero Tally is empty.
type Tally struct {
	deltas map[deltaKey]*counters
	spare  []*counters
	// last has the entry of deltas that each of sums last used, or none.
	last [len(sums)]struct {
		key      deltaKey
		counters *counters
	}

	// The rest is memory that calls reuse.
	keys        [chunkFlows]hop.Key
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
		first, _ := slices.BinarySearchFunc(d.marked, from, comparePlace)
		end, _ := slices.BinarySearchFunc(d.marked, to, comparePlace)
		marked, keepsPorts := d.marked[first:end], w.Start() >= how.portsFrom
		for i := range sums {
			s := &sums[i]
			if d.union&s.with != s.with {
				continue
			}
			var keys []hop.Key
			var ports []uint32
			if s.kind == hop.Flow && keepsPorts {
				ports = d.ports
			}
			if s.with == 0 {
				keys = allBut(&t.keys, hops[:to], ports, from, marked, d.marks, s)
			} else {
				keys = selectMarked(&t.keys, hops, ports, marked, d.marks, s)
			}
			if c := t.counterOf(w, how.late, i); how.queued {
				c.count(keys)
			} else {
				c.add(keys, 1)
			}
		}
	}
}

func comparePlace(place uint8, i int) int { return int(place) - i }

// counterOf returns the counter for the i'th of sums.
func (t *Tally) counterOf(w hop.Window, late bool, i int) *counter {
	key, last := deltaKey{window: w, late: late, kind: sums[i].kind}, &t.last[i]
	if last.counters == nil || last.key != key {
		last.key, last.counters = key, t.counters(key)
	}
	return &last.counters[sums[i].measure]
}

// allBut returns the hops from a place on, less the marked ones that a sum does not take. They get their ports unless that is nil.
func allBut(keys *[chunkFlows]hop.Key, hops []hop.Key, ports []uint32, from int, marked []uint8, marks []uint32, s *sum) []hop.Key {
	if ports == nil {
		copy(keys[from:], hops[from:])
	} else {
		withPorts(keys[from:], hops[from:], ports[from:])
	}
	end := len(hops)
	for _, i := range slices.Backward(marked) {
		if !s.takes(marks[i]) {
			end--
			keys[i] = keys[uint8(end)]
		}
	}
	return keys[from:end]
}

// selectMarked returns the marked hops that a sum takes. They get their ports unless that is nil.
func selectMarked(keys *[chunkFlows]hop.Key, hops []hop.Key, ports []uint32, marked []uint8, marks []uint32, s *sum) []hop.Key {
	n := 0
	for _, i := range marked { // A branch on a witness's mark would often be mispredicted.
		k := hops[i]
		if ports != nil {
			k = k.WithPort(uint16(ports[i]))
		}
		keys[uint8(n)] = k
		n += int(oneIf(s.takes(marks[i])))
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
	clear(t.last[:])
	t.tidySpares()
	return deltas
}

// tidySpares has the largest counter go to the first window of the next step. Any may get a whole block in its turn, so
// all but the largest give up their queues once those have room for keptItems together.
func (t *Tally) tidySpares() {
	slices.SortStableFunc(t.spare, func(a, b *counters) int {
		return cmp.Or(a[0].queueRoom()-b[0].queueRoom(), len(a[0].cells)-len(b[0].cells))
	})
	kept := 0
	for _, spare := range slices.Backward(t.spare) {
		for m := range spare {
			if room := spare[m].queueRoom(); kept > 0 && kept+room > keptItems {
				spare[m].queues = nil
			} else {
				kept += room
			}
		}
	}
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
	flows, failed, shards := t.cells[0], t.cells[1], make([][]hop.Row, n)
	room := len(flows)/n + len(flows)/(8*n)
	if cap(t.rows)-len(t.rows) < n*room {
		t.rows = make([]hop.Row, 0, len(t.rows)+2*n*room)
	}
	for i := range shards {
		at := len(t.rows)
		shards[i], t.rows = t.rows[at:at:at+room], t.rows[:at+room]
	}
	for len(flows)+len(failed) > 0 {
		var r hop.Row
		r.Key = min(firstKey(flows), firstKey(failed))
		r.Flows, flows = takeKey(flows, r.Key)
		r.Failed, failed = takeKey(failed, r.Key)
		switch {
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
	return shards
}

var _ [2]struct{} = [hop.Measures]struct{}{} // partition names each.

func firstKey(cells []cell) hop.Key {
	if len(cells) == 0 {
		return math.MaxUint64
	}
	return cells[0].key
}

// takeKey returns the sum of the first cells, if they have a key, and the others.
func takeKey(cells []cell, key hop.Key) (sum int64, rest []cell) {
	for ; len(cells) > 0 && cells[0].key == key; cells = cells[1:] {
		sum += cells[0].flows
	}
	return sum, cells
}
