package lease

import (
	"iter"
	"net/netip"
	"slices"
	"sort"
	"sync"

	"github.com/leasemap/leasemap/api"
	place "github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A Table holds the lease and route events. Any goroutine may read it. Apply,
// Archive, Expire, Snapshot, Restore and the archive's upkeep belong to one writer,
// which reads without the lock and prepares large changes before it takes it.
type Table struct {
	fs  platform.FS
	dir string
	// maxServices is hop.MaxServices, except in tests.
	maxServices int

	mu sync.RWMutex
	contents
}

// contents is what Restore replaces.
type contents struct {
	store    store
	services services
	routes   *routeTable
	// horizon is the time from which the store alone gives right answers.
	horizon hop.Time
	// expired is the time before which new events are refused, and forgotten the
	// earlier one before which the archive is gone.
	expired, forgotten hop.Time
	// cuts counts the times that events moved to the archive.
	cuts uint64
	// segments is the archive, oldest first. The slice is replaced, never changed.
	segments []*segment
}

// NewTable returns an empty table whose archive lives in dir. The disk is not
// touched until Archive has been called.
func NewTable(fs platform.FS, dir string) *Table {
	return &Table{fs: fs, dir: dir, maxServices: hop.MaxServices, contents: contents{
		store: newStore(), services: newServices(), routes: newRouteTable(),
	}}
}

// Spans appends who holds exactly this IP or range in [from, to), given the events
// at positions up to v. The first span starts at from, and neighbours differ. It
// reads the disk only if from is before Horizon.
func (t *Table) Spans(dst []Span, a place.Address, v Position, from, to hop.Time) ([]Span, error) {
	if a.IsRange() || a.Network != place.Shared {
		return append(dst, Span{From: from, Vacant: true}), nil
	}
	records, forgotten, err := t.appendRecords(make([]record, 0, usualEvents), a.IP.Netip().As16(), v, from)
	if err != nil {
		return dst, err
	}
	claims := appendClaims(make([]claim, 0, usualEvents), records)
	first := len(dst)
	dst = append(dst, Span{From: from, Vacant: true})
	for _, turn := range appendTurns(make([]turn, 0, 2*usualEvents), claims) {
		span := Span{From: max(turn.at, from, forgotten), Vacant: turn.count == 0}
		if span.From >= to {
			break
		}
		if turn.count == 1 {
			span.Party = records[turn.id].party
		}
		if dst[len(dst)-1].From == span.From {
			dst = dst[:len(dst)-1]
		}
		if len(dst) == first || dst[len(dst)-1].Party != span.Party || dst[len(dst)-1].Vacant != span.Vacant {
			dst = append(dst, span)
		}
	}
	return dst, nil
}

// appendRecords appends all that decides the address's owner from from on. It also
// returns the time before which nothing is known.
func (t *Table) appendRecords(dst []record, a address, v Position, from hop.Time) ([]record, hop.Time, error) {
	for {
		t.mu.RLock()
		records := t.store.appendRecords(dst, t.store.last(a), v)
		horizon, forgotten, segments := t.horizon, t.forgotten, t.segments
		t.mu.RUnlock()
		if from >= horizon {
			return records, forgotten, nil
		}
		archived, err := t.readArchive(segments, a, from)
		if err == nil || t.isCurrent(segments) {
			return append(records, archived...), forgotten, err
		}
	}
}

// isCurrent reports whether the archive still consists of segments. If not, a
// failed read may only have lost a race with a merge.
func (t *Table) isCurrent(segments []*segment) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Equal(segments, t.segments)
}

// Changes appends the addresses with a new event in (u, v], in position order. One
// address may come several times. It is complete if u is at least the oldest
// position that the flow logs have reported.
func (t *Table) Changes(dst []Change, u, v Position) []Change {
	s := t.currentStore()
	first := sort.Search(len(s.events), func(i int) bool { return s.events[i].at > u })
	for i := first; i < len(s.events) && s.events[i].at <= v; i++ {
		e := &s.events[i]
		dst = append(dst, Change{e.addr.netip(), e.addr.place(), e.at, e.from})
	}
	return dst
}

// currentStore returns a store whose events, but not hash tables, may be read
// without the lock.
func (t *Table) currentStore() store {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.store
}

// Horizon is the time from which answers need no disk.
func (t *Table) Horizon() hop.Time {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.horizon
}

// Size returns how many addresses and events are in memory, and how many files the
// archive has.
func (t *Table) Size() (addresses, events, files int) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.store.addresses, len(t.store.events), len(t.segments)
}

// services gives names their ids, densely and in log order.
type services struct {
	names []string
	ids   map[string]hop.ServiceID
	roles []roleTimes
}

// roleTimes gives, for each role, when a service's first acquire with that role
// counts from, or hop.Forever.
type roleTimes [hop.Gateway + 1]hop.Time

var neverLeased = roleTimes{hop.Forever, hop.Forever, hop.Forever}

func newServices() services {
	s := services{ids: map[string]hop.ServiceID{}}
	s.intern(api.Unattributed)
	return s
}

func (s *services) intern(name string) {
	if _, ok := s.ids[name]; !ok {
		s.ids[name] = hop.ServiceID(len(s.names))
		s.names, s.roles = append(s.names, name), append(s.roles, neverLeased)
	}
}

// Names returns every service's name, indexed by its id. The caller must not change it.
func (t *Table) Names() []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Clip(t.services.names)
}

// Name returns a service's name, or "" if this replica has yet to learn it.
func (t *Table) Name(id hop.ServiceID) string {
	if names := t.Names(); int(id) < len(names) {
		return names[id]
	}
	return ""
}

// Service returns the id of a name that a lease or a route has used.
func (t *Table) Service(name string) (hop.ServiceID, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	id, ok := t.services.ids[name]
	return id, ok
}

// Leased reports whether any acquire has named the service.
func (t *Table) Leased(id hop.ServiceID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return int(id) < len(t.services.roles) && t.services.roles[id] != neverLeased
}

func (a address) place() place.Address { return place.From(place.Shared, a.netip()) }

// Owners is Spans for the owner of an IP: its own, or else that of the longest prefix
// that has one. No span is Vacant.
func (t *Table) Owners(dst []Span, a place.Address, v Position, from, to hop.Time) ([]Span, error) {
	spans, err := t.Spans(nil, a, v, from, to)
	for _, s := range slices.CompactFunc(spans, func(a, b Span) bool { return a.Party == b.Party }) {
		dst = append(dst, Span{From: s.From, Party: s.Party})
	}
	return dst, err
}

// Timeline is Owners for an IP of the shared network, from from on.
func (t *Table) Timeline(dst []Span, a netip.Addr, v Position, from hop.Time) ([]Span, error) {
	return t.Owners(dst, place.From(place.Shared, a), v, from, hop.Forever)
}

// Addresses yields, once each, the IPs and ranges that have an event in memory at a
// position up to v. All others are vacant from Horizon on.
func (t *Table) Addresses(v Position) iter.Seq[place.Address] {
	events := t.currentStore().events
	return func(yield func(place.Address) bool) {
		for i := 0; i < len(events) && events[i].at <= v; i++ {
			if events[i].previous == 0 && !yield(events[i].addr.place()) {
				return
			}
		}
	}
}

// Network returns a network's id, which never changes. It is address.Shared for "",
// and address.Unleased until a lease uses the name.
func (t *Table) Network(name string) place.Network {
	if name == "" {
		return place.Shared
	}
	return place.Unleased
}
