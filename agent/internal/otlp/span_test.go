package otlp

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

type attrs = map[string]any

func newTraces(resource attrs) (ptrace.Traces, ptrace.SpanSlice) {
	traces := ptrace.NewTraces()
	r := traces.ResourceSpans().AppendEmpty()
	_ = r.Resource().Attributes().FromRaw(resource)
	return traces, r.ScopeSpans().AppendEmpty().Spans()
}

// addSpan adds a client span whose id, and duration in microseconds, is n.
func addSpan(spans ptrace.SpanSlice, n int, end time.Time, a attrs) ptrace.Span {
	s := spans.AppendEmpty()
	s.SetKind(ptrace.SpanKindClient)
	s.SetTraceID(pcommon.TraceID([]byte("a trace of spans")))
	s.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, uint64(n))))
	s.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-time.Duration(n) * time.Microsecond)))
	s.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
	_ = s.Attributes().FromRaw(a)
	return s
}

// convertOne returns a span's request, or why it has none.
func convertOne(c converter, resource, a attrs, change func(ptrace.Span), describe func(call) string) string {
	traces, spans := newTraces(resource)
	c.now = time.Now()
	change(addSpan(spans, 1, c.now, a))
	if err := c.convert(string(encoded(traces))); err != nil {
		return err.Error()
	}
	for o, n := range c.tally {
		if n > 0 {
			return outcomeNames[o].label
		}
	}
	return describe(c.calls[0])
}

var fromCart = attrs{"network.local.address": "10.0.0.1"}

func TestASpansEndsAreItsAddresses(t *testing.T) {
	ends := func(c call) string { return fmt.Sprint(c.API().Src.Addr(), ">", c.API().Backend) }
	for _, c := range []struct {
		resource, span attrs
		exporter, want string
	}{
		{fromCart, attrs{"network.peer.address": "10.0.0.2", "network.peer.port": 81, "server.address": "10.9.9.9", "server.port": 80}, "", "10.0.0.1>10.0.0.2:81"},
		{fromCart, attrs{"server.address": "10.0.0.2", "server.port": "80", "network.local.address": "10.0.0.3"}, "10.0.0.4", "10.0.0.3>10.0.0.2:80"},
		{nil, attrs{"net.sock.peer.addr": "::ffff:10.0.0.2", "net.peer.name": "db", "net.peer.port": 5432, "net.sock.host.addr": "10.0.0.1"}, "", "10.0.0.1>10.0.0.2:5432"},
		{nil, attrs{"net.peer.ip": "fd00::2", "net.peer.port": 80.0, "net.host.ip": "fd00::1"}, "", "fd00::1>[fd00::2]:80"},
		{nil, attrs{"http.url": "https://[fd00::2]/a"}, "10.0.0.4", "10.0.0.4>[fd00::2]:443"},
		{nil, attrs{"server.address": "10.0.0.2", "url.full": "http://10.0.0.2:81/", "client.address": "10.0.0.5"}, "", "10.0.0.5>10.0.0.2:81"},
		{fromCart, attrs{"server.address": "checkout", "url.full": "http://checkout/"}, "", "no_peer_address"},
		{fromCart, attrs{"network.peer.address": "/tmp/proxy.sock", "server.address": "10.0.0.2"}, "", "no_peer_address"},
		{fromCart, attrs{"server.address": "0.0.0.0"}, "", "no_peer_address"},
		{fromCart, attrs{"server.address": "::1"}, "", "loopback"},
		{attrs{"service.name": "cart", "k8s.pod.ip": "10.0.0.1", "host.ip": []any{"10.0.0.1"}}, attrs{"server.address": "10.0.0.2"}, "", "no_client_address"},
		{nil, attrs{"server.address": "10.0.0.2"}, "127.0.0.1", "no_client_address"},
		{attrs{"network.local.address": "$(POD_IP)"}, attrs{"server.address": "10.0.0.2"}, "10.0.0.4", "no_client_address"},
	} {
		exporter, _ := netip.ParseAddr(c.exporter)
		if got := convertOne(converter{exporter: exporter}, c.resource, c.span, func(ptrace.Span) {}, ends); got != c.want {
			t.Errorf("%v of %v gives %s, want %s", c.span, c.resource, got, c.want)
		}
	}
}

