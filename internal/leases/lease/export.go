package lease

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A table is exported as its verdicts and not as its events: who owns each address when, and where each port leads.
// Whoever reads them has nothing to judge, and so can't disagree.

// A Tenure is a time in which one owner has exactly this IP or range. An owner of api.Unattributed says that nobody does,
// and that no wider range decides.
type Tenure struct {
	_                             struct{} `cbor:",toarray"`
	From, Until                   hop.Time
	Service, Workload, Name, Node string
	Zone, Version                 string
	Role                          hop.Role
	// Reserved says that nobody does because it is leased to api.Unattributed.
	Reserved bool
}

// A RouteTenure is a time in which a service's port leads to a backend. A port may have several at once. An empty Backend is not known.
type RouteTenure struct {
	_                 struct{} `cbor:",toarray"`
	From, Until       hop.Time
	Backend           string
	Port, BackendPort uint16
}

func (t *routeTable) lastSeen(c Cursor) (fingerprint uint64) {
	if c.RouteEvents > 0 {
		r := t.records[c.RouteEvents-1]
		fingerprint = mix(r.fingerprint(), uint64(r.From))
	}
	if c.RouteClaims > 0 {
		r := t.claims[c.RouteClaims-1]
		fingerprint = mix(mix(fingerprint, r.fingerprint()), uint64(r.From))
	}
	return fingerprint
}

// Bytes is about what it takes in memory, and more than it takes in a reply between regions.
func (t *Tenure) Bytes() int {
	return 128 + len(t.Service) + len(t.Workload) + len(t.Name) + len(t.Node) + len(t.Zone) + len(t.Version)
}

// Tenures calls visit, until it returns false, with those of each of some sorted addresses from its own time on. They go by the
// records that count before until, and so are right up to then. It holds up to so many records at once, or those of one address.
func (t *Table) Tenures(addresses []address.Address, from func(address.Address) hop.Time, until hop.Time, records int, visit func(address.Address, []Tenure) bool) error {
	for most := (Bound{Addresses: lockedEvents, Records: records}); len(addresses) > 0; {
		n, read, forgotten, err := t.readGroup(addresses, from, until, most)
		if err != nil {
			return err
		}
		for _, a := range addresses[:n] {
			list, err := t.tenuresOf(a, interval{from: from(a), to: until, most: math.MaxInt}, read, forgotten)
			if err != nil || !visit(a, list) {
				return err
			}
		}
		if addresses, most.Addresses = addresses[n:], n; len(read) <= records/2 {
			most.Addresses = min(2*n, lockedEvents)
		}
	}
	return nil
}

func (t *Table) tenuresOf(a address.Address, during interval, records []record, forgotten hop.Time) (list []Tenure, err error) {
	found := findingsOf([]address.Address{a}, records, forgotten)
	if _, own := recordsOn(a, records); t.mayBeOverruled(own) {
		if found, records, err = t.searchOwn(a, newest, during); err != nil {
			return nil, err
		}
	}
	t.mu.RLock()
	known := t.dictionary
	t.mu.RUnlock()
	for i, f := range found {
		from, until := max(f.at, during.from), hop.Forever
		if i+1 < len(found) {
			until = found[i+1].at
		}
		if f.owner != nobody && from < until {
			h := known.describe(a, f, records)
			list = appendTenure(list, Tenure{
				From: from, Until: until, Service: h.Service, Workload: h.Workload, Role: h.Role, Reserved: h.Reason == Reserved,
				Name: h.Name, Node: h.Node, Zone: h.Zone, Version: h.Version,
			})
		}
	}
	return list, nil
}

// appendTenure joins next to the last if it goes on from it.
func appendTenure(list []Tenure, next Tenure) []Tenure {
	if n := len(list); n > 0 && list[n-1].Until == next.From {
		longer := next
		if longer.From = list[n-1].From; longer.withEnd(next.From) == list[n-1] {
			return append(list[:n-1], longer)
		}
	}
	return append(list, next)
}

func (t Tenure) withEnd(until hop.Time) Tenure {
	t.Until = until
	return t
}

