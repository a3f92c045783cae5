package shard

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// The model's windows are too small for changes to wait beside them, or to fill a spill's blocks.
func TestEveryVersionOfALargeWindowKeepsItsCounts(t *testing.T) {
	for seed, resident := range []int{0, 0, 3000, 12_000} {
		s, random := newScenario(t, Config{ResidentRows: resident}), rand.New(rand.NewPCG(uint64(seed), 3))
		s.a.state.Load().merger.cheap = 0
		type version struct {
			pinned segments
			want   []hop.Row
		}
		var versions []version
		truth := hopCounts{}
		for step := range 120 {
			change := hopCounts{}
			for range pick(random, 1, 30, 300, 300, 3000) + 40_000*isZero(int64(step)) {
				k := hop.NewKey(hop.NewParty(hop.ServiceID(random.IntN(150)), pick(random, hop.Plain, hop.Proxy)), plain(hop.ServiceID(random.IntN(150))), 0)
				flows := random.Int64N(2) * 3
				change[k] = hop.Count{Flows: flows, Failed: random.Int64N(flows + 1)}.Minus(truth[k])
			}
			for k, c := range change {
				truth[k] = truth[k].Plus(c)
			}
			s.step(hop.Delta{Window: day, Rows: countedRows(change)})
			if random.IntN(12) == 0 {
				versions = append(versions, version{s.a.state.Load().live.pin(), countedRows(truth)})
			}
		}
		for _, v := range versions {
			checkSegment(t, v.pinned[0], v.want, random)
			v.pinned.release()
		}
	}
}

func checkSegment(t *testing.T, p *segment, want []hop.Row, random *rand.Rand) {
	t.Helper()
	var proxied []hop.Row
	var evidence []hop.Key
	for _, row := range want {
		if row.Key.Evidence() {
			proxied = append(proxied, row)
		}
		if row.Key.Evidence() && row.Key.Callee().Service() != hop.Unattributed {
			evidence = append(evidence, row.Key)
		}
	}
	got := must(p.load(counts{}))
	if !slices.Equal(got.rows, want) || !slices.Equal(got.proxied, proxied) || !slices.Equal(slices.Collect(p.evidence.Hops()), evidence) {
		t.Fatalf("a version has %d rows and %d from proxies, and they differ from the %d and %d that it had", len(got.rows), len(got.proxied), len(want), len(proxied))
	}
	from := random.IntN(len(want) - 1)
	to := from + random.IntN(len(want)-from-1)
	var some []hop.Row
	ranges := []collapse.KeyRange{{First: want[from].Key, Last: want[to].Key}, {First: want[len(want)-1].Key, Last: collapse.AllKeys.Last}}
	must(0, p.visit(ranges, func(rows collapse.Hops) { some = rows.AppendRows(some) }))
	if !slices.Equal(some, append(slices.Clone(want[from:to+1]), want[len(want)-1])) {
		t.Fatalf("the ranges %v have other rows", ranges)
	}
}

// Each step used to copy a window that a reader had pinned, and to sort its evidence again.
func TestASmallStepCopiesNothingOfALargeWindow(t *testing.T) {
	const rows, steps = 2 * cheapRows, 50
	s := newScenario(t, Config{})
	hopOf := func(n int) hop.Key {
		return hop.NewKey(hop.NewParty(hop.ServiceID(n%50), hop.Proxy), plain(hop.ServiceID(1+n/50)), 0)
	}
	full := make([]hop.Row, rows)
	for i := range full {
		full[i] = hop.Row{Key: hopOf(2 * i), Count: hop.Count{Flows: 1}}
	}
	slices.SortFunc(full, func(a, b hop.Row) int { return cmp.Compare(a.Key, b.Key) })
	s.step(hop.Delta{Window: day, Rows: full})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range steps {
		pinned := s.a.state.Load().live.pin()
		s.count(day, flows{hopOf(2 * i): -1, hopOf(2*i + 1): 1})
		pinned.release()
	}
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > rows*24 {
		t.Fatalf("%d steps of two rows allocated %d bytes", steps, allocated)
	}
}

func TestALargeFileWaitsForAnotherShards(t *testing.T) {
	var building atomic.Bool
	building.Store(true)
	s := newScenario(t, Config{Building: &building})
	rows := make([]hop.Row, largeRows/history.Minute+1)
	for i := range rows {
		rows[i] = hop.Row{Key: direct(hop.ServiceID(i), checkout), Count: hop.Count{Flows: 1}}
	}
	for w := range history.Minute {
		s.step(hop.Delta{Window: day + w, Rows: rows})
	}
	s.advance(day+history.Minute, day+history.Minute)
	files := func() int { return s.a.Stats().HistoryFiles + s.b.Stats().HistoryFiles }
	waiting := files()
	building.Store(false)
	s.world.Run(time.Second)
	if waiting != 0 || files() != 2 || building.Load() {
		t.Fatalf("there were %d files and are %d, and the turn is taken: %v", waiting, files(), building.Load())
	}
}
