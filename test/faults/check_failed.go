package main

// checkFailed holds the failed counts to the recomputation: exactly in rows that are final, and
// for markers in any window.
func (c *checker) checkFailed(a answer) {
	q, r := a.Question, &a.Reply
	hops, edges, relays, markers := map[hop]int{}, map[edge]int{}, map[hop]int{}, map[hop]int{}
	for _, start := range a.final {
		w := &c.window(start).failed
		addAll(hops, w.hops, q.wantsHop)
		addAll(edges, w.edges, q.wantsEdge)
		addAll(relays, w.relays, q.wantsHop)
	}
	for _, start := range a.all {
		addAll(markers, c.window(start).failed.hops, func(h hop) bool { return h.callee == c.tallyName })
	}
	bound := func(row row, final int) {
		if c.counts["failed flows in answers"] += row.Failed; row.Failed < final || row.Failed > row.Flows || !row.Provisional && row.Failed > final {
			c.breach("failed-exact", a.entry, "%+v has %d failed flows in final windows", row, final)
		}
	}
	for _, row := range r.Hops {
		if bound(row, hops[row.hop()]); row.Callee == c.tallyName && row.Failed != min(markers[row.hop()], 1)*row.Flows {
			c.breach("failed-exact", a.entry, "the marker %+v", row)
		}
	}
	for _, row := range r.Edges {
		bound(row, edges[row.edge()])
	}
	for _, row := range r.Relays {
		bound(row, relays[row.hop()])
	}
	if q.Path == "edges" {
		c.checkFailing(a)
	}
}
