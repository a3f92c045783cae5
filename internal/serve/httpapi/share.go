package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
)

const (
	// shareFor is how long after its computing began an answer is given to others.
	// It must stay within query.LabelMargin, so that "stale": false is still true.
	shareFor = query.LabelMargin / 2
	// maxSharedBytes bounds the answers kept; further ones are not kept. It holds
	// 250 answers of 1,000 edges, more than a node computes in shareFor.
	maxSharedBytes = 64 << 20
	// An answer is kept if it has keepFromBytes or took keepFromTime. Others are
	// cheap, and better fresh.
	keepFromBytes = 16 << 10
	keepFromTime  = 2 * time.Millisecond
	// gzipFromBytes is the size from which compressing pays on a real network.
	gzipFromBytes = 8 << 10
)

// shared computes identical questions once. In an incident most people ask the same one.
type shared struct {
	keepFor time.Duration

	mu      sync.Mutex
	answers map[string]*sharedAnswer
	bytes   int
}

type sharedAnswer struct {
	ready   chan struct{} // Closed once plain is set, as done is.
	done    bool
	plain   reply
	gzipped func() reply
	expires time.Time // A request that comes later may not have it.
	// askers counts the requests that still wait. When the last leaves, the answer is abandoned for good.
	askers  atomic.Int64
	abandon context.CancelFunc
}

// join counts a request among the askers, and returns the function that stops watching it. Its caller holds s.mu.
func (s *shared) join(ctx context.Context, a *sharedAnswer) (stop func() bool) {
	a.askers.Add(1)
	return context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if a.askers.Add(-1) == 0 && !a.done {
			a.expires = time.Time{}
			a.abandon()
		}
	})
}

// get returns the answer for key, and whether another request computed it. The context of
// compute ends once those of all who asked have.
func (s *shared) get(ctx context.Context, key string, compute func(context.Context) reply) (*sharedAnswer, bool) {
	asked := time.Now()
	s.mu.Lock()
	for a := s.answers[key]; a != nil; a = s.answers[key] {
		stop := s.join(ctx, a)
		s.mu.Unlock()
		<-a.ready
		if stop(); asked.Before(a.expires) {
			return a, true
		}
		if ctx.Err() != nil {
			return &sharedAnswer{plain: refuse(errBusy)}, false
		}
		// Its labels are too old, or it was abandoned. All who waited for it in vain share the next.
		if s.mu.Lock(); s.answers[key] == a {
			delete(s.answers, key)
		}
	}
	began := time.Now()
	wanted, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	a := &sharedAnswer{ready: make(chan struct{}), expires: began.Add(s.keepFor), abandon: abandon}
	defer s.join(ctx, a)()
	a.gzipped = sync.OnceValue(func() reply { return compress(a.plain) })
	s.answers[key] = a
	s.mu.Unlock()

	defer s.publish(key, a, began) // Even after a panic, so that nobody waits for ever.
	a.plain = replyToPanic
	a.plain = compute(withAskers(wanted, a.askers.Load))
	return a, false
}

var replyToPanic = refuse(api.Errorf(api.CodeUnavailable, "this node failed to compute the answer; its log says why"))

func (s *shared) publish(key string, a *sharedAnswer, began time.Time) {
	size := cap(a.plain.body) + len(key)
	costly := size >= keepFromBytes || time.Since(began) >= keepFromTime
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.done = true; !a.expires.IsZero() {
		a.expires = a.expires.Add(a.plain.queued) // So one place in a queue serves all who ask meanwhile.
	}
	close(a.ready)
	if !costly || a.plain.status != http.StatusOK || s.bytes+size > maxSharedBytes {
		delete(s.answers, key)
		return
	}
	s.bytes += size
	time.AfterFunc(time.Until(a.expires), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.bytes -= size
		if s.answers[key] == a {
			delete(s.answers, key)
		}
	})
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
	_, _ = w.Write(plain.body) // A bytes.Buffer never fails.
	_ = w.Close()
	return reply{status: plain.status, body: out.Bytes(), gzipped: true}
}
