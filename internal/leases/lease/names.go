package lease

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A sourceID stands for the name of a lease source. None is used twice.
type sourceID uint32

const (
	// unknownSource sent what releases up to 0.2.0 stored. It counts as no source at
	// all: such an acquire ends no lease that is until released.
	unknownSource sourceID = 0
	unknownName            = "(unknown)"

	// noSource and noService stand for names that have no id.
	noSource  = ^sourceID(0)
	noService = hop.MaxServices
)

type namedSource struct {
	_    struct{} `cbor:",toarray"`
	ID   sourceID
	Name string
}

// sources has the names of the sources that some event within retention came from.
type sources struct {
	// list is in order, and only appended to, so readers and snapshots can share it.
	list []namedSource
	ids  map[string]sourceID
	last sourceID
	// archived has the hour from which none of a source's archived acquires holds.
	archived map[sourceID]hour
}

func newSources(list []namedSource, last sourceID, archived map[sourceID]hour) sources {
	s := sources{list: list, last: last, ids: map[string]sourceID{"": unknownSource}, archived: map[sourceID]hour{}}
	for _, named := range list {
		s.ids[named.Name] = named.ID
		if until, ok := archived[named.ID]; ok {
			s.archived[named.ID] = until
		}
	}
	return s
}

func (s *sources) intern(name string) sourceID {
	if s.lookup(name) == noSource {
		s.last++
		s.ids[name], s.list = s.last, append(s.list, namedSource{ID: s.last, Name: name})
	}
	return s.ids[name]
}

func (s *sources) lookup(name string) sourceID {
	if id, ok := s.ids[name]; ok {
		return id
	}
	return noSource
}

func (s *sources) name(id sourceID) string {
	i, ok := slices.BinarySearchFunc(s.list, id, func(named namedSource, id sourceID) int { return cmp.Compare(named.ID, id) })
	if !ok {
		return unknownName
	}
	return s.list[i].Name
}

// roleTimes gives, for each role, when a service's first acquire with that role
// counts from, or hop.Forever.
type roleTimes [hop.Gateway + 1]hop.Time

var neverLeased = roleTimes{hop.Forever, hop.Forever, hop.Forever}

// A dictionary has all the names that events refer to by id.
type dictionary struct {
	services services
	// middleboxes has the services that have been leased as one.
	middleboxes map[hop.ServiceID]roleTimes
	networks    networks
	sources     sources
}

// knows reports whether the record's ids have all been given.
func (d *dictionary) knows(r *record) bool {
	return d.services.Name(r.party.Service()) != "" && int(r.addr.Network) < len(d.networks.list) && r.source <= d.sources.last
}

// Network returns a network's id. It is address.Shared for "", and address.Unleased until a lease
// uses the name. It may be that again, and go to another name, once all its leases are past retention.
func (t *Table) Network(name string) address.Network {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.networks.lookup(name)
}

// NetworkName returns "" for the shared network, and for one that this replica has yet to learn.
func (t *Table) NetworkName(id address.Network) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.networks.name(id)
}
