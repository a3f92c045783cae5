package node

import (
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// Control applies about 200,000 lease records a second, in log order. If forty sources that return together each
// had a request in the log, a live lease would wait for them all, and so would the ticks. So large requests take turns.
const (
	// bulkRecords is the fewest that take a turn. They are 5 ms of work.
	bulkRecords = 1000
	// longestTurnWait is how long a request waits before it is refused, which also bounds the queue.
	longestTurnWait = 10 * time.Second
)

// turns runs one job at a time, the urgent ones first.
type turns struct {
	mu             sync.Mutex
	busy           bool
	urgent, others []func()
}

// take runs a job now or later. The job must call next when it is over.
func (t *turns) take(urgent bool, job func()) {
	t.mu.Lock()
	busy := t.busy
	if t.busy = true; busy && urgent {
		t.urgent = append(t.urgent, job)
	} else if busy {
		t.others = append(t.others, job)
	}
	t.mu.Unlock()
	if !busy {
		job()
	}
}

func (t *turns) next() {
	t.mu.Lock()
	queue := &t.urgent
	if len(*queue) == 0 {
		queue = &t.others
	}
	if t.busy = len(*queue) > 0; !t.busy {
		t.mu.Unlock()
		return
	}
	job := (*queue)[0]
	*queue = slices.Delete(*queue, 0, 1)
	t.mu.Unlock()
	job()
}

// A node looks this often, and for this long, for the result of an entry that control applies in turns.
const resultPoll, longestEntry = 20 * time.Millisecond, time.Minute

// onceApplied passes an entry's result on, and waits for it if control has only begun that entry.
func (n *Node) onceApplied(done func([]byte, *api.Error)) func([]byte, *api.Error) {
	return func(result []byte, refusal *api.Error) {
		at, pending := control.Pending(result)
		if !pending {
			done(result, refusal)
			return
		}
		deadline := n.env.Uptime() + longestEntry
		var look func()
		look = func() {
			switch view := n.View(); {
			case view != nil && view.Result(at) != nil:
				done(view.Result(at), nil)
			case n.env.Uptime() > deadline:
				done(nil, api.Errorf(api.CodeUnavailable, "send the same request again: it is still being carried out"))
			default:
				n.timers.After(resultPoll, look)
			}
		}
		look()
	}
}

// submitInTurn submits a lease request's entry. One that is large, or opens a listing, waits for this node's
// earlier such requests. Those of sources that are catching up go last.
func (n *Node) submitInTurn(req *api.LeaseRequest, entry []byte, done func([]byte, *api.Error)) {
	if done = n.onceApplied(done); req.Records() < bulkRecords && !req.Open {
		n.submit(controlGroup, entry, done)
		return
	}
	since := n.env.Uptime()
	n.leaseTurns.take(!n.View().IsCatchingUp(req.Source), func() {
		if n.env.Uptime() > since+longestTurnWait {
			done(nil, api.Errorf(api.CodeOverloaded, "many lease sources are catching up at once; send it again"))
			n.timers.Do(n.leaseTurns.next)
			return
		}
		n.submit(controlGroup, entry, func(result []byte, refusal *api.Error) {
			n.timers.Do(n.leaseTurns.next)
			done(result, refusal)
		})
	})
}
