package lease

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// PageNames is how many ids a NamePage covers.
const PageNames = 256

// A NamePage has the names of neighbouring ids, side by side in memory. It is immutable,
// and a nil one has no names.
type NamePage struct {
	text   string
	starts [PageNames + 1]uint32
	leased [PageNames]bool
}

// Name returns the page's kth name, or "" if that id has none.
func (p *NamePage) Name(k int) string {
	if p == nil {
		return ""
	}
	return p.text[p.starts[k]:p.starts[k+1]]
}

// Leased reports whether an acquire has used the page's kth name.
func (p *NamePage) Leased(k int) bool { return p != nil && p.leased[k] }

func (p *NamePage) size() int {
	if p == nil {
		return 0
	}
	return len(p.text)
}

// A naming gives an id a name, or takes it away.
type naming struct {
	id     hop.ServiceID
	name   string
	leased bool
}

// with returns a copy of the page with some changes, which are in order.
func (p *NamePage) with(changes []naming) *NamePage {
	next, size := new(NamePage), 0
	var all [PageNames]string
	for k := range all {
		all[k], next.leased[k] = p.Name(k), p.Leased(k)
		if len(changes) > 0 && int(changes[0].id%PageNames) == k {
			all[k], next.leased[k], changes = changes[0].name, changes[0].leased, changes[1:]
		}
		size += len(all[k])
		next.starts[k+1] = uint32(size)
	}
	if size == 0 {
		return nil
	}
	next.text = strings.Join(all[:], "")
	return next
}

// Names are the services' names in one epoch, in which an id can gain a name but never
// lose one. They need no lock. See Table.Reclaim for which rows they may be used on.
type Names struct {
	*epochNames
	length int
}

type epochNames struct {
	epoch hop.Epoch
	since hop.Time
	// used is how many ids have had a name. It rises after their pages are in place.
	used  atomic.Int64
	pages [hop.MaxServices / PageNames]atomic.Pointer[NamePage]
}

// Len is above every id that had a name when n was returned.
func (n Names) Len() int { return n.length }

// Again returns the same epoch's names, with a Len that covers those added since.
func (n *epochNames) Again() Names { return Names{n, int(n.used.Load())} }

// Epoch returns the epoch that the names are of.
func (n *epochNames) Epoch() hop.Epoch { return n.epoch }

// Since returns where history started as the epoch began. Older rows may have other names.
func (n *epochNames) Since() hop.Time { return n.since }

// Page returns the names of the ids from i*PageNames on. It is another pointer than before
// exactly if one of them has been named, first leased or freed, or the table was restored.
func (n *epochNames) Page(i int) *NamePage {
	if i >= len(n.pages) {
		return nil
	}
	return n.pages[i].Load()
}

// Name returns "" for an id that is free, or that this replica has yet to learn.
func (n *epochNames) Name(id hop.ServiceID) string {
	return n.Page(int(id / PageNames)).Name(int(id % PageNames))
}

// Leased reports whether any acquire has named the service.
func (n *epochNames) Leased(id hop.ServiceID) bool {
	return n.Page(int(id / PageNames)).Leased(int(id % PageNames))
}

// change sorts the namings, and replaces each page that they touch once.
func (s *services) change(all []naming) {
	slices.SortFunc(all, func(a, b naming) int { return cmp.Compare(a.id, b.id) })
	for start, end := 0, 0; start < len(all); start = end {
		page := all[start].id / PageNames
		for end < len(all) && all[end].id/PageNames == page {
			end++
		}
		old := s.pages[page].Load()
		next := old.with(all[start:end])
		s.pages[page].Store(next)
		s.textBytes += next.size() - old.size()
	}
}

