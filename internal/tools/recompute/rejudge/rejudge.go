// Package rejudge gives a recomputation's counts and leases to the cluster's own judge of outages. So it
// checks all that leads up to the judge and all that keeps its records, and not the judge's rules.
package rejudge

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/observe"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// A Judgement has the outages that flows and requests show before a time.
type Judgement struct {
	Outages []api.Outage
	Before  time.Time
	// MayLag says that a cluster's judge may have yet to reach Before, so that its provisional outages are no difference.
	MayLag bool
	// UpgradedAt, unless zero, is the time before which a cluster may have judged by an earlier release's rules.
	UpgradedAt time.Time
	// unsure has the services whose outages rest on more than those and leases: on an upstream's backends, on readiness, or on a route that is in doubt.
	unsure map[string]bool
}

// Judge judges the windows of a map's result before a time. The map must count ports. Region is empty unless one has counted the flows.
func Judge(m *recompute.Map, result recompute.Result, before time.Time, region string) Judgement {
	f := &facts{m: m, regions: control.Regions{Name: region}, ids: map[string]hop.ServiceID{}, unsure: map[string]bool{}, workloads: sync.OnceValue(m.Workloads)}
	f.unserved, f.passed = map[string]bool{}, map[[2]string]bool{}
	f.id(api.Unattributed)
	var state *observe.State
	var records []outage.Record
	step := func(rows shard.WindowRows, end hop.Window) {
		state = state.Step(observe.NewInput(rows, end, f, f, f.regions))
		records = append(records, state.Ended()...)
	}
	for i := 0; i < len(result) && result[i].Start.Before(before); i++ {
		at := hop.At(result[i].Start).Window()
		if i > 0 && state.End() < at {
			step(shard.WindowRows{At: state.End()}, at)
		}
		step(f.rowsOf(at), at+1)
	}
	f.doubtUnserved()
	var ranked []outage.Ranked
	for _, r := range append(records, state.Ongoing()...) {
		all, _, _ := m.Scene(r.Since.Start().UTC()).Middleboxes()
		ranked = append(ranked, outage.Ranked{Record: r, Role: roles[all[f.regions.StoredName(r.Region, r.Service)]]})
	}
	for _, name := range f.names {
		if m.HasBeenUnready(name) {
			f.doubt(name)
		}
	}
	return Judgement{Outages: query.DescribeOutages(ranked), Before: before, unsure: f.unsure}
}

var (
	roles = map[api.Role]hop.Role{api.RoleProxy: hop.Proxy, api.RoleGateway: hop.Gateway, api.RoleFront: hop.VirtualIP}
	kinds = map[recompute.PortKind]hop.Kind{recompute.Failure: hop.Failure, recompute.Answered: hop.Answered, recompute.Relayed: hop.Relayed, recompute.Released: hop.Released}
)

// facts gives the judge a map's names and leases. Those of routes are for the window whose rows it has made last.
type facts struct {
	m         *recompute.Map
	scene     recompute.Scene
	regions   control.Regions
	names     []string
	ids       map[string]hop.ServiceID
	routes    *lease.Routes
	unsure    map[string]bool
	workloads func() map[string][]recompute.Workload
	// unserved has the middleboxes that have lacked a backend, and passed each middlebox with each callee of its requests.
	unserved map[string]bool
	passed   map[[2]string]bool
}

func (f *facts) id(name string) hop.ServiceID {
	id, known := f.ids[name]
	if !known {
		id = hop.ServiceID(len(f.names))
		f.ids[name], f.names = id, append(f.names, name)
		if rest, copied := strings.CutPrefix(name, api.RegionPrefix); copied && f.regions.Name != "" {
			f.addPeer(strings.Split(rest, "/")[0])
		}
	}
	return id
}

func (f *facts) addPeer(name string) {
	if f.regions.Peer(name) == nil {
		f.regions.Peers = append(f.regions.Peers, control.Peer{Name: name})
		slices.SortFunc(f.regions.Peers, func(a, b control.Peer) int { return strings.Compare(a.Name, b.Name) })
	}
}

func (f *facts) doubt(name string) {
	_, name = f.regions.Locate(name)
	f.unsure[name] = true
}

func (f *facts) endpoint(s recompute.Stop) collapse.Endpoint {
	return collapse.Endpoint{Party: hop.NewParty(f.id(s.Service), roles[s.Role]), Port: s.Port}
}

