package store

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

// Found is what a store remembers beside its groups.
type Found struct {
	View    *roster.View // Or nil.
	Peers   map[roster.StoreID]Opening
	Fence   []byte // Or nil.
	Notes   map[string][]byte
	Lineage Lineage
}

// New returns a store that holds nothing, and has no log yet.
func New(id roster.StoreID) *Store { return &Store{ID: id, groups: map[roster.GroupID]*Group{}} }

// WALDir is where a store's write-ahead log is.
func WALDir(id roster.StoreID) string { return path.Join(Dir(id), "wal") }

// Open recovers a store, or starts an empty one. The error matches wal.ErrCorrupt if
// something that it needs is gone.
func Open(env platform.Env, id roster.StoreID, options wal.Options) (*Store, Found, error) {
	options.Dir = WALDir(id)
	log, recovered, err := wal.Open(env, options)
	if err != nil {
		return nil, Found{}, err
	}
	s := New(id)
	s.WAL, s.Boot, s.BootMark = log, env.Random(), recovered.Mark
	found := Found{Peers: map[roster.StoreID]Opening{}, Notes: map[string][]byte{}}
	for _, key := range slices.Sorted(maps.Keys(recovered.Values)) {
		if err == nil {
			err = s.recoverValue(&found, key, recovered.Values[key])
		}
	}
	if err == nil {
		err = s.recoverLogs(env.FS(), recovered.Records)
	}
	if err != nil {
		log.Close()
		return nil, found, err
	}
	return s, found, nil
}

func (s *Store) recoverValue(found *Found, key string, data []byte) error {
	kind, suffix, _ := strings.Cut(key, "/")
	n, _ := strconv.ParseUint(suffix, 16, 64)
	r := packed.Reader{Rest: data}
	switch kind {
	case keyView:
		return codec.Decode(data, &found.View)
	case keySnapshot:
		return codec.Decode(data, &s.Group(UnpackGroup(n)).Snapshot)
	case keyFence:
		if suffix == "" { // Up to version 3 peers' fences were kept, which may be stale.
			found.Fence = data
		}
	case keyLineage:
		found.Lineage = ReadLineage(&r)
	case keyNote:
		found.Notes[suffix] = data
	case keyHard:
		s.Group(UnpackGroup(n)).Hard = HardState{r.Uint(), r.Uint(), r.Uint()}
	case keyDropped:
		s.Group(UnpackGroup(n)).Dropped = Position{r.Uint(), r.Uint()}
	case keyPeer:
		found.Peers[roster.StoreID(n)] = Opening{r.Uint(), wal.Mark(r.Uint())}
	default:
		r.Fail()
	}
	if r.Failed {
		return fmt.Errorf("this release can't read the log's value %q", key)
	}
	return nil
}

func (s *Store) recoverLogs(fsys platform.FS, records []wal.Stored) error {
	for _, record := range records {
		s.Group(UnpackGroup(uint64(record.Group))).Log.replay(record)
	}
	for _, g := range s.Groups() {
		if err := g.finishRecovery(); err != nil {
			return fmt.Errorf("%w: group %v: %w", wal.ErrCorrupt, g.ID, err)
		}
	}
	return s.removeStraySnapshots(fsys)
}

func (l *Log) replay(r wal.Stored) {
	if r.Type == recordReset {
		l.Reset(Position{r.Term, r.Index})
		return
	}
	if r.Index <= l.Base.Index || r.Index > l.Last().Index+1 {
		l.Reset(Position{Index: r.Index - 1}) // What came before was in a deleted segment.
	}
	l.slots = append(l.slots[:r.Index-1-l.Base.Index], slot{r.Term, r.Location, pb.EntryType(r.Type)})
}

// finishRecovery joins the entries that were found to the snapshot.
func (g *Group) finishRecovery() error {
	l, base := g.Log, g.Snapshot.Base
	switch {
	case l.Base.Index > base.Index:
		return fmt.Errorf("entries %d to %d are missing", base.Index+1, l.Base.Index)
	case l.Last().Index <= base.Index && len(l.slots) == 0:
		l.Reset(base)
	case l.Last().Index < base.Index:
		return errors.New("the log ends before its snapshot")
	case l.Base.Index == base.Index:
		l.Base = base
	case l.Base.Term == 0 && l.Base.Index > 0:
		l.Compact(l.Base.Index + 1) // Raft needs the term of the entry before the first.
	}
	if g.Hard.Commit > l.Last().Index {
		return fmt.Errorf("the log ends at entry %d, and %d was committed", l.Last().Index, g.Hard.Commit)
	}
	g.Hard.Commit = max(g.Hard.Commit, base.Index)
	return nil
}

func (s *Store) removeStraySnapshots(fsys platform.FS) error {
	names, err := fsys.List(s.SnapshotDir())
	for _, g := range s.groups {
		names = slices.DeleteFunc(names, func(name string) bool { return name == g.Snapshot.File })
	}
	for _, name := range names {
		err = errors.Join(err, fsys.Remove(path.Join(s.SnapshotDir(), name)))
	}
	return err
}
