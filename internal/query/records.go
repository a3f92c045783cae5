package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/imports"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/outage/observe"
)

// Every verdict is drawn from the judge's records. Invariant: an answer that has verdicts is no newer than the judge's
// view, and is stale if that is behind, so a judge that lags is never an all-clear. Its watermarks are the counts', which never retreat.

// readJudged is read, with the outages of the plan's selection or else of its range.
func (e *Engine) readJudged(p plan, done func(*reading)) {
	if p.view == nil || p.fleet != nil { // Each region sends its own.
		e.read(p, done)
		return
	}
	var view *judge.View
	q := &p.question
	// Later windows show how an outage in the range ends, and that a relay had stopped in it.
	shownBy := max(q.To, p.selected().To) + joinWithin
	need := judge.Need{AsOf: p.now.Add(-maxJudgeAge), Settled: min(q.Settled, shownBy), Final: min(q.Final, shownBy)}
	e.gather(1, func(_ int, finish func()) {
		e.cfg.Node.Outages(need, func(v *judge.View) {
			view = v
			finish()
		})
	}, func() {
		e.readLabels(p, func(r *reading) {
			if r.countsAsOf, r.judgeLag = r.asOf, r.question.Final; view != nil {
				r.asOf, r.judgeLag = min(r.asOf, view.AsOf), max(0, r.question.Final-max(view.Final, view.Start))
			}
			if view != nil && view.Prompt && !view.Meets(judge.Need{Settled: need.Settled, Final: need.Final}) { // Settling shows it new paths.
				r.asOf = min(r.asOf, view.WholeAsOf)
			}
			r.judgedBy, r.outages, r.unjudged = view, r.recordsOf(view), whyUnjudged(view, need, r.question.From, r.question.To)
			if why := r.whyIncomplete(view); r.selection != nil {
				r.unjudged = cmp.Or(r.unjudged, why)
			} else if r.unjudged == "" {
				r.incomplete = why
			}
			r.incomplete = cmp.Or(r.incomplete, r.whyDoubted(view, false))
			e.excuseLateRelays(r, func() { done(r) })
		})
	})
}

// isJudgedFinal reports whether every region's judge has taken the windows before end as final.
func (r *reading) isJudgedFinal(end hop.Window) bool {
	return r.missing == nil && r.final()-r.judgeLag >= end
}

// whyUnjudged returns "" unless a view is behind for the windows [from, to).
func whyUnjudged(view *judge.View, need judge.Need, from, to hop.Window) string {
	switch {
	case view == nil:
		return "Outages have not been judged yet, so none is listed."
	case view.InBacklog(from, to):
		return "Some of the range has yet to be judged, so its outages may be missing."
	case view.Reopened && to > view.Settled:
		return "A returning lease source's changes are being applied, so the outages of new callers may be missing."
	case max(view.Settled, view.Start)+maxJudgeLag < need.Settled:
		return fmt.Sprintf("Outages have been judged only up to %s, so later ones may be missing.", stamp(max(view.Settled, view.Start).Start()))
	case max(view.Final, view.Start)+maxJudgeLag < need.Final:
		return fmt.Sprintf("Final windows have been judged only up to %s, so later unrelayed calls may be missing.", stamp(max(view.Final, view.Start).Start()))
	}
	return ""
}

// whyIncomplete is for what lasts hours or days, or concerns few services, and so leaves an answer about counts fresh.
func (r *reading) whyIncomplete(view *judge.View) string {
	from, to := r.question.From, r.question.To
	isOwed := func(w observe.Withheld) bool {
		return w.At < min(to, r.question.Settled) && r.asksCallee(&outage.Record{}, r.view.Regions.StoredName(w.Name.Region, w.Name.Service))
	}
	switch {
	case view == nil:
	case view.Skipped && to > view.GapFrom:
		return fmt.Sprintf("A backlog up to %s has yet to be judged, so outages that began in it may be missing.", stamp(view.GapTo.Start()))
	case max(from, view.Start) < view.Dropped:
		return fmt.Sprintf("The outages that ended before %s were deleted to make room.", stamp(view.Dropped.Start()))
	case view.HasLost(from, to):
		return "A part of the range was rolled up into an hour before it had been judged, so its outages may be missing."
	case slices.ContainsFunc(view.Withheld, isOwed):
		return "New callers' calls have failed in windows that have just settled. They have yet to be judged, so their outages may be missing."
	}
	return r.whyDoubted(view, true)
}

