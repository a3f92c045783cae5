// Package calls is how a node talks to its peers: it packs messages into frames, drops those
// from a disk that has gone back in time, matches requests with replies, and finds the
// replica that can serve each. All but Router's methods belong to the loop's executor.
package calls

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/detour"
	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

const (
	// frameBytes is where a frame takes no further items.
	frameBytes = 1 << 20
	// SmallBytes is the most that a request or reply may put in front of a heartbeat.
	SmallBytes = 16 << 10
	// recentRequests is how many request IDs are remembered per peer, so that a
	// frame which the network repeats is not obeyed twice.
	recentRequests = 1024
)

// A Peer is another store, as this node knows it.
type Peer struct {
	*health.Peer
	Store roster.StoreID
	Addr  string
	// listed is its address in the view.
	listed string

	// opening is from its newest frame, and is saved. An opening of the store that found
	// less than that mark on its disk has forgotten something.
	opening  store.Opening
	pingedAt loop.Tick
	recent   *[recentRequests]taken
}

// A Node takes what comes from peers.
type Node interface {
	// Serve answers a request, from a peer or else from this node. Respond must be called
	// once, on the loop's executor.
	Serve(from *Peer, req Request, respond func([]byte, error))
	Receive(from *Peer, m Message)
	// Leader returns the best guess at a group's leader, or zero.
	Leader(roster.GroupID) roster.NodeID
	// Greet sends a greeting, whose answer shows that the peer is alive.
	Greet(*Peer)
	// Claimed follows each frame from a cluster's member to a store that is not yet one.
	Claimed(by *Peer)
	// Overhear takes a greeting from another cluster, which may show that this node is a member of that too.
	Overhear(addr string, greeting []byte)
	// Dispute says why this node must take no frame, or returns nil.
	Dispute() error
	// Met comes before each frame is taken, which is dropped on an error. The version is
	// one that this node's cluster has reached, or 0.
	Met(compat.Version) error
	// Version returns the cluster version that this node's frames carry.
	Version() compat.Version
	// Knows reports whether a peer of the given cluster is no stranger.
	Knows(cluster uint64, p *Peer) bool
	// Retire gives up this node's store.
	Retire(reason error)
}

// Peers are a node's dealings with all others.
type Peers struct {
	*loop.Loop
	Health health.Table
	net    *detour.Network
	node   Node

	kin      kinship
	known    map[roster.StoreID]*Peer
	outboxes []*outbox
	filling  map[connection]*outbox // The last of each connection's outboxes.
	lastCall uint64
	calls    map[uint64]*call
}

// New returns peers that are not yet listened to.
func New(l *loop.Loop, net mesh.Network, node Node) *Peers {
	return &Peers{
		Loop: l, net: detour.New(net), node: node, lastCall: l.Env.Random() >> 16,
		known: map[roster.StoreID]*Peer{}, filling: map[connection]*outbox{}, calls: map[uint64]*call{},
	}
}

// Listen starts taking frames.
func (ps *Peers) Listen() { ps.net.Receive(ps.receive) }

// Recycle gives back the Frame of a message that nothing reads any more.
func (ps *Peers) Recycle(frame []byte) { ps.net.Recycle(frame) }

// Get returns a store's peer.
func (ps *Peers) Get(id roster.StoreID) *Peer {
	if ps.known[id] == nil {
		ps.known[id] = &Peer{Peer: ps.Health.Add(), Store: id}
	}
	return ps.known[id]
}

// Recall takes what the store had saved of its peers.
func (ps *Peers) Recall(found store.Found) {
	ps.kin = kinship{Lineage: found.Lineage, others: map[string]store.Lineage{}}
	for id, opening := range found.Peers {
		ps.Get(id).opening = opening
	}
}

// Ping greets a peer, at most a few times a second.
func (ps *Peers) Ping(p *Peer) {
	if p.pingedAt == 0 || ps.Now-p.pingedAt > health.LateAfter {
		p.pingedAt = ps.Now
		ps.node.Greet(p)
	}
}

