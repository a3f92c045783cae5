package node

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

var errSlotMoving = fmt.Errorf("the source's slot is moving to another log, so %w", replica.ErrNotLeader)

// forward takes a batch to the leader of its log.
func (n *Node) forward(slot int, data []byte, done func(wire.Reply)) {
	n.untilLed(func(done func([]byte, error)) {
		n.Host().Call(n.logOf(slot), replica.Leader, flowlog.MethodIngest, data, writeTimeout, func(result []byte, err error) {
			if err == nil && len(result) == 0 {
				err = errSlotMoving
			}
			done(result, err)
		})
	}, func(result []byte, err error) {
		var r wire.Reply
		if err == nil {
			r, err = wire.ParseReply(result)
		}
		if r.Err != nil && r.Err.Code == api.CodeOverloaded || errors.Is(err, replica.ErrOverloaded) {
			n.pushback.note(n.LogOf(slot), n.env.Uptime())
		}
		r.Forwarded = true
		done(withError(r, err))
	})
}

const (
	// After a leader's refusal a node gives backlogs no credit for doubleEvery, then firstCredit in each
	// round, and about twice as much after each further doubleEvery. There is no limit after doublings.
	doubleEvery = 200 * time.Millisecond
	firstCredit = 4 << 10
	doublings   = 16
)

// pushback paces the credit for backlogs of logs that other nodes lead, whose room is not known
// here. Without it an overloaded leader would be sent the same batches again and again. Live
// batches are never held, since they would starve beside the leader's own streams.
type pushback struct {
	mu        sync.Mutex
	refusedAt map[int]time.Duration // By log.
}

func (p *pushback) note(log int, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.refusedAt == nil {
		p.refusedAt = map[int]time.Duration{}
	}
	p.refusedAt[log] = now
}

func (p *pushback) room(log int, now time.Duration) flowlog.Room {
	p.mu.Lock()
	at, refused := p.refusedAt[log]
	p.mu.Unlock()
	room := flowlog.Unlimited
	if steps := (now - at) / doubleEvery; refused && steps <= doublings {
		room.Backlog = firstCredit * (1<<steps - 1)
	}
	return room
}
