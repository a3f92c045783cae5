// Package store is what a node's disk holds of its Raft groups: their entries, votes and
// snapshots, in one write-ahead log.
package store

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// What a store keeps in its log. See docs/formats/store.md.
const (
	// recordReset empties a group's log. Other records have Raft's entry types.
	recordReset = 255

	keyView     = "view"
	keyHard     = "hard"
	keySnapshot = "snapshot"
	keyDropped  = "dropped"
	keyPeer     = "peer"
	keyFence    = "fence"
	keyNote     = "note"
)

// HardState is what Raft must not forget. Commit may lag: it is saved only along with
// something else.
type HardState struct{ Term, Vote, Commit uint64 }

// A Conf is a group's Raft configuration.
type Conf struct {
	Voters, Learners []roster.StoreID
	Index            uint64 // Of the entry that made it.
	View             uint64 // The Index of the view that asked for it.
	// Joining and Leaving are among the Voters while several votes change at once. A quorum is then
	// most of those that are not joining, together with most of those that are not leaving.
	Joining, Leaving []roster.StoreID `cbor:",omitempty"`
}

// Joint reports whether several votes are changing at once.
func (c Conf) Joint() bool { return len(c.Joining)+len(c.Leaving) > 0 }

// A Snapshot describes a snapshot file. The zero value is a machine's initial state.
type Snapshot struct {
	Index uint64
	// Base is the last entry that is not needed beside the snapshot. A replica that
	// is sent the snapshot gets the entries after Base by ordinary replication, and
	// restores it only once it has those up to Index.
	Base  Position
	Keeps bool // The machine asked for entries to be kept.
	Conf  Conf
	File  string
	Bytes int64
	Files []string
}

// A Group is what the disk holds of one group, or will once the log has synced.
type Group struct {
	ID       roster.GroupID
	Hard     HardState
	Log      *Log
	Snapshot Snapshot
	// Dropped is where the log ended when the replica last moved away. Should it
	// come back, it must vote as though it still had those entries.
	Dropped Position
}

// A Store is one formatting of the node's disk, opened.
type Store struct {
	ID       roster.StoreID
	WAL      *wal.Log
	Boot     uint64   // Random for each opening.
	BootMark wal.Mark // What this opening found on disk.
	groups   map[roster.GroupID]*Group
}

// Prefix starts the name of each store's directory.
const Prefix = "store-"

// Dir names a store's directory.
func Dir(id roster.StoreID) string { return fmt.Sprintf("%s%016x", Prefix, id) }

// SnapshotDir holds all groups' snapshots.
func (s *Store) SnapshotDir() string { return path.Join(Dir(s.ID), "snapshots") }

// GroupDir holds the files of a group's machine.
func (s *Store) GroupDir(g roster.GroupID) string {
	return path.Join(Dir(s.ID), "groups", fmt.Sprintf("%d-%d", g.Kind, g.N))
}

// Group returns what the store holds of a group, which may be nothing yet.
func (s *Store) Group(id roster.GroupID) *Group {
	if s.groups[id] == nil {
		s.groups[id] = &Group{ID: id, Log: &Log{wal: s.WAL}}
	}
	return s.groups[id]
}

// Groups returns them all, in order.
func (s *Store) Groups() []*Group {
	return slices.SortedFunc(maps.Values(s.groups), func(a, b *Group) int { return a.ID.Compare(b.ID) })
}

func numberedValue(kind string, n uint64, data []byte) wal.Value {
	return wal.Value{Key: kind + "/" + strconv.FormatUint(n, 16), Data: data}
}

// ViewValue saves a view of the roster.
func ViewValue(v *roster.View) wal.Value { return wal.Value{Key: keyView, Data: codec.Append(nil, v)} }

// NoteValue saves something that is the node's own.
func NoteValue(name string, data []byte) wal.Value {
	return wal.Value{Key: keyNote + "/" + name, Data: data}
}

// HardValue saves Hard.
func (g *Group) HardValue() wal.Value {
	return numberedValue(keyHard, PackGroup(g.ID), packed.Append(nil, g.Hard.Term, g.Hard.Vote, g.Hard.Commit))
}

// SnapshotValue saves Snapshot.
func (g *Group) SnapshotValue() wal.Value {
	return numberedValue(keySnapshot, PackGroup(g.ID), codec.Append(nil, g.Snapshot))
}

func (g *Group) record(typ uint8, at Position, data []byte) wal.Record {
	return wal.Record{Label: wal.Label{Group: uint32(PackGroup(g.ID)), Type: typ, Index: at.Index, Term: at.Term}, Data: data}
}

// Records saves entries.
func (g *Group) Records(entries []*pb.Entry) []wal.Record {
	records := make([]wal.Record, len(entries))
	for i, e := range entries {
		records[i] = g.record(uint8(e.GetType()), Position{e.GetTerm(), e.GetIndex()}, e.Data)
	}
	return records
}

// Drop forgets a group's entries and snapshot, but not its term, vote or position.
func (g *Group) Drop() ([]wal.Record, []wal.Value) {
	g.Dropped = g.Reached()
	g.Log.Reset(Position{})
	g.Snapshot, g.Hard.Commit = Snapshot{}, 0
	dropped := numberedValue(keyDropped, PackGroup(g.ID), packed.Append(nil, g.Dropped.Term, g.Dropped.Index))
	return []wal.Record{g.record(recordReset, Position{}, nil)}, []wal.Value{g.HardValue(), g.SnapshotValue(), dropped}
}

// Reached returns the furthest that this store is known to have come in the group.
func (g *Group) Reached() Position {
	if last := g.Log.Last(); g.Dropped.Less(last) {
		return last
	}
	return g.Dropped
}

// ResetRecord makes the log go on from its snapshot.
func (g *Group) ResetRecord() wal.Record { return g.record(recordReset, g.Snapshot.Base, nil) }

// HasEntries reports whether the store has come anywhere in a group's log.
func (s *Store) HasEntries(id roster.GroupID) bool {
	return s.groups[id] != nil && s.groups[id].Log.Last().Index > 0
}

// An Opening is how far one opening of a peer's store is known to have synced.
type Opening struct {
	Boot uint64
	Mark wal.Mark
}

// SavePeer saves what is known of a peer, with whatever is synced next.
func (s *Store) SavePeer(id roster.StoreID, o Opening) {
	v := numberedValue(keyPeer, uint64(id), packed.Append(nil, o.Boot, uint64(o.Mark)))
	s.WAL.SetLazily(v.Key, v.Data)
}

// FenceValue saves this node's fence, and those that it vouches for.
func FenceValue(data []byte) wal.Value { return wal.Value{Key: keyFence, Data: data} }

// PackGroup returns a group's number on disk and in frames.
func PackGroup(g roster.GroupID) uint64 { return uint64(g.Kind)<<16 | uint64(g.N) }

// UnpackGroup undoes PackGroup.
func UnpackGroup(n uint64) roster.GroupID {
	return roster.GroupID{Kind: roster.Kind(n >> 16), N: uint16(n)}
}

// A Progress is how far a store has come in a group, synced or not.
type Progress struct {
	Group roster.GroupID
	Term  uint64
	Last  Position
	// Voters are the group's, if the store leads it, has applied an entry of its own term, and its Conf is not joint.
	Voters []roster.StoreID `cbor:",omitempty"`
}

// Has reports whether a store is a voter or a learner.
func (c Conf) Has(id roster.StoreID) bool {
	return slices.Contains(c.Voters, id) || slices.Contains(c.Learners, id)
}
