package shard

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// The benchmarks run one of six shards, under its share of the Kestrel load.
const (
	kestrelShards   = 6
	kestrelServices = 9000
	kestrelRoutes   = 200
	// Of this many hops about 300,000 have flows in a window: the rare ones come and go.
	kestrelHops  = 330_000
	kestrelFlows = 50e6 // In a window.
	// popular is called by every service, and the services after it by ever fewer.
	popular = services
)

var failedShare = flag.Float64("failed", 0.02, "the share of the benchmarks' flows that fail")

// kestrel makes one shard's rows. Callees and counts follow Zipf's law.
type kestrel struct {
	*fakeControl
	random   *rand.Rand
	hops     []ratedHop
	everyHop []ratedHop // Of all the shards.
	failing  float64    // The share of the flows.
}

type ratedHop struct {
	key  hop.Key
	rate float64 // Flows a window.
}

func newKestrel(tb testing.TB) *kestrel {
	k := &kestrel{fakeControl: newControl(tb, 1, kestrelServices), random: rand.New(rand.NewPCG(1, 2)), failing: *failedShare}
	for i := range hop.ServiceID(kestrelRoutes) {
		k.route(1, gatewayID, 10_000+uint16(i), popular+i, 8080)
	}
	rates := map[hop.Key]float64{hop.NewKey(proxy, plain(popular+1), 0): 1000}
	for len(rates) < kestrelHops {
		caller, callee := plain(popular+hop.ServiceID(k.random.IntN(int(kestrelServices-popular)))), k.zipf()
		key := hop.NewKey(caller, plain(callee), 0)
		switch draw := k.random.IntN(100); {
		case draw < 10 && callee < popular+kestrelRoutes:
			key = hop.NewKey(caller, gateway, 10_000+uint16(callee-popular))
		case draw == 10:
			key = hop.NewKey(caller, gateway, 8443)
		case draw == 11:
			key = hop.NewKey(gateway, plain(callee), 0)
		case draw == 12:
			key = hop.NewKey(caller, proxy, 443)
		}
		rates[key] = 0
	}
	for key := range rates {
		k.hops = append(k.hops, ratedHop{key: key})
	}
	slices.SortFunc(k.hops, func(a, b ratedHop) int { return cmp.Compare(a.key, b.key) })
	for i, rank := range k.random.Perm(kestrelHops) {
		k.hops[i].rate = kestrelFlows / math.Log(kestrelHops) / float64(rank+1)
		if rank >= kestrelHops-60_000 {
			k.hops[i].rate = math.Ln2 // In every other window.
		}
	}
	k.everyHop = k.hops
	k.pickShard(0)
	return k
}

func (k *kestrel) pickShard(shard int) {
	k.hops = slices.DeleteFunc(slices.Clone(k.everyHop), func(h ratedHop) bool { return !h.key.Evidence() && h.key.Shard(kestrelShards) != shard })
}

func (k *kestrel) zipf() hop.ServiceID {
	return popular - 1 + hop.ServiceID(math.Pow(float64(kestrelServices-popular), k.random.Float64()))
}

// rows draws the counts of so many windows, each close to Poisson.
func (k *kestrel) rows(windows float64) (rows []hop.Row) {
	for _, h := range k.hops {
		c := hop.Count{Flows: k.poisson(h.rate * windows * (1 - k.failing))}
		if k.failing > 0 {
			c.Failed = k.poisson(h.rate * windows * k.failing)
		}
		c.Flows += c.Failed
		if c.Flows > 0 {
			rows = append(rows, hop.Row{Key: h.key, Count: c})
		}
	}
	return rows
}

func (k *kestrel) poisson(mean float64) (n int64) {
	if mean >= 10 {
		return max(0, int64(mean+math.Sqrt(mean)*k.random.NormFloat64()+0.5))
	}
	for mean -= k.random.ExpFloat64(); mean >= 0; mean -= k.random.ExpFloat64() {
		n++
	}
	return n
}

func (k *kestrel) start(b *testing.B) *testReplica {
	r := startReplica(openEnv(b), k.fakeControl, Config{Shards: kestrelShards})
	b.Cleanup(func() { r.onExecutor(r.Close) })
	return r
}

// play counts whole windows from day on, and waits until the final ones are sealed.
func (k *kestrel) play(r *testReplica, windows, settled, final hop.Window) {
	for w := range windows {
		step := hop.Step{Number: uint64(w + 1), Deltas: []hop.Delta{{Window: day + w, Rows: k.rows(1)}}}
		step.Settled, step.Closed = (day + min(w+1, settled)).Start(), (day + min(w+1, final)).Start()
		k.publish(step.Settled.Window(), step.Closed.Window())
		r.onExecutor(func() { r.apply(step) })
		for busy := true; busy; time.Sleep(100 * time.Microsecond) {
			r.onExecutor(func() { r.keep(); busy = r.busy })
		}
	}
}