// rowsOf returns a window's as a shard would.
func (f *facts) rowsOf(at hop.Window) shard.WindowRows {
	f.scene = f.m.Scene(at.Start().UTC())
	f.noteRoutes()
	for name := range f.m.Holders(at.End().UTC().Add(-1)) {
		f.id(name)
	}
	w := shard.WindowRows{At: at}
	add := func(caller recompute.Stop, p collapse.Path, c recompute.PortCount) {
		w.Rows = append(w.Rows, shard.WindowRow{Path: collapse.PathID(len(w.Paths)), Caller: f.endpoint(caller).Party, Count: hop.Count{Flows: c.Flows, Failed: c.Failed}})
		w.Paths = append(w.Paths, p)
	}
	for _, c := range f.scene.Calls() {
		add(c.Caller, f.pathOf(&c), c.PortCount)
	}
	for row, count := range f.m.ByPort(at.Start().UTC()) {
		callee, caller := f.endpoint(recompute.Stop{Service: row.Callee, Role: row.CalleeRole}).Party, recompute.Stop{Service: row.Caller, Role: row.CallerRole}
		if row.Kind == recompute.Answered {
			caller.Service = api.Unattributed
		}
		add(caller, collapse.Path{Kind: kinds[row.Kind], Callee: callee.Service(), Entry: callee, Port: row.Port}, count)
	}
	for row, flows := range f.m.FailedByIP(at.Start().UTC().Unix()) {
		key := hop.IPKey(hop.HashIP(address.IPFrom(row.IP)), 0, 0)
		w.Rows = append(w.Rows, shard.WindowRow{Path: collapse.PathID(len(w.Paths)), Caller: key.Caller(), Count: hop.Count{Flows: flows}})
		w.Paths = append(w.Paths, collapse.Path{Kind: hop.FailedAt, Callee: f.id(row.Callee.Service), Port: row.Callee.Port})
	}
	return w
}

func (f *facts) pathOf(c *recompute.Call) collapse.Path {
	var via []hop.ServiceID
	for _, name := range c.Edge.Via.Names() {
		via = append(via, f.id(name))
	}
	if c.Logged {
		return f.requestPath(c, collapse.NewVia(via...))
	}
	var endpoints []collapse.Endpoint
	for _, s := range c.Onward {
		endpoints = append(endpoints, f.endpoint(s))
	}
	p := collapse.Path{
		Via: collapse.NewVia(via...), Callee: f.id(c.Edge.Callee), Entry: f.endpoint(c.Entry).Party, Port: c.Entry.Port, Unresolved: c.Edge.Unresolved,
		Target: collapse.NewTarget(endpoints[:len(endpoints)-1], endpoints[len(endpoints)-1]),
	}
	if c.Witnessed {
		p.Kind = hop.Witness
	}
	return p
}

func (f *facts) requestPath(c *recompute.Call, via collapse.Via) collapse.Path {
	if c.Unserved {
		f.unserved[c.Edge.Callee] = true
	}
	for _, middlebox := range c.Edge.Via.Names() {
		f.passed[[2]string{middlebox, c.Edge.Callee}] = true
	}
	return collapse.Path{Kind: hop.Request, Via: via, Callee: f.id(c.Edge.Callee), Entry: f.endpoint(c.Entry).Party, Port: c.Entry.Port}
}

// doubtUnserved doubts each middlebox that has had no backend for a request, and each service that the request may have been for.
func (f *facts) doubtUnserved() {
	for middlebox := range f.unserved {
		f.doubt(middlebox)
	}
	for pair := range f.passed {
		if f.unserved[pair[0]] {
			f.doubt(pair[1])
		}
	}
}

func (f *facts) noteRoutes() {
	boxes, named, declared := f.scene.Middleboxes()
	var routes []lease.Route
	for _, r := range named {
		routes = append(routes, lease.Route{Service: f.id(r.From.Service), Port: r.From.Port, Backend: f.id(r.To.Service), BackendPort: r.To.Port})
	}
	byID, routed := map[hop.ServiceID]hop.Role{}, map[hop.ServiceID]bool{}
	for name, role := range boxes {
		byID[f.id(name)], routed[f.id(name)] = roles[role], declared[name]
	}
	f.routes = lease.NewRoutes(routes, byID, routed)
}

func (f *facts) Name(id hop.ServiceID) string { return f.names[id] }
func (f *facts) Len() int                     { return len(f.names) }

func (f *facts) MiddleboxRoutes(hop.Window) *lease.Routes { return f.routes }
func (f *facts) HasBeenProxy(s hop.ServiceID) bool        { return f.m.HasBeenProxy(f.names[s]) }
func (f *facts) KnowsHoldersAt(hop.Time) bool             { return true }

// Only requests ask for these, and only the services that are unsure have been unready.
func (f *facts) Backends(hop.ServiceID, hop.Time, hop.Time) []hop.ServiceID { return nil }
func (f *facts) UnreadyIn(_ hop.ServiceID, w hop.Window) (bool, hop.Window) { return false, w + 1 }

func (f *facts) RoutesIn(s hop.ServiceID, port uint16, w hop.Window) (routes []lease.WindowRoute, until hop.Window) {
	backends, uncertain := f.scene.Behind(f.names[s], port)
	for _, b := range backends {
		if uncertain {
			f.doubt(f.names[s])
			f.doubt(b.Service)
		}
		routes = append(routes, lease.WindowRoute{Route: lease.Route{Service: s, Port: port, Backend: f.id(b.Service), BackendPort: b.Port}, Partial: uncertain})
	}
	return routes, w + 1
}

func (f *facts) Holding() func(hop.ServiceID, hop.Time) bool {
	holders := map[hop.Time]map[string]bool{}
	return func(s hop.ServiceID, at hop.Time) bool {
		if _, known := holders[at]; !known {
			holders[at] = f.m.Holders(at.UTC())
		}
		return holders[at][f.names[s]]
	}
}
