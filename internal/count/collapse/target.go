package collapse

import (
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Target says where the flows of a Path were meant for. It goes on from the path's callee for as
// long as their own window shows exactly one way: by a route, or by a proxy's only backend.
//
// It is a string so that it can be compared. Its first byte is 1 if it is final. Any more are the
// port of its last party, and then each party from the path's callee on.
type Target string

const (
	// PortUnknown is the Target of flows that ended at a plain service, whose hops have no port.
	PortUnknown Target = "\x00"
	// Arrived is the Target of flows that were meant for the path's own callee.
	Arrived Target = "\x01"

	targetHeader = 3
)

func newTarget(passed []Endpoint, end Endpoint, final bool) Target {
	t := []byte(PortUnknown)
	if final {
		t, end.Port = []byte(Arrived), 0
	}
	if len(passed) == 0 && (final || end == Endpoint{Party: hop.NewParty(end.Party.Service(), hop.Plain)}) {
		return Target(t)
	}
	t = binary.BigEndian.AppendUint16(t, end.Port)
	for _, d := range append(passed, end) {
		t = binary.BigEndian.AppendUint32(t, uint32(d.Party))
	}
	return Target(t)
}

// NewTarget returns that of flows which pass some endpoints, from their path's callee on, and whose window shows no one way on from the end.
func NewTarget(passed []Endpoint, end Endpoint) Target { return newTarget(passed, end, false) }

// Final reports whether the flows were meant for t's end. Otherwise their window did not show the
// way on: the port is unknown or has several backends, or the end is a middlebox with no single backend.
func (t Target) Final() bool { return t >= Arrived }

// Unpack returns the parties that t passes, from its path's callee on, and where it ends.
func (t Target) Unpack(callee hop.ServiceID) (passed []hop.Party, end Endpoint) {
	for rest := []byte(t[min(len(t), targetHeader):]); len(rest) >= viaStride; rest = rest[viaStride:] {
		passed = append(passed, hop.Party(binary.BigEndian.Uint32(rest)))
	}
	if len(passed) == 0 {
		return nil, Endpoint{Party: hop.NewParty(callee, hop.Plain)}
	}
	last := len(passed) - 1
	return passed[:last:last], Endpoint{passed[last], binary.BigEndian.Uint16([]byte(t[1:]))}
}

// target returns the Target of the flows that ended at an endpoint. A loop leads nowhere.
func (f *Forwarding) target(at Endpoint) Target {
	var passed []Endpoint
	for {
		next, routed, sole := f.onward(at)
		if !sole {
			if at.Party.Middlebox() && (at.Port != 0 || len(passed) == 0 || passed[len(passed)-1].Party.Middlebox()) {
				at = at.unrouted()
			}
			return newTarget(passed, at, at.Port != 0 && !routed)
		}
		passed, at = append(passed, at), next
		if slices.ContainsFunc(passed, func(d Endpoint) bool { return d.listener() == at.listener() }) {
			return Arrived
		}
	}
}

// unrouted returns the endpoint of a middlebox from which no route leads on, but only its own hops if it is a
// proxy. It is the same for every port of a scan. A gateway's endpoint with no port is one whose virtual IP's route names none.
func (d Endpoint) unrouted() Endpoint {
	return Endpoint{Party: hop.NewParty(d.Party.Service(), hop.Proxy)}
}

// onward returns a way on from an endpoint if there is any, and whether it is the only one of the whole window.
func (f *Forwarding) onward(at Endpoint) (next Endpoint, routed, sole bool) {
	s := at.Party.Service()
	if at.Party.Middlebox() {
		if m, ok := f.next(at, &f.met); ok {
			return m.to, true, true
		}
	} else if at.Port != 0 && f.Leases != nil && f.Routes.roleOf(s) == hop.Plain {
		if routes, _ := f.Leases.RoutesIn(s, at.Port, f.Window); len(routes) > 0 {
			return Endpoint{hop.NewParty(routes[0].Backend, f.Routes.roleOf(routes[0].Backend)), routes[0].BackendPort}, true, len(routes) == 1 && !routes[0].Partial
		}
	}
	return Endpoint{}, false, false
}

// target returns the path's Target. History from before release 0.5.0 has none, and so shows no way on.
func (p Path) target() Target {
	switch {
	case p.Target != "":
		return p.Target
	case p.Via == "" && p.Entry.KeepsPort():
		return newTarget(nil, Endpoint{p.Entry, p.Port}, false)
	case p.Unresolved:
		return newTarget(nil, Endpoint{Party: hop.NewParty(p.Callee, hop.Proxy)}, false)
	}
	return PortUnknown
}
