package node

import (
	"fmt"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

var errSlotMoving = fmt.Errorf("the source's slot is moving to another log, so %w", replica.ErrNotLeader)

// forward takes a checked batch to the leader of its log.
func (n *Node) forward(slot int, data []byte, b *wire.Batch, onCredit bool, done func(wire.Reply)) {
	request := append(make([]byte, 1, 1+len(data)), data...)
	if flowlog.Restamp(request[1:], b); onCredit {
		request[0] = 1
	}
	n.untilLed(func(done func([]byte, error)) {
		n.Host().Call(n.logOf(slot), replica.Leader, flowlog.MethodIngest, request, writeTimeout, func(result []byte, err error) {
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
		r.Forwarded = true
		done(withError(r, err))
	})
}

// rooms has what this node last heard of the room of logs that others lead.
type rooms struct {
	mu    sync.Mutex
	byLog map[int]heardRoom
}

type heardRoom struct {
	flowlog.Room
	askedAt time.Duration
	asking  bool
}

// Room tells a log who waits for its credit, and returns its room. Another node's is asked for in
// the background, and only while streams use it. If that fails the room counts as full, so that
// senders learn of the trouble from their batches, and turn elsewhere.
func (n *Node) Room(log int, w *flowlog.Waiting) flowlog.Room {
	if m, ok := local[*flowlog.Machine](n, logGroup(log)); ok {
		if room, leads := m.Room(w); leads {
			return room
		}
	}
	heard, ask := n.rooms.get(log, n.env.Uptime())
	if ask {
		n.Host().Call(logGroup(log), replica.Leader, flowlog.MethodRoom, codec.Append(nil, w), leaderWait, func(result []byte, err error) {
			var room flowlog.Room
			if err != nil || codec.Decode(result, &room) != nil {
				room = flowlog.FullRoom
			}
			n.rooms.set(log, room)
		})
	}
	return heard
}

func (r *rooms) get(log int, now time.Duration) (_ flowlog.Room, ask bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard, known := r.byLog[log]
	if !known {
		heard.Room = flowlog.FullRoom
	}
	if ask = !heard.asking && now-heard.askedAt >= flowlog.RoomLasts/2; ask {
		r.byLog[log] = heardRoom{heard.Room, now, true}
	}
	return heard.Room, ask
}

func (r *rooms) set(log int, room flowlog.Room) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byLog[log] = heardRoom{Room: room, askedAt: r.byLog[log].askedAt}
}