// RoutesChangedFrom returns the first time that the routes after a cursor may have changed, or hop.Forever.
func (t *Table) RoutesChangedFrom(c Cursor) hop.Time {
	t.mu.RLock()
	defer t.mu.RUnlock()
	r, first := t.routes, hop.Forever
	if !r.reaches(c) {
		return first
	}
	for _, record := range r.records[c.RouteEvents:] {
		if !t.isCopy(record.Event.Route.Service) {
			first = min(first, record.From)
		}
	}
	for _, claim := range r.claims[c.RouteClaims:] {
		if !t.isCopy(claim.Route.Service) {
			first = min(first, claim.From)
		}
	}
	return first
}

// reaches reports whether a cursor has been moved, and its counts lie in the table.
func (t *routeTable) reaches(c Cursor) bool {
	return c.Read != 0 && c.RouteEvents <= len(t.records) && c.RouteClaims <= len(t.claims) && min(c.RouteEvents, c.RouteClaims) >= 0
}

// RoutesSince returns all the tenures, from a time on, of each service whose routes may have changed since a cursor.
// Whole means that those are all services with routes. It moves the cursor past them. With withRoles, each middlebox has its roleRoutes too.
func (t *Table) RoutesSince(seen *Cursor, from hop.Time, withRoles bool) (byService map[string][]RouteTenure, whole bool) {
	t.mu.RLock()
	r, names, services := t.routes, t.services.Again(), map[hop.ServiceID]bool{}
	var middleboxes map[hop.ServiceID][]RouteTenure
	var roles uint64
	if withRoles {
		middleboxes, roles = t.ownRoles(from)
	}
	c := *seen
	seen.RouteEvents, seen.RouteClaims = len(r.records), len(r.claims)
	seen.LastRoutes = r.lastSeen(*seen) ^ roles
	if whole = !r.reaches(c) || r.lastSeen(c)^roles != c.LastRoutes; whole {
		c = Cursor{}
		for s := range middleboxes {
			services[s] = true
		}
	}
	if len(r.unresolved) > 0 { // An entry is being applied, so the reader must come back for what it has added.
		seen.RouteEvents, seen.RouteClaims, seen.LastRoutes = c.RouteEvents, c.RouteClaims, c.LastRoutes
	}
	for _, record := range r.records[c.RouteEvents:] {
		services[record.Event.Route.Service] = true
	}
	for _, claim := range r.claims[c.RouteClaims:] {
		services[claim.Route.Service] = true
		if s := claim.Route.Service; claim.Route == fleetRoute(s) {
			for _, pattern := range t.routeOwners(s) {
				services[pattern] = true
			}
		}
	}
	t.mu.RUnlock()
	byService = make(map[string][]RouteTenure, len(services))
	for s := range services {
		byService[names.Name(s)] = append(routeTenures(t.standingHistory(s, from), names.Again(), from), middleboxes[s]...)
	}
	return byService, whole
}

// standingHistory is RouteHistory from a time on, with all the routes of each span. A reader has them all from one
// source, and so can't tell whose machine a pattern's route is for. Such a port is Unsure while fleets differ on it.
func (t *Table) standingHistory(s hop.ServiceID, from hop.Time) (found []RouteSpan) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	fleets := t.fleetsMatching(s, from)
	for _, number := range t.routes.byService[s] {
		h := t.routes.ports[newPort(s, number)]
		starts := h.fleetChanges(fleets)
		for i := max(0, h.spanAfter(from)-1); i < len(h.spans); i++ {
			starts = append(starts, h.spans[i].From)
		}
		for i := range starts {
			starts[i] = max(starts[i], from)
		}
		slices.Sort(starts)
		for _, start := range slices.Compact(starts) {
			if i := h.spanAfter(start) - 1; i >= 0 {
				span := h.spans[i]
				routes, _ := h.standingAt(i)
				span.From, span.all, span.Unsure = start, routes.sorted(), span.Unsure || h.dividesFleets(fleets, start)
				found = append(found, span)
			}
		}
	}
	return found
}

func routeTenures(spans []RouteSpan, names Names, from hop.Time) (list []RouteTenure) {
	last := map[Route]int{}
	for i, span := range spans {
		until, standing := hop.Forever, span.all
		if i+1 < len(spans) && spans[i+1].Port == span.Port {
			until = spans[i+1].From
		}
		if span.Unsure || span.Disputed && len(standing) < 2 { // One alone would be taken as sure.
			standing = append(standing, Route{Service: span.Service, Port: span.Port})
		}
		for _, r := range standing {
			if at, has := last[r]; has && list[at].Until == span.From {
				list[at].Until = until
				continue
			}
			tenure := RouteTenure{From: max(span.From, from), Until: until, Port: r.Port, BackendPort: r.BackendPort}
			if r.Backend != hop.Unattributed {
				tenure.Backend = names.Name(r.Backend)
			}
			last[r], list = len(list), append(list, tenure)
		}
	}
	return list
}

