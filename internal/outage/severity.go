package outage

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/kubename"
)

// An outage's severity is the share of the service's calls that its members' bad ones have, in its latest stretch.
// Invariant: once it could have paged, that falls only by its members' good calls. They may back off, give up or go
// unseen, and others may call more, and none of that says that they would now be served.

// The stretch has calmFor windows and stretchCalls calls besides machines' good ones, as far as the outage and maxCells allow.
// It has no more than shortStretch windows if those have fewestCalls.
const stretchCalls, shortStretch, fewestCalls = 2000, 30, 100

// isMachine reports whether a path is a machine's own, which checks that workloads are alive. Behind a middlebox, a machine stands for the clients whose calls it has forwarded.
func (p Path) isMachine() bool { return p.Via == "" && kubename.IsNode(p.Caller) }

// advanceStretch adds this window to an outage's.
func (j *judging) advanceStretch(o *open) {
	if o.Stretch[len(o.Stretch)-1].At != j.w.At {
		o.Stretch = with(o.Stretch, cell{At: j.w.At, Before: j.before, Count: Count{Calls: j.goodChecks()}})
	}
	for len(o.Stretch) > calmFor {
		calls := j.Total.minus(o.Stretch[1].Before).Calls
		if o.Stretch[0].At > max(o.Since, o.Shown) { // The first has machines' good calls that were never counted, so it goes as soon as it may.
			calls -= sum(o.Stretch[1:]).Calls
		}
		if len(o.Stretch) <= maxCells && calls < stretchCalls && (len(o.Stretch) <= shortStretch || calls < fewestCalls) {
			break
		}
		o.Stretch = o.Stretch[1:]
	}
}

// goodChecks counts machines' good calls of this window.
func (j *judging) goodChecks() (good int64) {
	for i := range j.Paths {
		if c, ok := j.Paths[i].now(j.w.At); ok && j.Paths[i].isMachine() {
			good += c.Calls - c.Bad
		}
	}
	return good
}

// hitShare returns the part of this window's calls that the members of any outage have made.
func (j *judging) hitShare() float64 {
	var all Count
	for i := range j.Paths {
		p := &j.Paths[i]
		if c, _ := p.now(j.w.At); p.Outage != 0 {
			all = all.plus(Count{c.Calls, c.Calls})
		} else if !p.isMachine() {
			all.Calls += c.Calls
		}
	}
	return all.share()
}

// A tally has the calls of some of a stretch: all of the service's, and each member's. It leaves out machines' good ones.
type tally struct {
	calls   int64
	members []Count
}

// tally counts the windows from one of an outage's stretch on.
func (j *judging) tally(stretch []cell, members []*path) tally {
	t := tally{j.Total.minus(stretch[0].Before).Calls - sum(stretch).Calls, make([]Count, len(members))}
	for i, p := range members {
		for _, c := range from(p.Cells, stretch[0].At) {
			if t.calls += c.Calls - c.seen().Calls; p.isMachine() {
				c.Calls = c.Bad
			}
			t.members[i] = t.members[i].plus(c.Count)
		}
	}
	return t
}

func (t tally) ofMembers() (c Count) {
	for _, own := range t.members {
		c = c.plus(own)
	}
	return c
}

// sinceOnset returns the tally of an outage's stretch without the good calls from before it began, or became far worse. Nothing
// dates those within a window, so of the windows until then it takes the part that would have their bad calls at the later rate.
func (j *judging) sinceOnset(o *open, members []*path) tally {
	all, stretch := j.tally(o.Stretch, members), from(o.Stretch, o.Since+1)
	cells, _ := summed(members, o.Stretch[0].At)
	if first, evidence := onset(cells, max(sum(cells).share(), o.Usual)); evidence >= conclusive {
		stretch = from(stretch, cells[first].At)
	}
	if len(stretch) == 0 || len(stretch) == len(o.Stretch) {
		return all
	}
	later := j.tally(stretch, members)
	rate, earlier := later.ofMembers().share(), all.ofMembers().minus(later.ofMembers()).share()
	if earlier >= rate {
		return all
	}
	part := func(all, later int64) int64 { return later + int64(float64(all-later)*earlier/rate) }
	for i, c := range all.members {
		all.members[i].Calls = max(c.Bad, part(c.Calls, later.members[i].Calls))
	}
	all.calls = max(all.ofMembers().Calls, part(all.calls, later.calls))
	return all
}

