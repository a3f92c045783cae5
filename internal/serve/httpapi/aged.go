package httpapi

import (
	"bytes"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/stale"
	"github.com/leasemap/leasemap/internal/query"
)

// gzipFromBytes is the size from which compressing pays on a real network.
const gzipFromBytes = 8 << 10

// A sharedAnswer is a reply that may be sent many times, and long after it was made.
// Invariant: it is sent with "stale": false only while that is still true.
type sharedAnswer struct {
	began        time.Time
	took         time.Duration
	status, size int
	// labelled means that it has an api.Coverage, and so can say that it is old.
	labelled bool

	mu             sync.Mutex
	plain, gzipped reply
}

func newSharedAnswer(re reply, began time.Time) *sharedAnswer {
	return &sharedAnswer{began: began, took: time.Since(began), status: re.status, size: cap(re.body), labelled: re.labels != nil, plain: re}
}

// reply returns the answer as it must be sent now.
func (a *sharedAnswer) reply(isFresh func(*query.Labels) bool, mayCompress bool) reply {
	a.mu.Lock()
	defer a.mu.Unlock()
	for { // Compressing takes time too.
		if l := a.plain.labels; l != nil && !l.Stale && !isFresh(l) {
			a.plain, a.gzipped = markedStale(a.plain), reply{}
		}
		switch {
		case !mayCompress || a.plain.size() < gzipFromBytes:
			return a.plain
		case a.gzipped.body != nil:
			return a.gzipped
		}
		a.gzipped = compress(a.plain)
	}
}

func markedStale(re reply) reply {
	re.head, re.body = stale.Mark(re.body, keptWarning(re.labels.AsOf))
	re.labels = &query.Labels{AsOf: re.labels.AsOf, Stale: true}
	return re
}

func keptWarning(asOf time.Time) api.Warning {
	return api.Warning{Code: api.WarnStale, Message: "This node was too busy to give a newer answer, so flows since " + asOf.Format(time.RFC3339) + " may be missing."}.Advised()
}

var errLeft = api.Errorf(api.CodeUnavailable, "the question was dropped, since its asker had left")

// orFailure keeps a panic to its question, as the HTTP server does on a request's own goroutine.
func orFailure(compute func() reply) (re reply) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("failed to compute an answer", "panic", cause, "stack", string(debug.Stack()))
			re = refuse(api.Errorf(api.CodeUnavailable, "this node failed to compute the answer; its log says why"))
		}
	}()
	return compute()
}

var gzipWriters = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
	return w
}}

func compress(plain reply) reply {
	var out bytes.Buffer
	w := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(w)
	w.Reset(&out)
	_, _ = w.Write(plain.head) // A bytes.Buffer never fails.
	_, _ = w.Write(plain.body)
	_ = w.Close()
	return reply{status: plain.status, body: out.Bytes(), gzipped: true, labels: plain.labels}
}
