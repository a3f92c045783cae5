package lease

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// An event that a restore has lost may have ended any lease or route. Those that no awaited source has sent
// are unverified: each gets a rival, so that it gives no owner or backend until somebody sends it again.
// A release could not be taken back in that way, and would give the address to a wider range.
//
// A lease's rival has its time and its copies, so whatever ends the lease ends that too, but for a release.
// A port's rival is a promised removal from doubtSource, whose events are numbered in place of a time.

const doubtSource = noSource - 1

// A Held lease or route is one that has not ended, with a source that has sent it.
type Held struct{ Source, Service string }

// tenantKey is the same for a workload's acquires and releases of an address.
func (r *record) tenantKey() uint64 {
	return mix(uint64(hashAddress(r.addr)), xxhash.Sum64(r.workload))
}

const rivalPrefix = "(unvouched) "

// rivalName is how the workloads of r's rivals begin.
func (r *record) rivalName() []byte { return fmt.Appendf(nil, "%s%x-", rivalPrefix, r.tenantKey()) }

func (r *record) isRival() bool {
	return r.party == 0 && bytes.HasPrefix(r.workload, []byte(rivalPrefix))
}

// unverifiedAmong returns the party that some tenures would give without the rivals among them, or 0.
func unverifiedAmong(holding []int32, tenures []tenure, records []record) hop.Party {
	if len(holding) > usualEvents {
		return 0
	}
	leases := slices.DeleteFunc(slices.Clone(holding), func(i int32) bool { return records[tenures[i].first].isRival() })
	return ownership{owner: ownerAmong(leases, tenures, records)}.party(records)
}

// held yields the copies of each named acquire that holds at a time or later, and its end.
func (t *Table) held(at hop.Time, wanted func(*event) bool) iter.Seq2[[]record, hop.Time] {
	return func(yield func([]record, hop.Time) bool) {
		for records := range t.recordsWhere(func(e *event) bool { return !e.is(isRelease|isClaim) && wanted(e) }) {
			tenures := appendTenures(make([]tenure, 0, usualEvents), records)
			for i := 0; i < len(tenures); {
				c := tenures[i]
				for ; i < len(tenures) && tenures[i].first == c.first; i++ {
					c.until = max(c.until, tenures[i].until)
				}
				if c.until > at && records[c.first].party != 0 && !yield(copiesOf(records, c), c.until) {
					return
				}
			}
		}
	}
}

// copiesOf returns the copies of a tenure's acquire.
func copiesOf(records []record, c tenure) []record {
	return copiesFrom(records[c.first:], &records[c.first])
}

// copiesFrom returns the copies of r's event that some sorted records begin with.
func copiesFrom(sorted []record, r *record) []record {
	return sorted[:sort.Search(len(sorted), func(i int) bool { return !sameEvent(&sorted[i], r) })]
}

func sentBy(copies []record, match func(sourceID) bool) bool {
	return slices.ContainsFunc(copies, func(r record) bool { return match(r.source) })
}

// Unverified returns the leases and routes from a time on that the awaited sources' resyncs
// will not decide. former has those of the last restore, and listed is nil if none is awaited.
func (t *Table) Unverified(former, listed Resync, awaited []string, from hop.Time) Resync {
	unverified, isAwaited := Resync{}, t.oneOf(awaited)
	isOthers := func(s sourceID) bool { return !isAwaited(s) && (s != unknownSource || listed == nil) }
	leases, owners := t.held(from, func(e *event) bool { return isOthers(e.source) }), map[eventKey][]tenure{}
	ownerOf := func(r *record) eventKey { return eventKey{addr: r.addr, party: r.party, workload: string(r.workload)} }
	for copies, until := range leases {
		if r := &copies[0]; sentBy(copies, isAwaited) {
			owners[ownerOf(r)] = append(owners[ownerOf(r)], tenure{from: max(from, r.from), until: until})
		}
	}
	for copies, until := range leases {
		r := &copies[0]
		// An awaited source gives it the same owner throughout, and the release of that lease would end this one too.
		decides := func(o tenure) bool { return o.from == max(from, r.from) && o.until >= until }
		if sentBy(copies, isOthers) && !sentBy(copies, isAwaited) && (former[r.fingerprint()] || !slices.ContainsFunc(owners[ownerOf(r)], decides)) {
			unverified[r.fingerprint()], unverified[r.tenantKey()] = true, true
		}
	}
	for _, r := range t.routes.records {
		// A resync ends only its own source's copy of a route.
		decided := isAwaited(r.Source) || r.Source == unknownSource && listed != nil && !listed[r.fingerprint()]
		if !decided && t.standsUntil(&r) > max(from, r.From) {
			unverified[r.Event.fingerprint()] = true
		}
	}
	return unverified
}

