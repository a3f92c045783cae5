package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// Failing prints the services that have an outage as the range ends, roots first, and then the outages that ended in it.
func (p *Page) Failing(a *api.FailingAnswer) {
	p.open("Failing services", a.Coverage, nil)
	p.seen(a.ConnectionsOnly)
	if a.Total+a.TotalEnded == 0 {
		p.nothing("failing services", a.Coverage)
	}
	p.sharedPlaces(a.Services)
	roots, others := partition(a.Services, func(s api.FailingService) bool { return s.Root })
	headers := []string{"SERVICE", "SINCE", "UNTIL", "SEVERITY", ">CALLERS", ">FAILED", "REGIONS", "NOTE"}
	row := func(s api.FailingService) []string {
		since, notes := clock(s.Since, a.To), append(causeNotes(s.Cause), "called by "+someOf(s.Victims, s.Callers))
		if s.OrEarlier {
			since += " or earlier"
		}
		if len(s.Needs) > 0 {
			notes = append(notes, "can't reach "+someOf(s.Needs, len(s.Needs)))
		}
		if len(s.OrRoot) > 0 {
			notes = append(notes, "the root may be "+someOf(s.OrRoot, len(s.OrRoot)))
		}
		if s.MayBeRoot {
			notes = append(notes, "may be the root")
		}
		if len(s.RejectedAt) > 0 {
			notes = append(notes, "rejected at "+someOf(s.RejectedAt, len(s.RejectedAt)))
		}
		if len(s.UnrelayedBy) > 0 {
			notes = append(notes, "no longer relayed by "+someOf(s.UnrelayedBy, len(s.UnrelayedBy)))
		}
		return []string{s.Service, since, until(s.Until, a.To), string(s.Severity), count(s.Callers), count(s.Failed), strings.Join(s.Regions, ", "), strings.Join(notes, "; ")}
	}
	t := tabulate(roots, headers, row)
	if t.mark = failingMark; len(others) == 0 { // The limit may have cut roots or others.
		t = t.of(a.Total)
	}
	p.section(t, "Roots: look here first, since no failure further on explains theirs")
	if t = tabulate(others, headers, row).of(a.Total - len(roots)); len(others) > 0 {
		p.section(t, "Also failing (%s): a root may explain these", count(t.total))
	}
	p.section(tabulate(a.Ended, headers, row).of(a.TotalEnded), "Failed earlier (%s): outages that ended in the range", count(a.TotalEnded))
}

// someOf names the first few of so many services.
func someOf(names []string, total int) string {
	names = names[:min(len(names), foldedNames)]
	if total > len(names) {
		return fmt.Sprintf("%s and %s more", strings.Join(names, ", "), count(total-len(names)))
	}
	return strings.Join(names, ", ")
}

// Path prints how one service depends on another.
func (p *Page) Path(caller, callee string, a *api.PathAnswer) {
	p.open("How "+caller+" depends on "+callee, a.Coverage, a.Suggestions)
	if len(a.Path) == 0 {
		p.nothing("path of up to 8 calls", a.Coverage)
		p.Stops(a.Stops)
		return
	}
	if a.Unlikely {
		p.heading(plain, "%s (unlikely)", path(a.Path))
		p.line(faint, "All of a caller's logged requests went to other backends, though one that is still open has no line.")
	} else {
		p.heading(plain, "%s (%s)", path(a.Path), a.Certainty)
	}
	t := table{headers: []string{"CALL", ">FLOWS", ">FAILED", ">REQUESTS", ">ERRORS", "STATE", "NOTE"}}
	add := func(m mark, cells ...string) { t.rows, t.marks = append(t.rows, cells), append(t.marks, m) }
	for _, c := range a.Calls {
		troubled, first := victimsOf(&api.Failures{Failing: c.Failing}), len(t.rows)
		for _, e := range c.Edges {
			m := mark{}
			if troubled.of(e) != "" {
				m = failingMark
			} else if !e.Confirmed {
				m = doubtMark
			}
			add(m, path(slices.Concat([]string{e.Caller}, e.Via, []string{e.Callee})), ofFlows(e.Flows, count(e.Flows)), failures(e.Failed), failures(e.Requests), failures(e.Errors), edgeState(e), troubled.of(e))
		}
		for _, r := range c.Relays {
			add(mark{}, path([]string{r.Caller, r.Callee}), ofFlows(r.Flows, count(r.Flows)), failures(r.Failed), failures(r.Requests), failures(r.Errors), "", "relays")
		}
		for _, f := range c.Failing {
			if f.Front && f.Confirmed && f.Ongoing {
				add(failingMark, path([]string{f.Caller, f.Callee}), count(f.Flows), count(f.Failed), "", "", "", failingNote(f))
			}
		}
		if len(t.rows) == first {
			add(doubtMark, path([]string{c.Caller, c.Callee}), "-", "", "", "", "no edge", "it is quiet or only possible")
		}
	}
	p.section(t.of(len(t.rows)), "Calls")
}
