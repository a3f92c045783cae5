package baseline

import (
	"math"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	// maxTenants and keptIntervals bound the counts at 380 MB; Kestrel's take 140 MB. Further
	// tenants go uncounted, and their edges unlabelled. The intervals come to 137 s, which is
	// longer than a window stays open.
	maxTenants    = 1_000_000
	keptIntervals = 64
	minSlots      = 64
)

// A tenantID is a tenant's place in the lists of a ledger.
type tenantID uint32

// These two stand for ends that have no counts.
const (
	// untracked has never been leased, or did not fit.
	untracked tenantID = iota
	// inRange is leased as part of a range.
	inRange
	firstTenant
)

// A tenant is an address under its supposed owner. When the late lease comes, the address's
// flows go to another tenant, which starts afresh. Only those with strays have these fields set.
type tenant struct {
	address address.Address
	owner   hop.Party
	// lastHops has hashes of the hops that last added to its variety.
	lastHops [4]uint16
	lease    standing
	// due says that it has had strays since it was last reviewed.
	due bool
}

// varies notes a stray's hop, and reports whether it differs from the last few. So a new
// caller's own flows count once, however many they are.
func (t *tenant) varies(k hop.Key) bool {
	h := uint16(mix(uint64(k))) | 1
	if slices.Contains(t.lastHops[:], h) {
		return false
	}
	copy(t.lastHops[1:], t.lastHops[:])
	t.lastHops[0] = h
	return true
}

// counts are a tenant's flows in one interval. Strays leaves out those that their other end
// explains, and variety is those of them that varied.
type counts struct{ usual, strays, variety uint16 }

func raise(count *uint16, n int) { *count = uint16(min(int(*count)+n, math.MaxUint16)) }

// sums are counts over several intervals.
type sums struct{ usual, strays, variety int }

func (s *sums) add(c counts) {
	s.usual, s.strays, s.variety = s.usual+int(c.usual), s.strays+int(c.strays), s.variety+int(c.variety)
}

// A ledger has every tenant's counts in the intervals from first on.
type ledger struct {
	slots   slotTable
	tenants []tenant
	// suspectFrom has, unless zero, when each tenant's address seems to have changed hands.
	suspectFrom []interval
	// suspects has those tenants again, in a table that stays in the cache. So many are listed,
	// some of which have been cleared.
	suspects slotTable
	listed   int
	free     []tenantID
	// sizes counts each service's tenants.
	sizes hop.PerService[int32]

	first interval
	// byInterval is a ring of lists by tenant. A list may be short.
	byInterval [keptIntervals][]counts
}

func newLedger() ledger {
	return ledger{slots: make(slotTable, minSlots), suspects: make(slotTable, minSlots), tenants: make([]tenant, firstTenant), suspectFrom: make([]interval, firstTenant)}
}

func (l *ledger) suspectIn(id tenantID, i interval) bool { return l.suspectFrom[id]-1 < i }

// A slot is a place in a slotTable. An empty one has no id.
type slot struct {
	key tenantKey
	id  tenantID
	// at is the last interval in which the tenant had a flow, or among the suspects its suspectFrom.
	at interval
}

// A slotTable finds tenants by open addressing. A Go map would do, but its cache misses can't be
// made to overlap. Its length is a power of two.
type slotTable []slot

func (t slotTable) home(key tenantKey) uint32 { return uint32(key>>ownerBits) & uint32(len(t)-1) }

// find returns a key's slot, or the empty one that it would get.
func (t slotTable) find(key tenantKey) *slot {
	for at := t.home(key); ; at = (at + 1) & uint32(len(t)-1) {
		if s := &t[at]; s.key == key || s.id == untracked {
			return s
		}
	}
}

// suspect says from when a tenant that has had strays seems to have changed hands, or 0 that it does not.
func (l *ledger) suspect(id tenantID, from interval) {
	if l.suspectFrom[id] == from {
		return
	}
	l.suspectFrom[id] = from
	if l.listSuspect(id); 3*l.listed > len(l.suspects) {
		l.listSuspects()
	}
}

func (l *ledger) listSuspect(id tenantID) {
	key := keyOf(&l.tenants[id].address, l.tenants[id].owner)
	s := l.suspects.find(key)
	if s.id == untracked {
		l.listed++
	}
	*s = slot{key, id, l.suspectFrom[id]}
}

func (l *ledger) listSuspects() {
	var ids []tenantID
	for id, from := range l.suspectFrom {
		if from != 0 {
			ids = append(ids, tenantID(id))
		}
	}
	l.suspects, l.listed = make(slotTable, 4<<bits.Len(uint(len(ids)+minSlots))), 0
	for _, id := range ids {
		l.listSuspect(id)
	}
}

// rebuild moves the tenants that have had flows from the first interval on to a table of some size.
func (l *ledger) rebuild(size int) {
	old := l.slots
	l.slots = platform.MakeTable[slot](size)
	for _, s := range old {
		switch {
		case s.id == untracked:
		case s.at >= l.first:
			*l.slots.find(s.key) = s
		default:
			*l.sizes.At(s.key.service())--
			l.tenants[s.id], l.suspectFrom[s.id], l.free = tenant{}, 0, append(l.free, s.id)
		}
	}
}

// enter returns the id of a tenant that has a flow in an interval.
func (l *ledger) enter(key tenantKey, i interval) tenantID {
	s := l.slots.find(key)
	if s.id == untracked {
		switch n := len(l.free); {
		case n > 0:
			s.id, l.free = l.free[n-1], l.free[:n-1]
		case len(l.tenants) >= maxTenants:
			return untracked
		case 2*len(l.tenants) >= len(l.slots):
			l.rebuild(2 * len(l.slots))
			return l.enter(key, i)
		default:
			s.id, l.tenants, l.suspectFrom = tenantID(len(l.tenants)), append(l.tenants, tenant{}), append(l.suspectFrom, 0)
		}
		s.key = key
		*l.sizes.At(key.service())++
	}
	s.at = max(s.at, i)
	return s.id
}

// countsIn returns every tenant's counts in an interval that is kept.
func (l *ledger) countsIn(i interval) []counts {
	list := &l.byInterval[i%keptIntervals]
	if more := len(l.tenants) - len(*list); more > 0 {
		*list = append(*list, make([]counts, more)...)
	}
	return *list
}

func (l *ledger) get(id tenantID, i interval) counts {
	if list := l.byInterval[i%keptIntervals]; i >= l.first && int(id) < len(list) {
		return list[id]
	}
	return counts{}
}

// forget drops the intervals before first, and the tenants that had flows in no others.
func (l *ledger) forget(first interval) {
	for i := l.first; i < min(first, l.first+keptIntervals); i++ {
		clear(l.byInterval[i%keptIntervals])
	}
	l.first = first
	l.rebuild(len(l.slots))
	l.listSuspects()
}