// rivalsOf returns the records of the rival that an acquire's copies get for [from, until).
func rivalsOf(copies []record, at Position, from, until hop.Time) (rivals []record) {
	workload := fmt.Appendf(copies[0].rivalName(), "%x", mix(copies[0].fingerprint(), mix(uint64(at), uint64(from))))
	for _, c := range copies {
		c.party, c.flags, c.from = 0, c.flags&^(harmless|recalled|sighted), max(c.from, from)
		end := slices.Clone(c.details[:len(c.details)-len(c.labels())])
		rivals = append(rivals, record{fact: c.fact, workload: workload, details: end, verdict: c.from})
	}
	if until < termOf(copies).end() {
		rivals = append(rivals, releaseOf(&rivals[len(rivals)-1], until))
	}
	return rivals
}

// Rival gives each of the unverified leases and routes its rival, from a time on.
func (t *Table) Rival(at Position, unverified Resync, from hop.Time) {
	t.addEach(func(yield func(record) bool) {
		for copies, until := range t.held(from, func(*event) bool { return len(unverified) > 0 }) {
			if unverified[copies[0].fingerprint()] && slices.ContainsFunc(rivalsOf(copies, at, from, until), func(r record) bool { return !yield(r) }) {
				return
			}
		}
	}, func(r *record) { t.addRecord(at, r) })

	starts := map[port]hop.Time{}
	for _, r := range t.routes.records {
		if unverified[r.Event.fingerprint()] && t.standsUntil(&r) > max(from, r.From) {
			noteChange(starts, r.Event.port(), max(from, r.From))
		}
	}
	for _, p := range slices.Sorted(maps.Keys(starts)) {
		t.sayDoubt(p, starts[p], true)
	}
	t.LiftRoutes(unverified, from)
}

func releaseOf(r *record, at hop.Time) record {
	return record{fact: fact{addr: r.addr, time: at, from: at, flags: isRelease}, workload: r.workload, verdict: at}
}

// releaseTime returns the first time from at on at which a release ends some copies of an acquire. None ends a term as that begins.
func (t *Table) releaseTime(copies []record, at hop.Time) hop.Time {
	if !t.FirstClaims && slices.ContainsFunc(copies, func(c record) bool { return c.time == at && c.flags&(hasEnd|sighted) == hasEnd }) {
		return at + 1
	}
	return at
}

// standsUntil returns when a record's route is replaced, displaced by a claim or taken back, or 0 if it has none.
func (t *Table) standsUntil(r *routeRecord) hop.Time {
	if r.Withdrawn || r.Event.Route.Backend == hop.Unattributed {
		return 0
	}
	until, withdrawn := t.routes.withdrawn[r.routeCopy]
	if !withdrawn {
		until = hop.Forever
	}
	h := t.routes.ports[r.Event.port()]
	if !r.Promised && !t.FirstClaims {
		until = min(until, h.displaced.of(r.Event.Time))
	}
	for _, e := range h.events[firstFrom(h.events, r.Event.Time):] {
		if e.ends(r.routeCopy) {
			return min(until, e.From)
		}
	}
	return until
}

// lastDoubt returns doubtSource's last event for a port, or else the zero record.
func (h *portHistory) lastDoubt() (last routeRecord) {
	for _, r := range h.events {
		if r.Source == doubtSource && r.Event.Time > last.Event.Time {
			last = r
		}
	}
	return last
}

