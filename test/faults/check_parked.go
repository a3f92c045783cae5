package main

import (
	"net/http"
	"net/netip"
	"slices"
	"time"
)

// awaitedWithin is how soon answers must list a lease source that sent each second, and stopped.
const awaitedWithin = 10 * time.Second

// followDoubts notes in each window the scopes that may have had flows parked there.
func (c *checker) followDoubts(entries []entry) {
	scopes := map[string]map[place]bool{}
	for i := range entries {
		if r := entries[i].Leases; r != nil {
			if scopes[r.Source] == nil {
				scopes[r.Source] = map[place]bool{}
			}
			for _, text := range r.Scope {
				scopes[r.Source][r.place(text)] = true
			}
			for _, e := range r.Events {
				scopes[r.Source][r.statement(e).place] = true
			}
		}
	}
	doubt := func(source string, since, until time.Time) {
		for start := later(windowOf(since), c.Start); start.Before(until.Add(freshness)); start = start.Add(windowLength) {
			c.window(start).doubts[source] = scopes[source]
		}
	}
	for i := range entries {
		e := &entries[i]
		for _, a := range e.Reply.Awaited {
			if c.passedOver = c.passedOver || a.PassedOver; a.PassedOver {
				doubt(a.Source, a.Since, e.Done)
			}
		}
		// A source that is passed over just as it returns may be so in no answer.
		if since, until := stoodStill(e, entries); e.Silenced != "" && until.Sub(since) >= c.PassOver {
			doubt(e.Silenced, since, until)
		}
	}
}

// stoodStill gives the progress at which a silenced source was last acknowledged, and when it next was.
func stoodStill(s *entry, entries []entry) (since, until time.Time) {
	for i := 0; i < len(entries) && s.Silenced != ""; i++ {
		if e := &entries[i]; e.Leases != nil && e.Leases.Source == s.Silenced && e.Status == http.StatusOK {
			if e.Sent.After(s.Done) {
				return since, e.Done
			}
			since = e.Leases.CompleteBefore
		}
	}
	return since, since
}

// outsideDoubt gives the hops of a batch's flows that no source can have parked, by window.
func (c *checker) outsideDoubt(b *batch) map[time.Time]map[hop]int {
	sure := *b
	sure.Flows = slices.DeleteFunc(slices.Clone(b.Flows), func(f flow) bool {
		for _, end := range []string{f.Src, f.Dst} {
			at, err := netip.ParseAddrPort(end)
			if err != nil || c.window(windowOf(f.Time)).inDoubt(b.place(at.Addr().String())) {
				return true
			}
		}
		return false
	})
	return c.hopsOf(&sure, false)
}

func (w *window) inDoubt(address place) bool {
	for _, scope := range w.doubts {
		for p := range scope {
			if p.network == address.network && p.prefix.Contains(address.prefix.Addr()) {
				return true
			}
		}
	}
	return false
}

// fixedBefore gives the time before which all flows that are not parked have their final owners.
func (r *reply) fixedBefore() time.Time {
	if r.Parking == nil {
		return r.SettledBefore
	}
	return r.Parking.FixedBefore
}

// checkParked holds the labels of parked flows, and the flows that are not parked, to the recomputation.
func (c *checker) checkParked(a answer) {
	r := &a.Reply
	if r.Parking != nil && !c.passedOver {
		c.breach("parked-labels", a.entry, "it has %+v, though no answer says that a source was passed over", *r.Parking)
	}
	if r.Parking != nil && !r.warns("flows_parked") {
		c.breach("parked-labels", a.entry, "it has %+v, but the warnings are %v", *r.Parking, r.Warnings)
	}
	for _, row := range slices.Concat(r.Edges, r.Relays) {
		if row.ParkedFlows == 0 {
			continue
		}
		if c.counts["rows with parked flows"]++; row.ParkedFlows < 0 || row.ParkedFlows > row.Flows || !row.Provisional || a.settled || r.Parking == nil {
			c.breach("parked-labels", a.entry, "%+v, settled before %s, parking %v", row, stamp(r.SettledBefore), r.Parking)
		}
	}
	if a.Question.Path == "edges" && r.Parking != nil && !r.Partial {
		c.checkUnparked(a)
	}
}

