package query

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// A warning that is always on teaches people to ignore it, so each of these lies
// just past what a healthy fleet does.
const (
	// leaseSilence is how long a lease source may stand still and be called active.
	leaseSilence = time.Minute
	// correctionLag is how long a lease change may wait to be applied.
	correctionLag = 2 * time.Second
	// churnPercent of the addresses, and at least churnAddresses, may change hands in a minute.
	churnPercent   = 1
	churnAddresses = 10
	// unattributedPercent of the flows may have an end without an owner.
	unattributedPercent = 5
	// namedSources is how many sources a warning names.
	namedSources = 3
)

const unattributedAdvice = "Explain such an edge to see its addresses, and lease the ranges of those that are outside the fleet."

type warnings []api.Warning

func (w *warnings) add(code api.WarningCode, format string, args ...any) {
	*w = append(*w, api.Warning{Code: code, Message: fmt.Sprintf(format, args...)})
}

// refusal says why some batches are being refused, or "". Control can't report that without a
// majority, so a node that is stale, as no mere election makes it, also goes by what it sees.
func (e *Engine) refusal(view *control.View, stale bool) string {
	if stale {
		if err := e.cfg.Node.Unled(); err != nil {
			return err.Error()
		}
	}
	switch pressure := e.cfg.Host.Pressure(); {
	case view == nil:
	case view.Fleet.Refusing != "":
		return view.Fleet.Refusing
	case pressure != nil:
		return pressure.Error()
	case view.Fleet.Waiting != "":
		return view.Fleet.Waiting
	case len(view.Mute) > 0:
		return fmt.Sprintf("flow logs %v have stopped reporting", view.Mute)
	}
	return ""
}

func (w *warnings) ofIngest(view *control.View, why string) {
	if why != "" {
		w.add(api.WarnIngestRefusing, "Ingest is refusing batches, so their flows are still with the probes: %s.", why)
	} else if view != nil && (view.Fleet.Paused || view.PausedFor > 0) {
		w.add(api.WarnRecovering, "Ingest was down or refusing a short while ago, and sources may still be sending their backlogs.")
	}
}

// ofProbes warns of the flow sources that may hold flows from before to.
func (w *warnings) ofProbes(view *control.View, to, now hop.Time) {
	f, due := &view.Fleet, min(to, now.Add(-control.SourceLag))
	var silent, behind []api.Source
	for _, s := range f.Behind {
		if s.State == api.SourceSilent {
			silent = append(silent, s)
		} else if reachOf(s, view) < due {
			behind = append(behind, s)
		}
	}
	if n := f.Silent + f.Abandoned; n > 0 {
		_, zones := byZone(f.Lagging, func(z control.ZoneLag) int { return z.Silent })
		w.add(api.WarnSourcesSilent, "%d of %d probes are silent%s, so their callers are missing%s.", n, f.Sources+f.Abandoned, zones, naming(silent, now))
	}
	switch quiet := f.Quiet - f.Silent; {
	case len(behind) > 0 || quiet > 0:
		n, zones := byZone(f.Lagging, func(z control.ZoneLag) int { return z.Behind })
		w.add(api.WarnSourcesBehind, "%d of %d probes are behind%s, so their newer flows are missing%s.",
			max(n, len(behind)), f.Sources, zones, naming(behind, now))
	case f.Sources == 0 && f.Furthest < to:
		w.add(api.WarnNoFlowSources, "No probe is reporting, so no caller can show.")
	case f.Unheard != 0 && f.Unheard < due:
		w.add(api.WarnSourcesBehind, "A node's machine can't be reached, or lately could not, so the callers of probes that started beyond it may be missing.")
	}
}

// reachOf returns how far a flow source has sent its flows. Inferred progress trails that by the slack.
func reachOf(s api.Source, view *control.View) hop.Time {
	reach := hop.At(s.Progress)
	if !s.Stated && reach > 0 {
		return reach.Add(view.Settings.Slack)
	}
	return reach
}

// ofLeaseSources warns of the lease sources that may hold events from before to.
// Leases may be late by the slack, so a source is behind only beyond that.
func (w *warnings) ofLeaseSources(view *control.View, to, now hop.Time) {
	holding := holdingLeaseSources(view)
	if len(holding) == 0 {
		w.add(api.WarnNoLeaseSource, "No lease source is reporting, so an address that changes hands keeps its old owner.")
	}
	for _, s := range holding {
		if s.Contested {
			w.add(api.WarnRivalLeaseSource, "A second sender of leases is being refused under the name %s, so its fleet's flows may be charged to the wrong owners, "+
				"and no window settles. Give each fleet's agents their own --cluster, and --local if their ranges overlap.", s.Name)
		}
	}
	if len(view.Unfit) > 0 {
		w.add(api.WarnLeaseMemoryFull, "Memory for leases is full, so those of %s are refused, and flows may be charged to previous tenants. "+
			"Give the nodes more memory, or retire the source that has filled it. If routes have, lower the setting retention.",
			strings.Join(head(view.Unfit, namedSources), ", "))
	}
	if stale := slices.DeleteFunc(slices.Clone(holding), func(s api.Source) bool { return !s.MustList }); len(stale) > 0 {
		w.add(api.WarnLeasesStale, "Leases are out of date, as after a restore, so flows may be charged to previous tenants%s. "+
			"No window settles until each such source has listed its leases again, or is retired.", naming(stale, now))
	}
	behind := slices.DeleteFunc(holding, func(s api.Source) bool {
		progress := hop.At(s.Progress)
		stuck := s.IdleSeconds > control.SourceLag.Seconds() && progress < now.Add(-control.SourceLag)
		return progress >= to || (!stuck && progress >= now.Add(-view.Settings.Slack-control.SourceLag))
	})
	w.ofCopies(view, to, now)
	if len(behind) > 0 {
		w.add(api.WarnLeaseSourceBehind, "Leases are behind, so flows may be charged to previous tenants%s.", naming(behind, now))
	}
}

