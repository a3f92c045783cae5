package report

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// A Side says which end of a service's edges a page lists.
type Side string

// The sides.
const (
	Callers Side = "caller"
	Callees Side = "callee"
)

func (s Side) pick(caller, callee string) string {
	if s == Callers {
		return caller
	}
	return callee
}

// FoundNone reports whether an answer has nobody on this side. A middlebox's callees
// are its relays, and a service's callers may all be failing in front of it.
func (s Side) FoundNone(a *api.EdgesAnswer) bool {
	return a.Total+a.TotalFailing == 0 && (s == Callers || len(a.Relays) == 0)
}

// Edges prints a service's callers or callees. The series may be nil.
func (p *Page) Edges(service string, side Side, a *api.EdgesAnswer, series *api.SeriesAnswer) {
	c := a.Coverage
	if a.Total > 0 && a.Unconfirmed+a.TotalFailingUnconfirmed == 0 {
		c.Warnings = withoutChurn(c.Warnings)
	}
	p.open(side.pick("Callers", "Callees")+" of "+service, c, a.Suggestions)
	p.labelsOf(service)
	if a.Total > 0 {
		p.line(plain, "%s in %s, %s unconfirmed; %s of flows unattributed",
			several(a.Flows, "flow"), several(a.Total, "edge"), count(a.Unconfirmed), percent(a.UnattributedFlows, a.Flows))
		p.requests(a)
	} else if side.FoundNone(a) {
		p.nothing(string(side)+"s", a.Coverage)
	}
	failed := a.Failures
	if side == Callees && a.Total == 0 && failed.ConnectionsOnly && listedErrors(&failed) == 0 { // It may be a middlebox, whose relays have no lines.
		failed.ConnectionsOnly = false
		p.line(faint, "Only connections are seen here, and not errors or slowness. A middlebox's logged requests are among its backends' callers.")
	}
	p.failing(&failed, a.Coverage)
	confirmed, unconfirmed := partition(a.Edges, func(e api.Edge) bool { return e.Confirmed })
	headers := []string{strings.ToUpper(string(side)), side.pick("TO", "FROM"), ">FLOWS", "RATES OF", ">AVG/S", ">NOW/S", ">SHARE", ">FAILED", ">REQUESTS", ">ERRORS", "TREND", "STATE", "REGIONS", "VIA", "NOTE"}
	trends, troubled := sparklines(series), victimsOf(&a.Failures)
	row := func(e api.Edge) []string {
		var member string
		if len(a.Patterns) > 0 {
			member = side.pick(e.Callee, e.Caller)
		}
		unit, average, now, share := flowsUnit, averageRate(e.Flows, a.Coverage), e.Latest, percent(e.Flows, a.Flows)
		if e.Requests > 0 {
			unit, average, now, share = requestsUnit, rate(e.RequestRate), e.LatestRequests, percent(e.Requests, a.Requests)
		}
		trend := trends[trendKey{e.Caller, e.Callee, unit}]
		if a.Requests == 0 {
			unit = ""
		}
		return []string{
			side.pick(e.Caller, e.Callee), member, ofFlows(e.Flows, count(e.Flows)), unit, average, latest(now), share,
			failures(e.Failed), failures(e.Requests), failures(e.Errors), trend, edgeState(e), regions(e.Regions), path(e.Via),
			cmp.Or(troubled.of(e), loggedNote(e, a.Edges), edgeNote(e, side.pick(cmp.Or(member, service), e.Callee))),
		}
	}
	sure := a.Total - a.Unconfirmed
	lastKnown, unconfirmed := partition(unconfirmed, func(e api.Edge) bool { return e.LastKnown })
	_, unlabelled, ghosts := byLikely(unconfirmed, func(e api.Edge) api.Likely { return e.Likely })
	unsure := a.Unconfirmed - a.TotalLastKnown - a.TotalLikelyReal - a.TotalLikelyGhosts
	p.section(tabulate(a.LikelyReal, headers, row).of(a.TotalLikelyReal).doubted(), likelyRealTitle, count(a.TotalLikelyReal))
	p.section(troubled.marking(tabulate(confirmed, headers, row).of(sure), confirmed), "Confirmed (%s)", count(sure))
	p.section(tabulate(lastKnown, headers, row).of(a.TotalLastKnown),
		"Last known (%s): confirmed once, and with only parked flows for an hour", count(a.TotalLastKnown))
	p.section(tabulate(unlabelled, headers, row).of(unsure).doubted(),
		"Unconfirmed (%s): new, or the ghost of an address's previous tenant", count(unsure))
	p.ghosts(tabulate(ghosts, headers, row).of(a.TotalLikelyGhosts), func(row []string) string { return row[0] })
	if slices.ContainsFunc(a.Edges, func(e api.Edge) bool { l := cmp.Or(e.LatestRequests, e.Latest); return l != nil && l.Doubtful }) {
		p.heading(faint, "A rate with ? has fallen only in open windows. The rest may be charged to an address's previous tenant.")
	}
	p.quietCallers(a)
	p.possibleCalls(service, side, a.PossibleCallers, a.TotalPossible-a.TotalLogged-a.TotalUnlikely)
	p.loggedCallers(a.PossibleCallers, a.TotalUnlikely)
	p.relays(a.Relays, a.TotalRelays)
	p.late(a.Late, a.TotalLate)
}

