package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

const (
	identityFile = "identity"
	// storeVersion covers all that is in a data directory. It rises when a release writes
	// anything that the one before would misread.
	storeVersion = 3
)

// An identity says which store in the data directory is the current one.
type identity struct {
	Name  string
	Store roster.StoreID
	// View is the one that admitted the store or, if it is not yet admitted, the
	// last that an earlier store knew. It is nil until the node has met a cluster.
	View *roster.View
	// Member is the one that the directory belongs to, or 0 until it knows. It outlasts
	// the stores, so that a new store is no way back in for a member that was removed.
	Member roster.NodeID
}

// saveIdentity makes store the directory's current one.
func (h *Host) saveIdentity(store roster.StoreID, view *roster.View) error {
	id := identity{h.cfg.Name, store, view, h.identity.Member}
	if id.Member == 0 && view != nil {
		me, _ := view.Named(id.Name)
		id.Member = me.ID
	}
	if err := platform.WriteFile(h.env.FS(), identityFile, codec.Append([]byte{storeVersion}, id)); err != nil {
		return err
	}
	h.identity = id
	return nil
}

// openDisk opens the current store, or formats a new one if there is none fit for use.
func (h *Host) openDisk() error {
	data, err := platform.ReadFile(h.env.FS(), identityFile)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, platform.ErrDamaged) {
		if len(h.cfg.Peers) == 0 {
			return fmt.Errorf("the data directory has no usable store, and no peers are named to join through: %w", err)
		}
		return h.format()
	}
	if err == nil {
		err = h.readIdentity(data)
	}
	if err != nil {
		return fmt.Errorf("read the store's identity: %w", err)
	}
	if h.identity.Name != h.cfg.Name {
		return fmt.Errorf("the data directory belongs to node %q, not %q", h.identity.Name, h.cfg.Name)
	}
	if data[0] < storeVersion {
		// It is marked as this version's before anything is added to it.
		if err := h.saveIdentity(h.identity.Store, h.identity.View); err != nil {
			return fmt.Errorf("upgrade the store's identity: %w", err)
		}
	}
	if h.identity.View != nil {
		h.setView(h.identity.View)
	}
	if err = h.openStore(); errors.Is(err, wal.ErrCorrupt) {
		h.log.Error("retiring this node's store; it will rejoin with a new one", "reason", err)
		return h.format()
	}
	h.stage = joining
	return err
}

func (h *Host) readIdentity(data []byte) error {
	switch {
	case len(data) > 0 && data[0] > storeVersion:
		return fmt.Errorf("the store has format version %d, and this release reads up to version %d", data[0], storeVersion)
	case len(data) > 0 && data[0] > 1:
		data = data[1:] // Version 1 starts with the codec's own byte.
	}
	return codec.Decode(data, &h.identity)
}

// format makes a new store. Naming it in the identity file is what retires the old one.
func (h *Host) format() error {
	// Raft keeps the highest IDs for itself, and zero is nobody.
	id := roster.StoreID(h.env.Random()>>1 | 1)
	if err := h.saveIdentity(id, h.view); err != nil {
		return err
	}
	if err := h.openStore(); err != nil {
		return err
	}
	h.stage, h.fresh, h.check, h.join, h.fencing = joining, true, diskCheck{}, joinState{}, fencing{}
	for _, p := range h.peers {
		p.fence = keptFence{}
	}
	return nil
}

// retire gives up a store that has forgotten something. Its files stay until the
// node has all its copies again.
func (h *Host) retire(reason error) {
	if h.store == nil || h.stage == retiring || h.stopping {
		return
	}
	h.log.Error("retiring this node's store; it will rejoin with a new one", "reason", reason)
	h.stage, h.retiredFor = retiring, reason
	h.closeReplicas()
}

// finishRetiring formats the disk once the old machines are closed, and is tried
// again if the disk is full.
func (h *Host) finishRetiring() {
	if len(h.closing) > 0 {
		return
	}
	if h.store != nil {
		h.store.wal.Close()
		h.store = nil
	}
	if err := h.format(); err != nil {
		h.noteDiskError("format a new store", err)
	}
}

// noteDiskError stops the node after a failed sync. Anything else is logged, and
// the caller tries again later.
func (h *Host) noteDiskError(what string, err error) {
	if errors.Is(err, platform.ErrSync) && !errors.Is(err, platform.ErrNoSpace) {
		h.env.Fail(fmt.Errorf("%s: %w", what, err))
		return
	}
	h.warn("could not "+what, err)
}

// removeRetiredStores deletes the files of earlier stores, once every group has a
// full set of copies without them. Stores of which the roster knows nothing may hold
// the only copy of something, so they are left for an operator.
func (h *Host) removeRetiredStores() {
	me, _ := h.view.Holder(h.store.id)
	if len(me.Former) == 0 || h.sweptFor == h.store.id {
		return
	}
	for _, p := range h.view.Groups {
		if !h.view.Settled(p) {
			return
		}
	}
	h.sweptFor = h.store.id
	names, _ := h.env.FS().List(".")
	for _, name := range names {
		if strings.HasPrefix(name, storePrefix) && slices.ContainsFunc(me.Former, func(s roster.StoreID) bool { return storeDir(s) == name }) {
			h.removeFile(name)
		}
	}
}

// removeFile deletes a file or directory in the background.
func (h *Host) removeFile(name string) {
	h.fileLane.Do(func() {
		if err := h.env.FS().Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			h.log.Warn("could not delete a file", "file", name, "error", err)
		}
	})
}
