package replica

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/roster"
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
	Positions []groupPosition
}

// outAfter is how long a peer that the roster calls silent must not have been heard from.
// It spares a short pause the wait for keepers at its end.
const outAfter = 5 * second

// A fenceOrder sets a node's fence at a keeper, or lifts it if Fence is nil. Serial orders
// those of one opening of the store, and Host.admit drops those of earlier openings.
type fenceOrder struct {
	Boot, Serial uint64
	Fence        *fence
}

func (o fenceOrder) is(other fenceOrder) bool {
	return o.Boot == other.Boot && o.Serial == other.Serial
}

// fencing is this node's side of its fence.
type fencing struct {
	out   roster.StoreID // Whose Raft messages are dropped, or 0.
	since tick
	order fenceOrder
	// saved has the keepers that have saved the order, or that need not.
	saved map[roster.StoreID]bool
}

func (h *Host) orderFence(out roster.StoreID, f *fence) {
	h.fencing = fencing{out, h.now, fenceOrder{h.store.boot, h.fencing.order.Serial + 1, f}, map[roster.StoreID]bool{}}
}

// keepers returns the other holders of the groups that this node shares with a store,
// and the Index of the last view that placed any of those groups.
func (h *Host) keepers(out roster.StoreID) (keepers []roster.Member, placed uint64) {
	me, _ := h.view.Holder(h.store.id)
	var stores []roster.StoreID
	for _, p := range h.view.Groups {
		if holders := h.holders(p); h.involved(p, me) && slices.Contains(holders, out) {
			stores, placed = append(stores, holders...), max(placed, p.Changed)
		}
	}
	for _, m := range h.view.Members {
		if m.ID != me.ID && m.Store != out && m.State != roster.Removed && slices.Contains(stores, m.Store) {
			keepers = append(keepers, m)
		}
	}
	return keepers, placed
}

// tendFence puts up, renews or lifts this node's fence.
func (h *Host) tendFence() {
	f := &h.fencing
	if f.out == 0 {
		h.fenceOffSilentPeer()
		return
	}
	keepers, placed := h.keepers(f.out)
	_, member := h.view.Holder(f.out)
	switch up := f.order.Fence; {
	case !member || len(keepers) == 0:
		h.orderFence(0, nil)
		return
	case up != nil && h.peer(f.out).heardAt > f.since:
		h.orderFence(f.out, nil)
	case up != nil && placed > up.View:
		h.orderFence(f.out, &fence{h.env.Random(), f.out, h.view.Index, up.Positions})
	}
	awaited := h.awaitedKeepers()
	for _, m := range awaited {
		h.sendFence(m)
	}
	if len(awaited) == 0 && f.order.Fence == nil {
		h.log.Info("counting a peer again", "peer", h.peer(f.out).addr)
		f.out = 0
	}
}

func (h *Host) fenceOffSilentPeer() {
	for _, m := range h.view.Members {
		if !m.Silent || m.State == roster.Removed || m.ID == h.self || h.now-h.peer(m.Store).heardAt < outAfter {
			continue
		}
		keepers, _ := h.keepers(m.Store)
		if len(keepers) > 0 && !slices.ContainsFunc(keepers, func(k roster.Member) bool { return k.Silent || h.suspect(h.peer(k.Store)) }) {
			h.log.Info("recording a peer as out, so that a restart need not wait for it", "peer", m.Name)
			h.orderFence(m.Store, &fence{h.env.Random(), m.Store, h.view.Index, h.positions()})
			return
		}
	}
}

func (h *Host) awaitedKeepers() []roster.Member {
	keepers, _ := h.keepers(h.fencing.out)
	return slices.DeleteFunc(keepers, func(m roster.Member) bool { return h.fencing.saved[m.Store] })
}

// silentKeepers returns those whose silence keeps this node from counting a peer that is back.
func (h *Host) silentKeepers() []roster.Member {
	if h.stage != running || h.fencing.out == 0 || h.fencing.order.Fence != nil {
		return nil
	}
	return slices.DeleteFunc(h.awaitedKeepers(), func(m roster.Member) bool { return !h.suspect(h.peer(m.Store)) })
}

// sendFence sends a keeper the order. A new store on its member keeps nothing, and nobody
// else can speak for the old one.
func (h *Host) sendFence(keeper roster.Member) {
	order, saved, p := h.fencing.order, h.fencing.saved, h.peer(keeper.Store)
	h.greet(p, p.addr, greeting{Fence: &order}, func(w *welcome) {
		if w != nil && w.Member.Name == keeper.Name && (w.Member.Store != keeper.Store || w.Fence != nil && w.Fence.is(order)) {
			saved[keeper.Store] = true
		}
	})
}

// keepFence saves a peer's order, unless a later one has come.
func (h *Host) keepFence(from *peer, order fenceOrder) {
	last := from.fence.taken
	if h.stage != running || order.Boot == last.Boot && order.Serial <= last.Serial {
		return
	}
	from.fence.taken = order
	if order.Fence == nil && last.Fence == nil && from.fence.saved.Fence == nil {
		from.fence.saved = order
		return
	}
	store, value := h.store, numberedValue(keyFence, uint64(from.store), codec.Append(nil, order))
	store.wal.Append(nil, []wal.Value{value}, func(wal.Mark, []wal.Location) {
		h.post(func() {
			if h.store == store {
				from.fence.saved = order
			}
		})
	})
}

// A keptFence is a peer's last order, and the last that would outlast a power cut.
type keptFence struct{ taken, saved fenceOrder }

// excuse lets a fence answer for a witness, if all its keepers have the same valid one.
func (h *Host) excuse(w *witness) {
	keepers, placed := h.keepers(w.Store)
	var agreed *fence
	for _, m := range keepers {
		f := h.check.witnesses[m.Store].fence
		if f == nil || f.Store != w.Store || f.View < placed || agreed != nil && f.ID != agreed.ID {
			return
		}
		agreed = f
	}
	if agreed != nil {
		h.log.Info("not waiting for a peer that is recorded as out", "peer", w.Name)
		w.excusedBy, w.positions = agreed, agreed.Positions
	}
}

// resumeFence keeps up the fence that answered in the check. Any other is lifted by this
// node's next greeting to its keeper.
func (h *Host) resumeFence(witnesses []*witness) {
	for _, w := range witnesses {
		if w.excusedBy != nil {
			h.orderFence(w.Store, w.excusedBy)
			return
		}
	}
	h.orderFence(0, nil)
}
