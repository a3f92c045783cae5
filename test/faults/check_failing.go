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
func (s course) row(h hop, starts []time.Time, recent int) (r row, listed bool) {
	r = row{
		Caller: h.caller, Callee: h.callee, Confirmed: true,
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
	// asked says that the question picks the pair. Front says that it ends at a proxy of what is asked about.
	asked, front bool
}

// pairings gathers the pairs that a final answer may list.
func (c *checker) pairings(a answer) map[hop]*pairing {
	q, all, proxies := a.Question, map[hop]*pairing{}, c.proxiesOf(a.Question)
	of := func(h hop) *pairing {
		if all[h] == nil {
			all[h] = &pairing{course: course{make([]int, len(a.all)), make([]int, len(a.all))}, behind: map[edge][]time.Time{}}
			all[h].asked, all[h].front = q.wantsHop(h), proxies[h.callee]
		}
		return all[h]
	}
	for i, start := range a.all {
		w := c.window(start)
		for e, n := range w.edges {
			bears := q.wantsEdge(e) || proxies[e.callee]
			if bears {
				p := of(hop{caller: e.caller, callee: e.callee})
				p.asked, p.flows[i], p.failed[i] = true, p.flows[i]+n, p.failed[i]+w.failed.edges[e]
			}
			for _, relay := range e.relays() {
				if q.wantsHop(relay) || q.wantsEdge(e) || bears && relay.callee == e.callee {
					of(relay).behind[e] = append(of(relay).behind[e], start)
				}
			}
		}
		for h, n := range w.relays {
			of(h).flows[i], of(h).failed[i] = n, w.failed.relays[h]
		}
	}
	return all
}

// proxiesOf returns the proxies that the question does not pick, and that relayed to its callee in the range or the hour before.
func (c *checker) proxiesOf(q *question) map[string]bool {
	proxies := map[string]bool{}
	for start := later(c.Start, q.From.Add(-lookBack)); start.Before(q.To); start = start.Add(windowLength) {
		for h := range c.window(start).relays {
			if c.model.roles[h.caller] == "proxy" && matches(q.Callee, h.callee) && !matches(q.Callee, h.caller) {
				proxies[h.caller] = true
			}
		}
	}
	return proxies
}

// ledTo reports whether the question picks the last service that a proxy led to before a time.
func (c *checker) ledTo(q *question, proxy string, before time.Time) bool {
	for start := before.Add(-windowLength); !start.Before(later(c.Start, q.From.Add(-lookBack))); start = start.Add(-windowLength) {
		for e := range c.window(start).edges {
			if slices.Contains(strings.Split(e.via, ">"), proxy) {
				return matches(q.Callee, e.callee)
			}
		}
	}
	return false
}

// hit returns the callers whose edges went by the relay during the spell of r. Of an edge that
// spans more than exactSpan, the cluster knows only the first and the last window.
func (p *pairing) hit(r row, counts func(edge) bool) (callers []string) {
	from, to := r.Since, r.LastFailed
	for e, windows := range p.behind {
		first, last := windows[0], windows[len(windows)-1]
		during := func(start time.Time) bool { return !start.Before(from) && (r.Ongoing || start.Before(to)) }
		spans := last.Sub(first) >= exactSpan && first.Before(to) && !last.Before(from)
		if counts(e) && (spans || slices.ContainsFunc(windows, during)) {
			callers = append(callers, e.caller)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(callers)))
}

// complete gives a failing pair's row its front and its callers, and reports whether the question gets it.
func (c *checker) complete(q *question, p *pairing, r *row) bool {
	stopped := func(e edge) bool { return e.callee == r.Callee }
	relay := c.model.middlebox(r.Caller)
	r.Front = p.front && c.ledTo(q, r.Callee, r.LastFailed) && (!relay || len(p.hit(*r, stopped)) > 0)
	r.Behind = p.hit(*r, func(e edge) bool { return !p.front || r.Front || !stopped(e) })
	return r.Front || p.asked && !p.front || len(r.Behind) > 0
}

// checkFailing holds the failing pairs of a final answer to the recomputation.
func (c *checker) checkFailing(a answer) {
	q, listed, recent := a.Question, map[hop]row{}, max(0, len(a.all)-recentWindows)
	for i, w := range a.Reply.Windows {
		if !w.Unwatched && i < len(a.all) {
			recent = max(0, i+1-recentWindows)
		}
	}
	var wrong []string
	for _, got := range a.Reply.Failing {
		if _, twice := listed[got.hop()]; twice {
			wrong = append(wrong, describeFailing(got)+" is there twice")
		}
		got.Behind = slices.Sorted(slices.Values(got.Behind))
		listed[got.hop()] = got
	}
	for h, p := range c.pairings(a) {
		due, failing := p.row(h, a.all, recent)
		got, shown := listed[h]
		if !failing {
			continue
		}
		switch {
		case !shown && due.Failed >= backgroundFrom:
			due.Since = due.LastFailed.Add(-windowLength) // Its spell may be this short, and have hit nobody.
		case !shown:
		case got.Since.After(due.Since) && got.Since.Before(got.LastFailed) && p.risesAt(int(got.Since.Sub(a.all[0])/windowLength)),
			q.To.Sub(due.Since) > exactFor && got.Since.Before(due.Since):
			due.Since = got.Since
		}
		if !c.complete(q, p, &due) {
			continue
		}
		if due.Ongoing && !c.beyondChance(h, a.all[recent:]) {
			due.Ongoing = false
			c.counts["failing pairs due that may be chance"]++
		}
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
		if got.Front && (c.model.roles[got.Callee] != "proxy" || matches(a.Question.Callee, got.Callee)) {
			c.breach("failing-agrees", a.entry, "%s is not at a proxy in front", describeFailing(got))
		}
		if due := sums[key]; !got.Front && !c.model.middlebox(got.Caller) && (got.Flows != due.Flows || got.Failed != due.Failed) {
			c.breach("failing-agrees", a.entry, "%s, but such edges have %d/%d", describeFailing(got), due.Failed, due.Flows)
		}
		sureNow := got.failsNow() && trials{float64(got.RecentFlows), float64(got.RecentFailed)}.beyond(mostUsual)
		sure := got.Ongoing || trials{float64(got.Flows), float64(got.Failed)}.beyond(mostUsual)
		if got.Ongoing && !got.failsNow() || sureNow && !got.Ongoing || sure && got.Inconclusive || !got.failsNow() && !fails(got.Failed, got.Flows) {
			c.breach("failing-agrees", a.entry, "%s does not follow from its counts", describeFailing(got))
		}
		delete(sums, key)
	}
	for key, sum := range sums {
		if fails(sum.Failed, sum.Flows) {
			c.breach("failing-agrees", a.entry, "%v has %d/%d, and is not listed", key, sum.Failed, sum.Flows)
		}
	}
	if r.TotalOngoing != ongoing {
		c.breach("failing-agrees", a.entry, "%d rows are confirmed and ongoing, not %d", ongoing, r.TotalOngoing)
	}
}

func describeFailing(r row) string {
	return fmt.Sprintf("{%s > %s %d/%d, lately %d/%d, ongoing %v, confirmed %v, front %v, %s to %s, behind %v}",
		r.Caller, r.Callee, r.Failed, r.Flows, r.RecentFailed, r.RecentFlows, r.Ongoing, r.Confirmed, r.Front, stamp(r.Since), stamp(r.LastFailed), r.Behind)
}