// whyDoubted names the callees of a question that a bug has kept from being judged, or else those whose callers were summed.
// A sum shows any fault that hits most callers, and may last for good, so it makes no answer stale.
func (r *reading) whyDoubted(view *judge.View, bug bool) string {
	var names []string
	inRange := func(d observe.Doubt) bool {
		return d.Bug == bug && overlaps(d.From, d.To, r.question.From, r.question.To)
	}
	for i := 0; view != nil && i < len(view.Doubted); i++ {
		if d := &view.Doubted[i]; slices.ContainsFunc(d.Doubts, inRange) && r.asksCallee(&outage.Record{}, r.view.Regions.StoredName(d.Name.Region, d.Name.Service)) {
			names = append(names, d.Name.Service)
		}
	}
	names = slices.Compact(names)
	list := strings.Join(head(names, namedSources), ", ")
	if n := len(names) - namedSources; n > 0 {
		list += fmt.Sprintf(" and %d more", n)
	}
	switch {
	case len(names) == 0:
		return ""
	case bug:
		return fmt.Sprintf("A bug has kept the calls to %s from being judged, so their outages may be missing or out of date. The nodes' logs have its cause.", list)
	}
	return fmt.Sprintf("The callers of %s were too many to judge apart, so an outage that hits few of them may be missing.", list)
}

const (
	// maxJudgeLag is the windows that may settle or become final between two of a busy judge's runs. They have been judged while they were open.
	maxJudgeLag = history.Minute
	// maxJudgeAge is how old a view may be before a question waits for a newer one. Flows take up to 0.7 s to reach the shards.
	maxJudgeAge = 1500 * time.Millisecond
)

func (p *plan) selected() *Selection {
	return cmp.Or(p.selection, &Selection{From: p.question.From, To: p.question.To})
}

func (r *reading) recordsOf(view *judge.View) (found []outage.Ranked) {
	for _, record := range r.selected().pick(view, r.mayBearOn(view)) {
		found = append(found, r.withFacts(record))
	}
	return found
}

// withFacts adds to a record what only its own region's leases and imports show.
func (p *plan) withFacts(record outage.Record) outage.Ranked {
	o := outage.Ranked{Record: record, Imported: p.isImported(&record)}
	o.Held = o.Held && (o.Until == 0 || o.Until.Start().Add(outage.HeldFor) > p.now)
	id, known := p.idOf(p.view.Regions.StoredName(o.Region, o.Service))
	if known {
		o.Role = p.table.MiddleboxRoutes(o.Since).Role(id)
	}
	if o.Role != hop.Plain && o.Kind == outage.Errors && !o.Declined { // It may only have passed them on.
		for _, backend := range p.table.Backends(id, o.Since.Start(), o.Since.End()) {
			_, name := p.view.Regions.Locate(p.names.Again().Name(backend))
			o.OrRoot = append(o.OrRoot, name)
		}
	}
	for i := 0; o.Role != hop.Plain && i < len(o.Victims); i++ {
		if v := &o.Victims[i]; v.RelayPort != 0 {
			if o.Onward == nil {
				o.Onward = map[uint16][]string{}
			}
			o.Onward[v.RelayPort] = p.stopsFrom(id, v.RelayPort, v.Since)
		}
	}
	return o
}

// stopsFrom follows the routes of middleboxes from a port on.
func (p *plan) stopsFrom(at hop.ServiceID, port uint16, w hop.Window) (stops []string) {
	for routes, routed := p.table.MiddleboxRoutes(w), true; routed && len(stops) <= maxOnward; {
		_, name := p.view.Regions.Locate(p.names.Again().Name(at))
		var next lease.Route
		next, routed = routes.Of(at, port)
		stops, at, port = append(stops, name), next.Backend, next.BackendPort
	}
	return stops
}

// hasLiveSource reports whether some flow source is no import's. Nothing records which source showed an outage, so any may have.
func (p *plan) hasLiveSource() bool {
	importing := map[string]bool{}
	for i := range p.view.Imports.All {
		if r := &p.view.Imports.All[i]; r.State == api.ImportOpen || r.State == api.ImportHeld {
			importing[r.Source] = true
		}
	}
	return p.view.Fleet.Sources+p.view.Fleet.Abandoned > len(importing)
}

// isImported reports whether an outage goes on only because an import ends within it.
func (p *plan) isImported(o *outage.Record) bool {
	return o.Until == 0 && slices.ContainsFunc(p.view.Imports.All, func(i imports.Record) bool {
		seenLater := o.UnwatchedSince == 0 && p.view.Fleet.Newest.Window() > i.Last.Window()+history.Minute
		return i.Flows > 0 && i.First.Window() <= o.Since && o.Since <= i.Last.Window() && !seenLater
	}) && !p.hasLiveSource()
}

