package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A routeClaim says that a listener surely forwards to a backend for a time. With the zero Backend
// it says that the backend is not known. The map then follows no route, whichever source has sent one.
//
// Each of a listener's backends has its own claims, so one that comes or goes revises no other's.
//
// Invariant: of a listener's claims that last, no two have one backend, and one that is not known is alone.
type routeClaim struct {
	ID claimID `json:"id"`
	Span
	To Backend `json:"to,omitzero"`
	// Since is as a tenancy's.
	Since hop.Time `json:"since,omitempty"`
	// Unsure says that the listener only may have forwarded there. One that lasts is a virtual IP's, whose last backends are in doubt.
	Unsure bool `json:"unsure,omitempty"`
	// VirtualIP is the workload whose listener it is, if any.
	VirtualIP string `json:"front,omitempty"`
}

func (c routeClaim) lasts() bool { return c.Until == hop.Forever }

func (c routeClaim) known() bool { return c.To != Backend{} }

func (c routeClaim) sure() bool { return c.known() && !c.Unsure }

func anyRouteClaim(routeClaim) bool { return true }

// everyPort is that of the listener whose claims say when the fleet has a middlebox of the service, or a virtual IP of one. The map then
// follows another fleet's route only on a port for which this one has the same.
const everyPort = 0

// appendRoutes appends the claims on a listener.
func (v view) appendRoutes(dst []api.Claim, l Listener, claims []routeClaim) []api.Claim {
	for _, c := range claims {
		times := claim{ID: c.ID, Possible: c.Span}
		if c.sure() {
			times.Sure = c.Span
		}
		subject := api.Claim{Service: l.Service, Port: l.Port, Backend: c.To.Service, BackendPort: c.To.Port}
		if l.Port == everyPort {
			subject.Port, subject.Backend = api.SharedPort, l.Service
		}
		dst = append(dst, v.claim(subject, times, c.Since))
		if c.Unsure && c.VirtualIP != "" { // It may as well lead to a backend that was never seen.
			dst = append(dst, v.claim(api.Claim{Service: l.Service, Port: l.Port}, times, 0))
		}
	}
	return dst
}

func (b *state) setRouteClaims(l Listener, claims []routeClaim) {
	b.routes[l], b.unsaved.listeners[l], b.unsent.listeners[l] = claims, true, true
	b.backlog++
}

func (b *state) addRouteClaim(l Listener, c routeClaim) {
	c.ID = b.newID()
	b.setRouteClaims(l, append(b.routes[l], c))
}

// endRouteClaims ends the claims of l that last and match.
func (b *state) endRouteClaims(l Listener, at hop.Time, match func(routeClaim) bool) {
	claims := b.routes[l]
	for i, c := range claims {
		if c.lasts() && match(c) {
			claims[i].Until = max(at, c.From)
			b.setRouteClaims(l, claims)
		}
	}
}

// doubt says that the backend of l is not known for a time, but for what the claims that match cover.
func (b *state) doubt(l Listener, s Span, match func(routeClaim) bool) {
	s.From = max(s.From, b.Floor)
	for _, c := range slices.SortedFunc(slices.Values(b.routes[l]), func(a, b routeClaim) int { return cmp.Compare(a.From, b.From) }) {
		if match(c) && c.meets(s) {
			if s.From < c.From {
				b.addRouteClaim(l, routeClaim{Span: Span{s.From, c.From}})
			}
			s.From = c.Until
		}
	}
	if !s.isEmpty() {
		b.addRouteClaim(l, routeClaim{Span: s})
	}
}

// A dissent is a time in which a member of a service is known to have followed no routes but these.
type dissent struct {
	Span
	routes map[uint16]Backend
}

// noteRoutes notes what a member's routes say of a time that earlier snapshots did not show it in.
func (r *round) noteRoutes(h *Holder, service string, s Span) {
	if h.Member && len(r.routes) > 0 && !s.isEmpty() {
		r.dissents[service] = append(r.dissents[service], dissent{s, h.Routes}, dissent{s.within(Span{0, h.RoutesEdited}), nil})
	}
}

// noteEditedRoutes notes all of t since the last snapshot if h's routes were edited in it. h may have no say in this snapshot's routes.
func (r *round) noteEditedRoutes(h *Holder, t *tenancy) {
	if edit := r.unwatched(h, h.RoutesEdited); !edit.isEmpty() {
		r.noteRoutes(h, t.Service, Span{edit.From, r.now}.within(Span{t.Earliest, t.Latest}))
	}
}

func (r *round) noteListeners(h *Holder, owner Owner) {
	if len(h.Addresses) > 0 {
		for port := range h.Routes {
			r.listeners[Listener{owner.Service, port}] = true
		}
		if (h.Member || h.Front != nil) && isMiddlebox(owner.Role) {
			r.listeners[Listener{owner.Service, everyPort}] = true
		}
	}
}

// restateRoutes has the listeners that only keep what is on record want that by name, so that it begins again if it is interrupted.
func (r *round) restateRoutes(listeners []Listener) {
	for _, l := range listeners {
		if to, stays := r.wanted[l]; stays && to.Service == "" {
			r.wanted[l] = Backend{Service: strings.Join(r.sureBackends(l), ",")}
		}
	}
}

