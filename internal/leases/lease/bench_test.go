package lease

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

func scattered(i int) netip.Addr {
	n := uint32(i) * 2654435761
	return netip.AddrFrom4([4]byte{byte(n >> 24), byte(n >> 16), byte(n >> 8), byte(n)})
}

// tenants returns acquires of the first n addresses by new workloads of 9,000 services.
func tenants(n, at int) []api.Event {
	events := make([]api.Event, n)
	for i := range events {
		service := fmt.Sprint("service-", i%9000)
		events[i] = api.Event{
			Kind: api.Acquire, Time: sec(at).UTC(), Address: scattered(i),
			Service: service, Workload: fmt.Sprintf("%s-%08x", service, uint32(i+at<<22)*40503),
		}
	}
	return events
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

func BenchmarkTable(b *testing.B) {
	for _, n := range []int{350_000, 3_500_000} {
		b.Run(fmt.Sprint("addresses=", n), func(b *testing.B) { benchmarkTable(b, n) })
	}
}

func benchmarkTable(b *testing.B, n int) {
	s, before := newScenario(b), liveHeap()
	for events := range slices.Chunk(tenants(n, 1), api.MaxEvents) {
		s.send(events...)
	}
	s.send(tenants(api.MaxEvents, 2)...)
	heap, snapshot := liveHeap()-before, s.snapshot()

	b.Run("Spans", func(b *testing.B) {
		b.ReportAllocs()
		var spans []Span
		for i := 0; b.Loop(); i++ {
			spans, _ = s.Spans(spans[:0], address.From(address.Shared, scattered(i*7919%n)), s.at, 0, hop.Forever)
		}
		b.ReportMetric(heap, "heap-MB")
	})
	b.Run("WriteSnapshot", func(b *testing.B) {
		for b.Loop() {
			write, _ := s.Snapshot()
			s.must(write(io.Discard))
		}
		b.ReportMetric(float64(len(snapshot))/1e6, "MB")
	})
	b.Run("Restore", func(b *testing.B) {
		for b.Loop() {
			s.must(s.Restore(bytes.NewReader(snapshot)))
		}
	})
	b.Run("Archive50000", func(b *testing.B) {
		whole := s.contents
		for b.Loop() {
			s.contents = whole
			s.Archive(sec(10), s.at)
		}
	})
	s.archive(10)
	b.Run("WhoisFromFile", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_, err := s.Holder(address.From(address.Shared, scattered(i%api.MaxEvents)), sec(1))
			s.must(err)
		}
		b.ReportMetric(float64(s.disk.Used())/api.MaxEvents, "file-B/event")
	})
	b.Run("Apply50000", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			batch, err := s.prepare(tenants(api.MaxEvents, 10+int(s.at))...)
			s.must(err)
			s.at++
			b.StartTimer()
			if _, refusal := s.Apply(s.at, batch, s.fixed); refusal != nil {
				b.Fatal(refusal)
			}
		}
	})
}

// realDisk keeps files out of the heap.
func realDisk(b *testing.B) platform.FS {
	machine, err := platform.Open(b.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { machine.Close() })
	return machine.FS()
}

// BenchmarkSteadyChurn plays 8 hours of 400 events a second on 350,000 addresses,
// and reports the heap after the first hour and after the last.
func BenchmarkSteadyChurn(b *testing.B) {
	const addresses, perStep, step = 350_000, 36_000, 180
	for b.Loop() {
		s, live := newScenario(b), tenants(addresses, 1)
		s.Table = NewTable(realDisk(b), testDir)
		before := liveHeap()
		for events := range slices.Chunk(live, api.MaxEvents) {
			s.send(events...)
		}
		for now := step; now <= 8*3600; now += step {
			for i := range perStep {
				n := (now/step*perStep + i) * 7919 % addresses
				e, gone := &live[n], live[n]
				e.Time = sec(now + i*step/perStep).UTC()
				e.Workload = fmt.Sprintf("%s-%08x", e.Service, uint32(n+now<<16)*40503)
				gone.Kind, gone.Time = api.Release, e.Time
				s.send(gone, *e)
			}
			s.archive(max(0, now-2*step))
			if now == 3600 || now == 8*3600 {
				b.ReportMetric(liveHeap()-before, fmt.Sprintf("heap-MB-at-%dh", now/3600))
			}
		}
		_, events, files := s.Size()
		b.ReportMetric(float64(events), "events")
		b.ReportMetric(float64(files), "files")
	}
}

