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

// A claim says that an acquire holds over [from, until). An acquire may have several:
// one while it is plain, and one for each copy that is until released.
type claim struct {
	from, until hop.Time
	// record is the index of the copy that makes the claim, and first that of the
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

// appendClaims appends the claims of one address's sorted records.
func appendClaims(dst []claim, records []record) []claim {
	next := appendSuccessions(make([]succession, 0, usualEvents), records)
	releasedAt := hop.Forever
	for end := len(records); end > 0; {
		first, last := end-1, &records[end-1]
		for first > 0 && sameEvent(&records[first-1], last) {
			first--
		}
		if end < len(records) && !bytes.Equal(last.workload, records[end].workload) {
			releasedAt = hop.Forever
		}
		if last.is(isRelease) {
			releasedAt = min(releasedAt, records[first].from)
		} else {
			dst = appendAcquire(dst, records[first:end], next[first:end], int32(first), releasedAt)
		}
		end = first
	}
	return dst
}

// appendAcquire appends the claims of one acquire, given its copies from index first on.
func appendAcquire(dst []claim, copies []record, next []succession, first int32, releasedAt hop.Time) []claim {
	// Nothing revives an acquire after end. After plainEnd only a promise keeps it.
	end, plainEnd := releasedAt, next[0].byAny
	var withdrawnAt map[sourceID]hop.Time
	for i := range slices.Backward(copies) { // They are in the order of their from.
		c := &copies[i]
		if c.is(withdrawn) {
			if withdrawnAt == nil {
				withdrawnAt = map[sourceID]hop.Time{}
			}
			withdrawnAt[c.source] = c.from
		}
		end = min(end, max(c.from, next[i].bySource))
		if c.is(ended) {
			end = min(end, c.from)
		}
		if c.is(superseded | promised) {
			plainEnd = min(plainEnd, c.from)
		}
	}
	if until := min(end, plainEnd); copies[0].from < until {
		dst = append(dst, claim{copies[0].from, until, first, first, false})
	}
	for i := range copies {
		if copies[i].flags&copyFlags != promised {
			continue
		}
		until := end
		if at, ok := withdrawnAt[copies[i].source]; ok {
			until = min(until, at)
		}
		if copies[i].from < until {
			dst = append(dst, claim{copies[i].from, until, first + int32(i), first, true})
		}
	}
	return dst
}

// What a turn has in place of an owner.
const (
	nobody    = -1
	twoClaims = -2
)

// A turn says how one address stands from at on.
type turn struct {
	at hop.Time
	// owner is the index of the first copy of the owner's acquire, nobody or twoClaims.
	owner int32
	// rivals differ only if the two claims are a conflict between sources.
	rivals [2]sourceID
}

// appendTurns appends each change in how an address stands, given its sorted records.
// The first turn is at its first acquire.
func appendTurns(dst []turn, records []record) []turn {
	type edge struct {
		at    hop.Time
		claim int32
		ends  bool
	}
	claims := appendClaims(make([]claim, 0, usualEvents), records)
	// Each claim has an edge at its start, and one at its end if it has one.
	edges := make([]edge, 0, 2*usualEvents)
	for i, c := range claims {
		edges = append(edges, edge{c.from, int32(i), false})
		if c.until != hop.Forever {
			edges = append(edges, edge{c.until, int32(i), true})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })

	start, leased := len(dst), hop.Forever
	for i := range records {
		if !records[i].is(isRelease) {
			leased = min(leased, records[i].from)
		}
	}
	if leased < hop.Forever && (len(edges) == 0 || leased < edges[0].at) {
		dst = append(dst, turn{at: leased, owner: nobody})
	}
	// holding has the indexes of the claims that hold, and place where each is in it.
	holding, place := make([]int32, 0, usualEvents), make([]int32, 0, usualEvents)
	place = append(place, make([]int32, len(claims))...)
	var many *witnesses // Nil until more claims hold at once than is usual.
	for i, e := range edges {
		if many != nil {
			many.set(e.claim, !e.ends)
		}
		if e.ends {
			last := holding[len(holding)-1]
			holding[place[e.claim]], place[last] = last, place[e.claim]
			holding = holding[:len(holding)-1]
		} else {
			place[e.claim], holding = int32(len(holding)), append(holding, e.claim)
		}
		if i+1 < len(edges) && edges[i+1].at == e.at {
			continue
		}
		deciding := holding
		if len(holding) > usualEvents {
			if many == nil {
				many = newWitnesses(claims, records, holding)
			}
			deciding = many.appendTo(nil)
		}
		now := turn{at: e.at, owner: ownerAmong(deciding, claims, records)}
		if now.owner == twoClaims {
			now.rivals = rivalsAmong(deciding, claims, records)
		}
		if len(dst) == start || dst[len(dst)-1].owner != now.owner || dst[len(dst)-1].rivals != now.rivals {
			dst = append(dst, now)
		}
	}
	return dst
}

// ownerAmong returns a turn's owner. One workload is one claim, and its latest acquire
// names the service, unless it has two at that instant.
func ownerAmong(holding []int32, claims []claim, records []record) int32 {
	if len(holding) == 0 {
		return nobody
	}
	latest := claims[holding[0]].first
	for _, i := range holding[1:] {
		if !bytes.Equal(records[claims[i].first].workload, records[latest].workload) {
			return twoClaims
		}
		latest = max(latest, claims[i].first)
	}
	for _, i := range holding {
		if other := claims[i].first; other != latest && records[other].time == records[latest].time {
			return twoClaims
		}
	}
	return latest
}

// rivalsAmong returns the lowest source with a promise, and the lowest other source
// whose claim is for another owner. The order of holding makes no difference.
func rivalsAmong(holding []int32, claims []claim, records []record) (rivals [2]sourceID) {
	var first, second *record
	for _, i := range holding {
		if r := &records[claims[i].record]; claims[i].promised && !r.isRival() {
			first = lowerSource(first, r)
		}
	}
	for _, i := range holding {
		r := &records[claims[i].record]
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
// acquire that none of them ends.
func stillHolding(records []record, claims []claim) []bool {
	holds := make([]bool, len(records))
	for _, c := range claims {
		if c.until == hop.Forever {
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
	acquired   hop.Time
	acquiredBy map[sourceID]hop.Time
	// released has the releases, in order.
	released []*record
}

func newEnding(sorted []record) ending {
	e := ending{acquiredBy: map[sourceID]hop.Time{}}
	for i := range sorted {
		if r := &sorted[i]; !r.is(isRelease) {
			e.acquired, e.acquiredBy[r.source] = max(e.acquired, r.time), max(e.acquiredBy[r.source], r.time)
		} else {
			e.released = append(e.released, r)
		}
	}
	return e
}

// marks returns the flags that the archived records earn a copy of an acquire.
func (e ending) marks(r *record) (marks flags) {
	if r.is(isRelease) {
		return 0
	}
	if r.time < e.acquired {
		marks |= superseded
	}
	if e.releases(r) || r.source != unknownSource && r.time < e.acquiredBy[r.source] {
		marks |= ended
	}
	return marks
}

// releases reports whether the acquire's workload has a release at or after it.
func (e ending) releases(r *record) bool {
	end := sort.Search(len(e.released), func(i int) bool { return bytes.Compare(e.released[i].workload, r.workload) > 0 })
	return end > 0 && e.released[end-1].time >= r.time && bytes.Equal(e.released[end-1].workload, r.workload)
}
