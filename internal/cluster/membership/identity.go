package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// saveIdentity makes a store the directory's current one.
func (mb *Member) saveIdentity(id roster.StoreID, view *roster.View) error {
	identity := store.Identity{Name: mb.Name, Store: id, View: view, Member: mb.identity.Member, Lineage: mb.identity.Lineage, Rival: mb.identity.Rival}
	if view != nil {
		identity.Version = max(mb.identity.Version, view.Version())
	}
	return mb.save(identity)
}

// Open opens the current store, or formats a new one if there is none fit for use.
func (mb *Member) Open() error {
	identity, earlier, err := store.ReadIdentity(mb.Env.FS())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, platform.ErrDamaged) {
		if len(mb.cfg.Peers) == 0 {
			return fmt.Errorf("the data directory has no usable store, and no peers are named to join through: %w", err)
		}
		return mb.format()
	}
	if err != nil {
		return fmt.Errorf("read the store's identity: %w", err)
	}
	if identity.Name != mb.Name {
		return fmt.Errorf("the data directory belongs to node %q, not %q", identity.Name, mb.Name)
	}
	if identity.Blank() {
		identity.Version = compat.First
	}
	mb.setIdentity(identity, earlier)
	mb.identity.FindMember()
	if identity.View != nil {
		mb.setView(identity.View)
	}
	if err = mb.openStore(false); errors.Is(err, wal.ErrCorrupt) || errors.Is(err, platform.ErrDamaged) {
		mb.Log.Error("retiring this node's store; it will rejoin with a new one", "reason", err)
		return mb.format()
	}
	return err
}

func (mb *Member) openStore(fresh bool) error {
	opened, found, err := store.Open(mb.Env, mb.identity.Store, mb.cfg.WAL)
	if v := found.View; v != nil && (mb.View == nil || v.Index > mb.View.Index) {
		mb.setView(v)
	}
	if err != nil {
		return err
	}
	if mb.earlier {
		mb.identity.Lineage, err = store.FirstLineage(mb.identity, mb.View, found.Peers)
	}
	if found.Lineage.Merge(mb.identity.Lineage); err == nil {
		err = mb.node.Opened(found, fresh)
	}
	if err != nil {
		opened.WAL.Close()
		return err
	}
	mb.Store, mb.Stage, mb.join = opened, loop.Joining, joinState{}
	return nil
}

// format makes a new store. Naming it in the identity file is what retires the old one.
func (mb *Member) format() error {
	if err := mb.saveIdentity(store.NewID(mb.Env), mb.View); err != nil {
		return err
	}
	return mb.openStore(true)
}

// Retire gives up a store that has forgotten something. Its files stay until the
// node has all its copies again.
func (mb *Member) Retire(reason error) {
	if mb.Store == nil || mb.Stage == loop.Retiring || mb.Stopping {
		return
	}
	mb.Log.Error("retiring this node's store; it will rejoin with a new one", "reason", reason)
	mb.Stage, mb.retiredFor = loop.Retiring, reason
	mb.node.CloseReplicas()
}

// RetiredFor returns why the last store was given up, until the new one runs.
func (mb *Member) RetiredFor() error { return mb.retiredFor }

// finishRetiring formats the disk once the old machines are closed, and is tried
// again if the disk is full.
func (mb *Member) finishRetiring() {
	if mb.node.Closing() {
		return
	}
	if mb.Store != nil {
		mb.Store.WAL.Close()
		mb.Store = nil
	}
	view := mb.View
	if errors.Is(mb.retiredFor, store.ErrOtherLineage) {
		mb.View, mb.identity.Lineage = nil, store.Lineage{}
	}
	if err := mb.format(); err != nil {
		mb.View = view
		mb.NoteDiskError("format a new store", err)
	}
}

// leaveIfRetired stops using a store that the roster no longer has. The directory of a
// member that was removed stays out for good, whichever store it holds.
func (mb *Member) leaveIfRetired() bool {
	me, _ := mb.View.Member(mb.identity.Member)
	switch {
	case me.State == roster.Removed:
		mb.Log.Warn("this node has been removed from the cluster; only with an empty data directory can it join again")
		mb.Stage = loop.Removed
		mb.node.CloseReplicas()
	case mb.View.Retired(mb.Store.ID):
		mb.Retire(errors.New("the cluster has replaced it"))
	default:
		return false
	}
	return true
}

// removeRetiredStores deletes the files of earlier stores, once every group has a
// full set of copies without them. If the new copies need their room, a quorum will do. Stores of which the roster knows nothing may hold
// the only copy of something, so they are left for an operator.
func (mb *Member) removeRetiredStores() {
	me, _ := mb.View.Holder(mb.Store.ID)
	unsettled := func(p roster.Placement) bool { return !mb.View.Settled(p) }
	if len(me.Former) == 0 || mb.sweptFor == mb.Store.ID {
		return
	}
	if slices.ContainsFunc(mb.View.Groups, unsettled) && (me.Trouble.Disk == 0 || !mb.View.Sound()) {
		return
	}
	mb.sweptFor = mb.Store.ID
	for _, former := range me.Former {
		mb.RemoveFile(store.Dir(former))
	}
}
