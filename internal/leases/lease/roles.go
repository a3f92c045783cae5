package lease

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Invariant: a service has a middlebox's role from the first instant at which an acquire with that role
// counts, or a revision with it is possible and counts. So a revision that is replaced in time leaves none.

// noteRole records that a party holds an address from a time on.
func (t *Table) noteRole(p hop.Party, from hop.Time) {
	if since, suspect := t.rebuilt.Suspects[p]; suspect {
		t.rebuilt.Suspects[p] = min(since, from)
	}
	if p.Middlebox() && from < t.roleSince(p) {
		t.setRole(p, from)
	}
}

// roleSince is hop.Forever for any role but a middlebox's.
func (t *Table) roleSince(p hop.Party) hop.Time {
	if since, rebuilt := t.rebuilt.Since[p]; rebuilt {
		return since
	}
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
	if was, rebuilt := t.rebuilt.Since[p]; rebuilt {
		t.routes.invalidate(min(from, was))
		t.rebuilt.Since[p] = from
		from = min(from, since[p.Role()])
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
	defer t.atOnce()()
	first := t.rolesInMemory(t.doubtedRoles)
	t.mu.Lock()
	defer t.mu.Unlock()
	for p, from := range first {
		t.setRole(p, max(from, t.roleSince(p)))
	}
	clear(t.doubtedRoles)
}

// rolesInMemory returns when each of some parties first has its role, by the records in memory and archivedRoles.
func (t *Table) rolesInMemory(parties map[hop.Party]bool) map[hop.Party]hop.Time {
	first := map[hop.Party]hop.Time{}
	for p := range parties {
		if first[p] = hop.Forever; t.archivedRoles[p] != 0 {
			first[p] = t.archivedRoles[p]
		}
	}
	note := func(p hop.Party, from hop.Time) {
		if parties[p] {
			first[p] = min(first[p], from)
		}
	}
	for records := range t.recordsWhere(func(e *event) bool { return parties[e.party] }) {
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
	return first
}

// rebuiltRoles overrides the middleboxes' times in the windows from From on. Earlier ones may have been sealed, and keep theirs.
type rebuiltRoles struct {
	From  hop.Time
	Since map[hop.Party]hop.Time
	// Suspects has the times that will go into Since, unless the archive has earlier ones.
	Suspects map[hop.Party]hop.Time `cbor:",omitempty"`
}

func (r rebuiltRoles) clone() rebuiltRoles {
	return rebuiltRoles{r.From, maps.Clone(r.Since), maps.Clone(r.Suspects)}
}

// in returns the time from which a party has its role, as that counts for a window.
func (r rebuiltRoles) in(w hop.Window, p hop.Party, otherwise hop.Time) hop.Time {
	if since, rebuilt := r.Since[p]; rebuilt && w.Start() >= r.From {
		return since
	}
	return otherwise
}

// RebuildRoles works the roles out again for the windows from a time on, since release 0.5.0 kept those of claims that were
// replaced in time. A role from before the horizon is suspect if memory has its service only in other roles. All then wait for TakeRoles.
func (t *Table) RebuildRoles(from hop.Time) {
	parties, held := map[hop.Party]bool{}, map[hop.ServiceID]bool{}
	for e := range t.events {
		if !e.is(isRelease) {
			if _, middlebox := t.middleboxes[e.party.Service()]; middlebox {
				held[e.party.Service()] = true
			}
		}
	}
	for s := range t.middleboxes {
		for _, p := range [...]hop.Party{hop.NewParty(s, hop.Proxy), hop.NewParty(s, hop.Gateway)} {
			parties[p] = held[s] || t.roleSince(p) >= t.horizon
		}
	}
	suspects, archived := map[hop.Party]hop.Time{}, false
	for p, since := range t.rolesInMemory(parties) {
		if was := t.roleSince(p); parties[p] && since > max(was, from) && (was >= t.horizon || since == hop.Forever) {
			suspects[p], archived = since, archived || was < t.horizon
		}
	}
	t.mu.Lock()
	t.rebuilt.Suspects = suspects
	t.mu.Unlock()
	if !archived {
		t.TakeRoles(nil, from)
	}
}

// SurveyRoles is Survey for TakeRoles. It returns nil if no role waits for that.
func (t *Table) SurveyRoles() func() ([]hop.Party, error) {
	if len(t.rebuilt.Suspects) == 0 {
		return nil
	}
	segments := t.segments
	return func() ([]hop.Party, error) {
		roles := archivedRoles{}
		for _, s := range segments {
			for r, err := range t.records(s, nil) {
				if err != nil {
					return nil, err
				}
				roles.note(&r)
			}
		}
		return append([]hop.Party{}, slices.Sorted(maps.Keys(roles))...), nil // An entry with a nil list would be empty.
	}
}

// TakeRoles ends the suspect roles that the archive does not bear out, for the windows from a time on. Only the first counts.
func (t *Table) TakeRoles(archived []hop.Party, from hop.Time) {
	suspects := maps.Clone(t.rebuilt.Suspects)
	maps.DeleteFunc(suspects, func(p hop.Party, since hop.Time) bool {
		return slices.Contains(archived, p) || since <= max(t.roleSince(p), from)
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rebuilt.Suspects = nil; len(suspects) > 0 {
		t.rebuilt = rebuiltRoles{From: from, Since: suspects}
		t.routes.invalidate(0)
	}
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
