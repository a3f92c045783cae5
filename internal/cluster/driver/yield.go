package driver

import (
	"github.com/leasemap/leasemap/internal/cluster/health"
)

// A replica with the longest log may be elected, and then find that it can't read an entry which no
// other voter has. Nothing commits behind that entry. It was never committed itself, unless a second
// disk has failed, so the replica yields: it falls silent as a leader, and does not stand again until
// another's entries have come. It votes by its whole log all along, so Raft's guarantees hold.

// yieldIfStranded yields once the followers have all that they can get, if they can elect one of themselves.
func (r *replica) yieldIfStranded() {
	d, l, dm := r.driver, r.lead, &r.damage
	reach, answering := r.Hard.Commit, 0
	for _, id := range without(r.conf.Voters, d.Store.ID) {
		f := r.follower(id)
		if reach = max(reach, f.match); r.answers(f) {
			answering++
		}
	}
	stranded := r.Hard.Commit < dm.entry && dm.entry <= r.Log.Last().Index && answering > len(r.conf.Voters)/2
	if !stranded || reach != l.reach || l.reachedAt == 0 {
		l.reach, l.reachedAt = reach, d.Now
	} else if d.Now-l.reachedAt >= health.GoneAfter && dm.yielded != l.term {
		d.Log.Warn("giving up the lead, since an uncommitted entry can't be read", "group", d.View.Name(r.ID), "entry", dm.entry)
		dm.yielded, dm.passed = l.term, reach
	}
}

// yields reports whether the log still ends as it did in the term that the replica gave up.
func (r *replica) yields() bool {
	return r.damage.yielded != 0 && r.Log.Last().Term <= r.damage.yielded
}
