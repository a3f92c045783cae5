package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	// nodeTimeout is a backstop. The node gives up on its own calls well before it.
	nodeTimeout = 20 * time.Second
	// writeTimeout, and writeTimePerByte for each byte, is how long a client may
	// take to read an answer.
	writeTimeout     = 10 * time.Second
	writeTimePerByte = time.Microsecond
	// unreadTimeout is how long net/http may spend on the rest of a refused body,
	// which it reads so that the sender gets to see the refusal.
	unreadTimeout = time.Second
)

// A reply is a status and a JSON body.
type reply struct {
	status  int
	body    []byte
	gzipped bool
}

func answer(v any) reply { return reply{status: http.StatusOK, body: encode(v)} }

func refuse(e *api.Error) reply {
	return reply{status: e.Code.Status(), body: encode(api.ErrorResponse{Error: e})}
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
	h.Set("Content-Type", "application/json")
	h.Set("Content-Length", strconv.Itoa(len(re.body)))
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
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout + time.Duration(len(re.body))*writeTimePerByte))
	w.WriteHeader(re.status)
	_, _ = w.Write(re.body) // A client that has gone needs no answer.
}

// skipBody makes the reply go out at once although the body was not read.
func skipBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(unreadTimeout))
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
