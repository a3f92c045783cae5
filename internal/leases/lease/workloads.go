package lease

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"weak"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// maxCensusBytes bounds the archive that is searched for one service's IPs, since it has no index by service.
const maxCensusBytes = 8 << 20

// A Workload is a time [From, Until) in which a service held an IP, with the labels of its lease.
type Workload struct {
	IP                  address.IP
	From, Until         hop.Time
	Node, Zone, Version string
}

// A census indexes the events in memory by service, for readers. It is derived, and is made anew after each cut.
type census struct {
	mu sync.Mutex
	censusIndex
}

type censusIndex struct {
	// It is of the table after so many cuts and restores. indexed counts the events that it has had of each store. Of a new one it has had those before seen.
	cuts, restores uint64
	indexed        map[weak.Pointer[store]]int
	seen, buried   Position
	events         int
	// Each service has a chain of its events' addresses, newest first.
	heads        hop.PerService[ref]
	links        []censusLink
	nodes, zones variety
	// resolved keeps answers until the service's addresses have another event.
	resolved map[hop.ServiceID]resolvedService
	// reused does so for each IP that has had several tenants. An event on any of their IPs would otherwise have it searched again for each.
	reused map[address.Address]resolvedIP
	// archived has the IPs of the segments after archivedFrom, unless it is nil.
	archived     map[hop.ServiceID][]address.Address
	archivedFrom hop.Time
}

type censusLink struct {
	addr   address.Address
	before ref
}

// A resolvedIP has an IP's tenants from a time on, as of its last event and the last tombstone.
type resolvedIP struct {
	tenants []tenancy
	from    hop.Time
	newest  uint64
	buried  Position
}

type tenancy struct {
	service string
	Workload
}

type resolvedService struct {
	workloads []Workload
	from      hop.Time
	// newest is a digest of the last events on its IPs, as of so many events in all. buried is the position of the last tombstone.
	newest uint64
	events int
	buried Position
}

// updateCensus indexes the new events. The caller holds the census's lock.
func (t *Table) updateCensus() {
	c := &t.census.censusIndex
	t.mu.RLock()
	if c.cuts != t.cuts || c.restores != t.restores || c.resolved == nil {
		*c = censusIndex{
			cuts: t.cuts, restores: t.restores, indexed: map[weak.Pointer[store]]int{},
			resolved: map[hop.ServiceID]resolvedService{}, reused: map[address.Address]resolvedIP{},
		}
	}
	var changed frozen
	var firsts []int
	seen := c.seen
	for _, s := range t.store.list {
		if s.changedAt() < seen {
			continue
		}
		first, known := c.indexed[weak.Make(s)]
		if !known {
			first = sort.Search(len(s.events), func(i int) bool { return s.events[i].at >= seen })
		}
		if c.indexed[weak.Make(s)], c.seen = len(s.events), max(c.seen, s.changedAt()); first < len(s.events) {
			changed, firsts = append(changed, *s), append(firsts, first)
		}
		if n := len(s.tombstones); n > 0 {
			c.buried = max(c.buried, s.tombstones[n-1].At)
		}
	}
	t.mu.RUnlock()
	for k := range changed {
		for i := firsts[k]; i < len(changed[k].events); i++ {
			c.add(&changed[k], ref(i+1))
		}
	}
}

func (c *censusIndex) add(s *store, i ref) {
	e := s.event(i)
	if c.events++; e.addr.IsRange() {
		clear(c.resolved) // It may overrule the leases in it.
		clear(c.reused)
	}
	if e.addr.IsRange() || e.party.Service() == hop.Unattributed {
		return
	}
	head := c.heads.At(e.party.Service())
	c.links = append(c.links, censusLink{e.addr, *head})
	*head = ref(len(c.links))
	l := unpackLabels(new(s.record(i)).labels())
	c.nodes.add(l.node)
	c.zones.add(l.zone)
}

// A variety has the first of some labels, and whether any other differs.
type variety struct {
	first string
	many  bool
}

func (v *variety) add(label string) {
	v.first = cmp.Or(v.first, label)
	v.many = v.many || label != "" && label != v.first
}

// Spread reports whether the leases in memory name more than one node, and more than one zone.
func (t *Table) Spread() (nodes, zones bool) {
	t.census.mu.Lock()
	defer t.census.mu.Unlock()
	t.updateCensus()
	return t.census.nodes.many, t.census.zones.many
}

