package lease

import (
	"cmp"
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Resync has the fingerprints of the acquires, routes and statements on readiness that are known to be sound in
// a restored table. The others are stale: what ended them may have been lost with the old
// cluster. It is no larger than the table, since nothing settles while one is kept.
type Resync map[uint64]bool

// copyFingerprint tells one source's copies of an acquire from the others'.
func (r *record) copyFingerprint() uint64 { return mix(r.fingerprint(), uint64(r.source)) }

func (e routeEvent) fingerprint() uint64 {
	return mix(mix(uint64(e.port()), uint64(newPort(e.Route.Backend, e.Route.BackendPort))), uint64(e.Time))
}

func (c routeCopy) fingerprint() uint64 {
	if c.Source == unknownSource {
		return c.Event.fingerprint()
	}
	return mix(c.Event.fingerprint(), uint64(c.Source))
}

func (s statement) fingerprint() uint64 {
	return mix(mix(uint64(s.Service)<<32|uint64(s.Source), uint64(s.Time)), uint64(s.State))
}

// oneOf returns a test for the named sources.
func (t *Table) oneOf(names []string) func(sourceID) bool {
	ids := map[sourceID]bool{}
	for _, name := range names {
		ids[t.sources.lookup(name)] = true
	}
	return func(id sourceID) bool { return ids[id] }
}

// A word reports whether a copy of an acquire keeps it, as its source has sent that.
type word func(record) bool

// wordOf returns that of the named sources.
func (t *Table) wordOf(names []string) word {
	among := t.oneOf(names)
	return func(r record) bool { return among(r.source) }
}

// NewResync begins the wait for some sources to list again. A route that release 0.4.0 or earlier
// stored names no source, so no resync ends it.
func (t *Table) NewResync() Resync {
	listed := Resync{}
	for _, r := range t.routes.records {
		if r.Source == unknownSource {
			listed[r.fingerprint()] = true
		}
	}
	return listed
}

// GuessStaleRoutes follows NewResync in the entries of releases up to 0.4.1. They took a route with no source
// for that of an awaited source that had leased its middlebox, unless its port had a promised route.
func (t *Table) GuessStaleRoutes(listed Resync, awaited []string) {
	for r := range t.sourcelessRoutesOf(append([]string{""}, awaited...)...) {
		if !t.routes.ports[r.Event.port()].promises {
			delete(listed, r.fingerprint())
		}
	}
}

// DoubtSourcelessRoutes follows Doubt in those entries, with the same guess.
func (t *Table) DoubtSourcelessRoutes(listed Resync, source string) {
	for r := range t.sourcelessRoutesOf(source) {
		delete(listed, r.fingerprint())
	}
}

// List adds the events of a batch that has been applied.
func (t *Table) List(listed Resync, b *Batch) {
	for i := range b.Events {
		switch e := &b.Events[i]; e.Kind {
		case acquire:
			r := t.record(b, e)
			listed[r.fingerprint()] = true
			if !t.Replaying {
				listed[r.copyFingerprint()] = true
			}
		case route:
			c := t.routeCopy(b, e)
			listed[c.fingerprint()], listed[c.Event.fingerprint()] = true, true
		case unready, ready:
			if !t.Replaying {
				listed[t.statement(b, e).fingerprint()] = true
			}
		case release:
		}
	}
}

// Strike removes the acquires of a batch that has been applied.
func (t *Table) Strike(leases Resync, b *Batch) {
	for i := 0; i < len(b.Events) && len(leases) > 0; i++ {
		if e := &b.Events[i]; e.Kind == acquire {
			r := t.record(b, e)
			delete(leases, r.fingerprint())
		}
	}
}

// EndStale ends a source's stale leases, routes and statements on readiness at end, or as they
// begin if that is later. It spares the leases that a source that is still awaited has sent too.
// It returns those that this one has left out, and that hold all the same. The routes that it had replaced need no resync.
func (t *Table) EndStale(at Position, listed, replaced Resync, source string, awaited []string, end, fixedBefore hop.Time) Resync {
	id := t.sources.lookup(source)
	spared := t.releaseStale(at, listed, id, t.wordOf(awaited), max(end, fixedBefore))
	if t.Replaying {
		return nil
	}
	t.withdrawStaleRoutes(listed, id, max(end, fixedBefore), func(c routeCopy) bool { return !replaced[c.fingerprint()] })
	t.keepVetoes(listed, id, max(end, fixedBefore))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readiness.withdraw(id, end, leftOut, listed)
	return spared
}

// ReleaseAll ends the leases that only one source has sent, at a time that is not yet fixed, or as they
// begin if that is later. The word of the sources that are gone counts for nothing, nor does a source's on what it has left out.
// It returns how many releases that took, and the gone sources whose leases may be among them.
func (t *Table) ReleaseAll(at Position, source string, gone []string, leftOut map[string]Resync, end hop.Time) (releases int, bereft map[string]bool) {
	id, isGone, before := t.sources.lookup(source), t.oneOf(gone), t.Extent()
	bereft = map[string]bool{}
	t.releaseStale(at, nil, id, func(r record) bool {
		if r.source == id {
			return false
		}
		name := t.sources.name(r.source)
		if isGone(r.source) {
			bereft[name] = true
			return false
		}
		return !leftOut[name][r.fingerprint()]
	}, end)
	return t.Extent().events - before.events, bereft
}

// ImposedEnd returns the last time, from since on, at which a release that the table has made ends a source's plain lease.
// One that ends a lease as that begins counts only with unbegun, and as if it were at since.
func (t *Table) ImposedEnd(source string, since hop.Time, unbegun bool) (end hop.Time, found bool) {
	id := t.sources.lookup(source)
	var records []record
	for e := range t.events {
		if !e.is(isRelease) || !e.is(imposed) || e.time < since || found && e.time <= end {
			continue
		}
		records = t.store.appendRecords(records[:0], e.addr, newest, 0, hop.Forever)
		slices.SortFunc(records, record.compare)
		beginsThen := func(r record) bool { return r.source == id && r.from == e.time && !r.is(isRelease|isClaim|promised) }
		if unbegun && slices.ContainsFunc(records, beginsThen) { // It has no tenure.
			end, found = max(end, since), true
		}
		for _, c := range appendTenures(nil, records) {
			copies := copiesOf(records, c)
			isOwn := slices.ContainsFunc(copies, func(r record) bool { return r.source == id && !r.is(promised) })
			switch {
			case !isOwn || c.until != e.time:
			case e.time > t.releaseTime(copies, c.from):
				end, found = e.time, true
			case unbegun:
				end, found = max(end, since), true
			}
		}
	}
	return end, found
}

// EndResync ends what is stale and names no source, once none is awaited.
func (t *Table) EndResync(at Position, listed Resync, fixedBefore hop.Time) {
	t.releaseStale(at, listed, unknownSource, func(r record) bool { return r.source != unknownSource }, fixedBefore)
	if t.Replaying {
		t.removeStaleRoutes(listed, fixedBefore)
	} else {
		t.withdrawStaleRoutes(listed, unknownSource, fixedBefore, func(routeCopy) bool { return true })
	}
}

func (t *Table) withdrawStaleRoutes(listed Resync, source sourceID, end hop.Time, doubted func(routeCopy) bool) {
	renewals := t.routes.renewals(listed, source)
	t.withdrawRoutes(end, func(r *routeRecord) bool {
		return r.Source == source && !listed[r.fingerprint()] && !renewals[r.routeCopy] && doubted(r.routeCopy)
	})
}

// renewals returns a source's routes that only say again what its resync says of their time. Each has
// ended the listed event, which withdrawing it would not bring back.
func (t *routeTable) renewals(listed Resync, source sourceID) map[routeCopy]bool {
	var own []routeCopy
	for _, r := range t.records {
		if r.Source == source && source != unknownSource && !r.Withdrawn {
			own = append(own, r.routeCopy)
		}
	}
	stale := func(c routeCopy) int { return int(bit(!listed[c.fingerprint()])) }
	slices.SortFunc(own, func(a, b routeCopy) int { return cmp.Or(cmp.Compare(a.Event.Time, b.Event.Time), stale(a)-stale(b)) })
	last, found := map[port]routeCopy{}, map[routeCopy]bool{}
	for _, c := range own {
		p := c.Event.port()
		said, ok := last[p]
		_, withdrawn := t.withdrawn[c]
		switch {
		case !listed[c.fingerprint()]:
			found[c] = said.Event.Route == c.Event.Route && said.Promised == c.Promised && c.Event.Route.Backend != hop.Unattributed
		case withdrawn || ok && said.Event.Time == c.Event.Time: // The resync gives no one backend.
			last[p] = routeCopy{Event: routeEvent{Time: c.Event.Time}}
		default:
			last[p] = c
		}
	}
	return found
}

func (t *Table) releaseStale(at Position, listed Resync, source sourceID, others word, end hop.Time) Resync {
	return t.releaseUnsound(at, listed, source, others, end, func(copies []record) bool {
		return sentBy(copies, func(s sourceID) bool { return s == source })
	})
}

// releaseUnsound ends the doubted acquires at a source's addresses, unless they are listed or others have
// sent them. It returns those that the source has left out, and that hold all the same.
func (t *Table) releaseUnsound(at Position, listed Resync, source sourceID, others word, end hop.Time, doubted func(copies []record) bool) Resync {
	var lifting []record
	spared := Resync{}
	t.addEach(func(yield func(record) bool) {
		lifting = nil
		for records := range t.acquiredBy(source) {
			releases := t.unsoundAmong(records, listed, spared, source, others, end, doubted)
			if slices.ContainsFunc(records, func(r record) bool { return r.isRival() }) {
				lifting = append(lifting, releases...)
			}
			if slices.ContainsFunc(releases, func(r record) bool { return !yield(r) }) {
				return
			}
		}
	}, func(r *record) { t.addRecord(at, r) })
	t.addRecords(at, t.lifts(lifting, end))
	return spared
}

// unsoundAmong returns releaseUnsound's releases at one address.
func (t *Table) unsoundAmong(records []record, listed, spared Resync, source sourceID, others word, end hop.Time, doubted func([]record) bool) (releases []record) {
	endsLater := listed != nil && !t.Replaying
	tenures := appendTenures(make([]tenure, 0, usualEvents), records)
	sound, made := listed.sound(records, tenures, source, others, end, spared), map[eventKey]bool{}
	var standing map[listedOwner][]tenure
	if !t.Replaying {
		standing = listed.alone(records, source)
	}
	for _, c := range tenures {
		r, from := &records[c.first], max(end, c.from)
		if from >= c.until || listed[r.fingerprint()] || !doubted(copiesOf(records, c)) {
			continue
		}
		spares := func(o tenure) bool { return o.from <= from && from < o.until }
		if slices.ContainsFunc(standing[listedOwner{string(r.workload), r.party}], spares) {
			continue // It only renews a listed lease, which it has ended.
		}
		until := soundUntil(sound[string(r.workload)], from)
		if until > from {
			spared[r.fingerprint()] = true
		}
		if release := releaseOf(r, t.releaseTime(copiesOf(records, c), until)); release.time < c.until && (until == from || endsLater) && !made[release.key()] {
			made[release.key()] = true
			release.flags |= imposed * flags(bit(!t.FirstClaims))
			releases = append(releases, release)
		}
	}
	return releases
}

// sound returns, by workload, the tenures that outlast end and are listed or sent by others. A release ends all of its
// workload's acquires, the sound ones too. It adds to spared those that the source has sent and left out.
func (l Resync) sound(records []record, tenures []tenure, source sourceID, others word, end hop.Time, spared Resync) map[string][]tenure {
	sound, isOwn := map[string][]tenure{}, func(s sourceID) bool { return s == source }
	for _, c := range tenures {
		if r := &records[c.first]; end < c.until && (l[r.fingerprint()] || slices.ContainsFunc(copiesOf(records, c), others)) {
			sound[string(r.workload)] = append(sound[string(r.workload)], c)
			own := *r
			if own.source = source; !l[own.copyFingerprint()] && sentBy(copiesOf(records, c), isOwn) {
				spared[r.fingerprint()] = true
			}
		}
	}
	return sound
}

// soundUntil returns the first instant from a time on at which none of some tenures holds.
func soundUntil(tenures []tenure, at hop.Time) hop.Time {
	for {
		i := slices.IndexFunc(tenures, func(c tenure) bool { return c.from <= at && at < c.until })
		if i < 0 {
			return at
		}
		at = tenures[i].until
	}
}

type listedOwner struct {
	workload string
	party    hop.Party
}

// alone returns the tenures that a source's listed acquires would make without those that it has left out.
func (l Resync) alone(records []record, source sourceID) map[listedOwner][]tenure {
	own := func(r record) bool { return !r.is(isRelease|isClaim) && r.source == source }
	leftOut := func(r record) bool { return own(r) && !l[r.fingerprint()] }
	if !slices.ContainsFunc(records, leftOut) {
		return nil
	}
	kept, tenures := slices.DeleteFunc(slices.Clone(records), leftOut), map[listedOwner][]tenure{}
	for _, c := range appendTenures(nil, kept) {
		if r := &kept[c.record]; own(*r) {
			owner := listedOwner{string(r.workload), r.party}
			tenures[owner] = append(tenures[owner], c)
		}
	}
	return tenures
}

// removeStaleRoutes removes each from a time on, or just after its own, as release 0.4.0 did.
func (t *Table) removeStaleRoutes(listed Resync, end hop.Time) {
	for _, r := range t.routes.records {
		p, from := r.Event.port(), max(end, r.From+1)
		if r.Event.Route.Backend == hop.Unattributed || listed[r.Event.fingerprint()] || t.routes.ports[p].replaced(r.routeCopy, from) {
			continue
		}
		t.mu.Lock()
		t.routes.add(routeRecord{routeCopy: routeCopy{Event: routeEvent{Route{Service: r.Event.Route.Service, Port: r.Event.Route.Port}, from}}, From: from})
		t.routes.resolve(p, from)
		t.mu.Unlock()
	}
}

// Doubt begins the wait for one source to list again in a table that is otherwise sound, and
// returns the resync. That may be one that is kept already for some awaited sources, or nil. What a
// voucher that is not awaited has sent too is sound, unless that has left it out, or this one's leases were stale already.
func (t *Table) Doubt(listed Resync, source string, awaited []string, vouchers map[string]Resync) Resync {
	id, fresh, isAwaited := t.sources.lookup(source), listed == nil, t.oneOf(awaited)
	if fresh {
		listed = t.NewResync()
	}
	vouches := func(r *record) bool {
		leftOut, ok := vouchers[t.sources.name(r.source)]
		return r.source == unknownSource || ok && !leftOut[r.fingerprint()]
	}
	own, others := Resync{}, Resync{}
	mayBeOwn := func(s sourceID) bool { return s == id || s == unknownSource }
	for records := range t.recordsAmong(t.sweepFor(false, mayBeOwn), func(e *event) bool { return mayBeOwn(e.source) && !e.is(isClaim) }) {
		for i := range records {
			switch r := &records[i]; {
			case r.is(isRelease | isClaim):
			case r.source == id:
				own[r.fingerprint()] = true
				delete(listed, r.copyFingerprint())
			case vouches(r):
				others[r.fingerprint()] = true
				if fresh || r.source != unknownSource && !isAwaited(r.source) && !isAwaited(id) {
					listed[r.fingerprint()] = true
				}
			}
		}
		for f := range own {
			if !others[f] {
				delete(listed, f)
			}
		}
		clear(own)
		clear(others)
	}
	for _, r := range t.routes.records {
		if r.Source == id {
			delete(listed, r.fingerprint())
		}
	}
	for _, s := range t.readiness.all {
		if s.Source == id {
			delete(listed, s.fingerprint())
		}
	}
	return listed
}

// Excuse is for a source that will not list after all. It spares the routes that name no source, and may be its own.
func (t *Table) Excuse(listed Resync, source string) {
	for r := range t.sourcelessRoutesOf(source) {
		listed[r.fingerprint()] = true
	}
}

// sourcelessRoutesOf yields the routes that name no source, of the middleboxes that some sources have acquired for.
func (t *Table) sourcelessRoutesOf(sources ...string) iter.Seq[routeRecord] {
	among, theirs := t.oneOf(sources), map[hop.ServiceID]bool{}
	for e := range t.events {
		if e.party.Middlebox() && !e.is(isClaim) && among(e.source) {
			theirs[e.party.Service()] = true
		}
	}
	return slices.Values(slices.DeleteFunc(slices.Clone(t.routes.records), func(r routeRecord) bool {
		return r.Source != unknownSource || !theirs[r.Event.Route.Service]
	}))
}
