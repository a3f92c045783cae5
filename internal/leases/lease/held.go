package lease

import (
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Held lease is an acquire that has not ended, with a source that has sent it.
type Held struct {
	// Fingerprint is its key in a Listing.
	Fingerprint     uint64
	Source, Service string
}

// HeldBy yields the leases of some sources that hold at a time or later, but for those that an excepted source has sent too.
func (t *Table) HeldBy(sources, excepted []string, at hop.Time) iter.Seq[Held] {
	return func(yield func(Held) bool) {
		isWanted, isExcepted, names := t.oneOf(sources), t.oneOf(excepted), t.Names()
		for records := range t.recordsWhere(func(e *event) bool { return isWanted(e.source) && !e.is(isRelease) }) {
			for _, c := range appendClaims(make([]claim, 0, usualEvents), records) {
				copies := copiesOf(records, c)
				i := slices.IndexFunc(copies, func(r record) bool { return isWanted(r.source) })
				if i < 0 || c.until <= at || sentBy(copies, isExcepted) || copies[i].party.Service() == hop.Unattributed {
					continue
				}
				if r := &copies[i]; !yield(Held{r.fingerprint(), t.sources.name(r.source), names.Name(r.party.Service())}) {
					return
				}
			}
		}
	}
}

// copiesOf returns the copies of a claim's acquire.
func copiesOf(records []record, c claim) []record {
	end := int(c.first)
	for end < len(records) && sameEvent(&records[end], &records[c.first]) {
		end++
	}
	return records[c.first:end]
}

func sentBy(copies []record, match func(sourceID) bool) bool {
	return slices.ContainsFunc(copies, func(r record) bool { return match(r.source) })
}