// Suspect reports whether a peer has owed an answer for so long that calls to it fail.
func (ps *Peers) Suspect(p *Peer) bool { return p.Suspect(ps.Now) }

// A taken request is one that came from a peer.
type taken struct {
	id       uint64
	answered bool
	class    mesh.Class // Of the answer.
}

// slot returns where a request is remembered, until a later one takes its place.
func (p *Peer) slot(id uint64) *taken {
	if p.recent == nil {
		p.recent = new([recentRequests]taken)
	}
	return &p.recent[id%recentRequests]
}

// receive runs on the network's goroutines.
func (ps *Peers) receive(addr string, class mesh.Class, frame []byte) {
	head, items, err := parseFrame(frame)
	if errors.Is(err, errBadItem) && head.version > compat.Newest {
		err = nil // Its version is all that this node needs to know.
	}
	if len(items) == 1 {
		items[0].message.Frame = frame
	}
	ps.Post(func() {
		if err == nil && ps.View != nil && head.cluster != 0 && head.cluster != ps.View.Cluster {
			err = errors.New("it belongs to another cluster")
			for _, it := range items {
				if it.typ == itemRequest && it.request.Service == Greet {
					ps.node.Overhear(addr, it.request.Body)
				}
			}
		} else if err == nil {
			err = cmp.Or(ps.node.Dispute(), ps.checkLineage(addr, head))
		}
		if err != nil {
			ps.Warn("refusing a peer", fmt.Errorf("%s: %w", addr, err))
		} else if p := ps.admit(addr, head); p != nil {
			if class == mesh.Control { // The others queue behind bulk.
				ps.Health.Note(p.Peer, head.vitals, ps.Now, ps.Env.Uptime())
			}
			for _, it := range items {
				ps.handle(p, head.cluster, it)
			}
			if head.cluster != 0 && ps.Stage == loop.Joining {
				ps.node.Claimed(p)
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
func (ps *Peers) admit(addr string, head header) *Peer {
	if ps.View == nil || head.cluster == 0 {
		head.version = 0 // Only greetings pass between such nodes, and every release reads those.
	}
	if ps.Stage == loop.Retiring || head.store == ps.Store.ID && head.boot == ps.Store.Boot && ps.View != nil || ps.node.Met(head.version) != nil {
		return nil
	}
	ps.learnLineage(head.lineage)
	p := ps.Get(head.store)
	if head.boot != p.opening.Boot && head.bootMark < p.opening.Mark {
		ps.send(nil, addr, mesh.Control, item{typ: itemStale, boot: head.boot}, nil)
		return nil
	}
	if head.boot != p.opening.Boot || head.mark > p.opening.Mark {
		if head.boot != p.opening.Boot {
			p.recent = nil // Each opening numbers its requests afresh.
		}
		p.opening = store.Opening{Boot: head.boot, Mark: max(p.opening.Mark, head.mark)}
		ps.Store.SavePeer(p.Store, p.opening)
	}
	p.Addr = addr
	p.Hear(ps.Now)
	return p
}

func (ps *Peers) handle(from *Peer, cluster uint64, it item) {
	switch {
	case ps.Stage == loop.Retiring:
	case it.typ == itemStale && it.boot == ps.Store.Boot && !ps.node.Knows(cluster, from):
		ps.Warn("ignoring a stranger", fmt.Errorf("%s says that this node's disk is old; if it is a current member, name it in --peers", from.Addr))
	case it.typ == itemStale && it.boot == ps.Store.Boot:
		ps.node.Retire(fmt.Errorf("the disk is old: %s has seen later writes than it holds", from.Addr))
	case it.typ == itemReply:
		ps.answered(it.reply)
	case it.typ == itemRequest && from.slot(it.request.id).id != it.request.id:
		ps.serveRemote(from, it.request)
	case it.typ == itemInquiry:
		ps.serveInquiry(from, it.request.id)
	case it.typ == itemRaft || it.typ == itemNote:
		ps.node.Receive(from, it.message)
	}
}