// setFrontedRoutes sets the wanted routes.
//
// Invariant: a route goes on from the last snapshot only under the virtual IP that had it, and only if that has led nowhere else since.
func (r *round) setFrontedRoutes(holders []*Holder) {
	virtualIPs := map[Listener][]string{}
	for _, h := range holders {
		for i := 0; h.Front != nil && i < len(h.Front.Listeners); i++ {
			l := h.Front.Listeners[i]
			virtualIPs[l] = append(virtualIPs[l], h.Workload)
			r.endRerouted(l, h.Front)
		}
	}
	for l, own := range virtualIPs {
		r.endRouteClaims(l, r.Known, func(c routeClaim) bool { return c.VirtualIP != "" && !slices.Contains(own, c.VirtualIP) })
	}
	r.setRoutes(r.wanted)
	for l, own := range virtualIPs {
		for i, c := range r.routes[l] {
			if c.VirtualIP == "" && c.lasts() && c.known() {
				r.routes[l][i].VirtualIP, r.unsaved.listeners[l] = own[0], true
			}
		}
	}
}

// endRerouted ends a listener's routes at the last snapshot, if it has had backends since that this one may not show. If those were all
// of the one service on record, that is still its last.
func (r *round) endRerouted(l Listener, f *VirtualIP) {
	if rest := f.Rerouted.Remaining; f.Rerouted.Shrunk > r.Known && r.wanted[l].Service == "" && !slices.Contains(rest, "") {
		r.endRouteClaims(l, r.Known, func(c routeClaim) bool { return c.known() && !slices.Contains(rest, c.To.Service) })
	}
	rerouted, elsewhere := false, false
	for service, at := range f.Rerouted.Got {
		if at > r.Known {
			differs := func(c routeClaim) bool { return c.lasts() && c.To.Service != service }
			rerouted, elsewhere = true, elsewhere || slices.ContainsFunc(r.routes[l], differs)
		}
	}
	if !rerouted {
		return
	}
	if !elsewhere {
		r.restateRoutes([]Listener{l})
	}
	r.endRouteClaims(l, r.Known, routeClaim.sure)
}

// setRoutes makes routes the only ones from now on. One that ends is sure only up to the last snapshot.
func (r *round) setRoutes(routes map[Listener]Backend) {
	for l := range r.routes {
		for _, d := range r.dissents[l.Service] {
			agrees := func(c routeClaim) bool { return !c.known() || c.To == d.routes[l.Port] }
			for _, c := range r.routes[l] {
				if !agrees(c) {
					r.doubt(l, d.within(c.Span).within(Span{r.Complete, r.now}), agrees)
				}
			}
		}
		to, stays := routes[l]
		r.endRouteClaims(l, r.Known, func(c routeClaim) bool {
			return c.known() && (!stays || to.Service != "" && (c.Unsure || !to.has(c.To)))
		})
	}
	for l, to := range routes {
		for backend := range to.each {
			r.beginRoute(l, backend)
		}
	}
}

// beginRoute has l forward to a backend from now on, unless it does. A route that a new state finds has no Since.
func (r *round) beginRoute(l Listener, to Backend) {
	next := routeClaim{Span: Span{r.now, hop.Forever}, To: to, Since: r.Known}
	for _, c := range r.routes[l] {
		switch {
		case c.To == to && c.lasts():
			return
		case c.To == to:
			next.Since = c.Since
		case c.known():
			next.Since = r.Known
		}
	}
	r.endRouteClaims(l, r.now, func(c routeClaim) bool { return !c.known() })
	r.addRouteClaim(l, next)
}

func isMiddlebox(role api.Role) bool { return role == api.RoleProxy || role == api.RoleGateway }

// middleboxes returns the tenancies of proxies and gateways by service. A virtual IP forwards nothing itself, but the calls
// that one rejects for a middlebox are judged by the middlebox's routes.
func (b *state) middleboxes() map[string]tenancies {
	found := map[string]tenancies{}
	for _, ts := range b.addresses {
		for _, t := range ts {
			if isMiddlebox(t.Role) {
				found[t.Service] = append(found[t.Service], t)
			}
		}
	}
	return found
}

// doubtForgotten is doubtUnrouted for the past from a time on, for a map that lacks the routes that the state has forgotten.
func (b *state) doubtForgotten(from hop.Time) {
	middleboxes := b.middleboxes()
	for l := range b.routes {
		for _, t := range middleboxes[l.Service] {
			b.doubt(l, Span{t.From, t.Latest}.within(Span{from, b.Complete}), anyRouteClaim)
		}
	}
}

// doubtUnrouted keeps other sources' routes from the calls of this fleet's middleboxes, which may send them
// elsewhere. While one of those holds an address, each port of its service that the state or a holder knows of has a claim.
func (r *round) doubtUnrouted() {
	for l := range r.routes {
		r.listeners[l] = true
	}
	if len(r.listeners) == 0 {
		return
	}
	middleboxes := r.middleboxes()
	for l := range r.listeners {
		forwards, left := false, r.Complete
		for _, t := range middleboxes[l.Service] {
			if l.Port != everyPort && t.Version != 0 {
				continue
			}
			s := Span{max(t.From, r.Complete), t.Latest}
			if left = max(left, t.Latest); t.Latest > r.now {
				s.Until, forwards = hop.Forever, true // Later snapshots end it.
			}
			r.doubt(l, s, anyRouteClaim)
		}
		if l.Port != everyPort {
			left = r.now
		}
		r.endRouteClaims(l, left, func(c routeClaim) bool { return !c.known() && !forwards })
		if r.unsent.listeners[l] {
			continue
		}
		had := len(r.routes[l])
		r.routes[l] = slices.DeleteFunc(r.routes[l], func(c routeClaim) bool { return c.Until < r.acknowledged })
		if len(r.routes[l]) < had {
			r.unsaved.listeners[l] = true
		}
		if len(r.routes[l]) == 0 {
			delete(r.routes, l)
		}
	}
}
