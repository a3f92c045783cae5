package membership

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// joinState is what a store that is not yet a member has found out.
type joinState struct {
	founders map[string]roster.Member // By the address in Config.Peers.
	turn     int
	askedAt  loop.Tick
	refusal  error
}

// strandedAfter is how long a node with an empty disk waits for those in Config.Peers,
// before it turns to members that still write to it.
const strandedAfter = 5 * loop.Second

// Stranded reports whether the node should turn to any member that writes to it.
func (mb *Member) Stranded() bool { return mb.View == nil && mb.Now > strandedAfter }

// Founding reports whether the node is waiting to create a cluster.
func (mb *Member) Founding() bool { return mb.cfg.Create && mb.View == nil }

// MayJoin reports whether a view from addr can be trusted to be of this node's cluster.
// A stranger's must list this node, since addresses are reused.
func (mb *Member) MayJoin(v *roster.View, addr string) bool {
	me, _ := v.Named(mb.Name)
	return mb.View != nil || slices.Contains(mb.cfg.Peers, addr) || me.PeerAddr == mb.cfg.Me.PeerAddr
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
	if mb.View == nil && mb.cfg.Create {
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
		mb.node.Contact(addrs[mb.join.turn%len(addrs)], join, func(roster.Member, bool) {})
	}
}

// gatherFounders greets every founder that has not answered, and the first one, who
// founds the cluster once all have said that they know of none. So a founder whose
// disk was emptied can't start a second cluster: it is shown the first, and joins.
func (mb *Member) gatherFounders() {
	if mb.join.founders == nil {
		mb.join.founders = map[string]roster.Member{mb.cfg.Me.PeerAddr: mb.Me()}
	}
	for i, addr := range mb.cfg.Peers {
		if _, answered := mb.join.founders[addr]; addr == mb.cfg.Me.PeerAddr || (answered && i != 0 && i != mb.join.turn%len(mb.cfg.Peers)) {
			continue
		}
		mb.node.Contact(addr, nil, func(by roster.Member, founding bool) {
			if founding && mb.View == nil {
				mb.join.founders[addr] = by
				mb.found()
			}
		})
	}
	mb.join.turn++
}

func (mb *Member) missingFounders() []string {
	return slices.DeleteFunc(slices.Clone(mb.cfg.Peers), func(addr string) bool { return mb.join.founders[addr].Store != 0 })
}

func (mb *Member) found() {
	if mb.join.founders[mb.cfg.Peers[0]].Store != mb.Store.ID || len(mb.missingFounders()) > 0 {
		return
	}
	var founders []roster.Member
	for _, addr := range mb.cfg.Peers {
		founders = append(founders, mb.join.founders[addr])
	}
	v, err := roster.Found(mb.Env.Random()|1, founders, mb.cfg.Kinds)
	if err == nil {
		// Saved before anyone hears of it, or a restart could found another.
		err = mb.saveIdentity(mb.Store.ID, v)
	}
	if mb.join.refusal = err; err != nil {
		mb.NoteDiskError("found the cluster", err)
		return
	}
	mb.Log.Info("founded the cluster", "id", fmt.Sprintf("%x", v.Cluster), "nodes", len(founders))
	mb.Learn(v)
}

// updateAddresses tells the roster if this node was restarted with other addresses or another zone.
func (mb *Member) updateAddresses() {
	was, _ := mb.View.Holder(mb.Store.ID)
	if now := mb.Me(); was.PeerAddr != now.PeerAddr || was.ClientAddr != now.ClientAddr || was.Zone != now.Zone {
		mb.node.Command(roster.Command{Join: &roster.Join{Member: now, Replaces: now.Store}}, func(error) {})
	}
}
