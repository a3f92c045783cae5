package ledger

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A routeChange is an event that was made for a listener. With the zero Backend it is a veto, which
// keeps other sources' routes from holding, unless it is Silent: then the source says nothing more.
type routeChange struct {
	At     hop.Time `json:"at"`
	To     Backend  `json:"to"`
	Silent bool     `json:"silent,omitempty"`
}

func (c routeChange) routed() bool { return c.To != Backend{} }

// An arrival is a member's tenancy, and the routes that the member follows.
type arrival struct {
	*tenancy
	routes map[uint16]Backend
}

func (r *round) arrive(t *tenancy, h *Holder) {
	switch {
	case !h.Member || len(r.routes) == 0:
	case h.RoutesEdited > max(t.Earliest, r.Complete): // It may have run with others.
		r.arrivals = append(r.arrivals, arrival{t, nil})
	default:
		r.arrivals = append(r.arrivals, arrival{t, h.Routes})
	}
}

// noteEdit has a member agree on no route for time that was not watched, if its routes were written in that time.
func (r *round) noteEdit(t *tenancy, h *Holder) {
	if h.Member && h.RoutesEdited > r.Known && r.unwatched() {
		r.arrivals = append(r.arrivals, arrival{&tenancy{Owner: t.Owner, Earliest: r.Known, Latest: t.Latest}, nil})
	}
}

// lastsUntil returns the end of the time in which t bears on routes.
func (r *round) lastsUntil(t *tenancy) hop.Time {
	if t.Latest > r.now {
		return hop.Forever // The snapshots say what holds from now on.
	}
	return t.Latest
}

// doubtRoutes removes routes from the time in which a member that lacks them may have run.
func (r *round) doubtRoutes() {
	if len(r.arrivals) == 0 {
		return
	}
	ports := map[string][]uint16{}
	for l := range r.routes {
		ports[l.Service] = append(ports[l.Service], l.Port)
	}
	for _, a := range r.arrivals {
		for _, port := range ports[a.Service] {
			lacked := func(c routeChange) bool { return c.routed() && c.To != a.routes[port] }
			r.veto(Listener{a.Service, port}, max(a.Earliest, r.Complete), r.lastsUntil(a.tenancy), lacked)
		}
	}
}

// pastOf returns the changes of a listener that still bear on it, oldest first. There is at least one.
func (b *book) pastOf(l Listener) []routeChange {
	if past := b.routes[l]; len(past) > 0 {
		return past
	}
	return []routeChange{{Silent: true}}
}

func (b *book) lastChange(l Listener) routeChange {
	past := b.pastOf(l)
	return past[len(past)-1]
}

// endOf returns when the ith change gives way to the next.
func endOf(past []routeChange, i int) hop.Time {
	if i+1 < len(past) {
		return past[i+1].At
	}
	return hop.Forever
}

// veto overrules the changes of l that match in [from, until). The latest event wins, so it
// takes a veto after each.
func (b *book) veto(l Listener, from, until hop.Time, match func(routeChange) bool) {
	past := b.pastOf(l)
	for i, c := range past {
		at, next := max(from, b.Floor, c.At+1), endOf(past, i)
		if !match(c) || at >= min(next, until) {
			continue
		}
		b.changeRoute(l, routeChange{At: at})
		if c.At = until; until < next {
			b.changeRoute(l, c)
		}
	}
}

func (b *book) changeRoute(l Listener, c routeChange) {
	past := append(slices.Clone(b.pastOf(l)), c)
	slices.SortFunc(past, func(a, b routeChange) int { return cmp.Compare(a.At, b.At) })
	b.routes[l], b.unsaved.routes = past, true
	b.emitRoute(l, c, false)
}

// since returns a copy of a listener's changes from the one that holds at a time.
func since(past []routeChange, at hop.Time) []routeChange {
	for len(past) > 1 && past[1].At <= at {
		past = past[1:]
	}
	return slices.Clone(past)
}

// repeatRoutes adds all that the book says of routes from a time on, and vetoes the time that it has
// forgotten. Events keep their times, since a later one would end another source's route. But
// none is made before floor.
func (b *book) repeatRoutes(from, floor hop.Time) {
	from, floor = max(from, b.Floor), max(floor, b.Floor)
	middleboxes := b.middleboxes()
	for l, past := range b.routes {
		leased := hop.Forever
		for _, t := range middleboxes[l.Service] {
			leased = min(leased, max(t.From, from))
		}
		if past = since(past, from); leased < past[0].At {
			past = slices.Insert(past, 0, routeChange{At: leased})
		}
		if !past[0].Silent {
			past[0].At = max(past[0].At, floor)
		}
		for _, c := range past {
			if !c.Silent || c.At > from { // An older lift has nothing left to lift.
				b.emitRoute(l, c, true)
			}
		}
		b.routes[l], b.unsaved.routes = past, true
	}
}

// renewRoutes says again what the book says of routes from a time on, in events that are new.
func (b *book) renewRoutes(from hop.Time) {
	from = max(from, b.Floor)
	for l, past := range b.routes {
		past = since(past, from)
		for i, c := range past {
			if c.At = max(c.At, from) + 1; !c.Silent && c.At < endOf(past, i) {
				past[i] = c
				b.emitRoute(l, c, true)
			}
		}
		b.routes[l], b.unsaved.routes = past, true
	}
}
