package driver

import (
	"fmt"
	"io"
	"path"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// snapshots is a replica's bookkeeping of its snapshots. The newest is store.Group.Snapshot.
type snapshots struct {
	durable   store.Snapshot  // The newest that a restart would find.
	unsaved   int             // Newer ones whose description is on its way to the log.
	taking    bool            // One has been asked for, and is not yet durable or given up.
	writing   *store.Snapshot // That one, while its file is written.
	takenAt   loop.Tick
	offerable bool // The newest is fresh, and no transfer of it has failed.
	carrying  bool // Its kept entries are being written again.
	restoring int  // Snapshots that the machine has yet to start from.

	entries, bytes int64 // Applied since the newest.

	offered   store.Snapshot // What Raft was last given to send.
	receiving *receiving
	damaged   string   // A leader's snapshot that arrived damaged, and is not fetched again.
	fetched   []string // Files of Dir that transfers have brought since the last install.
	repairs   int

	superseded []string // Snapshot files to delete when nothing needs them.
	discarded  []string // Likewise, files of Dir.
}

func (s *snapshots) note(applied []*pb.Entry, newest uint64) {
	if applied[len(applied)-1].GetIndex() > newest {
		s.entries += int64(len(applied))
		s.bytes += payloadBytes(applied)
	}
}

func (r *replica) snapshotPath(name string) string { return path.Join(r.group.snapshotDir, name) }

func (r *replica) newSnapshotName(index uint64) string {
	return fmt.Sprintf("%d-%d-%d-%08x", r.ID.Kind, r.ID.N, index, uint32(r.driver.Env.Random()))
}

// snapshotFiles returns the names of all of this replica's snapshot files.
func (r *replica) snapshotFiles() []string {
	return without(append([]string{r.Snapshot.File}, r.snapshots.superseded...), "")
}

func (r *replica) restored() {
	r.snapshots.restoring--
	r.noteCurrent()
}

// takeSnapshot starts a snapshot, unless one is under way or the machine isn't ready.
func (r *replica) takeSnapshot() {
	s, g := &r.snapshots, r.group
	if s.taking || s.restoring > 0 || r.applied == 0 {
		return
	}
	s.taking, s.takenAt = true, r.driver.Now
	from := r.Snapshot.File
	g.executor.Do(func() {
		if g.broken || g.awaited != nil {
			r.post(func() { s.taking = false })
			return
		}
		index, taken := g.applied, g.machine.Snapshot()
		if taken.Write == nil {
			r.post(func() { s.taking = false })
			return
		}
		// The loop's executor hears of this right after the entries up to index, so its
		// configuration is the one that goes with the snapshot.
		r.driver.Post(func() {
			if s.taking = !r.closed && r.Snapshot.File == from; s.taking {
				r.writeSnapshot(index, taken)
			} else {
				r.driver.snapshotExecutor.Do(taken.discard)
			}
		})
	})
}

func (r *replica) writeSnapshot(index uint64, taken Snapshot) {
	d, s := r.driver, &r.snapshots
	base := index
	if taken.Keep != 0 {
		base = min(index, taken.Keep-1)
	}
	// The base never retreats: what an earlier snapshot let go may be deleted at any time.
	base = max(base, r.Snapshot.Base.Index)
	info := store.Snapshot{
		Index: index, Base: r.Log.Position(base), Keeps: taken.Keep != 0, Conf: r.conf,
		File: r.newSnapshotName(index), Files: slices.Clone(taken.Files),
	}
	s.writing = &info
	from, name, entries, bytes := r.Snapshot.File, r.snapshotPath(info.File), s.entries, s.bytes
	d.snapshotExecutor.Do(func() {
		size, err := taken.Save(d.Env.FS(), name)
		d.Post(func() {
			s.writing = nil
			if err != nil {
				d.NoteDiskError("write a snapshot", err)
			}
			if err != nil || r.closed || r.Snapshot.File != from {
				s.taking = false
				d.RemoveFile(name)
				return
			}
			info.Bytes, s.entries, s.bytes = size, s.entries-entries, s.bytes-bytes
			saved := r.replaceSnapshot(info)
			r.write(nil, []wal.Value{r.HardValue(), r.SnapshotValue()}, func([]wal.Location) {
				s.taking, s.offerable, s.takenAt = false, true, d.Now
				saved()
			})
		})
	})
}

// Save writes a snapshot's file, and returns its size.
func (s Snapshot) Save(fsys platform.FS, name string) (int64, error) {
	var size counter
	written := false
	err := platform.WriteChecked(fsys, name, func(w io.Writer) error {
		written = true
		return s.Write(io.MultiWriter(w, &size))
	})
	if !written {
		s.discard()
	}
	return int64(size), err
}

// discard lets the machine release what it holds for a snapshot that is not needed.
func (s Snapshot) discard() { _ = s.Write(io.Discard) }

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

// replaceSnapshot makes info the newest. The caller saves it, and calls saved once that is durable.
func (r *replica) replaceSnapshot(info store.Snapshot) (saved func()) {
	r.snapshots.superseded = r.snapshotFiles()
	r.Snapshot, r.snapshots.offerable = info, false
	r.snapshots.unsaved++
	return func() {
		r.snapshots.durable = info
		r.snapshots.unsaved--
		r.sweep()
	}
}

// install goes on from the snapshot that Raft has just taken in.
func (r *replica) install() func() {
	s := &r.snapshots
	info := s.receiving.local
	r.driver.Log.Info("installing a snapshot", "group", r.driver.View.Name(r.ID), "index", info.Index, "bytes", info.Bytes, "files", len(info.Files))
	s.discarded = append(s.discarded, without(s.fetched, info.Files...)...)
	s.receiving, s.fetched, s.entries, s.bytes = nil, nil, 0, 0
	r.damage = damage{}
	saved := r.replaceSnapshot(info)
	r.keepFrames()
	r.Log.Reset(info.Base)
	r.conf, r.applied, r.current, r.goal = info.Conf, info.Base.Index, false, 0
	r.abandonPending()
	r.driver.node.Publish()
	s.restoring++
	return func() {
		saved()
		s.restoring--
		r.group.startFrom(info)
	}
}

// sweep deletes the superseded and discarded files that nothing lists any more.
func (r *replica) sweep() {
	s := &r.snapshots
	if len(s.superseded)+len(s.discarded) == 0 || s.unsaved > 0 {
		return
	}
	listed := map[string]bool{}
	for _, info := range r.snapshotsInUse() {
		listed[r.snapshotPath(info.File)] = true
		for _, name := range info.Files {
			listed[path.Join(r.group.dir, name)] = true
		}
	}
	removeUnlisted := func(dir string, names []string) []string {
		return slices.DeleteFunc(names, func(name string) bool {
			if name = path.Join(dir, name); !listed[name] {
				r.driver.RemoveFile(name)
			}
			return !listed[name]
		})
	}
	s.superseded = removeUnlisted(r.group.snapshotDir, s.superseded)
	s.discarded = removeUnlisted(r.group.dir, s.discarded)
}

func (r *replica) snapshotsInUse() []store.Snapshot {
	s := &r.snapshots
	infos := []store.Snapshot{r.Snapshot}
	if s.writing != nil {
		infos = append(infos, *s.writing)
	}
	if s.receiving != nil {
		infos = append(infos, s.receiving.local)
	}
	if r.lead != nil {
		for _, f := range r.lead.followers {
			if f.sending != nil {
				infos = append(infos, f.sending.info)
			}
		}
	}
	return infos
}
