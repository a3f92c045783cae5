package lease

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// A Claim is an api.Claim as it goes into the control log.
type Claim struct {
	_ struct{} `cbor:",toarray"`
	// Subject is an acquire or a route that says what is claimed. Its Time is the claim's rank.
	Subject Event
	Terms   terms
}

// Newest returns the latest time of which the claim has news: one of its starts, or an end that is past by now.
func (c *Claim) Newest(now hop.Time) hop.Time {
	newest := max(c.Terms.Since, c.Terms.Possible.From, c.Terms.Sure.From)
	for _, end := range []hop.Time{c.Terms.Sure.Until, c.Terms.Possible.Until} {
		if end <= now {
			newest = max(newest, end)
		}
	}
	return newest
}

// terms are what one revision of a claim says of time.
type terms struct {
	ID string `cbor:"1,keyasint,omitempty"`
	// Sure lies inside Possible.
	Sure     period `cbor:"2,keyasint,omitzero"`
	Possible period `cbor:"3,keyasint,omitzero"`
	// Since is 0 if it is not known when the tenancy began.
	Since  hop.Time `cbor:"4,keyasint,omitempty"`
	Yields yield    `cbor:"5,keyasint,omitempty"`

	// Late says that the sender was told that the revision came too late.
	Late bool `cbor:"6,keyasint,omitempty"`
	// Unverified says that Sure ends because a restore may have lost a revision.
	Unverified bool `cbor:"7,keyasint,omitempty"`
	// Replaced is set in the archive, to the time from which a later revision counts.
	Replaced hop.Time `cbor:"-"`
}

// A period is the times in [From, Until). Every empty period is the zero period.
type period struct {
	_           struct{} `cbor:",toarray"`
	From, Until hop.Time
}

func newPeriod(from, until hop.Time) period {
	if from >= until {
		return period{}
	}
	return period{From: from, Until: until}
}

func (p period) isEmpty() bool { return p == period{} }

func (p period) has(t hop.Time) bool { return p.From <= t && t < p.Until }

func (p period) within(from, until hop.Time) period {
	return newPeriod(max(p.From, from), min(p.Until, until))
}

// hull returns the least period that has both.
func (p period) hull(o period) period {
	if p.isEmpty() || o.isEmpty() {
		return cmp.Or(p, o)
	}
	return newPeriod(min(p.From, o.From), max(p.Until, o.Until))
}

// firstDifference returns the first instant that only one of the periods has, or hop.Forever.
func (p period) firstDifference(o period) hop.Time {
	switch {
	case p == o:
		return hop.Forever
	case p.isEmpty() || o.isEmpty():
		return max(p.From, o.From)
	case p.From != o.From:
		return min(p.From, o.From)
	}
	return min(p.Until, o.Until)
}

// A yield is an api.Yield.
type yield uint8

const (
	yieldNever yield = iota
	yieldMeanwhile
	yieldForGood
	// prevail is for the copy of another region's verdict. While it is sure, no other claim or acquire is its rival.
	prevail
	// reserve prevails too, and also over the narrower claims and acquires that are no copies.
	reserve
)

var yields = map[api.Yield]yield{api.YieldMeanwhile: yieldMeanwhile, api.YieldForGood: yieldForGood}

// Prevail has the batch's claims on addresses prevail over all others.
func (b *Batch) Prevail() {
	for i := range b.Claims {
		if c := &b.Claims[i]; c.Subject.isLease() {
			c.Terms.Yields = prevail
			if c.Subject.Service == b.Source && string(c.Subject.Workload) == ReservedWorkload {
				c.Terms.Yields = reserve
			}
		}
	}
}

