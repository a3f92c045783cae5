package calls

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

type connection struct {
	addr  string
	class mesh.Class
}

// An outbox gathers the items for one connection until the next flush.
type outbox struct {
	connection
	to     *Peer // Nil for an address whose store is unknown.
	frame  frameWriter
	onDrop []func()
}

// Send queues a message. Dropped is as for send.
func (ps *Peers) Send(to roster.StoreID, class mesh.Class, m Message, dropped func()) {
	p, it := ps.Get(to), item{typ: itemRaft, message: m}
	if m.Raft == nil {
		it.typ = itemNote
	} else if m.Raft.GetType() == pb.MsgHeartbeat {
		p.Ask(ps.Now)
	}
	ps.send(p, p.Addr, class, it, dropped)
}

// send queues an item. If the network refuses it, so that it surely won't arrive,
// dropped is called later, unless it is nil.
func (ps *Peers) send(to *Peer, addr string, class mesh.Class, it item, dropped func()) {
	via := connection{addr, class}
	box := ps.filling[via]
	if box == nil || box.frame.len() >= frameBytes {
		box = &outbox{connection: via}
		ps.outboxes, ps.filling[via] = append(ps.outboxes, box), box
	}
	box.to = cmp.Or(box.to, to)
	box.frame.add(it)
	if dropped != nil {
		box.onDrop = append(box.onDrop, dropped)
	}
}

// Flush sends all that is queued.
func (ps *Peers) Flush() {
	boxes := ps.outboxes
	ps.outboxes = nil
	clear(ps.filling)
	if len(boxes) == 0 || ps.Store == nil {
		return
	}
	head := header{store: ps.Store.ID, boot: ps.Store.Boot, bootMark: ps.Store.BootMark, mark: ps.Store.WAL.Mark(), lineage: ps.kin.Lineage}
	if ps.View != nil {
		head.cluster, head.version = ps.View.Cluster, ps.node.Version()
	}
	uptime := ps.Env.Uptime()
	for _, box := range boxes {
		if head.vitals = (health.Vitals{}); box.to != nil {
			head.vitals = ps.Health.Tell(box.to.Peer, ps.Now, uptime)
		}
		if box.addr == "" || !ps.net.Send(box.addr, box.class, box.frame.finish(head)...) {
			for _, dropped := range box.onDrop {
				ps.Post(dropped)
			}
		}
	}
}

func classOf(body []byte) mesh.Class {
	if len(body) > SmallBytes {
		return mesh.Bulk
	}
	return mesh.Control
}
