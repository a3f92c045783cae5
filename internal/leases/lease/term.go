package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file judges a new copy of an acquire by the ends that its copies have.

// A term sums up those ends. No copy holds past cap, and none would past reach.
type term struct{ cap, reach hop.Time }

func termOf(copies []record) term {
	t := term{cap: hop.Forever}
	for i := range copies {
		t = t.with(&copies[i])
	}
	return t
}

func (t term) with(c *record) term {
	if t.reach = max(t.reach, c.end()); !c.is(sighted) {
		t.cap = min(t.cap, c.end())
	}
	return t
}

func (t term) end() hop.Time { return min(t.cap, t.reach) }

// termDiffers returns the first instant at which r's end changes whether its acquire holds, or hop.Forever.
func termDiffers(r *record, copies []record) hop.Time {
	before := termOf(copies)
	if was, is := before.end(), before.with(r).end(); was != is {
		return min(was, is)
	}
	return hop.Forever
}

// repeatsRelease returns the verdict of the copy that r repeats, if its source has sent r's end as a release.
// Imports did so up to release 0.4.1. Of an archived release, all that is known is that it ends r.
func (t *Table) repeatsRelease(r *record, copies []record) (verdict hop.Time, ok bool) {
	if !r.is(hasEnd) || r.is(sighted) && r.from < r.end() {
		return 0, false
	}
	open, release := *r, releaseOf(r, r.end())
	open.flags &^= hasEnd | sighted
	i := slices.IndexFunc(copies, func(c record) bool { return c.isSentAs(&open) })
	if i < 0 || !r.is(ended) && len(t.store.appendCopies(nil, &release)) == 0 {
		return 0, false
	}
	return copies[i].verdict, true
}
