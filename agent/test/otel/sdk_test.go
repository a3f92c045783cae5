package otel

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

// A disguised connection is on loopback, and seems to lead to stock.
type disguised struct{ net.Conn }

func (disguised) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(stock + ":50051"))
}

// callCheckout makes four calls over HTTP: a good one, one that is refused, one that fails and one with no reply.
func callCheckout(p trace.TracerProvider) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		code, err := strconv.Atoi(r.URL.Path[1:])
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(code)
	}))
	defer server.Close()
	c := http.Client{Transport: otelhttp.NewTransport(&http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}}, otelhttp.WithTracerProvider(p))}
	for _, path := range []string{"200", "404", "503", "none"} {
		if r, err := c.Get("http://" + checkout + "/" + path); err == nil { //nolint:noctx // It is on loopback.
			_ = r.Body.Close()
		}
	}
}

// callStock makes three calls over gRPC: a good one, one for what does not exist, and one that fails.
func callStock(t *testing.T, p trace.TracerProvider) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Check(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(s)
		if code, _ := strconv.Atoi(strings.TrimPrefix(method, "/stock/")); code != 0 {
			return status.Error(codes.Code(code), "no")
		}
		return s.SendMsg(new(emptypb.Empty))
	}))
	go func() { _ = server.Serve(l) }()
	defer server.Stop()
	conn, err := grpc.NewClient("passthrough:///stock", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStatsHandler(otelgrpc.NewClientHandler(otelgrpc.WithTracerProvider(p))),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String())
			return disguised{c}, err
		}))
	rig.Check(t, err)
	defer conn.Close()
	for _, code := range []codes.Code{codes.OK, codes.NotFound, codes.Internal} {
		_ = conn.Invoke(t.Context(), "/stock/"+strconv.Itoa(int(code)), new(emptypb.Empty), new(emptypb.Empty))
	}
}

func TestTheSDKsSpansCountOnceOverEitherProtocol(t *testing.T) {
	t.Parallel()
	f, recorded := startFleet(t, "--export-token", "secret"), tracetest.NewInMemoryExporter()
	p := f.provider(recorded)
	callCheckout(p)
	callStock(t, p)
	rig.Check(t, p.ForceFlush(t.Context()))
	spans := recorded.GetSpans().Snapshots()
	exporters := func(token string) []sdk.SpanExporter {
		header := map[string]string{"authorization": "Bearer " + token}
		overGRPC, err := otlptracegrpc.New(t.Context(), otlptracegrpc.WithEndpoint(f.address), otlptracegrpc.WithInsecure(), otlptracegrpc.WithHeaders(header), otlptracegrpc.WithCompressor("gzip"))
		rig.Check(t, err)
		overHTTP, err := otlptracehttp.New(t.Context(), otlptracehttp.WithEndpoint(f.address), otlptracehttp.WithInsecure(), otlptracehttp.WithHeaders(header))
		rig.Check(t, err)
		return []sdk.SpanExporter{overGRPC, overHTTP}
	}
	_, bare := p.Tracer("").Start(t.Context(), "call", trace.WithSpanKind(trace.SpanKindClient))
	bare.End()
	for i, e := range exporters("wrong") {
		if err := e.ExportSpans(t.Context(), spans); err == nil || !strings.Contains(err.Error(), "--export-token") {
			t.Errorf("exporter %d has the wrong token, and got %v", i, err)
		}
	}
	for i, e := range exporters("secret") {
		rig.Check(t, e.ExportSpans(t.Context(), spans[2*i:5+2*i]))
		if err := e.ExportSpans(t.Context(), []sdk.ReadOnlySpan{bare.(sdk.ReadOnlySpan)}); err == nil || !strings.Contains(err.Error(), "1 with no IP address for the callee") {
			t.Errorf("exporter %d sent a span with no peer, and got %v", i, err)
		}
	}
	f.await(map[string]api.Logged{"cart>checkout": {Requests: 4, Errors: 2}, "cart>stock": {Requests: 3, Errors: 1}})
}
