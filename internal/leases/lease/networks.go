package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// networks gives names their ids, in log order. Id 0 has the empty name, and so has any that is free.
type networks struct {
	// list is appended to or replaced, so readers and snapshots can share it.
	list []string
	ids  map[string]address.Network
	// archived has the hour from which none of a network's archived leases holds.
	archived map[address.Network]hour
}

// newNetworks takes the names from id 1 on, and returns false if they can't all have one.
func newNetworks(names []string, archived map[address.Network]hour) (networks, bool) {
	n := networks{list: slices.Concat([]string{""}, names), ids: map[string]address.Network{"": address.Shared}, archived: map[address.Network]hour{}}
	for i, name := range names {
		if name == "" {
			continue
		}
		if _, twice := n.ids[name]; twice {
			return n, false
		}
		id := address.Network(i + 1)
		if n.ids[name] = id; archived[id] != 0 {
			n.archived[id] = archived[id]
		}
	}
	return n, len(names) <= address.MaxNetworks
}

// count returns how many have a name.
func (n *networks) count() int { return len(n.ids) - 1 }

func (n *networks) intern(name string) {
	if _, ok := n.ids[name]; ok {
		return
	}
	if len(n.ids) == len(n.list) {
		n.ids[name], n.list = address.Network(len(n.list)), append(n.list, name)
		return
	}
	id := 1 + slices.Index(n.list[1:], "")
	n.ids[name], n.list = address.Network(id), slices.Clone(n.list)
	n.list[id] = name
}

// lookup returns a name's id, or address.Unleased.
func (n *networks) lookup(name string) address.Network {
	if id, ok := n.ids[name]; ok {
		return id
	}
	return address.Unleased
}

// name returns "" if this replica has yet to learn the id.
func (n *networks) name(id address.Network) string {
	if int(id) < len(n.list) {
		return n.list[id]
	}
	return ""
}

// only frees the ids that are in no scope, and have no event in memory and no archived lease that holds from before on. Flows
// are newer than that, so none meets the leases of an id's former name.
func (n networks) only(all frozen, scopes map[string]*scope, before hop.Time) networks {
	names := make([]string, len(n.list))
	for id, until := range n.archived {
		if until.start() > before {
			names[id] = n.list[id]
		}
	}
	for e := range all.events {
		names[e.addr.Network] = n.list[e.addr.Network]
	}
	for _, s := range scopes {
		for i := range s.parts {
			names[s.parts[i].addr.Network] = n.name(s.parts[i].addr.Network)
		}
	}
	kept, _ := newNetworks(names[1:], n.archived)
	return kept
}

// AdoptNetworks follows the entries of releases up to 0.4.0, which did not record until when a network is in the archive.
func (t *Table) AdoptNetworks() {
	for id, name := range t.networks.list {
		if name != "" {
			t.networks.archived[address.Network(id)] = hourAfter(t.horizon)
		}
	}
}
