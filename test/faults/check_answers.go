package main

import (
	"maps"
	"slices"
	"time"
)

// An answer is a reply about a range, with the range's windows by state.
type answer struct {
	*entry
	all, final []time.Time
	settled    bool // No window is open.
}

func (a answer) allFinal() bool { return len(a.final) == len(a.all) }

// reach gives the time before which the answer must have all that was acknowledged.
func (a answer) reach(clockError time.Duration) time.Time {
	reach := a.Reply.AsOf.Add(-clockError)
	if !a.Reply.Stale {
		reach = later(reach, a.Sent.Add(-freshness))
	}
	return reach
}

func (c *checker) checkAnswer(e *entry) {
	switch e.Question.Path {
	case "whois":
		c.checkWhois(e)
		return
	case "sources":
		c.checkListed(e)
		return
	}
	a := c.checkLabels(e)
	if c.checkWatermarks(e); e.Question.Path == "outages" {
		c.checkOutages(a)
		return
	}
	c.checkFinal(a)
	c.checkFailed(a)
	c.checkDoubt(a)
	c.checkLate(a)
	c.checkConfirmed(a)
	c.checkParked(a)
	c.checkNotices(a)
	c.checkBlame(a)
	c.checkStreamedWaits(a)
	if !a.allFinal() {
		c.checkCoverage(a)
	}
	for name, is := range map[string]bool{
		"answers": true, "answers all final": a.allFinal(), "answers at the end": e.Question.Closing,
		"answers stale": e.Reply.Stale, "answers partial": e.Reply.Partial,
	} {
		if is {
			c.counts[name]++
		}
	}
}

func (c *checker) checkWhois(e *entry) {
	if !e.Reply.Settled || e.Question.From.Before(c.Start) {
		return
	}
	c.counts["whois answers settled"]++
	address := site{}.place(e.Question.Address)
	if e.Question.Network != shared {
		address.network = e.Question.Network
	}
	service, workload := c.model.owner(address, e.Question.From)
	if e.Reply.Service != service || e.Reply.Workload != workload {
		c.breach("whois", e, "%v at %s is %s %s, not %s %s", address, stamp(e.Question.From), e.Reply.Service, e.Reply.Workload, service, workload)
	}
}

func (c *checker) checkLabels(e *entry) answer {
	a, q, r := answer{entry: e, settled: true}, e.Question, &e.Reply
	if !r.From.Equal(q.From) || !r.To.Equal(q.To) {
		c.breach("labels", e, "covers [%s, %s)", stamp(r.From), stamp(r.To))
	}
	var want []windowLabel
	for at := q.From; at.Before(q.To); at = at.Add(windowLength) {
		label := windowLabel{Start: at, End: at.Add(windowLength), State: "open"}
		switch {
		case !label.End.After(r.FinalBefore):
			label.State, a.final = "final", append(a.final, at)
		case !label.End.After(r.SettledBefore):
			label.State = "settled"
		default:
			a.settled = false
		}
		a.all, want = append(a.all, at), append(want, label)
	}
	same := func(a, b windowLabel) bool { return a.Start.Equal(b.Start) && a.End.Equal(b.End) && a.State == b.State }
	if !slices.EqualFunc(r.Windows, want, same) {
		c.breach("labels", e, "final before %s and settled before %s, but the windows are %v", stamp(r.FinalBefore), stamp(r.SettledBefore), r.Windows)
	}
	if r.Partial && (len(a.final) > 0 || !r.Stale) {
		c.breach("labels", e, "partial, with %d final windows and stale %v", len(a.final), r.Stale)
	}
	if r.Stale && !r.warns("stale", "partial") || r.Partial && !r.warns("partial") || len(r.Late) > 0 && !r.warns("late_flows") {
		c.breach("no-false-all-clear", e, "stale %v, partial %v, %d late rows, but the warnings are %v", r.Stale, r.Partial, len(r.Late), r.Warnings)
	}
	for _, row := range slices.Concat(r.Edges, r.Hops, r.Relays, r.Late) {
		if row.Flows <= 0 || row.ProvisionalFlows < 0 || row.ProvisionalFlows > row.Flows {
			c.breach("positive-counts", e, "%+v", row)
		}
		if row.Latest != nil {
			c.counts["rows with a latest rate"]++
		}
		if row.Likely != "" {
			c.counts["rows that are likely "+row.Likely]++
		}
		if row.Latest != nil && r.Stale || row.Likely != "" && row.Confirmed {
			c.breach("labels", e, "stale %v, and a row is %+v", r.Stale, row)
		}
	}
	return a
}

