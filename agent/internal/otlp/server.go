package otlp

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const (
	// bodyBudget bounds the bytes of all exports that are being read or wait to be decoded. Each counts as at least leastBody.
	bodyBudget, leastBody = 4 * maxBytes, 16 << 10
	// maxDecoding exports are decoded at once. One in JSON takes up to 300 MB.
	maxDecoding    = 2
	maxConnections = 10_000
	// answerWithin is under the 10 s after which the SDKs give up on an export.
	readWithin, answerWithin = 30 * time.Second, 8 * time.Second
	// A frame of gRPC starts with a byte that says whether it is compressed, and its length.
	frameHead = 5
)

// A refusal turns away a whole export, in the terms of both protocols.
type refusal struct {
	http int
	grpc codes.Code
	text string
}

func (r refusal) Error() string { return r.text }

// Exporters send again only what is refused as busy.
func busy(text string) error {
	return refusal{http.StatusServiceUnavailable, codes.Unavailable, text}
}

func invalid(text string) error { return refusal{http.StatusBadRequest, codes.InvalidArgument, text} }

func tooLarge(text string) error {
	return refusal{http.StatusRequestEntityTooLarge, codes.ResourceExhausted, text + "; send smaller batches"}
}

func unsupported(text string) error {
	return refusal{http.StatusUnsupportedMediaType, codes.Unimplemented, text}
}

// A server speaks OTLP. Its one call of gRPC is framed here, since grpc-go reads a whole message before anything can bound the sum of them.
type server struct {
	*intake
	bodies, decoding *semaphore.Weighted
	refused          *prometheus.CounterVec
	complaints       rate.Sometimes
}

func newHandler(in *intake) http.Handler {
	s := &server{
		intake: in, bodies: semaphore.NewWeighted(bodyBudget), decoding: semaphore.NewWeighted(maxDecoding), complaints: rate.Sometimes{Interval: tellEvery},
		refused: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "leasemap_otlp_refused_exports_total", Help: "Exports that were turned away whole."}, []string{"code"}),
	}
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(s.refused)
	for o, name := range outcomeNames {
		metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "leasemap_otlp_spans_total", Help: "Spans in acknowledged exports, by what became of them.", ConstLabels: prometheus.Labels{"outcome": name.label},
		}, func() float64 { return float64(in.totals()[o]) }))
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/traces", s.serveHTTP)
	routes.HandleFunc("POST /opentelemetry.proto.collector.trace.v1.TraceService/Export", s.serveGRPC)
	routes.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	return routes
}

// serve takes exports until ctx ends, and then answers those that it has begun.
func (in *intake) serve(ctx context.Context) error {
	h := &http.Server{
		Handler: newHandler(in), TLSConfig: in.TLS, Protocols: new(http.Protocols), ErrorLog: slog.NewLogLogger(in.Log.Handler(), slog.LevelDebug),
		ReadTimeout: readWithin, WriteTimeout: 2 * readWithin, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: leastBody,
	}
	h.Protocols.SetHTTP1(true)
	h.Protocols.SetHTTP2(true)
	h.Protocols.SetUnencryptedHTTP2(true)
	defer h.Close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	for _, l := range in.Listeners {
		in.Log.Info("taking OTLP traces over gRPC and HTTP", "source", in.Source, "address", l.Addr())
		go func() {
			if l = netutil.LimitListener(l, maxConnections); in.TLS != nil {
				stop(listenerError{h.ServeTLS(l, "", "")})
			} else {
				stop(listenerError{h.Serve(l)})
			}
		}()
	}
	drained := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(drained)
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerWithin)
		defer cancel()
		_ = h.Shutdown(grace) // An export that is cut off has no answer, and is sent again.
	})
	err := in.commitUntil(drained)
	failure, _ := errors.AsType[listenerError](context.Cause(ctx))
	return cmp.Or(err, failure.error)
}

type listenerError struct{ error }

func (s *server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	f := format{json: kind == "application/json", compression: r.Header.Get("Content-Encoding")}
	response, err := s.export(r, func(body []byte) ([]byte, format, error) {
		if !f.json && kind != "application/x-protobuf" {
			return nil, f, unsupported("the content type must be application/x-protobuf or application/json")
		}
		return body, f, nil
	})
	marshal, marshalStatus := response.MarshalProto, proto.Marshal
	if w.Header().Set("Content-Type", "application/x-protobuf"); f.json {
		w.Header().Set("Content-Type", kind)
		marshal, marshalStatus = response.MarshalJSON, protojson.Marshal
	}
	body, _ := marshal() // Neither can fail.
	if refused, is := errors.AsType[refusal](err); is {
		if refused.grpc == codes.Unavailable {
			w.Header().Set("Retry-After", "1")
		}
		w.WriteHeader(refused.http)
		body, _ = marshalStatus(status.New(refused.grpc, strings.ToValidUTF8(refused.text, "?")).Proto())
	}
	_, _ = w.Write(body) // An exporter that has gone sends again.
}

