package report

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// Changes prints how the edges of two ranges differ.
func (p *Page) Changes(caller, callee string, a *api.ChangesAnswer) {
	p.open("Changes"+between(caller, callee), a.Coverage, a.Suggestions)
	p.line(faint, "Compared with %s", span(a.BaseFrom, a.BaseTo))
	switch {
	case a.WatchedSeconds == 0 || a.BaseWatchedSeconds == 0:
		p.heading(alarm, "NOT AN ALL-CLEAR: nothing was compared, since no probe watched one of the two ranges.")
	case CountChanges(a) == 0:
		p.nothing("changes", a.Coverage)
	}
	p.failing(&a.Failures, a.Coverage)
	headers := []string{"CALLER", "CALLEE", "RATES OF", ">BEFORE/S", ">AVG/S", ">NOW/S", ">CHANGE", ">FAILED", ">ERRORS", "STATE", "NOTE"}
	d := &a.Doubtful
	logged := slices.ContainsFunc(slices.Concat(a.New, a.Vanished, a.Changed, d.New, d.Vanished, d.Changed), func(c api.Change) bool { return c.Requests+c.BaseRequests > 0 })
	doubtfulChangeRow := func(c api.Change) []string { return doubtfulRow(c, logged) }
	sure := func(title string, changes []api.Change, total int) {
		p.section(tabulate(changes, headers, func(c api.Change) []string {
			return changeRow(c, state(c.Confirmed, c.Provisional), "", logged)
		}).of(total), "%s (%s)", title, count(total))
	}
	likelyReal, unlabelled, ghosts := byLikely(d.New, func(c api.Change) api.Likely { return c.Likely })
	p.section(tabulate(likelyReal, headers, doubtfulChangeRow).of(d.TotalLikelyReal).doubted(), likelyRealTitle, count(d.TotalLikelyReal))
	sure("New", a.New, a.TotalNew)
	sure("Vanished", a.Vanished, a.TotalVanished)
	sure("Sharply changed", a.Changed, a.TotalChanged)
	doubtful := func(title string, changes []api.Change, total int) {
		p.section(tabulate(changes, headers, doubtfulChangeRow).of(total).doubted(), "%s (%s): these may be chance, or late leases could undo them", title, count(total))
	}
	doubtful("Perhaps new", unlabelled, d.TotalNew-d.TotalLikelyReal-d.TotalLikelyGhosts)
	p.ghosts(tabulate(ghosts, headers, doubtfulChangeRow).of(d.TotalLikelyGhosts), func(row []string) string { return path(row[:2]) })
	doubtful("Perhaps vanished", d.Vanished, d.TotalVanished)
	doubtful("Perhaps changed", d.Changed, d.TotalChanged)
}

// CountChanges counts all that a comparison found, sure or not.
func CountChanges(a *api.ChangesAnswer) int {
	d := &a.Doubtful
	return a.TotalFailing + a.TotalNew + a.TotalVanished + a.TotalChanged + d.TotalNew + d.TotalVanished + d.TotalChanged
}

func doubtfulRow(c api.Change, logged bool) []string {
	var note string
	if c.InSettled {
		note = "the settled windows show it too"
	}
	if !c.Confirmed {
		return changeRow(c, labelled(string(api.Unconfirmed), c.Likely), note, logged)
	}
	return changeRow(c, "doubtful", note, logged)
}

func changeRow(c api.Change, state, note string, logged bool) []string {
	var unit, factor string
	if c.ByRequests {
		unit = requestsUnit
	} else if logged {
		unit = flowsUnit
	}
	if c.EndRate != nil {
		factor = fmt.Sprintf("%+.0f%% at the end", 100*(*c.EndRate/c.BaseRate-1))
	} else if c.Rate > 0 && c.BaseRate > 0 {
		factor = fmt.Sprintf("%+.0f%%", 100*(c.Rate/c.BaseRate-1))
	}
	return []string{c.Caller, c.Callee, unit, rate(c.BaseRate), rate(c.Rate), latest(c.Latest), factor, failures(c.Failed), failures(c.Errors), state, note}
}

