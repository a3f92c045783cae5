package lease

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// usualEvents is how many records of one address are resolved without allocating.
const usualEvents = 12

// A tenure says that an acquire holds over [from, until). An acquire may have several:
// one while it is plain, and one for each copy that is until released.
type tenure struct {
	from, until hop.Time
	// record is the index of the copy that makes the tenure, and first that of the
	// acquire's first copy.
	record, first int32
	promised      bool
}

// A succession is when a later acquire first counts: any, and one from the same source.
type succession struct{ byAny, bySource hop.Time }

// appendSuccessions appends the succession of each record.
func appendSuccessions(dst []succession, records []record) []succession {
	latestFirst := make([]int32, 0, usualEvents)
	for i := range records {
		dst = append(dst, succession{hop.Forever, hop.Forever})
		if !records[i].is(isRelease) {
			latestFirst = append(latestFirst, int32(i))
		}
	}
	if len(latestFirst) < 2 {
		return dst
	}
	slices.SortFunc(latestFirst, func(a, b int32) int { return cmp.Compare(records[b].time, records[a].time) })
	byAny, bySource, counted := hop.Forever, map[sourceID]hop.Time{}, 0
	for _, i := range latestFirst {
		for ; records[latestFirst[counted]].time > records[i].time; counted++ {
			later := &records[latestFirst[counted]]
			byAny = min(byAny, later.from)
			if from, ok := bySource[later.source]; !ok || later.from < from {
				bySource[later.source] = later.from
			}
		}
		dst[i].byAny = byAny
		if from, ok := bySource[records[i].source]; ok && records[i].source != unknownSource {
			dst[i].bySource = from
		}
	}
	return dst
}

// appendTenures appends the tenures of the acquires among one address's sorted records.
func appendTenures(dst []tenure, records []record) []tenure {
	records, revisions := revisionsOf(records)
	next := appendSuccessions(make([]succession, 0, usualEvents), records)
	if len(records) > 0 && len(revisions) > 0 {
		displaced := newDisplacements(nil, revisions)
		for i := range next {
			next[i].byAny = min(next[i].byAny, displaced.of(records[i].time))
		}
	}
	released := notReleased
	for end := len(records); end > 0; {
		first, last := end-1, &records[end-1]
		for first > 0 && sameEvent(&records[first-1], last) {
			first--
		}
		if end < len(records) && !bytes.Equal(last.workload, records[end].workload) {
			released = notReleased
		}
		if last.is(isRelease) {
			released = releases{last.time, min(released.from, records[first].from), released.from}
		} else {
			dst = appendAcquire(dst, records[first:end], next[first:end], int32(first), released)
		}
		end = first
	}
	return dst
}

// releases sums up a workload's releases from the one at time on. They count from from, and without that one from laterFrom.
type releases struct{ time, from, laterFrom hop.Time }

var notReleased = releases{hop.Forever, hop.Forever, hop.Forever}

// end returns when they end a copy of an acquire. A term may begin at the very instant at which the one before it was released.
func (all releases) end(c *record) hop.Time {
	if c.is(hasEnd) && c.time == all.time {
		return all.laterFrom
	}
	return all.from
}

// appendAcquire appends the tenures of one acquire, given its copies from index first on.
func appendAcquire(dst []tenure, copies []record, next []succession, first int32, released releases) []tenure {
	// Nothing revives an acquire after end. After plainEnd only a promise keeps it.
	end, plainEnd := hop.Forever, next[0].byAny
	var withdrawnAt map[sourceID]hop.Time
	for i := range slices.Backward(copies) { // They are in the order of their from.
		c := &copies[i]
		if c.is(withdrawn) {
			if withdrawnAt == nil {
				withdrawnAt = map[sourceID]hop.Time{}
			}
			withdrawnAt[c.source] = c.from
		}
		end = min(end, max(c.from, min(next[i].bySource, released.end(c))))
		if !c.is(sighted) {
			end = min(end, max(c.from, c.end()))
		}
		if c.is(ended) {
			end = min(end, c.from)
		}
		if c.is(superseded | promised) {
			plainEnd = min(plainEnd, c.from)
		}
	}
	plainUntil, sighting := hop.Time(0), -1
	for i := range copies {
		c := &copies[i]
		if c.is(sighted) && c.from < c.end() { // Its holder was seen there, so nothing ends it early.
			if sighting < 0 || dst[sighting].from != c.from {
				sighting, dst = len(dst), append(dst, tenure{c.from, c.from, first, first, false})
			}
			dst[sighting].until = max(dst[sighting].until, c.end())
		}
		until := min(end, c.end())
		if from := max(c.from, plainUntil); from < min(until, plainEnd) {
			plainUntil = min(until, plainEnd)
			dst = append(dst, tenure{from, plainUntil, first, first, false})
		}
		if at, ok := withdrawnAt[c.source]; ok {
			until = min(until, at)
		}
		if c.flags&(promised|withdrawn) == promised && c.from < until {
			dst = append(dst, tenure{c.from, until, first + int32(i), first, true})
		}
	}
	return dst
}

