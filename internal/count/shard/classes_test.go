package shard

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

// BenchmarkFailedAsLists tries failed flows as a list of their own beside each window's
// rows. Another window stands for that list.
func BenchmarkFailedAsLists(b *testing.B) {
	const steps, windows, share = 40, 6, 0.02
	for _, lists := range []int{1, 2} {
		k := newKestrel(b)
		r := k.start(b)
		var encoded [][]byte
		for i := range steps * windows {
			w := day + hop.Window(i/steps)
			deltas := []hop.Delta{{Window: w, Rows: k.rows(1.0 / steps)}, {Window: w + windows, Rows: k.rows(share / steps)}}
			encoded = append(encoded, (&hop.Step{Number: uint64(i + 1), Deltas: deltas[:lists]}).Append(nil))
		}
		name := []string{"", "one list/", "two lists/"}[lists]
		b.Run(name+"apply", func(b *testing.B) {
			r.onLane(func() {
				for b.Loop() {
					r.state.Store(r.newState())
					for _, step := range encoded {
						r.Apply(0, step)
					}
				}
			})
			b.ReportMetric(float64(r.Stats().ResidentRows), "rows")
		})
		for _, callee := range []hop.ServiceID{popular, 3000} {
			b.Run(name+serviceName(callee), func(b *testing.B) {
				for b.Loop() {
					must(r.Read(callersOf(callee, day, day+2*windows)))
				}
			})
		}
		b.Run(name+"seal", func(b *testing.B) {
			var size int64
			for b.Loop() {
				size = 0
				for start := day; start < day+hop.Window(lists)*windows; start += windows {
					size += must(r.seal(history.Span{Start: start, Length: windows}, r.state.Load().live.in(start, start+windows))).Bytes
				}
			}
			b.ReportMetric(float64(size), "file-bytes")
		})
	}
}
