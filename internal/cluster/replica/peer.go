package replica

import (
	"errors"
	"fmt"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

const (
	// suspectAfter is how long a peer may leave a request unanswered, and send nothing
	// else either, before calls to it fail. It is about an election's time.
	suspectAfter = 12 * second / 10
	// frameBytes is where a frame takes no further items.
	frameBytes = 1 << 20
	// smallBytes is the most that a request or reply may put in front of a heartbeat.
	smallBytes = 16 << 10
	// recentRequests is how many request IDs are remembered per peer, so that a
	// frame which the network repeats is not obeyed twice.
	recentRequests = 1024
)

// A peer is another store, as this node knows it.
type peer struct {
	store roster.StoreID
	addr  string
	// boot and mark are from its newest frame, and are saved. An opening of the store
	// that found less than mark on its disk has forgotten something.
	boot uint64
	mark wal.Mark

	heardAt  tick
	askedAt  tick // When the oldest request since heardAt went out, or 0.
	pingedAt tick
	recent   *[recentRequests]uint64
	clock    clockSample
	health   peerHealth
	fence    keptFence
}

func (h *Host) peer(id roster.StoreID) *peer {
	if h.peers[id] == nil {
		h.peers[id] = &peer{store: id}
	}
	return h.peers[id]
}

func (h *Host) suspect(p *peer) bool { return p.askedAt != 0 && h.now-p.askedAt >= suspectAfter }

// repeated reports whether a request has been seen before, and remembers it.
func (p *peer) repeated(id uint64) bool {
	if p.recent == nil {
		p.recent = new([recentRequests]uint64)
	}
	seen := p.recent[id%recentRequests] == id
	p.recent[id%recentRequests] = id
	return seen
}

// receive runs on the network's goroutines.
func (h *Host) receive(addr string, _ mesh.Class, frame []byte) {
	head, items, err := parseFrame(frame)
	h.post(func() {
		if err == nil && h.view != nil && head.cluster != 0 && head.cluster != h.view.Cluster {
			err = errors.New("it belongs to another cluster")
		}
		if err != nil {
			h.warn("refusing a peer", fmt.Errorf("%s: %w", addr, err))
		} else if p := h.admit(addr, head); p != nil {
			for _, it := range items {
				h.handle(p, it)
			}
		}
	})
}

// admit returns the sender of a frame, or nil if the frame must be dropped.
//
// Every opening of a store syncs a batch before it takes part in a group, so its
// marks exceed what earlier openings found. A frame from another opening that found
// less than the mark is thus either delayed from an earlier one, which this fences
// off, or comes from an old disk. Only the second is still there to be told.
func (h *Host) admit(addr string, head header) *peer {
	if h.stage == retiring {
		return nil
	}
	p := h.peer(head.store)
	if head.boot != p.boot && head.bootMark < p.mark {
		h.send(addr, mesh.Control, item{typ: itemStale, boot: head.boot}, nil)
		return nil
	}
	if head.boot != p.boot || head.mark > p.mark {
		p.boot, p.mark = head.boot, max(p.mark, head.mark)
		v := numberedValue(keyPeer, uint64(p.store), packed.Append(nil, p.boot, uint64(p.mark)))
		h.store.wal.SetLazily(v.Key, v.Data)
	}
	p.addr, p.heardAt, p.askedAt = addr, h.now, 0
	return p
}

func (h *Host) handle(from *peer, it item) {
	switch {
	case h.stage == retiring:
	case it.typ == itemStale && it.boot == h.store.boot:
		h.retire(fmt.Errorf("the disk is old: %s has seen later writes than it holds", from.addr))
	case it.typ == itemReply:
		h.answered(it.reply)
	case it.typ == itemRequest && !from.repeated(it.request.id):
		h.serveRemote(from, it.request)
	case from.store == h.fencing.out:
		// It counts in no quorum of this node's.
	case it.typ == itemResign:
		if r := h.replica(it.group); r != nil {
			r.hearResignation(from.store, it.resignation)
		}
	case it.typ == itemRaft && it.raft.GetTo() == uint64(h.store.id):
		if r := h.replica(it.group); r != nil {
			r.receive(from, it.raft)
		} else if h.stage != removed {
			h.ping(from) // It may know a newer view.
		}
	case it.typ == itemRaft && h.view == nil && h.now > strandedAfter:
		h.ping(from) // It is writing to the store that this node has lost.
	}
}

type connection struct {
	addr  string
	class mesh.Class
}

// An outbox gathers the items for one connection until the next flush.
type outbox struct {
	connection
	frame  frameWriter
	onDrop []func()
}

// send queues an item. If the network refuses it, so that it surely won't arrive,
// dropped is called later, unless it is nil.
func (h *Host) send(addr string, class mesh.Class, it item, dropped func()) {
	to := connection{addr, class}
	box := h.filling[to]
	if box == nil || box.frame.len() >= frameBytes {
		box = &outbox{connection: to}
		h.outboxes, h.filling[to] = append(h.outboxes, box), box
	}
	box.frame.add(it)
	if dropped != nil {
		box.onDrop = append(box.onDrop, dropped)
	}
}

func (h *Host) sendOutboxes() {
	boxes := h.outboxes
	h.outboxes = nil
	clear(h.filling)
	if len(boxes) == 0 || h.store == nil {
		return
	}
	head := header{store: h.store.id, boot: h.store.boot, bootMark: h.store.bootMark, mark: h.store.wal.Mark()}
	if h.view != nil {
		head.cluster = h.view.Cluster
	}
	for _, box := range boxes {
		if box.addr == "" || !h.net.Send(box.addr, box.class, box.frame.finish(head)...) {
			for _, dropped := range box.onDrop {
				h.post(dropped)
			}
		}
	}
}

func classOf(body []byte) mesh.Class {
	if len(body) > smallBytes {
		return mesh.Bulk
	}
	return mesh.Control
}
