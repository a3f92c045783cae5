package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// failingShare is the part of a pair's flows, in percent, that must have failed for it to need a row.
	failingShare = 5
	// A row's recent counts are those of its range's last windows.
	recentWindows = 3
)

func (r row) describe() string {
	return fmt.Sprintf("{%s > %s by %v for %v, %d/%d, lately %d/%d, %s to %s, in %q, ongoing %v, inconclusive %v, confirmed %v, behind %v}", r.Caller, r.Callee, r.Via, r.Targets,
		r.Failed, r.Flows, r.RecentFailed, r.RecentFlows, stamp(r.Since), stamp(r.Ended), r.Outage, r.Ongoing, r.Inconclusive, r.Confirmed, r.Behind)
}

// victim gives what a failing row says, and the service that its calls were for.
func (r row) victim() (v victim, service string) {
	v = victim{Caller: r.Caller, Via: r.Via, Since: r.Since, Until: r.Ended, Calls: r.Flows, Failed: &r.Failed, Relay: r.Relay}
	if !r.VirtualIP {
		return v, r.Callee
	}
	if v.RejectedAt = r.Callee; !strings.HasSuffix(r.Callee, "front") {
		v.Via = append(slices.Clip(r.Via), r.Callee)
	}
	return v, strings.Join(r.Targets, " ")
}

// checkFailing holds the failing rows of any answer about edges to the calls that were sent, and to its own edges.
func (c *checker) checkFailing(a answer) {
	r, ongoing := &a.Reply, 0
	for _, got := range r.Failing {
		if got.Confirmed && got.Ongoing {
			ongoing++
		}
		if c.isOfAnEarlierEra(got.Since) {
			continue
		}
		if got.Uncertain && !r.warns("target_unknown") || got.VirtualIP && !c.model.middlebox(got.Callee) && got.Callee != c.virtualIP() {
			c.breach("failing-agrees", a.entry, "%s has the warnings %v", got.describe(), r.Warnings)
		}
		if got.Outage == "" {
			c.checkUnjudged(a, got)
		} else {
			c.checkVictimRow(a, got)
		}
		c.checkBehind(a, got)
	}
	if r.TotalOngoing != ongoing {
		c.breach("failing-agrees", a.entry, "%d rows are confirmed and ongoing, not %d", ongoing, r.TotalOngoing)
	}
	if i := slices.IndexFunc(r.Failing, func(r row) bool { return !r.Ongoing }); i >= 0 && slices.ContainsFunc(r.Failing[i:], func(r row) bool { return r.Ongoing }) {
		c.breach("failing-agrees", a.entry, "the ongoing rows are not first")
	}
	c.checkNoAllClear(a)
	for _, due := range c.dueIn(a) {
		if due.caller != "" && !slices.ContainsFunc(r.Failing, due.isIn) {
			c.breach("failing-listed", a.entry, "%v has no row", due)
		}
	}
}

// isIn reports whether a row tells of a debt, as a victim's or as that of a caller behind one.
func (d debt) isIn(r row) bool {
	v, service := r.victim()
	if r.Outage == "" || !covers(r.Since, r.Ended, d.start) {
		return false
	}
	if d.via != "" {
		return v.Caller == d.caller && service == d.service || v.way(service) == d.relay() && slices.Contains(r.Behind, d.caller)
	}
	return v.Caller == d.caller && (service == d.service || r.Callee == d.service || slices.Contains(v.Via, d.service))
}

// beliesItsTimes reports whether a victim's row is ongoing though it ended before the range's last windows, or
// is not though it lasts to the range's end. Windows that no probe has reached show no recovery, so they are not among the last.
func (c *checker) beliesItsTimes(a answer, got row) bool {
	watched := earlier(a.Question.To, later(c.statedEnd, c.endOf(time.Time{})))
	over := !got.Ended.IsZero() && !got.Ended.After(watched.Add(-recentWindows*windowLength)) && a.settled
	goesOn := got.Ended.IsZero() || !got.Ended.Before(a.Question.To)
	return got.Ongoing && (over || got.Inconclusive) || !got.Ongoing && goesOn
}

func (c *checker) checkVictimRow(a answer, got row) {
	c.counts["failing rows in outages"]++
	if got.VirtualIP {
		c.counts["failing rows in front of their service"]++
	}
	v, service := got.victim()
	if wrong := c.faultOf(a, v, service, true, false); wrong != "" || !got.Confirmed {
		c.breach("failing-listed", a.entry, "%s: %s", got.describe(), wrong)
	}
	if c.beliesItsTimes(a, got) {
		c.breach("failing-listed", a.entry, "%s belies its own times", got.describe())
	}
	if !a.allFinal() || got.VirtualIP || service == c.virtualIP() || c.model.middlebox(service) || len(got.Via) > 0 || a.Reply.Windows[len(a.all)-1].Unwatched || got.RecentFlows+got.RecentFailed == 0 && !a.Question.wantsHop(got.hop()) {
		return
	}
	var recent toll
	for _, start := range a.all[max(0, len(a.all)-recentWindows):] {
		recent = recent.plus(toll{calls: c.window(start).hops[got.hop()], failed: c.window(start).failed.hops[got.hop()]})
	}
	if got.RecentFlows != recent.calls || got.RecentFailed != recent.failed {
		c.breach("failing-listed", a.entry, "%s lately had %+v", got.describe(), recent)
	}
}

