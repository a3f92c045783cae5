package lease

import "github.com/leasemap/leasemap/internal/base/hop"

// A Profile is what a table knows of a service, apart from its leases and routes.
type Profile struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Leased bool
	// Roles is nil unless it has been leased as a middlebox.
	Roles *roleTimes
}

// Profile returns a service's, given the names of its epoch.
func (t *Table) Profile(names Names, id hop.ServiceID) Profile {
	p := Profile{Name: names.Name(id), Leased: names.Leased(id)}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if since, middlebox := t.rolesOf(id); middlebox {
		p.Roles = &since
	}
	return p
}

// Learn gives each profile's name an id, and returns those. It is the writer's, in a table that has no leases and
// only joins the names of several others. A name has each role from the earliest time that any profile gives.
func (t *Table) Learn(profiles []Profile) []hop.ServiceID {
	var named namings
	for i := range profiles {
		named.add(&t.services, profiles[i].Name, profiles[i].Leased)
	}
	if len(named.list) > 0 {
		t.name(&named)
	}
	ids := make([]hop.ServiceID, len(profiles))
	for i, p := range profiles {
		if ids[i] = t.services.lookup(p.Name); p.Roles == nil {
			continue
		}
		for _, role := range [...]hop.Role{hop.Proxy, hop.Gateway} {
			t.mu.Lock()
			t.noteRole(hop.NewParty(ids[i], role), p.Roles[role])
			t.mu.Unlock()
		}
	}
	return ids
}

// HasLeased reports whether some lease has named a service, and not only a route.
func (t *Table) HasLeased(s hop.ServiceID) bool { return t.Names().Leased(s) }
