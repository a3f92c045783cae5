package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// datedWithin is how far an outage's times may be from those of its fault.
const datedWithin = 2 * windowLength

func (v victim) way(service string) callerPath {
	return callerPath{v.Caller, strings.Join(v.Via, ">"), service}
}

func (v victim) String() string {
	failed := "no failures of its own"
	if v.Failed != nil {
		failed = fmt.Sprint(*v.Failed, " failed")
	}
	return fmt.Sprintf("{%s %s by %v, %s to %s, %d calls, %s, relay %v, rejected at %q}", v.Caller, v.Region, v.Via, stamp(v.Since), stamp(v.Until), v.Calls, failed, v.Relay, v.RejectedAt)
}

func (o *outage) title() string {
	return fmt.Sprintf("the %s %s outage of %s from %s to %s, with %d/%d", o.State, o.Kind, o.Service, stamp(o.Since), stamp(o.Until), o.Failed, o.Calls)
}

// covers reports whether a window is in [since, until), which has no end if until is zero.
func covers(since, until, start time.Time) bool {
	return !start.Before(since) && (until.IsZero() || start.Before(until))
}

// endOf gives an interval's end, or that of the run's flows.
func (c *checker) endOf(until time.Time) time.Time {
	return cmp.Or(until, windowOf(c.newestFlow).Add(windowLength))
}

// checkOutages holds an answer about outages to the calls that were sent.
func (c *checker) checkOutages(a answer) {
	q := a.Question
	for i := range a.Reply.Outages {
		o := &a.Reply.Outages[i]
		if c.Shared && !strings.HasPrefix(o.Service, c.Prefix) || c.isOfAnEarlierEra(o.Since) {
			continue
		}
		c.counts["outages in answers"]++
		if !o.Since.Before(q.To) || !o.Until.IsZero() && !o.Until.After(q.From) || len(o.Victims) == 0 {
			c.breach("outage-true", a.entry, "%s has %d victims, or is out of the range", o.title(), len(o.Victims))
		}
		if o.State == "final" && (o.Until.IsZero() || o.Until.After(a.Reply.FinalBefore) && !a.Reply.Stale) {
			c.breach("outage-final", a.entry, "%s, but windows are final before %s", o.title(), stamp(a.Reply.FinalBefore))
		}
		for _, v := range o.Victims {
			c.checkVictim(a, o, v)
		}
		if o.State == "final" && a.knows(o.Until) {
			c.checkEnded(a, o)
		}
	}
	c.checkListedOutages(a)
}

func (c *checker) checkVictim(a answer, o *outage, v victim) {
	if wrong := c.faultOf(a, v, o.Service, o.Released, o.State == "final"); wrong != "" {
		c.breach("victims-true", a.entry, "%v of %s: %s", v, o.title(), wrong)
	}
	if v.Since.Before(o.Since) || !o.Until.IsZero() && (v.Until.IsZero() || v.Until.After(o.Until)) {
		c.breach("outage-times", a.entry, "%v is outside %s", v, o.title())
	}
}

func (c *checker) checkListedOutages(a answer) {
	for _, due := range c.dueIn(a) {
		if !slices.ContainsFunc(a.Reply.Outages, func(o outage) bool {
			return o.Service == due.service && covers(o.Since, o.Until, due.start) && (due.caller == "" ||
				slices.ContainsFunc(o.Victims, func(v victim) bool { return v.way(o.Service) == due.callerPath && covers(v.Since, v.Until, due.start) }))
		}) {
			c.breach("outage-listed", a.entry, "%v is in no outage", due)
		}
	}
}

// judgedBefore gives the watermarks that an answer's verdicts must have reached, unless it is stale. Like its
// flows, they may be as they were a little earlier.
func (c *checker) judgedBefore(e *entry) (settled, final time.Time) {
	n := sort.Search(len(c.marks), func(i int) bool { return c.marks[i].seen.After(e.Sent.Add(-freshness)) })
	if n == 0 {
		return settled, final
	}
	return earlier(e.Reply.SettledBefore, c.marks[n-1].settled), earlier(e.Reply.FinalBefore, c.marks[n-1].final)
}

