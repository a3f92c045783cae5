package replica

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform"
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
)

// hardState is what Raft must not forget. Commit may lag: it is saved only along with
// something else.
type hardState struct{ term, vote, commit uint64 }

// A conf is a group's Raft configuration.
type conf struct {
	Voters, Learners []roster.StoreID
	Index            uint64 // Of the entry that made it.
	View             uint64 // The Index of the view that asked for it.
}

// A snapshotInfo describes a snapshot file. The zero value is a machine's initial state.
type snapshotInfo struct {
	Index uint64
	// Base is the last entry that is not needed beside the snapshot. A replica that
	// is sent the snapshot gets the entries after Base by ordinary replication, and
	// restores it only once it has those up to Index.
	Base  position
	Keeps bool // The machine asked for entries to be kept.
	Conf  conf
	File  string
	Bytes int64
	Files []string
}

// A groupStore is what the disk holds of one group, or will once the log has synced.
type groupStore struct {
	id       GroupID
	hard     hardState
	log      *entryLog
	snapshot snapshotInfo
	// dropped is where the log ended when the replica last moved away. Should it
	// come back, it must vote as though it still had those entries.
	dropped position
}

// A store is one formatting of the node's disk, opened.
type store struct {
	id       roster.StoreID
	wal      *wal.Log
	boot     uint64
	bootMark wal.Mark
	groups   map[GroupID]*groupStore
}

const storePrefix = "store-"

func storeDir(id roster.StoreID) string { return fmt.Sprintf("%s%016x", storePrefix, id) }

func (s *store) snapshotDir() string { return path.Join(storeDir(s.id), "snapshots") }

func (s *store) groupDir(g GroupID) string {
	return path.Join(storeDir(s.id), "groups", fmt.Sprintf("%d-%d", g.Kind, g.N))
}

func (s *store) group(id GroupID) *groupStore {
	if s.groups[id] == nil {
		s.groups[id] = &groupStore{id: id, log: &entryLog{wal: s.wal}}
	}
	return s.groups[id]
}

func (s *store) sortedGroups() []*groupStore {
	return slices.SortedFunc(maps.Values(s.groups), func(a, b *groupStore) int { return a.id.Compare(b.id) })
}

// openStore recovers a store, and what it remembers of the roster and of its peers.
// The error matches wal.ErrCorrupt if something that it needs is gone.
func (h *Host) openStore() error {
	log, found, err := wal.Open(h.env, wal.Options{
		Dir: path.Join(storeDir(h.identity.Store), "wal"), SegmentBytes: h.cfg.SegmentBytes, MinFreeBytes: h.cfg.reserveBytes(), Pace: syncPace,
	})
	if err != nil {
		return err
	}
	s := &store{id: h.identity.Store, wal: log, boot: h.env.Random(), bootMark: found.Mark, groups: map[GroupID]*groupStore{}}
	for _, key := range slices.Sorted(maps.Keys(found.Values)) {
		if err == nil {
			err = h.recoverValue(s, key, found.Values[key])
		}
	}
	if err == nil {
		err = s.recoverLogs(h.env.FS(), found.Records)
	}
	if err != nil {
		log.Close()
		return err
	}
	h.store = s
	return nil
}

func (h *Host) recoverValue(s *store, key string, data []byte) error {
	kind, suffix, _ := strings.Cut(key, "/")
	n, _ := strconv.ParseUint(suffix, 16, 64)
	r := packed.Reader{Rest: data}
	switch kind {
	case keyView:
		var v roster.View
		err := codec.Decode(data, &v)
		if err == nil && (h.view == nil || v.Index > h.view.Index) {
			h.setView(&v)
		}
		return err
	case keySnapshot:
		return codec.Decode(data, &s.group(unpackGroup(n)).snapshot)
	case keyFence:
		return codec.Decode(data, &h.peer(roster.StoreID(n)).fence.saved)
	case keyHard:
		s.group(unpackGroup(n)).hard = hardState{r.Uint(), r.Uint(), r.Uint()}
	case keyDropped:
		s.group(unpackGroup(n)).dropped = position{r.Uint(), r.Uint()}
	case keyPeer:
		p := h.peer(roster.StoreID(n))
		p.boot, p.mark = r.Uint(), wal.Mark(r.Uint())
	default:
		r.Fail()
	}
	if r.Failed {
		return fmt.Errorf("this release can't read the log's value %q", key)
	}
	return nil
}

