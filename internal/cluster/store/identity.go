package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	identityFile = "identity"
	// version covers all that is in a data directory. It rises when a release writes
	// anything that the one before would misread.
	version = 7
)

// An Identity says which store in the data directory is the current one.
type Identity struct {
	Name  string
	Store roster.StoreID
	// View is the one that admitted the store or, if it is not yet admitted, the
	// last that an earlier store knew. It is nil until the node has met a cluster.
	View *roster.View
	// Member is the one that the directory belongs to, or 0 until it knows. It outlasts
	// the stores, so that a new store is no way back in for a member that was removed.
	Member roster.NodeID
	// Seed is set from a restore until its cluster is founded.
	Seed *Seed `cbor:",omitempty"`
	// Lineage is what the directory had as it was upgraded. The store adds what its peers have.
	Lineage Lineage `cbor:",omitzero"`
	// Rival is the address from which another cluster has claimed this node, until an operator overrides that.
	Rival string `cbor:",omitempty"`
}

// A Seed is what a restored store was filled for.
type Seed struct {
	// Origin is even and not zero. It follows from the groups' states and the founders.
	Origin   uint64
	Founders []roster.Member // With only a Name, a PeerAddr and perhaps a Zone, in order of name.
	Kinds    []roster.KindInfo
}

// NewID draws a store's ID. Raft keeps the highest IDs for itself, and zero is nobody.
func NewID(env platform.Env) roster.StoreID { return roster.StoreID(env.Random()>>1 | 1) }

// FindMember fills in Member, if it can.
func (id *Identity) FindMember() {
	if id.Member == 0 && id.View != nil {
		me, _ := id.View.Named(id.Name)
		id.Member = me.ID
	}
}

// Save makes the store the directory's current one. It first calls FindMember.
func (id *Identity) Save(fsys platform.FS) error {
	id.FindMember()
	return platform.WriteFile(fsys, identityFile, codec.Append([]byte{version}, id))
}

// ReadIdentity returns a directory's identity. If an earlier release wrote it, it must be
// saved again before anything is added to the store.
func ReadIdentity(fsys platform.FS) (id Identity, earlier bool, err error) {
	data, err := platform.ReadFile(fsys, identityFile)
	if err != nil || len(data) == 0 {
		return id, false, cmp.Or(err, errors.New("it is empty"))
	}
	found := data[0]
	if found > version {
		return id, false, fmt.Errorf("the store has format version %d, and this release reads up to version %d", found, version)
	}
	if found > 1 {
		data = data[1:] // Version 1 starts with the codec's own byte.
	}
	err = codec.Decode(data, &id)
	return id, found < version, err
}

// InUse reports whether a directory holds any of a node's state.
func InUse(fsys platform.FS) (bool, error) {
	names, err := fsys.List(".")
	return slices.ContainsFunc(names, func(name string) bool { return name == identityFile || strings.HasPrefix(name, Prefix) }), err
}
