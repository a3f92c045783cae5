package control

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// This file asks sources to list their leases again, and follows them as they do.

var importName = regexp.MustCompile("^" + api.ImportPrefix + "[0-9a-f]{12}$")

// isImport reports whether the source is named after the files of an import. It never takes back what
// it has sent, so a restore can't have lost that, and a try that leaves something out ends nothing.
// One that has opened an epoch is no import, whatever its name.
func (s *leaseSource) isImport() bool { return !s.Epoch.FirstHand && importName.MatchString(s.Name) }

// isLive reports whether a source speaks for itself. An import sends its events under names that never report.
func (s *leaseSource) isLive() bool { return !s.isImport() && (!s.Stopped() || s.Progress != 0) }

// isImported reports whether a request's events are sent on another's behalf.
func (r *leaseRequest) isImported() bool {
	return r.EventsOnly && r.Listed == 0 || importName.MatchString(r.Source)
}

// firstHand returns what counts of a request in a resync. It comes before the request is applied.
func (c *core) firstHand(r *leaseRequest) *lease.Batch {
	i, known := c.findSource(r.Source)
	switch {
	case r.Stray && !r.isImported(): // What ended its leases may have gone to the other cluster.
		return &lease.Batch{}
	case known && r.Clock != 0 && c.Sources[i].Successor.overtook(r) && r.Listed != 0 && r.Listed != c.resyncDue(&c.Sources[i]):
		return &lease.Batch{} // It is an earlier run's, and of an earlier resync.
	case c.replaying() || !r.isImported():
		return &r.Batch
	}
	return c.table.SecondHand(r.Batch, r.Relist || known && c.Sources[i].stale())
}

// followFreshRun comes before a request is applied.
//
// Invariant: a run that knows nothing of its source's earlier ones states no progress over their leases until it has
// listed. If they all ended, nothing was left unsent, so it may also end without a resync.
func (c *core) followFreshRun(r *leaseRequest) {
	i, known := c.findSource(r.Source)
	if !r.Fresh || !known || r.Run == "" || r.inEpoch() || r.EventsOnly {
		return
	}
	s := &c.Sources[i]
	if s.isImport() || !s.isLive() && len(s.Order.Runs) == 0 || slices.ContainsFunc(s.Order.Runs, func(run leaseRun) bool { return run.Name == r.Run }) {
		return
	}
	s.Interrupted = s.Interrupted || s.reached() != 0 && (!s.Stopped() || !r.Last)
	if r.Clock == 0 || !s.Successor.overtook(r) {
		s.Successor = successor{Run: r.Run, At: r.Arrived}
	}
	switch {
	case r.Relist || s.stale() || s.State == api.SourceActive,
		s.State != api.SourceEnded && slices.ContainsFunc(s.Order.Runs, func(run leaseRun) bool { return run.EndedAt == 0 }):
		r.Relist, s.Restarted = true, s.Restarted || !s.stale() && !s.Unlisted
	case s.reached() != 0 && !r.Last:
		s.Unlisted, s.Restarted = true, s.Restarted || !s.Unlisted
	}
}

// doubt makes one source stale as a restore would, since it has been sending to another cluster
// or has lost its own record. Whatever it had listed by now counts for nothing.
func (c *core) doubt(s *leaseSource) {
	c.finishLong()
	s.DoubtedAt = max(c.Clock, c.resyncDue(s)+1)
	s.Epoch.close()
	s.Fence.Unnamed, s.Fence.Overtaken, s.Restated = nil, nil, nil
	if s.Stopped() {
		s.Former, s.Order.Now = cmp.Or(s.Vouched, s.reached()), 0
		if s.Interrupted && s.Stated > noProgress { // Ending gave it the rest of a window, which it did not watch.
			s.Former = min(s.Former, max(s.Stated, s.Newest+1))
		}
		s.Declare(c.Uptime)
	}
	c.Listed = c.table.Doubt(c.Listed, s.Name, c.staleSources(), c.vouchers())
	if c.beforeClaims() {
		c.table.DoubtSourcelessRoutes(c.Listed, s.Name)
	}
	if !s.stale() {
		s.BackedUpAt = max(s.reached(), 1)
	}
}

// vouchers returns the sources whose word keeps a lease that another leaves out, with what each has left out itself.
func (c *core) vouchers() map[string]lease.Resync {
	vouchers := map[string]lease.Resync{}
	for i := range c.Sources {
		if s := &c.Sources[i]; s.stale() || s.State != api.SourceRetired && !s.Unlisted && s.isLive() {
			vouchers[s.Name] = s.LeftOut
		}
	}
	return vouchers
}

