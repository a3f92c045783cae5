package main

// checkSequel checks that stale leases hold settling and are warned of, and that none of them gets a settled flow.
func (c *checker) checkSequel(entries []entry) {
	callee := c.Prefix + sequelCallee
	want := map[hop]int{{caller: c.Prefix + keptTenant, callee: callee}: 1, {caller: unattributed, callee: callee}: tenantsGone}
	for i := range entries {
		e := &entries[i]
		switch r := &e.Reply; e.Sequel {
		case "":
			continue
		case unlisted:
			if !r.MustList || r.RestoredAt.IsZero() {
				c.breach("after-restore", e, "a source was not told to list: %v, restored at %s", r.MustList, stamp(r.RestoredAt))
			}
		case waiting:
			if r.SettledBefore.After(r.From) || !r.warns("leases_stale", "partial") {
				c.breach("after-restore", e, "settled before %s with a stale source, and the warnings are %v", stamp(r.SettledBefore), r.Warnings)
			}
		case relisted:
			got := map[hop]int{}
			for _, row := range r.Edges {
				got[row.hop()] += row.Flows
			}
			if wrong := outside(got, want, want); len(wrong) > 0 {
				c.breach("after-restore", e, "%v", wrong)
			}
		}
		c.counts["answers after a restore, "+string(e.Sequel)]++
	}
}
