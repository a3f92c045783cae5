package lease

import (
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Only the leases in a region's ranges are copied, and a middlebox may have all its addresses in a network. So its role
// is copied with its routes, as a claim on a route that leads nowhere.
//
// That role follows from the claims, and is not stored.
//
// Invariant: a route leaves its region only if that has no middlebox of the name, and only for one with an address that it can reach.

var middleboxRoles = [...]hop.Role{hop.Proxy, hop.Gateway}

// roleRoute is the route by which a copy has a party's role.
func roleRoute(p hop.Party) Route {
	return Route{Service: p.Service(), Port: api.SharedPort, Backend: p.Service(), BackendPort: uint16(p.Role())}
}

func (t *Table) isCopy(s hop.ServiceID) bool {
	return strings.HasPrefix(t.services.Name(s), api.RegionPrefix)
}

// rolesOf returns when a service first had each role, by its leases or by such claims, and whether it has had any. The caller holds the lock.
func (t *Table) rolesOf(s hop.ServiceID) (since roleTimes, middlebox bool) {
	if since, middlebox = t.middleboxes[s]; !middlebox {
		since = neverLeased
	}
	h := t.routes.ports[newPort(s, api.SharedPort)]
	for _, role := range middleboxRoles {
		if h == nil {
			break
		}
		for _, c := range h.claimants[roleRoute(hop.NewParty(s, role))] {
			if !c.isEmpty() && t.isCopy(s) {
				since[role], middlebox = min(since[role], c.From), true
			}
		}
	}
	return since, middlebox
}

// allMiddleboxes is rolesOf for every service that has had one. Don't change the map.
func (t *Table) allMiddleboxes() map[hop.ServiceID]roleTimes {
	if !t.HasCopies() {
		return t.middleboxes
	}
	all := maps.Clone(t.middleboxes)
	for s := range t.routes.byService {
		if since, middlebox := t.rolesOf(s); middlebox {
			all[s] = since
		}
	}
	return all
}

// leadToOtherRegions finishes building a window's routes. A route names a service and no region. So if its backend is no middlebox
// at home, and is leased as one in just one region that this table knows the leases of, it leads there.
func (t *Table) leadToOtherRegions(c *cachedRoutes, w hop.Window) {
	r, names, byName := c.routes, t.services.Again(), map[string][]hop.ServiceID{}
	for s := range r.roles {
		since := hop.Forever
		if leased, has := t.middleboxes[s]; has {
			since = min(leased[hop.Proxy], leased[hop.Gateway])
		}
		if c.changesAt(w, since); since < w.End() {
			_, service := locate(names.Name(s))
			byName[service] = append(byName[service], s)
		}
	}
	for i, route := range r.sorted {
		_, service := locate(names.Name(route.Backend))
		if len(byName[service]) == 1 && r.Role(route.Service) != hop.Plain && r.Role(route.Backend) == hop.Plain {
			r.sorted[i].Backend = byName[service][0]
		}
	}
}

// ownRoles returns the tenures of the roleRoutes, from a time on, of the middleboxes that are no copies. It also returns
// a fingerprint of when their roles began. The caller holds the lock.
func (t *Table) ownRoles(from hop.Time) (tenures map[hop.ServiceID][]RouteTenure, fingerprint uint64) {
	tenures = map[hop.ServiceID][]RouteTenure{}
	for s := range t.middleboxes {
		for _, role := range middleboxRoles {
			p := hop.NewParty(s, role)
			if since := t.roleSince(p); since != hop.Forever && !t.isCopy(s) {
				tenures[s], fingerprint = append(tenures[s], t.roleTenure(p, max(since, from))), fingerprint+mix(uint64(p), uint64(since))
			}
		}
	}
	return tenures, fingerprint
}

func (t *Table) roleTenure(p hop.Party, from hop.Time) RouteTenure {
	return RouteTenure{From: from, Until: hop.Forever, Backend: t.services.Name(p.Service()), Port: api.SharedPort, BackendPort: uint16(p.Role())}
}

// LeasedRoles returns the tenure of a roleRoute, from a time on, for each role that any lease has given a service. It outlasts that lease.
func (t *Table) LeasedRoles(from hop.Time) (tenures []RouteTenure) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, s := range slices.Sorted(maps.Keys(t.middleboxes)) {
		for _, role := range middleboxRoles {
			if p := hop.NewParty(s, role); t.roleSince(p) != hop.Forever {
				tenures = append(tenures, t.roleTenure(p, max(t.roleSince(p), from)))
			}
		}
	}
	return tenures
}
