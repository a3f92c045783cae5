// Package recompute works out hops, edges and relays from all flows and lease
// events at once. It is the check on the cluster, so it is written to be obvious
// rather than fast, and shares no join or collapse code with it.
package recompute

import (
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// WindowLength is the event time that one window covers.
const WindowLength = 10 * time.Second

// A party is one end of a hop: a service, in the role that its lease gave it.
type party struct {
	service string
	role    api.Role
}

var nobody = party{api.Unattributed, api.RoleService}

func (p party) middlebox() bool { return p.role != api.RoleService }

// A wireHop is a hop with its ends' roles, which decide how it collapses.
type wireHop struct {
	caller, callee party
	port           uint16
}

// An event counts for flows from effective on, which may be the zero time.
type event struct {
	api.Event
	effective time.Time
}

type listener struct {
	service string
	port    uint16
}

// A Map collects flows and events, in any order. It is not safe for concurrent use.
type Map struct {
	leases map[netip.Addr][]event
	routes map[listener][]event
	roles  map[party]time.Time // When each service first had each middlebox role.

	leasesComplete bool
	waiting        []api.Flow
	hops           map[int64]map[wireHop]int64 // By the window's start, in Unix seconds.
}

// New returns an empty map.
func New() *Map {
	return &Map{
		leases: map[netip.Addr][]event{},
		routes: map[listener][]event{},
		roles:  map[party]time.Time{},
		hops:   map[int64]map[wireHop]int64{},
	}
}

// AddEvent adds a valid lease event. If the cluster answered that it came too
// late, effectiveFrom is the time that it gave; otherwise it is zero.
func (m *Map) AddEvent(e api.Event, effectiveFrom time.Time) {
	if m.leasesComplete {
		panic("BUG: an event was added after LeasesComplete")
	}
	e.Address = e.Address.Unmap()
	if e.Role == "" {
		e.Role = api.RoleService
	}
	if e.Kind == api.Route {
		at := listener{e.Service, e.Port}
		m.routes[at] = append(m.routes[at], event{e, effectiveFrom})
		return
	}
	m.leases[e.Address] = append(m.leases[e.Address], event{e, effectiveFrom})
	if p := (party{e.Service, e.Role}); e.Kind == api.Acquire && p.middlebox() {
		from := slices.MaxFunc([]time.Time{e.Time, effectiveFrom}, time.Time.Compare)
		if first, seen := m.roles[p]; !seen || from.Before(first) {
			m.roles[p] = from
		}
	}
}

// AddFlow adds a valid flow. It is held in memory until the leases are complete.
func (m *Map) AddFlow(f api.Flow) {
	if !m.leasesComplete {
		m.waiting = append(m.waiting, f)
		return
	}
	h := wireHop{caller: m.owner(f.Src.Addr(), f.Time), callee: m.owner(f.Dst.Addr(), f.Time)}
	if h.callee.middlebox() {
		h.port = f.Dst.Port()
	}
	start := f.Time.Unix() - f.Time.Unix()%int64(WindowLength/time.Second)
	if m.hops[start] == nil {
		m.hops[start] = map[wireHop]int64{}
	}
	m.hops[start][h]++
}

// LeasesComplete says that no more events will be added. From then on flows are
// counted as they come, and take no memory.
func (m *Map) LeasesComplete() {
	m.leasesComplete = true
	for _, f := range m.waiting {
		m.AddFlow(f)
	}
	m.waiting = nil
}

// Result completes the leases, and returns every window that has flows.
func (m *Map) Result() Result {
	m.LeasesComplete()
	var result Result
	for start, hops := range m.hops {
		result = append(result, m.collapse(time.Unix(start, 0).UTC(), hops))
	}
	slices.SortFunc(result, func(a, b Window) int { return a.Start.Compare(b.Start) })
	return result
}

func (m *Map) owner(address netip.Addr, at time.Time) party {
	if lease, ok := m.lease(address, at); ok {
		return party{lease.Service, lease.Role}
	}
	return nobody
}

// lease returns the one acquire that holds address at t, if there is just one.
func (m *Map) lease(address netip.Addr, t time.Time) (*event, bool) {
	events := m.leases[address.Unmap()]
	var holder *event
	for _, claim := range newest(events, api.Acquire, t) {
		switch {
		case released(events, claim, t):
		case holder == nil:
			holder = claim
		case claim.Workload != holder.Workload || claim.Service != holder.Service || claim.Role != holder.Role:
			return nil, false
		}
	}
	return holder, holder != nil
}

// counts reports whether the event has happened, and is acknowledged, for flows at t.
func (e *event) counts(t time.Time) bool { return !e.Time.After(t) && !e.effective.After(t) }

// newest returns the events of a kind that have the greatest time up to t.
func newest(events []event, kind api.EventKind, t time.Time) []*event {
	var found []*event
	for i := range events {
		switch e := &events[i]; {
		case e.Kind != kind || !e.counts(t):
		case len(found) == 0 || e.Time.Equal(found[0].Time):
			found = append(found, e)
		case e.Time.After(found[0].Time):
			found = append(found[:0], e)
		}
	}
	return found
}

// released reports whether the claim's workload let go between the claim and t.
func released(events []event, claim *event, t time.Time) bool {
	for i := range events {
		if e := &events[i]; e.Kind == api.Release && e.Workload == claim.Workload && e.counts(t) && !e.Time.Before(claim.Time) {
			return true
		}
	}
	return false
}
