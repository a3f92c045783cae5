package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/query"
)

const (
	// nodeTimeout is a backstop. The node gives up on its own calls well before it.
	nodeTimeout = 20 * time.Second
	// writeTimeout, and writeTimePerByte for each byte, is how long a client may
	// take to read an answer.
	writeTimeout     = 10 * time.Second
	writeTimePerByte = time.Microsecond
	// unreadTimeout and maxUnreadBytes bound the dropping of a refused body.
	unreadTimeout  = time.Second
	maxUnreadBytes = 8 * maxBodyBytes

	// outboxBytes holds 500 answers of 1,000 edges, or one whole graph of 500,000.
	outboxBytes      = 128 << 20
	usualAnswerBytes = 1 << 20
	// smallAnswerBytes fit a socket's buffer, so they never wait for the reader.
	smallAnswerBytes = 32 << 10
)

// A reply is a status and a JSON body.
type reply struct {
	status int
	// head is sent before body, and is mostly empty.
	head, body []byte
	gzipped    bool
	binary     bool // It is for another region, and is not JSON.
	// labels is nil unless the body has an api.Coverage.
	labels *query.Labels
	// age is how long ago its computing began, if that was for another request.
	age time.Duration
	// busy marks a refusal that is for the node's load, and not for what was asked.
	busy bool
}

func (re reply) size() int { return len(re.head) + len(re.body) }

func answer(v any) reply {
	advise(v)
	re := reply{status: http.StatusOK, body: encode(v)}
	if covered, ok := v.(interface{ Covered() *api.Coverage }); ok {
		c := covered.Covered()
		re.labels = &query.Labels{AsOf: c.AsOf, Stale: c.Stale, Awaited: c.Awaited, Final: c.IsFinal()}
	}
	return re
}

func refuse(e *api.Error) reply {
	return reply{status: e.Code.Status(), body: encode(api.ErrorResponse{Error: e}), busy: e == errBusy || e == errShort || e == errSlowReaders}
}

// outcome replies with v, unless there is a refusal.
func outcome(v any, refusal *api.Error) reply {
	if refusal != nil {
		return refuse(refusal)
	}
	return answer(v)
}

func encode(v any) []byte {
	switch v := v.(type) {
	case *api.EdgesAnswer:
		return encodeEdges(v)
	default:
		return append(marshal(v), '\n')
	}
}

func marshal(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("BUG: encode %T: %v", v, err))
	}
	return data
}

func (re reply) write(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	if h.Set("Content-Type", "application/json"); re.binary {
		h.Set("Content-Type", "application/octet-stream")
	}
	h.Set("Content-Length", strconv.Itoa(re.size()))
	if re.age >= time.Second {
		h.Set("Age", strconv.Itoa(int(re.age/time.Second)))
	}
	if r.Method != http.MethodPost {
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-store")
	}
	if re.gzipped {
		h.Set("Content-Encoding", "gzip")
	}
	switch re.status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		h.Set("Retry-After", "1")
	case http.StatusUnauthorized:
		h.Set("WWW-Authenticate", `Bearer realm="leasemap"`)
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout + time.Duration(re.size())*writeTimePerByte))
	w.WriteHeader(re.status)
	_, _ = w.Write(re.head) // A client that has gone needs no answer.
	_, _ = w.Write(re.body)
}

// withoutBody runs respond for a request whose body, if it has one, won't be used.
// The response goes out at once. The rest of the body is then dropped for a moment,
// as a sender that is still writing would otherwise see a reset and not the reason.
func withoutBody(w http.ResponseWriter, r *http.Request, respond func()) {
	if r.ContentLength == 0 {
		respond()
		return
	}
	conn := http.NewResponseController(w)
	w.Header().Set("Connection", "close")
	_ = conn.EnableFullDuplex()
	_ = conn.SetReadDeadline(time.Now().Add(unreadTimeout))
	respond()
	_ = conn.Flush()
	_, _ = io.CopyN(io.Discard, r.Body, maxUnreadBytes)
}

// An outbox bounds the memory that answers hold while slow clients read them.
// Answers of a usual size have their own share, which whole graphs can't take.
type outbox struct {
	usual, large *semaphore.Weighted
	bytes        int64 // Of each.

	mu sync.Mutex
	// readers counts those of each body, by its last byte. A shared body takes room once.
	readers map[*byte]int
}

func newOutbox() *outbox {
	bytes := int64(max(platform.ProcessMemory().Scale(outboxBytes), 2*usualAnswerBytes))
	return &outbox{usual: semaphore.NewWeighted(bytes), large: semaphore.NewWeighted(bytes), bytes: bytes, readers: map[*byte]int{}}
}

var errSlowReaders = api.Errorf(api.CodeOverloaded, "this node's memory for answers is taken by slow readers; ask again, or for fewer rows")

// hold returns re and the function that frees its room, or else a refusal.
func (o *outbox) hold(re reply) (reply, func()) {
	room, size := o.usual, min(int64(len(re.body)), o.bytes)
	if size <= smallAnswerBytes {
		return re, func() {}
	}
	if size > usualAnswerBytes {
		room = o.large
	}
	body := &re.body[len(re.body)-1]
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.readers[body] == 0 && !room.TryAcquire(size) {
		return refuse(errSlowReaders), func() {}
	}
	o.readers[body]++
	return re, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.readers[body]--; o.readers[body] == 0 {
			delete(o.readers, body)
			room.Release(size)
		}
	}
}

// await starts a call that ends in a callback, and waits for it.
func await[T any](ctx context.Context, start func(done func(T, *api.Error))) (T, *api.Error) {
	type result struct {
		value   T
		refusal *api.Error
	}
	results := make(chan result, 1)
	start(func(value T, refusal *api.Error) { results <- result{value, refusal} })
	timeout := time.NewTimer(nodeTimeout)
	defer timeout.Stop()
	select {
	case r := <-results:
		return r.value, r.refusal
	case <-timeout.C:
	case <-ctx.Done():
	}
	return *new(T), api.Errorf(api.CodeUnavailable, "no answer in time, so the outcome is unknown; send the same request again, to any node")
}
