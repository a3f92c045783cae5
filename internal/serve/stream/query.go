package stream

import (
	"runtime"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// maxQueryBytes bounds the queries that wait, each with queryOverhead. It holds a node's share of
	// a fleet that starts together, or 20 of the largest. Further ones are refused, and asked again.
	maxQueryBytes = 24 << 20
	queryOverhead = 1 << 10
	// repeatBytes is the bound for a stream that has a query waiting. So one sender can't shut out the others.
	repeatBytes = maxQueryBytes / 4 * 3
	// queriesEach is how many may wait for each goroutine: more than a node's share of one second's.
	queriesEach = 128
)

// An inbox keeps the probes' queries off the loop, since one can take as long as a thousand batches.
// A goroutine answers them for as long as any wait, so a round's queries share one waking. Others
// join it when a fleet starts, and its addresses are not yet quick to look up.
type inbox struct {
	mu      sync.Mutex
	waiting []query
	// bytes includes those that are being answered.
	bytes, goroutines int
}

type query struct {
	data *[]byte
	done func(api.ProbedAnswer, *api.Error)
}

var queryBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *Server) takeQuery(st *stream, data []byte) {
	st.mu.Lock()
	st.account.batches++
	number, room := st.account.batches, maxQueryBytes
	if st.queries++; st.queries > 1 {
		room = repeatBytes
	}
	st.mu.Unlock()
	done := func(answer api.ProbedAnswer, refusal *api.Error) {
		r := wire.Reply{Err: refusal}
		if refusal == nil {
			r.Answer = &answer
		}
		st.mu.Lock()
		defer st.mu.Unlock()
		st.queries--
		st.noteLocked(number, r)
		st.flushLocked()
	}

	in := &s.inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes+len(data) > room {
		done(api.ProbedAnswer{}, api.Errorf(api.CodeOverloaded, "too many probes are asking at once"))
		return
	}
	if len(in.waiting) >= in.goroutines*queriesEach && in.goroutines < max(1, runtime.GOMAXPROCS(0)/2) {
		in.goroutines++
		go s.answerQueries()
	}
	buffer := queryBuffers.Get().(*[]byte)
	if cap(*buffer) > 2*len(data)+queryOverhead { // The query would be charged for all of it.
		*buffer = nil
	}
	*buffer = append((*buffer)[:0], data...)
	in.waiting, in.bytes = append(in.waiting, query{buffer, done}), in.bytes+cap(*buffer)+queryOverhead
}

func (s *Server) answerQueries() {
	in := &s.inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	for len(in.waiting) > 0 {
		q := in.waiting[0]
		in.waiting[0], in.waiting = query{}, in.waiting[1:]
		in.mu.Unlock()
		s.node.Probed(*q.data, q.done)
		in.mu.Lock()
		in.bytes -= cap(*q.data) + queryOverhead
		queryBuffers.Put(q.data)
	}
	in.goroutines--
}