func (s *store) recoverLogs(fsys platform.FS, records []wal.Stored) error {
	for _, record := range records {
		s.group(unpackGroup(uint64(record.Group))).log.replay(record)
	}
	for _, g := range s.sortedGroups() {
		if err := g.finishRecovery(); err != nil {
			return fmt.Errorf("%w: group %v: %w", wal.ErrCorrupt, g.id, err)
		}
	}
	return s.removeStraySnapshots(fsys)
}

func (l *entryLog) replay(r wal.Stored) {
	if r.Type == recordReset {
		l.reset(position{r.Term, r.Index})
		return
	}
	if r.Index <= l.base.Index || r.Index > l.last().Index+1 {
		l.reset(position{Index: r.Index - 1}) // What came before was in a deleted segment.
	}
	l.slots = append(l.slots[:r.Index-1-l.base.Index], slot{r.Term, r.Location, pb.EntryType(r.Type)})
}

// finishRecovery joins the entries that were found to the snapshot.
func (g *groupStore) finishRecovery() error {
	l, base := g.log, g.snapshot.Base
	switch {
	case l.base.Index > base.Index:
		return fmt.Errorf("entries %d to %d are missing", base.Index+1, l.base.Index)
	case l.last().Index <= base.Index && len(l.slots) == 0:
		l.reset(base)
	case l.last().Index < base.Index:
		return errors.New("the log ends before its snapshot")
	case l.base.Index == base.Index:
		l.base = base
	case l.base.Term == 0 && l.base.Index > 0:
		l.compact(l.base.Index + 1) // Raft needs the term of the entry before the first.
	}
	if g.hard.commit > l.last().Index {
		return fmt.Errorf("the log ends at entry %d, and %d was committed", l.last().Index, g.hard.commit)
	}
	g.hard.commit = max(g.hard.commit, base.Index)
	return nil
}

func (s *store) removeStraySnapshots(fsys platform.FS) error {
	names, err := fsys.List(s.snapshotDir())
	for _, g := range s.groups {
		names = slices.DeleteFunc(names, func(name string) bool { return name == g.snapshot.File })
	}
	for _, name := range names {
		err = errors.Join(err, fsys.Remove(path.Join(s.snapshotDir(), name)))
	}
	return err
}

func numberedValue(kind string, n uint64, data []byte) wal.Value {
	return wal.Value{Key: kind + "/" + strconv.FormatUint(n, 16), Data: data}
}

func viewValue(v *roster.View) wal.Value { return wal.Value{Key: keyView, Data: codec.Append(nil, v)} }

func (g *groupStore) hardValue() wal.Value {
	return numberedValue(keyHard, packGroup(g.id), packed.Append(nil, g.hard.term, g.hard.vote, g.hard.commit))
}

func (g *groupStore) snapshotValue() wal.Value {
	return numberedValue(keySnapshot, packGroup(g.id), codec.Append(nil, g.snapshot))
}

func (g *groupStore) record(typ uint8, at position, data []byte) wal.Record {
	return wal.Record{Label: wal.Label{Group: uint32(packGroup(g.id)), Type: typ, Index: at.Index, Term: at.Term}, Data: data}
}

func (g *groupStore) records(entries []*pb.Entry) []wal.Record {
	records := make([]wal.Record, len(entries))
	for i, e := range entries {
		records[i] = g.record(uint8(e.GetType()), position{e.GetTerm(), e.GetIndex()}, e.Data)
	}
	return records
}

// drop forgets a group's entries and snapshot, but not its term, vote or position.
func (g *groupStore) drop() ([]wal.Record, []wal.Value) {
	g.dropped = g.reached()
	g.log.reset(position{})
	g.snapshot, g.hard.commit = snapshotInfo{}, 0
	dropped := numberedValue(keyDropped, packGroup(g.id), packed.Append(nil, g.dropped.Term, g.dropped.Index))
	return []wal.Record{g.record(recordReset, position{}, nil)}, []wal.Value{g.hardValue(), g.snapshotValue(), dropped}
}

// reached returns the furthest that this store is known to have come in the group.
func (g *groupStore) reached() position {
	if last := g.log.last(); g.dropped.less(last) {
		return last
	}
	return g.dropped
}