// marks are the furthest watermarks that answers about ranges had given by some time.
type marks struct{ seen, settled, final time.Time }

func marksOf(entries []entry) (all []marks) {
	var last marks
	for i := range entries {
		if e := &entries[i]; e.Question != nil && !e.Question.To.IsZero() && (e.Reply.SettledBefore.After(last.settled) || e.Reply.FinalBefore.After(last.final)) {
			last = marks{later(last.seen, e.Done), later(last.settled, e.Reply.SettledBefore), later(last.final, e.Reply.FinalBefore)}
			all = append(all, last)
		}
	}
	return all
}

// isOfAnEarlierEra reports whether something began before a region's restore, under another workload.
func (c *checker) isOfAnEarlierEra(since time.Time) bool { return !c.Fresh && since.Before(c.Start) }

// knows reports whether the cluster that answered has had all the run's flows before a time. One from an early backup has not.
func (a answer) knows(until time.Time) bool {
	return a.Question.Backup.IsZero() || !until.IsZero() && !until.After(a.Question.Backup)
}

// faultOf says what is untrue of a victim. Its counts must have all of its final windows. With released, they may also have calls to nobody.
func (c *checker) faultOf(a answer, v victim, service string, released, isFinal bool) string {
	r, w, end := &a.Reply, v.way(service), c.endOf(v.Until)
	if !a.knows(v.Until) {
		return ""
	}
	c.counts["victims in answers"]++
	if v.Relay != c.model.middlebox(v.Caller) {
		return "it is a relay just if its caller is a middlebox"
	}
	if len(slices.Compact(slices.Sorted(slices.Values(v.Via)))) < len(v.Via) {
		return "no call passes a middlebox twice"
	}
	settled, final := c.judgedBefore(a.entry)
	if isFinal {
		final = end
	}
	least, most := c.tollOf(w, v.Since, earlier(end, final)), c.tollOf(w, v.Since, end)
	if r.Stale && !isFinal {
		least = toll{}
	}
	var lost int
	if released {
		lost = c.tollOf(callerPath{caller: v.Caller, service: unattributed}, v.Since, end).failed
	}
	// The flows of open windows may have other owners than they will, but only a settled one shows that a path is no ghost.
	open := !isFinal && (end.After(settled) || r.Stale)
	if open && c.tollOf(w, c.Start, a.Done).calls+c.tollOf(w.entry(), c.Start, a.Done).calls+lost == 0 {
		return "it is a ghost"
	}
	if least == most {
		c.counts["victims with exact counts"]++
	}
	within := func(n, least, most int) bool { return n >= least && (n <= most || open) }
	if v.Failed == nil {
		c.counts["victims behind a middlebox"]++
		relay := c.tollOf(w.relay(), v.Since, end)
		if w.via == "" || !open && relay.failed+lost == 0 && relay.calls > 0 || !within(v.Calls, max(1, least.good()), most.good()) {
			return fmt.Sprintf("it had %+v to %+v, and the relay %+v", least, most, relay)
		}
		return ""
	}
	failed, good := *v.Failed, v.Calls-*v.Failed
	if w.via != "" && c.tollOf(w.relay(), v.Since, end).failed > 0 {
		least = toll{} // It may have been behind that relay for a part of its time, and refused in another.
	}
	if failed > 0 && within(good, least.good(), most.good()) && within(failed, least.failed, most.failed+lost) {
		return ""
	}
	// Failures at ports that have never answered are in outages of their own.
	closed := c.closedOf(w, v.Since, end)
	if failed > 0 && (good == 0 && within(failed, 1, closed+lost) && (closed+lost > 0 || open && least.good() == 0) ||
		within(good, least.good(), most.good()) && within(failed, least.failed-closed, most.failed+lost)) {
		return ""
	}
	return fmt.Sprintf("it had %+v to %+v, and %d failures at closed ports", least, most, closed)
}