// newClaim converts a valid claim. The scope must be normal.
func newClaim(c *api.Claim, scope api.Scope) Claim {
	convert := func(p api.Period) period {
		return newPeriod(timeOr(p.From, hop.Forever), timeOr(p.Until, hop.Forever))
	}
	said := terms{ID: c.ID, Sure: convert(c.Sure), Since: timeOr(c.Since, 0), Yields: yields[c.Yields]}
	if said.Sure.isEmpty() {
		said.Since = cmp.Or(said.Since, timeOr(c.Sure.From, 0))
	}
	said.Possible = cmp.Or(convert(c.Possible), said.Sure)
	subject := api.Event{Kind: api.Route, Service: c.Service, Port: c.Port, Backend: c.Backend, BackendPort: c.BackendPort}
	if c.Address.IsValid() {
		subject = api.Event{Kind: api.Acquire, Prefix: c.Address, Workload: c.Workload, Service: c.Service, Role: c.Role, Name: c.Name, Node: c.Node, Zone: c.Zone, Version: c.Version}
	}
	subject.Time = time.Unix(0, int64(said.rank()))
	return Claim{Subject: newEvent(&subject, scope), Terms: said}
}

func timeOr(t time.Time, absent hop.Time) hop.Time {
	if t.IsZero() {
		return absent
	}
	return hop.At(t)
}

// rank returns the time after which another claim must have begun for this one to yield to it.
func (c *terms) rank() hop.Time { return cmp.Or(c.Since, c.Sure.From, c.Possible.From) }

// sureUntil returns the terms with no sure time after end, and the same rank.
func (c terms) sureUntil(end hop.Time) terms {
	if end <= c.Sure.From {
		c.Since = c.rank() // With no sure time, it still displaces nothing.
	}
	c.Sure = c.Sure.within(0, end)
	return c
}

func (c *terms) isSound() bool {
	return len(c.ID) <= api.MaxNameBytes && c.Yields <= reserve && min(c.Since, c.Possible.From) >= 0 &&
		c.Possible == c.Possible.within(0, hop.Forever) && c.Sure == c.Sure.within(c.Possible.From, c.Possible.Until)
}

// firstDifference returns the first instant from a time on of which two revisions say something else, or hop.Forever.
func (c *terms) firstDifference(o *terms, sameOwner bool, from hop.Time) hop.Time {
	differ := func(a, b period) hop.Time {
		return a.within(from, hop.Forever).firstDifference(b.within(from, hop.Forever))
	}
	if !sameOwner {
		return min(differ(c.Possible, period{}), differ(o.Possible, period{}))
	}
	return min(differ(c.Possible, o.Possible), differ(c.Sure, o.Sure))
}

// maxTermsBytes is an ID with its length and a suffix, six times, and a byte of marks.
const maxTermsBytes = 2 + api.MaxNameBytes + 1 + 6*9 + 1

// usualTermsBytes is five times, a short ID and short labels.
const usualTermsBytes = 96

// pack returns what a record's details begin with. See docs/formats/lease-table.md.
func (c *terms) pack() []byte {
	marks := uint64(c.Yields)<<2 | packed.Bit(c.Late)<<1 | packed.Bit(c.Unverified)
	return packed.Append(packed.AppendString(make([]byte, 0, usualTermsBytes), c.ID), marks, uint64(c.Since), uint64(c.Replaced),
		uint64(c.Sure.From), uint64(c.Sure.Until), uint64(c.Possible.From), uint64(c.Possible.Until))
}

func readTerms(in *packed.Reader) terms {
	next := func() hop.Time { return hop.Time(in.Uint()) }
	id, marks := in.Text(), in.Uint()
	return terms{
		ID: id, Yields: yield(marks >> 2), Late: marks&2 != 0, Unverified: marks&1 != 0, Since: next(), Replaced: next(),
		Sure: period{From: next(), Until: next()}, Possible: period{From: next(), Until: next()},
	}
}

// terms returns those of a claim's record.
func (r *record) terms() terms { return readTerms(&packed.Reader{Rest: r.details}) }

func (r *record) claimID() []byte {
	in := packed.Reader{Rest: r.details}
	return in.Bytes(in.Count(1))
}

// withTerms returns a claim's record with other terms.
func (r record) withTerms(c terms) record {
	r.details = append(c.pack(), r.labels()...)
	return r
}

// compareClaims orders the claims of one address and workload. It returns 0 for revisions of one claim.
func compareClaims(a, b *record) int {
	return cmp.Or(cmp.Compare(a.source, b.source), bytes.Compare(a.claimID(), b.claimID()))
}

