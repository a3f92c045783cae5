package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// A row's rates and share are of its requests if it has any. Where a table has such a row, each says which it counts.
const flowsUnit, requestsUnit = "flows", "requests"

// requests sums up those on an answer's edges. A request that found no backend is only in the failing rows, if its upstream has had several.
func (p *Page) requests(a *api.EdgesAnswer) {
	switch listed := listedErrors(&a.Failures); {
	case a.Requests == 0:
	case listed > a.Errors:
		p.line(plain, "%s in the failing calls below, over their whole outages and with any requests that found no backend", several(listed, "error"))
		p.line(plain, "%s in access logs ended on the edges, and %s of those failed", several(a.Requests, "request"), count(a.Errors))
	default:
		p.line(plain, "%s in access logs, with %s", several(a.Requests, "request"), several(a.Errors, "error"))
	}
}

func listedErrors(a *api.Failures) (n int64) {
	for i := range a.Failing {
		n += a.Failing[i].Errors
	}
	return n
}

// unlogged says where only connections are seen, so that a lack of failures is not taken for health.
func (p *Page) unlogged(a *api.Failures) {
	var names []string
	for _, pair := range a.Unlogged[:min(len(a.Unlogged), foldedNames)] {
		names = append(names, path([]string{pair.Caller, pair.Callee}))
	}
	list := strings.Join(names, ", ")
	if more := a.TotalUnlogged - len(names); more > 0 {
		list += fmt.Sprintf(" and %s more", count(more))
	}
	if a.ConnectionsOnly && listedErrors(a) == 0 {
		p.line(faint, "No access log shows these calls, so only connections are seen, and not errors or slowness.")
	} else if a.TotalUnlogged > 0 {
		p.line(faint, "No access log shows %s, so only their connections are seen, and not errors or slowness.", list)
	}
}

// ofFlows is the text of a cell that is about flows, or "-" in a row that only logs show.
func ofFlows(flows int64, text string) string {
	if flows == 0 {
		return "-"
	}
	return text
}

// loggedNote returns the note for an edge that has lacked a backend, or that ends unresolved at a middlebox, if the log of that shows where its caller's requests went.
func loggedNote(e api.Edge, all []api.Edge) string {
	if e.NoBackend > 0 {
		return several(e.NoBackend, "request") + " found no backend"
	}
	if e.Unresolved && e.Flows > 0 && slices.ContainsFunc(all, func(f api.Edge) bool {
		return f.Caller == e.Caller && f.Requests > 0 && slices.Contains(f.Via, e.Callee)
	}) {
		return "connections only: the rows via " + e.Callee + " have its logged requests"
	}
	return ""
}

// loggedCallers folds the possible callers that logs have accounted for.
func (p *Page) loggedCallers(calls []api.PossibleCaller, unlikely int) {
	var names []string
	for _, c := range calls {
		if c.Unlikely && len(names) < foldedNames {
			names = append(names, c.Caller)
		}
	}
	if len(names) < unlikely {
		names = append(names, "...")
	}
	if unlikely > 0 {
		p.heading(faint, "Unlikely callers (%s): all their logged requests went to other backends, though one that is still open has no line: %s", count(unlikely), strings.Join(names, ", "))
	}
}