// BenchmarkApply plays windows in 40 steps each, about 27,000 rows a step.
func BenchmarkApply(b *testing.B) {
	const steps = 40
	k := newKestrel(b)
	var deltas [steps][]hop.Row
	rows := 0
	for i := range deltas {
		deltas[i] = k.rows(1.0 / steps)
		rows += len(deltas[i])
	}
	var encoded [steps][]byte
	for i := range encoded {
		encoded[i] = (&hop.Step{Number: uint64(i + 1), Deltas: []hop.Delta{{Window: day, Rows: deltas[i]}}}).Append(nil)
	}
	r := k.start(b)
	r.onExecutor(func() {
		for b.Loop() {
			r.state.Store(r.newState())
			for _, step := range encoded {
				r.Apply(0, step)
			}
		}
	})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
	b.ReportMetric(float64(rows/steps), "rows/step")
}

// BenchmarkEncodeAStep is the flow log's share of a step's cost.
func BenchmarkEncodeAStep(b *testing.B) {
	step := hop.Step{Deltas: []hop.Delta{{Window: day, Rows: newKestrel(b).rows(1.0 / 40)}}}
	var data []byte
	for b.Loop() {
		data = step.Append(data[:0])
	}
	rows := len(step.Deltas[0].Rows)
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
	b.ReportMetric(float64(len(data))/float64(rows), "B/row")
}

// BenchmarkLateLeases corrects ten windows in turn, of which only some fit in memory.
func BenchmarkLateLeases(b *testing.B) {
	const windows = 10
	k := newKestrel(b)
	r := startReplica(openEnv(b), k.fakeControl, Config{Shards: kestrelShards, ResidentRows: windows * kestrelHops / 3})
	b.Cleanup(func() { r.onExecutor(r.Close) })
	k.play(r, windows, 0, 0)
	var deltas []hop.Delta
	rows := 0
	for w := range hop.Window(windows) {
		deltas = append(deltas, hop.Delta{Window: day + w, Rows: k.rows(1.0 / 2000)})
		rows += len(deltas[w].Rows)
	}
	encoded, step := hop.AppendDeltas(nil, deltas), hop.Step{Number: windows}
	r.onExecutor(func() {
		for b.Loop() {
			step.Number++
			r.Apply(0, append(step.AppendHeader(nil), encoded...))
		}
	})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
}

func BenchmarkSealAMinute(b *testing.B) {
	k := newKestrel(b)
	r := k.start(b)
	k.play(r, history.Minute, 0, 0)
	var file history.File
	for b.Loop() {
		file = must(r.seal(history.Span{Start: day, Length: history.Minute}, r.state.Load().live, nil, routing{r.routes, k.table, 0, 0, 0}.settled, nil, 1<<30)).File
	}
	b.ReportMetric(float64(file.Bytes), "file-bytes")
}

func BenchmarkSnapshot(b *testing.B) {
	k := newKestrel(b)
	r := k.start(b)
	k.play(r, 16, 0, 0)
	for b.Loop() {
		if err := r.Snapshot().Write(io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}

// now is how many windows the reading benchmarks play: over an hour.
const now = 500

// BenchmarkLastFiveMinutes reads 17 final windows, 13 that are not, and the look-back.
func BenchmarkLastFiveMinutes(b *testing.B) { benchmarkReads(b, now-11, now-13) }

// BenchmarkHeldOpen reads the same while a lease source has been down all along, so that
// nothing has settled and most windows are on disk.
func BenchmarkHeldOpen(b *testing.B) { benchmarkReads(b, 0, 0) }

// BenchmarkHeldOpenSnapshot saves and restores those windows. It reports the heap that a
// replica holds after counting them, and after restoring them.
func BenchmarkHeldOpenSnapshot(b *testing.B) {
	k := newKestrel(b)
	r := k.start(b)
	before := liveHeap()
	k.play(r, now, 0, 0)
	held := liveHeap() - before
	save := func(w io.Writer) error {
		var snapshot replica.Snapshot
		r.onExecutor(func() { snapshot = r.Snapshot() })
		return snapshot.Write(w)
	}
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			must(0, platform.WriteChecked(r.env.FS(), "snapshot", save))
		}
		b.ReportMetric(held, "heap-MB")
	})
	b.Run("restore", func(b *testing.B) {
		var saved bytes.Buffer
		must(0, save(&saved))
		other, before := k.start(b), liveHeap()
		for b.Loop() {
			other.onExecutor(func() { must(0, other.Restore(bytes.NewReader(saved.Bytes()))) })
		}
		b.ReportMetric(liveHeap()-before, "heap-MB")
		b.ReportMetric(float64(saved.Len())/1e6, "snapshot-MB")
	})
}

