// Package search finds services by a part of their name, or by a name with a few slips in
// it, whatever their case.
package search

import (
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Name is a service's name and its id.
type Name struct {
	ID   hop.ServiceID
	Name string
}

// An Index takes under a byte for each letter of its names, and four for each id. It is
// immutable, and the zero value is empty.
type Index struct {
	chunks map[shape][]*chunk // Each list is in order.
	name   func(hop.ServiceID) string
}

// With returns x without some names and with others. It shares the chunks that neither
// touches. Name must go on giving the name of every id in the result.
func (x *Index) With(removed, added []Name, name func(hop.ServiceID) string) *Index {
	next := &Index{chunks: map[shape][]*chunk{}, name: name}
	maps.Copy(next.chunks, x.chunks)
	changes := map[shape]*change{}
	of := func(n Name) *change {
		s := shapeOf(n.Name)
		if changes[s] == nil {
			changes[s] = &change{}
		}
		return changes[s]
	}
	for _, n := range removed {
		c := of(n)
		c.removed = append(c.removed, n)
	}
	for _, n := range added {
		c := of(n)
		c.added = append(c.added, n)
	}
	for s, c := range changes {
		if next.chunks[s] = c.apply(s, x.chunks[s], name); len(next.chunks[s]) == 0 {
			delete(next.chunks, s)
		}
	}
	return next
}

// A change is to the names of one shape.
type change struct{ removed, added []Name }

func byName(a, b Name) int { return strings.Compare(a.Name, b.Name) }

func (c *change) apply(s shape, chunks []*chunk, name func(hop.ServiceID) string) (next []*chunk) {
	slices.SortFunc(c.removed, byName)
	slices.SortFunc(c.added, byName)
	var pending []Name // Too few for a chunk of their own.
	for i, old := range chunks {
		own := *c
		if i+1 < len(chunks) {
			own = c.before(chunks[i+1].first)
		}
		c.removed, c.added = c.removed[len(own.removed):], c.added[len(own.added):]
		if len(pending)+len(own.removed)+len(own.added) == 0 {
			next = append(next, old)
			continue
		}
		if pending = own.appendChanged(pending, old, name); len(pending) >= maxChunk/4 {
			next, pending = appendChunks(next, s, pending), pending[:0]
		}
	}
	return appendChunks(appendChunks(next, s, pending), s, c.added)
}

// before returns the part of a sorted change that is before a name.
func (c *change) before(name string) change {
	cut := func(names []Name) []Name {
		n, _ := slices.BinarySearchFunc(names, Name{Name: name}, byName)
		return names[:n]
	}
	return change{cut(c.removed), cut(c.added)}
}

// appendChanged appends a chunk's names with a sorted change made, in order.
func (c *change) appendChanged(dst []Name, old *chunk, name func(hop.ServiceID) string) []Name {
	removed, added := c.removed, c.added
	for _, id := range old.ids {
		if len(removed) > 0 && removed[0].ID == id {
			removed = removed[1:]
			continue
		}
		kept := Name{id, name(id)}
		for ; len(added) > 0 && added[0].Name < kept.Name; added = added[1:] {
			dst = append(dst, added[0])
		}
		dst = append(dst, kept)
	}
	return append(dst, added...)
}

// appendChunks appends the fewest chunks of equal size that hold the sorted names.
func appendChunks(dst []*chunk, s shape, names []Name) []*chunk {
	for left := (len(names) + maxChunk - 1) / maxChunk; left > 0; left-- {
		n := len(names) / left
		dst, names = append(dst, newChunk(s, names[:n])), names[n:]
	}
	return dst
}
