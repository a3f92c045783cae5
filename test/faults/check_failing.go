package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// failingShare is the part of a pair's flows, in percent, that must have failed for it to be listed.
	failingShare = 5
	// In the last recentWindows, it takes recentFailures or most of the flows.
	recentWindows, recentFailures = 3, 5
	// With backgroundFrom failures a spell may start later than its first, and beyond exactFor earlier.
	backgroundFrom = 4
	exactFor       = 35 * time.Minute
	// An edge's single windows are known for exactSpan.
	exactSpan = 32 * windowLength
)

// A course is one pair's flows and failures in each window of a range.
type course struct{ flows, failed []int }

func newCourse(windows int) course { return course{make([]int, windows), make([]int, windows)} }

func (s course) add(window, flows, failed int) {
	s.flows[window] += flows
	s.failed[window] += failed
}

// A rowName tells an answer's failing rows apart. Only one at a proxy has via and targets.
type rowName struct {
	hop
	via, targets string
}

func (r row) name() rowName {
	if r.Uncertain && !r.Front {
		r.Via = nil // It only says which proxy leaves the row uncertain.
	}
	return rowName{r.hop(), strings.Join(r.Via, ">"), strings.Join(r.Targets, " ")}
}

func sumOf(counts []int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

func fails(failed, flows int) bool { return failed > 0 && 100*failed >= failingShare*flows }

func (r row) failsNow() bool {
	return fails(r.RecentFailed, r.RecentFlows) && (r.RecentFailed >= recentFailures || 2*r.RecentFailed > r.RecentFlows)
}

// row returns what an answer should say of the course, and whether it should list it.
func (s course) row(h rowName, starts []time.Time, recent int) (r row, listed bool) {
	r = row{
		Caller: h.caller, Callee: h.callee, Confirmed: true, Front: h.targets != "", Targets: strings.Fields(h.targets),
		Flows: sumOf(s.flows), Failed: sumOf(s.failed), RecentFlows: sumOf(s.flows[recent:]), RecentFailed: sumOf(s.failed[recent:]),
	}
	r.Ongoing = r.failsNow()
	last := -1
	for i, start := range starts {
		if s.failed[i] == 0 {
			continue
		}
		if last < 0 || start.Sub(r.LastFailed) >= time.Minute && sumOf(s.flows[last+1:i]) > 0 {
			r.Since = start
		}
		last, r.LastFailed = i, start.Add(windowLength)
	}
	return r, r.Ongoing || fails(r.Failed, r.Flows)
}

// risesAt reports whether a window has failures, enough follow, and a minute or more before it had only a background.
func (s course) risesAt(at int) bool {
	for from := max(0, at-int(time.Minute/windowLength)); from >= 0 && s.failed[at] > 0 && sumOf(s.failed[at:]) >= backgroundFrom; from-- {
		if !fails(sumOf(s.failed[from:at]), sumOf(s.flows[from:at])) {
			return true
		}
	}
	return false
}

// mayRiseAt reports whether a spell may begin later than is due, since its first failures were a background.
func (s course) mayRiseAt(at time.Time, due row, starts []time.Time) bool {
	return at.After(due.Since) && at.Before(due.LastFailed) && s.risesAt(int(at.Sub(starts[0])/windowLength))
}

// relays returns those that carry an edge on.
func (e edge) relays() (relays []hop) {
	stops := append(strings.Split(e.via, ">"), e.callee)
	for i := 0; e.via != "" && i+1 < len(stops); i++ {
		relays = append(relays, hop{caller: stops[i], callee: stops[i+1]})
	}
	return relays
}

// A pairing is what a final answer's range has of one pair.
type pairing struct {
	course
	// behind has the windows of each edge that goes on by this relay, and bears on the question.
	behind map[edge][]time.Time
	// asked says that the question picks the pair, or one of its targets.
	asked bool
	// sum is the course of purpose, if the pair is judged with other flows.
	sum     course
	purpose purpose
}

// due returns the pairing's row, and whether it should be listed.
func (p *pairing) due(name rowName, starts []time.Time, recent int) (row, bool) {
	r, listed := p.row(name, starts, recent)
	if p.sum.flows != nil {
		sum, _ := p.sum.row(name, starts, recent)
		r.Ongoing = r.Ongoing || sum.Ongoing && r.RecentFailed > 0
		listed = listed || r.Ongoing || fails(sum.Failed, sum.Flows)
	}
	return r, listed
}

// mayBegin reports whether the spell of a row that is judged with other flows may begin at a time, by their series.
func (p *pairing) mayBegin(at time.Time, due row, starts []time.Time) bool {
	if p.sum.flows == nil || !at.Before(due.LastFailed) {
		return false
	}
	end, i := int(due.LastFailed.Sub(starts[0])/windowLength), int(at.Sub(starts[0])/windowLength)
	sum, _ := course{p.sum.flows[:end], p.sum.failed[:end]}.row(rowName{}, starts[:end], 0)
	return !at.Before(sum.Since) && (at.Before(due.Since) || p.sum.risesAt(i))
}

// hadOutage reports whether a row is about an outage that is over, and rightly: between its own times it was failing beyond chance, and has not been since.
func (p *pairing) hadOutage(r row, starts []time.Time) bool {
	from, to := int(r.Since.Sub(starts[0])/windowLength), int(cmp.Or(r.Ended, r.LastFailed).Sub(starts[0])/windowLength)
	if !r.Brief && r.Ended.IsZero() || from < 0 || to <= from || to > len(starts) {
		return false
	}
	during, after := p.trials(from, to), p.trials(to, len(starts))
	return p.hasOutageIn(from, to, mostUsual) && during.sigmas(mostUsual) >= 3 && !fails(int(after.failed), int(after.flows))
}

// concerns reports whether the question is about a row, or about a caller behind it. One that is over and not shown may have either spell.
func (p *pairing) concerns(due row, shown bool, starts []time.Time) bool {
	return p.asked || len(due.Behind) > 0 && (shown || due.Ongoing || !p.lastOutageHitNobody(starts))
}

// lastOutageHitNobody reports whether a relay's latest outage is over, and no edge of the question went by it during any of that.
func (p *pairing) lastOutageHitNobody(starts []time.Time) bool {
	for from, since := range starts {
		if from > 0 && p.hasOutageIn(from-1, from, mostUsual) {
			continue // The outage began earlier.
		}
		for to := from + 1; to <= len(starts); to++ {
			r := row{Since: since, Ended: starts[to-1].Add(windowLength)}
			if len(p.hit(r)) == 0 && p.hadOutage(r, starts) && !p.hasOutageIn(to, len(starts), failingShare/100.0) {
				return true
			}
		}
	}
	return false
}

// hasOutageIn reports whether a stretch of some windows has enough failures, beyond chance at a usual share. The others may be its milder start.
func (s course) hasOutageIn(from, to int, usual float64) bool {
	for ; from < to; from++ {
		for end := to; end > from; end-- {
			if worst := s.trials(from, end); worst.failed >= recentFailures && worst.beyond(usual) {
				return true
			}
		}
	}
	return false
}

// pairings gathers the pairs that a final answer may list.
func (c *checker) pairings(a answer, recent int) map[rowName]*pairing {
	q, all := a.Question, map[rowName]*pairing{}
	of := func(name rowName) *pairing {
		if all[name] == nil {
			all[name] = &pairing{course: newCourse(len(a.all)), behind: map[edge][]time.Time{}}
		}
		return all[name]
	}
	c.eachPurpose(a.all, func(i int, e edge, meant purpose, flows, failed int) {
		if e.callee == c.front() {
			return // checkFront has those.
		}
		reaches := func(caller, way string) bool {
			return slices.ContainsFunc(strings.Fields(meant.targets), func(s string) bool { return q.wantsEdge(edge{caller: caller, callee: s, via: way}) })
		}
		name, asked := rowName{hop: hop{caller: e.caller, callee: e.callee}}, reaches(e.caller, meant.way)
		if meant.targets != e.callee {
			name.via, name.targets = e.via, meant.targets
			of(name).purpose = meant
		}
		if asked || c.model.middlebox(e.caller) || c.model.roles[e.callee] == "proxy" {
			of(name).add(i, flows, failed)
			of(name).asked = of(name).asked || asked
		}
		for _, relay := range e.relays() {
			name := rowName{hop: relay}
			if c.model.roles[relay.callee] == "proxy" && meant.targets != relay.callee {
				name.targets = meant.targets
			}
			if asked || q.wantsHop(relay) || name.targets != "" && reaches(relay.caller, meant.way) {
				of(name).behind[e] = append(of(name).behind[e], a.all[i])
			}
		}
	})
	c.sumRefusals(a, all, recent)
	return all
}

// hit returns the callers whose edges went by the relay during the spell of r. Of an edge that
// spans more than exactSpan, the cluster knows only the first and the last window.
func (p *pairing) hit(r row) (callers []string) {
	from, to := r.Since, cmp.Or(r.Ended, r.LastFailed)
	for e, windows := range p.behind {
		first, last := windows[0], windows[len(windows)-1]
		during := func(start time.Time) bool { return !start.Before(from) && (r.Ongoing || start.Before(to)) }
		spans := last.Sub(first) >= exactSpan && first.Before(to) && !last.Before(from)
		if spans || slices.ContainsFunc(windows, during) {
			callers = append(callers, e.caller)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(callers)))
}

// isConclusive reports whether recent failures that are enough for an alarm are more than chance.
func (c *checker) isConclusive(h rowName, p *pairing, recent []time.Time) bool {
	sure := c.beyondChance(h, p.purpose, p.course, recent, false)
	if !sure {
		c.counts["failing pairs due that may be chance"]++
	}
	return sure
}

// isSustained reports whether a row is ongoing, though its recent failures are too few for that. None is that is judged with refusals.
func (c *checker) isSustained(h rowName, p *pairing, due row, recent []time.Time) bool {
	if due.Ongoing || !fails(due.RecentFailed, due.RecentFlows) || p.sum.flows != nil || c.model.roles[h.callee] == "proxy" || !c.beyondChance(h, purpose{}, p.course, recent, true) {
		return false
	}
	c.counts["failing pairs due by their last five minutes"]++
	return true
}

// checkFailing holds the failing pairs of a final answer to the recomputation.
func (c *checker) checkFailing(a answer) {
	q, listed, recent := a.Question, map[rowName]row{}, max(0, len(a.all)-recentWindows)
	for i, w := range a.Reply.Windows {
		if !w.Unwatched && i < len(a.all) {
			recent = max(0, i+1-recentWindows)
		}
	}
	var wrong []string
	var atFront []row
	for _, got := range a.Reply.Failing {
		if got.Callee == c.front() {
			atFront = append(atFront, got)
			continue
		}
		if _, twice := listed[got.name()]; twice {
			wrong = append(wrong, describeFailing(got)+" is there twice")
		}
		got.Behind = slices.Sorted(slices.Values(got.Behind))
		listed[got.name()] = got
	}
	c.checkFront(a, atFront, recent)
	for h, p := range c.pairings(a, recent) {
		due, failing := p.due(h, a.all, recent)
		got, shown := listed[h]
		sustained := c.isSustained(h, p, due, a.all[recent:])
		ended := p.hadOutage(got, a.all)
		if !failing && !sustained && !ended {
			continue
		}
		c.checkSpellStart(a, p, got, due)
		switch {
		case ended:
			due.Since, due.Ended = got.Since, got.Ended
		case !shown && due.Failed >= backgroundFrom:
			due.Since = due.LastFailed.Add(-windowLength) // Its spell may be this short, and have hit nobody.
		case !shown:
		case p.mayRiseAt(got.Since, due, a.all),
			q.To.Sub(due.Since) > exactFor && got.Since.Before(due.Since), p.mayBegin(got.Since, due, a.all):
			due.Since = got.Since
		}
		if due.Behind = p.hit(due); !p.concerns(due, shown, a.all) {
			continue
		}
		due.Ongoing = sustained || due.Ongoing && c.isConclusive(h, p, a.all[recent:])
		c.counts["failing pairs due"]++
		c.counts["callers due behind failing middleboxes"] += len(due.Behind)
		if due.Front {
			c.counts["failing pairs due at a proxy in front"]++
		}
		if delete(listed, h); !shown {
			wrong = append(wrong, describeFailing(due)+" is missing")
		} else if describeFailing(got) != describeFailing(due) {
			wrong = append(wrong, describeFailing(got)+" is not "+describeFailing(due))
		}
	}
	for _, got := range listed {
		wrong = append(wrong, describeFailing(got)+" is not due")
	}
	rank := func(r row) int { return map[bool]int{true: 1}[r.Ongoing] - map[bool]int{true: 1}[r.Inconclusive] }
	if !slices.IsSortedFunc(a.Reply.Failing, func(a, b row) int { return cmp.Or(rank(b)-rank(a), b.Failed-a.Failed) }) {
		wrong = append(wrong, "the ongoing, and then the most failures, are not first")
	}
	if len(wrong) > 0 {
		c.breach("failing-listed", a.entry, "%v", wrong)
	}
}

// checkFailingAgrees holds the failing pairs of any answer to its own edges. A pair's confirmed paths
// are judged apart from its others, so a ghost's failures are in no confirmed row and no headline.
func (c *checker) checkFailingAgrees(a answer) {
	type paths struct {
		hop
		confirmed bool
	}
	c.checkRejectionsAgree(a)
	c.checkRefusalsAgree(a)
	c.checkUncertainByEdges(a)
	r, sums, ongoing := &a.Reply, map[paths]row{}, 0
	for _, e := range r.Edges {
		key := paths{e.hop(), e.Confirmed}
		sums[key] = row{Flows: sums[key].Flows + e.Flows, Failed: sums[key].Failed + e.Failed}
	}
	for _, got := range r.Failing {
		if got.Confirmed && got.Ongoing {
			ongoing++
		}
		if !got.Confirmed {
			c.counts["failing pairs unconfirmed"]++
		}
		key := paths{got.hop(), got.Confirmed}
		if got.Front && !c.rejects(got.Callee) {
			c.breach("failing-agrees", a.entry, "%s is not at a proxy in front", describeFailing(got))
		}
		c.checkUncertain(a, got)
		summed := slices.ContainsFunc(r.Failing, func(other row) bool {
			return other.Caller == got.Caller && (slices.Contains(other.Targets, got.Callee) || slices.Contains(got.Targets, other.Callee))
		})
		if due := sums[key]; !c.rejects(got.Callee) && (!summed || fails(due.Failed, due.Flows)) && !c.model.middlebox(got.Caller) && (got.Flows != due.Flows || got.Failed != due.Failed) {
			c.breach("failing-agrees", a.entry, "%s, but such edges have %d/%d", describeFailing(got), due.Failed, due.Flows)
		}
		if got.beliesItsCounts(summed) {
			c.breach("failing-agrees", a.entry, "%s does not follow from its counts", describeFailing(got))
		}
		delete(sums, key)
	}
	for key, sum := range sums {
		if fails(sum.Failed, sum.Flows) && !c.rejects(key.callee) {
			c.breach("failing-agrees", a.entry, "%v has %d/%d, and is not listed", key, sum.Failed, sum.Flows)
		}
	}
	if r.TotalOngoing != ongoing {
		c.breach("failing-agrees", a.entry, "%d rows are confirmed and ongoing, not %d", ongoing, r.TotalOngoing)
	}
}

func describeFailing(r row) string {
	return fmt.Sprintf("{%s > %s %d/%d, lately %d/%d, ongoing %v, confirmed %v, front %v %v, %s to %s, ended %s, behind %v}",
		r.Caller, r.Callee, r.Failed, r.Flows, r.RecentFailed, r.RecentFlows, r.Ongoing, r.Confirmed, r.Front, r.Targets, stamp(r.Since), stamp(r.LastFailed), stamp(r.Ended), r.Behind)
}

// checkUncertain wants a row that is not at a proxy to name one just if it is uncertain, and a warning for any that is.
func (c *checker) checkUncertain(a answer, r row) {
	named := len(r.Via) > 0 && c.model.roles[r.Via[0]] == "proxy"
	if !r.Front && (r.Uncertain != named || !named && len(r.Via) > 0) || r.Uncertain && !a.Reply.warns("target_unknown") {
		c.breach("failing-agrees", a.entry, "%s by %v has uncertain %v, and the warnings %v", describeFailing(r), r.Via, r.Uncertain, a.Reply.Warnings)
	}
}

// beliesItsCounts reports whether a verdict is impossible. A row that is summed with others may be worse than its counts.
func (r row) beliesItsCounts(summed bool) bool {
	sureNow := r.failsNow() && trials{float64(r.RecentFlows), float64(r.RecentFailed)}.beyond(mostUsual)
	lately := fails(r.RecentFailed, r.RecentFlows)
	all, recent := trials{float64(r.Flows), float64(r.Failed)}, trials{float64(r.RecentFlows), float64(r.RecentFailed)}
	over := !lately && (!summed || r.RecentFailed == 0) && all.beyond(mostUsual) && recent.sigmas(all.failed/(all.flows+1)) <= -3
	calledOver := !r.Ongoing && !r.Inconclusive
	return sureNow && !r.Ongoing || (r.Ongoing || over) && r.Inconclusive || calledOver && (lately || r.Failed == r.Flows && all.beyond(mostUsual)) ||
		!summed && !r.failsNow() && (r.Ongoing && !lately || !r.Ongoing && !fails(r.Failed, r.Flows) && (!r.Brief || r.Failed < recentFailures))
}
