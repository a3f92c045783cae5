package calls

import (
	"errors"
	"fmt"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// errTwin is the reason for dropping a frame whose lineage may be another cluster's.
var errTwin = errors.New("its disk or this node's may be from another restore of the same backup; " +
	"put back the right disk, or empty the data directory of the node that the others refuse, or override this node if both disks are right")

// kinship is this store's lineage, and the last peer that was refused for its own.
type kinship struct {
	store.Lineage
	refused   string
	refusedAt loop.Tick
	theirs    store.Lineage
	// others has the lineages that were refused while this store was not running, by address.
	others map[string]store.Lineage
}

// checkLineage refuses a frame that may be from a twin cluster.
func (ps *Peers) checkLineage(addr string, head header) error {
	if !ps.kin.MayBeTwins(head.lineage) {
		delete(ps.kin.others, addr)
		return nil
	}
	ps.kin.refused, ps.kin.refusedAt, ps.kin.theirs = addr, ps.Now, head.lineage
	if (ps.Stage == loop.Joining || ps.Stage == loop.Checking) && ps.View != nil && ps.node.Knows(head.cluster, &Peer{Store: head.store, Addr: addr}) {
		if ps.kin.others[addr] = head.lineage; ps.standsAlone(head.lineage) {
			for _, p := range ps.known {
				p.opening = store.Opening{} // A twin's marks would make their disks seem old.
			}
			ps.node.Retire(store.ErrOtherLineage)
		}
	}
	return errTwin
}

// standsAlone reports whether all other members are of the given lineage, which is not this store's.
//
// Invariant: a store is given up for its lineage only if it is the one disk whose loss the cluster survives.
func (ps *Peers) standsAlone(theirs store.Lineage) bool {
	rest := 0
	for _, m := range ps.View.Members {
		if m.State != roster.Removed {
			rest++
		}
	}
	for _, other := range ps.kin.others {
		if other.Meets(theirs) {
			rest--
		}
	}
	return rest <= 1
}

// learnLineage follows a frame that is taken. A store with no lineage takes its cluster's once that has admitted it.
func (ps *Peers) learnLineage(theirs store.Lineage) {
	k := &ps.kin
	if (k.Meets(theirs) || len(k.Boots) == 0 && ps.Stage == loop.Running) && k.Merge(theirs) {
		ps.Store.SaveLineage(k.Lineage)
	}
}

// Twin says which peer is being refused for its lineage, and why, or returns nil.
func (ps *Peers) Twin() error {
	if ps.kin.refused == "" || ps.Now-ps.kin.refusedAt > 3*loop.Second {
		return nil
	}
	return fmt.Errorf("refusing %s: %w", ps.kin.refused, errTwin)
}

// AcceptTwin takes an operator's word that the refused peer is of this cluster. It reports whether one was being refused.
func (ps *Peers) AcceptTwin() bool {
	if ps.Twin() == nil {
		return false
	}
	ps.Log.Warn("an operator has overridden the refusal of a peer", "peer", ps.kin.refused)
	ps.kin.Merge(ps.kin.theirs)
	ps.kin.refused = ""
	ps.Store.SaveLineage(ps.kin.Lineage)
	return true
}
