package control

import (
	"maps"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A fence keeps apart the events of requests that may be from before a restore or a restart, and so may have been
// overtaken by their ends. A request is from after a restore if it repeats the new cluster's id or its restored_at.
//
// Invariant: such an event is no part of a resync, vouches for nothing, and outlives its source only with a rival.
type fence struct {
	// Starts has the acquires and routes that were new in them, and that have not been restated.
	Starts lease.Resync `cbor:",omitempty"`
	// Unnamed has what came with no cluster's id during a resync.
	Unnamed lease.Resync `cbor:",omitempty"`
	// Overtaken has, by run, what the source's Successor overtook during a resync. Only that run can end the resync with it.
	Overtaken map[string]lease.Resync `cbor:",omitempty"`
}

func (f fence) clone() fence {
	f.Starts, f.Unnamed, f.Overtaken = maps.Clone(f.Starts), maps.Clone(f.Unnamed), maps.Clone(f.Overtaken)
	for run, listed := range f.Overtaken {
		f.Overtaken[run] = maps.Clone(listed)
	}
	return f
}

// mayPredateRestore reports whether a source's own request may have been made for the cluster that a restore has replaced.
func (c *core) mayPredateRestore(s *leaseSource, r *leaseRequest) bool {
	return c.wasForOldCluster(r) || c.lostTimeIsOpen(s) && c.isUnnamed(s, r)
}

// mayBeDelayed is mayPredateRestore for the starts from before the restore. A request may be on its way for any time, so
// that doubt never lapses for a source whose resync has stood in for the lost time.
func (c *core) mayBeDelayed(s *leaseSource, r *leaseRequest) bool {
	return c.mayPredateRestore(s, r) || s.Relisted && c.isUnnamed(s, r)
}

func (c *core) isUnnamed(s *leaseSource, r *leaseRequest) bool {
	named := r.Named || r.Listed != 0 && r.Listed == c.resyncDue(s)
	return !named && !r.inEpoch() && !r.isImported() && !c.beforeScopes()
}

// noteFenced follows a request whose events are in the table since an extent.
func (c *core) noteFenced(s *leaseSource, r *leaseRequest, since lease.Extent) {
	switch f := &s.Fence; {
	case c.beforeScopes():
	case !c.lostTimeIsOpen(s) && !s.Relisted:
		f.Starts = nil
	case c.mayBeDelayed(s, r):
		f.Starts = orEmpty(f.Starts)
		c.table.NoteUnconfirmed(f.Starts, since, c.RestoredAt, 0)
	case len(f.Starts) > 0 && !r.isImported():
		restated := lease.Resync{}
		c.table.List(restated, &r.Batch)
		maps.DeleteFunc(f.Starts, func(fingerprint uint64, _ bool) bool { return restated[fingerprint] })
	}
}

func orEmpty(l lease.Resync) lease.Resync {
	if l == nil {
		return lease.Resync{}
	}
	return l
}

// list adds what counts of a request to the resync, or keeps it apart.
func (c *core) list(s *leaseSource, r *leaseRequest, b *lease.Batch) {
	overtaken := r.Run != "" && s.Successor.overtook(r) && !r.isImported() && !c.beforeScopes()
	switch f := &s.Fence; {
	case c.mayPredateRestore(s, r):
		if s.stale() && !c.beforeScopes() {
			f.Unnamed = orEmpty(f.Unnamed)
			c.table.List(f.Unnamed, b)
		}
		return
	case overtaken && s.stale() && !c.endsResync(s, r):
		if f.Overtaken == nil {
			f.Overtaken = map[string]lease.Resync{}
		}
		f.Overtaken[r.Run] = orEmpty(f.Overtaken[r.Run])
		c.table.List(f.Overtaken[r.Run], b)
		return
	case c.Listed != nil:
		if c.table.List(c.Listed, b); c.endsResync(s, r) {
			maps.Copy(c.Listed, f.Overtaken[r.Run])
		}
	}
	c.table.Strike(s.LeftOut, b)
	c.keepForRenewal(s, r, b)
}

func (c *core) endsResync(s *leaseSource, r *leaseRequest) bool {
	return s.stale() && !r.Relist && r.Listed == c.resyncDue(s)
}

// checkFenced refuses to end a resync whose sender does not repeat the cluster's id, and may count on requests that were kept apart.
func (c *core) checkFenced(s *leaseSource, r *leaseRequest) *api.Error {
	if r.Named || !c.endsResync(s, r) || !c.table.WouldEnd(c.Listed, s.Fence.Unnamed, s.Name, r.Arrived) {
		return nil
	}
	return api.Errorf(api.CodeInvalid, "this listing lacks events that source %q has sent without cluster_id since the restore, and those can't be told "+
		"from delayed ones; repeat the last answer's cluster_id in every request, and send the whole listing again", s.Name)
}

// unvouchUnrestated is for a source that has stopped, and so can't be asked about some events.
func (c *core) unvouchUnrestated(s *leaseSource, events lease.Resync) {
	if len(events) > 0 {
		c.unvouchToo(s, c.table.Unconfirmable(c.table.StillUnconfirmed(events, s.Name), s.Name, c.fixedFor(s)))
	}
}

// closeFence follows a request or a retirement.
func (c *core) closeFence(s *leaseSource) {
	if s.Stopped() && (c.lostTimeIsOpen(s) || s.Relisted) {
		c.unvouchUnrestated(s, s.Fence.Starts)
		s.Fence.Starts = nil
	}
}