// BenchmarkBusyAddresses times an event as a node pays for it: it is applied, and then a
// reader asks for the part of its address's timeline that it may have changed. Each address
// changes hands every 200 ms. It has held 500 or 5,000 leases, and never over twice that.
func BenchmarkBusyAddresses(b *testing.B) {
	for _, leases := range []int{500, 5000} {
		for _, lateness := range []int{0, 90} {
			b.Run(fmt.Sprintf("leases=%d/late=%ds", leases, lateness), func(b *testing.B) { benchmarkBusy(b, leases, 5*lateness) })
		}
	}
}

func benchmarkBusy(b *testing.B, leases, lateOwnerships int) {
	const addresses, ownership = 100, second / 5
	rng, due := rand.New(rand.NewPCG(1, 2)), make([][]api.Event, 2*leases+lateOwnerships+1)
	for n := range 2 * leases {
		for i, e := range tenants(addresses, n) {
			e.Time, e.Service, e.UntilReleased = (hop.Time(n) * ownership).UTC(), fmt.Sprint("service-", (i+n)%90), true
			gone := api.Event{Kind: api.Release, Time: (hop.Time(n+1) * ownership).UTC(), Address: e.Address, Workload: e.Workload}
			for _, event := range []api.Event{e, gone} {
				arrival := n + rng.IntN(lateOwnerships+1)
				due[arrival] = append(due[arrival], event)
			}
		}
	}
	var s *scenario
	var spans []Span
	events := 0
	for n := 0; b.Loop(); n = (n + 1) % leases {
		if n == 0 {
			b.StopTimer()
			s = newScenario(b)
			s.send(slices.Concat(due[:leases]...)...)
			b.StartTimer()
		}
		s.send(due[leases+n]...)
		for _, c := range s.Changes(nil, s.at-1, s.at) {
			spans, _ = s.Spans(spans[:0], c.Address, s.at, c.From, c.Until)
		}
		events += len(due[leases+n])
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(events), "µs/event")
}

// BenchmarkReplay plays a day of 108,000 pods that are replaced hourly, with a cut every
// 8 hours, as at 1,000 times real speed. A reader follows each change, 3 hours behind.
func BenchmarkReplay(b *testing.B) {
	const pods, hours, hour = 108_000, 24, 3600
	for b.Loop() {
		s, live := newScenario(b), tenants(pods, 0)
		s.Table = NewTable(realDisk(b), testDir)
		var spans []Span
		var busy, longestCut time.Duration
		for h := range hours {
			events := make([]api.Event, 0, 2*pods)
			for i, e := range tenants(pods, h+1) {
				e.Time, e.UntilReleased = sec(h*hour+i*hour/pods).UTC(), true
				events = append(events, api.Event{Kind: api.Release, Time: e.Time, Address: e.Address, Workload: live[i].Workload}, e)
				live[i] = e
			}
			start := time.Now()
			for batch := range slices.Chunk(events, 10_000) {
				s.send(batch...)
				for _, c := range s.Changes(nil, s.at-1, s.at) {
					spans, _ = s.Spans(spans[:0], c.Address, s.at, c.From, c.Until)
				}
			}
			if h%8 == 7 {
				cutStart := time.Now()
				s.Archive(sec((h-3)*hour), s.at)
				longestCut = max(longestCut, time.Since(cutStart))
				s.archive((h - 3) * hour)
			}
			busy += time.Since(start)
		}
		b.ReportMetric(float64(busy.Microseconds())/(2*pods*hours), "µs/event")
		b.ReportMetric(longestCut.Seconds(), "s/cut")
	}
}

// BenchmarkBacklog times a second's events among 350,000 addresses, while so many wait for finality.
// Run it with -benchtime 1x, since a second round would only repeat the first.
func BenchmarkBacklog(b *testing.B) {
	const addresses, perSecond = 350_000, 300
	for _, rounds := range []int{1, 12} {
		b.Run(fmt.Sprint("events=", rounds*addresses), func(b *testing.B) {
			s := newScenario(b)
			for round := range rounds {
				for events := range slices.Chunk(tenants(addresses, 1+round), api.MaxEvents) {
					s.send(events...)
				}
			}
			next := tenants(addresses, 1+rounds)
			for b.Loop() {
				for events := range slices.Chunk(next, perSecond) {
					s.send(events...)
				}
				b.ReportMetric(float64(b.Elapsed())/addresses, "ns/event")
			}
		})
	}
}