// What an ownership has in place of an owner.
const (
	nobody    = -1
	twoClaims = -2
	unsure    = -3
)

// An ownership says how one address stands from at on.
type ownership struct {
	at hop.Time
	// owner is the index of the first copy of the owner's acquire, that of its claim, or one of the above.
	owner int32
	// rivals differ only if the two claims are a conflict between sources.
	rivals [2]sourceID
	// unverified is set if the two claims are only a lease of that party and its rival from a restore.
	unverified hop.Party
}

// An edge is the start or the end of the tenure or contender at an index.
type edge struct {
	at    hop.Time
	index int32
	ends  bool
}

func appendEdges(dst []edge, index int, from, until hop.Time) []edge {
	if dst = append(dst, edge{from, int32(index), false}); until != hop.Forever {
		dst = append(dst, edge{until, int32(index), true})
	}
	return dst
}

func sortEdges(edges []edge) {
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
}

// appendOwnership appends an ownership, unless it says the same as the last of those from index start on.
func appendOwnership(dst []ownership, start int, now ownership) []ownership {
	if last := len(dst) - 1; last >= start && dst[last].owner == now.owner && dst[last].rivals == now.rivals && dst[last].unverified == now.unverified {
		return dst
	}
	return append(dst, now)
}

// appendOwnerships appends each change in how an address stands, given its sorted records.
// The first ownership is at its first acquire or claim.
func appendOwnerships(dst []ownership, records []record) []ownership {
	if n := len(records); n > 0 && records[n-1].is(isClaim) {
		return append(dst, ownershipsWithClaims(records, appendEventOwnerships(nil, records))...)
	}
	return appendEventOwnerships(dst, records)
}

// appendEventOwnerships is appendOwnerships for the acquires alone. Claims only end those that yield to them.
func appendEventOwnerships(dst []ownership, records []record) []ownership {
	tenures, edges := appendTenures(make([]tenure, 0, usualEvents), records), make([]edge, 0, 2*usualEvents)
	for i, c := range tenures {
		edges = appendEdges(edges, i, c.from, c.until)
	}
	sortEdges(edges)

	start, leased := len(dst), hop.Forever
	for i := range records {
		if !records[i].is(isRelease | isClaim) {
			leased = min(leased, records[i].from)
		}
	}
	if leased < hop.Forever && (len(edges) == 0 || leased < edges[0].at) {
		dst = append(dst, ownership{at: leased, owner: nobody})
	}
	// holding has the indexes of the tenures that hold, and place where each is in it.
	holding, place := make([]int32, 0, usualEvents), make([]int32, 0, usualEvents)
	place = append(place, make([]int32, len(tenures))...)
	var many *witnesses // Nil until more tenures hold at once than is usual.
	for i, e := range edges {
		if many != nil {
			many.set(e.index, !e.ends)
		}
		if e.ends {
			last := holding[len(holding)-1]
			holding[place[e.index]], place[last] = last, place[e.index]
			holding = holding[:len(holding)-1]
		} else {
			place[e.index], holding = int32(len(holding)), append(holding, e.index)
		}
		if i+1 < len(edges) && edges[i+1].at == e.at {
			continue
		}
		deciding := holding
		if len(holding) > usualEvents {
			if many == nil {
				many = newWitnesses(tenures, records, holding)
			}
			deciding = many.appendTo(nil)
		}
		now := ownership{at: e.at, owner: ownerAmong(deciding, tenures, records)}
		if now.owner == twoClaims {
			now.rivals, now.unverified = rivalsAmong(deciding, tenures, records), unverifiedAmong(holding, tenures, records)
		}
		dst = appendOwnership(dst, start, now)
	}
	return dst
}

