package lease

import (
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Only the leases in a region's ranges are copied, and a middlebox may have all its addresses in a network. So its role
// is copied with its routes, as a claim on a route that leads nowhere.
//
// Invariant: every region knows the same middleboxes, and so leads a route to the same one.

var middleboxRoles = [...]hop.Role{hop.Proxy, hop.Gateway}

// roleRoute is the route by which a copy has a party's role.
func roleRoute(p hop.Party) Route {
	return Route{Service: p.Service(), Port: api.SharedPort, Backend: p.Service(), BackendPort: uint16(p.Role())}
}

// copiedRole returns the party whose roleRoute a route is, or 0.
func (t *Table) copiedRole(r Route) hop.Party {
	for _, role := range middleboxRoles {
		if p := hop.NewParty(r.Service, role); r == roleRoute(p) && !t.BeforeTurns && t.isCopy(r.Service) {
			return p
		}
	}
	return 0
}

func (t *Table) isCopy(s hop.ServiceID) bool {
	return strings.HasPrefix(t.services.Name(s), api.RegionPrefix)
}

// reviseRoute is routeTable.revise, and also keeps a role that the claim copies. The caller holds the lock.
func (t *Table) reviseRoute(c routeClaim, a arrival, changed map[port]hop.Time, out *Outcome) revision {
	had := len(t.routes.claims)
	v := t.routes.revise(c, a, changed, out)
	if p := t.copiedRole(c.Route); p != 0 && len(t.routes.claims) > had {
		held := record{fact: fact{party: p}}
		t.noteClaimedRole(&held, &held, &v)
	}
	return v
}

// copiedRoleSince returns when a party first has its role by such claims, or hop.Forever.
func (t *Table) copiedRoleSince(p hop.Party) hop.Time {
	since, h := hop.Forever, t.routes.ports[newPort(p.Service(), api.SharedPort)]
	if h == nil || t.copiedRole(roleRoute(p)) == 0 {
		return since
	}
	for i, v := range routeRevisions(h.claims) {
		if possible := v.possible(); h.claims[i].Route == roleRoute(p) && !possible.isEmpty() {
			since = min(since, possible.From)
		}
	}
	return since
}

// ownRoles returns the tenures of the roleRoutes, from a time on, of the middleboxes that are no copies. It also returns
// a fingerprint of when their roles began. The caller holds the lock.
func (t *Table) ownRoles(from hop.Time) (tenures map[hop.ServiceID][]RouteTenure, fingerprint uint64) {
	tenures = map[hop.ServiceID][]RouteTenure{}
	for s := range t.middleboxes {
		for _, role := range middleboxRoles {
			p := hop.NewParty(s, role)
			if since := t.roleSince(p); since != hop.Forever && !t.isCopy(s) {
				tenure := RouteTenure{From: max(since, from), Until: hop.Forever, Backend: t.services.Name(s), Port: api.SharedPort, BackendPort: uint16(role)}
				tenures[s], fingerprint = append(tenures[s], tenure), fingerprint+mix(uint64(p), uint64(since))
			}
		}
	}
	return tenures, fingerprint
}
