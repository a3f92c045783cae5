package recompute

import (
	"cmp"
	"context"
	"regexp"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// copiedName matches what a region puts before the name of another's service, or the name of that one's unowned addresses.
var copiedName = regexp.MustCompile(`^` + api.RegionPrefix + `[A-Za-z0-9._-]+(/|$)`)

func fleetName(name string) string {
	switch prefix := copiedName.FindString(name); prefix {
	case "":
		return name
	case name:
		return api.Unattributed
	default:
		return name[len(prefix):]
	}
}

// copiedRole returns the role that a route stands for: that of another region's service to itself, from the shared port to port 1 or 2.
func copiedRole(at, backend listener) api.Role {
	if !copiedName.MatchString(at.service) {
		return api.RoleService
	}
	return roleOfRoute(at, backend)
}

func roleOfRoute(at, backend listener) api.Role {
	if at.port != api.SharedPort || backend.service != at.service {
		return api.RoleService
	}
	return cmp.Or(map[uint16]api.Role{1: api.RoleProxy, 2: api.RoleGateway}[backend.port], api.RoleService)
}

// inSeveralRegions returns the stop that stands for some, if they are one service in several regions, and no middlebox.
// That is the counting region's own, or else the first by name.
func inSeveralRegions(stops []stop) (stop, bool) {
	first := stops[0]
	for _, s := range stops {
		name := fleetName(s.service)
		if s.middlebox() || name != fleetName(first.service) || name == api.Unattributed {
			return stop{}, false
		}
		if s.service == name || first.service != name && s.service < first.service {
			first = s
		}
	}
	first.port = 0
	return first, true
}

// inItsRegion returns a middlebox's backend in the one region where that is leased as a middlebox too, if there is just one, and it is none at home.
func (c collapser) inItsRegion(from stop, backend listener) listener {
	name, found := fleetName(backend.service), map[string]bool{}
	for p, first := range c.leasedRoles {
		if strings.HasSuffix(p.service, name) && fleetName(p.service) == name && first.Before(c.end) {
			found[p.service] = true
		}
	}
	for service := range found {
		if len(found) == 1 && from.middlebox() && c.role(backend.service) == api.RoleService {
			backend.service = service
		}
	}
	return backend
}

// ByFleetNames sums the rows of a region's result in which only the services' regions differ, as answers do.
func (r Result) ByFleetNames() Result {
	edge := func(e Edge) Edge {
		names := e.Via.Names()
		for i := range names {
			names[i] = fleetName(names[i])
		}
		return Edge{fleetName(e.Caller), fleetName(e.Callee), Via(names...), e.Unresolved}
	}
	renamed := make(Result, len(r))
	for i, w := range r {
		c := NewCounts()
		c.Unmatched, c.FailedUnmatched = w.Unmatched, w.FailedUnmatched
		for h, flows := range w.Hops {
			c.AddHop(Hop{fleetName(h.Caller), fleetName(h.Callee), h.Port}, flows, w.FailedHops[h])
		}
		for e, flows := range w.Edges {
			c.AddEdge(edge(e), flows, w.FailedEdges[e])
		}
		for relay, flows := range w.Relays {
			c.AddRelay(Relay{fleetName(relay.Caller), fleetName(relay.Callee)}, flows, w.FailedRelays[relay])
		}
		for call, requests := range w.Requests {
			c.addLogged(LoggedCall{edge(call.Edge), call.Relay}, api.Logged{Requests: requests, Errors: w.Errors[call]})
		}
		renamed[i] = Window{w.Start, c, w.BeforeUpgrade}
	}
	return renamed
}

// A Region is a Cluster that answers only with the flows that one region has counted.
type Region struct {
	Cluster
	Name string
}

// Hops implements Cluster.
func (r Region) Hops(ctx context.Context, q client.Query) (api.HopsAnswer, error) {
	q.Region = r.Name
	return r.Cluster.Hops(ctx, q)
}

// Edges implements Cluster.
func (r Region) Edges(ctx context.Context, q client.Query) (api.EdgesAnswer, error) {
	q.Region = r.Name
	return r.Cluster.Edges(ctx, q)
}
