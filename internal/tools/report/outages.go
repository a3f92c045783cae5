package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Outages prints those that go on and those that have ended. If detailed, it also prints each one's victims.
func (p *Page) Outages(service string, a *api.OutagesAnswer, detailed bool) {
	title := "Outages"
	if service != "" {
		title += " of " + service
	}
	p.open(title, a.Coverage, nil)
	p.seen(a.ConnectionsOnly)
	if a.Withdrawn {
		p.heading(plain, "That outage was withdrawn, as late leases showed that its failures were not this service's, or it is another cluster's.")
	} else if a.Total == 0 {
		p.nothing("outages", a.Coverage)
	}
	ongoing, ended := partition(a.Outages, func(o api.Outage) bool { return o.Until.IsZero() })
	t := outageTable(ongoing, a.To)
	if len(ended) == 0 { // The limit may have cut either.
		t = t.of(a.Total)
	}
	p.section(t, "Going on: look at the roots first, since no other outage explains them")
	if len(ended) > 0 {
		p.section(outageTable(ended, a.To).of(a.Total-len(ongoing)), "Ended (%s)", count(a.Total-len(ongoing)))
	}
	for i := 0; i < len(a.Outages) && detailed; i++ {
		o := &a.Outages[i]
		p.section(victimTable(o, a.To), "Victims of %s from %s (%s), id %s", o.Service, clock(o.Since, a.To), count(o.TotalVictims), o.ID)
	}
}

// seen says which failures an answer about the whole fleet can show.
func (p *Page) seen(connectionsOnly bool) {
	if connectionsOnly {
		p.unlogged(&api.Failures{ConnectionsOnly: true})
	} else {
		p.line(faint, "Errors are seen only in the calls that an access log shows.")
	}
}

func until(t, near time.Time) string {
	if t.IsZero() {
		return ""
	}
	return clock(t, near)
}

func outageTable(outages []api.Outage, near time.Time) table {
	headers := []string{"SERVICE", "SINCE", "UNTIL", "SEVERITY", ">FAILED", ">OF", "STATE", "REGIONS", "NOTE"}
	t := tabulate(outages, headers, func(o api.Outage) []string {
		calls := several(o.Calls, "flow")
		if o.ByRequests {
			calls = several(o.Calls, "request")
		}
		return []string{o.Service, clock(o.Since, near), until(o.Until, near), string(o.Severity), failures(o.Failed), calls, string(o.State),
			strings.Join(o.Regions, ", "), outageNote(&o, near)}
	})
	for _, o := range outages {
		if t.marks = append(t.marks, mark{}); o.Until.IsZero() && o.Severity == api.Critical {
			t.marks[len(t.marks)-1] = failingMark
		}
	}
	return t
}

var excuses = map[api.Excuse]string{
	api.ExcuseCallerLeft:   "its callers may only have left",
	api.ExcuseProbeStopped: "the middlebox's probe may only have stopped",
	api.ExcuseSkipsWindows: "the relays have paused before",
	api.ExcuseRerouted:     "the proxy has since reached another service",
	api.ExcuseTurnedAway:   "the middlebox serves others, so this may be a rate limit",
	api.ExcuseLateRelays:   "its relays came too late to be judged",
}

func outageNote(o *api.Outage, near time.Time) string {
	var notes, callers []string
	switch {
	case len(o.OrRoot) > 0:
		notes = append(notes, "root, unless that is "+someOf(o.OrRoot, len(o.OrRoot)))
	case o.Root:
		notes = append(notes, "root")
	case o.MayBeRoot:
		notes = append(notes, "may be the root, or be explained by "+someOf(o.CausedBy, len(o.CausedBy)))
	case len(o.CausedBy) > 0:
		notes = append(notes, "explained by "+someOf(o.CausedBy, len(o.CausedBy)))
	}
	notes = slices.Concat(notes, causeNotes(o.Cause), outageFacts(o, near))
	seen := map[string]bool{}
	for _, v := range o.Victims {
		if !seen[v.Caller] {
			callers, seen[v.Caller] = append(callers, v.Caller), true
		}
	}
	if len(callers) > 0 {
		notes = append(notes, "called by "+someOf(callers, len(callers)+o.TotalVictims-len(o.Victims)))
	}
	return strings.Join(notes, "; ")
}

// outageFacts says what is unusual about an outage.
func outageFacts(o *api.Outage, near time.Time) (notes []string) {
	note := func(holds bool, text string) {
		if holds {
			notes = append(notes, text)
		}
	}
	note(o.Kind == api.OutageUnrelayed, "calls go into a middlebox, and do not come out")
	note(o.Kind == api.OutageSlow, "calls are slow")
	note(o.Excuse != "", cmp.Or(excuses[o.Excuse], string(o.Excuse)))
	note(o.IsExpected(), "expected")
	note(o.ClosedPort, "at a port that has never answered")
	note(o.Released, "calls to addresses that it last held")
	note(o.Unready, "it had no ready workload")
	note(!o.UnwatchedSince.IsZero(), "NOT WATCHED since "+clock(o.UnwatchedSince, near))
	note(o.NotSeenToRecover, "not seen to recover")
	note(o.Coarse, "times by the hour")
	return notes
}

func victimTable(o *api.Outage, near time.Time) table {
	return tabulate(o.Victims, []string{"CALLER", "VIA", "SINCE", "UNTIL", ">FAILED", ">OF CALLS", "PORTS", "REGION", "NOTE"}, func(v api.Victim) []string {
		failed, notes := "-", []string{}
		if v.Failed != nil {
			failed = count(*v.Failed)
		} else {
			notes = append(notes, "hit behind a middlebox, so its own failures are not seen")
		}
		if v.Relay {
			notes = append(notes, "relays")
		}
		if v.RejectedAt != "" {
			notes = append(notes, "rejected at "+v.RejectedAt)
		}
		if v.Expected != "" {
			notes = append(notes, "expected: "+v.Expected)
		}
		return []string{v.Caller, path(v.Via), clock(v.Since, near), until(v.Until, near), failed, count(v.Calls),
			strings.Trim(fmt.Sprint(v.Ports), "[]"), v.Region, strings.Join(notes, "; ")}
	}).of(o.TotalVictims)
}
