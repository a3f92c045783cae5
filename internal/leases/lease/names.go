package lease

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// names gives names their ids, densely and in log order. Id 0 is there from the start,
// and the empty name stands for it too.
type names[ID ~uint16 | ~uint32] struct {
	// list is only appended to, so readers and snapshots can share it.
	list []string
	ids  map[string]ID
}

// newNames returns the ids of a list, and false if it has a name twice.
func newNames[ID ~uint16 | ~uint32](first string, rest []string) (names[ID], bool) {
	n := names[ID]{list: []string{first}, ids: map[string]ID{"": 0, first: 0}}
	for _, name := range rest {
		n.intern(name)
	}
	return n, len(n.list) == 1+len(rest)
}

func (n *names[ID]) intern(name string) ID {
	id, ok := n.ids[name]
	if !ok {
		id = ID(len(n.list))
		n.ids[name], n.list = id, append(n.list, name)
	}
	return id
}

// lookup returns a name's id, or one that no stored event has.
func (n *names[ID]) lookup(name string, none ID) ID {
	if id, ok := n.ids[name]; ok {
		return id
	}
	return none
}

// name returns "" if this replica has yet to learn the id.
func (n *names[ID]) name(id ID) string {
	if int(id) < len(n.list) {
		return n.list[id]
	}
	return ""
}

// A sourceID stands for the name of a lease source.
type sourceID uint32

const (
	// unknownSource sent what releases up to 0.2.0 stored. It counts as no source at
	// all: such an acquire ends no lease that is until released.
	unknownSource sourceID = 0
	unknownName            = "(unknown)"

	// noSource and noService stand for names that have no id yet.
	noSource  = ^sourceID(0)
	noService = hop.MaxServices
)

// roleTimes gives, for each role, when a service's first acquire with that role
// counts from, or hop.Forever.
type roleTimes [hop.Gateway + 1]hop.Time

var neverLeased = roleTimes{hop.Forever, hop.Forever, hop.Forever}

// A dictionary has all the names that events refer to by id.
type dictionary struct {
	services names[hop.ServiceID]
	// roles has an entry for each service.
	roles    []roleTimes
	networks names[address.Network]
	sources  names[sourceID]
}

// newDictionary takes the names from id 1 on. It returns false if they don't fit together.
func newDictionary(services []string, roles []roleTimes, networks, sources []string) (dictionary, bool) {
	d := dictionary{roles: append([]roleTimes{neverLeased}, roles...)}
	var ok [3]bool
	d.services, ok[0] = newNames[hop.ServiceID](api.Unattributed, services)
	d.networks, ok[1] = newNames[address.Network]("", networks)
	d.sources, ok[2] = newNames[sourceID](unknownName, sources)
	return d, !slices.Contains(ok[:], false) && len(roles) == len(services) && len(networks) <= address.MaxNetworks
}

func (d *dictionary) internService(name string) {
	if int(d.services.intern(name)) == len(d.roles) {
		d.roles = append(d.roles, neverLeased)
	}
}

// knows reports whether the record's ids all have names.
func (d *dictionary) knows(r *record) bool {
	return int(r.party.Service()) < len(d.services.list) && int(r.addr.Network) < len(d.networks.list) && int(r.source) < len(d.sources.list)
}

// Names returns every service's name, indexed by its id. The caller must not change it.
func (t *Table) Names() []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Clip(t.services.list)
}

// Name returns a service's name, or "" if this replica has yet to learn it.
func (t *Table) Name(id hop.ServiceID) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.services.name(id)
}

// Service returns the id of a name that an event has used.
func (t *Table) Service(name string) (hop.ServiceID, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	id, ok := t.services.ids[name]
	return id, ok && name != ""
}

// Leased reports whether any acquire has named the service.
func (t *Table) Leased(id hop.ServiceID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return int(id) < len(t.roles) && t.roles[id] != neverLeased
}

// Network returns a network's id, which never changes. It is address.Shared for "",
// and address.Unleased until a lease uses the name.
func (t *Table) Network(name string) address.Network {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.networks.lookup(name, address.Unleased)
}

// NetworkName returns "" for the shared network, and for one that this replica has yet to learn.
func (t *Table) NetworkName(id address.Network) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.networks.name(id)
}
