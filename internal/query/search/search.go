package search

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

const (
	maxSuggestions = 5
	// maxTypos bounds the edits between a name and a suggestion. A short name
	// gets one for every three letters.
	maxTypos = 3
)

// Find returns the first limit names that contain typed, or all if limit is zero, and how
// many there are. Those that start with it come first, and then the shorter ones. If nothing
// was typed, they are in order.
func (x *Index) Find(typed string, limit int) (found []Name, total int) {
	letters, best := []rune(strings.ToLower(typed)), ranking{index: x, limit: limit}
	for s, chunks := range x.chunks {
		for _, c := range chunks {
			starting, others := c.containing(letters)
			total += starting.len() + others.len()
			best.add(c, &starting, s.whole.bytes*min(1, len(letters)))
			best.add(c, &others, api.MaxNameBytes+s.whole.bytes)
		}
	}
	return best.list(), total
}

// Suggest returns a few names that differ from typed by a few slips, with or without their
// namespace, and then some that contain it.
func (x *Index) Suggest(typed string) (names []string) {
	typed = strings.ToLower(typed)
	letters, typos := []rune(typed), min(maxTypos, max(1, len(typed)/3))
	var a aligner
	// Each round finds the names of those before it again, and they are fewer than are wanted.
	for edits := 0; edits <= typos+1 && len(names) < maxSuggestions; edits++ {
		best := ranking{index: x, limit: len(names) + maxSuggestions}
		for s, chunks := range x.chunks {
			for _, c := range chunks {
				if edits > typos {
					found, others := c.containing(letters)
					add(found[:], &others)
					best.add(c, &found, s.whole.bytes)
					continue
				}
				var found set
				for _, skipped := range slices.Compact([]size{{}, s.namespace}) {
					if longer := s.whole.bytes - skipped.bytes - len(typed); -typos <= longer && longer <= typos {
						near := a.within(c, skipped.runes, letters, edits)
						add(found[:], &near)
					}
				}
				best.add(c, &found, 0)
			}
		}
		for _, n := range best.list() {
			if len(names) < maxSuggestions && !slices.Contains(names, n.Name) {
				names = append(names, n.Name)
			}
		}
	}
	return names
}

// A ranking keeps the first names by distance and then by name.
type ranking struct {
	index *Index
	limit int
	first []ranked
	// floor is the last of the first as of their latest cut, or nil.
	floor *ranked
}

type ranked struct {
	distance int
	Name
}

func compareRanked(a, b ranked) int {
	return cmp.Or(cmp.Compare(a.distance, b.distance), byName(a.Name, b.Name))
}

// add offers some names of a chunk. It looks up few of them, since they are in order.
func (r *ranking) add(c *chunk, names *set, distance int) {
	for id := range c.members(names) {
		next := ranked{distance, Name{id, r.index.name(id)}}
		if r.floor != nil && compareRanked(next, *r.floor) > 0 {
			return
		}
		if r.first = append(r.first, next); r.limit > 0 && len(r.first)/2 >= r.limit {
			r.cut()
		}
	}
}

func (r *ranking) cut() {
	slices.SortFunc(r.first, compareRanked)
	if r.limit > 0 && len(r.first) > r.limit {
		r.first, r.floor = r.first[:r.limit], new(r.first[r.limit-1])
	}
}

func (r *ranking) list() []Name {
	r.cut()
	names := make([]Name, len(r.first))
	for i := range names {
		names[i] = r.first[i].Name
	}
	return names
}