// idOf returns the id of a name in a record. It is false if the name has none in the reading's epoch.
func (p *plan) idOf(name string) (hop.ServiceID, bool) {
	id, known := p.table.Service(name)
	return id, known && p.names.Name(id) == name
}

// takeOutages adds a region's records to a reading of the fleet, and their names to its directory.
func (r *reading) takeOutages(records []outage.Ranked, region string) error {
	var names []string
	for _, o := range records {
		if o.Kind > outage.Unrelayed || o.Excuse > outage.LateRelays {
			return errors.New("an outage is of an unknown kind")
		}
		o.CountedBy, names = region, append(names, o.Service)
		for i := range o.Victims {
			names = append(names, namesOf(&o.Victims[i])...)
		}
		r.outages = append(r.outages, o)
	}
	return r.learnNames(names)
}

func namesOf(v *outage.Victim) []string {
	return append(append(viaOf(v), onwardOf(v)...), v.Caller, cmp.Or(v.RejectedAt, v.Caller))
}

func (r *reading) learnNames(names []string) error {
	if names = union([][]string{names}); r.table.Names().Len()+len(names) >= hop.MaxServices {
		return fmt.Errorf("the fleet has over %d names", hop.MaxServices)
	}
	for _, name := range names {
		if _, known := r.table.Service(name); !known {
			r.fleet.id(name)
		}
	}
	return nil
}

func viaOf(v *outage.Victim) []string {
	if v.Via == "" {
		return []string{}
	}
	return strings.Split(v.Via, "\n")
}

func onwardOf(v *outage.Victim) []string { return strings.Split(v.Onward, "\n")[1:] }

// endsOf returns the services that a victim's calls were for, if its outage is that of a middlebox on their way.
func (p *plan) endsOf(v *outage.Victim) []string {
	return slices.DeleteFunc(distinct(onwardOf(v)), func(name string) bool {
		id, known := p.idOf(name)
		return !known || id == hop.Unattributed || p.isMiddlebox(id)
	})
}

// asksOnward reports whether a victim's calls were for a callee that is asked about, beyond its outage's service.
func (p *plan) asksOnward(o *outage.Record, v *outage.Victim) bool {
	return slices.ContainsFunc(onwardOf(v), func(name string) bool { return p.asksCallee(o, name) })
}

// asksStop reports whether a victim's calls pass a middlebox that is asked about.
func (p *plan) asksStop(o *outage.Record, v *outage.Victim) bool {
	return slices.ContainsFunc(viaOf(v), func(name string) bool { return p.asksCallee(o, name) })
}

// asksCaller reports whether a victim is among the callers asked about.
func (p *plan) asksCaller(v *outage.Victim) bool {
	if p.fleet != nil && cmp.Or(p.fleet.callers.Region, v.Region) != v.Region {
		return false
	}
	id, known := p.idOf(v.Caller)
	return !p.empty && (p.question.AllCallers() || known && p.question.AsksCaller(id))
}

// asksCallee reports whether a name in an outage is among the callees asked about.
func (p *plan) asksCallee(o *outage.Record, name string) bool {
	if p.fleet != nil && name == o.Service && cmp.Or(p.fleet.callees.Region, o.Region) != o.Region {
		return false
	}
	id, known := p.idOf(name)
	return !p.empty && (p.question.AllCallees() || known && p.question.AsksCallee(id))
}

// overlaps reports whether two intervals share a window. An end of zero is none.
func overlaps(since, until, from, to hop.Window) bool {
	return (to == 0 || since < to) && (until == 0 || until > from)
}

// laterEnd returns the later of two such ends.
func laterEnd(a, b hop.Window) hop.Window {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// goesOnAtEnd reports whether what lasted until such an end was still so in the last window of the range that can have flows.
func (p *plan) goesOnAtEnd(until hop.Window, how outage.Ending) bool {
	q := &p.question
	return until == 0 || until >= min(q.To, q.Recent+recentWindows) || how == outage.NotSeenToRecover && until > q.Recent
}

func timeOf(w hop.Window) time.Time {
	if w == 0 {
		return time.Time{}
	}
	return w.Start().UTC()
}

// timeAfter is timeOf for a window's end. A link of the whole graph has no last window.
func timeAfter(w hop.Window) time.Time {
	if w == 0 {
		return time.Time{}
	}
	return w.End().UTC()
}