func (s *server) serveGRPC(w http.ResponseWriter, r *http.Request) {
	response, err := s.export(r, func(body []byte) (_ []byte, f format, _ error) {
		if len(body) < frameHead || int(binary.BigEndian.Uint32(body[1:])) != len(body)-frameHead {
			return nil, f, invalid("the call does not have one whole message")
		}
		if body[0] != 0 {
			f.compression = r.Header.Get("Grpc-Encoding")
		}
		return body[frameHead:], f, nil
	})
	w.Header().Set("Content-Type", "application/grpc")
	w.Header().Set("Grpc-Accept-Encoding", "gzip")
	if refused, is := errors.AsType[refusal](err); is {
		w.Header().Set("Grpc-Status", strconv.Itoa(int(refused.grpc)))
		w.Header().Set("Grpc-Message", strings.ReplaceAll(url.PathEscape(refused.text), "%20", " "))
		return
	}
	body, _ := response.MarshalProto()
	w.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	_, _ = w.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...))
	_ = http.NewResponseController(w).Flush() // No Content-Length may come before trailers.
}

// An unwrapper returns the export in a request's body.
type unwrapper func(body []byte) ([]byte, format, error)

// export returns once an export's calls are on disk. Its error is a refusal.
func (s *server) export(r *http.Request, unwrap unwrapper) (ptraceotlp.ExportResponse, error) {
	response, t := ptraceotlp.NewExportResponse(), new(tally)
	err := s.admit(r, unwrap, t)
	if refused, is := errors.AsType[refusal](err); is {
		if s.refused.WithLabelValues(strconv.Itoa(refused.http)).Inc(); refused.grpc == codes.Unavailable {
			s.expectRetry()
		}
		s.complaints.Do(func() { s.Log.Warn("an export is refused", "from", r.RemoteAddr, "reason", err) })
		return response, err
	}
	s.note(t)
	if rejected, why := t.rejected(); rejected > 0 {
		response.PartialSuccess().SetRejectedSpans(rejected)
		response.PartialSuccess().SetErrorMessage(why)
	}
	return response, nil
}

func (s *server) admit(r *http.Request, unwrap unwrapper, t *tally) error {
	if s.Token != "" && subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.Token)) != 1 {
		return refusal{http.StatusUnauthorized, codes.Unauthenticated, "the export needs the header Authorization: Bearer TOKEN, with the token of --export-token"}
	}
	reader := &budgetedReader{body: r.Body, budget: s.bodies}
	whole := borrowBuffer()
	release := sync.OnceFunc(func() {
		buffers.Put(whole)
		s.bodies.Release(reader.taken)
	})
	defer release()
	if _, err := whole.ReadFrom(reader); err != nil {
		return err
	}
	body, f, err := unwrap(whole.Bytes())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), answerWithin)
	defer cancel()
	b, err := s.takeExport(ctx, r, body, f, t)
	if release(); b == nil {
		return err
	}
	return b.wait(ctx)
}

// takeExport returns the batch to wait for, or nil if the export has no calls.
func (s *server) takeExport(ctx context.Context, r *http.Request, body []byte, f format, t *tally) (*batch, error) {
	if s.decoding.Acquire(ctx, 1) != nil {
		return nil, busy("exports are coming faster than they can be decoded")
	}
	defer s.decoding.Release(1)
	export, err := f.toProtobuf(body)
	if err != nil {
		return nil, err
	}
	c := converter{now: time.Now()}
	if from, err := netip.ParseAddrPort(r.RemoteAddr); err == nil && s.Direct {
		c.exporter = from.Addr().Unmap().WithZone("")
	}
	if err := c.convert(export); err != nil {
		return nil, err
	}
	if *t = c.tally; len(c.calls) == 0 {
		return nil, nil
	}
	return s.take(ctx, c.calls, t)
}

// A budgetedReader takes from a budget for the bytes that have come, so that a slow sender holds little of it. Its errors are refusals.
type budgetedReader struct {
	body        io.Reader
	budget      *semaphore.Weighted
	read, taken int64
}

func (b *budgetedReader) Read(p []byte) (int, error) {
	if b.read == b.taken {
		more := max(leastBody, b.taken/4)
		if !b.budget.TryAcquire(more) {
			return 0, busy("too many exports are in progress")
		}
		b.taken += more
	}
	n, err := b.body.Read(p[:min(int64(len(p)), b.taken-b.read)])
	switch b.read += int64(n); {
	case b.read > maxBytes+frameHead:
		return n, errLarge
	case err != nil && !errors.Is(err, io.EOF):
		return n, refusal{http.StatusRequestTimeout, codes.DeadlineExceeded, fmt.Sprintf("the export broke off: %v", err)}
	}
	return n, err
}
