package driver

import (
	"errors"
	"fmt"
	"path"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// Group is a machine's handle on its replica.
type Group struct {
	id          roster.GroupID
	driver      *Driver
	replica     *replica // Touched only on the loop's executor.
	log         *store.Log
	executor    platform.Executor
	dir         string
	snapshotDir string
	newMachine  func(*Group) Machine

	// The rest belongs to executor.
	machine  Machine
	applied  uint64
	awaited  *store.Snapshot // To be restored once the log has reached it.
	broken   bool            // Something could not be read, so nothing more is applied until a snapshot comes.
	leadTerm uint64
}

func newGroup(r *replica, newMachine func(*Group) Machine) *Group {
	d := r.driver
	return &Group{
		id: r.ID, driver: d, replica: r, log: r.Log, executor: d.Env.NewExecutor(d.View.Name(r.ID)),
		dir: d.Store.GroupDir(r.ID), snapshotDir: d.Store.SnapshotDir(), newMachine: newMachine,
	}
}

// ID names the group.
func (g *Group) ID() roster.GroupID { return g.id }

// Executor is where the machine's methods run.
func (g *Group) Executor() platform.Executor { return g.executor }

// Dir is the directory for the machine's files. It goes when the replica does.
func (g *Group) Dir() string { return g.dir }

// Propose appends data to the log. It must not be empty, or change until done. Propose is
// called on the executor. Done runs there once, right after Apply if all went well.
// With ErrNotLeader or ErrOverloaded the entry surely was not saved; with ErrUnknown
// it may be.
func (g *Group) Propose(data []byte, done func(result []byte, err error)) {
	p := proposal{data: data, term: g.leadTerm, done: done}
	if p.term == 0 {
		g.executor.Do(func() { done(nil, calls.ErrNotLeader) })
		return
	}
	g.driver.Post(func() { g.replica.propose(p) })
}

// ReadEntry returns the data of an applied entry, which is empty for Raft's own. It
// is safe from any executor, and may wait for the disk. The result is in buf if that is large enough.
func (g *Group) ReadEntry(index uint64, buf []byte) ([]byte, error) {
	e, err := g.log.Read(index, buf)
	if err != nil {
		g.replica.post(func() { g.replica.lost(index, err) })
		return nil, err
	}
	if e.GetType() != pb.EntryNormal {
		return nil, nil
	}
	return e.Data, nil
}

// Repair replaces a damaged or missing file of Dir with another replica's. That copy
// is not checked; calling again tries a different replica first. Done runs on the executor.
func (g *Group) Repair(file string, done func(error)) {
	r := g.replica
	r.post(func() {
		r.snapshots.repairs++
		r.fetch(fetchRequest{Name: file}, r.otherVoters(r.snapshots.repairs), func(err error) {
			r.noteRepair(file, err)
			g.executor.Do(func() { done(err) })
		})
	})
}

// Discard deletes files of Dir, once neither the stored snapshot nor a transfer lists them.
func (g *Group) Discard(files ...string) {
	r, files := g.replica, slices.Clone(files)
	r.post(func() {
		// A file stays while a snapshot lists it, so a machine may find and discard it again and again.
		all := slices.Concat(r.snapshots.discarded, files)
		slices.Sort(all)
		r.snapshots.discarded = slices.Compact(all)
		r.sweep()
	})
}

// startFrom has the machine go on from a snapshot. It is called on the loop's executor.
func (g *Group) startFrom(s store.Snapshot) {
	g.replica.snapshots.restoring++
	g.executor.Do(func() {
		if g.awaited != nil {
			g.replica.post(g.replica.restored) // Superseded.
		}
		g.awaited, g.applied, g.broken = &s, s.Base.Index, false
		g.restoreIfReached()
	})
}

func (g *Group) restoreIfReached() {
	s := g.awaited
	if s == nil || g.applied < s.Index {
		return
	}
	g.awaited = nil
	r := g.replica
	defer r.post(r.restored)
	if s.File == "" {
		g.machine = g.newMachine(g)
		return
	}
	f, err := platform.OpenChecked(g.driver.Env.FS(), path.Join(g.snapshotDir, s.File))
	if err != nil {
		g.breakOn(err)
		r.post(func() {
			if r.lostSnapshot(s.File, err) {
				r.noteBroken()
			}
		})
		return
	}
	defer f.Close()
	if g.machine == nil {
		g.machine = g.newMachine(g)
	}
	if err := g.machine.Restore(f); err != nil {
		g.broken = true
		g.driver.Env.Fail(fmt.Errorf("restore snapshot %s: %w", s.File, err))
	}
}

// apply runs committed entries through the machine, and returns those that change the
// configuration. It is false if they could not all be read. The replica led in
// leadTerm when they were handed over.
func (g *Group) apply(work []committed, leadTerm uint64) (confChanges []*pb.Entry, ok bool) {
	if g.awaited == nil && slices.ContainsFunc(work, func(c committed) bool { return store.IsPlaceholder(c.Entry) }) {
		entries := make([]*pb.Entry, len(work))
		for i, c := range work {
			entries[i] = c.Entry
		}
		for i, e := range g.log.Prefetch(entries) {
			work[i].Entry = e
		}
	}
	for _, c := range work {
		result, err := g.applyOne(c.Entry, &confChanges)
		if c.done != nil {
			c.done(result, err)
		}
		if !g.broken && g.awaited == nil && c.GetTerm() == leadTerm && g.leadTerm != leadTerm {
			g.leadTerm = leadTerm
			g.machine.Lead(true)
		}
	}
	return confChanges, !g.broken
}

func (g *Group) applyOne(e *pb.Entry, confChanges *[]*pb.Entry) ([]byte, error) {
	index := e.GetIndex()
	if g.broken {
		return nil, calls.ErrUnknown
	}
	if index != g.applied+1 {
		panic(fmt.Sprintf("BUG: group %v is given entry %d after %d", g.id, index, g.applied))
	}
	if g.awaited != nil {
		g.applied = index
		g.restoreIfReached()
		return nil, calls.ErrUnknown
	}
	e, err := g.log.Load(e)
	if err != nil {
		g.breakOn(err)
		r := g.replica
		r.post(func() {
			if r.lost(index, err); r.damage.entry >= index {
				r.noteBroken()
			}
		})
		return nil, errors.Join(calls.ErrUnknown, err)
	}
	g.applied = index
	if e.GetType() != pb.EntryNormal {
		*confChanges = append(*confChanges, e)
	} else if len(e.Data) > 0 {
		return g.machine.Apply(index, e.Data), nil
	}
	return nil, nil
}

// breakOn stops applying. A snapshot or a new store makes up for data that is gone;
// for any other failure to read, a restart is the way to try again.
func (g *Group) breakOn(err error) {
	g.broken = true
	if !store.IsDamage(err) && !errors.Is(err, store.ErrCompacted) {
		g.driver.Env.Fail(err)
	}
}

func (g *Group) stopLeading() {
	if g.leadTerm != 0 {
		g.leadTerm = 0
		g.machine.Lead(false)
	}
}

func (g *Group) serve(req calls.Request, reply func([]byte, error)) {
	switch {
	case req.Service == calls.CallLeader && g.leadTerm == 0:
		reply(nil, calls.ErrNotLeader)
	case g.broken || g.awaited != nil:
		reply(nil, calls.ErrUnavailable)
	default:
		g.machine.Serve(req.Method, req.Body, reply)
	}
}

// close ends the machine and its executor, then runs done on the loop's executor.
func (g *Group) close(done func()) {
	g.executor.Do(func() {
		if g.machine != nil {
			g.machine.Close()
		}
		g.executor.Close()
		g.driver.Post(done)
	})
}