func liveHeap() (megabytes float64) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// benchmarkReads asks about the last 5 minutes. A cold read finds no digest cached.
func benchmarkReads(b *testing.B, settled, final hop.Window) {
	k := newKestrel(b)
	r := k.start(b)
	k.play(r, now, settled, final)
	ask := func(kind Kind, caller, callee hop.ServiceID, step hop.Window) Question {
		q := callersOf(callee, day+now-30, day+now)
		q.Kind, q.Caller, q.Step = kind, caller, step
		return q
	}
	quiet := func(q Question) Question {
		q.Quiet = true
		return q
	}
	for _, c := range []struct {
		name string
		Question
	}{
		{"popular", ask(Edges, Any, popular, 0)},
		{"typical", ask(Edges, Any, 3000, 0)},
		{"popular and quiet", quiet(ask(Edges, Any, popular, 0))},
		{"typical and quiet", quiet(ask(Edges, Any, 3000, 0))},
		{"callees", ask(Edges, 3000, Any, 0)},
		{"gateway stops", ask(Stops, Any, gatewayID, 0)},
		{"popular series", ask(Series, Any, popular, 1)},
		{"whole graph", ask(Edges, Any, Any, 0)},
		{"links", ask(Graph, Any, Any, 0)},
		{"links and quiet", quiet(ask(Graph, Any, Any, 0))},
	} {
		for _, temperature := range []string{"warm", "cold"} {
			b.Run(c.name+"/"+temperature, func(b *testing.B) {
				b.ReportAllocs()
				part := must(r.Read(c.Question))
				for b.Loop() {
					if temperature == "cold" {
						r.state.Load().cache.digests.Purge()
					}
					must(r.Read(c.Question))
				}
				b.ReportMetric(float64(len(part.Edges)+len(part.Links)), "edges")
				b.ReportMetric(float64(r.Stats().ResidentRows)*24/1e6, "MB-of-rows")
			})
		}
	}
}

// BenchmarkThirtyDays writes all the files that a shard keeps, about 2 GB, and reads
// the worst range with no digest or footer cached. To save time each file is built
// from counts drawn for its whole span; the history package's tests roll up for real.
func BenchmarkThirtyDays(b *testing.B) {
	k := newKestrel(b)
	r := k.start(b)
	end := day + 30*history.Day + 23*history.Hour
	k.publish(end, end)
	kept := RetentionOf(k.view.Load())
	view := k.view.Swap(nil) // Keep the compactor out of it.
	catalog := &history.Catalog{Start: kept.Start, Fine: kept.Fine - history.Hour}
	for level, length := range history.Lengths {
		var size int64
		for start := history.Ceil(kept.Start, length); start+length <= end; start += length {
			if span := (history.Span{Start: start, Length: length}); !catalog.Expired(span) {
				file := must(r.store.Write(k.build(r, span)))
				catalog, size = catalog.With(file), size+file.Bytes
			}
		}
		b.Logf("%d files of %d windows: %.2f GB over all shards", len(catalog.Levels[level]), length, float64(size)*kestrelShards/1e9)
	}
	r.onExecutor(func() {
		r.state.Load().setCatalog(catalog)
		r.busy = true
	})
	k.view.Store(view)
	for _, c := range []struct {
		name           string
		caller, callee hop.ServiceID
	}{{"popular", Any, popular}, {"typical", Any, 3000}, {"callees", 3000, Any}, {"whole graph", Any, Any}} {
		b.Run(c.name, func(b *testing.B) {
			q := callersOf(c.callee, kept.Start+2*history.Hour, end-1)
			q.Caller = c.caller
			for b.Loop() {
				r.state.Load().cache.digests.Purge()
				r.store = history.NewStore(r.env.FS(), r.Dir())
				must(r.Read(q))
			}
			b.ReportMetric(float64(catalog.Bytes())*kestrelShards/1e9, "GB/copy")
		})
	}
}

// BenchmarkFileSizes writes a file of each length.
func BenchmarkFileSizes(b *testing.B) {
	k := newKestrel(b)
	r := k.start(b)
	for _, length := range history.Lengths {
		b.Run(fmt.Sprint(length, " windows"), func(b *testing.B) {
			builder, size := k.build(r, history.Span{Start: day, Length: length}), 0
			for b.Loop() {
				size = len(builder.Bytes())
			}
			b.ReportMetric(float64(size), "file-bytes")
		})
	}
}

// build draws a minute window by window. A roll-up gets its first three and last three
// windows that way, so that rare hops start late and end early, and the rest at once.
func (k *kestrel) build(r *testReplica, span history.Span) *history.Builder {
	builder := history.NewBuilder(span, 0)
	evidence := collapse.NewEvidence([]hop.Key{hop.NewKey(proxy, plain(popular+1), 0)})
	add := func(w, windows hop.Window) {
		builder.Sum.AddHops(w, collapse.HopsOf(k.rows(float64(windows))), routing{r.routes, k.table, 0, 0, 0}.forwarding(w, evidence), collapse.Everything)
		builder.EndWindow(w, evidence)
	}
	for i := range history.Minute / 2 {
		add(span.Start+i, 1)
		add(span.End()-1-i, 1)
	}
	if span.Length > history.Minute {
		add(span.Start+span.Length/2, span.Length-history.Minute)
	}
	return builder
}
