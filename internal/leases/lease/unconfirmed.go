package lease

import (
	"bytes"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Events come in any order, so one that reaches a restored cluster may have been overtaken by its end,
// which went to the old one. It is unconfirmed until it is listed, or its release has come.

// NoteUnconfirmed adds the acquires and routes from before a time that are new since a size. It returns
// from when the first of them counts, or hop.Forever.
func (t *Table) NoteUnconfirmed(unconfirmed Listing, since Extent, before hop.Time) hop.Time {
	from := hop.Forever
	for r := range t.recordsSince(since) {
		if !r.is(isRelease|isClaim|hasEnd|recalled) && r.party != 0 && r.time < before {
			unconfirmed[r.fingerprint()], from = true, min(from, r.from)
		}
	}
	for _, r := range t.routes.records[since.routes:] {
		if r.Event.Route.Backend != hop.Unattributed && r.Event.Time < before {
			unconfirmed[r.fingerprint()], from = true, min(from, r.From)
		}
	}
	return from
}

// StillUnconfirmed returns those of a source's that have no release.
func (t *Table) StillUnconfirmed(unconfirmed Listing, source string) Listing {
	id, still := t.sources.lookup(source), Listing{}
	for records := range t.recordsWhere(func(e *event) bool { return e.source == id && !e.is(isRelease|isClaim) }) {
		releases := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return !r.is(isRelease) })
		for i := range records {
			r := &records[i]
			if r.is(isRelease|isClaim) || !unconfirmed[r.fingerprint()] {
				continue
			}
			next, _ := slices.BinarySearchFunc(releases, *r, record.compare)
			if next == len(releases) || !bytes.Equal(releases[next].workload, r.workload) {
				still[r.fingerprint()] = true
			}
		}
	}
	for _, r := range t.routes.records {
		if unconfirmed[r.fingerprint()] {
			still[r.fingerprint()] = true
		}
	}
	return still
}

// EndUnconfirmed ends those of a source's that are not listed, as they begin.
func (t *Table) EndUnconfirmed(at Position, unconfirmed, listed Listing, source string, fixedBefore hop.Time) {
	id, still := t.sources.lookup(source), t.StillUnconfirmed(unconfirmed, source)
	t.releaseUnsound(at, listed, id, func(sourceID) bool { return false }, fixedBefore, func(copies []record) bool {
		return still[copies[0].fingerprint()]
	})
	t.withdrawStaleRoutes(listed, id, fixedBefore, func(c routeCopy) bool { return still[c.fingerprint()] })
}
