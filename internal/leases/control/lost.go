package control

import (
	"maps"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A listing says what holds now. This file deals with what no listing can say.

// lostTimeIsOpen reports whether a restore has lost events of time that is not yet fixed.
func (c *core) lostTimeIsOpen() bool { return !c.firstClaims() && c.FixedBefore < c.RestoredAt }

// doubtLostTime follows the end of the wait for a source, unless that will send again all that came after its progress. If the time
// that a restore has lost is still open, the source's tenants may have come and gone since then, and a range must not get their flows.
//
// Invariant: a window in which a restore has taken a range's owner has the notice Restored, since that owner's callers are hidden there.
func (c *core) doubtLostTime(s *leaseSource) {
	if !c.lostTimeIsOpen() || s.Relisted {
		return
	}
	c.table.DoubtReadiness(c.Listed, s.Name, s.reached())
	from := max(s.reached(), c.FixedBefore, 1)
	if c.LostTime = c.LostTime.With(Span{From: from, To: c.Clock}); c.table.DoubtRanges(c.Position, from, c.Clock) {
		c.note(Notice{Code: Restored, From: from, To: c.Clock})
	}
}

// doubtNewRanges follows a request, so that it makes no difference whether a range comes before a listing or after it.
func (c *core) doubtNewRanges(since lease.Extent) {
	c.LostTime = c.LostTime.Since(c.FixedBefore)
	for _, lost := range c.LostTime {
		if from := max(lost.From, c.FixedBefore); c.table.DoubtNewRanges(c.Position, since, from, lost.To) {
			c.note(Notice{Code: Restored, From: from, To: lost.To})
		}
	}
}

// withdrawSecondHand follows a listing or an import, so that their order makes no difference.
func (c *core) withdrawSecondHand() {
	if c.firstClaims() {
		return
	}
	var live []string
	for i := range c.Sources {
		if s := &c.Sources[i]; s.isLive() && s.State != api.SourceRetired {
			live = append(live, s.Name)
		}
	}
	c.table.WithdrawSecondHand(live, c.FixedBefore)
}

// unvouchSourceless is for a source that has lost its record, and so can't remove the routes that it sent
// before routes named their sources. Any of its middleboxes' may be such a one.
func (c *core) unvouchSourceless(s *leaseSource) {
	if routes := c.table.SourcelessRoutes(s.Name, c.FixedBefore); len(routes) > 0 && !c.firstClaims() {
		all := lease.Listing{}
		maps.Copy(all, c.Unvouched.Leases)
		if maps.Copy(all, routes); len(all) > len(c.Unvouched.Leases) {
			c.Unvouched.Leases = all
			c.unvouch()
		}
	}
}