// ownerAmong returns an ownership's owner. One workload is one claim, and its latest acquire
// names the service, unless it has two at that instant.
func ownerAmong(holding []int32, tenures []tenure, records []record) int32 {
	if len(holding) == 0 {
		return nobody
	}
	latest := tenures[holding[0]].first
	for _, i := range holding[1:] {
		if !bytes.Equal(records[tenures[i].first].workload, records[latest].workload) {
			return twoClaims
		}
		latest = max(latest, tenures[i].first)
	}
	for _, i := range holding {
		if other := tenures[i].first; other != latest && records[other].time == records[latest].time {
			return twoClaims
		}
	}
	return latest
}

// rivalsAmong returns the lowest source with a promise, and the lowest other source
// whose tenure is for another owner. The order of holding makes no difference.
func rivalsAmong(holding []int32, tenures []tenure, records []record) (rivals [2]sourceID) {
	var first, second *record
	for _, i := range holding {
		if r := &records[tenures[i].record]; tenures[i].promised && !r.isRival() {
			first = lowerSource(first, r)
		}
	}
	for _, i := range holding {
		r := &records[tenures[i].record]
		if first != nil && r.source != first.source && !r.isRival() && (r.party != first.party || !bytes.Equal(r.workload, first.workload)) {
			second = lowerSource(second, r)
		}
	}
	if second == nil {
		return rivals
	}
	return [2]sourceID{first.source, second.source}
}

// lowerSource returns b if a is nil.
func lowerSource(a, b *record) *record {
	if a == nil || cmp.Or(cmp.Compare(b.source, a.source), compareEvents(b, a)) < 0 {
		return b
	}
	return a
}

// stillHolding says of each of one address's sorted records whether it is a copy of an
// acquire that none of them ends before a time.
func stillHolding(records []record, tenures []tenure, before hop.Time) []bool {
	holds := make([]bool, len(records))
	for _, c := range tenures {
		if c.until >= before {
			holds[c.first] = true
		}
	}
	for i := 1; i < len(records); i++ {
		holds[i] = holds[i] || holds[i-1] && sameEvent(&records[i-1], &records[i])
	}
	return holds
}

// An ending sums up archived records of one address, to say what they do to other acquires.
type ending struct {
	acquiredBy map[sourceID]hop.Time
	// began has the start of the latest tenancy, negated.
	began earliestTime
	// released has the releases, in order.
	released []*record
	// latePromises has, of each acquire that is until released and came too late, the time that it missed.
	latePromises []period
}

// newEnding goes by what the records have done before a time.
func newEnding(sorted []record, before hop.Time) ending {
	e := ending{acquiredBy: map[sourceID]hop.Time{}}
	sorted, revisions := revisionsOf(sorted)
	for _, v := range revisions {
		if v.displacesFrom() < before {
			e.began = e.began.with(earliestTime{least: -v.Since, spared: v.startOf})
		}
	}
	for i := range sorted {
		if r := &sorted[i]; !r.is(isRelease) {
			e.acquiredBy[r.source] = max(e.acquiredBy[r.source], r.time)
			e.began = e.began.with(earliestTime{least: -r.time})
			if r.is(promised) && r.time < r.from {
				e.latePromises = append(e.latePromises, newPeriod(r.time, r.from))
			}
		} else {
			e.released = append(e.released, r)
		}
	}
	return e
}

// marks returns the flags that the archived records earn a copy of an acquire, or a revision.
func (e ending) marks(r *record) (marks flags) {
	if r.is(isClaim) {
		c := r.terms()
		return superseded * flags(bit(c.Yields == yieldForGood && c.rank() < -e.began.of(r.tenant())))
	}
	if r.is(isRelease) {
		return 0
	}
	if r.time < -e.began.least {
		marks |= superseded
	}
	if e.releases(r) || r.source != unknownSource && r.time < e.acquiredBy[r.source] {
		marks |= ended
	}
	return marks
}

// releases reports whether the acquire's workload has a release that ends it.
func (e ending) releases(r *record) bool {
	end := sort.Search(len(e.released), func(i int) bool { return bytes.Compare(e.released[i].workload, r.workload) > 0 })
	return end > 0 && e.released[end-1].time >= r.time+hop.Time(bit(r.is(hasEnd))) && bytes.Equal(e.released[end-1].workload, r.workload)
}
