package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// Blast prints the services that call one, directly or through others, in the order that they matter.
func (p *Page) Blast(a *api.BlastAnswer) {
	p.open("Blast radius of "+a.Service, a.Coverage, a.Suggestions)
	p.labelsOf(a.Service)
	if !a.HasCallers() {
		p.nothing("callers", a.Coverage)
	}
	var confirmed, doubtful int
	for _, d := range a.Depths {
		confirmed += d.Confirmed
		doubtful += d.Doubtful
	}
	r := &a.Ranked
	if confirmed+doubtful > 0 {
		var depths []string
		for i, n := range r.Depths {
			depths = append(depths, fmt.Sprintf("%s at %s", count(n), several(i+1, "call")))
		}
		p.line(plain, "%s, %s of them doubtful: %s", several(confirmed+doubtful, "service"), count(doubtful), strings.Join(depths, ", "))
		if r.Total == 0 {
			p.line(plain, "None of them is listed: all are folded, or the filter picks none.")
		}
	}
	p.failing(&a.Failures, a.Coverage)
	t := tabulate(r.Services, []string{"SERVICE", ">DEPENDS", ">FLOWS", ">FAILED", ">REQUESTS", ">ERRORS", "STATE", "PATH", "NOTE"}, dependentRow).of(r.Total)
	for _, d := range r.Services {
		t.marks = append(t.marks, dependentMark(d))
	}
	calls := flowsUnit
	if slices.ContainsFunc(r.Services, func(d api.Dependent) bool { return d.Requests > 0 }) {
		calls += ", or of its logged requests,"
	}
	p.section(t, "Ranked (%s): failing, hit and quiet callers first, then by the share of a service's %s that take its path", count(r.Total), calls)
	if r.Faint > 0 {
		p.line(faint, "  The last %s of these are faint: they depend by under 1%%, or on a possible or rare call.", count(r.Faint))
	}
	p.section(tabulate(r.Hubs, []string{"HUB", ">BEYOND", ">FAILING", "STATE", "PATH"}, func(h api.Hub) []string {
		return []string{h.Service, count(h.Beyond), failures(int64(h.FailingBeyond)), string(h.Certainty), path(h.Path)}
	}).of(r.TotalHubs), "Beyond hubs (%s): their strongest path is through a service that much of the fleet calls; --match HUB lists them", count(r.BeyondHubs))
	if r.Unlikely > 0 {
		p.heading(faint, "Unlikely (%s): reached only through callers whose logged requests all went to other backends; --match NAME lists one", count(r.Unlikely))
	}
	if r.LikelyGhosts > 0 {
		p.heading(unsure, "Likely ghosts (%s): reached only through addresses that seem to have changed hands; --ghosts lists them", count(r.LikelyGhosts))
	}
	p.Stops(a.Stops)
}

// Stops says where paths ended.
func (p *Page) Stops(s api.Stops) {
	const named = 5
	var names []string
	for _, stop := range s.StoppedAt[:min(named, len(s.StoppedAt))] {
		names = append(names, stop.Service)
	}
	if more := s.TotalStoppedAt - len(names); more > 0 {
		names = append(names, count(more)+" more")
	}
	if len(names) > 0 {
		p.heading(plain, "Stopped at %s: each is many programs, so its callers are left out; --through NAME follows one", strings.Join(names, ", "))
	}
}

func dependentMark(d api.Dependent) mark {
	switch {
	case d.Trouble == api.CallFailing || d.Trouble == api.CallHit:
		return failingMark
	case d.Certainty != api.Confirmed:
		return doubtMark
	}
	return mark{}
}

func dependentRow(d api.Dependent) []string {
	flows, depends := "-", "-"
	if d.Flows > 0 {
		flows = count(d.Flows)
	}
	if d.Dependence > 0 {
		const whole = 1 << 40
		depends = percent(max(1, int64(d.Dependence*whole)), whole)
	}
	var note string
	switch d.Trouble {
	case api.CallFailing:
		note = failingNow(d.RecentFailed+d.RecentErrors, d.RecentFlows+d.RecentRequests)
	case api.CallHit:
		note = hitBehind(d.Behind)
	case api.CallQuiet: // Its state says so.
	}
	return []string{d.Service, depends, flows, failures(d.Failed), failures(d.Requests), failures(d.Errors), labelled(string(d.Certainty), d.Likely), path(d.Path), note}
}
