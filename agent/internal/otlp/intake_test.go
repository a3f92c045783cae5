package otlp

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/wire"
)

// A scene is an intake that is committed by hand, and sends nothing.
type scene struct {
	testing.TB
	cfg Config
	*intake
	handler http.Handler
}

func newScene(t testing.TB) *scene {
	s := &scene{TB: t, cfg: Config{NewName: "otlp", Dir: t.TempDir(), SpoolBytes: 1 << 40, Rate: 1 << 30, Remember: 1 << 30, Log: slog.New(slog.DiscardHandler)}}
	s.restart()
	return s
}

func (s *scene) restart() {
	var err error
	s.intake, err = open(s.cfg)
	rig.Check(s, err)
	s.handler = newHandler(s.intake)
}

// spooled returns the number of each request, in order.
func (s *scene) spooled() (numbers []int) {
	batches, err := s.spool.Waiting()
	rig.Check(s, err)
	for _, data := range batches {
		b, err := wire.Parse(data)
		rig.Check(s, err)
		for _, r := range b.AppendRequests(nil) {
			numbers = append(numbers, int(r.Duration/1000))
		}
	}
	slices.Sort(numbers)
	return numbers
}

// calls returns those with some numbers. Each ends a millisecond after the one before.
func calls(start time.Time, numbers ...int) []call {
	traces, spans := newTraces(fromCart)
	for _, n := range numbers {
		addSpan(spans, n, start.Add(time.Duration(n)*time.Millisecond), attrs{"server.address": "10.0.0.2"})
	}
	c := converter{now: time.Now()}
	_ = c.convert(string(encoded(traces))) // It is well formed.
	return c.calls
}

// post sends an export, and commits until it is answered.
func (s *scene) post(body []byte, header ...string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodPost, "/v1/traces", bytes.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Content-Type", "application/x-protobuf")
	for pair := range slices.Chunk(header, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	answered, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		s.handler.ServeHTTP(w, r)
	}()
	for answered.Err() == nil {
		s.mu.Lock()
		awaited := s.open.awaited
		if s.mu.Unlock(); awaited {
			rig.Check(s, s.commit(time.Now(), false))
		}
		time.Sleep(100 * time.Microsecond)
	}
	return w
}

func encoded(traces ptrace.Traces) []byte {
	data, _ := ptraceotlp.NewExportRequestFromTraces(traces).MarshalProto()
	return data
}

func gzipped(data []byte) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write(data)
	_ = w.Close()
	return b.Bytes()
}

// Exports are sent again in other batches, and the agent crashes before a commit, between its two files, or after it.
func TestEachAcknowledgedSpanIsSpooledOnce(t *testing.T) {
	for seed := range uint64(6) {
		s, random, start := newScene(t), rand.New(rand.NewPCG(seed, 68)), time.Now().Add(-time.Minute)
		forgets := seed%2 == 1
		if forgets {
			s.cfg.Remember = 100
			s.restart()
		}
		acknowledged, all := []int(nil), tally{}
		for step := range 40 {
			var numbers []int
			for range 30 {
				numbers = append(numbers, 1+100*(step*3+random.IntN(30))+random.IntN(3))
			}
			var own tally
			floor := s.seen.floor
			b, err := s.take(t.Context(), calls(start, numbers...), &own)
			rig.Check(t, err)
			switch random.IntN(6) {
			case 0:
				s.restart()
			case 1:
				rig.Check(t, s.files.write(s.saved.IDs+1, b.ids))
				s.restart()
			default:
				rig.Check(t, s.commit(time.Now(), false))
				rig.Check(t, b.wait(t.Context()))
				acknowledged = append(acknowledged, slices.DeleteFunc(numbers, func(n int) bool { return start.Add(time.Duration(n)*time.Millisecond).Unix() < floor })...)
				if all[repeated], all[tooOld] = all[repeated]+own[repeated], all[tooOld]+own[tooOld]; random.IntN(3) == 0 {
					s.restart()
				}
			}
		}
		slices.Sort(acknowledged)
		if got, want := s.spooled(), slices.Compact(acknowledged); !slices.Equal(got, want) {
			t.Errorf("seed %d: %d requests are spooled for %d spans: %v", seed, len(got), len(want), got)
		}
		files, _ := filepath.Glob(filepath.Join(s.Dir, "*"+idsSuffix))
		if all[repeated] == 0 || forgets && (s.seen.floor == 0 || uint64(len(files)) >= s.saved.IDs) {
			t.Errorf("seed %d: the outcomes are %v, with the floor %d and %d files of ids", seed, all, s.seen.floor, len(files))
		}
	}
}

