package shard

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A Renaming gives each service of one cluster its id in another. Several may get the same.
type Renaming func(hop.ServiceID) hop.ServiceID

// Pair renames both ends.
func (to Renaming) Pair(p Pair) Pair { return NewPair(to(p.Caller()), to(p.Callee())) }

// Via renames each middlebox.
func (to Renaming) Via(via collapse.Via) (renamed collapse.Via) {
	for i := range via.Len() {
		renamed += collapse.NewVia(to(via.At(i)))
	}
	return renamed
}

func (to Renaming) party(p hop.Party) hop.Party { return hop.NewParty(to(p.Service()), p.Role()) }

// Rename changes, in place, the ids of a part that has no Targets, Habits or Parties. Sort puts it in order again.
//
// Rename, Sort and Join go by the types of the part's lists, so a new list of a known type needs no code here.
func (p *Part) Rename(to Renaming) {
	for _, field := range reflect.ValueOf(p).Elem().Fields() {
		switch list := field.Interface().(type) {
		case []Edge:
			change(list, func(e *Edge) { e.Pair, e.Via = to.Pair(e.Pair), to.Via(e.Via) })
		case []Way:
			change(list, func(w *Way) { w.Pair, w.Via = to.Pair(w.Pair), to.Via(w.Via) })
		case []Sighting:
			change(list, func(s *Sighting) { s.Pair, s.Via = to.Pair(s.Pair), to.Via(s.Via) })
		case []Hop:
			change(list, func(h *Hop) {
				h.Key, h.Via = hop.NewKey(to.party(h.Key.Caller()), to.party(h.Key.Callee()), h.Key.Port()), to.Via(h.Via)
			})
		case []Link:
			change(list, func(l *Link) { l.Caller, l.Callee = to(l.Caller), to(l.Callee) })
		case []Pair:
			change(list, func(p *Pair) { *p = to.Pair(*p) })
		case []hop.ServiceID:
			change(list, func(s *hop.ServiceID) { *s = to(*s) })
		}
	}
}

func change[T any](list []T, each func(*T)) {
	for i := range list {
		each(&list[i])
	}
}

// Sort puts each list in its order. Rows that compare equal stay apart.
func (p *Part) Sort() {
	for _, field := range reflect.ValueOf(p).Elem().Fields() {
		switch list := field.Interface().(type) {
		case []Edge:
			slices.SortFunc(list, func(a, b Edge) int { return a.Compare(&b) })
		case []Way:
			slices.SortFunc(list, Way.Compare)
		case []Sighting:
			slices.SortFunc(list, func(a, b Sighting) int { return cmp.Or(cmp.Compare(a.Pair, b.Pair), cmp.Compare(a.Via, b.Via)) })
		case []Hop:
			slices.SortFunc(list, func(a, b Hop) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Via, b.Via)) })
		case []Link:
			slices.SortFunc(list, func(a, b Link) int { return cmp.Compare(a.Callee, b.Callee) })
		case []Pair:
			slices.Sort(list)
		case []hop.ServiceID:
			slices.Sort(list)
		}
	}
}

// Join adds the rows of another part, in no order.
func (p *Part) Join(other *Part) {
	to, from := reflect.ValueOf(p).Elem(), reflect.ValueOf(other).Elem()
	for i := range to.NumField() {
		switch to.Field(i).Interface().(type) {
		case []Edge, []Way, []Sighting, []Hop, []Link, []Pair, []hop.ServiceID:
			to.Field(i).Set(reflect.AppendSlice(to.Field(i), from.Field(i)))
		}
	}
}
