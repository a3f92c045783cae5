package lease

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Invariant: a service has a middlebox's role from the first instant at which an acquire with that role
// counts, or a revision with it is possible and counts. So a revision that is replaced in time leaves none.

// noteRole records that a party holds an address from a time on.
func (t *Table) noteRole(p hop.Party, from hop.Time) {
	if p.Middlebox() && from < t.roleSince(p) {
		t.setRole(p, from)
	}
}

// roleSince is hop.Forever for any role but a middlebox's.
func (t *Table) roleSince(p hop.Party) hop.Time {
	if since, known := t.middleboxes[p.Service()]; known && p.Middlebox() {
		return since[p.Role()]
	}
	return hop.Forever
}

func (t *Table) setRole(p hop.Party, from hop.Time) {
	since, known := t.middleboxes[p.Service()]
	if !known {
		since = neverLeased
	}
	t.routes.invalidate(min(from, since[p.Role()]))
	since[p.Role()] = from
	if t.middleboxes[p.Service()] = since; since == neverLeased {
		delete(t.middleboxes, p.Service())
		t.routes.invalidate(0) // Its ports are no longer among the middleboxes' at any time.
	}
}

// noteClaimedRole follows a revision, which has taken the place of another from its from on.
func (t *Table) noteClaimedRole(old, r *record, v *revision) {
	possible := v.Possible.within(v.from, hop.Forever)
	if since := t.roleSince(old.party); old.party.Middlebox() && since >= v.from && (old.party != r.party || !possible.has(since)) {
		t.doubtedRoles[old.party] = true
	}
	if !possible.isEmpty() {
		t.noteRole(r.party, possible.From)
	}
}

// reviewRoles works out again when the doubted roles begin. That is in time that some source has yet to fix,
// so memory has all that it takes but archivedRoles.
func (t *Table) reviewRoles() {
	if len(t.doubtedRoles) == 0 {
		return
	}
	first := map[hop.Party]hop.Time{}
	for p := range t.doubtedRoles {
		if first[p] = hop.Forever; t.archivedRoles[p] != 0 {
			first[p] = t.archivedRoles[p]
		}
	}
	note := func(p hop.Party, from hop.Time) {
		if t.doubtedRoles[p] {
			first[p] = min(first[p], from)
		}
	}
	for records := range t.recordsWhere(func(e *event) bool { return t.doubtedRoles[e.party] }) {
		events, revisions := revisionsOf(records)
		for e := range slices.Values(events) {
			note(e.party, e.from)
		}
		for _, v := range revisions {
			if possible := v.possible(); !possible.isEmpty() {
				note(records[v.record].party, possible.From)
			}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for p, from := range first {
		t.setRole(p, max(from, t.roleSince(p)))
	}
	clear(t.doubtedRoles)
}

// archivedRoles has the first instant at which a party has had its role by the records that were archived
// while sources were passed over. Only those can take a role back in time that is archived.
type archivedRoles map[hop.Party]hop.Time

// note follows the archiving of a record.
func (roles archivedRoles) note(r *record) {
	if roles == nil || !r.party.Middlebox() {
		return
	}
	held := newPeriod(r.from, hop.Forever)
	if r.is(isClaim) {
		said := r.terms()
		held = said.Possible.within(r.from, said.Replaced)
	}
	if !held.isEmpty() {
		roles[r.party] = min(cmp.Or(roles[r.party], hop.Forever), max(held.From, 1))
	}
}