var apiRoles = [...]api.Role{hop.Plain: "", hop.Proxy: api.RoleProxy, hop.Gateway: api.RoleGateway, hop.VirtualIP: api.RoleFront}

// Claim returns the tenure as a claim on an address that is sure throughout.
func (t Tenure) Claim(a address.Address) api.Claim {
	return api.Claim{
		Address: a.Prefix(), Workload: t.Workload, Service: t.Service, Role: apiRoles[t.Role&hop.VirtualIP], Name: t.Name, Node: t.Node,
		Zone: t.Zone, Version: t.Version, Sure: newPeriod(t.From, t.Until).api(),
	}
}

// Claim returns the tenure as a claim on a service's port that is sure throughout.
func (t RouteTenure) Claim(service string) api.Claim {
	return api.Claim{Service: service, Port: t.Port, Backend: t.Backend, BackendPort: t.BackendPort, Sure: newPeriod(t.From, t.Until).api()}
}

func (p period) api() (converted api.Period) {
	if !p.isEmpty() {
		converted.From = p.From.UTC()
	}
	if !p.isEmpty() && p.Until != hop.Forever {
		converted.Until = p.Until.UTC()
	}
	return converted
}

func (c *terms) describe(claim api.Claim) api.Claim {
	claim.ID, claim.Sure, claim.Possible, claim.Since = c.ID, c.Sure.api(), c.Possible.api(), time.Time{}
	if c.Since != 0 {
		claim.Since = c.Since.UTC()
	}
	return claim
}

// isRevisable reports whether a claim lasts until some time, and is one that its source can name.
func (c *terms) isRevisable(until hop.Time) bool {
	return c.Possible.Until >= max(until, 1) && !strings.HasSuffix(c.ID, leftOutSuffix)
}

// ClaimsOn returns, but for how they yield, those of a source's claims on an address that are in memory and last until some time.
func (t *Table) ClaimsOn(source string, a address.Address, until hop.Time) (claims []api.Claim) {
	t.mu.RLock()
	id, names, records := t.sources.lookup(source), t.services.Again(), t.store.appendRecords(nil, a, newest, until-1, hop.Forever)
	t.mu.RUnlock()
	records = slices.DeleteFunc(records, func(r record) bool { return r.source != id || !r.is(isClaim) })
	slices.SortFunc(records, record.compare)
	for i := range records {
		r := &records[i]
		if said := r.terms(); said.isRevisable(until) && (i+1 == len(records) || !sameEvent(r, &records[i+1])) {
			tenure := Tenure{Service: names.Name(r.party.Service()), Workload: string(r.workload), Role: r.party.Role()}
			tenure.Name, tenure.Node, tenure.Zone, tenure.Version = unpackLabels(r.labels()).split()
			claims = append(claims, said.describe(tenure.Claim(a)))
		}
	}
	return claims
}

// ClaimedBy returns the addresses on which a source has claims in memory.
func (t *Table) ClaimedBy(source string) map[address.Address]bool {
	t.mu.RLock()
	id, all, claimed := t.sources.lookup(source), t.store.freeze(), map[address.Address]bool{}
	t.mu.RUnlock()
	for e := range all.events {
		if e.source == id {
			claimed[e.addr] = true
		}
	}
	return claimed
}

// RouteClaimsOf is ClaimsOn for all ports, by service.
func (t *Table) RouteClaimsOf(source string, until hop.Time) map[string][]api.Claim {
	t.mu.RLock()
	id, names, newest := t.sources.lookup(source), t.services.Again(), t.routes.newestClaims()
	t.mu.RUnlock()
	byService := map[string][]api.Claim{}
	for _, c := range newest {
		if c.Source == id && c.Terms.isRevisable(until) {
			service, tenure := names.Name(c.Route.Service), RouteTenure{Port: c.Route.Port, BackendPort: c.Route.BackendPort}
			if c.Route.Backend != hop.Unattributed {
				tenure.Backend = names.Name(c.Route.Backend)
			}
			byService[service] = append(byService[service], c.Terms.describe(tenure.Claim(service)))
		}
	}
	return byService
}
