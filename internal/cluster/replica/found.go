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

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A Founding prepares, while its node is stopped, one founder's disk for a new cluster
// whose groups start from given states.
//
// The founders never talk before they start. All that they must agree on follows from
// the origin and the list of founders, and so does the cluster's ID: a disk that was
// prepared with others belongs to another cluster, and is refused.
type Founding struct {
	env   platform.Env
	view  *roster.View
	me    roster.Member
	store *store.Store
}

// NewFounding plans the disk of the named founder. Founders need a Name and a PeerAddr.
// Origin must differ wherever the groups' states do.
func NewFounding(env platform.Env, origin, name string, founders []roster.Member, kinds []KindSpec) (*Founding, error) {
	if used, err := store.InUse(env.FS()); used || err != nil {
		return nil, cmp.Or(err, errors.New("the data directory already holds a node's state; choose an empty one"))
	}
	founders = slices.SortedFunc(slices.Values(founders), func(a, b roster.Member) int { return strings.Compare(a.Name, b.Name) })
	for _, m := range founders {
		origin += fmt.Sprintf(" %q %q", m.Name, m.PeerAddr)
	}
	for i := range founders {
		founders[i].Store = roster.StoreID(xxhash.Sum64String(origin+founders[i].Name)>>1 | 1)
	}
	view, err := roster.Found(xxhash.Sum64String(origin)|1, founders, kindInfos(kinds))
	if err != nil {
		return nil, err
	}
	me, ok := view.Named(name)
	if !ok {
		return nil, fmt.Errorf("%q is not among the new cluster's nodes", name)
	}
	return &Founding{env, view, me, store.New(me.Store)}, nil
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
	p, _ := f.view.Group(g)
	s := f.store.Group(g)
	s.Hard = store.HardState{Term: 1, Commit: index}
	info := &s.Snapshot
	info.Index, info.Base, info.Conf = index, store.Position{Term: 1, Index: index}, store.Conf{Voters: p.Founders}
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

// Finish makes the disk a member's, and calls done on any lane. Until then a node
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
	lane := f.env.NewLane("founding")
	log.Append(nil, values, func(wal.Mark, []wal.Location) {
		lane.Do(func() {
			log.Close()
			lane.Close()
			identity := store.Identity{Name: f.me.Name, Store: f.me.Store, View: f.view}
			done(identity.Save(f.env.FS()))
		})
	})
}

// Abandon deletes what was written, in place of Finish.
func (f *Founding) Abandon() { _ = f.env.FS().Remove(store.Dir(f.store.ID)) }