func TestASpanThatMayHaveBeenForgottenIsNotTaken(t *testing.T) {
	for name, forget := range map[string]func(*scene){
		"for room": func(s *scene) {
			s.Remember = 1
			_, _ = s.take(t.Context(), calls(time.Now(), 2), new(tally))
			rig.Check(t, s.commit(time.Now(), false))
		},
		"by damage": func(s *scene) { rig.Check(t, os.Truncate(s.files.path(1), 7)) },
	} {
		s, own := newScene(t), new(tally)
		old := calls(time.Now().Add(-time.Minute), 1)
		_, _ = s.take(t.Context(), old, own)
		rig.Check(t, s.commit(time.Now(), false))
		forget(s)
		s.restart()
		if _, _ = s.take(t.Context(), old, own); *own != (tally{counted: 1, tooOld: 1}) {
			t.Errorf("forgotten %s, a span has the outcomes %v", name, *own)
		}
	}
}

func TestAnExportThatIsNotOnDiskIsNotAcknowledged(t *testing.T) {
	s := newScene(t)
	b, err := s.take(t.Context(), calls(time.Now(), 1), new(tally))
	rig.Check(t, err)
	rig.Check(t, os.RemoveAll(s.Dir))
	if s.commit(time.Now(), false) == nil || b.wait(t.Context()) == nil {
		t.Error("a batch that could not be written has no error")
	}
}

func TestExportsPastALimitAreRefusedWhole(t *testing.T) {
	some := func(n int) ptrace.Traces {
		traces, spans := newTraces(fromCart)
		for i := range n {
			addSpan(spans, i+1, time.Now(), attrs{"server.address": "10.0.0.2"})
		}
		return traces
	}
	const asJSON = "application/json"
	one := encoded(some(1))
	for name, c := range map[string]struct {
		change func(*Config)
		body   []byte
		header []string
		want   int
	}{
		"too long":       {body: make([]byte, maxBytes+10), want: 413},
		"a bomb":         {body: gzipped(make([]byte, maxBytes+1)), header: []string{"Content-Encoding", "gzip"}, want: 413},
		"too many spans": {body: encoded(some(maxSpans + 1)), want: 413},
		"too much JSON":  {body: []byte(`{"resourceSpans":[` + strings.Repeat("{},", maxValues+1) + "{}]}"), header: []string{"Content-Type", asJSON}, want: 413},
		"deep JSON":      {body: bytes.Repeat([]byte(`{"a":[`), 1<<20), header: []string{"Content-Type", asJSON}, want: 400},
		"cut short":      {body: one[:len(one)-3], want: 400},
		"not gzip":       {body: one, header: []string{"Content-Encoding", "gzip"}, want: 400},
		"brotli":         {body: one, header: []string{"Content-Encoding", "br"}, want: 415},
		"text":           {body: one, header: []string{"Content-Type", "text/plain"}, want: 415},
		"a wrong token":  {change: func(c *Config) { c.Token = "secret" }, body: one, header: []string{"Authorization", "Bearer secre"}, want: 401},
		"a full spool":   {change: func(c *Config) { c.SpoolBytes = 1 }, body: one, want: 503},
	} {
		s := newScene(t)
		if rig.Check(t, s.commit(time.Now(), false)); c.change != nil {
			c.change(&s.Config)
		}
		w := s.post(c.body, c.header...)
		if w.Code != c.want || len(s.spooled()) > 0 || (w.Header().Get("Retry-After") != "") != (c.want == 503) {
			t.Errorf("%s: got %d, %v, %q and %d requests", name, w.Code, w.Header(), w.Body, len(s.spooled()))
		}
	}
	s := newScene(t)
	s.cfg.Rate = 1
	s.restart()
	most := encoded(some(maxSpans * 2 / 3))
	if first, second := s.post(most), s.post(most); first.Code != 200 || second.Code != 503 {
		t.Errorf("over the rate, two exports got %d and %d", first.Code, second.Code)
	}
}

func TestRejectedSpansAreToldByReason(t *testing.T) {
	s := newScene(t)
	traces, spans := newTraces(fromCart)
	for i, peer := range []string{"10.0.0.2", "checkout", "checkout", "127.0.0.1"} {
		addSpan(spans, i+1, time.Now(), attrs{"server.address": peer})
	}
	addSpan(spans, 9, time.Now(), nil).SetKind(ptrace.SpanKindServer)
	body, _ := ptraceotlp.NewExportRequestFromTraces(traces).MarshalJSON()
	w, response := s.post(gzipped(body), "Content-Type", "application/json; charset=utf-8", "Content-Encoding", "gzip"), ptraceotlp.NewExportResponse()
	rig.Check(t, response.UnmarshalJSON(w.Body.Bytes()))
	if told := response.PartialSuccess(); told.RejectedSpans() != 3 || !strings.Contains(told.ErrorMessage(), "2 with no IP address for the callee") || len(s.spooled()) != 1 {
		t.Errorf("got %s, and %v are spooled", w.Body, s.spooled())
	}
	w = httptest.NewRecorder()
	s.handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, want := range []string{`"counted"} 1`, `"no_peer_address"} 2`, `"loopback"} 1`, `"not_client"} 1`} {
		if !strings.Contains(w.Body.String(), want) {
			t.Errorf("the metrics lack %s:\n%s", want, w.Body)
		}
	}
}

