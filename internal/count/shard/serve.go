package shard

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/history"
)

// No gate of this node bounds the reads of others. Invariant: those wait only behind their own kind, none
// begins once its asker has given up, and the costly ones leave most of the cores to whatever else needs them.

// maxWaitingReads bounds the reads queued in one lane: an eighth of a second of an incident's 2,000 queries a second. More are refused.
const maxWaitingReads = 256

// A lane is a kind of read, and a place in lanes.
type lane int

const (
	// quickLane has one service's callers, and sharedLane what many questions share, such as the stops.
	quickLane lane = iota
	sharedLane
	judgeLane
	// scanLane has the rest about some services, and wholeLane what is about all of them or about over an hour.
	scanLane
	wholeLane
)

var lanes = [...]struct {
	name string
	// timeout is how long an asker waits for the part, and patience how long the read may wait to begin.
	timeout, patience time.Duration
	// A lane with rests takes turns with the node's other shards. While reads wait and cores are short, a turn rests so many times as long as it worked.
	rests time.Duration
}{
	quickLane:  {"read", 2 * time.Second, 2 * time.Second, 0},
	sharedLane: {"shared", 2 * time.Second, 2 * time.Second, 0},
	judgeLane:  {"judge", 10 * time.Second, 10 * time.Second, 0},
	scanLane:   {"scan", 2 * time.Second, time.Second, 1},
	wholeLane:  {"whole", 12 * time.Second, 4 * time.Second, 3},
}

func (q *Question) lane() lane {
	switch {
	case q.Kind == Windows:
		return judgeLane
	case q.Kind == Inventory || q.Kind == RecentBackends:
		return sharedLane
	case q.AllCallers() && q.AllCallees() || q.To-q.From > history.Hour:
		return wholeLane
	case q.Kind == Stops:
		return sharedLane
	case (q.Callee != Any || q.Callees.Few()) && q.Kind != Series:
		return quickLane
	}
	return scanLane
}

// Timeout returns how long another node's part is waited for.
func (q *Question) Timeout() time.Duration { return lanes[q.lane()].timeout }

// Turns has those of each lane that rests.
type Turns [len(lanes)]*platform.Semaphore

// NewTurns returns those of a node with so many cores.
func NewTurns(cores int) *Turns {
	var turns Turns
	for i := range lanes {
		if lanes[i].rests > 0 {
			turns[i] = platform.NewSemaphore(max(1, cores/4))
		}
	}
	return &turns
}

type readQueue struct {
	platform.Executor
	waiting atomic.Int32
}

// Serve answers another node.
func (m *Machine) Serve(method uint8, request []byte, reply func([]byte, error)) {
	if method != MethodRead && method != MethodReadOrPass {
		reply(nil, fmt.Errorf("a shard has no method %d", method))
		return
	}
	q, err := DecodeQuestion(request)
	if err != nil {
		reply(nil, err)
		return
	}
	mayPass, lane, came := m.boundRemote(&q) && method == MethodReadOrPass, q.lane(), m.config.Env.Uptime()
	queue := &m.queues[lane]
	if queue.waiting.Load() >= maxWaitingReads {
		reply(nil, fmt.Errorf("shard %d has %d reads waiting: %w", m.config.Shard, maxWaitingReads, replica.ErrOverloaded))
		return
	}
	queue.waiting.Add(1)
	queue.Do(func() {
		defer queue.waiting.Add(-1)
		end, begun := m.beginServing(lane, came)
		if !begun {
			reply(nil, fmt.Errorf("this replica of shard %d is busy with other such reads: %w", m.config.Shard, replica.ErrUnavailable))
			return
		}
		defer end()
		part, err := m.read(q, true)
		if part.GivenUp && mayPass {
			err = fmt.Errorf("this replica of shard %d lacks the memory: %w", m.config.Shard, replica.ErrUnavailable)
		}
		if err != nil {
			reply(nil, err)
			return
		}
		reply(part.Append(nil, VersionOf(request)), nil)
	})
}

// beginServing waits for the turn of a read that came at some uptime, unless its patience runs out.
func (m *Machine) beginServing(l lane, came time.Duration) (end func(), begun bool) {
	env := m.config.Env
	left := came + lanes[l].patience - env.Uptime()
	if left <= 0 || m.config.Serving == nil || lanes[l].rests == 0 {
		return func() {}, left > 0
	}
	turns := m.config.Serving[l]
	if !turns.TakeWithin(left) {
		return nil, false
	}
	began := env.Uptime()
	return func() {
		if (m.queues[l].waiting.Load() > 1 || turns.Awaited()) && env.Contended() {
			turns.ReturnAfter(min(lanes[l].rests*(env.Uptime()-began), lanes[l].patience))
		} else {
			turns.Return()
		}
	}, true
}
