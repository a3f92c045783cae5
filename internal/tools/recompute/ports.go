package recompute

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A PortKind is one of the ways in which flows are counted again, for what their hops leave out.
type PortKind string

// The first three count only flows to a plain service or to nobody, at a port other than 0.
const (
	Failure  PortKind = "failure"  // Failed flows.
	Answered PortKind = "answered" // Good flows, with no caller.
	Relayed  PortKind = "relayed"  // Flows from a middlebox.
	// Released has the failed flows to nobody. Its callee is the address's last owner, since an hour before the window.
	Released PortKind = "released"
)

// A PortRow names some flows of one window.
type PortRow struct {
	Kind                   PortKind
	Caller, Callee         string
	CallerRole, CalleeRole api.Role
	Port                   uint16
}

// A PortCount is the flows of a PortRow, and how many of them failed.
type PortCount struct{ Flows, Failed int64 }

// portHops returns the hops that count a flow again.
func (m *Map) portHops(scope api.Scope, f api.Flow, h wireHop) (hops []wireHop) {
	add := func(kind PortKind, caller, callee party) {
		hops = append(hops, wireHop{caller: caller, callee: callee, port: f.Dst.Port(), failed: f.Failed, kind: byPort, portKind: kind})
	}
	if h.port != f.Dst.Port() {
		if f.Failed {
			add(Failure, h.caller, h.callee)
		} else {
			add(Answered, party{}, h.callee)
		}
		if h.caller.middlebox() {
			add(Relayed, h.caller, h.callee)
		}
	}
	if f.Failed && h.callee != nobody && h.callee.role != api.RoleFront {
		hops = append(hops, wireHop{callee: h.callee, port: f.Dst.Port(), kind: byPort, ip: f.Dst.Addr().Unmap()})
	}
	if f.Failed && fleetName(h.callee.service) == api.Unattributed {
		if last := m.lastOwner(scope, f); last != nobody {
			add(Released, h.caller, last)
		}
	}
	return hops
}

// lastOwner tries the instant before each at which the owner of a flow's destination may have changed.
func (m *Map) lastOwner(scope api.Scope, f api.Flow) party {
	address, since := f.Dst.Addr().Unmap(), f.Time.Truncate(WindowLength).Add(-time.Hour).UnixNano()
	network := placeOf(scope, api.Range(address)).network
	var instants []int64
	for _, bits := range m.prefixLengths {
		if prefix, err := address.Prefix(bits); err == nil && m.leases[place{network, prefix}] != nil {
			instants = append(instants, m.leases[place{network, prefix}].instants...)
		}
	}
	slices.Sort(instants)
	for _, t := range slices.Backward(instants) {
		if since < t && t <= f.Time.UnixNano() {
			if owner := m.owner(scope, address, time.Unix(0, t-1)); fleetName(owner.service) != api.Unattributed {
				return owner
			}
		}
	}
	return nobody
}

// ByPort completes the leases, and returns the rows by port of the window that starts at a time. It needs CountPorts.
// A pair keeps its 64 busiest ports, or 1,024 if they were Answered, and the rest are under port 0.
func (m *Map) ByPort(start time.Time) map[PortRow]PortCount {
	m.LeasesComplete()
	pairs := map[PortRow]map[uint16]PortCount{}
	for h, flows := range m.hops[start.Unix()] {
		if h.kind != byPort || h.ip.IsValid() {
			continue
		}
		pair := PortRow{h.portKind, h.caller.service, h.callee.service, h.caller.role, h.callee.role, 0}
		if pairs[pair] == nil {
			pairs[pair] = map[uint16]PortCount{}
		}
		c := pairs[pair][h.port]
		if c.Flows += flows; h.failed {
			c.Failed += flows
		}
		pairs[pair][h.port] = c
	}
	rows := map[PortRow]PortCount{}
	for row, ports := range pairs {
		room := 64
		if row.Kind == Answered {
			room = 1024
		}
		busiest := slices.SortedFunc(maps.Keys(ports), func(a, b uint16) int {
			return cmp.Or(cmp.Compare(ports[b].Flows, ports[a].Flows), cmp.Compare(a, b))
		})
		for _, port := range busiest {
			if row.Port = 0; port != 0 && room > 0 {
				row.Port, room = port, room-1
			}
			rows[row] = PortCount{rows[row].Flows + ports[port].Flows, rows[row].Failed + ports[port].Failed}
		}
	}
	return rows
}