// LeaseSources lists them, with those that have stood still for leaseSilence as silent. Settling
// waits for those all the same.
func LeaseSources(view *control.View) []api.Source {
	sources := slices.Concat(view.LeaseSources, view.ImportHolds)
	for i, s := range sources {
		if s.State == api.SourceActive && s.IdleSeconds > leaseSilence.Seconds() && hop.At(s.Progress) < view.Clock.Add(-leaseSilence) {
			sources[i].State = api.SourceSilent
		}
	}
	return sources
}

func holdingLeaseSources(view *control.View) []api.Source {
	holding := slices.DeleteFunc(LeaseSources(view), func(s api.Source) bool {
		return s.State == api.SourceEnded || s.State == api.SourceRetired
	})
	slices.SortFunc(holding, control.ByProgress)
	return holding
}

func (w *warnings) ofCorrections(view *control.View, table *lease.Table) {
	if lag := view.Fleet.CorrectionLag; lag > correctionLag {
		w.add(api.WarnCorrectionsQueued, "Late leases have waited %s to be applied, so some flows are still charged to previous tenants.",
			lag.Round(time.Second))
	}
	if view.Handovers < churnAddresses {
		return
	}
	if addresses, _, _ := table.Size(); view.Handovers*100 > addresses*churnPercent {
		w.add(api.WarnAddressChurn, "%d addresses changed hands in the last minute, so unconfirmed edges may be ghosts of previous tenants.", view.Handovers)
	}
}

func (w *warnings) ofUnknownServices(r *reading) {
	for _, name := range r.unknown {
		if strings.Contains(name, api.Wildcard) {
			w.add(api.WarnUnknownService, "No lease names a service that matches %q.", name)
		} else {
			w.add(api.WarnUnknownService, "No lease names the service %q, so flows reach it only by a route, if at all.", name)
		}
	}
}

func (w *warnings) ofReading(r *reading) {
	w.ofUnknownServices(r)
	w.ofAddedRegions(r)
	w.ofReadiness(r)
	w.ofVirtualIPs(r)
	w.ofInterrupted(r)
	if r.view != nil && !r.empty {
		w.ofUnverified(r.view, r.question.From.Start(), r.question.To.Start(), r.naming())
	}
	if r.clipped {
		why := "retention"
		if r.overBudget {
			why = "the disk budget"
		}
		w.add(api.WarnOutsideRetention, "The range reaches further back than %s keeps; nothing before %s is covered.", why, stamp(r.question.From.Start()))
	}
	if highShare(r.totals.Unattributed, r.totals.Flows) {
		w.add(api.WarnUnattributed, "%d%% of all flows in the range have an end that no lease claims. %s",
			100*r.totals.Unattributed/r.totals.Flows, unattributedAdvice)
	}
	r.warnOfLateFlows(w)
	w.ofWithheld(r)
	*w = append(*w, r.verdicts.warnings...)
}

// ofWithheld warns an answer about outages of new callers' failures in open windows. The judge waits to see that those are no ghosts.
func (w *warnings) ofWithheld(r *reading) {
	if r.selection == nil || r.judgedBy == nil || r.empty {
		return
	}
	var names []string
	for _, held := range r.judgedBy.Withheld {
		isOpen := held.At >= r.question.Settled && held.At < r.question.To
		if isOpen && r.asksCallee(&outage.Record{}, r.view.Regions.StoredName(held.Name.Region, held.Name.Service)) {
			names = append(names, held.Name.Service)
		}
	}
	if len(names) > 0 {
		w.add(api.WarnLeasesPending, "New callers' calls have failed in windows that are still open, among them some to %s. Those are outages unless a late lease moves them.",
			strings.Join(head(slices.Compact(names), namedSources), ", "))
	}
}

