// Package recompute works out hops, edges and relays from all flows and lease
// events at once. It is the check on the cluster, so it is written to be obvious
// rather than fast, and shares no ownership, join or collapse code with it.
package recompute

import (
	"maps"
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

func (p party) middlebox() bool { return p.role == api.RoleProxy || p.role == api.RoleGateway }

// A wireHop is a hop with its ends' roles, which decide how it collapses. Failed
// flows are counted apart from the others.
type wireHop struct {
	caller, callee party
	port           uint16
	failed         bool
	kind           recordKind
	via            Path // Of a request.
	portKind       PortKind
	ip             netip.Addr // Set if it counts failed flows by their callee's.
	lookup         bool       // It is a proxy's flow to port 53.
	unserved       bool       // It is an error that names an upstream, and has no backend.
}

// A tally holds the flows of each hop, by its window's start in Unix seconds.
type tally map[int64]map[wireHop]int64

func (t tally) add(start int64, h wireHop, flows int64) {
	if t[start] == nil {
		t[start] = map[wireHop]int64{}
	}
	t[start][h] += flows
}

func (t tally) merge(other tally) {
	for start, hops := range other {
		for h, flows := range hops {
			t.add(start, h, flows)
		}
	}
}

// A route counts for flows from its time on, or later if it came too late.
type route struct {
	api.Event
	from   time.Time
	source string
	// retired is zero unless it is until released, and its source has been retired.
	retired time.Time
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

type listener struct {
	service string
	port    uint16
}

type scopedFlow struct {
	api.Flow
	scope api.Scope
}

// A Map collects flows and events, in any order but for Retire and all that concerns claims. It is not safe for concurrent use.
type Map struct {
	// MatchingFrom and ProxiesFrom are those of api.Status, for a cluster that has windows of release 0.5.1 or earlier.
	MatchingFrom, ProxiesFrom time.Time
	// UpgradedAt is that of api.Status, for a cluster that has run release 0.6.0 or earlier.
	UpgradedAt time.Time
	// CountPorts, if it is set before the first flow, keeps what ByPort needs.
	CountPorts bool

	leases        map[place]*history
	prefixLengths []int // Those that any lease has, longest first.
	// lonePools, unless nil, has the reservations of single addresses. They count only where the address has no lease of its own.
	lonePools   *Map
	routes      map[listener][]route
	routeClaims map[listener]revisions
	roles       map[party]time.Time // When each service first had each middlebox role.
	leasedRoles map[party]time.Time // Those that an address gave, and no other region's route.
	unready     map[string]bool     // The services that were said to have no ready workload at some time.
	claimants   map[string]bool     // The sources that have opened an epoch.

	leasesComplete  bool
	waiting         []scopedFlow
	waitingRequests []scopedRequest
	hops            tally
}

// New returns an empty map.
func New() *Map {
	return &Map{
		leases:      map[place]*history{},
		routes:      map[listener][]route{},
		routeClaims: map[listener]revisions{},
		roles:       map[party]time.Time{},
		claimants:   map[string]bool{},
		hops:        tally{},
		unready:     map[string]bool{},
	}
}

// AddEvent is [Map.AddEventFrom] for a fleet with one source and one network.
func (m *Map) AddEvent(e api.Event, effectiveFrom time.Time) {
	m.AddEventFrom("", api.Scope{}, e, effectiveFrom)
}

// AddEventFrom adds a valid lease event, with the source and scope of its request.
// If the cluster answered that it came too late, effectiveFrom is the time that it
// gave; otherwise it is zero. Add every source's copy of an event.
func (m *Map) AddEventFrom(source string, scope api.Scope, e api.Event, effectiveFrom time.Time) {
	m.mustTakeEvents()
	if e.Role == "" {
		e.Role = api.RoleService
	}
	from := later(e.Time, effectiveFrom)
	switch e.Kind {
	case api.Unready:
		m.unready[e.Service] = true
	case api.Route:
		at := listener{e.Service, e.Port}
		m.routes[at] = append(m.routes[at], route{Event: e, from: from, source: source})
	case api.Acquire, api.Release:
		h := m.historyOf(placeOf(scope, e.Range()))
		if e.Kind == api.Acquire {
			h.labellings = append(h.labellings, labelling{Claim{e.Workload, e.Service, e.Role}, Labels{e.Node, e.Zone, e.Version}, e.Time.UnixNano()})
		}
		h.events = append(h.events, leaseEvent{
			Claim: Claim{e.Workload, e.Service, e.Role}, source: source, release: e.Kind == api.Release, untilReleased: e.UntilReleased,
			time: e.Time.UnixNano(), from: from.UnixNano(), retired: never, end: nanosOr(e.End, never), sighted: e.Sighted,
		})
	}
	if e.Kind == api.Acquire {
		m.noteRole(party{e.Service, e.Role}, from)
	}
}

func (m *Map) historyOf(at place) *history {
	if m.leases[at] == nil {
		m.leases[at] = new(history)
	}
	return m.leases[at]
}

func (m *Map) noteRole(p party, from time.Time) {
	if first, seen := m.roles[p]; p.middlebox() && (!seen || from.Before(first)) {
		m.roles[p] = from
	}
}

// Retire says that a lease source was retired at that progress. That ends its claims, and releases the
// until_released leases and routes that it has sent so far, unless another source sent them as
// such too. So it must come after those events, and before any that the source sent
// later. effectiveFrom is as for an event.
func (m *Map) Retire(source string, progress, effectiveFrom time.Time) {
	m.revise(source, effectiveFrom, false, func(r revision) revisions { return revisions{r.until(nanosOr(progress, 0))} })
	for _, events := range m.routes {
		for i := range events {
			if e := &events[i]; e.source == source && e.UntilReleased && e.retired.IsZero() {
				e.retired = later(later(progress, effectiveFrom), e.from)
			}
		}
	}
	for _, h := range m.leases {
		for i := range h.events {
			if e := &h.events[i]; e.source == source && e.retired == never && e.end > nanosOr(later(progress, effectiveFrom), 0) {
				e.retired = later(later(progress, effectiveFrom), time.Unix(0, e.time)).UnixNano()
			}
		}
	}
}

func (m *Map) mustTakeEvents() {
	if m.leasesComplete {
		panic("BUG: an event was added after LeasesComplete")
	}
}

// AddFlow is [Map.AddFlowIn] for a fleet with one network.
func (m *Map) AddFlow(f api.Flow) { m.AddFlowIn(api.Scope{}, f) }

// AddFlowIn adds a valid flow, with the scope of its request. It is held in memory
// until the leases are complete.
func (m *Map) AddFlowIn(scope api.Scope, f api.Flow) {
	if m.leasesComplete {
		m.count(m.hops, scope, f)
	} else {
		m.waiting = append(m.waiting, scopedFlow{f, scope})
	}
}

// count needs complete leases. Calls with different tallies may run at once.
func (m *Map) count(hops tally, scope api.Scope, f api.Flow) {
	shown := hopsOf(f, m.owner(scope, f.Src.Addr(), f.Time), m.owner(scope, f.Dst.Addr(), f.Time))
	if m.CountPorts && shown[0].kind == counted {
		shown = append(shown, m.portHops(scope, f, shown[0])...)
	}
	for _, h := range shown {
		hops.add(f.Time.Truncate(WindowLength).Unix(), h, 1)
	}
}

// LeasesComplete says that no more events will be added. From then on flows are
// counted as they come, and take no memory.
func (m *Map) LeasesComplete() {
	if m.leasesComplete {
		return
	}
	if m.leasesComplete = true; m.lonePools != nil {
		m.lonePools.LeasesComplete()
	}
	for at, h := range m.leases {
		h.complete()
		m.noteClaimedRoles(h.revisions)
		if !slices.Contains(m.prefixLengths, at.prefix.Bits()) {
			m.prefixLengths = append(m.prefixLengths, at.prefix.Bits())
		}
	}
	m.leasedRoles = maps.Clone(m.roles)
	for _, all := range m.routeClaims {
		m.noteClaimedRoles(all)
	}
	slices.SortFunc(m.prefixLengths, func(a, b int) int { return b - a })
	for _, f := range m.waiting {
		m.AddFlowIn(f.scope, f.Flow)
	}
	for _, r := range m.waitingRequests {
		m.AddRequestIn(r.scope, r.Request)
	}
	m.waiting, m.waitingRequests = nil, nil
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
