package diskcheck

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A fence lets a node restart without waiting for one that is long gone.
//
// The check of a disk asks each other holder what this node may have promised it. So once
// a peer is out, this node stops taking Raft's messages from it, which ends its promises to
// that peer, and leaves how far it had come by then with the keepers: the other holders of
// the groups that the two share. If all keepers have the same fence, it answers in the
// peer's place. That is safe while these hold:
//
//   - The peer's messages are dropped from before the fence is first sent until every keeper
//     has saved its lifting. A restarted node goes on dropping them if the fence answered.
//   - A fence is void once a group that the two share has been placed anew. So a node that
//     was no keeper at the lifting never makes up all the keepers of a fence that is valid.
//   - There is one fence at a time, so no keeper is ever excused itself.
type fence struct {
	ID        uint64
	Store     roster.StoreID
	View      uint64 // The Index of the view that it was made in.
	Positions []store.Progress
}

// outAfter is how long a peer that the roster calls silent must not have been heard from.
// It spares a short pause the wait for keepers at its end.
const outAfter = 5 * loop.Second

// An Order sets a node's fence at a keeper, or lifts it if Fence is nil. Serial orders
// those of one opening of the store, and package calls drops those of earlier openings.
type Order struct {
	Boot, Serial uint64
	Fence        *fence
}

func (o Order) is(other Order) bool {
	return o.Boot == other.Boot && o.Serial == other.Serial
}

// fencing is this node's side of its fence.
type fencing struct {
	out   roster.StoreID // Whose Raft messages are dropped, or 0.
	since loop.Tick
	order Order
	// saved has the keepers that have saved the order, or that need not.
	saved map[roster.StoreID]bool
}

// Out returns the peer that counts in no quorum of this node's, or 0. Its messages must be dropped.
func (c *Check) Out() roster.StoreID { return c.fencing.out }

// Standing returns the order that every greeting should carry, or nil. It lifts any fence
// that an earlier opening left with the peer.
func (c *Check) Standing() *Order {
	if c.Stage == loop.Running && c.fencing.out == 0 {
		return &c.fencing.order
	}
	return nil
}

func (c *Check) orderFence(out roster.StoreID, f *fence) {
	c.fencing = fencing{out, c.Now, Order{c.Store.Boot, c.fencing.order.Serial + 1, f}, map[roster.StoreID]bool{}}
}

// keepers returns the other holders of the groups that this node shares with a store,
// and the Index of the last view that placed any of those groups.
func (c *Check) keepers(out roster.StoreID) (keepers []roster.Member, placed uint64) {
	me, _ := c.View.Holder(c.Store.ID)
	var stores []roster.StoreID
	for _, p := range c.View.Groups {
		if holders := c.holders(p); c.Involved(p) && slices.Contains(holders, out) {
			stores, placed = append(stores, holders...), max(placed, p.Changed)
		}
	}
	for _, m := range c.View.Members {
		if m.ID != me.ID && m.Store != out && m.State != roster.Removed && slices.Contains(stores, m.Store) {
			keepers = append(keepers, m)
		}
	}
	return keepers, placed
}

// tendFence puts up, renews or lifts this node's fence.
func (c *Check) tendFence() {
	f := &c.fencing
	if f.out == 0 {
		c.fenceOffSilentPeer()
		return
	}
	keepers, placed := c.keepers(f.out)
	_, member := c.View.Holder(f.out)
	switch up := f.order.Fence; {
	case !member || len(keepers) == 0:
		c.orderFence(0, nil)
		return
	case up != nil && c.peers.Get(f.out).HeardAt > f.since:
		c.orderFence(f.out, nil)
	case up != nil && placed > up.View:
		c.orderFence(f.out, &fence{c.Env.Random(), f.out, c.View.Index, up.Positions})
	}
	awaited := c.awaitedKeepers()
	for _, m := range awaited {
		c.sendFence(m)
	}
	if len(awaited) == 0 && f.order.Fence == nil {
		c.Log.Info("counting a peer again", "peer", c.peers.Get(f.out).Addr)
		f.out = 0
	}
}

func (c *Check) fenceOffSilentPeer() {
	for _, m := range c.View.Members {
		if !m.Silent || m.State == roster.Removed || m.ID == c.Self || c.Now-c.peers.Get(m.Store).HeardAt < outAfter {
			continue
		}
		keepers, _ := c.keepers(m.Store)
		if len(keepers) > 0 && !slices.ContainsFunc(keepers, func(k roster.Member) bool { return k.Silent || c.peers.Suspect(c.peers.Get(k.Store)) }) {
			c.Log.Info("recording a peer as out, so that a restart need not wait for it", "peer", m.Name)
			c.orderFence(m.Store, &fence{c.Env.Random(), m.Store, c.View.Index, c.node.Progress()})
			return
		}
	}
}

func (c *Check) awaitedKeepers() []roster.Member {
	keepers, _ := c.keepers(c.fencing.out)
	return slices.DeleteFunc(keepers, func(m roster.Member) bool { return c.fencing.saved[m.Store] })
}

// sendFence sends a keeper the order. A new store on its member keeps nothing, and nobody
// else can speak for the old one.
func (c *Check) sendFence(keeper roster.Member) {
	order, saved := c.fencing.order, c.fencing.saved
	c.node.Ask(c.peers.Get(keeper.Store), Question{Fence: &order}, func(by roster.Member, a Answer) {
		if by.Name == keeper.Name && (by.Store != keeper.Store || a.Fence != nil && a.Fence.is(order)) {
			saved[keeper.Store] = true
		}
	})
}

// keepFence saves a peer's order, unless a later one has come.
func (c *Check) keepFence(from roster.StoreID, order Order) {
	kept := c.kept[from]
	if c.Stage != loop.Running || order.Boot == kept.taken.Boot && order.Serial <= kept.taken.Serial {
		return
	}
	if order.Fence == nil && kept.taken.Fence == nil && kept.saved.Fence == nil {
		c.kept[from] = keptFence{order, order}
		return
	}
	c.kept[from] = keptFence{order, kept.saved}
	c.Store.WAL.Append(nil, []wal.Value{store.FenceValue(from, codec.Append(nil, order))}, func(wal.Mark, []wal.Location) {
		c.Post(func() { c.kept[from] = keptFence{c.kept[from].taken, order} })
	})
}

// A keptFence is a peer's last order, and the last that would outlast a power cut.
type keptFence struct{ taken, saved Order }

// excuse lets a fence answer for a witness, if all its keepers have the same valid one.
func (c *Check) excuse(w *witness) {
	keepers, placed := c.keepers(w.Store)
	var agreed *fence
	for _, m := range keepers {
		f := c.asked[m.Store].fence
		if f == nil || f.Store != w.Store || f.View < placed || agreed != nil && f.ID != agreed.ID {
			return
		}
		agreed = f
	}
	if agreed != nil {
		c.Log.Info("not waiting for a peer that is recorded as out", "peer", w.Name)
		w.excusedBy, w.positions = agreed, agreed.Positions
	}
}

// resumeFence keeps up the fence that answered in the check. Any other is lifted by this
// node's next greeting to its keeper.
func (c *Check) resumeFence(witnesses []*witness) {
	for _, w := range witnesses {
		if w.excusedBy != nil {
			c.orderFence(w.Store, w.excusedBy)
			return
		}
	}
	c.orderFence(0, nil)
}
