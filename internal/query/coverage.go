package query

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/stale"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	staleAfter = stale.After
	// LabelMargin is how long an answer's "stale": false stays true after it is made.
	LabelMargin = 400 * time.Millisecond
	// awaitedSlack is what is left of the 10 s in which fresh answers list a silent lease source, once control does.
	awaitedSlack = 3 * time.Second
	// maxListedWindows is the longest range whose windows are listed one by one:
	// six hours, or 200 kB of JSON.
	maxListedWindows = 2160
)

func (e *Engine) coverage(r *reading) api.Coverage {
	if r.merged != nil {
		return e.fleetCoverage(r)
	}
	c, notices := e.unlistedCoverage(r)
	c.Windows = r.windows(notices)
	return c
}

// unlistedCoverage is that of one cluster without its windows, and the notices in its range.
func (e *Engine) unlistedCoverage(r *reading) (api.Coverage, []control.Notice) {
	now, _ := e.now()
	q := r.question
	c := api.Coverage{
		From: q.From.Start().UTC(), To: q.To.Start().UTC(),
		SettledBefore: q.Settled.Start().UTC(), FinalBefore: r.final().Start().UTC(),
		AsOf: r.asOf.UTC(), Partial: r.missing != nil, WatchedSeconds: r.watchedSeconds(q.From, q.To), Patterns: r.patterns,
	}
	c.Awaited, c.AsDialled = awaited(r.view), e.cfg.Node.HasProbes()
	var w warnings
	if c.Partial {
		w.add(api.WarnPartial, "Some data could not be read, so callers may be missing: %v.", r.missing)
	}
	why := e.whyStale(r.view, r.asOf)
	if c.Partial && r.asOf == 0 { // What could not be read may well be fresh, so only the node's own state counts.
		why = e.whyStale(r.view, hop.Forever)
	}
	if c.Stale = c.Partial || why+r.unjudged != ""; why+r.unjudged != "" {
		w.add(api.WarnStale, "%s", cmp.Or(why, r.unjudged))
	}
	if r.incomplete != "" {
		w.add(api.WarnUnjudged, "%s", r.incomplete)
	}
	var notices []control.Notice
	w.ofWatching(r)
	if q.Final < q.To {
		w.ofIngest(r.view, e.refusal(r.view, why != ""))
	}
	if r.view != nil {
		notices = r.view.NoticesIn(q.From.Start(), q.To.Start())
		// While the view is stale, so is all that it says of the sources, through no fault of theirs.
		known := min(hop.At(now), r.view.Clock)
		if q.Final < q.To {
			w.ofProbes(r.view, q.To.Start(), known)
		} else if from := r.view.Fleet.Unheard; from != 0 && from < q.To.Start() {
			w.add(api.WarnSourcesBehind, "A node is silent. If it is only cut off, the callers of probes that started beyond it are missing.")
		}
		if q.Settled < q.To {
			w.ofLeaseSources(r.view, q.To.Start(), known)
			w.ofCorrections(r.view, r.table)
		}
	}
	c.Parking = r.parking(&w)
	w.ofReading(r)
	c.Warnings = append(append([]api.Warning{}, w...), summarize(notices)...)
	return c, notices
}

// whyStale returns "" if the node knows that data which reaches asOf is fresh.
func (e *Engine) whyStale(view *control.View, asOf hop.Time) string {
	now, known := e.now()
	fresh := hop.At(now.Add(LabelMargin - staleAfter))
	switch {
	case view == nil:
		return "This node has not caught up with the cluster; ask another."
	case !known:
		return "This node can't reach enough others to know the time, so it can't tell how old its data is."
	case view.Clock < fresh:
		return fmt.Sprintf("This node has had no news of leases or watermarks for %s; it may be cut off.", age(hop.At(now), view.Clock))
	case view.FixedBefore > hop.At(now.Add(staleAfter)): // Nothing is fixed ahead of the clock.
		return fmt.Sprintf("The nodes' clocks have been set back by %s or more, so this node can't tell how old its data is.", age(view.FixedBefore, hop.At(now)))
	case view.Fleet.AllClocksAreAhead():
		return "Every probe's clock is ahead of the nodes', so the newest calls are missing. Either may be wrong."
	case asOf == 0:
		return "Not every flow log has reached the shards that were read."
	case asOf < fresh:
		return fmt.Sprintf("Flows from the last %s may be missing.", age(hop.At(now), asOf))
	case e.cfg.Host.Status().ClockUnconfirmed:
		return "This node can't reach another to check the time, so it can't tell how old its data is."
	case e.cfg.Host.Status().ClockInDoubt:
		return "Most nodes' clocks have lost time together, so this node can't tell how old its data is."
	}
	return ""
}

