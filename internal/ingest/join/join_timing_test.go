package join

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
)

// kestrel is a log's share of 5M flows a second. Its events are as many as in a redeploy
// and a third as late, so they move about as many flows as on average.
var kestrel = shape{blockFlows: 830_000, restarts: 300, late: 30 * time.Second}

// BenchmarkSecond counts and corrects one second of a log's flows.
func BenchmarkSecond(b *testing.B) {
	for _, c := range []struct {
		name   string
		change func(*shape)
	}{
		{"plain", func(*shape) {}},
		{"clusters", func(s *shape) { s.networks, s.ranges, s.failed = 8, 10_000, 0.02 }},
		{"requests", func(s *shape) { s.logged = true }},
		{"ipv6", func(s *shape) { s.ipv6 = true }},
		{"outsiders", func(s *shape) { s.outsiders = 1.0 / 3 }},
		{"hot", func(s *shape) { s.hot = 1000 }},
		{"churn", func(s *shape) { s.restarts = 7000 }},
	} {
		b.Run(c.name, func(b *testing.B) {
			s := kestrel
			c.change(&s)
			f := newFleet(b, s)
			for range s.late / time.Second {
				f.second()
			}
			f.counting, f.moving, f.reads = 0, 0, 0
			b.ReportAllocs()
			for b.Loop() {
				f.second()
			}
			flows := float64(b.N * 2 * s.blockFlows)
			b.ReportMetric(float64(f.counting)/flows, "count-ns/flow")
			b.ReportMetric(float64(f.moving)/flows, "move-ns/flow")
			b.ReportMetric(float64(f.reads)/float64(b.N), "log-reads/op")
		})
	}
}

// BenchmarkOutage makes the pass that follows 10 minutes without leases, at 5,000 flows a second.
func BenchmarkOutage(b *testing.B) {
	f := newFleet(b, shape{blockFlows: 2500, restarts: 146})
	for b.Loop() {
		for range 10 * time.Minute / blockTime {
			f.count(true)
		}
		f.count(false)
		f.pass()
	}
	b.ReportMetric(f.moving.Seconds()/float64(b.N), "s/pass")
}

// BenchmarkLateRange makes the pass that follows a late lease for a /8. A live step waits for one block.
func BenchmarkLateRange(b *testing.B) {
	for name, prefix := range map[string]string{"outside": "128.0.0.0/8", "pods": "10.0.0.0/8"} {
		b.Run(name, func(b *testing.B) {
			s := kestrel
			s.outsiders = 1.0 / 3
			f := newFleet(b, s)
			for range s.late / time.Second {
				f.second()
			}
			var longest time.Duration
			f.moving = 0
			for i := 1; b.Loop(); i++ {
				e := f.leaseRange(netip.MustParsePrefix(prefix), i)
				e.Time = f.settled.Add(time.Duration(i)).UTC()
				f.deliver([]scoped{e})
				longest = max(longest, f.pass())
			}
			b.ReportMetric(f.moving.Seconds()*1000/float64(b.N*len(f.blocks)), "ms/block")
			b.ReportMetric(longest.Seconds()*1000, "worst-ms/block")
		})
	}
}

// BenchmarkTakeover makes a pass with a leader's own indexes, with those of its last spell, and with none.
func BenchmarkTakeover(b *testing.B) {
	f := newFleet(b, kestrel)
	for range kestrel.late / time.Second {
		f.second()
	}
	passes := func(name string, before func()) {
		b.Run(name, func(b *testing.B) {
			f.moving = 0
			for b.Loop() {
				f.count(false)
				before()
				f.pass()
			}
			b.ReportMetric(float64(f.moving)/float64(b.N*len(f.blocks)*kestrel.blockFlows), "ns/flow")
		})
	}
	passes("own", func() {})
	indexes := f.joiner.Retire()
	f.joiner = New(f.table, nil, "")
	f.joiner.Inherit(indexes)
	f.seek()
	passes("inherited", func() {})
	passes("scan", f.joiner.Close)
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			must(b, f.joiner.Index(f.blocks[0]))
			f.joiner.Store()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*kestrel.blockFlows), "ns/flow")
	})
}

// BenchmarkFirstCounts times a new leader's first two seconds of flows, with and without a template.
func BenchmarkFirstCounts(b *testing.B) {
	for _, claimed := range []bool{false, true} {
		s := kestrel
		s.claimed, s.restarts = claimed, 0
		f, template := newFleet(b, s), new(Template)
		for range containers / warmReads * 2 {
			template.Keep(f.table, f.position, f.position, 1)
		}
		for _, t := range []*Template{nil, template} {
			b.Run(fmt.Sprint("claimed=", claimed, "/template=", t != nil), func(b *testing.B) {
				for b.Loop() {
					f.joiner.Close()
					f.joiner = New(f.table, platform.DirFS(b.TempDir()), "index")
					f.joiner.CopyFrom(t)
					for range 4 {
						f.count(false)
					}
				}
			})
		}
	}
}

// BenchmarkCount counts and indexes one block of a calm fleet, and takes notes for the labels.
func BenchmarkCount(b *testing.B) {
	for _, ipv6 := range []bool{false, true} {
		b.Run(fmt.Sprint("ipv6=", ipv6), func(b *testing.B) {
			s := kestrel
			s.late, s.restarts, s.ipv6 = 0, 0, ipv6
			f := newFleet(b, s)
			var usual []hop.Key
			for range 60 { // Until index files are written over.
				f.count(false)
				f.pass()
				for _, r := range f.rows {
					usual = append(usual, r.Key)
				}
			}
			slices.Sort(usual)
			u := baseline.NewUsual(slices.Compact(usual), epoch, 5e6, containers)
			var times []time.Duration
			for b.Loop() {
				f.counting = 0
				f.joiner.TakeNotes(baseline.NewNotes(u, 1))
				f.count(false)
				f.pass()
				times = append(times, f.counting)
			}
			slices.Sort(times)
			b.ReportMetric(float64(times[0])/float64(s.blockFlows), "best-ns/flow")
			b.ReportMetric(float64(times[len(times)/2])/float64(s.blockFlows), "median-ns/flow")
		})
	}
}
