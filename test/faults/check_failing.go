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
	backgroundFrom = 20
	exactFor       = 35 * time.Minute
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
	return fails(r.RecentFailed, r.RecentFlows) && (r.RecentFailed >= recentFailures || 2*r.RecentFailed > r.RecentFlows && fails(r.Failed, r.Flows))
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

// relays returns those that carry an edge on.
func (e edge) relays() (relays []hop) {
	stops := append(strings.Split(e.via, ">"), e.callee)
	for i := 0; e.via != "" && i+1 < len(stops); i++ {
		relays = append(relays, hop{caller: stops[i], callee: stops[i+1]})
	}
	return relays
}

// failingRows recomputes the failing pairs of a final answer.
func (c *checker) failingRows(a answer) map[hop]row {
	q, courses, behind := a.Question, map[hop]course{}, map[hop][]string{}
	add := func(h hop, window, flows, failed int) {
		if courses[h].flows == nil {
			courses[h] = course{make([]int, len(a.all)), make([]int, len(a.all))}
		}
		courses[h].flows[window] += flows
		courses[h].failed[window] += failed
	}
	for i, start := range a.all {
		w := c.window(start)
		for e, n := range w.edges {
			if q.wantsEdge(e) {
				add(hop{caller: e.caller, callee: e.callee}, i, n, w.failed.edges[e])
			}
			for _, relay := range e.relays() {
				if q.wantsHop(relay) || q.Caller != "" && q.wantsEdge(e) {
					behind[relay] = append(behind[relay], e.caller)
				}
			}
		}
	}
	recent := max(0, len(a.all)-recentWindows)
	for i, start := range a.all {
		w := c.window(start)
		for h, n := range w.relays {
			if q.wantsHop(h) || behind[h] != nil {
				add(h, i, n, w.failed.relays[h])
			}
		}
		if i < len(a.Reply.Windows) && !a.Reply.Windows[i].Unwatched {
			recent = max(0, i+1-recentWindows)
		}
	}
	rows := map[hop]row{}
	for h, s := range courses {
		if r, listed := s.row(h, a.all, recent); listed {
			r.Behind = slices.Compact(slices.Sorted(slices.Values(behind[h])))
			rows[h] = r
		}
	}
	return rows
}

// checkFailing holds the failing pairs of a final answer to the recomputation.
func (c *checker) checkFailing(a answer) {
	want := c.failingRows(a)
	c.counts["failing pairs due"] += len(want)
	var wrong []string
	for _, got := range a.Reply.Failing {
		due := want[got.hop()]
		delete(want, got.hop())
		c.counts["callers due behind failing middleboxes"] += len(due.Behind)
		later := got.Failed >= backgroundFrom && got.Since.After(due.Since) && got.Since.Before(got.LastFailed)
		earlier := a.Question.To.Sub(due.Since) > exactFor && got.Since.Before(due.Since)
		if later || earlier {
			got.Since = due.Since
		}
		got.Behind = slices.Sorted(slices.Values(got.Behind))
		if describeFailing(got) != describeFailing(due) {
			wrong = append(wrong, describeFailing(got)+" is not "+describeFailing(due))
		}
	}
	for _, due := range want {
		wrong = append(wrong, describeFailing(due)+" is missing")
	}
	ongoing := func(r row) int { return map[bool]int{true: 1}[r.Ongoing] }
	if !slices.IsSortedFunc(a.Reply.Failing, func(a, b row) int { return cmp.Or(ongoing(b)-ongoing(a), b.Failed-a.Failed) }) {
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
		if due := sums[key]; !c.model.middlebox(got.Caller) && (got.Flows != due.Flows || got.Failed != due.Failed) {
			c.breach("failing-agrees", a.entry, "%s, but such edges have %d/%d", describeFailing(got), due.Failed, due.Flows)
		}
		if got.Ongoing != got.failsNow() || !got.Ongoing && !fails(got.Failed, got.Flows) {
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
	return fmt.Sprintf("{%s > %s %d/%d, lately %d/%d, ongoing %v, confirmed %v, %s to %s, behind %v}",
		r.Caller, r.Callee, r.Failed, r.Flows, r.RecentFailed, r.RecentFlows, r.Ongoing, r.Confirmed, stamp(r.Since), stamp(r.LastFailed), r.Behind)
}
