//go:build unix

package observe

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage"
)

// cpu returns the process's seconds.
func cpu() float64 {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for a bad argument.
	return float64(used.Utime.Nano()+used.Stime.Nano()) / 1e9
}

// addStrays gives each of the fleet's services so many callers that make one call, and were not there in the window before.
func (f *fleet) addStrays(w *shard.WindowRows, each int) {
	random := rand.New(rand.NewPCG(f.seed+1, uint64(w.At)))
	for direct := collapse.PathID(0); int(direct) < len(w.Paths); direct += 4 {
		for range each {
			caller := hop.NewParty(f.ids[1+random.IntN(len(f.ids)-1)], hop.Plain)
			w.Rows = append(w.Rows, shard.WindowRow{Path: direct + collapse.PathID(random.IntN(10)/9), Caller: caller, Count: hop.Count{Flows: 1}})
		}
	}
}

// BenchmarkFleet judges what the largest region of "--shape fleet" has open at a time: 3 final windows, 3 settled and 10 open,
// with a million paths. A rare caller turns up in each service's settled windows, and 15 ghosts in its open ones.
func BenchmarkFleet(b *testing.B) {
	for b.Loop() {
		f := newFleet(b, 30_000, rand.Uint64())
		var kept []*State
		state := f.state(b, 1)
		for _, phase := range []struct {
			name            string
			finality        outage.Finality
			windows, strays int
		}{{"final", outage.Final, 3, 1}, {"settled", outage.Settled, 3, 1}, {"open", outage.Open, 10, 15}} {
			var reading, stepping float64
			f.more = func(w *shard.WindowRows) { f.addStrays(w, phase.strays) }
			for range phase.windows {
				f.ReadShard(0, shard.Question{From: state.End(), Step: 1}, func(shard.Part, error) {})
				began := cpu()
				in := f.input(b, state.End(), phase.finality)
				read := cpu()
				if state = state.Step(in); phase.finality == outage.Final {
					kept = nil
				}
				kept, reading, stepping = append(kept, state), reading+read-began, stepping+cpu()-read
			}
			b.ReportMetric(reading/float64(phase.windows), phase.name+"-read-cpu-s")
			b.ReportMetric(stepping/float64(phase.windows), phase.name+"-step-cpu-s")
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		runtime.KeepAlive(kept)
	}
}

// BenchmarkHostile steps a window that is 7 minutes into each shape, and reports its outages. The sizes are pairs in a window, or names in all.
func BenchmarkHostile(b *testing.B) {
	const age = 40
	for _, c := range []struct {
		name string
		hostile
		size, services int
	}{
		{"mesh", fullMesh, 40_000, 200}, {"mesh", fullMesh, 400_000, 632}, {"mesh", fullMesh, 4_000_000, 2000},
		{"standing", standingFailure, 600, 600}, {"standing", standingFailure, 6000, 6000}, {"standing", standingFailure, 60_000, 60_000},
		{"names", endlessNames(age + 1), 600, 600}, {"names", endlessNames(age + 1), 6000, 6000}, {"names", endlessNames(age + 1), 60_000, 60_000},
	} {
		b.Run(fmt.Sprint(c.name, "/", c.size), func(b *testing.B) {
			s := newScene(b, c.services, 1, compat.Newest)
			s.playHostile(c.hostile, 0, first+2*age)
			var state *State
			from := first
			if c.name == "mesh" { // Its state does not age.
				from += age - 2
			}
			for at := from; at < first+age; at++ {
				state = state.Step(s.input(at))
			}
			rows, _ := s.rowsOf(first+age, 0, 1, shard.Question{})
			runtime.GC()
			began := cpu()
			for b.Loop() {
				state.Step(NewInput(rows, first+age+1, s.table, s.table.Names(), control.Regions{})).Ongoing()
			}
			b.ReportMetric(1000*(cpu()-began)/float64(b.N), "cpu-ms")
			b.ReportMetric(float64(len(bookOf(b, state))), "book-B")
		})
	}
}