// ofReadiness names the first few callees that had no ready workloads, and counts the rest.
func (w *warnings) ofReadiness(r *reading) {
	unready := 0
	for _, s := range r.callees() {
		if since := r.unreadySince(s); !since.IsZero() {
			if unready++; unready <= namedSources {
				w.add(api.WarnNoReadyWorkloads, "The service %q has had no ready workloads since %s, so calls to it may be rejected before a probe sees them.",
					r.names.Name(s), stamp(hop.At(since)))
			}
		}
	}
	if unready > namedSources {
		w.add(api.WarnNoReadyWorkloads, "%d more of these services have no ready workloads.", unready-namedSources)
	}
}

// unreadySince returns the zero time unless a service had no ready workloads as the range ended.
func (p *plan) unreadySince(s hop.ServiceID) time.Time {
	if p.view == nil || p.empty || s == shard.Any {
		return time.Time{}
	}
	since, unready := p.table.UnreadySince(s, min(p.now, p.question.To.Start()-1))
	if p.merged != nil {
		since, unready = p.merged.unreadySince, p.merged.unreadySince != 0
	}
	if !unready {
		return time.Time{}
	}
	return since.UTC()
}

// appendPending is for an answer that found nothing. It warns if a late lease could
// still move flows into it, and says when that will be known.
func (r *reading) appendPending(w warnings) []api.Warning {
	q := r.question
	if q.To <= max(q.From, q.Settled) {
		return w
	}
	if r.view == nil {
		w.add(api.WarnLeasesPending, "Nothing was found, but this node can't tell yet whether a late lease may still move flows here.")
		return w
	}
	lag := min(time.Duration(r.now-q.Settled.Start()), r.view.Settings.Slack)
	when := "once the lease sources have caught up"
	waits := slices.ContainsFunc(w, func(earlier api.Warning) bool {
		return slices.Contains([]api.WarningCode{api.WarnLeaseSourceBehind, api.WarnLeasesStale, api.WarnRivalLeaseSource}, earlier.Code)
	})
	if due := q.To.Start().Add(lag); due > r.now && !waits && len(r.passedOver()) == 0 {
		when = "at about " + stamp(due)
	}
	w.add(api.WarnLeasesPending, "Nothing was found, but a late lease may still move flows here from %s on. That will be known %s.",
		stamp(max(q.From, q.Settled).Start()), when)
	return w
}

// appendOnlyPossible is for an answer with no edge. It warns if calls went into a middlebox, and may have come out here.
func appendOnlyPossible(w warnings, possible []api.PossibleCaller) []api.Warning {
	if i := slices.IndexFunc(possible, func(c api.PossibleCaller) bool { return c.Reason == api.Unresolved }); i >= 0 {
		w.add(api.WarnTargetUnknown, "No edge is known, but calls went into %s, which leads here. Their callers are listed as possible. A route from its port to this service would make them edges.", possible[i].Via)
	}
	return w
}

// appendLeft warns of a quiet caller that still calls its middlebox, unless another warning covers that. The middlebox may have a new backend, or have given up.
func appendLeft(w warnings, quiet []api.QuietCaller, possible []api.PossibleCaller) []api.Warning {
	if slices.ContainsFunc(w, func(w api.Warning) bool { return w.Code == api.WarnTargetUnknown || w.Code == api.WarnNotRelayed }) {
		return w
	}
	last := map[[2]string]time.Time{}
	for _, q := range quiet {
		if n := len(q.Via); n > 0 {
			last[[2]string{q.Caller, q.Via[n-1]}] = q.LastSeen
		}
	}
	for _, c := range possible {
		if at, was := last[[2]string{c.Caller, c.Via}]; was && c.Reason == api.Unresolved {
			w.add(api.WarnTargetUnknown, "Calls of %s were last followed through %s to this service at %s. They still go into that, and nothing shows where they lead now. A route would.", c.Caller, c.Via, stamp(hop.At(at)))
			break
		}
	}
	return w
}

// appendOwnShare warns if the answer's own flows are much less attributed than the fleet's.
func (r *reading) appendOwnShare(w warnings, unattributed, flows int64) []api.Warning {
	asked := r.question.Caller == hop.Unattributed || r.question.Callee == hop.Unattributed
	if !asked && highShare(unattributed, flows) && !highShare(r.totals.Unattributed, r.totals.Flows) {
		w.add(api.WarnUnattributed, "%d%% of these flows have an end that no lease claims. %s", 100*unattributed/flows, unattributedAdvice)
	}
	return w
}

func highShare(unattributed, flows int64) bool { return unattributed*100 > flows*unattributedPercent }

// naming ends a sentence with the first few sources, and how far each has got.
func naming(sources []api.Source, now hop.Time) string {
	if len(sources) == 0 {
		return ""
	}
	var parts []string
	for _, s := range head(sources, namedSources) {
		if progress := hop.At(s.Progress); progress > control.NoProgress {
			parts = append(parts, fmt.Sprintf("%s is complete to %s (%.0f s ago)", s.Name, stamp(progress), max(0, age(now, progress)).Seconds()))
		} else {
			parts = append(parts, s.Name+" has yet to state any progress")
		}
	}
	return ": " + strings.Join(parts, ", ")
}