// sayDoubt begins or ends a port's rival.
func (t *Table) sayDoubt(p port, from hop.Time, doubts bool) {
	event := routeEvent{Route{Service: hop.ServiceID(p >> 16), Port: uint16(p)}, t.routes.ports[p].lastDoubt().Event.Time + 1}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.routes.add(routeRecord{routeCopy: routeCopy{Event: event, Source: doubtSource, Promised: doubts}, From: from})
	t.routes.resolve(p, from)
}

// LiftRoutes keeps each port's rival to the times in which it needs one.
func (t *Table) LiftRoutes(unverified Resync, fixedBefore hop.Time) {
	var ports []port
	for p, h := range t.routes.ports {
		if h.promising[doubtSource] {
			ports = append(ports, p)
		}
	}
	t.liftRoutes(ports, unverified, fixedBefore)
}

func (t *Table) liftRoutes(ports []port, unverified Resync, fixedBefore hop.Time) {
	slices.Sort(ports)
	for _, p := range slices.Compact(ports) {
		h := t.routes.ports[p]
		if h == nil || !h.promising[doubtSource] {
			continue
		}
		if needed := t.neededDoubts(h, unverified, fixedBefore); !slices.Equal(needed, h.doubts(fixedBefore)) {
			if len(needed) == 0 || needed[0] > fixedBefore {
				t.sayDoubt(p, fixedBefore, false)
			}
			for i, at := range needed {
				t.sayDoubt(p, at, i%2 == 0)
			}
		}
	}
}

// neededDoubts returns when a port's rival must begin and end in turn, from a time on. It stands
// while an unverified route does, unless a sure claim or another copy gives the same route.
func (t *Table) neededDoubts(h *portHistory, unverified Resync, from hop.Time) []hop.Time {
	type span struct {
		from, until hop.Time
		unverified  bool
	}
	spans, instants := map[Route][]span{}, []hop.Time{from}
	for _, doubted := range []bool{true, false} {
		for _, r := range h.events {
			if unverified[r.Event.fingerprint()] != doubted || !doubted && spans[r.Event.Route] == nil {
				continue
			}
			if s := (span{max(from, r.From), t.standsUntil(&r), doubted}); s.from < s.until {
				spans[r.Event.Route], instants = append(spans[r.Event.Route], s), append(instants, s.from, s.until)
			}
		}
	}
	for i, v := range routeRevisions(h.claims) {
		if route, sure := h.claims[i].Route, v.sure().within(from, hop.Forever); !sure.isEmpty() && spans[route] != nil {
			spans[route], instants = append(spans[route], span{sure.From, sure.Until, false}), append(instants, sure.From, sure.Until)
		}
	}
	return changesOf(instants, func(at hop.Time) bool {
		for _, same := range spans {
			stands := func(doubted bool) bool {
				return slices.ContainsFunc(same, func(s span) bool { return s.unverified == doubted && s.from <= at && at < s.until })
			}
			if stands(true) && !stands(false) {
				return true
			}
		}
		return false
	})
}

// doubts returns when a port's rival begins and ends in turn, from a time on.
func (h *portHistory) doubts(from hop.Time) []hop.Time {
	var said []routeRecord
	instants := []hop.Time{from}
	for _, r := range h.events {
		if r.Source == doubtSource {
			said, instants = append(said, r), append(instants, max(from, r.From))
		}
	}
	return changesOf(instants, func(at hop.Time) bool {
		var last routeRecord
		for _, r := range said {
			if r.From <= at && r.Event.Time > last.Event.Time {
				last = r
			}
		}
		return last.Promised
	})
}

// changesOf returns the instants at which a test becomes true and false in turn.
func changesOf(instants []hop.Time, test func(hop.Time) bool) (changes []hop.Time) {
	slices.Sort(instants)
	for _, at := range slices.Compact(instants) {
		if at != hop.Forever && test(at) == (len(changes)%2 == 0) {
			changes = append(changes, at)
		}
	}
	return changes
}

