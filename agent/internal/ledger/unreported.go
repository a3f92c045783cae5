package ledger

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file tells the map when a member may have run at an address that was never reported, so that no range names it.

// maxUnreported bounds what each round writes and sends. Past it, times are joined.
const maxUnreported = api.MaxUnreported / 2

// An unreported is such a time. It is kept until the map has taken a progress past it.
type unreported struct {
	Span
	// In has the nodes' ranges that hold the address. Without any, it may be anywhere in the scope.
	In []netip.Prefix `json:"in,omitempty"`
	// Lasts says that it had not ended at the last round.
	Lasts bool `json:"lasts,omitempty"`
}

// noteUnreported adds the strays' times, and the time since the last snapshot if a watch may have missed members in it.
func (r *round) noteUnreported(holders, past []*Holder, unheard bool) {
	all := slices.Clone(r.Unreported)
	for i := range all {
		if all[i].Lasts {
			all[i].Until, all[i].Lasts = r.now, false
		}
	}
	if strays := append(silenced(holders, past), r.strays...); len(strays) > 0 || unheard {
		fences := fencesOf(holders)
		add := func(s Span, in []netip.Prefix) {
			u := unreported{Span: Span{max(s.From, r.Complete, r.start), s.Until}, In: in, Lasts: s.Until == hop.Forever}
			if u.Lasts {
				u.Until = r.now
			}
			if !u.isEmpty() {
				all = append(all, u)
			}
		}
		for _, s := range strays {
			add(s.Span, fences.around(s.Node))
		}
		if unheard {
			add(Span{r.Known, r.now}, fences.aroundAll(holders))
		}
	}
	if all = joined(all, func(a, b unreported) bool { return b.From <= a.Until && slices.Equal(a.In, b.In) }); len(all) > maxUnreported {
		all = joined(all, func(a, b unreported) bool { return (len(a.In) == 0) == (len(b.In) == 0) })
	}
	r.Unreported = all
}

// joined sorts some times, and replaces each run of neighbours that belong together by one that holds them.
func joined(all []unreported, together func(a, b unreported) bool) (fewer []unreported) {
	slices.SortFunc(all, func(a, b unreported) int {
		return cmp.Or(slices.CompareFunc(a.In, b.In, netip.Prefix.Compare), cmp.Compare(a.From, b.From))
	})
	for _, u := range all {
		if len(fewer) == 0 || !together(fewer[len(fewer)-1], u) {
			fewer = append(fewer, u)
			continue
		}
		last := &fewer[len(fewer)-1]
		if last.Span, last.Lasts = last.hull(u.Span), last.Lasts || u.Lasts; !slices.Equal(last.In, u.In) {
			last.In = NewPools(slices.Concat(last.In, u.In)...)
		}
	}
	return fewer
}

// around returns the ranges that hold the addresses of a node's pods, or nil if none are known to.
func (f fences) around(node string) []netip.Prefix {
	if !f.confine(node) {
		return nil
	}
	return f.ranges[node]
}

// aroundAll is around for all the machines among some holders.
func (f fences) aroundAll(holders []*Holder) (ranges []netip.Prefix) {
	for _, h := range holders {
		if h.Machine && h.Node != "" && !f.confine(h.Node) {
			return nil
		} else if h.Machine {
			ranges = append(ranges, f.ranges[h.Node]...)
		}
	}
	return NewPools(ranges...)
}

func (b *state) statedUnreported() (list []api.Unreported) {
	for _, u := range b.Unreported {
		if len(u.In) == 0 {
			list = append(list, api.Unreported{Period: u.period()})
		}
		for _, p := range u.In {
			list = append(list, api.Unreported{Period: u.period(), In: p})
		}
	}
	return list
}

// dropUnreported follows a progress that the map has taken.
func (b *state) dropUnreported(complete hop.Time) {
	b.Unreported = slices.DeleteFunc(slices.Clone(b.Unreported), func(u unreported) bool {
		over := u.Until <= complete && !u.Lasts
		if over {
			b.Dropped = b.Dropped.hull(u.Span)
		}
		return over
	})
}

// earliestOf returns the first time at which a newcomer that dates nothing may have had its addresses.
func (r *round) earliestOf(h *Holder) hop.Time {
	if h.Timeless && r.Known == 0 {
		return max(r.Floor, 1)
	}
	return min(max(r.lastSeen(h), h.Created), r.now)
}
