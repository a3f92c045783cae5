package baseline

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// An address is out of character once most of its flows are strays, and those have
	// minVariety, and one more for each usualPerVariety usual flows. A service that starts to
	// make a few new calls has little variety, and goes on with its old ones.
	minVariety      = 3
	usualPerVariety = 4
	// lookBackFlows is how many usual flows in excess end the search for a change of hands.
	lookBackFlows = 32
	// A change is abrupt if the usual flows for each stray fall abruptFall times below those of the
	// priorIntervals before, and missingSamples further.
	priorIntervals, abruptFall, missingSamples = 4, 4, 8
	// An address has surged if its usual flows have grown surge times.
	surge = 4

	// conductIntervals, or 17 s, after a flow show who held its addresses.
	conductIntervals = 8

	// freshFor is how long a lease is taken at its word: it can hardly have ended already.
	freshFor = 2 * time.Minute
	// An address is restless if a whole lease of it fits in calmFor.
	calmFor = 5 * time.Minute

	// Trust measures how unlikely it is that an address has changed hands. Any address gets
	// baseTrust, as few do. It gains one for each sample's worth of usual flows, of which each
	// stray that varied cancels varietyCost: two tenants may share most of their calls.
	// An edge is likely real at fullTrust.
	baseTrust   = 2
	varietyCost = 32
	fullTrust   = 10
	// An address keeps half its baseTrust with mostlyUsual usual flows for each stray.
	mostlyUsual = 3
	// A real call of a service with over fewAddresses soon shows on two of them, while a ghost
	// stays on one. So such an address earns the second half of its trust on harder terms.
	fewAddresses                  = 2
	soleVarietyCost, soleSlowness = 400, 4
)

// A standing is what the lease table says of a tenant.
type standing uint8

const (
	unread   standing = iota
	steady            // It has held the address for a while.
	fresh             // It has just got it.
	restless          // The address changes hands all the time.
	released          // It is nobody, and the address has just been given up.
	ended             // A lease that has come since gives the address to another.
)

// standing reads the leases of a tenant's address up to the end of an interval.
func (j *Judge) standing(t *tenant, i interval) standing {
	at := (i + 1).start() - 1
	from := at.Add(-calmFor)
	if j.established.Get(t.owner.Service()) { // Those are too many to read the archive for.
		from = min(at, max(from, j.leases.Horizon()))
	}
	spans, err := j.leases.Spans(j.spans[:0], t.address, j.position, max(0, from), at+1)
	if err != nil {
		return restless
	}
	j.spans = spans
	return standingOf(spans, t.owner, at, j.usual.Before)
}

// standingOf calls no lease fresh that began before usualBefore, nor short if it is also the address's
// first. A source that has just started leases every address at once, whatever its age.
func standingOf(spans []lease.Span, owner hop.Party, at, usualBefore hop.Time) standing {
	leases := 0
	for i, s := range spans[1:] {
		if first := i == 0 && spans[0].Vacant; !s.Vacant && (!first || s.From >= usualBefore) {
			leases++
		}
	}
	last := spans[len(spans)-1]
	recent := len(spans) > 1 && last.From >= at.Add(-freshFor)
	switch {
	case last.Party != owner:
		return ended
	case owner == 0 && last.Vacant && recent:
		return released
	case leases > 1:
		return restless
	case recent && last.From >= usualBefore:
		return fresh
	}
	return steady
}

// review decides anew, after strays in an interval, whether a tenant's address has changed hands, and when.
func (j *Judge) review(id tenantID, i interval) {
	t, from := &j.tenants[id], j.suspectFrom[id]
	t.due = false
	if t.owner == 0 {
		if from == 0 && j.standing(t, i) == released {
			j.suspect(id, 1)
		}
		return
	}
	switch onset := j.onset(id); {
	case onset == 0 || !j.established.Get(t.owner.Service()):
		j.suspect(id, 0)
	case from != 0:
		j.suspect(id, min(from, onset))
	case j.standing(t, i) != fresh:
		j.suspect(id, onset)
	}
}