func TestOnlyTheCalleesFaultsAreErrors(t *testing.T) {
	for _, c := range []struct {
		span   attrs
		failed bool
		want   string
	}{
		{attrs{"http.response.status_code": 503}, false, "503"},
		{attrs{"http.status_code": "404"}, true, "404"},
		{attrs{"http.response.status_code": 200}, true, "0"},
		{attrs{"http.response.status_code": 70000}, false, "200"},
		{attrs{"error.type": "timeout"}, true, "0"},
		{attrs{"error.type": "context.Canceled"}, true, "400"},
		{attrs{"rpc.system": "grpc", "rpc.grpc.status_code": 14, "http.status_code": 200}, true, "500"},
		{attrs{"rpc.system": "grpc", "rpc.grpc.status_code": 5}, true, "400"},
		{attrs{"rpc.system.name": "grpc", "rpc.status_code": "OK"}, false, "200"},
		{attrs{"rpc.system.name": "grpc", "rpc.response.status_code": "DEADLINE_EXCEEDED"}, true, "500"},
		{attrs{"rpc.system.name": "grpc", "rpc.status_code": "CANCELLED"}, true, "400"},
		{attrs{"rpc.system": "connect_rpc", "rpc.connect_rpc.error_code": "unavailable"}, true, "500"},
		{attrs{"rpc.system.name": "dubbo", "rpc.status_code": "SERVER_TIMEOUT"}, true, "0"},
		{attrs{"db.system.name": "postgresql", "db.response.status_code": "23505"}, true, "400"},
		{attrs{"db.system": "postgresql", "db.response.status_code": "57P01"}, true, "500"},
		{attrs{"db.system": "postgresql"}, true, "0"},
		{attrs{"db.system.name": "mysql", "db.response.status_code": "1062"}, true, "400"},
		{attrs{"db.system.name": "mysql", "db.response.status_code": "2013"}, true, "500"},
		{attrs{"db.system.name": "redis", "db.response.status_code": "MOVED"}, true, "400"},
		{attrs{"db.system.name": "redis", "db.response.status_code": "CLUSTERDOWN"}, true, "500"},
		{attrs{"db.system.name": "elasticsearch", "db.response.status_code": "404"}, true, "400"},
		{attrs{"db.system.name": "other_sql", "db.response.status_code": "7"}, true, "500"},
	} {
		maps.Copy(c.span, attrs{"server.address": "10.0.0.2"})
		got := convertOne(converter{}, fromCart, c.span, func(s ptrace.Span) {
			if c.failed {
				s.Status().SetCode(ptrace.StatusCodeError)
			}
		}, func(c call) string { return fmt.Sprint(c.Status) })
		if got != c.want {
			t.Errorf("%v has the status %s, want %s", c.span, got, c.want)
		}
	}
}

func TestSpansThatAreNoPlainCalls(t *testing.T) {
	endingIn := func(d time.Duration) func(ptrace.Span) {
		return func(s ptrace.Span) {
			s.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now().Add(-time.Hour)))
			s.SetEndTimestamp(pcommon.NewTimestampFromTime(time.Now().Add(d)))
		}
	}
	for i, c := range []struct {
		change func(ptrace.Span)
		want   string
	}{
		{func(s ptrace.Span) { s.SetKind(ptrace.SpanKindServer) }, "not_client"},
		{func(s ptrace.Span) { s.SetSpanID(pcommon.SpanID{}) }, "no_id"},
		{func(s ptrace.Span) { s.SetStartTimestamp(0) }, "bad_times"},
		{func(s ptrace.Span) { s.SetEndTimestamp(1 << 63) }, "bad_times"},
		{endingIn(-2 * time.Hour), "bad_times"},
		{endingIn(time.Hour), "too_new"},
		{endingIn(-11 * time.Minute), "too_old"},
	} {
		describe := func(call) string { return "taken" }
		if got := convertOne(converter{}, fromCart, attrs{"server.address": "10.0.0.2"}, c.change, describe); got != c.want {
			t.Errorf("case %d gives %s, want %s", i, got, c.want)
		}
	}
}