// checkEnded holds a final outage's counts to its service's calls, and its times to its fault's.
func (c *checker) checkEnded(a answer, o *outage) {
	c.counts["final outages in answers"]++
	all := callerPath{service: o.Service}
	if truth := c.tollOf(all, o.Since, o.Until); !o.Released && !o.ClosedPort && o.Service != unattributed &&
		(o.Calls-o.Failed != truth.good() || o.Failed > truth.failed || o.Failed < truth.failed && o.Failed < truth.failed-c.closedOf(all, o.Since, o.Until)) {
		c.breach("outage-true", a.entry, "%s, had %+v", o.title(), truth)
	}
	near := func(a, b time.Time) bool { return a.Sub(b).Abs() <= datedWithin }
	var first, last time.Time
	// A fault's victims may be joined by others whose failures are chance, so those that it harmed are also weighed alone.
	var theirs, harmed toll
	weighed := map[callerPath]bool{} // A caller may be a victim more than once.
	for _, v := range o.Victims {
		w := v.way(o.Service)
		if v.Failed == nil {
			w = w.relay()
		} else if theirs = theirs.plus(toll{calls: v.Calls, failed: *v.Failed}); w.via != "" {
			w = w.entry()
		}
		from, to := c.harmedSpan(w, o.Since, o.Until)
		if from.IsZero() {
			continue
		}
		first, last = earlier(cmp.Or(first, from), from), later(last, to)
		if v.Failed != nil && v.way(o.Service) == w && !weighed[w] {
			harmed, weighed[w] = harmed.plus(c.tollOf(w, o.Since, o.Until)), true
		}
		if from, to = c.harmedSpan(w, v.Since, v.Until); c.tollOf(w, v.Since, v.Until).harmed < enoughHarmed {
			continue
		}
		c.counts["victims whose times were due"]++
		if !near(v.Since, from) && !near(v.Since, o.Since) || !near(v.Until, to) && !near(v.Until, o.Until) {
			c.breach("outage-times", a.entry, "%v of %s was harmed from %s to %s", v, o.title(), stamp(from), stamp(to))
		}
	}
	switch {
	case !first.IsZero() && c.isAimedAt(o.Service):
		if !near(o.Since, first) || !near(o.Until, last) {
			c.breach("outage-times", a.entry, "%s, did harm from %s to %s", o.title(), stamp(first), stamp(last))
		}
	case !theirs.isBeyondChance(1e-6) && !harmed.isBeyondChance(1e-6) && !c.tollOf(all, o.Since, o.Until).isBeyondChance(1e-6):
		c.breach("outage-true", a.entry, "%s, had no fault, and its victims' %+v may be chance", o.title(), theirs)
	}
}

// A debt is a way that a fault harmed in a window, so plainly that answers must say so once the calls have been acknowledged.
type debt struct {
	callerPath
	start, acknowledged time.Time
}

func (d debt) String() string {
	return fmt.Sprintf("%+v, harmed at %s and acknowledged by %s,", d.callerPath, stamp(d.start), stamp(d.acknowledged))
}

// debts gives a window's.
func (c *checker) debts(start time.Time) []debt {
	w := c.window(start)
	if w.debts != nil {
		return w.debts
	}
	tolls, sofar, due := c.tolls(start), map[callerPath]int{}, map[callerPath]time.Time{}
	enough := func(to callerPath) int {
		if t := tolls[to]; t.harmed == t.calls {
			return enoughInARow
		}
		return enoughHarmed
	}
	shares := slices.DeleteFunc(slices.Clone(w.shares), func(s share) bool { return s.fate != counted || len(s.failed) == 0 })
	storedAt := func(s share) time.Time { return cmp.Or(s.stored, c.endOf(time.Time{}).Add(time.Hour)) }
	slices.SortFunc(shares, func(a, b share) int { return storedAt(a).Compare(storedAt(b)) })
	for _, s := range shares {
		for h, n := range s.failed {
			for _, to := range []callerPath{c.wayOf(h), {service: c.wayOf(h).service}} {
				if c.isPlanted(h, start) && h.callee != unattributed {
					if sofar[to] += n; sofar[to] >= enough(to) && due[to].IsZero() {
						due[to] = storedAt(s)
					}
				}
			}
		}
	}
	w.debts = []debt{}
	for to, t := range tolls {
		if at, owed := due[to]; owed {
			w.debts = append(w.debts, debt{to, start, at})
		} else if to.via != "" && !due[to.relay()].IsZero() && t.good() >= enoughHarmed {
			w.debts = append(w.debts, debt{to, start, storedAt(shares[len(shares)-1])})
		}
	}
	return w.debts
}

