package fleet

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/wire"
)

// BenchmarkRepack gives the size of several fleets' batches, as sent and as stored.
func BenchmarkRepack(b *testing.B) {
	for _, c := range []struct {
		shape string
		seed  uint64
	}{{"kestrel", 1}, {"clusters", 1}, {"ipv6", 1}, {"strangers", 1}, {"drawn", 1}, {"drawn", 2}, {"drawn", 3}, {"drawn", 4}} {
		b.Run(fmt.Sprint(c.shape, "-", c.seed), func(b *testing.B) {
			p := shaped(b, c.shape, c.seed)
			g, from := newGenerator(mustWorld(b, p.Shape)), testStart.UnixNano()
			batches, sentBytes := make([][]byte, 100), 0
			for i := range batches {
				flows := g.generate(uint64(i), from, from+1e9, p.Batch, Truth{})
				batches[i] = new(wire.Encoder).Append(nil, wire.Header{Source: "probe-12345", Run: "8f14e45fceea167a", Seq: 1}, flows)
				sentBytes += wire.FrameHeaderBytes + len(batches[i])
			}
			var repacker wire.Repacker
			var stored []byte
			for b.Loop() {
				stored = stored[:0]
				for _, data := range batches {
					batch, _ := wire.Parse(data)
					stored = repacker.AppendFrame(stored, data, &batch)
				}
			}
			flows := float64(len(batches) * p.Batch)
			b.ReportMetric(float64(sentBytes)/flows, "sent-B/flow")
			b.ReportMetric(float64(len(stored))/flows, "stored-B/flow")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/flows, "ns/flow")
		})
	}
}
