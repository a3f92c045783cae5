package control

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/cluster/replica"
)

// newcomerWait is how long a restored cluster settles nothing, for the sake of the lease sources
// that began after its backup. It knows of those only once they have sent something.
const newcomerWait = 30 * time.Second

// EncodeBarrier returns an entry that changes nothing. Its result is its lease.Position,
// in the codec's form. A replica that has reached it knows all that any node knew before.
func EncodeBarrier() []byte { return entry{Barrier: true}.encode() }

// Cut returns the state that a new cluster starts from, when its shards have the
// windows before final. It has all the leases, and knows no flow log.
func (m *Machine) Cut(final hop.Time) replica.Snapshot {
	c := core{state: m.core.state, table: m.core.table}
	c.CloseBefore, c.FinalBefore, c.Restored = final, final, true
	// The shards may have been pinned before names were freed.
	c.Settings.DeletedBefore = max(c.Settings.DeletedBefore, c.table.Names().Since())
	c.Watched, c.Unsurveyed = c.Watched.Within(0, final), min(c.Unsurveyed, final)
	c.Logs, c.Active, c.Fleet, c.Mute = nil, nil, Report{WatchingFrom: hop.Forever}, nil
	c.Slots, c.Moving, c.Moves, c.Round = nil, nil, 0, round{}
	c.Orders = once.Book{}
	write, files := c.snapshot()
	return replica.Snapshot{Write: write, Files: files}
}

// resume starts a restored cluster. The time since its backup counts as an outage, and
// is marked, so that windows whose flows went to the old cluster are no false all-clear.
func (c *core) resume(t *tick) {
	c.Restored = false
	if t.AwaitListings {
		c.awaitListings(t.Clock)
	}
	c.Pass(t.Clock, true, c.outages())
	if t.AwaitListings && !c.replaying() {
		c.HeldUntil = c.Uptime + newcomerWait
	}
	c.note(Notice{Code: Restored, From: c.FinalBefore, To: t.Clock})
}

// awaitListings makes every source stale that was at work when the backup was taken. The
// events that it sent afterwards are lost, so its progress counts again only once it has
// said which of its leases still hold. Settling stays behind it meanwhile. A source that had
// stopped is made stale if it comes back.
func (c *core) awaitListings(now hop.Time) {
	c.RestoredAt, c.Listed = max(now, c.RestoredAt+1), nil
	for i := range c.Sources {
		s := &c.Sources[i]
		s.Holder, s.Rival = instance{}, instance{} // They may have been replaced since.
		s.DoubtedAt, s.Unlisted = 0, s.Unlisted || s.Stopped() && !c.replaying()
		if !s.Stopped() && !s.stale() {
			s.BackedUpAt = max(c.Clock, 1)
		}
	}
	if awaited := c.staleSources(); len(awaited) > 0 {
		c.Listed = c.table.NewListing(awaited)
	}
}

// doubt makes one source stale as a restore would, since it has been sending to another cluster
// or has lost its own record. Whatever it had listed by now counts for nothing.
func (c *core) doubt(s *leaseSource) {
	s.DoubtedAt, s.Unlisted = max(c.Clock, c.listingDue(s)+1), false
	c.makeStale(s)
}

func (c *core) makeStale(s *leaseSource) {
	if s.Stopped() {
		s.Former, s.Order.Now = s.reached(), 0
		s.Declare(c.Uptime)
	}
	c.Listed = c.table.Doubt(c.Listed, s.Name, c.staleSources())
	if !s.stale() {
		s.BackedUpAt = max(s.reached(), 1)
	}
}

// followListing takes a request's part in its source's listing. A source that had stopped before
// a restore is awaited only while it is back, so it may end again without listing.
func (c *core) followListing(s *leaseSource, r *leaseRequest, newest hop.Time) {
	ends := !r.Relist && r.Listed == c.listingDue(s)
	leaves := s.Unlisted && r.Last && !ends
	switch {
	case s.Order.isOver(r.Run, max(r.CompleteBefore, newest)):
	case r.Relist:
		c.doubt(s)
	case r.EventsOnly:
	case leaves && s.stale():
		c.stopAwaiting(s)
	case s.Unlisted && !leaves && !s.stale():
		c.makeStale(s)
	}
	if c.Listed != nil {
		c.table.List(c.Listed, &r.Batch)
	}
	if s.stale() && ends {
		c.endStale(s, s.reached()) // A lease that it has left out may have ended at any time since.
	}
}

// listingDue returns the time that names the last listing that a source was asked for, or 0.
func (c *core) listingDue(s *leaseSource) hop.Time { return cmp.Or(s.DoubtedAt, c.RestoredAt) }

func (c *core) staleSources() (names []string) {
	for i := range c.Sources {
		if c.Sources[i].stale() {
			names = append(names, c.Sources[i].Name)
		}
	}
	return names
}

// endStale ends the wait for a stale source, and all that it has not listed.
func (c *core) endStale(s *leaseSource, end hop.Time) {
	s.BackedUpAt, s.Unlisted = 0, false
	c.table.EndStale(c.Position, c.Listed, s.Name, c.staleSources(), end, c.FixedBefore)
	c.stopAwaiting(s)
}

func (c *core) stopAwaiting(s *leaseSource) {
	if s.BackedUpAt = 0; len(c.staleSources()) == 0 {
		c.table.EndListing(c.Position, c.Listed, c.FixedBefore)
		c.Listed = nil
	}
}