// Explain prints the evidence for an edge.
func (p *Page) Explain(caller, callee string, a *api.ExplainAnswer) {
	p.open("Why "+caller+" calls "+callee, a.Coverage, a.Suggestions)
	if len(a.Relays) > 0 {
		p.line(plain, "%s is a middlebox, so its flows are relays: calls that it sends on, or its own.", a.Relays[0].Caller)
	} else if i := slices.IndexFunc(a.Failing, func(f api.Failing) bool { return f.Front }); i >= 0 && len(a.Edges) == 0 {
		p.line(plain, "No call of %s reached %s. Its calls were rejected on the way, at %s.", caller, callee, a.Failing[i].Callee)
	} else if len(a.Edges) == 0 {
		p.nothing("such edge", a.Coverage)
	}
	p.failing(&a.Failures, a.Coverage)
	troubled := victimsOf(&a.Failures)
	p.section(troubled.marking(tabulate(a.Edges, []string{"PATH", ">FLOWS", ">FAILED", ">REQUESTS", ">ERRORS", ">NOT FINAL", "STATE", "SEEN", "NOTE"}, func(e api.Edge) []string {
		stops := append(append([]string{e.Caller}, e.Via...), e.Callee)
		return []string{
			path(stops), ofFlows(e.Flows, count(e.Flows)), failures(e.Failed), failures(e.Requests), failures(e.Errors),
			ofFlows(e.Flows, count(e.ProvisionalFlows)), edgeState(e), span(e.FirstSeen, e.LastSeen), troubled.of(e),
		}
	}), a.Edges), "Paths")
	p.relays(a.Relays, len(a.Relays))
	unlikely, others := partition(a.PossibleCallers, func(c api.PossibleCaller) bool { return c.Unlikely })
	_, others = partition(others, func(c api.PossibleCaller) bool { return c.Logged })
	p.possibleCalls(callee, Callers, others, len(others))
	p.loggedCallers(unlikely, len(unlikely))
	p.hint(a.Hint, a.Coverage)
	p.breakdown(a.RequestBreakdown, nil)
	if a.RequestBreakdown == nil || a.Breakdown != nil && a.Breakdown.EdgeFlows > 0 {
		p.breakdown(a.Breakdown, a.Edges)
	}
	p.section(tabulate(a.Forwards, []string{"MIDDLEBOX", "FORWARDS TO", "EVIDENCE"}, forwardRow), "Through middleboxes")
	p.section(tabulate(a.Unattributed, []string{"ADDRESS", "NETWORK", ">SAMPLES", "REASON"}, func(u api.UnownedAddress) []string {
		return []string{u.Address.String(), u.Network, count(u.Samples), reason(u.Reason)}
	}), "Addresses with no owner")
	if slices.ContainsFunc(a.Unattributed, func(u api.UnownedAddress) bool { return u.Reason == api.NeverLeased }) {
		p.line(faint, "  To name what no scheduler leases, lease its range, such as 203.0.113.0/24, to a service.")
	}
	if len(a.Samples) > 0 {
		p.heading(plain, "Sample flows, newest first")
	}
	for _, s := range a.Samples {
		var outcome string
		if s.Failed {
			outcome = "  FAILED"
		}
		if s.Undirected {
			outcome += "  undirected"
		} else if s.Kind == api.KindWitness {
			outcome += "  witness"
		}
		p.line(plain, "  %s  %s > %s%s  (probe %s)", exact(s.Time), s.Src, s.Dst, outcome, s.Source)
		p.line(faint, "      from %s", tenure(s.SrcHolder))
		p.line(faint, "      to   %s", tenure(s.DstHolder))
	}
}

func forwardRow(f api.Forward) []string {
	evidence := "the proxy sent to no other service"
	if f.Evidence == api.ByRoute {
		evidence = "a route"
		if isSet(f.Since) {
			evidence += ", since " + instant(f.Since)
		}
	}
	return []string{endpoint(f.Middlebox, f.Port), endpoint(f.Backend, f.BackendPort), evidence}
}

func endpoint(service string, n uint16) string {
	if n == 0 {
		return service
	}
	return service + ":" + port(n)
}
