package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Graph is a view in the one shape that all export formats share.
type Graph struct {
	Stops api.Stops
	api.Coverage
	links []link
	// connectionsOnly is as in api.Failures.
	connectionsOnly bool
}

// A link is an arrow between two services.
type link struct {
	caller, callee string
	// kind is edge, hop, relay, front, hit, possible, quiet, late or late_relay. Only edges add up with edges, and
	// hops with hops.
	kind   string
	state  string
	via    []string
	port   uint16
	flows  int64 // 0 if it has no count.
	failed int64
	api.Logged
	unresolved bool
	lastSeen   time.Time // Zero if the answer does not give it.
	regions    []api.RegionFlows
}

func (l link) doubtful() bool {
	return l.state == string(api.Unconfirmed) || l.state == string(api.LastKnown) || l.state == string(api.Possible) || l.state == string(api.Quiet)
}

// warnHidden names a warning of the export's own, since a file has no footer in
// which to count the rows that were left out.
const warnHidden api.WarningCode = "rows_hidden"

func newGraph(c api.Coverage, hidden int) *Graph {
	if hidden > 0 {
		c.Warnings = append(slices.Clone(c.Warnings), api.Warning{
			Code:    warnHidden,
			Message: fmt.Sprintf("the limit leaves out %s", several(hidden, "row")),
		})
	}
	return &Graph{Coverage: c}
}

// EdgeGraph holds an answer's edges, with its relays, failures at fronts, hit, quiet and possible callers, and late flows.
func EdgeGraph(callee string, a *api.EdgesAnswer) *Graph {
	possible := slices.DeleteFunc(slices.Clone(a.PossibleCallers), func(c api.PossibleCaller) bool { return c.Logged || c.Unlikely })
	g := newGraph(a.Coverage, a.Total-len(a.Edges)+max(a.TotalPossible-a.TotalLogged-a.TotalUnlikely-len(possible), 0)+a.TotalQuiet-len(a.QuietCallers)+a.TotalFailing-len(a.Failing)+
		max(a.TotalUnrelayed-len(a.Unrelayed), 0)+max(a.TotalLate-len(a.Late), 0)+max(a.TotalRelays-len(a.Relays), 0))
	for _, e := range a.Edges {
		g.links = append(g.links, link{
			caller: e.Caller, callee: e.Callee, kind: "edge", state: edgeState(e), via: e.Via,
			flows: e.Flows, failed: e.Failed, Logged: e.Logged, unresolved: e.Unresolved, lastSeen: e.LastSeen, regions: e.Regions,
		})
	}
	for _, c := range a.QuietCallers {
		g.links = append(g.links, link{caller: c.Caller, callee: cmp.Or(c.Callee, callee), kind: "quiet", state: string(api.Quiet), via: c.Via, lastSeen: c.LastSeen})
	}
	for _, c := range possible {
		l := link{caller: c.Caller, callee: cmp.Or(c.Callee, callee, api.Wildcard), kind: "possible", state: string(api.Possible), lastSeen: c.LastSeen}
		if c.Via != "" {
			l.via = []string{c.Via}
		}
		g.links = append(g.links, l)
	}
	for _, r := range a.Relays {
		g.links = append(g.links, link{caller: r.Caller, callee: r.Callee, kind: "relay", state: state(r.Confirmed, r.Provisional), flows: r.Flows, failed: r.Failed, Logged: r.Logged, regions: r.Regions})
	}
	g.connectionsOnly = a.ConnectionsOnly
	g.addFailing(a.Failing)
	for _, u := range a.Unrelayed {
		g.links = append(g.links, link{caller: u.Caller, callee: u.Callee, kind: "hit", state: state(true, g.provisional()), via: []string{u.Behind}})
	}
	g.addLate(a.Late)
	return g
}

// HopGraph holds an answer's hops and late flows.
func HopGraph(a *api.HopsAnswer) *Graph {
	g := newGraph(a.Coverage, a.Total-len(a.Hops))
	for _, h := range a.Hops {
		g.links = append(g.links, link{caller: h.Caller, callee: h.Callee, kind: "hop", state: state(true, h.Provisional), port: h.Port, flows: h.Flows, failed: h.Failed, regions: h.Regions})
	}
	g.addLate(a.Late)
	return g
}

