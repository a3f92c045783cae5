package otel

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// typicalExport returns client spans of HTTP with ten attributes, from 20 programs.
func typicalExport(spans int) ptrace.Traces {
	traces := ptrace.NewTraces()
	for program := range 20 {
		r := traces.ResourceSpans().AppendEmpty()
		_ = r.Resource().Attributes().FromRaw(map[string]any{
			"network.local.address": fmt.Sprint("10.0.0.", 1+program), "service.name": "cart", "service.version": "1.2.3", "k8s.pod.name": "cart-7d9c8b6f5-x2x4z", "telemetry.sdk.language": "go",
		})
		list := r.ScopeSpans().AppendEmpty().Spans()
		for i := range spans / 20 {
			s := list.AppendEmpty()
			s.SetKind(ptrace.SpanKindClient)
			s.SetName("GET /orders/{id}")
			_ = s.Attributes().FromRaw(map[string]any{
				"http.request.method": "GET", "url.full": fmt.Sprint("http://checkout:8080/orders/", i*7919), "server.address": "checkout", "server.port": 8080,
				"network.peer.address": fmt.Sprint("10.0.", i%250, ".2"), "network.peer.port": 8080, "network.protocol.version": "1.1", "http.response.status_code": 200,
				"user_agent.original": "Go-http-client/1.1", "thread.name": "worker-12",
			})
		}
	}
	return traces
}

// BenchmarkAgent sends 200,000 spans a second for a minute to an agent that has one core. Run it with -benchtime 1x.
func BenchmarkAgent(b *testing.B) {
	const senders, spans, perSecond, total = 6, 8000, 200_000, 12_000_000
	for _, compression := range []string{"none", gzip.Name} {
		b.Run(compression, func(b *testing.B) {
			f := startFleet(b)
			rig.Check(b, f.agent.Stop(syscall.SIGTERM))
			b.Setenv("GOMAXPROCS", "1")
			f.startAgent()
			options := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
			if compression == gzip.Name {
				options = append(options, grpc.WithDefaultCallOptions(grpc.UseCompressor(compression)))
			}
			conn, err := grpc.NewClient(f.address, options...)
			rig.Check(b, err)
			defer conn.Close()
			var (
				sent    atomic.Uint64
				sending sync.WaitGroup
			)
			began := time.Now()
			for range senders {
				sending.Go(func() {
					for traces := typicalExport(spans); sent.Load() < total; {
						n := sent.Add(spans)
						time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / perSecond)))
						renew(traces, n)
						if r, err := ptraceotlp.NewGRPCClient(conn).Export(b.Context(), ptraceotlp.NewExportRequestFromTraces(traces)); err != nil || r.PartialSuccess().RejectedSpans() > 0 {
							b.Error("an export was not taken whole:", err)
						}
					}
				})
			}
			sending.Wait()
			b.ReportMetric(float64(sent.Load())/f.agent.CPUTime(b).Seconds(), "spans/CPU-s")
			b.ReportMetric(float64(sent.Load())/time.Since(began).Seconds(), "spans/s")
			b.ReportMetric(float64(f.agent.PeakMemory(b))/1e6, "peak-MB")
		})
	}
}

// renew gives the spans the present time, and ids from n down.
func renew(traces ptrace.Traces, n uint64) {
	now := time.Now()
	for _, r := range traces.ResourceSpans().All() {
		for _, s := range r.ScopeSpans().At(0).Spans().All() {
			id := binary.BigEndian.AppendUint64(nil, n*0x9E3779B97F4A7C15)
			s.SetSpanID(pcommon.SpanID(id))
			s.SetTraceID(pcommon.TraceID(binary.BigEndian.AppendUint64(id, n*0xC2B2AE3D27D4EB4F)))
			s.SetStartTimestamp(pcommon.NewTimestampFromTime(now.Add(-time.Duration(1+n*7919%300_000) * time.Microsecond)))
			s.SetEndTimestamp(pcommon.NewTimestampFromTime(now.Add(-time.Duration(n % 1000))))
			n--
		}
	}
}