// latest is empty if the answer does not give the rate, so that the table loses the column.
func latest(l *api.Latest) string {
	switch {
	case l == nil:
		return ""
	case l.Stopped:
		return "stopped"
	case l.Doubtful:
		return rate(l.Rate) + "?"
	}
	return rate(l.Rate)
}

type trendKey struct{ caller, callee, unit string }

func sparklines(a *api.SeriesAnswer) map[trendKey]string {
	lines := map[trendKey]string{}
	if a != nil {
		for _, s := range a.Series {
			if lines[trendKey{s.Caller, s.Callee, flowsUnit}] = sparkline(s.Flows, a); s.Requests != nil {
				lines[trendKey{s.Caller, s.Callee, requestsUnit}] = sparkline(s.Requests, a)
			}
		}
	}
	return lines
}

// state gives the one word that says how far to trust a count.
func state(confirmed, provisional bool) string {
	switch {
	case !confirmed:
		return "unconfirmed"
	case provisional:
		return "provisional"
	}
	return "final"
}

func edgeState(e api.Edge) string {
	return parkedState(labelled(state(e.Confirmed, e.Provisional), e.Likely), e.LastKnown, e.ParkedFlows+e.ParkedRequests, e.Flows+e.Requests)
}

// parkedState adds to a state how much of a row is in doubt.
func parkedState(state string, lastKnown bool, parked, flows int64) string {
	switch {
	case lastKnown:
		return "last known"
	case parked > 0:
		return state + ", " + percent(parked, flows) + " parked"
	}
	return state
}

// edgeNote says where an edge ends, if that is not at the expected service or is not known.
func edgeNote(e api.Edge, expected string) string {
	switch {
	case e.Callee != expected:
		return "passes through to " + e.Callee
	case e.Unresolved:
		return "unresolved: not known where " + e.Callee + " sent it"
	}
	return ""
}

func (p *Page) quietCallers(a *api.EdgesAnswer) {
	t := tabulate(a.QuietCallers, []string{"CALLER", "TO", "STATE", "LAST SEEN", "VIA"}, func(c api.QuietCaller) []string {
		return []string{c.Caller, c.Callee, string(api.Quiet), clock(c.LastSeen, a.To), path(c.Via)}
	}).of(a.TotalQuiet).doubted()
	p.section(t, "Quiet callers (%s): seen in the hour before and not since, as happens when a service dies", count(t.total))
}