// checkFinal compares all that an answer calls final with the recomputation.
func (c *checker) checkFinal(a answer) {
	q, r := a.Question, &a.Reply
	hops, edges, relays := map[hop]int{}, map[edge]int{}, map[hop]int{}
	for _, start := range a.final {
		w := c.window(start)
		addAll(hops, w.hops, q.wantsHop)
		addAll(edges, w.edges, q.wantsEdge)
		addAll(relays, w.relays, q.wantsHop)
	}
	wrong := []string(nil)
	if q.Path == "hops" {
		wrong = finalPart(a, r.Hops, hops)
	} else {
		got := map[edge]int{}
		for _, row := range r.Edges {
			got[row.edge()] += row.Flows - row.ProvisionalFlows
			if row.Provisional != (row.ProvisionalFlows > 0) || a.allFinal() && row.Provisional {
				c.breach("labels", a.entry, "%+v", row)
			}
		}
		wrong = append(outside(got, edges, edges), finalPart(a, r.Relays, relays)...)
		c.checkPossible(a)
		c.checkWitnessed(a)
		c.checkQuiet(a)
	}
	if len(wrong) > 0 {
		c.breach("final-exact", a.entry, "%d rows differ: %v", len(wrong), wrong)
	}
}

// finalPart checks rows that don't count their provisional flows. Only one that is marked may have more.
func finalPart(a answer, rows []row, want map[hop]int) []string {
	got, most := map[hop]int{}, maps.Clone(want)
	for _, row := range rows {
		got[row.hop()] += row.Flows
		if row.Provisional && !a.allFinal() {
			most[row.hop()] += row.Flows
		}
	}
	return outside(got, want, most)
}

// checkCoverage bounds an answer that is not final. It must have each batch that was acknowledged
// before the time that it claims to reach, and nothing twice. While a window is open that can be
// told only for the markers, whose owners never change, and for the total.
func (c *checker) checkCoverage(a answer) {
	q, r := a.Question, &a.Reply
	reach := a.reach(c.ClockError)
	least, most, got := map[hop]int{}, map[hop]int{}, map[hop]int{}
	for _, start := range a.all {
		for _, s := range c.window(start).shares {
			if s.fate != counted || s.firstSent.After(a.Done) {
				continue
			}
			due := !r.Partial && !s.stored.IsZero() && s.stored.Before(reach)
			for h, n := range s.hops {
				if c.countAs(a, most, h, n); due {
					c.countAs(a, least, h, n)
				}
			}
		}
	}
	for _, row := range slices.Concat(r.Hops, r.Edges, r.Relays) {
		if h := row.hop(); len(row.Via) == 0 {
			c.countAs(a, got, h, row.Flows)
		} else {
			got[everything] += row.Flows
		}
	}
	whole := (q.Caller == "" && q.Callee == "" && !c.Shared || q.Callee == c.sink()) && !r.Partial
	if n := got[everything]; whole && (n < least[everything] || n > most[everything]) {
		c.breach("conservation", a.entry, "%d flows in all, not %d to %d; settled %v, stale %v", n, least[everything], most[everything], a.settled, r.Stale)
	}
	delete(got, everything)
	delete(least, everything)
	if wrong := outside(got, least, most); len(wrong) > 0 {
		c.breach("coverage", a.entry, "as of %s, stale %v, partial %v, settled %v, %d rows: %v", stamp(r.AsOf), r.Stale, r.Partial, a.settled, len(wrong), wrong)
	}
}

// everything is the key of a total.
var everything = hop{caller: "(all)"}

// countAs adds a hop's flows to the total, and to the row that must show them if there is one.
func (c *checker) countAs(a answer, counts map[hop]int, h hop, n int) {
	if !a.Question.wantsHop(h) {
		return
	}
	counts[everything] += n
	marker := h.callee == c.tallyName
	if !marker && !a.settled {
		return
	}
	if a.Question.Path == "edges" {
		if !marker && c.model.middlebox(h.callee) && !c.model.middlebox(h.caller) {
			return // Where it leads depends on the flows that have yet to come.
		}
		h.port = 0
	}
	counts[h] += n
}

// checkLate checks that late rows are those of the ledger's batches: at most once, and all by the end.
func (c *checker) checkLate(a answer) {
	if a.Question.Path != "hops" {
		return
	}
	least, most, got, failed := map[hop]int{}, map[hop]int{}, map[hop]int{}, map[hop]int{}
	for _, start := range a.all {
		for _, s := range c.window(start).shares {
			if s.fate == ledger && s.firstSent.Before(a.Done) {
				addAll(most, s.hops, a.Question.wantsHop)
				addAll(failed, s.failed, nil)
			}
		}
	}
	if a.Question.Closing {
		least = most
	}
	for _, row := range a.Reply.Late {
		got[row.hop()] += row.Flows
		if row.Failed > failed[row.hop()] || a.Question.Closing && row.Failed < failed[row.hop()] {
			c.breach("failed-exact", a.entry, "the late row %+v has %d failed flows", row, failed[row.hop()])
		}
	}
	if wrong := outside(got, least, most); len(wrong) > 0 {
		c.breach("late-once", a.entry, "%d rows: %v", len(wrong), wrong)
	}
}
