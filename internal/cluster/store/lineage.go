package store

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const keyLineage = "lineage"

// FirstWithLineage is the version of release 0.5.1's stores, which have their lineage if they need one.
const FirstWithLineage compat.Version = 7

// ErrOtherLineage is the reason for giving up a store whose view may be another cluster's, and so must go with it.
var ErrOtherLineage = errors.New("the disk is old, or from another restore of the same backup: it shares no history with any other member")

// A Lineage tells apart the clusters that releases up to 0.4.0 restored from one backup, which share all their IDs.
// It is empty in a cluster that a later release than 0.5.0 founded.
//
// Invariant: Boots has only openings of stores of this very cluster, so two lineages with a boot in common are of one cluster.
type Lineage struct {
	// Restored says that a release up to 0.4.0 restored the cluster, so that it may have a twin.
	Restored bool
	// Boots has those that members remembered as they were upgraded.
	Boots []uint64
}

// FirstLineage returns that of a store which an earlier release wrote, given its newest view and its memory of its peers.
func FirstLineage(id Identity, view *roster.View, peers map[roster.StoreID]Opening) (l Lineage, err error) {
	if id.View == nil || id.found >= FirstWithLineage {
		return id.Lineage, nil
	}
	// Only a restore makes a view in which no founder has a client address. A first view has had
	// VotersSince from release 0.4.1 on, which also began to draw each restore's IDs.
	l.Restored = !slices.ContainsFunc(id.View.Members, func(m roster.Member) bool { return m.ClientAddr != "" }) &&
		!slices.ContainsFunc(id.View.Groups, func(p roster.Placement) bool { return p.VotersSince == 1 })
	members := slices.DeleteFunc(slices.Clone(view.Members), func(m roster.Member) bool { return m.State == roster.Removed })
	for _, m := range members[:min(len(members), roster.Copies)] { // Any two nodes have one of these as a peer.
		if opening, met := peers[m.Store]; met {
			l.Boots = append(l.Boots, opening.Boot)
		}
	}
	if _, founder := id.View.Holder(id.Store); l.Restored && founder && len(peers) == 0 && id.Seed == nil {
		return l, errors.New("an earlier release restored this data directory, and it has never met a peer, so it can't be told from " +
			"another restore's; restore all founders again with this release, or, if the others have run, empty it")
	}
	return l, nil
}

// Meets reports whether two lineages are proved to be of one cluster.
func (l Lineage) Meets(other Lineage) bool {
	return slices.ContainsFunc(l.Boots, func(boot uint64) bool { return slices.Contains(other.Boots, boot) })
}

// MayBeTwins reports whether two lineages may be of different clusters that have one ID.
func (l Lineage) MayBeTwins(other Lineage) bool {
	return (l.Restored || other.Restored) && len(l.Boots) > 0 && len(other.Boots) > 0 && !l.Meets(other)
}

// Merge adds what another lineage of the same cluster has, and reports whether any of that was new.
func (l *Lineage) Merge(other Lineage) (grew bool) {
	grew, l.Restored = other.Restored && !l.Restored, l.Restored || other.Restored
	for _, boot := range other.Boots {
		if !slices.Contains(l.Boots, boot) {
			l.Boots, grew = append(l.Boots, boot), true
		}
	}
	return grew
}

// Append appends the lineage as it is in the store and in frames.
func (l Lineage) Append(dst []byte) []byte {
	return packed.Append(packed.Append(dst, packed.Bit(l.Restored), uint64(len(l.Boots))), l.Boots...)
}

// ReadLineage undoes Append.
func ReadLineage(r *packed.Reader) Lineage {
	l := Lineage{Restored: r.Uint() != 0, Boots: make([]uint64, r.Count(1))}
	for i := range l.Boots {
		l.Boots[i] = r.Uint()
	}
	return l
}

// SaveLineage saves the store's lineage with whatever is synced next.
func (s *Store) SaveLineage(l Lineage) { s.WAL.SetLazily(keyLineage, l.Append(nil)) }