// onset returns the interval since which a tenant has been out of character, or 0. It cuts
// where the strays since then most exceed the usual flows, as a cumulative sum test does.
func (j *Judge) onset(id tenantID) (cut interval) {
	var since, best sums
	for i := j.latest; i >= max(1, j.first) && since.usual-since.strays < best.usual-best.strays+lookBackFlows; i-- {
		if since.add(j.get(id, i)); since.strays-since.usual > best.strays-best.usual {
			best, cut = since, i
		}
	}
	if best.variety < minVariety+best.usual/usualPerVariety || !j.abrupt(id, cut-1, best) {
		return 0
	}
	return cut - 1 // That one has flows of both tenants.
}

// abrupt reports whether a tenant's conduct after an interval is a break with that before. An address
// that always has some strays would otherwise be suspected whenever the sample passes over its
// usual flows, and so would one whose calls are replaced one by one.
func (j *Judge) abrupt(id tenantID, at interval, after sums) bool {
	var before sums
	for i := range min(priorIntervals, at) {
		before.add(j.get(id, at-1-i))
	}
	return before.variety < minVariety || after.strays*before.usual >= before.strays*(missingSamples*j.usual.Every+abruptFall*after.usual)
}

// surged reports whether a tenant with varied strays from an interval on had far fewer flows at some
// time before. A new tenant that shares the old one's busiest call shows no other sign.
func (j *Judge) surged(id tenantID, at interval) bool {
	now := j.conduct(id, at)
	if now.variety <= minVariety {
		return false
	}
	usual, watched := 0, 0
	for i := at - 1; i >= max(1, j.first) && j.totals[i%keptIntervals].at == i; i-- {
		if usual, watched = usual+int(j.get(id, i).usual), watched+1; watched%priorIntervals != 0 {
			continue
		}
		if surge*(usual+j.usual.Every)*int(max(1, min(j.latest-at, conductIntervals))) < now.usual*priorIntervals {
			return true
		}
		usual = 0
	}
	return false
}

// conduct sums a tenant's counts from an interval on. The usual flows of the first may
// be from before a change of hands, so they are left out.
func (j *Judge) conduct(id tenantID, from interval) (s sums) {
	for i := from; i <= min(j.latest, from+conductIntervals); i++ {
		if s.add(j.get(id, i)); i == from {
			s.usual = 0
		}
	}
	return s
}

// trust says how surely a tenant that is no suspect still held its address in an interval.
func (j *Judge) trust(id tenantID, i interval) int {
	t := &j.tenants[id]
	switch {
	case id == inRange:
		return fullTrust
	case t.owner == 0:
		return 0
	case !j.established.Get(t.owner.Service()):
		if t.lease == unread {
			t.lease = j.standing(t, i)
		}
		if t.lease == fresh {
			return fullTrust
		}
		return 0
	}
	s := j.conduct(id, i)
	others := max(0, s.variety-1) // One is the edge's own.
	earned := func(cost int) int { return (s.usual - cost*others) / max(j.usual.Every, 4) }
	trust := max(0, baseTrust+earned(varietyCost))
	if s.usual >= mostlyUsual*s.strays { // Where strays are common, no address is free of them.
		trust = max(trust, baseTrust/2)
	}
	if j.sizes.Get(t.owner.Service()) > fewAddresses {
		trust = min(trust, fullTrust/2+max(0, earned(soleVarietyCost)/soleSlowness))
	}
	return min(trust, fullTrust)
}

// character names a tenant's conduct from an interval on.
func (j *Judge) character(id tenantID, i interval) api.Character {
	switch t := &j.tenants[id]; {
	case id == inRange:
		return api.InRange
	case j.suspectIn(id, i) && t.owner == 0:
		return api.Released
	case j.suspectIn(id, i):
		return api.OutOfCharacter
	case j.trust(id, i) <= baseTrust:
		return api.Unclear
	case !j.established.Get(t.owner.Service()):
		return api.NewService
	}
	return api.InCharacter
}