// A revision is a claim's terms, and the time [from, until) in which they count. At each instant the
// newest revision counts whose from has come. No from is before the time that was fixed as the revision
// came, so a revision never changes fixed time.
type revision struct {
	terms
	from, until hop.Time
	// record is its index among the records that it was read from.
	record int32
	// startOf is its record's tenant if it has only one sure instant, as withStartOf leaves it. That ends no claim of the same tenant.
	startOf tenant
}

// A tenant is a hash of a claim's source, workload and party. It is never 0.
type tenant uint64

func (r *record) tenant() tenant {
	return tenant(mix(uint64(r.source)<<32|uint64(r.party), xxhash.Sum64(r.workload)) | 1)
}

func (v *revision) sure() period { return v.Sure.within(v.from, v.until) }

func (v *revision) possible() period { return v.Possible.within(v.from, v.until) }

// isOver reports whether no time from before on needs the revision, at any position that has all the revisions from before then.
func (v *revision) isOver(before hop.Time) bool {
	return v.until < before || v.from < before && v.Possible.Until <= before
}

// displacesFrom returns when the revision ends what yields to it for good, or hop.Forever. One that
// comes after its sure time is fixed does so all the same, so that an old tenant does not keep the address.
func (v *revision) displacesFrom() hop.Time {
	if at := max(v.from, v.Sure.From); v.Since != 0 && !v.Sure.isEmpty() && at < v.until {
		return at
	}
	return hop.Forever
}

// revisionsOf returns those among one address's sorted records, and the events, which come before them.
func revisionsOf(records []record) (events []record, revisions []revision) {
	first, replaced := len(records), hop.Forever
	for ; first > 0 && records[first-1].is(isClaim); first-- {
		r := &records[first-1]
		if first < len(records) && compareEvents(r, &records[first]) != 0 {
			replaced = hop.Forever
		}
		v := revision{terms: r.terms(), from: r.from, until: replaced, record: int32(first - 1)}
		if r.ref == 0 {
			v.until = v.Replaced
		}
		if min(v.Sure.Until, v.until) == v.Sure.From+1 {
			v.startOf = r.tenant()
		}
		revisions, replaced = append(revisions, v), min(replaced, r.from)
	}
	slices.Reverse(revisions)
	return records[:first], revisions
}

// displacements say when a tenancy that began after some time first counts as sure. They are in the order
// of since, and each at is the least from there on.
type displacements []displacement

type displacement struct {
	since hop.Time
	at    earliestTime
}

// An earliestTime is the least of some times, each of which may spare a tenant.
type earliestTime struct {
	least hop.Time
	// otherwise is the least for the tenant that is spared that one.
	spared    tenant
	otherwise hop.Time
}

func (e earliestTime) of(t tenant) hop.Time {
	if t != 0 && t == e.spared {
		return e.otherwise
	}
	return e.least
}

func (e earliestTime) with(o earliestTime) earliestTime {
	if o.least < e.least {
		e, o = o, e
	}
	e.otherwise = min(e.otherwise, o.of(e.spared))
	return e
}

func newDisplacements(events []record, revisions []revision) (all displacements) {
	for i := range events {
		if !events[i].is(isRelease) {
			all = append(all, displacement{events[i].time, earliestTime{least: events[i].from}})
		}
	}
	for i := range revisions {
		all = append(all, displacement{revisions[i].Since, earliestTime{revisions[i].displacesFrom(), revisions[i].startOf, hop.Forever}})
	}
	slices.SortFunc(all, func(a, b displacement) int { return cmp.Compare(a.since, b.since) })
	for i := len(all) - 2; i >= 0; i-- {
		all[i].at = all[i].at.with(all[i+1].at)
	}
	return all
}

// of returns when a tenancy of that rank is displaced, or hop.Forever.
func (all displacements) of(rank hop.Time) hop.Time { return all.ofTenant(rank, 0) }

func (all displacements) ofTenant(rank hop.Time, t tenant) hop.Time {
	later, _ := slices.BinarySearchFunc(all, rank+1, func(d displacement, since hop.Time) int { return cmp.Compare(d.since, since) })
	if later == len(all) {
		return hop.Forever
	}
	return all[later].at.of(t)
}