// measure takes an outage's latest stretch for its severity, unless that is milder than its members' good calls make the last.
// Only [Rank] knows whose failures count, so in a grave outage none may stand in for another's: each victim keeps the greater of its two weights.
func (j *judging) measure(o *open, members []*path) {
	latest := j.sinceOnset(o, members)
	o.MostHit = max(o.MostHit, j.hitShare())
	for i, p := range members {
		if wanted := j.wantedBy(p, o, latest.calls); wanted > 2*latest.members[i].Bad {
			latest.members[i] = Count{wanted, wanted}
		}
		own := latest.members[i]
		switch c, _ := p.now(j.w.At); {
		case p.Recent.Calls == 0: // It has joined since the last.
			p.Recent = own.scaled(o.Recent, latest.calls)
		case c.Bad < c.Calls:
			p.Recent = p.Recent.easedBy(own)
		}
	}
	kept := Count{o.Recent, recentBad(members)}
	couldHavePaged := o.Grave || j.w.At > o.Found+1
	if couldHavePaged && (Count{latest.calls, latest.ofMembers().Bad}).pagingShare(o.Grave) < kept.pagingShare(o.Grave) {
		if kept.share() >= criticalShare {
			o.raise(members, latest)
		}
		return
	}
	o.Recent = latest.calls
	for i, p := range members {
		had := p.Recent.scaled(latest.calls, kept.Calls)
		if c, _ := p.now(j.w.At); o.Grave && c.Bad == c.Calls && had.outweighs(latest.members[i].plus(latest.members[i])) { // It has backed off.
			p.Recent = had
		} else {
			p.Recent = latest.members[i]
		}
	}
}

// wantedBy returns how many of some calls a victim that no longer gets through would have made, by its part of those just before it failed.
// It may have backed off at once. Until the outage is sure, its other calls may only be going to workloads whose leases have not come.
func (j *judging) wantedBy(p *path, o *open, calls int64) int64 {
	if !o.Sure || !j.isShutOut(p) {
		return 0
	}
	first := max(p.Hurt.Since-together, j.Past.From+1, p.Past.From+1)
	own := p.Past.calls(first, p.Hurt.Since)
	if own == 0 {
		return 0
	}
	return int64(float64(calls) * Count{max(j.Past.calls(first, p.Hurt.Since), own), own}.pagingShare(false))
}

// isShutOut reports whether a victim no longer gets through as it used to, and either its last tries all failed, or it was seen to stop as they began to.
func (j *judging) isShutOut(p *path) bool {
	if p.Hurt == nil || len(p.Cells) == 0 || p.Through.silence(nil, j.w) < strong {
		return false
	}
	last := p.Cells[len(p.Cells)-1]
	return last.Bad == last.Calls || last.At == p.Hurt.Since && !j.w.of(j.kind).hides(last.At)
}

// raise gives each member its weight in a later stretch, if that is greater. The few calls of a lull would leave it to chance, so they are multiplied.
func (o *open) raise(members []*path, later tally) {
	for i, p := range members {
		if !later.members[i].outweighs(p.Recent.scaled(later.calls, o.Recent)) {
			continue
		}
		if times := later.calls / max(o.Recent, 1); times > 1 {
			o.Recent *= times
			for _, m := range members {
				m.Recent = m.Recent.scaled(times, 1)
			}
		}
		if own := later.members[i].scaled(o.Recent, later.calls); own.Bad > p.Recent.Bad {
			p.Recent = own
		}
	}
}

// outweighs reports whether some calls have more bad ones than others. Rates that can't page are left out, or callers that take turns would add up to one that does.
func (c Count) outweighs(d Count) bool { return c.Bad > d.Bad && c.share() >= criticalShare }

// scaled returns a part of some calls as the same part of another number.
func (c Count) scaled(to, of int64) Count {
	part := float64(to) / float64(max(of, 1))
	return Count{int64(part * float64(c.Calls)), int64(part * float64(c.Bad))}
}

// easedBy returns as many calls, with the share of some later ones as far as those are enough to replace them.
func (c Count) easedBy(later Count) Count {
	replaced := float64(min(later.Calls, c.Calls))
	c.Bad += int64(math.Round(replaced * (later.share() - c.share())))
	return c
}

func recentBad(members []*path) (bad int64) {
	for _, p := range members {
		bad += p.Recent.Bad
	}
	return bad
}

// assertNoMilder checks the invariant, in tests: a window in which no member of a grave outage is served leaves it grave, or gives it up.
func (j *judging) assertNoMilder(before *detector) {
	for i := 0; testing.Testing() && i < len(before.Open); i++ {
		o := &before.Open[i]
		servesMember := func(r Row) bool {
			p := find(before.Paths, r.Path)
			return r.Bad < r.Calls && (o.Wide || p != nil && p.Outage == o.ID)
		}
		logMayServe := j.kind != Errors && len(j.w.Errors.Rows) > 0
		if !o.Grave || o.Recovering || o.Kind == ClosedPort || logMayServe || slices.ContainsFunc(j.signal.Rows, servesMember) {
			continue
		}
		goesOn := slices.ContainsFunc(j.Open, func(now open) bool { return now.ID == o.ID && now.Grave })
		if !goesOn && !slices.ContainsFunc(j.ended, func(e Outage) bool { return e.Ending != Recovered }) {
			panic(fmt.Sprintf("BUG: in window %d, the outage since %d became milder with no good call", j.w.At, o.Since))
		}
	}
}
