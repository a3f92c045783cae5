package outage

import (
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
	_, calmEvidence := calm(o.Cells, o.Usual)
	o.Recovering = calmEvidence >= strong
	if o.Kind == Unrelayed {
		j.reviewExcuse(o, members[0])
	}
	if o.Kind == Errors {
		j.noteDeclined(o, members)
	}
	last := o.Cells[len(o.Cells)-1]
	if last.At == j.w.At && last.Bad > 0 || o.Last == 0 {
		o.Last, o.After = j.w.At, j.Total
		j.notePorts(o, members)
		o.Isolated = j.w.At > o.Since && !j.w.Reaches && (j.w.Sends || o.Isolated)
	}
	switch {
	case !j.unwatched(o):
		o.UnwatchedSince = 0
	case o.UnwatchedSince == 0:
		o.UnwatchedSince = j.w.At
	}
	o.Held = o.Grave && o.Recovering && j.w.Finality == Open
	if !o.Held && (last.At == j.w.At || j.Total != j.before && (!o.Released || j.w.Finality != Open)) {
		// What was last seen stands while calls are missing, so losing sight of an outage never makes it milder.
		if j.advanceStretch(o); !j.unwatched(o) {
			j.measure(o, members)
		}
	}
	o.Sure = o.Sure || j.w.Finality != Open || o.Last >= o.Found+overdue || j.kind > Refused || o.Dark || 2*recentBad(members) >= o.Recent
	if bad := recentBad(members); !o.Recovering {
		o.Grave = !o.Fresh && (Count{max(o.Recent, bad), bad}).pagingShare(o.Grave) >= criticalShare
	}
}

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

func recentBad(members []*path) (bad int64) {
	for _, p := range members {
		bad += p.Recent.Bad
	}
	return bad
}

// advanceStretch does not depend on which sources are missing, since the stretch gives an outage its ports, and so its end.
func (j *judging) advanceStretch(o *open) {
	if o.Stretch[len(o.Stretch)-1].At != j.w.At {
		o.Stretch = with(o.Stretch, cell{At: j.w.At, Before: j.before})
	}
	for len(o.Stretch) > calmFor {
		calls := j.Total.minus(o.Stretch[1].Before).Calls
		if len(o.Stretch) <= maxCells && calls < stretchCalls && (len(o.Stretch) <= shortStretch || calls < fewestCalls) {
			break
		}
		o.Stretch = o.Stretch[1:]
	}
}

// measure counts an outage's latest stretch.
func (j *judging) measure(o *open, members []*path) {
	calls, bad, recent := j.Total.minus(o.Stretch[0].Before).Calls, int64(0), make([]Count, len(members))
	for i, p := range members {
		cells := from(p.Cells, o.Stretch[0].At)
		recent[i] = sum(cells)
		bad += recent[i].Bad
		for _, c := range cells {
			calls += c.Calls - c.seen().Calls
		}
	}
	// Callers that back off from a dead port, beside a checker of another, don't make its outage milder.
	if j.isDark(o) && (Count{calls, bad}).share() < (Count{o.Recent, recentBad(members)}).share() {
		return
	}
	o.Recent = calls
	for i, p := range members {
		p.Recent = recent[i]
	}
}
