package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/cluster/replica"
)

// newcomerWait is how long a restored cluster settles nothing at least, for the sake of the lease sources
// that began after its backup. It knows of those only once they have sent something.
const newcomerWait = 30 * time.Second

// EncodeBarrier returns an entry that changes nothing. Its result is its lease.Position,
// in the codec's form. A replica that has reached it knows all that any node knew before.
func EncodeBarrier() []byte { return entry{Barrier: true}.encode() }

// Cut returns the state that a new cluster starts from, when its shards have the
// windows before final. It has all the leases, and knows no flow log. The caps are those of the ledgers in the backup.
func (m *Machine) Cut(final hop.Time, parked hop.Caps) replica.Snapshot {
	c := core{state: m.core.state, table: m.core.table}
	caps := parked.And(hop.Caps{Settled: c.Caps.Settled})
	c.CloseBefore, c.FinalBefore, c.LateCap, c.Restored = final, final, 0, true
	c.setPublished(caps.On(c.SettledBefore, final))
	// The shards may have been pinned before names were freed.
	c.Settings.DeletedBefore = max(c.Settings.DeletedBefore, c.table.Names().Since())
	c.Watched, c.Unsurveyed = c.Watched.Within(0, final), min(c.Unsurveyed, final)
	c.Logs, c.Active, c.Fleet, c.Mute = nil, nil, Report{WatchingFrom: hop.Forever}, nil
	c.Slots, c.Moving, c.Moves, c.Round = nil, nil, 0, round{}
	c.Orders = once.Record{}
	c.Announcements = nil                // Their probes may have ended. A source announces the others again as it lists.
	c.Imports.Forget(final, hop.Forever) // The backup lacks some of their flows, so they are to be imported again.
	write, files := c.snapshot()
	return replica.Snapshot{Write: write, Files: files}
}

// takeOver comes before a cluster's first tick. One that replaces a lost cluster begins as if restored from an empty backup.
// Release 0.6.0 does none of this, and a replica may go back to it until the upgrade is finalized.
func (c *core) takeOver(e *Expected, t *tick) {
	if c.Replacing, c.Announced = false, nil; c.beforeTurns() {
		return
	}
	if c.Replacing = e.Replacing; e.Replacing {
		c.Restored, t.AwaitListings = true, true
	}
	if c.Restored {
		c.Announced = e.LeaseSources
	}
}

// resume starts a restored cluster. The time since its backup counts as an outage, and
// is marked, so that windows whose flows went to the old cluster are no false all-clear.
func (c *core) resume(t *tick) {
	c.Restored = false
	if t.AwaitListings {
		c.awaitResyncs(t.Clock)
	}
	c.Pass(t.Clock, true, c.outages())
	if t.AwaitListings && !c.replaying() {
		c.HeldUntil, c.PausedUntil, c.BeganAt = c.Uptime+newcomerWait, c.Uptime+c.Paused, c.CloseBefore
		c.noteUnverified()
	}
	c.note(Notice{Code: Restored, From: c.publishedFinal(), To: t.Clock})
}

// awaitsNewcomers reports whether a restored cluster is too young to settle anything.
func (c *core) awaitsNewcomers() bool {
	return c.Uptime < c.HeldUntil || c.Paused > 0 && c.Uptime < c.PausedUntil
}

// awaitsDeclared reports whether a restored cluster has closed nothing, and a declared source has yet
// to report. That holds a new cluster's every window, so it also holds those that a backup had settled.
func (c *core) awaitsDeclared() bool {
	return c.BeganAt != 0 && c.CloseBefore == c.BeganAt &&
		slices.ContainsFunc(c.Sources, func(s leaseSource) bool {
			return s.State == api.SourceDeclared && (!s.stale() || s.reached() == 0 && !c.firstClaims())
		})
}

// awaitResyncs makes every source stale that was at work when the backup was taken. The
// events that it sent afterwards are lost, so its progress counts again only once it has
// said which of its leases still hold. Settling stays behind it meanwhile. A source that had
// stopped is made stale if it comes back. An import has nothing to list.
func (c *core) awaitResyncs(now hop.Time) {
	c.RestoredAt, c.Listed = max(now, c.RestoredAt+1), nil
	if c.RestoredPosition = 0; !c.firstClaims() {
		c.RestoredPosition = c.Position
	}
	for i := range c.Sources {
		s := &c.Sources[i]
		s.Holder, s.Rival = instance{}, instance{} // They may have been replaced since.
		s.Epoch.close()
		c.table.Unbound(s.Name, c.FixedBefore)
		s.Relisted, s.Restarted, s.Replaced = false, false, nil
		s.Fence.Unnamed, s.Fence.Overtaken, s.Restated = nil, nil, nil
		if s.DoubtedAt = 0; s.Stopped() && !s.Unlisted && !c.replaying() {
			s.Unlisted, s.Vouched = true, max(s.reached(), 1)
		}
		if !s.Stopped() && !s.stale() && (!s.isImport() || c.replaying()) {
			s.BackedUpAt = max(c.Clock, 1)
		}
	}
	if awaited := c.staleSources(); len(awaited) > 0 {
		if c.Listed = c.table.NewResync(); c.beforeClaims() {
			c.table.GuessStaleRoutes(c.Listed, awaited)
		}
	}
}
