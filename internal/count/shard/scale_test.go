package shard

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A shard of a large cluster hears from manyLogs, each with 1.5M flows a second. In a
// redeploy each also moves one row in 60 of every open window, twice a second.
const (
	manyLogs    = 33
	openWindows = 10
	stepFlows   = 750_000
	movedShare  = 60
)

// A redeploy makes such logs' steps.
type redeploy struct {
	*kestrel
	numbers [manyLogs]uint64
}

func (d *redeploy) step(log int, move bool, deltas ...hop.Delta) []byte {
	d.numbers[log]++
	return (&hop.Step{Log: uint16(log), Number: d.numbers[log], Move: move, Deltas: deltas}).Append(nil)
}

// fill returns the step that opens the windows, with flows enough to move.
func (d *redeploy) fill() []byte {
	var deltas []hop.Delta
	for w := range hop.Window(openWindows) {
		rows := make([]hop.Row, len(d.hops))
		for i, h := range d.hops {
			if rows[i] = (hop.Row{Key: h.key, Count: hop.Count{Flows: manyLogs}}); i%movedShare == 0 {
				rows[i].Flows = 1
			}
		}
		deltas = append(deltas, hop.Delta{Window: day + w, Rows: rows})
	}
	return d.step(0, false, deltas...)
}

// moves returns a move from each log. A tenth of its flows go to new hops.
func (d *redeploy) moves() (steps [][]byte) {
	for log := range manyLogs {
		var deltas []hop.Delta
		for w := range hop.Window(openWindows) {
			change := flows{}
			for i, h := range d.hops {
				if i%movedShare == 0 && i/movedShare%manyLogs == log || i%movedShare != 0 && d.random.IntN(2*movedShare) == 0 {
					to := d.hops[d.random.IntN(len(d.hops))].key
					if d.random.IntN(10) == 0 {
						to = direct(d.zipf(), d.zipf())
					}
					change[h.key]--
					change[to]++
				}
			}
			deltas = append(deltas, hop.Delta{Window: day + w, Rows: sortedRows(change)})
		}
		steps = append(steps, d.step(log, true, deltas...))
	}
	return steps
}

// BenchmarkManyLogs applies half a second of steps, and reads with some moves left out.
func BenchmarkManyLogs(b *testing.B) {
	d := &redeploy{kestrel: newKestrel(b)}
	fill, moves := d.fill(), d.moves()
	var counts [][]byte
	for log := range manyLogs {
		counts = append(counts, d.step(log, false, hop.Delta{Window: day + openWindows - 1, Rows: d.rows(stepFlows / kestrelFlows)}))
	}
	r := d.start(b)
	apply := func(steps ...[]byte) {
		r.onExecutor(func() {
			for _, step := range steps {
				r.Apply(0, step)
			}
		})
	}
	for i, name := range []string{"moves", "counts"} {
		rounds := [][][]byte{{fill}, moves, counts}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				r.onExecutor(func() { r.state.Store(r.newState()) })
				apply(slices.Concat(rounds[:i+1]...)...)
				b.StartTimer()
				apply(rounds[i+1]...)
			}
		})
	}
	for i, name := range []string{"read", "read without 4 moves"} {
		b.Run(name, func(b *testing.B) {
			q := callersOf(popular, day, day+openWindows)
			q.Moves = must(r.Read(q)).Moves
			clear(q.Moves[manyLogs-4*i:])
			for b.Loop() {
				q.Callee = popular + hop.ServiceID(d.random.IntN(int(kestrelServices-popular)))
				must(r.Read(q))
			}
		})
	}
}
