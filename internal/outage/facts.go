package outage

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// noteFacts records what a window adds to an outage that goes on.
func (j *judging) noteFacts(o *open) {
	members := j.members(o.ID)
	o.Unready = o.Unready || j.w.Unready || j.w.NoAddress
	o.Released = o.Released || slices.ContainsFunc(j.Paths, func(p path) bool { return p.Released >= o.Since && p.Released != 0 })
	for _, p := range members {
		j.noteServed(p)
	}
	paged := o.keepsPage()
	_, calmEvidence := calm(o.Cells, o.Usual)
	o.Recovering = calmEvidence >= strong
	excuse := o.Excuse
	if o.Kind == Unrelayed {
		j.reviewExcuse(o, members[0])
	}
	if o.Kind == Errors {
		j.noteDeclined(o, members)
	}
	if excuse != NoExcuse && o.Excuse == NoExcuse {
		o.Found = j.w.At
	}
	last := o.Cells[len(o.Cells)-1]
	if last.At == j.w.At && last.Bad > 0 || o.Last == 0 {
		o.Last, o.After = j.w.At, j.Total
		j.notePorts(o, members)
		o.Isolated = j.w.At > o.Since && !j.w.Reaches && (j.w.Sends || o.Isolated)
	}
	j.noteSoundness(o, members)
	switch {
	case !j.unwatched(o):
		o.UnwatchedSince = 0
	case o.UnwatchedSince == 0:
		o.UnwatchedSince = j.w.At
	}
	o.Held = paged && o.Recovering && j.w.Finality == Open && (o.Held || last.At == j.w.At) // Good calls that have settled hold nothing.
	if !o.Held && (last.At == j.w.At || j.Total != j.before) {
		if j.advanceStretch(o); last.At == j.w.At || !j.hasLostSight(o) {
			j.measure(o, members)
		}
	} else if !o.Grave && !o.Recovering && slices.ContainsFunc(members, j.isShutOut) { // Its callers have all stopped.
		j.measure(o, members)
	}
	bad := recentBad(members)
	o.Sure = o.Sure || j.failsForGood(o) || o.isUnlikeRedeploy(bad) || j.failsMostly(o)
	if j.w.At+j.w.More > o.Found+overdue {
		o.Sure, o.Fresh = true, false
	}
	if !o.Recovering {
		isGrave := Count{max(o.Recent, bad), bad}.pagingShare(o.Grave) >= criticalShare
		if o.Grave = isGrave && !o.Fresh; isGrave {
			o.LastGrave, o.Began = o.Last, cmp.Or(o.Began, j.riseToGrave(o))
		}
	}
}

// riseToGrave dates the rise of an outage that has the share that pages for the first time. One that has had it all along, or from about when it showed, is dated by its calls.
func (j *judging) riseToGrave(o *open) hop.Window {
	if j.w.At <= max(o.Found, o.Worse)+together || j.Total.minus(o.Before).share() >= criticalShare {
		return o.latestRise()
	}
	return j.w.At
}

// noteSoundness records what shows that the service itself is not at fault, or no longer.
func (j *judging) noteSoundness(o *open, members []*path) {
	isDark := func(p *path) bool { return len(p.RecentPorts) > 0 && !shares(j.w.OpenPorts, p.RecentPorts) }
	o.Untried = o.Last+explainsBefore < j.w.At && (o.Untried || shares(j.w.OpenPorts, o.Ports) && !slices.ContainsFunc(members, isDark))
	if o.Kind != Refused || o.Last != j.w.At { // A window with no calls has no facts.
		return
	}
	switch o.UnreadyNow = j.w.Unready || j.w.NoAddress; {
	case o.RefusedReady > explainsBefore:
	case o.UnreadyNow:
		o.RefusedReady = 0
	default:
		o.RefusedReady++
	}
}

// keepsPage reports whether an outage was grave, and failing or held, when its facts were last noted. A hold keeps a page, and never brings one back.
func (o *open) keepsPage() bool { return o.Grave && (!o.Recovering || o.Held) }

// noteDeclined excuses the errors of a middlebox that serves other callers, and has turned away only a surplus of lesser ones' calls, as a rate limit does.
func (j *judging) noteDeclined(o *open, members []*path) {
	o.Declined, o.Excuse = !slices.ContainsFunc(members, func(p *path) bool { return p.Declined <= 0 }), NoExcuse
	if !o.Declined {
		return
	}
	var others float64
	for _, p := range j.members(0) {
		if p.Through.Last >= o.Since {
			others += servedRate(append(p.Past.cells(), p.Cells...), j.w.At+1)
		}
	}
	if !slices.ContainsFunc(members, func(p *path) bool { return !p.hasOnlySurplus(j.w.At, others) }) {
		o.Excuse = TurnedAway
	}
}

// servedRate returns the good calls in a window, from the first of some cells up to until.
func servedRate(cells []cell, until hop.Window) float64 {
	if c := sum(cells); len(cells) > 0 {
		return float64(c.Calls-c.Bad) / float64(max(until-cells[0].At, 1))
	}
	return 0
}

// hasOnlySurplus reports whether a member was served at under a rate, and gets no less than it did. The newest window may lack some lines.
func (p *path) hasOnlySurplus(now hop.Window, rate float64) bool {
	since, before, during := p.Cleared+1, p.Past.cells(), p.Cells[:len(p.Cells)-len(from(p.Cells, now))]
	if p.Hurt != nil {
		since = p.Hurt.Since
	}
	if before = before[:len(before)-len(from(before, since))]; len(before) == 0 {
		return p.Usual.Calls == 0 && servedRate(p.Cells, now+1) < rate
	}
	had, has := sum(before), sum(during)
	served := Count{had.Calls - had.Bad + has.Calls - has.Bad, has.Calls - has.Bad}
	even := float64(len(during)) / float64(len(before)+len(during))
	return servedRate(before, since) < rate && (served.share() >= even || favours(served, max(served.share(), minUsual), even) < strong)
}

// failsForGood reports whether this window has bad calls of an outage that no late lease can take from it.
func (j *judging) failsForGood(o *open) bool {
	return j.w.Finality != Open && slices.ContainsFunc(j.signal.Rows, func(r Row) bool {
		p := find(j.Paths, r.Path)
		return r.Bad > 0 && !r.Parked && p != nil && p.Outage == o.ID
	})
}

// failsMostly reports whether most of the service's calls in the latest windows of an outage's stretch went wrong, however many more it had before.
func (j *judging) failsMostly(o *open) bool {
	if len(o.Stretch) < calmFor || o.Last != j.w.At {
		return false
	}
	latest := o.Stretch[len(o.Stretch)-calmFor:]
	c := j.Total.minus(latest[0].Before).minus(sum(latest))
	return 2*c.Bad >= c.Calls
}

// isUnlikeRedeploy reports whether no redeploy with late leases gives such an outage, with so many bad calls in its stretch.
func (o *Outage) isUnlikeRedeploy(bad int64) bool {
	return o.Kind > Refused || o.Dark || 2*bad >= o.Recent
}
