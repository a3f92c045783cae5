package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A Founding prepares, while its node is stopped, one founder's disk for a new cluster
// whose groups start from given states.
//
// The disk belongs to no cluster yet. Once the founders run, they find that they have the same
// origin, and agree on a random ID. So two foundings from one origin are two clusters.
type Founding struct {
	// Version is that of the states. The cluster starts with it, or else with the oldest that this build runs.
	Version compat.Version

	env   platform.Env
	seed  store.Seed
	view  *roster.View // Only its placement is the cluster's.
	me    roster.Member
	store *store.Store
}

// NewFounding plans the disk of the named founder. Founders need a Name and a PeerAddr, and may have a Zone.
// Origin must differ wherever the groups' states do.
func NewFounding(env platform.Env, origin, name string, founders []roster.Member, kinds []KindSpec) (*Founding, error) {
	if used, err := store.InUse(env.FS()); used || err != nil {
		return nil, cmp.Or(err, errors.New("the data directory already holds a node's state; choose an empty one"))
	}
	founders = slices.SortedFunc(slices.Values(founders), func(a, b roster.Member) int { return strings.Compare(a.Name, b.Name) })
	for _, m := range founders {
		origin += fmt.Sprintf(" %q %q", m.Name, m.PeerAddr)
		if m.Zone != "" {
			origin += fmt.Sprintf("@%q", m.Zone)
		}
	}
	seed := store.Seed{Origin: xxhash.Sum64String(origin)&^1 | 2, Founders: founders, Kinds: kindInfos(kinds)}
	// Where groups are placed follows from the names alone, so any IDs will do for the plan.
	planned := slices.Clone(founders)
	for i, m := range founders {
		if slices.ContainsFunc(founders[:i], func(o roster.Member) bool { return o.PeerAddr == m.PeerAddr }) {
			return nil, fmt.Errorf("two founders have the address %s", m.PeerAddr)
		}
		planned[i].Store = roster.StoreID(i + 1)
	}
	view, err := roster.Found(0, planned, seed.Kinds)
	if err != nil {
		return nil, err
	}
	me, ok := view.Named(name)
	if !ok {
		return nil, fmt.Errorf("%q is not among the new cluster's nodes", name)
	}
	return &Founding{env: env, seed: seed, view: view, me: me, store: store.New(store.NewID(env))}, nil
}

// Holds reports whether this founder starts with a replica of the group. Each such
// group must get the same state and files on all its holders.
func (f *Founding) Holds(g GroupID) bool {
	p, ok := f.view.Group(g)
	return ok && (p.Holds(f.me) || f.view.Kind(g.Kind).Everywhere)
}

// SetState gives a group the state that its machine will Restore. Its log goes on
// after index, which must not be zero.
func (f *Founding) SetState(g GroupID, index uint64, write func(io.Writer) error) error {
	s := f.store.Group(g)
	s.Hard = store.HardState{Term: 1, Commit: index}
	info := &s.Snapshot
	info.Index, info.Base = index, store.Position{Term: 1, Index: index}
	info.File = fmt.Sprintf("%d-%d-%d-founding", g.Kind, g.N, index)
	var err error
	info.Bytes, err = Snapshot{Write: write}.Save(f.env.FS(), path.Join(f.store.SnapshotDir(), info.File))
	return err
}

// AddFile adds one of the files that go with a group's state.
func (f *Founding) AddFile(g GroupID, name string, write func(io.Writer) error) error {
	info := &f.store.Group(g).Snapshot
	info.Files = append(info.Files, name)
	return platform.WriteAtomic(f.env.FS(), path.Join(f.store.GroupDir(g), name), write)
}

// Finish makes the disk a founder's, and calls done on any executor. Until then a node
// would find no store there.
func (f *Founding) Finish(done func(error)) {
	log, _, err := wal.Open(f.env, wal.Options{Dir: store.WALDir(f.store.ID)})
	if err != nil {
		done(err)
		return
	}
	if err := log.Pressure(); err != nil {
		log.Close()
		done(err)
		return
	}
	var values []wal.Value
	for _, g := range f.store.Groups() {
		values = append(values, g.HardValue(), g.SnapshotValue())
	}
	executor := f.env.NewExecutor("founding")
	log.Append(nil, values, func(wal.Mark, []wal.Location) {
		executor.Do(func() {
			log.Close()
			executor.Close()
			identity := store.Identity{Version: max(f.Version, compat.Oldest), Name: f.me.Name, Store: f.store.ID, Seed: &f.seed}
			done(identity.Save(f.env.FS()))
		})
	})
}

// Abandon deletes what was written, in place of Finish.
func (f *Founding) Abandon() { _ = f.env.FS().Remove(store.Dir(f.store.ID)) }
