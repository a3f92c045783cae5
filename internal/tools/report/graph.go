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
	api.Coverage
	links []link
}

// A link is an arrow between two services.
type link struct {
	caller, callee string
	// kind is edge, hop, relay, front, possible, quiet or late. Only edges add up with edges, and
	// hops with hops.
	kind       string
	state      string
	via        []string
	port       uint16
	flows      int64 // 0 if it has no count.
	failed     int64
	unresolved bool
	lastSeen   time.Time // Zero if the answer does not give it.
}

func (l link) doubtful() bool {
	return l.state == string(api.Unconfirmed) || l.state == string(api.Possible) || l.state == string(api.Quiet)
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

// EdgeGraph holds an answer's edges, with its relays, failures at fronts, quiet and possible callers, and late flows.
func EdgeGraph(callee string, a *api.EdgesAnswer) *Graph {
	g := newGraph(a.Coverage, a.Total-len(a.Edges)+max(a.TotalPossible-len(a.PossibleCallers), 0)+a.TotalQuiet-len(a.QuietCallers)+a.TotalFailing-len(a.Failing))
	for _, e := range a.Edges {
		g.links = append(g.links, link{
			caller: e.Caller, callee: e.Callee, kind: "edge", state: edgeState(e), via: e.Via,
			flows: e.Flows, failed: e.Failed, unresolved: e.Unresolved, lastSeen: e.LastSeen,
		})
	}
	for _, c := range a.QuietCallers {
		g.links = append(g.links, link{caller: c.Caller, callee: cmp.Or(c.Callee, callee), kind: "quiet", state: string(api.Quiet), via: c.Via, lastSeen: c.LastSeen})
	}
	for _, c := range a.PossibleCallers {
		g.links = append(g.links, link{caller: c.Caller, callee: callee, kind: "possible", state: string(api.Possible), via: []string{c.Via}})
	}
	for _, r := range a.Relays {
		g.links = append(g.links, link{caller: r.Caller, callee: r.Callee, kind: "relay", state: state(r.Confirmed, r.Provisional), flows: r.Flows, failed: r.Failed})
	}
	for _, f := range a.Failing {
		if f.Front {
			g.links = append(g.links, link{
				caller: f.Caller, callee: f.Callee, kind: "front", state: state(f.Confirmed, a.FinalBefore.Before(a.To)), flows: f.Flows, failed: f.Failed, lastSeen: f.LastFailed,
			})
		}
	}
	g.addLate(a.Late)
	return g
}

// HopGraph holds an answer's hops and late flows.
func HopGraph(a *api.HopsAnswer) *Graph {
	g := newGraph(a.Coverage, a.Total-len(a.Hops))
	for _, h := range a.Hops {
		g.links = append(g.links, link{caller: h.Caller, callee: h.Callee, kind: "hop", state: state(true, h.Provisional), port: h.Port, flows: h.Flows, failed: h.Failed})
	}
	g.addLate(a.Late)
	return g
}

// BlastGraph holds the first call on each dependent's path, with the path's certainty.
func BlastGraph(a *api.BlastAnswer) *Graph {
	dependents := slices.Concat(a.Confirmed, a.Doubtful)
	hidden := -len(dependents)
	for _, d := range a.Depths {
		hidden += d.Confirmed + d.Doubtful
	}
	g := newGraph(a.Coverage, hidden)
	for _, d := range dependents {
		if len(d.Path) < 2 {
			continue
		}
		l := link{caller: d.Service, callee: d.Path[1], kind: "edge", state: string(d.Certainty), flows: d.Flows, failed: d.Failed}
		if d.Flows == 0 {
			l.kind = string(d.Certainty)
		}
		g.links = append(g.links, l)
	}
	return g
}

func (g *Graph) addLate(hops []api.LateHop) {
	for _, h := range hops {
		g.links = append(g.links, link{caller: h.Caller, callee: h.Callee, kind: "late", state: "late", via: h.Via, port: h.Port, flows: h.Flows, failed: h.Failed})
	}
}

// Empty reports whether no link of the graph has flows in the range.
func (g *Graph) Empty() bool {
	return !slices.ContainsFunc(g.links, func(l link) bool { return l.flows > 0 && l.kind != "late" })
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