// dueIn gives the debts that an answer must list, unless it is stale or partial. In an open window only
// those services' are known whose addresses never change hands, once a settled one has shown who calls them.
func (c *checker) dueIn(a answer) (due []debt) {
	q, r := a.Question, &a.Reply
	settled, final := c.judgedBefore(a.entry)
	for _, start := range a.all {
		for _, d := range c.debts(start) {
			steady := d.caller == "" && r.Parking == nil && settled.After(c.Start) && (d.service == c.Prefix+"db" || d.service == c.virtualIPTarget(firstVirtualIPPort+1))
			known := start.Before(final) || d.acknowledged.Before(a.reach(c.ClockError)) && (start.Before(settled) || steady)
			if known && !r.Stale && !r.Partial && matches(q.Callee, d.service) && matches(q.Caller, d.caller) {
				due = append(due, d)
				c.counts[fmt.Sprint("harmed ways due, settled ", start.Before(settled))]++
			}
		}
	}
	return due
}

// A finalOutage is one as it was first given.
type finalOutage struct {
	*outage
	text  string
	given time.Time
	// It rests on no window from finalBefore on. An answer's own watermark may be just behind its outages.
	finalBefore time.Time
}

// finalOutagesOf gives those of some answers, by id.
func finalOutagesOf(answers []*entry) map[string]*finalOutage {
	known := map[string]*finalOutage{}
	for _, e := range answers {
		for i := range e.Reply.Outages {
			o := &e.Reply.Outages[i]
			if o.State != "final" || e.Reply.Partial || !e.Question.Backup.IsZero() || known[o.ID] != nil {
				continue
			}
			known[o.ID] = &finalOutage{outage: o, text: o.text(), given: e.Done}
			for _, soon := range answers {
				if soon.Sent.Before(e.Done.Add(freshness)) {
					known[o.ID].finalBefore = later(known[o.ID].finalBefore, soon.Reply.FinalBefore)
				}
			}
		}
	}
	return known
}

// checkFinalOutages checks that some answers about the same flows give each final outage alike, and that none leaves one out.
func (c *checker) checkFinalOutages(answers []*entry) {
	known := finalOutagesOf(answers)
	for _, e := range answers {
		q, r := e.Question, &e.Reply
		for id, f := range known {
			if r.Partial || !q.Backup.IsZero() && f.finalBefore.After(q.Backup) {
				continue
			}
			due := !r.Stale && !f.finalBefore.After(r.FinalBefore) && e.Sent.After(f.given.Add(freshness))
			at := slices.IndexFunc(r.Outages, func(o outage) bool { return o.ID == id })
			switch {
			case q.Path == "edges" && due:
				c.checkRowsOf(e, f.outage)
			case at >= 0 && (due || r.Outages[at].State == "final"):
				if c.counts["final outages given again"]++; r.Outages[at].text() != f.text {
					c.breach("outage-final", e, "%s has changed: %s", f.title(), difference(f.text, r.Outages[at].text()))
				}
			case q.Path == "outages" && due && matches(q.Callee, f.Service) && f.Since.Before(q.To) && f.Until.After(q.From):
				c.breach("outage-final", e, "%s is gone", f.title())
			}
		}
	}
}

// text has a line for all that is fixed once an outage is final.
func (o *outage) text() string {
	lines := []string{fmt.Sprint(o.title(), o.Regions, o.Released, o.ClosedPort, o.NotSeenToRecover)}
	for _, v := range o.Victims {
		lines = append(lines, v.String())
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// difference gives the lines that only one of two texts has.
func difference(was, is string) string {
	only := func(a, b string) []string {
		return slices.DeleteFunc(strings.Split(a, "\n"), func(line string) bool { return slices.Contains(strings.Split(b, "\n"), line) })
	}
	return fmt.Sprintf("it had %v, and has %v", only(was, is), only(is, was))
}