// Vouch follows a batch that has been applied, whoever has sent it. It ends the rivals of all that
// the batch has sent again or ended, and reports whether any was sent again.
func (t *Table) Vouch(at Position, unverified Resync, b *Batch, fixedBefore hop.Time) bool {
	before := len(unverified)
	if before == 0 {
		return false
	}
	var ports []port
	var events []record
	for i := range b.Events {
		switch e := &b.Events[i]; e.Kind {
		case route:
			event := t.routeCopy(b, e).Event
			delete(unverified, event.fingerprint())
			ports = append(ports, event.port())
		case acquire, release:
			r := t.record(b, e)
			if e.Kind == release && unverified[r.tenantKey()] || unverified[r.fingerprint()] {
				delete(unverified, r.fingerprint())
				events = append(events, r)
			}
			for _, part := range r.renewal(unverified) {
				delete(unverified, part.fingerprint())
				events = append(events, part)
			}
		case unready, ready:
		}
	}
	for i := range b.Claims {
		if e := &b.Claims[i].Subject; e.Kind == route {
			ports = append(ports, t.routeCopy(b, e).Event.port())
		}
	}
	t.addRecords(at, t.lifts(events, fixedBefore))
	t.liftRoutes(ports, unverified, fixedBefore)
	return len(unverified) < before
}

// renewal returns the unverified acquires that release 0.4.1 has imported in r's place, since r began at the instant of its
// workload's release. They say no more than r does, and their rivals keep the import from seeing that it needs them.
func (r *record) renewal(unverified Resync) (parts []record) {
	again, standIn := *r, *r
	if again.time++; !r.is(isRelease) && unverified[again.fingerprint()] {
		parts = append(parts, again)
		if standIn.workload = fmt.Appendf(nil, "renewal-%.6x", sha256.Sum256(r.workload)); unverified[standIn.fingerprint()] {
			parts = append(parts, standIn)
		}
	}
	return parts
}

// lifts returns the releases of the rivals that some events end. It reads each address once.
func (t *Table) lifts(events []record, fixedBefore hop.Time) (releases []record) {
	byRival, read := map[string][]record{}, map[eventKey]bool{}
	for _, e := range events {
		name := string(e.rivalName())
		byRival[name] = append(byRival[name], e)
	}
	for _, e := range events {
		if key := (eventKey{addr: e.addr}); !read[key] {
			read[key] = true
			releases = t.appendLifts(releases, t.store.appendRecords(nil, e.addr, newest, 0, hop.Forever), byRival, fixedBefore)
		}
	}
	return releases
}

// appendLifts appends those among one address's records. byRival has the events under their rivalName.
func (t *Table) appendLifts(dst, records []record, byRival map[string][]record, fixedBefore hop.Time) []record {
	slices.SortFunc(records, record.compare)
	for _, c := range appendTenures(make([]tenure, 0, usualEvents), records) {
		rival, end := &records[c.first], c.until
		events := byRival[string(rival.workload[:bytes.LastIndexByte(rival.workload, '-')+1])]
		for i := range events {
			if e := &events[i]; e.time == rival.time || e.is(isRelease) && e.time > rival.time {
				end = min(end, t.releaseTime(copiesOf(records, c), max(e.time, c.from, fixedBefore)))
			}
		}
		if release := releaseOf(rival, end); end < c.until && (len(dst) == 0 || !sameEvent(&dst[len(dst)-1], &release)) {
			dst = append(dst, release)
		}
	}
	return dst
}

// StillUnverified returns those of the unverified leases and routes that hold at a time or later.
func (t *Table) StillUnverified(unverified Resync, at hop.Time) (Resync, map[Held]bool) {
	still, held, names := Resync{}, map[Held]bool{}, t.Names()
	if t.noteUnverifiedClaims(held, at); len(unverified) == 0 {
		return still, held
	}
	for copies := range t.held(at, func(e *event) bool { return e.party == 0 }) { // Where a rival is.
		if r := &copies[0]; unverified[r.fingerprint()] {
			still[r.fingerprint()], still[r.tenantKey()] = true, true
			held[Held{t.sources.name(r.source), names.Name(r.party.Service())}] = true
		}
	}
	for _, r := range t.routes.records {
		if unverified[r.Event.fingerprint()] && t.standsUntil(&r) > at {
			still[r.Event.fingerprint()] = true
			held[Held{t.sources.name(r.Source), names.Name(r.Event.Route.Service)}] = true
		}
	}
	return still, held
}
