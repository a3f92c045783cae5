package membership

import (
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// joinState is what a store that is not yet a member has found out.
type joinState struct {
	founders map[string]roster.Member // Those that are ready, by their listed address.
	turn     int
	askedAt  loop.Tick
	refusal  error
	wanted   bool // An operator has asked about a founding.
	ticket   Ticket
	ticketAt loop.Tick
}

// strandedAfter is how long a node with an empty disk waits for those in Config.Peers,
// before it turns to members that still write to it.
const strandedAfter = 5 * loop.Second

// MayJoin reports whether a view from addr can be trusted to be of this node's cluster.
// A stranger's must list this node, since addresses are reused. A restored disk belongs only
// to the cluster that was founded with it.
func (mb *Member) MayJoin(v *roster.View, addr string) bool {
	if mb.View == nil && mb.identity.Seed != nil {
		_, founded := v.Holder(mb.Store.ID)
		return founded || v.Retired(mb.Store.ID)
	}
	me, _ := v.Named(mb.Name)
	return mb.View != nil || slices.Contains(mb.cfg.Peers, addr) || me.PeerAddr == mb.cfg.Me.PeerAddr
}

// Knows reports whether a peer is one on whose word this node may give up its store: a member
// of its own cluster that it has heard of, or that its operator has named.
func (mb *Member) Knows(cluster uint64, id roster.StoreID, addr string) bool {
	if mb.View == nil {
		return true // The store holds nothing that any cluster has confirmed.
	}
	listed := func(m roster.Member) bool { return m.State != roster.Removed && (m.Store == id || m.PeerAddr == addr) }
	return cluster == mb.View.Cluster && (slices.ContainsFunc(mb.View.Members, listed) || slices.Contains(mb.cfg.Peers, addr))
}

// tryJoining takes a step towards having this store in the roster.
func (mb *Member) tryJoining() {
	if mb.Stopping {
		return
	}
	if mb.View != nil {
		if mb.leaveIfRetired() {
			return
		}
		if me, ok := mb.View.Holder(mb.Store.ID); ok {
			mb.joined(me)
			return
		}
	}
	if mb.join.askedAt != 0 && mb.Now-mb.join.askedAt < loop.Second/5 {
		return
	}
	mb.join.askedAt = mb.Now
	if mb.gathers() {
		mb.gatherFounders()
	} else {
		mb.askToJoin()
	}
}

func (mb *Member) joined(me roster.Member) {
	if v := mb.identity.View; v == nil || !slices.ContainsFunc(v.Members, func(m roster.Member) bool { return m.Store == me.Store }) {
		if err := mb.saveIdentity(me.Store, mb.View); err != nil {
			mb.NoteDiskError("save the store's identity", err)
			return
		}
	}
	mb.Self, mb.Stage = me.ID, loop.Checking
	mb.node.Admitted()
}

// askToJoin greets the known addresses in turn: first for a view, then for a place in it.
func (mb *Member) askToJoin() {
	addrs := slices.Clone(mb.cfg.Peers)
	var join *roster.Join
	if mb.View != nil {
		for _, m := range mb.View.Members {
			if m.State != roster.Removed {
				addrs = append(addrs, m.PeerAddr)
			}
		}
		old, _ := mb.View.Named(mb.Name)
		join = &roster.Join{Member: mb.Me(), Replaces: old.Store}
		mb.join.refusal = mb.View.CanJoin(*join)
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == mb.cfg.Me.PeerAddr })
	if len(addrs) > 0 {
		mb.join.turn++
		mb.node.Contact(addrs[mb.join.turn%len(addrs)], join, func(roster.Member, Origin) {})
	}
}

// updateRecord tells the roster if this node was restarted with other addresses, another zone or another build.
func (mb *Member) updateRecord() {
	was, _ := mb.View.Holder(mb.Store.ID)
	if now := mb.Me(); was.PeerAddr != now.PeerAddr || was.ClientAddr != now.ClientAddr || was.Zone != now.Zone || was.Build != now.Build {
		mb.node.Command(roster.Command{Join: &roster.Join{Member: now, Replaces: now.Store}}, func(error) {})
	}
}
