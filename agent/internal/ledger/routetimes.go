package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A routeChange is an event that was made for a listener. The zero Backend removes its route.
type routeChange struct {
	At hop.Time `json:"at"`
	To Backend  `json:"to"`
}

// An arrival is a member's tenancy, and the routes that the member follows.
type arrival struct {
	*tenancy
	routes map[uint16]Backend
}

func (r *round) arrive(t *tenancy, h *Holder) {
	if h.Member && len(r.routes)+len(r.routeChanges) > 0 {
		r.arrivals = append(r.arrivals, arrival{t, h.Routes})
	}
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
	for l := range r.routeChanges {
		if _, noted := r.routes[l]; !noted {
			ports[l.Service] = append(ports[l.Service], l.Port)
		}
	}
	for _, a := range r.arrivals {
		until := a.Latest
		if until >= r.now {
			until = hop.Forever // The snapshot says what holds from now on.
		}
		for _, port := range ports[a.Service] {
			r.cutRoute(Listener{a.Service, port}, max(a.Earliest, r.Complete), until, a.routes[port], r.now)
		}
	}
}

// pastOf returns the changes of a listener that still bear on it, oldest first. There is at least one.
func (b *book) pastOf(l Listener) []routeChange {
	if past := b.routeChanges[l]; len(past) > 0 {
		return past
	}
	return []routeChange{{0, b.routes[l]}}
}

// cutRoute removes every route of l but one from [from, until). The latest event wins, so it
// takes a removal after each that set a route in that time.
func (b *book) cutRoute(l Listener, from, until hop.Time, but Backend, now hop.Time) {
	past := slices.Clone(b.pastOf(l))
	for i, c := range past {
		next := hop.Forever
		if i+1 < len(past) {
			next = past[i+1].At
		}
		at := max(from, b.Floor, c.At+1)
		if c.To == (Backend{}) || c.To == but || at >= min(next, until) {
			continue
		}
		b.changeRoute(l, routeChange{At: at}, now)
		if until < next {
			b.changeRoute(l, routeChange{until, c.To}, now)
		}
	}
}

func (b *book) changeRoute(l Listener, c routeChange, now hop.Time) {
	past := append(b.pastOf(l), c)
	slices.SortFunc(past, func(a, b routeChange) int { return cmp.Compare(a.At, b.At) })
	if b.routes == nil {
		b.routes = map[Listener]Backend{}
	}
	if b.routes[l] = past[len(past)-1].To; b.routes[l] == (Backend{}) {
		delete(b.routes, l)
	}
	b.routeChanges[l], b.RoutesSince, b.unsaved.routes = past, max(b.RoutesSince, now), true
	b.emitRoute(c.At, l, c.To)
}

// forgetRoutes drops the changes that no later event can come before.
func (b *book) forgetRoutes() {
	for l, past := range b.routeChanges {
		for len(past) > 1 && past[1].At < b.Complete {
			past = past[1:]
		}
		b.routeChanges[l] = past
	}
	maps.DeleteFunc(b.routeChanges, func(_ Listener, past []routeChange) bool { return past[len(past)-1].At < b.Complete })
}