// services gives names their ids: always the lowest that is free, in log order. The empty
// name stands for id 0 too. Table.mu guards the two first fields, and the rest are the writer's.
type services struct {
	*epochNames
	// index is a hash table of ids. Those that were freed stay until it is built again, and
	// match nothing. It has indexed entries.
	index   []ref
	indexed int
	// textBytes is the length of all the names.
	textBytes int
	// archived has, for each id, an hour from which no archived acquire of it holds.
	archived []hour
	// free has the ids without a name that may get one, falling, and freed those that lost
	// theirs as this epoch began, rising.
	free, freed []hop.ServiceID
}

func newServices(epoch hop.Epoch, since hop.Time) services {
	s := services{epochNames: &epochNames{epoch: epoch, since: since}, archived: make([]hour, 1), index: make([]ref, 1)}
	s.change([]naming{{name: api.Unattributed}})
	s.used.Store(1)
	return s
}

func hashName(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// lookup returns a name's id, or noService.
func (s *services) lookup(name string) hop.ServiceID {
	if name == "" || name == api.Unattributed {
		return hop.Unattributed
	}
	id := *probe(s.index, hashName(name), func(i ref) bool { return s.Name(hop.ServiceID(i)) == name })
	return cmp.Or(hop.ServiceID(id), noService)
}

// count returns how many ids are not free to be given a name, id 0 among them.
func (s *services) count() int { return len(s.archived) - len(s.free) }

// reserve makes room in the index for that many more names. It changes nothing that a copy
// of s can see.
func (s *services) reserve(more int) {
	if (s.indexed+more)*4/3 < len(s.index) {
		return
	}
	s.index, s.indexed = make([]ref, 1<<bits.Len(uint(s.count()+more)*3/2)), 0
	for id := 1; id < len(s.archived); id++ {
		s.insert(hop.ServiceID(id))
	}
}

func (s *services) insert(id hop.ServiceID) {
	if name := s.Name(id); name != "" {
		*emptySlot(s.index, hashName(name)) = ref(id)
		s.indexed++
	}
}

// nextID takes the lowest id that is free.
func (s *services) nextID() (id hop.ServiceID) {
	if n := len(s.free); n > 0 {
		id, s.free = s.free[n-1], s.free[:n-1]
		return id
	}
	s.archived = append(s.archived, 0)
	return hop.ServiceID(len(s.archived) - 1)
}

// namings has what a batch changes in the names, in the order of its events. An id is
// noService until it has been given.
type namings struct {
	list  []naming
	place map[string]int
	fresh int
}

func (n *namings) add(s *services, name string, leased bool) {
	id := s.lookup(name)
	if id == hop.Unattributed || id != noService && (!leased || s.Leased(id)) {
		return
	}
	if i, ok := n.place[name]; ok {
		n.list[i].leased = n.list[i].leased || leased
		return
	}
	if n.place == nil {
		n.place = map[string]int{}
	}
	n.place[name], n.list, n.fresh = len(n.list), append(n.list, naming{id, name, leased}), n.fresh+int(bit(id == noService))
}

// name gives the new names their ids.
func (t *Table) name(n *namings) {
	next, fresh := t.services, make([]hop.ServiceID, 0, n.fresh)
	next.reserve(n.fresh)
	for i := range n.list {
		if n.list[i].id == noService {
			n.list[i].id = next.nextID()
			fresh = append(fresh, n.list[i].id)
		}
	}
	next.change(n.list)
	next.used.Store(int64(len(next.archived)))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.services = next
	for i, id := range fresh {
		t.pause(i)
		t.services.insert(id)
	}
}

// Names returns the names of the present epoch.
func (t *Table) Names() Names {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.services.Again()
}

// Name returns a service's name in the present epoch, or "".
func (t *Table) Name(id hop.ServiceID) string { return t.Names().Name(id) }

// Leased reports whether any acquire has named the service.
func (t *Table) Leased(id hop.ServiceID) bool { return t.Names().Leased(id) }

// Service returns the id that a name has in the present epoch.
func (t *Table) Service(name string) (hop.ServiceID, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if id := t.services.lookup(name); id != noService && name != "" {
		return id, true
	}
	return 0, false
}
