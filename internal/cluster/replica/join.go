package replica

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// joinState is what a store that is not yet a member has found out.
type joinState struct {
	founders map[string]roster.Member // By the address in Config.Peers.
	turn     int
	askedAt  tick
	refusal  error
}

// strandedAfter is how long a node with an empty disk waits for those in Config.Peers,
// before it turns to members that still write to it.
const strandedAfter = 5 * second

// mayJoin reports whether a view from addr can be trusted to be of this node's cluster.
// A stranger's must list this node, since addresses are reused.
func (h *Host) mayJoin(v *roster.View, addr string) bool {
	me, _ := v.Named(h.cfg.Name)
	return h.view != nil || slices.Contains(h.cfg.Peers, addr) || me.PeerAddr == h.cfg.PeerAddr
}

// tryJoining takes a step towards having this store in the roster.
func (h *Host) tryJoining() {
	if h.stopping {
		return
	}
	if h.view != nil {
		if h.leaveIfRetired() {
			return
		}
		if me, ok := h.view.Holder(h.store.id); ok {
			h.joined(me)
			return
		}
	}
	if h.join.askedAt != 0 && h.now-h.join.askedAt < second/5 {
		return
	}
	h.join.askedAt = h.now
	if h.view == nil && h.cfg.Create {
		h.gatherFounders()
	} else {
		h.askToJoin()
	}
}

func (h *Host) joined(me roster.Member) {
	if v := h.identity.View; v == nil || !slices.ContainsFunc(v.Members, func(m roster.Member) bool { return m.Store == me.Store }) {
		if err := h.saveIdentity(me.Store, h.view); err != nil {
			h.noteDiskError("save the store's identity", err)
			return
		}
	}
	h.self, h.stage = me.ID, checking
	h.checkDisk()
}

// askToJoin greets the known addresses in turn: first for a view, then for a place in it.
func (h *Host) askToJoin() {
	addrs := slices.Clone(h.cfg.Peers)
	var g greeting
	if h.view != nil {
		for _, m := range h.view.Members {
			if m.State != roster.Removed {
				addrs = append(addrs, m.PeerAddr)
			}
		}
		old, _ := h.view.Named(h.cfg.Name)
		g.Join = &roster.Join{Member: h.member(), Replaces: old.Store}
		h.join.refusal = h.view.CanJoin(*g.Join)
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == h.cfg.PeerAddr })
	if len(addrs) > 0 {
		h.join.turn++
		h.greet(nil, addrs[h.join.turn%len(addrs)], g, func(*welcome) {})
	}
}

// gatherFounders greets every founder that has not answered, and the first one, who
// founds the cluster once all have said that they know of none. So a founder whose
// disk was emptied can't start a second cluster: it is shown the first, and joins.
func (h *Host) gatherFounders() {
	if h.join.founders == nil {
		h.join.founders = map[string]roster.Member{h.cfg.PeerAddr: h.member()}
	}
	for i, addr := range h.cfg.Peers {
		if _, answered := h.join.founders[addr]; addr == h.cfg.PeerAddr || (answered && i != 0 && i != h.join.turn%len(h.cfg.Peers)) {
			continue
		}
		h.greet(nil, addr, greeting{}, func(w *welcome) {
			if w != nil && w.Founding && h.view == nil {
				h.join.founders[addr] = w.Member
				h.found()
			}
		})
	}
	h.join.turn++
}

func (h *Host) missingFounders() []string {
	return slices.DeleteFunc(slices.Clone(h.cfg.Peers), func(addr string) bool { return h.join.founders[addr].Store != 0 })
}

func (h *Host) found() {
	if h.join.founders[h.cfg.Peers[0]].Store != h.store.id || len(h.missingFounders()) > 0 {
		return
	}
	var founders []roster.Member
	for _, addr := range h.cfg.Peers {
		founders = append(founders, h.join.founders[addr])
	}
	var kinds []roster.KindInfo
	for _, k := range h.kinds[1:] {
		kinds = append(kinds, roster.KindInfo{Kind: k.Kind, Name: k.Name, Everywhere: k.Everywhere, PerNode: k.PerNode, Count: k.Count})
	}
	v, err := roster.Found(h.env.Random()|1, founders, kinds)
	if err == nil {
		// Saved before anyone hears of it, or a restart could found another.
		err = h.saveIdentity(h.store.id, v)
	}
	if h.join.refusal = err; err != nil {
		h.noteDiskError("found the cluster", err)
		return
	}
	h.log.Info("founded the cluster", "id", fmt.Sprintf("%x", v.Cluster), "nodes", len(founders))
	h.learn(v)
}

// updateAddresses tells the roster if this node was restarted with other addresses or another zone.
func (h *Host) updateAddresses() {
	was, _ := h.view.Holder(h.store.id)
	if now := h.member(); was.PeerAddr != now.PeerAddr || was.ClientAddr != now.ClientAddr || was.Zone != now.Zone {
		h.command(roster.Command{Join: &roster.Join{Member: now, Replaces: now.Store}}, func(error) {})
	}
}