// Workloads returns at least those of a service that last beyond a time, but for its ranges, and its virtual IPs that are on no machine. Don't change them.
// It returns none if the time is before Horizon, and the archive since then is large or can't be read.
func (t *Table) Workloads(service hop.ServiceID, from hop.Time) []Workload {
	t.census.mu.Lock()
	defer t.census.mu.Unlock()
	t.updateCensus()
	c, horizon := &t.census.censusIndex, t.Horizon()
	now := resolvedService{from: min(from, horizon), events: c.events, buried: c.buried}
	had, has := c.resolved[service]
	if has = has && had.from <= now.from && had.buried == now.buried; has && had.events == now.events {
		return had.workloads
	}
	var ips []address.Address
	for i := c.heads.Get(service); i != 0; i = c.links[i-1].before {
		ips = append(ips, c.links[i-1].addr)
	}
	if from < horizon {
		if !t.listArchived(from) {
			return nil
		}
		ips = append(ips, c.archived[service]...)
	}
	t.mu.RLock()
	for _, a := range ips {
		now.newest += t.digestOfLast(a)
	}
	t.mu.RUnlock()
	if now.workloads = had.workloads; !has || had.newest != now.newest {
		slices.SortFunc(ips, address.Address.Compare)
		var err error
		if now.workloads, err = t.resolveWorkloads(t.Name(service), slices.Compact(ips), now.from); err != nil {
			return nil
		}
	}
	c.resolved[service] = now
	return now.workloads
}

// digestOfLast changes with each event on an address. The caller holds t.mu.
func (t *Table) digestOfLast(a address.Address) uint64 {
	if s := t.store.of(a); s.last(a) != 0 {
		return mix(uint64(s.event(s.last(a)).at), uint64(s.last(a)))
	}
	return 0
}

func (t *Table) resolveWorkloads(service string, ips []address.Address, from hop.Time) (workloads []Workload, _ error) {
	for _, a := range ips {
		tenants, err := t.tenantsOf(a, from)
		if err != nil {
			return nil, err
		}
		for i := range tenants {
			if w := &tenants[i]; w.service == service && w.Until > from {
				workloads = append(workloads, w.Workload)
			}
		}
	}
	return workloads, nil
}

// tenantsOf returns those of an IP that last beyond a time.
func (t *Table) tenantsOf(a address.Address, from hop.Time) ([]tenancy, error) {
	c := &t.census.censusIndex
	t.mu.RLock()
	now := resolvedIP{from: from, newest: t.digestOfLast(a), buried: c.buried}
	t.mu.RUnlock()
	if had, has := c.reused[a]; has && had.from == from && had.newest == now.newest && had.buried == now.buried {
		return had.tenants, nil
	}
	holders, err := t.holdersSince(a, from)
	for _, h := range holders {
		if h.Service != api.Unattributed && h.Until > from && (h.Role != hop.VirtualIP || h.Node != "") && !h.Prefix.IsValid() {
			now.tenants = append(now.tenants, tenancy{h.Service, Workload{a.IP, h.From, h.Until, h.Node, h.Zone, h.Version}})
		}
	}
	if len(now.tenants) > 1 {
		c.reused[a] = now
	}
	return now.tenants, err
}

// listArchived fills in the census's archived IPs from a time on, and reports whether it could.
func (t *Table) listArchived(from hop.Time) bool {
	c := &t.census.censusIndex
	if c.archivedFrom != 0 && (c.archived != nil && c.archivedFrom <= from || c.archived == nil && c.archivedFrom >= from) {
		return c.archived != nil
	}
	t.mu.RLock()
	segments := t.segments
	t.mu.RUnlock()
	found, size := map[hop.ServiceID][]address.Address{}, 0
	c.archived, c.archivedFrom = nil, from
	for _, s := range slices.Backward(segments) {
		if s.Horizon <= from {
			break
		}
		for r, err := range t.records(s, nil) {
			if err != nil { // The file may have been merged meanwhile.
				c.archivedFrom = 0
				return false
			}
			if size += minRecordBytes + r.textBytes(); size > maxCensusBytes {
				c.archivedFrom = s.Horizon - 1
				return false
			}
			if !r.addr.IsRange() && r.party.Service() != hop.Unattributed {
				found[r.party.Service()] = append(found[r.party.Service()], r.addr)
			}
		}
	}
	c.archived = found
	return true
}
