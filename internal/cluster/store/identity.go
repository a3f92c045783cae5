package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const identityFile = "identity"

// An Identity says which store in the data directory is the current one.
type Identity struct {
	// Version covers all that is in the data directory. It is the file's first byte, and at least compat.First.
	Version compat.Version `cbor:"-"`
	// found is the byte that the file had, if it was read from one.
	found compat.Version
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
	id.Version = max(id.Version, compat.First)
	return platform.WriteFile(fsys, identityFile, codec.Append([]byte{byte(id.Version)}, id))
}

// ReadIdentity returns a directory's identity. If a release before cluster versions wrote it, it
// must be saved again before anything is added to the store.
func ReadIdentity(fsys platform.FS) (id Identity, earlier bool, err error) {
	data, err := platform.ReadFile(fsys, identityFile)
	if err != nil || len(data) == 0 {
		return id, false, cmp.Or(err, errors.New("it is empty"))
	}
	found := compat.Version(data[0])
	id.Version, id.found = max(found, compat.First), found
	if found > 1 {
		data = data[1:] // Version 1 starts with the codec's own byte.
	}
	err = codec.Decode(data, &id)
	return id, found < compat.First, err
}

// Blank reports whether the store holds nothing of any cluster, so that its Version binds no build.
func (id *Identity) Blank() bool { return id.View == nil && id.Seed == nil }

// CheckVersion refuses a directory whose version the build can't run. It changes nothing,
// and leaves an identity that is missing or damaged to whoever opens the store.
func CheckVersion(fsys platform.FS, build compat.Build) error {
	id, _, err := ReadIdentity(fsys)
	if id.Version == 0 || err == nil && id.Blank() {
		return nil
	}
	if err := build.Check(id.Version); err != nil {
		return fmt.Errorf("the data directory %w", err)
	}
	return nil
}

// InUse reports whether a directory holds any of a node's state.
func InUse(fsys platform.FS) (bool, error) {
	names, err := fsys.List(".")
	return slices.ContainsFunc(names, func(name string) bool { return name == identityFile || strings.HasPrefix(name, Prefix) }), err
}
