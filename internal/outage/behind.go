package outage

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A regular is a path that has been behind a relay in a settled window, with the latest hour in which it was.
type regular struct {
	_ struct{} `cbor:",toarray"`
	Path
	Hour hop.Window
}

// withoutGhosts returns a copy of the entries that count for a relay. As with a service's own callers, only a settled window makes one known.
func (j *judging) withoutGhosts(p *path, entries []Entry) []Entry {
	find := func(e *Entry) (int, bool) {
		return slices.BinarySearchFunc(p.Regulars, e, func(r regular, e *Entry) int { return r.Compare(e.Path) })
	}
	if j.w.Finality == Open {
		return slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
			_, known := find(&e)
			return !known
		})
	}
	var all []regular
	now := j.w.At / hour * hour
	for i := range entries {
		if at, known := find(&entries[i]); !known || p.Regulars[at].Hour != now {
			all = append(all, regular{Path: entries[i].Path, Hour: now})
		}
	}
	if len(all) > 0 {
		all = append(all, p.Regulars...)
		slices.SortStableFunc(all, func(a, b regular) int { return a.Compare(b.Path) })
		all = slices.CompactFunc(all, func(a, b regular) bool { return a.Path == b.Path })
		p.Regulars = slices.DeleteFunc(all, func(r regular) bool { return now-r.Hour > day })
	}
	return slices.Clone(entries)
}