// checkUnjudged checks a row that is in no outage. It is an alarm only if it may be a ghost's or is parked, and it has its range's counts.
func (c *checker) checkUnjudged(a answer, got row) {
	c.counts["failing rows in no outage"]++
	if got.Failed <= 0 || got.Failed > got.Flows || got.Ongoing == got.Inconclusive || got.Ongoing && got.Confirmed && a.Reply.Parking == nil {
		c.breach("failing-agrees", a.entry, "%s is in no outage", got.describe())
	}
	if got.VirtualIP || got.Relay || got.Callee == c.virtualIP() {
		v, service := got.victim()
		if truth := c.tollOf(v.way(service), a.Question.From, a.Question.To); a.allFinal() && got.Failed > truth.failed {
			c.breach("failing-listed", a.entry, "%s had %+v", got.describe(), truth)
		}
		return
	}
	own := a.Reply.pairs()[confirmedPair{got.hop(), got.Confirmed}]
	if box := c.model.middlebox(got.Callee); !box && (got.Failed != own.failed || got.Flows != own.calls) || box && got.Failed > own.failed+a.Reply.pairs()[confirmedPair{got.hop(), !got.Confirmed}].failed {
		c.breach("failing-agrees", a.entry, "%s, but such edges have %+v", got.describe(), own)
	}
}

// checkBehind checks that the callers behind a relay in settled windows did go by it.
func (c *checker) checkBehind(a answer, got row) {
	from, to := got.Since, c.endOf(got.Ended)
	if got.Outage == "" {
		from, to = a.Question.From, a.Question.To
	}
	if settled, _ := c.judgedBefore(a.entry); len(got.Behind) == 0 || to.After(settled) || a.Reply.Stale || !a.knows(to) {
		return
	}
	_, service := got.victim()
	went := map[string]bool{}
	for start := from; start.Before(to); start = start.Add(windowLength) {
		for w := range c.tolls(start) {
			went[w.caller] = went[w.caller] || w.via != "" && (w.relay() == callerPath{caller: got.Caller, service: service} || w.relay() == callerPath{caller: got.Caller, service: got.Callee})
		}
	}
	for _, caller := range got.Behind {
		if c.counts["callers behind failing relays"]++; !went[caller] {
			c.breach("failing-listed", a.entry, "%s was not behind %s", caller, got.describe())
		}
	}
}

// A confirmedPair is the ways between two services that are confirmed, or those that are not.
type confirmedPair struct {
	hop
	confirmed bool
}

func (r *reply) pairs() map[confirmedPair]toll {
	if r.summed == nil {
		r.summed = map[confirmedPair]toll{}
		for _, e := range slices.Concat(r.Edges, r.Relays) {
			key := confirmedPair{e.hop(), e.Confirmed}
			r.summed[key] = r.summed[key].plus(toll{calls: e.Flows, failed: e.Failed})
		}
	}
	return r.summed
}

// checkNoAllClear wants a row for each pair whose own edges show more failures than chance, in an outage or not, and a ghost's too.
func (c *checker) checkNoAllClear(a answer) {
	r := &a.Reply
	for p, t := range r.pairs() {
		for _, e := range r.Edges { // A middlebox's refusals count among the calls that it took, and a virtual IP's among its backends'.
			if e.Caller == p.caller && (slices.Contains(e.Via, p.callee) || p.callee == c.virtualIP() && strings.HasSuffix(e.Callee, "-backend")) {
				t.calls += e.Flows
			}
		}
		odds := 1e-3
		if p.callee == c.virtualIP() { // They are shared among its three ports.
			odds = 1e-7
		}
		if 100*t.failed < failingShare*t.calls || !t.isBeyondChance(odds) || p.callee == c.virtualIP() && a.Question.Callee != "" {
			continue
		}
		c.counts["pairs that had to have a failing row"]++
		if !slices.ContainsFunc(r.Failing, func(got row) bool {
			return got.Caller == p.caller && (got.Callee == p.callee || slices.Contains(got.Targets, p.callee) || slices.Contains(got.Via, p.callee) || c.model.middlebox(got.Callee) && got.Outage != "")
		}) {
			c.breach("failing-agrees", a.entry, "%+v has %+v, and no row", p, t)
		}
	}
}

// checkRowsOf checks that an answer's rows of a final outage have the times and counts of its victims.
func (c *checker) checkRowsOf(e *entry, o *outage) {
	for _, got := range e.Reply.Failing {
		if got.Outage != o.ID || got.Caller == unattributed && len(o.Regions) > 1 { // That is one victim, with a row for each region.
			continue
		}
		c.counts["failing rows of final outages"]++
		if _, service := got.victim(); service != o.Service || !slices.ContainsFunc(o.Victims, func(v victim) bool {
			return v.Caller == got.Caller && v.Since.Equal(got.Since) && v.Until.Equal(got.Ended) && v.Calls == got.Flows && v.Failed != nil && *v.Failed == got.Failed
		}) {
			c.breach("outage-final", e, "%s is no victim of %s", got.describe(), o.title())
		}
	}
}
