package ledger

import "slices"

// replay takes in a state that a holder had between the last snapshot and this one, as if a snapshot had
// shown just that. The round then finds the addresses gone that the holder has no more, and ends them as usual.
func (r *round) replay(h *Holder) {
	if !h.Member {
		r.notePassing(h)
		return
	}
	owner, _ := r.ownerOf(h)
	for _, t := range r.staysOf(h.Workload) {
		if t.Listed && !slices.ContainsFunc(h.Addresses, func(a Address) bool { return a.Range == t.address }) {
			r.unlisted[h.Workload] = append(r.unlisted[h.Workload], t)
			r.unlist(t, h)
		}
	}
	r.noteListeners(h, owner)
	if !r.follow(h, owner) && !r.bygone(h) {
		r.admit(newcomer{h, owner})
	}
	clear(r.unlisted)
}

// notePassing records that h may have had its addresses at any time since the last snapshot. Nothing dates them better.
func (r *round) notePassing(h *Holder) {
	for _, a := range h.Addresses {
		if r.hadListed(h, a) {
			continue // The last snapshot has given it a tenancy, perhaps under a name that several share.
		}
		t := &tenancy{
			Workload: h.Workload, Owner: h.Owner, Name: h.Name, Node: h.Node, Basis: a.Basis, Machine: h.Machine,
			Earliest: max(r.lastSeen(h), h.Created), From: r.now, Until: r.now, Latest: r.now,
		}
		has := func(old *tenancy) bool { return old.Workload == t.Workload && (old.lasts() || old.Latest == r.now) }
		if t.Earliest < r.now && !slices.ContainsFunc(r.addresses[a.Range], has) {
			t.Since = r.seniority(t, h, 0, a)
			r.add(a.Range, t)
		}
	}
}
