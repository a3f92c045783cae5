package query

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// warnOfUnprobed adds appendUnprobed's warnings. A node that can't give them yet gives no all-clear about a callee.
func (e *Engine) warnOfUnprobed(c *api.Coverage, r *reading, hasCallers bool) {
	knows := e.cfg.Node.KnowsProbes()
	if c.Warnings = e.appendUnprobed(c.Warnings, r, hasCallers); !knows && !hasCallers && len(c.Warnings) == 0 && r.question.Callee != shard.Any {
		c.Stale, c.Warnings = true, []api.Warning{{Code: api.WarnStale, Message: "This node has just started, and has yet to learn which machines have a probe."}}
	}
}

// appendUnprobed warns if a service may be behind a machine with no probe, since its callers' probes can't tell a machine that serves a port from one that
// forwards it. Where leases show no such machine, a service with no probe may as well be a managed database. Only its all-clear then gets the warning.
func (e *Engine) appendUnprobed(w warnings, r *reading, hasCallers bool) []api.Warning {
	q := &r.question
	if q.AllCallees() {
		return e.appendUnprobedCallee(w, r)
	}
	if r.empty || r.view == nil || !q.AllCallers() || q.Callee == shard.Any {
		return w
	}
	switch hidden, machine := e.unprobed(r, hasCallers); {
	case machine != "":
		w.add(api.WarnCalleeUnprobed, "No probe runs on %s, and this service has an address on no machine that has one. Calls that reach it through a published port there show as ending at that machine, so callers may be missing.", machine)
	case hidden && !hasCallers:
		w.add(api.WarnCalleeUnprobed, "No probe runs on this service's machines, or one got its probe only during or after this range. Calls that reach it through a published port there show as ending at that machine, and callers with no probe don't show.")
	case !hasCallers && q.From.Start() < r.view.BeganAt && (e.cfg.Node.BeforeProbes() != nil || r.view.Fleet.Sources == 0): // Only its senders show whether a fleet has probes.
		w.add(api.WarnCalleeUnprobed, "This range is from a backup, which does not say whether this service's machines had a probe. If they had none, callers may be missing.")
	}
	return w
}

// appendUnprobedCallee warns if an edge ended at a machine that had yet to get a probe. One whose probe has stopped gives a notice instead.
func (e *Engine) appendUnprobedCallee(w warnings, r *reading) []api.Warning {
	machines, first := e.cfg.Node.BeforeProbes(), ""
	for i := 0; i < len(r.parts) && len(machines) > 0; i++ {
		for j := range r.parts[i].Edges {
			edge := &r.parts[i].Edges[j]
			name := r.names.Name(edge.Pair.Callee())
			if before, found := machines[name]; found && edge.First.Start() < before.To && before.From < edge.Last.End() && (first == "" || name < first) {
				first = name
			}
		}
	}
	if first != "" {
		w.add(api.WarnCalleeUnprobed, "No probe ran on %s when it was called. Calls that end there may have gone on through a published port, so their real callees may be missing.", first)
	}
	return w
}
