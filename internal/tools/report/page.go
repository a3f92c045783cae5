// Package report renders the cluster's answers for a terminal, and exports them
// for other tools. It does no I/O of its own beyond the writer that it is given.
//
// Every page starts with its warnings, keeps doubtful rows under a heading and a
// mark of their own, and says how many rows it leaves out. Colour only repeats
// what the text says. All text passes through [Safe] on its way out.
package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// Options say how a page looks.
type Options struct {
	// Rows is the most rows in each table; 0 means all.
	Rows int
	// Color turns terminal colours on.
	Color bool
}

// A Page collects the text of one answer.
type Page struct {
	opts Options
	text strings.Builder
	// labels are those of the answer that has been opened.
	labels map[string]api.Labels
}

// NewPage returns an empty page.
func NewPage(opts Options) *Page { return &Page{opts: opts} }

// String returns the page's text.
func (p *Page) String() string { return p.text.String() }

// A tone is the terminal's SGR parameter for a whole line.
type tone string

const (
	plain  tone = ""
	strong tone = "1"
	faint  tone = "2"
	alarm  tone = "1;31"
	notice tone = "33"
	unsure tone = "35"
)

// line is the only way onto a page, so no text can reach the terminal unescaped.
func (p *Page) line(t tone, format string, args ...any) {
	text := Safe(fmt.Sprintf(format, args...))
	if p.opts.Color && t != plain {
		text = "\x1b[" + string(t) + "m" + text + "\x1b[0m"
	}
	p.text.WriteString(text + "\n")
}

// heading starts a section, a blank line below what came before.
func (p *Page) heading(t tone, format string, args ...any) {
	if p.text.Len() > 0 {
		p.text.WriteByte('\n')
	}
	p.line(t, format, args...)
}

// Warnings prints each warning on a line.
func (p *Page) Warnings(warnings []api.Warning) {
	for _, w := range warnings {
		t := notice
		if w.Code == api.WarnStale || w.Code == api.WarnPartial || w.Code == api.WarnNoReadyWorkloads || w.Code == api.WarnNotRelayed {
			t = alarm
		}
		p.line(t, "WARNING %s: %s", w.Code, w.Message)
	}
}

// doubts prints an answer's warnings, and the lease sources that it awaits.
func (p *Page) doubts(warnings []api.Warning, awaited []api.Awaited) {
	parked := slices.ContainsFunc(warnings, func(w api.Warning) bool { return w.Code == api.WarnFlowsParked })
	if parked && len(awaited) > 0 && !slices.ContainsFunc(awaited, func(a api.Awaited) bool { return !a.PassedOver }) { // That warning says it all.
		warnings, awaited = slices.DeleteFunc(slices.Clone(warnings), func(w api.Warning) bool { return w.Code == api.WarnLeaseSourceBehind }), nil
	}
	p.Warnings(warnings)
	for i, a := range awaited {
		switch {
		case i == namedAwaited && len(awaited) > i+1:
			p.line(notice, "AWAITED: %d more lease sources", len(awaited)-i)
			return
		case a.PassedOver:
			p.line(notice, "AWAITED: lease source %s is passed over, so flows in its scope are parked from %s on", a.Source, instant(a.Since))
		default:
			p.line(notice, "AWAITED: lease source %s, since %s", a.Source, instant(a.Since))
		}
	}
}

// withoutChurn is for a page with nothing that churn would explain. A healthy fleet has it in every redeploy.
func withoutChurn(warnings []api.Warning) []api.Warning {
	return slices.DeleteFunc(slices.Clone(warnings), func(w api.Warning) bool { return w.Code == api.WarnAddressChurn })
}

// namedAwaited is about how many awaited sources get a line each.
const namedAwaited = 3

// Failure prints why there is no answer.
func (p *Page) Failure(err error) { p.heading(alarm, "NO ANSWER: %v", err) }

// open starts the page of an answer about a range.
func (p *Page) open(title string, c api.Coverage, suggestions []string) {
	p.labels = c.Labels
	p.doubts(c.Warnings, c.Awaited)
	if len(suggestions) > 0 {
		p.line(notice, "Did you mean %s?", strings.Join(suggestions, ", "))
	}
	p.heading(strong, "%s, %s", title, span(c.From, c.To))
	for _, pattern := range c.Patterns {
		p.line(faint, "%s matches %s", pattern.Pattern, several(pattern.Services, "service"))
	}
	p.line(faint, "%s", finality(c))
	if c.AsDialled {
		p.line(faint, "A call through a load balancer or machine with no probe and no route counts there, and not at its backend.")
	}
	if len(c.Ranges) > 0 {
		var names []string
		for _, name := range slices.Sorted(maps.Keys(c.Ranges))[:min(len(c.Ranges), namedRanges)] {
			names = append(names, fmt.Sprint(name, " ", c.Ranges[name]))
		}
		if len(c.Ranges) > namedRanges {
			names = append(names, fmt.Sprint("and ", len(c.Ranges)-namedRanges, " more"))
		}
		p.line(faint, "A range stands for any of its addresses with no known tenant, a scheduler's too: %s.", strings.Join(names, ", "))
	}
}

const namedRanges = 8

// finality says which stretches of a range can still change.
func finality(c api.Coverage) string {
	var parts []string
	for i, w := range c.Windows {
		if i+1 == len(c.Windows) || standing(c.Windows[i+1]) != standing(w) {
			parts = append(parts, fmt.Sprintf("%s to %s", standing(w), clock(w.End, c.To)))
		}
	}
	text := "No windows"
	if len(parts) > 0 {
		text = "Windows: " + strings.Join(parts, ", then ")
	}
	if c.Stale {
		text += "; STALE, as of " + instant(c.AsOf)
	}
	if c.Partial {
		text += "; PARTIAL"
	}
	return text
}

// standing never calls a window final that nobody watched.
func standing(w api.Window) string {
	if w.Unwatched {
		return "not watched"
	}
	return string(w.State)
}

// nothing says that a list is empty, without making that an all-clear.
func (p *Page) nothing(what string, c api.Coverage) {
	if len(c.Warnings) > 0 || c.Stale || c.Partial {
		p.heading(alarm, "NOT AN ALL-CLEAR: found no %s, but the warnings above say why some may be hidden.", what)
		return
	}
	p.heading(plain, "No %s in this range.", what)
}