// possibleCalls prints an answer's possible callers, in which those that stopped at a middlebox come last.
// It leaves out those that logs have accounted for, and total does not count them.
func (p *Page) possibleCalls(service string, side Side, calls []api.PossibleCaller, total int) {
	_, calls = partition(calls, func(c api.PossibleCaller) bool { return c.Logged || c.Unlikely })
	stopped, uncounted := partition(calls, func(c api.PossibleCaller) bool { return c.Reason != api.Witnessed && c.Reason != api.Undirected })
	seen := len(uncounted)
	if len(stopped) == 0 {
		seen = total
	}
	t := tabulate(uncounted, []string{"CALLER", "TO", "STATE", "VIA", "WHY"}, func(c api.PossibleCaller) []string {
		return []string{c.Caller, cmp.Or(c.Callee, service), string(api.Possible), c.Via, whyUncounted(c)}
	}).of(seen).doubted()
	p.section(t, "Possible %ss (%s): seen on the wire, and in no total", side, count(t.total))
	t = tabulate(stopped, []string{strings.ToUpper(string(side)), "FROM", "STATE", side.pick("STOPPED AT", "VIA")}, func(c api.PossibleCaller) []string {
		var member string
		if c.Caller != service {
			member = side.pick("", c.Caller)
		}
		return []string{side.pick(c.Caller, cmp.Or(c.Callee, "one of these callees")), member, string(api.Possible), c.Via}
	}).of(total - seen).doubted()
	p.section(t, "Possible %ss (%s): %s", side, count(t.total),
		side.pick("their flows stopped at a middlebox that relays to "+service, "they are behind a front that "+service+" reaches"))
}

func whyUncounted(c api.PossibleCaller) string {
	switch {
	case c.Reason == api.Undirected:
		return "either end may be the client"
	case c.Failed:
		return "its calls FAILED, and no probe counted that"
	}
	return "no probe counted its calls"
}

func (p *Page) relays(relays []api.Relay, total int) {
	row := func(r api.Relay) []string {
		return []string{r.Caller, r.Callee, ofFlows(r.Flows, count(r.Flows)), failures(r.Failed), failures(r.Requests), failures(r.Errors),
			parkedState(state(r.Confirmed, r.Provisional), r.LastKnown, r.ParkedFlows+r.ParkedRequests, r.Flows+r.Requests), regions(r.Regions)}
	}
	headers := []string{"MIDDLEBOX", "TO", ">FLOWS", ">FAILED", ">REQUESTS", ">ERRORS", "STATE", "REGIONS"}
	confirmed, unconfirmed := partition(relays, func(r api.Relay) bool { return r.Confirmed || r.LastKnown })
	p.section(tabulate(confirmed, headers, row).of(max(total, len(relays))-len(unconfirmed)), "Relays: what middleboxes sent on, never added to the edges")
	p.section(tabulate(unconfirmed, headers, row).doubted(), "Unconfirmed relays: new calls, or the ghosts of a middlebox's former addresses")
}

func (p *Page) late(hops []api.LateHop, total int) {
	p.section(tabulate(hops, []string{"CALLER", "CALLEE", ">PORT", ">FLOWS", ">FAILED", ">REQUESTS", ">ERRORS", "VIA"}, func(h api.LateHop) []string {
		return []string{h.Caller, h.Callee, port(h.Port), ofFlows(h.Flows, count(h.Flows)), failures(h.Failed), failures(h.Requests), failures(h.Errors), path(h.Via)}
	}).of(max(total, len(hops))), "Late: flows that came after their windows closed, in no total above")
}

func port(n uint16) string {
	if n == 0 {
		return ""
	}
	return strconv.Itoa(int(n))
}

// Hops prints hops as they were seen on the wire.
func (p *Page) Hops(caller, callee string, a *api.HopsAnswer) {
	p.open("Hops"+between(caller, callee), a.Coverage, a.Suggestions)
	if a.Total == 0 {
		p.nothing("hops", a.Coverage)
	}
	p.section(tabulate(a.Hops, []string{"CALLER", "CALLEE", ">PORT", ">FLOWS", ">AVG/S", ">FAILED", "STATE", "REGIONS"}, func(h api.Hop) []string {
		return []string{h.Caller, h.Callee, port(h.Port), count(h.Flows), averageRate(h.Flows, a.Coverage), failures(h.Failed), state(true, h.Provisional), regions(h.Regions)}
	}).of(a.Total), "%s in %s. A provisional hop may be a ghost; only edges are confirmed.", several(a.Flows, "flow"), several(a.Total, "hop"))
	p.late(a.Late, a.TotalLate)
}

// between words a question's ends, either of which may be missing.
func between(caller, callee string) string {
	var text string
	if caller != "" {
		text += " from " + caller
	}
	if callee != "" {
		text += " to " + callee
	}
	return text
}