// BlastGraph holds the first call on each dependent's path, with the path's certainty, and the failures at middleboxes and fronts.
func BlastGraph(a *api.BlastAnswer) *Graph {
	dependents := slices.Concat(a.Confirmed, a.Doubtful)
	hidden := -len(dependents)
	for _, d := range a.Depths {
		hidden += d.Confirmed + d.Doubtful
	}
	g := newGraph(a.Coverage, hidden+a.TotalFailing-len(a.Failing))
	g.connectionsOnly, g.Stops = a.ConnectionsOnly, a.Stops
	// A dependent's call may be a failing row's, though one rejected at a front is shown as made to the service behind it.
	type counted struct {
		caller        string
		flows, failed int64
	}
	kinds, shown := map[counted]string{}, map[counted]bool{}
	for _, f := range a.Failing {
		if f.Flows > 0 {
			kinds[counted{f.Caller, f.Flows, f.Failed}] = kindOf(f)
		}
	}
	for _, d := range dependents {
		if len(d.Path) < 2 || d.Unlikely {
			continue
		}
		l := link{caller: d.Service, callee: d.Path[1], state: string(d.Certainty), flows: d.Flows, failed: d.Failed, Logged: d.Logged}
		l.kind = cmp.Or(kinds[counted{d.Service, d.Flows, d.Failed}], "edge")
		if shown[counted{d.Service, d.Flows, d.Failed}] = true; d.Flows+d.Requests == 0 {
			l.kind = string(d.Certainty)
		} else if d.Certainty == api.Confirmed && g.provisional() {
			l.state = state(true, true)
		}
		if d.Behind != "" {
			l.via = []string{d.Behind}
			g.links = append(g.links, link{caller: l.caller, callee: l.callee, kind: "hit", state: l.state, via: l.via})
		}
		g.links = append(g.links, l)
	}
	g.addFailing(slices.DeleteFunc(slices.Clone(a.Failing), func(f api.Failing) bool {
		return f.Front && len(f.Behind) == 0 && shown[counted{f.Caller, f.Flows, f.Failed}]
	}))
	return g
}

// provisional is for the rows that do not say whether their own windows are final.
func (g *Graph) provisional() bool { return g.FinalBefore.Before(g.To) }

func kindOf(f api.Failing) string {
	switch {
	case f.Front:
		return "front"
	case f.Relay:
		return "relay"
	}
	return "edge"
}

// addFailing adds the failures that are in no edge's count, and the callers that they hit, unless the graph has them.
func (g *Graph) addFailing(rows []api.Failing) {
	type identity struct {
		caller, callee, kind, via string
		doubtful                  bool
	}
	identify := func(l link) identity { return identity{l.caller, l.callee, l.kind, path(l.via), l.doubtful()} }
	has, counted := map[identity]bool{}, map[[2]string]bool{}
	for _, l := range g.links {
		if has[identify(l)] = true; l.failed > 0 && (l.kind == "edge" || l.kind == "relay") {
			counted[[2]string{l.caller, l.callee}] = true
		}
	}
	add := func(l link) {
		if l.kind != "edge" && !has[identify(l)] && (l.kind != "front" || !counted[[2]string{l.caller, l.callee}]) {
			g.links = append(g.links, l)
		}
	}
	for _, f := range rows {
		sureness := state(f.Confirmed, g.provisional())
		add(link{caller: f.Caller, callee: f.Callee, kind: kindOf(f), state: sureness, flows: f.Flows, failed: f.Failed, Logged: f.Logged, lastSeen: f.LastFailed, regions: f.Regions})
		for i := 0; i < len(f.Behind) && !f.Spared && (!f.Inconclusive || f.Unrecovered); i++ {
			add(link{caller: f.Behind[i], callee: f.Callee, kind: "hit", state: sureness, via: []string{f.Caller}})
		}
	}
}

func (g *Graph) addLate(hops []api.LateHop) {
	for _, h := range hops {
		kind := "late"
		if h.Relay {
			kind = "late_relay"
		}
		g.links = append(g.links, link{caller: h.Caller, callee: h.Callee, kind: kind, state: "late", via: h.Via, port: h.Port, flows: h.Flows, failed: h.Failed, Logged: h.Logged})
	}
}

// Empty reports whether no link of the graph has flows or requests in the range.
func (g *Graph) Empty() bool {
	return !slices.ContainsFunc(g.links, func(l link) bool { return l.flows+l.Requests > 0 && l.state != "late" })
}

// services returns the ends of the links, sorted.
func (g *Graph) services() []string {
	var names []string
	for _, l := range g.links {
		names = append(names, l.caller, l.callee)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