// checkUnparked bounds the flows that an answer does not call parked, on edges with no middlebox. In fixed windows
// they have their true owners, and they include all with no end in doubt, which confirm their edges.
func (c *checker) checkUnparked(a answer) {
	r, fixed := &a.Reply, a.Reply.fixedBefore()
	direct := func(h hop) bool {
		return a.Question.wantsHop(h) && !c.model.middlebox(h.caller) && !c.model.middlebox(h.callee)
	}
	addPairs := func(sum, hops map[hop]int) { // A hop into a virtual IP has a port, and its edge has none.
		for h, n := range hops {
			if h.port = 0; direct(h) {
				sum[h] += n
			}
		}
	}
	least, most, got := map[hop]int{}, map[hop]int{}, map[hop]int{}
	for _, start := range a.all {
		for _, s := range c.window(start).shares {
			if s.fate != counted || !start.Before(fixed) || s.firstSent.After(a.Done) {
				continue
			}
			if addPairs(most, s.hops); !s.stored.IsZero() && s.stored.Before(a.reach(c.ClockError)) {
				addPairs(least, s.sure[start])
			}
		}
	}
	for _, row := range r.Edges {
		h := row.hop()
		if len(row.Via) > 0 || !direct(h) {
			continue
		}
		if got[h] = row.Flows - row.ParkedFlows; a.Question.To.After(fixed) {
			most[h] = row.Flows // Its open windows may have any.
		}
		if least[h] > 0 && !row.Confirmed {
			c.breach("outside-confirmed", a.entry, "%+v has %d flows outside all doubt, and is fixed before %s", row, least[h], stamp(fixed))
		}
	}
	c.counts["edges due to be confirmed beside parked flows"] += len(least)
	if wrong := outside(got, least, most); len(wrong) > 0 {
		c.breach("only-doubt-parked", a.entry, "fixed before %s, for %v, stale %v, %d rows: %v", stamp(fixed), r.Parking.Sources, r.Stale, len(wrong), wrong)
	}
}

// awaitedFrom gives the time from which fresh answers must name a source, given when it was heard and when it fell silent.
func awaitedFrom(heard []time.Time, silenced time.Time) (last, due time.Time) {
	var gap time.Duration
	for _, at := range heard {
		if silenced.Sub(at) < awaitedWithin && !last.IsZero() {
			gap = max(gap, at.Sub(last))
		}
		last = at
	}
	return last, last.Add(awaitedWithin + 3*max(0, gap-time.Second)) // A source that sends less often is given three of its gaps.
}

// withOutages moves to away from from, by each time between them in which the cluster took no lease request for over a second.
// No cluster can tell a silent source from one that could not reach it. Taken is sorted.
func withOutages(taken []time.Time, from, to time.Time) time.Time {
	at, _ := slices.BinarySearchFunc(taken, from, time.Time.Compare)
	step := to.Compare(from)
	for ; step != 0 && min(at, at+step) >= 0 && max(at, at+step) < len(taken) && to.Compare(taken[at]) == step; at += step {
		if gap := taken[at+step].Sub(taken[at]); gap.Abs() > time.Second {
			to = to.Add(gap)
		}
	}
	return to
}

// checkSilence checks that fresh answers name a silent source, and its progress.
func (c *checker) checkSilence(s *entry, entries []entry) {
	var heard, taken []time.Time
	for i := range entries {
		if e := &entries[i]; e.Leases != nil && e.Status == http.StatusOK && e.Sent.Before(s.Done) {
			if e.Leases.Source == s.Silenced {
				heard = append(heard, e.Done)
			}
			if s.Region == "" { // Among regions, the run waits only for the answers that awaitedFrom gives.
				taken = append(taken, e.Done)
			}
		}
	}
	slices.SortFunc(taken, time.Time.Compare)
	last, due := awaitedFrom(heard, withOutages(taken, s.Sent, s.Sent.Add(-awaitedWithin)).Add(awaitedWithin))
	due = withOutages(taken, last, due)
	for i := range entries {
		e := &entries[i]
		if e.Question == nil || e.Question.To.IsZero() || e.Status != http.StatusOK || e.Reply.Stale || e.Sent.Before(due) || e.Done.After(s.Done) {
			continue
		}
		c.counts["answers that had to await a source"]++
		if !slices.ContainsFunc(e.Reply.Awaited, func(a awaited) bool { return a.Source == s.Silenced && !a.Since.After(last) }) {
			c.breach("awaited", e, "%s was last heard at %s, but it awaits %v", s.Silenced, stamp(last), e.Reply.Awaited)
		}
	}
}
