package outage

import (
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// An outage is one rise from a steady share of bad calls. It is found by its latest calls, and dated again by all of them.

const (
	// An outage is dated again each redateEvery settled windows, for as long as its members have all their cells.
	redateEvery = 12
	// A share that rises to worseShare is another outage, if a far lower one had stood for standsAfter windows. Otherwise that was its start.
	worseShare, standsAfter = 0.2, 60
)

// A rise is a share of bad calls that grows from Base, in Length windows from the start of Since, as the time's power 1+Bend.
type rise struct {
	Since              hop.Window
	Base, Length, Bend float64
	// Evidence is that of the cells to which it was fitted, against the base, less a margin for its freedom.
	evidence, height float64
}

// sudden is the length of a rise that is whole in its first window.
const sudden = 0.5

func (r rise) part(at hop.Window) float64 {
	part := min(1, (float64(at-r.Since)+0.5)/r.Length)
	if r.Bend != 0 && part < 1 {
		return math.Pow(part, 1+r.Bend)
	}
	return part
}

// fitted gives a rise the height that accounts for the bad calls of some cells.
func (r rise) fitted(cells []cell, margin float64) rise {
	var extra, calls float64
	cells = from(cells, r.Since)
	for _, c := range cells {
		extra, calls = extra+float64(c.Bad)-r.Base*float64(c.Calls), calls+float64(c.Calls)*r.part(c.At)
	}
	r.height = max(0, extra/max(calls, 1))
	r.evidence = r.favoured(cells) - margin
	return r
}

// favoured returns the evidence that some cells of a fitted rise follow it, and not its base.
func (r rise) favoured(cells []cell) (evidence float64) {
	for _, c := range cells {
		evidence += favours(c.Count, min(r.Base+r.height*r.part(c.At), 1-minUsual), r.Base)
	}
	return evidence
}

// explains returns the evidence that one path's cells follow a rise, and not a sudden one of their own.
func (r rise) explains(cells []cell, own hop.Window) float64 {
	return r.fitted(cells, 0).evidence - rise{Since: own, Base: r.Base, Length: sudden}.fitted(cells, spared).evidence
}

// likeliestRise returns the one that began by the window latest. A sudden one at the present start stands unless the cells are evidence against it.
func likeliestRise(cells []cell, base float64, present, latest hop.Window) rise {
	best, slow := rise{Since: present, Base: base, Length: sudden}.fitted(cells, 0), rise{evidence: math.Inf(-1)}
	take := func(best *rise, r rise, margin float64) {
		if r.Since >= cells[0].At && r.Since <= latest && math.Abs(r.Bend) < 0.7 && r.Length < 4*maxCells {
			if r = r.fitted(cells, margin); r.evidence > best.evidence {
				*best = r
			}
		}
	}
	for since := cells[0].At; since <= latest; since++ {
		if since < present {
			take(&best, rise{Since: since, Base: base, Length: sudden}, slight)
		}
		for length := 4.0; length < 2*maxCells && (latest-since)%4 == 0; length *= 2 {
			take(&slow, rise{Since: since, Base: base, Length: length}, strong)
		}
	}
	for was := (rise{}); slow != was && slow.evidence+strong > best.evidence; { // Climb from the grid's best. A bend needs evidence of its own.
		was = slow
		for i := range 45 {
			r := rise{Since: was.Since + hop.Window(i%5-2), Base: base, Length: was.Length * math.Pow(1.1, float64(i/5%3-1)), Bend: was.Bend + float64(i/15-1)/16}
			take(&slow, r, strong+slight*r.Bend*r.Bend/0.1)
		}
	}
	isLaterStep := func(c cell) bool {
		return rise{Since: c.At, Base: base, Length: sudden}.fitted(cells, 0).evidence > slow.evidence
	}
	// A line through several steps begins before the first, so a rise must also fit the windows around the start that showed.
	near := from(cells[:len(cells)-len(from(cells, latest+max(together, latest-slow.Since)))], slow.Since)
	step := rise{Since: latest, Base: base, Length: sudden}.fitted(near, spared)
	if slow.evidence > best.evidence && slow.favoured(near) > step.evidence && !slices.ContainsFunc(cells, isLaterStep) {
		return slow
	}
	return best
}

// redate moves an outage's start to that of its likeliest rise, and with it the starts of the members whose own calls allow.
func (j *judging) redate(o *open) {
	now := j.w.At
	if j.w.Finality == Open || j.w.Unfinalized || now%redateEvery != 0 || now-o.Since >= maxCells || o.Last != now || o.Recovering || o.Kind == Unrelayed || o.Split || o.Shown == 0 ||
		sum(o.Cells).share() >= maxLevel {
		return
	}
	members, earliest, latest := j.members(o.ID), max(j.Past.From, now-maxCells)+1, o.Shown
	var usual Count
	for _, p := range members {
		if earliest, usual = max(earliest, p.Past.From+1), usual.plus(p.Usual); p.Hurt != nil && p.Hurt.Count != (Count{}) {
			return
		}
	}
	for _, v := range o.Victims {
		latest = min(latest, v.Since)
	}
	totals, whole := j.totals(min(earliest, o.Since)), make([]*path, len(members))
	if len(from(totals, latest)) == 0 { // Its relays have made no attempt.
		return
	}
	for i, p := range members {
		whole[i] = &path{Usual: p.Usual, Cells: p.recalled(totals)}
	}
	cells, _ := summed(whole, totals[0].At)
	r := likeliestRise(cells, likelyShare(usual), o.Since, latest)
	var shared float64 // Callers that fail one after another sum to a slow rise too.
	for i, p := range members {
		if p.Hurt != nil {
			shared += r.explains(whole[i].Cells, p.Hurt.Since)
		}
	}
	if shared < 0 {
		return
	}
	if r.Since > o.Since+1 || r.Since < o.Since-1 { // Its id has its start.
		o.Since, o.Before, o.Found, o.Cells = r.Since, from(totals, r.Since)[0].Before, now, from(cells, r.Since)
	}
	o.Rise = rise{Since: r.Since, Base: r.Base, Length: r.Length, Bend: r.Bend}
	for i, p := range members {
		since := max(o.Since, p.Past.From+1)
		own := from(whole[i].Cells, since)
		if p.Hurt != nil && p.Hurt.Since > since && (len(own) == len(from(own, p.Hurt.Since)) || r.explains(own, p.Hurt.Since) < 0) {
			continue
		}
		p.clear(len(p.Cells) - len(from(p.Cells, since)))
		if p.Cells, p.Cleared = own, since-1; p.Hurt != nil {
			p.Hurt = &hurt{Since: since}
		}
	}
}

// shift returns the first of some cells of an outage that are at another level, and the level to which they may fall back, if they show one.
func (o *open) shift(cells []cell, now hop.Window) (first int, floor float64, ok bool) {
	if o.Floor > 0 {
		first, ok = recovery(cells, o.Floor, strong, now)
		return first, 0, ok && excess(sum(cells[first:]), o.Usual) >= conclusive
	}
	n := len(cells) - together
	if n < together {
		return 0, 0, false
	}
	floor = max(sum(cells[n/2:n]).share(), o.Usual) // An even rise is never far above its own latter half.
	first, evidence := onset(cells[n:], floor)
	return n + first, floor, floor < worseShare && evidence >= conclusive && sum(cells[n+first:]).share() >= worseShare
}

// noteDeath marks as far worse an outage that had too great a share to shift, once nearly all its calls have failed for a minute.
// It must have stood below that for long, so that a breaker which opens and closes is no new fault.
func (j *judging) noteDeath(o *open) {
	n := len(o.Cells) - together
	if n < standsAfter || o.Kind == Unrelayed || slices.ContainsFunc(o.Cells[n:], func(c cell) bool { return c.share() < maxLevel }) {
		return
	}
	since, died := o.Cells[n-standsAfter].At, o.Cells[n].At
	if o.Worse >= since || sum(o.Cells[n-standsAfter:n]).share() >= maxLevel {
		return
	}
	// The share also rises when a caller that was hit less has gone.
	cells, _ := summed(slices.DeleteFunc(j.members(o.ID), func(p *path) bool { return p.Last < died }), since)
	stood := cells[:len(cells)-len(from(cells, died))]
	floor := sum(stood).share()
	hasDiedBefore := slices.ContainsFunc(stood, func(c cell) bool {
		return c.At < died-together && c.Bad == c.Calls && favours(c.Count, 1, floor) >= strong
	})
	if floor >= worseShare && floor < maxLevel && !hasDiedBefore && favours(sum(o.Cells[n:]), maxLevel, floor) >= conclusive {
		o.Worse = died
	}
}

// split ends an outage where its level has shifted, and goes on with its members in another. It reports whether it did.
func (j *judging) split(o *open) bool {
	if _, _, ok := o.shift(o.Cells, j.w.At); !ok || o.Kind == Unrelayed {
		return false
	}
	members := j.members(o.ID)
	cells, _ := summed(members, o.Cells[0].At) // Its own may have shifted only because members have left.
	first, floor, ok := o.shift(cells, j.w.At)
	if !ok || o.Worse > cells[0].At && floor > 0 {
		return false
	}
	stood := floor == 0 || cells[first].At-o.Since >= standsAfter && floor < breakEven*max(sum(cells[:first/2]).share(), o.Usual)
	if !stood || slices.ContainsFunc(o.Victims, func(v Victim) bool { return v.Until > cells[first].At }) {
		o.Worse = cells[first].At
		return false
	}
	old, later := *o, make([][]cell, len(members))
	for i, p := range members {
		later[i] = from(p.Cells, cells[first].At)
	}
	j.end(o, Shifted, cells[first])
	if o = j.openSince(cells[first].At, cells[first:]); o == nil || o.Ending != Ongoing || floor == 0 {
		o = j.begin(old.Kind, cells[first:], old.Usual)
		o.Fresh, o.Sure, o.Wide, o.Floor, o.Split, o.Began = old.Fresh, old.Sure, old.Wide, floor, true, old.Began
	}
	for i, p := range members {
		p.Cells, p.Cleared = later[i], cells[first].At-1
		if p.join(o); !old.Wide && sum(p.Cells).Bad > 0 {
			p.setHurt(o)
		}
	}
	return true
}
