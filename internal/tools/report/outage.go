package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// Failing prints the services that callers are failing to reach, roots first.
func (p *Page) Failing(a *api.FailingAnswer) {
	p.open("Failing services", a.Coverage, nil)
	if a.ConnectionsOnly {
		p.unlogged(&api.Failures{ConnectionsOnly: true})
	} else {
		p.line(faint, "Errors are seen only in the calls that an access log shows.")
	}
	if a.Total+a.TotalSpared == 0 {
		p.nothing("failing services", a.Coverage)
	}
	roots, others := partition(a.Services, func(s api.FailingService) bool { return s.Root })
	headers := []string{"SERVICE", "SINCE", ">CALLERS", ">FAILED", "NOTE"}
	row := func(s api.FailingService) []string {
		since, notes := clock(s.Since, a.To), []string{"called by " + someOf(s.Victims, s.Callers)}
		if s.OrEarlier {
			since += " or earlier"
		}
		if s.MayBeCutOff {
			notes = append(notes, "may be cut off")
		}
		if s.OrBeyond {
			notes = append(notes, "its errors may be from a service beyond it")
		}
		if len(s.Needs) > 0 {
			notes = append(notes, "can't reach "+someOf(s.Needs, len(s.Needs)))
		}
		if len(s.RejectedAt) > 0 {
			notes = append(notes, "rejected at "+someOf(s.RejectedAt, len(s.RejectedAt)))
		}
		if len(s.UnrelayedBy) > 0 {
			notes = append(notes, "no longer relayed by "+someOf(s.UnrelayedBy, len(s.UnrelayedBy)))
		}
		return []string{s.Service, since, count(s.Callers), count(s.Failed), strings.Join(notes, "; ")}
	}
	t := tabulate(roots, headers, row)
	if t.mark = failingMark; len(others) == 0 { // The limit may have cut roots or others.
		t = t.of(a.Total)
	}
	p.section(t, "Roots: look here first, since no failure further on explains theirs")
	if t = tabulate(others, headers, row).of(a.Total - len(roots)); len(others) > 0 {
		p.section(t, "Also failing (%s): a root may explain these", count(t.total))
	}
	t = tabulate(a.Spared, headers, row).of(a.TotalSpared)
	t.mark = doubtMark
	p.section(t, "Perhaps failing (%s): a middlebox reaches them only in part, which hurts its callers unless it tries again", count(a.TotalSpared))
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
	p.heading(plain, "%s (%s)", path(a.Path), a.Certainty)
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
			add(mark{}, path([]string{r.Caller, r.Callee}), count(r.Flows), failures(r.Failed), failures(r.Requests), failures(r.Errors), "", "relays")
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

// Use says whether a service is called.
type Use int

// Their values are the exit codes of leasemap unused.
const (
	Unused Use = iota
	Used
	MayBeUsed
)

// HasSignOfUse reports whether an answer has a caller in its range, however doubtful.
func HasSignOfUse(a *api.EdgesAnswer) bool {
	return a.Total+len(a.Relays)+len(a.Late)+a.TotalPossible+a.TotalFailing > 0
}

// MayHideUse reports whether an answer has a warning, other than the one that every empty live list has.
func MayHideUse(a *api.EdgesAnswer) bool {
	return slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code != api.WarnLeasesPending })
}

// UseOf returns what an answer about a service's callers shows, and why.
func UseOf(a *api.EdgesAnswer) (Use, string) {
	rejected := slices.ContainsFunc(a.Failing, func(f api.Failing) bool { return f.Confirmed && !f.Uncertain })
	relayed := slices.ContainsFunc(a.Relays, func(r api.Relay) bool { return r.Confirmed })
	switch {
	case a.Total > a.Unconfirmed || rejected || relayed || len(a.Late) > 0:
		return Used, "it has a caller"
	case HasSignOfUse(a):
		return MayBeUsed, "it has an unconfirmed or possible caller"
	case slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnUnknownService }):
		return MayBeUsed, "no lease names it"
	case !a.IsFinal() && !MayHideUse(a):
		return MayBeUsed, "the range is not final"
	case len(a.Warnings) > 0 || a.WatchedSeconds == 0 || slices.ContainsFunc(a.Windows, func(w api.Window) bool { return w.Unwatched || len(w.Notices) > 0 }):
		return MayBeUsed, "a warning says that a caller could be hidden"
	}
	return Unused, "nothing called it, and the whole range is final and was watched"
}

// Use prints a verdict under a service's callers.
func (p *Page) Use(service string, use Use, why string) {
	p.heading([...]tone{strong, alarm, notice}[use], "%s %s: %s.", service, [...]string{"is UNUSED", "is IN USE", "MAY BE in use"}[use], why)
}