func TestProgressWaitsForExportsThatWereTurnedAway(t *testing.T) {
	s, now := newScene(t), time.Now()
	rig.Check(t, s.commit(now, false))
	s.expectRetry()
	for _, c := range []struct{ after, want time.Duration }{{30 * time.Second, 0}, {time.Hour, time.Hour}} {
		if rig.Check(t, s.commit(now.Add(c.after), false)); !s.saved.Watched.Equal(now.Add(c.want)) {
			t.Errorf("after %v, progress has moved by %v", c.after, s.saved.Watched.Sub(now))
		}
	}
}

// The cluster takes a run's "last" for its source's only if no other run has got further.
func TestARunThatEndsSoonAfterAKillGetsAsFarAsTheKilledOne(t *testing.T) {
	for _, spans := range [][]int{nil, {1}} {
		s, now := newScene(t), time.Now()
		s.cfg.Delay = 15 * time.Second
		s.restart()
		taken := calls(now, spans...)
		_, err := s.take(t.Context(), taken, new(tally))
		rig.Check(t, err)
		rig.Check(t, s.commit(now.Add(time.Second), false))
		rig.Check(t, s.commit(now.Add(2*time.Second), false)) // A heartbeat, which is not on disk.
		reached := s.saved.Watched.UnixNano()
		for _, c := range taken {
			reached = c.Time + 1
		}
		s.restart()
		rig.Check(t, s.commit(now.Add(3*time.Second), true))
		batches, err := s.spool.Waiting()
		rig.Check(t, err)
		if last, err := wire.Parse(batches[len(batches)-1]); err != nil || last.CompleteBefore < reached {
			t.Errorf("after %d spans it ends %v behind: %v", len(taken), time.Duration(reached-last.CompleteBefore), err)
		}
	}
}

func typicalSpan(i int) attrs {
	return attrs{
		"http.request.method": "GET", "url.full": fmt.Sprint("http://checkout:8080/orders/", i), "server.address": "checkout", "server.port": 8080,
		"network.peer.address": fmt.Sprint("10.0.", i%250, ".7"), "network.peer.port": 8080, "network.protocol.version": "1.1", "http.response.status_code": 200,
		"user_agent.original": "Go-http-client/1.1", "thread.name": "worker-12",
	}
}

// BenchmarkExport takes each span from its encoding to the disk.
func BenchmarkExport(b *testing.B) {
	const size = 8000
	s := newScene(b)
	s.Remember = 10_000_000
	traces, spans := newTraces(fromCart)
	for i := range size {
		addSpan(spans, i+1, time.Now(), typicalSpan(i)).SetName("GET /orders/{id}")
	}
	body, id := encoded(traces), spans.At(0).TraceID()
	b.ReportAllocs()
	for n := uint64(2); b.Loop(); n++ {
		next := pcommon.TraceID(binary.BigEndian.AppendUint64(id[:8:8], n))
		body, id = bytes.ReplaceAll(body, id[:], next[:]), next
		if w := s.post(body); w.Code != http.StatusOK {
			b.Fatal(w.Body)
		}
	}
	if s.totals()[counted] != int64(b.N*size) {
		b.Errorf("the outcomes are %v", s.totals())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/span")
}

func TestSpanOfADamagedFileIsNotTakenAgainOnceOlderOnesAreForgotten(t *testing.T) {
	s, start := newScene(t), time.Now().Add(-time.Minute)
	send := func(number int, now time.Time) {
		_, err := s.take(t.Context(), calls(start, number), new(tally))
		rig.Check(t, err)
		rig.Check(t, s.commit(now, false))
	}
	send(1, time.Now())
	send(50_000, time.Now())
	rig.Check(t, os.WriteFile(s.files.path(s.saved.IDs), []byte("damaged"), 0o600))
	s.restart()
	rig.Check(t, s.commit(start.Add(maxAge+5*time.Second), false))
	if send(50_000, time.Now()); !slices.Equal(s.spooled(), []int{1, 50_000}) {
		t.Fatal("the spool has", s.spooled())
	}
}
