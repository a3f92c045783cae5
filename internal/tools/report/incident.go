package report

import (
	"fmt"

	"github.com/leasemap/leasemap/api"
)

// Blast prints the services that call one, directly or through others.
func (p *Page) Blast(a *api.BlastAnswer) {
	p.open("Blast radius of "+a.Service, a.Coverage, a.Suggestions)
	var confirmed, doubtful int
	for _, d := range a.Depths {
		confirmed += d.Confirmed
		doubtful += d.Doubtful
	}
	if confirmed+doubtful == 0 {
		p.nothing("callers", a.Coverage)
		return
	}
	for _, d := range a.Depths {
		p.line(plain, "%s away: %s confirmed, %s doubtful", several(d.Depth, "call"), count(d.Confirmed), count(d.Doubtful))
	}
	headers := []string{"SERVICE", ">DEPTH", ">FLOWS", "STATE", "PATH"}
	p.section(tabulate(a.Confirmed, headers, dependentRow).of(confirmed), "Confirmed (%s): every call on the path is confirmed", count(confirmed))
	p.section(tabulate(a.Doubtful, headers, dependentRow).of(doubtful).doubted(),
		"Doubtful (%s): reached only through an unconfirmed or possible call", count(doubtful))
}

func dependentRow(d api.Dependent) []string {
	flows := "-"
	if d.Flows > 0 {
		flows = count(d.Flows)
	}
	return []string{d.Service, count(d.Depth), flows, string(d.Certainty), path(d.Path)}
}

// Changes prints how the edges of two ranges differ.
func (p *Page) Changes(caller, callee string, a *api.ChangesAnswer) {
	p.open("Changes"+between(caller, callee), a.Coverage, a.Suggestions)
	p.line(faint, "Compared with %s", span(a.BaseFrom, a.BaseTo))
	if a.TotalNew+a.TotalVanished+a.TotalChanged == 0 {
		p.nothing("changes", a.Coverage)
	}
	headers := []string{"CALLER", "CALLEE", ">BEFORE/S", ">NOW/S", ">CHANGE", "STATE"}
	confirmed, unconfirmed := partition(a.New, func(c api.Change) bool { return c.Confirmed })
	// The answer does not say whether the new pairs past its limit are confirmed.
	p.section(tabulate(confirmed, headers, changeRow), "New (%s)", count(len(confirmed)))
	p.section(tabulate(a.Vanished, headers, changeRow).of(a.TotalVanished), "Vanished (%s)", count(a.TotalVanished))
	p.section(tabulate(a.Changed, headers, changeRow).of(a.TotalChanged), "Sharply changed (%s)", count(a.TotalChanged))
	p.section(tabulate(unconfirmed, headers, changeRow).doubted(),
		"New but unconfirmed (%s): may be ghosts of previous tenants", count(len(unconfirmed)))
	if unsent := a.TotalNew - len(a.New); unsent > 0 {
		p.heading(faint, "... %s hidden; --limit 0 shows all", several(unsent, "more new edge"))
	}
}

func changeRow(c api.Change) []string {
	var factor string
	if c.Rate > 0 && c.BaseRate > 0 {
		factor = fmt.Sprintf("%+.0f%%", 100*(c.Rate/c.BaseRate-1))
	}
	return []string{c.Caller, c.Callee, rate(c.BaseRate), rate(c.Rate), factor, state(c.Confirmed, c.Provisional)}
}

// Explain prints the evidence for an edge.
func (p *Page) Explain(caller, callee string, a *api.ExplainAnswer) {
	p.open("Why "+caller+" calls "+callee, a.Coverage, a.Suggestions)
	if len(a.Edges) == 0 {
		p.nothing("such edge", a.Coverage)
	}
	p.section(tabulate(a.Edges, []string{"PATH", ">FLOWS", ">NOT FINAL", "STATE", "SEEN"}, func(e api.Edge) []string {
		stops := append(append([]string{e.Caller}, e.Via...), e.Callee)
		return []string{path(stops), count(e.Flows), count(e.ProvisionalFlows), edgeState(e), span(e.FirstSeen, e.LastSeen)}
	}), "Paths")
	p.section(tabulate(a.Forwards, []string{"MIDDLEBOX", "FORWARDS TO", "EVIDENCE"}, forwardRow), "Through middleboxes")
	p.section(tabulate(a.Unattributed, []string{"ADDRESS", ">SAMPLES", "REASON"}, func(u api.UnownedAddress) []string {
		return []string{u.Address.String(), count(u.Samples), reason(u.Reason)}
	}), "Addresses with no owner")
	if len(a.Samples) > 0 {
		p.heading(plain, "Sample flows, newest first")
	}
	for _, s := range a.Samples {
		p.line(plain, "  %s  %s > %s  (probe %s)", exact(s.Time), s.Src, s.Dst, s.Source)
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