// Labels are those of an answer's that go out of date.
type Labels struct {
	AsOf    time.Time
	Stale   bool
	Awaited []api.Awaited
	// Final means that no flow can change its counts.
	Final bool
}

// FreshFor returns how much longer a fresh answer keeps its promise.
func (e *Engine) FreshFor(l *Labels) time.Duration {
	now, _ := e.now()
	return l.AsOf.Add(staleAfter).Sub(now)
}

// StillFresh reports whether an answer that was made fresh may be sent as such after being kept for a while.
// Only a busy node keeps one for long, and that may then take up to a second to deliver it.
func (e *Engine) StillFresh(l *Labels, kept time.Duration) bool {
	margin := min(max(kept, LabelMargin/2), time.Second)
	now, known := e.now()
	age, view := now.Sub(l.AsOf), e.cfg.Node.View()
	unlisted := func(a api.Awaited) bool {
		return !slices.ContainsFunc(l.Awaited, func(listed api.Awaited) bool { return listed.Source == a.Source })
	}
	return known && view != nil && age <= staleAfter-margin && (age <= awaitedSlack || !slices.ContainsFunc(view.Awaited, unlisted))
}

// state returns the state of the window before end.
func (r *reading) state(end hop.Window) api.WindowState {
	switch {
	case end <= r.final():
		return api.Final
	case end <= r.question.Settled:
		return api.Settled
	}
	return api.Open
}

// windows lists the range. It is cut wherever the state, the notices or the watching
// change, and then, if it is short, into single windows as far back as history keeps those.
func (r *reading) windows(notices []control.Notice) []api.Window {
	q := r.question
	fine := shard.RetentionOf(r.view).Fine
	if q.To-q.From > maxListedWindows {
		fine = q.To
	}
	cuts := []hop.Window{q.From, q.To, r.final(), q.Settled, fine}
	for _, n := range notices {
		cuts = append(cuts, n.From.Window(), (n.To-1).Window()+1)
	}
	var unwatched []run
	if r.view != nil {
		unwatched = r.unwatched(q.From, q.To)
	}
	for _, gap := range unwatched {
		cuts = append(cuts, gap.from, gap.to)
	}
	cuts = slices.DeleteFunc(cuts, func(w hop.Window) bool { return w < q.From || w > q.To })
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)

	list := make([]api.Window, 0, len(cuts)+int(max(0, q.To-max(fine, q.From))))
	var active []control.Notice
	for i, end := range cuts[1:] {
		start := cuts[i]
		for ; len(notices) > 0 && notices[0].From < end.Start(); notices = notices[1:] {
			active = append(active, notices[0])
		}
		active = slices.DeleteFunc(active, func(n control.Notice) bool { return n.To <= start.Start() })
		inGap := slices.ContainsFunc(unwatched, func(gap run) bool { return gap.from <= start && start < gap.to })
		step, summary := end-start, summarize(active)
		if start >= fine {
			step = 1
		}
		for w := start; w < end; w += step {
			list = append(list, api.Window{Start: w.Start().UTC(), End: (w + step).Start().UTC(), State: r.state(end), Unwatched: inGap, Notices: summary})
		}
	}
	return list
}

// summarize gives one warning for each code among the notices.
func summarize(notices []control.Notice) []api.Warning {
	summary := []api.Warning{}
	notices = slices.Clone(notices)
	slices.SortStableFunc(notices, func(a, b control.Notice) int { return cmp.Compare(a.Code, b.Code) })
	for len(notices) > 0 {
		first, alike := notices[0], 1
		for alike < len(notices) && notices[alike].Code == first.Code {
			alike++
		}
		message := first.Message()
		if alike > 1 && first.Code != control.SourcesSilent { // It is about all that were.
			message += fmt.Sprintf(" (And %d more like this.)", alike-1)
		}
		summary = append(summary, api.Warning{Code: api.WarningCode(first.Code), Message: message})
		notices = notices[alike:]
	}
	return summary
}

func stamp(t hop.Time) string { return t.UTC().Format(time.RFC3339) }

func age(now, then hop.Time) time.Duration { return time.Duration(now - then).Round(time.Second) }
