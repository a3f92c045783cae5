package lease

import (
	"maps"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Listing has the fingerprints of the acquires and routes that are known to be sound in
// a restored table. The others are stale: what ended them may have been lost with the old
// cluster. It is no larger than the table, since nothing settles while one is kept.
type Listing map[uint64]bool

func (e routeEvent) fingerprint() uint64 {
	return mix(mix(uint64(e.port()), uint64(newPort(e.Route.Backend, e.Route.BackendPort))), uint64(e.Time))
}

// oneOf returns a test for the named sources.
func (t *Table) oneOf(names []string) func(sourceID) bool {
	ids := map[sourceID]bool{}
	for _, name := range names {
		ids[t.sources.lookup(name)] = true
	}
	return func(id sourceID) bool { return ids[id] }
}

// NewListing begins the wait for some sources to list again. A route names no source, so
// it is stale if one of them has leased its middlebox.
func (t *Table) NewListing(awaited []string) Listing {
	isAwaited, theirs := t.oneOf(awaited), map[hop.ServiceID]bool{}
	for i := range t.store.events {
		if e := &t.store.events[i]; e.party.Middlebox() && (e.source == unknownSource || isAwaited(e.source)) {
			theirs[e.party.Service()] = true
		}
	}
	listed := Listing{}
	for _, r := range t.routes.records {
		if !theirs[r.Event.Route.Service] {
			listed[r.Event.fingerprint()] = true
		}
	}
	return listed
}

// List adds the acquires and routes of a batch that has been applied.
func (t *Table) List(listed Listing, b *Batch) {
	for i := range b.Events {
		if e := &b.Events[i]; e.Kind == acquire {
			r := t.record(b, e)
			listed[r.fingerprint()] = true
		} else if e.Kind == route {
			listed[t.routeEvent(e).fingerprint()] = true
		}
	}
}

// EndStale releases a source's stale leases at end, or as they begin if that is later.
// It spares those that a source that is still awaited has sent too. Once none is awaited,
// it also ends what has no known source, routes included, at fixedBefore.
func (t *Table) EndStale(at Position, listed Listing, source string, awaited []string, end, fixedBefore hop.Time) {
	t.releaseStale(at, listed, t.sources.lookup(source), t.oneOf(awaited), max(end, fixedBefore))
	if len(awaited) == 0 {
		t.releaseStale(at, listed, unknownSource, func(id sourceID) bool { return id != unknownSource }, fixedBefore)
		t.removeStaleRoutes(listed, fixedBefore)
	}
}

func (t *Table) releaseStale(at Position, listed Listing, source sourceID, others func(sourceID) bool, end hop.Time) {
	var releases []record
	for records := range t.recordsWhere(func(e *event) bool { return e.source == source && !e.is(isRelease) }) {
		claims := appendClaims(make([]claim, 0, usualEvents), records)
		sentBy := func(c claim, match func(sourceID) bool) bool {
			for i := int(c.first); i < len(records) && sameEvent(&records[i], &records[c.first]); i++ {
				if match(records[i].source) {
					return true
				}
			}
			return false
		}
		// A release ends all of its workload's acquires, the sound ones too.
		sound, made := map[string][]claim{}, map[eventKey]bool{}
		for _, c := range claims {
			if r := &records[c.first]; end < c.until && (listed[r.fingerprint()] || sentBy(c, others)) {
				sound[string(r.workload)] = append(sound[string(r.workload)], c)
			}
		}
		for _, c := range claims {
			r, from := &records[c.first], max(end, c.from)
			if from >= c.until || listed[r.fingerprint()] {
				continue
			}
			spares := func(o claim) bool { return o.from <= from && from < o.until }
			release := record{fact: fact{addr: r.addr, time: from, from: from, flags: isRelease}, workload: r.workload, verdict: from}
			if !made[release.key()] && sentBy(c, func(s sourceID) bool { return s == source }) && !slices.ContainsFunc(sound[string(r.workload)], spares) {
				releases, made[release.key()] = append(releases, release), true
			}
		}
	}
	t.addRecords(at, releases)
}

// removeStaleRoutes removes each from a time on, or just after its own.
func (t *Table) removeStaleRoutes(listed Listing, end hop.Time) {
	for _, r := range t.routes.records {
		p, from := r.Event.port(), max(end, r.From+1)
		if r.Event.Route.Backend == hop.Unattributed || listed[r.Event.fingerprint()] || t.routes.ports[p].replaced(r.Event, from) {
			continue
		}
		t.mu.Lock()
		t.routes.add(routeRecord{routeEvent{Route{Service: r.Event.Route.Service, Port: r.Event.Route.Port}, from}, from})
		t.routes.resolve(p, from)
		t.mu.Unlock()
	}
}

// Doubt begins the wait for one source to list again in a table that is otherwise sound, and
// returns the listing. That may be one that is kept already, or nil.
func (t *Table) Doubt(listed Listing, source string) Listing {
	id, fresh := t.sources.lookup(source), listed == nil
	if fresh {
		listed = Listing{}
	}
	theirs, own, others := map[hop.ServiceID]bool{}, Listing{}, Listing{}
	for records := range t.recordsWhere(func(e *event) bool { return e.source == id || e.source == unknownSource }) {
		for i := range records {
			switch r := &records[i]; {
			case r.is(isRelease):
			case r.source != id:
				others[r.fingerprint()] = true
			default:
				own[r.fingerprint()] = true
				theirs[r.party.Service()] = theirs[r.party.Service()] || r.party.Middlebox()
			}
		}
	}
	maps.DeleteFunc(listed, func(f uint64, _ bool) bool { return own[f] && !others[f] })
	for _, r := range t.routes.records {
		if theirs[r.Event.Route.Service] {
			delete(listed, r.Event.fingerprint())
		} else if fresh {
			listed[r.Event.fingerprint()] = true
		}
	}
	if fresh {
		maps.Copy(listed, others)
	}
	return listed
}

// replaced reports whether a later event counts at a time. That is mostly the last that does.
func (h *portHistory) replaced(e routeEvent, at hop.Time) bool {
	counting := sort.Search(len(h.events), func(i int) bool { return h.events[i].From > at })
	for _, r := range slices.Backward(h.events[:counting]) {
		if r.Event.Time > e.Time {
			return true
		}
	}
	return false
}
