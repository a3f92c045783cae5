package recompute

import (
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// The rule for the lines of access logs:
//
//  1. A request counts in the window in which it ended, and in no total of flows.
//  2. An end has an owner only if that is the same from the request's start to its end, both widened by the
//     precision, but not past the window. No end has one if that reaches back over api.MaxRequestSpan. Nor has the client ::.
//  3. It goes from its client to its backend, by its middlebox unless that is a sidecar. With no backend it ends at
//     the middlebox. If its client is a middlebox, it is a relay. It goes on from a virtual IP for as long as its window
//     shows exactly one way. So it does from a backend that is a middlebox, unless it is a relay or a sidecar's,
//     or that is another middlebox whose log has the same client in the window.
//  4. It is an error if its status is 500 or more, or it had no reply.
//  5. A request whose backend was silent has no backend if that has had two owners since it last answered, as far as that
//     span reaches. Otherwise the backend belongs to its owner at that answer, if it had one, the span reaches it,
//     and the request names an upstream. If that owner had a lease of the address itself, no range is a second one.
//  6. A stalled connection is a failed witness if both its ends have an owner, and otherwise nothing.

const logged recordKind = "request"

type scopedRequest struct {
	api.Request
	scope api.Scope
}

// AddRequestIn adds a valid request, with the scope of its batch. It is held in memory until the leases are complete.
func (m *Map) AddRequestIn(scope api.Scope, r api.Request) {
	if m.leasesComplete {
		m.countRequest(m.hops, scope, r)
	} else {
		m.waitingRequests = append(m.waitingRequests, scopedRequest{r, scope})
	}
}

// countRequest is count for a request.
func (m *Map) countRequest(hops tally, scope api.Scope, r api.Request) {
	nanos := func(seconds float64) time.Duration { return time.Duration(seconds*1e9 + 0.5) }
	window, precision := r.Time.Truncate(WindowLength), nanos(r.PrecisionSeconds)
	from, last := r.Time.Add(-nanos(r.Seconds)-precision), r.Time.Add(min(precision, window.Add(WindowLength-1).Sub(r.Time)))
	owner := func(end netip.AddrPort) party {
		if r.Time.Sub(from) > api.MaxRequestSpan {
			return nobody
		}
		return m.soleOwner(scope, end.Addr(), from, last)
	}
	h := newHop(owner(r.Src), owner(r.Dst), 0)
	if r.Src.Addr() == netip.IPv6Unspecified() {
		h.caller = nobody
	}
	answerer := nobody
	if r.SilentSeconds > 0 && r.Time.Sub(from) <= api.MaxRequestSpan {
		since := from.Add(-time.Duration(r.SilentSeconds) * time.Second)
		if r.Time.Sub(since) > api.MaxRequestSpan {
			since = last.Add(-api.MaxRequestSpan)
		} else if r.Upstream != "" {
			answerer = m.owner(scope, r.Backend.Addr(), since)
		}
		owners := m.ownersThrough(scope, r.Backend.Addr(), since, last, answerer != nobody && m.hasOwnLease(scope, r.Backend.Addr(), since))
		if len(slices.DeleteFunc(owners, func(p party) bool { return p == nobody })) > 1 {
			r.Backend = netip.AddrPort{}
		}
	}
	if r.Backend.IsValid() {
		if !r.Sidecar && !r.Stalled {
			h.via = Via(h.callee.service)
		}
		if h.callee = answerer; answerer == nobody {
			h.callee = owner(r.Backend)
		}
		if h.callee.role != api.RoleService {
			h.port = r.Backend.Port()
		}
	}
	if r.Stalled {
		if h.kind, h.failed = witnessed, true; r.Backend.IsValid() && h.caller.service != api.Unattributed && h.callee.service != api.Unattributed {
			hops.add(window.Unix(), h, 1)
		}
		return
	}
	h.kind, h.failed = logged, r.Status == 0 || r.Status >= 500
	h.unserved = h.failed && !r.Backend.IsValid() && r.Upstream != ""
	hops.add(window.Unix(), h, 1)
}

// soleOwner returns who owned an address all through [from, last], or nobody.
func (m *Map) soleOwner(scope api.Scope, address netip.Addr, from, last time.Time) party {
	if owners := m.ownersThrough(scope, address, from, last, false); len(owners) == 1 {
		return owners[0]
	}
	return nobody
}

// ownersThrough returns each owner that an address had in [from, last], with nobody as one. With own, only its own leases count after from.
func (m *Map) ownersThrough(scope api.Scope, address netip.Addr, from, last time.Time, own bool) []party {
	owners, network := []party{m.owner(scope, address, from)}, placeOf(scope, netip.PrefixFrom(address, address.BitLen())).network
	for _, bits := range m.prefixLengths {
		prefix, _ := address.Unmap().Prefix(bits)
		if h := m.leases[place{network, prefix}]; h != nil {
			first, _ := slices.BinarySearch(h.instants, from.UnixNano())
			for rest := h.instants[first:]; len(rest) > 0 && rest[0] <= last.UnixNano(); rest = rest[1:] {
				at := time.Unix(0, rest[0])
				if owner := m.owner(scope, address, at); !slices.Contains(owners, owner) && (!own || m.hasOwnLease(scope, address, at)) {
					owners = append(owners, owner)
				}
			}
		}
	}
	return owners
}

func (m *Map) hasOwnLease(scope api.Scope, address netip.Addr, at time.Time) bool {
	h := m.leases[placeOf(scope, netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()))]
	return h != nil && len(h.claimsAt(at.UnixNano())) > 0
}

// A LoggedCall is an edge or a relay that requests show.
type LoggedCall struct {
	Edge
	Relay bool
}

func (c LoggedCall) String() string {
	if c.Relay {
		return c.Edge.String() + " (relay)"
	}
	return c.Edge.String()
}

// loggedCall returns a request's call, and the stop at which that ends.
func (c collapser) loggedCall(h wireHop) (LoggedCall, stop) {
	at, via := stop{h.callee, h.port}, h.via
	var passed []listener
	for (via != "" && !h.caller.middlebox() || !at.middlebox()) && len(passed) < maxSteps && !slices.Contains(passed, listener{at.service, at.port}) {
		next, ok := c.soleNext(at)
		if !ok || at.middlebox() && Via(at.service) != h.via && c.clients[[2]string{at.service, h.caller.service}] {
			break
		}
		if at.middlebox() {
			via = Via(append(via.Names(), at.service)...)
		}
		passed, at = append(passed, listener{at.service, at.port}), next
	}
	if h.caller.middlebox() {
		return LoggedCall{Edge{Caller: h.caller.service, Callee: at.service}, true}, at
	}
	return LoggedCall{Edge: Edge{h.caller.service, at.service, via, at.middlebox()}}, at
}

// soleNext returns where a virtual IP or a middlebox leads, if the window shows exactly one way.
func (c collapser) soleNext(at stop) (stop, bool) {
	if at.role == api.RoleFront {
		uncertain := false
		next := c.nextStops(at, &uncertain)
		return append(next, stop{})[0], len(next) == 1 && !uncertain
	}
	if !at.middlebox() {
		return stop{}, false
	}
	if next, ok := c.routed(at); ok {
		return next, true
	}
	return c.proxied(at)
}

// addLogged adds the requests of an answer's row, if it has any.
func (c Counts) addLogged(call LoggedCall, l api.Logged) {
	if l != (api.Logged{}) {
		addRow(c.Requests, c.Errors, call, l.Requests, l.Errors)
	}
}
