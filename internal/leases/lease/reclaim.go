package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// An hour counts hours since the Unix epoch, and stands for its first instant.
type hour uint32

const hourLength = hop.Time(time.Hour)

// hourAfter returns the first hour that starts later than t.
func hourAfter(t hop.Time) hour { return hour(t/hourLength + 1) }

func (h hour) start() hop.Time { return hop.Time(h) * hourLength }

// noteArchived keeps the names of an archived record until an hour has been forgotten. No
// earlier call had a later hour.
func (d *dictionary) noteArchived(r *record, until hour) {
	d.services.archived[r.party.Service()] = until
	if r.source != unknownSource {
		d.sources.archived[r.source] = until
	}
	if !r.is(isClaim | hasEnd) {
		until = hourAfter(r.from) // What ends the lease is in its network too.
	}
	if id := r.addr.Network; id != address.Shared {
		d.networks.archived[id] = max(d.networks.archived[id], until)
	}
}

// Reclaim frees the names, routes and archive files that no time within retention needs,
// where history starts at expired. It begins a new epoch, and returns true, if an id loses
// its name or becomes free to get another.
//
// Ids are stored in rows, which are never rewritten. No row is ever shown under a wrong name,
// because of these four:
//
//  1. An id loses its name only if none of its acquires or routes holds at any time from
//     forgetGrace before expired on. Its rows are all older, and so are the archived records
//     that have it. Names.Since and forgotten, which never retreat, keep readers off those.
//  2. It then has no name for one whole epoch. So in two neighbouring epochs an id has the
//     same name, or none in one of them, and a row with a nameless id is left out.
//  3. Each step carries the epoch that its flows were attributed in. A shard answers only if
//     its steps from every log, and its own routes, are at most one epoch from the asker's.
//  4. The caller begins an epoch only once every log has delivered a step of the last one, so
//     that 3 turns away no replica that is keeping up. A cut archives an acquire only once
//     every log has moved its flows past what ends it. So a replica that passes 3 has also
//     had the retractions of all rows that were charged to the old name by mistake.
func (t *Table) Reclaim(expired hop.Time) bool {
	if t.unsurveyed || expired < t.expired {
		return false // An earlier release let retention grow back over what it had expired.
	}
	next, before := t.contents, min(expired.Add(-forgetGrace), t.horizon)
	next.reclaimed = hour(before / hourLength)
	next.routes = next.routes.without(before).withoutRemoved(before, t.Replaying)
	services, sources := next.inUse(before)
	next.readiness = next.readiness.without(before, t.Replaying).of(services)
	for _, s := range next.readiness.all {
		sources[s.Source] = true
	}
	next.sources = next.sources.only(sources, before)
	next.services = next.services.only(services, expired)
	if !t.Replaying && t.networks.count() > t.maxNetworks/2 {
		next.networks = t.networks.only(t.store.freeze(), t.scopes, before)
	}
	if len(next.services.freed) > 0 || next.networks.count() < t.networks.count() || next.cuts > 0 && next.firstHorizon <= before {
		next.forgotten = max(next.forgotten, before) // Until now, all of history is known.
	}
	next.segments = slices.DeleteFunc(slices.Clone(next.segments), func(s *segment) bool {
		// Until then, another replica may have merged it into a file that it needs repaired.
		return s.Horizon <= next.forgotten.Add(-widestFile)
	})
	next.middleboxes = maps.Clone(next.middleboxes)
	maps.DeleteFunc(next.middleboxes, func(id hop.ServiceID, _ roleTimes) bool { return !services[id] })
	next.rebuilt = next.rebuilt.clone()
	maps.DeleteFunc(next.rebuilt.Since, func(p hop.Party, _ hop.Time) bool { return !services[p.Service()] })
	maps.DeleteFunc(next.rebuilt.Suspects, func(p hop.Party, _ hop.Time) bool { return !services[p.Service()] })
	began := next.services.epoch != t.services.epoch
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(next.middleboxes) < len(t.middleboxes) {
		next.routes.invalidate(0)
	}
	t.replace(next)
	return began
}

// inUse returns the services that some time from before on may need, and the sources of
// the events in memory. Being unready keeps a name only until that has been forgotten too.
func (c *contents) inUse(before hop.Time) (services []bool, sources map[sourceID]bool) {
	services, sources = make([]bool, len(c.services.archived)), map[sourceID]bool{}
	for id, until := range c.services.archived {
		services[id] = id == 0 || until.start() > before
	}
	previous := noSource
	for e := range c.store.freeze().events {
		services[e.party.Service()] = true
		if e.source != previous && !e.is(isRelease) {
			sources[e.source], previous = true, e.source
		}
	}
	for _, r := range c.routes.records {
		services[r.Event.Route.Service], services[r.Event.Route.Backend] = true, true
		sources[r.Source] = true
	}
	for _, r := range c.routes.claims {
		services[r.Route.Service], services[r.Route.Backend], sources[r.Source] = true, true, true
	}
	for _, s := range c.readiness.all {
		services[s.Service] = services[s.Service] || s.Time >= before
	}
	return services, sources
}

func (s sources) only(inUse map[sourceID]bool, before hop.Time) sources {
	needless := func(named namedSource) bool { return !inUse[named.ID] && s.archived[named.ID].start() <= before }
	if !slices.ContainsFunc(s.list, needless) {
		return s
	}
	return newSources(slices.DeleteFunc(slices.Clone(s.list), needless), s.last, s.archived)
}

// only returns the services of the next epoch, or s if it would be no different.
func (s services) only(inUse []bool, since hop.Time) services {
	var unnamed []naming
	for id, used := range inUse {
		if !used && s.Name(hop.ServiceID(id)) != "" {
			unnamed = append(unnamed, naming{id: hop.ServiceID(id)})
		}
	}
	if len(unnamed)+len(s.freed) == 0 {
		return s
	}
	last := s.epochNames
	s.epochNames, s.freed = &epochNames{epoch: last.epoch + 1, since: since}, make([]hop.ServiceID, len(unnamed))
	for i := range (len(s.archived) + PageNames - 1) / PageNames {
		s.pages[i].Store(last.Page(i))
	}
	s.change(unnamed)
	for i, n := range unnamed {
		s.freed[i] = n.id
	}
	s.listFree()
	return s
}

// listFree finds the ids that may be given a name, and drops those above all the others.
func (s *services) listFree() {
	s.free = nil
	for id, freed := len(s.archived)-1, s.freed; id > 0; id-- {
		switch {
		case len(freed) > 0 && int(freed[len(freed)-1]) == id:
			freed = freed[:len(freed)-1]
		case s.Name(hop.ServiceID(id)) != "":
		case id == len(s.archived)-1:
			s.archived = s.archived[:id]
		default:
			s.free = append(s.free, hop.ServiceID(id))
		}
	}
	s.used.Store(int64(len(s.archived)))
}

// NameCount returns how many services have a name. It is for the writer.
func (t *Table) NameCount() int { return t.services.count() - len(t.services.freed) - 1 }

// ReclaimIsDue reports whether Reclaim has an hour's worth to do, or anything while ids are short.
func (t *Table) ReclaimIsDue(expired hop.Time) bool {
	room := t.maxServices - t.services.count()
	before := min(expired.Add(-forgetGrace), t.horizon)
	return !t.unsurveyed && expired >= t.expired &&
		(before >= (t.reclaimed+1).start() || room <= t.maxServices/16 && len(t.services.freed) > 0)
}