// followResync takes a request's part in its source's resync.
func (c *core) followResync(s *leaseSource, r *leaseRequest, resync *lease.Batch, newest hop.Time) *api.Error {
	switch {
	case s.isImport() && !c.replaying():
		if s.stale() { // An earlier release restored it.
			c.excuse(s)
		}
	case s.Order.isOver(r.Run, max(r.CompleteBefore, newest)):
	case r.Relist && (!s.Unlisted || s.stale()):
		s.Unlisted, s.Restarted = false, s.Restarted && !r.Stray
		if r.Stray && !c.firstClaims() {
			s.ListingFrom = c.Position + 1
		} else if !s.stale() && !c.firstClaims() {
			s.ListingFrom = c.Position
		}
		if (!s.stale() || s.Relisted) && !c.firstClaims() {
			s.UnbrokenFrom, s.Replaced = c.Position, nil
		}
		c.doubt(s)
		c.unvouchSourceless(s)
	case s.Unlisted && (r.Relist || !r.EventsOnly):
		c.followReturn(s, r, newest)
	}
	if c.list(s, r, resync); c.mayBeDelayed(s, r) {
		c.vouch(s, r.Batch.WithoutStartsBefore(c.RestoredAt))
		c.followEnds()
	} else {
		c.vouch(s, &r.Batch)
	}
	if r.isImported() {
		c.withdrawSecondHand(s)
	}
	if c.Unvouched.Deferred && !r.isImported() { // No request shows that its source was not at work before the restore.
		c.unvouch()
	}
	if refusal := c.checkFenced(s, r); refusal != nil {
		return refusal
	}
	if c.endsResync(s, r) {
		c.endResync(s, r)
	}
	c.askToConfirm(s, r)
	return nil
}

// followReturn hears a source that had stopped before a restore. It is stale only while it would be awaited
// if there had been no restore, so a delayed request neither brings it back nor ends it. The resync
// gets a time of its own, since requests that did not bring it back were no part of one.
func (c *core) followReturn(s *leaseSource, r *leaseRequest, newest hop.Time) {
	heard := *s
	if s.stale() {
		heard.Source = cmp.Or(s.Aside, s.Source)
	}
	before := heard.Source
	c.hear(&heard, r, newest)
	asks := s.State == api.SourceEnded && !r.Last && (r.Relist || max(r.CompleteBefore, newest) == 0)
	switch {
	case s.stale() && r.Listed == c.resyncDue(s):
	case s.stale() && r.Last && heard.Stopped():
		s.Source = before
		c.excuse(s)
	case !s.stale() && (!heard.Stopped() || asks):
		c.doubt(s)
		s.Unlisted = !r.Relist
		fallthrough
	case s.stale():
		s.Aside, s.Order = heard.Source, heard.Order
	}
}

// resyncDue returns the time that names the last resync that a source was asked for, or 0.
func (c *core) resyncDue(s *leaseSource) hop.Time { return cmp.Or(s.DoubtedAt, c.RestoredAt) }

func (c *core) staleSources() (names []string) {
	for i := range c.Sources {
		if c.Sources[i].stale() {
			names = append(names, c.Sources[i].Name)
		}
	}
	return names
}

// endStale gives up the wait for a stale source.
func (c *core) endStale(s *leaseSource, end hop.Time) {
	c.doubtLostTime(s, &leaseRequest{})
	c.endUnlisted(s, end)
}

// endUnlisted ends the wait for a stale source, and all that it has not listed.
func (c *core) endUnlisted(s *leaseSource, end hop.Time) {
	s.BackedUpAt, s.Unlisted, s.Vouched = 0, false, 0
	s.LeftOut = c.table.EndStale(c.Position, c.Listed, s.Replaced, s.Name, c.staleSources(), end, c.fixedFor(s))
	c.withdrawSecondHand(s)
	c.stopAwaiting(s, end)
}

// excuse ends the wait for a stale source, and nothing of its own.
func (c *core) excuse(s *leaseSource) {
	c.table.Excuse(c.Listed, s.Name)
	c.stopAwaiting(s, 0)
}

func (c *core) stopAwaiting(s *leaseSource, end hop.Time) {
	s.BackedUpAt, s.Interrupted, s.Aside, s.Replaced = 0, false, progress.Source{}, nil
	s.Unlisted, s.Restarted, s.Strayed, s.Delayed = s.Unlisted && !s.Restarted, false, false, unconfirmed{}
	s.Fence.Unnamed, s.Fence.Overtaken = nil, nil
	awaited, leftOut := c.staleSources(), lease.Resync{}
	for i := range c.Sources {
		if other := &c.Sources[i]; other != s {
			maps.Copy(leftOut, other.LeftOut)
		}
	}
	c.table.EndLeftOut(c.Position, c.Listed, leftOut, s.Name, awaited, max(end, c.fixedFor(s)))
	if len(awaited) == 0 {
		c.table.EndResync(c.Position, c.Listed, c.FixedBefore)
		c.Listed = nil
	}
	c.followEnds()
}
