package control

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Retiring a source may end its plain events. They come back as renewals, dated at its RetiredAt.
//
// Invariant: an event is renewed only once the cluster has all that other sources may have ended it with.

// awaitsOthers reports whether another source may yet send something that ended a source's leases, or with routes its routes too.
// A scope bounds only addresses.
func (c *core) awaitsOthers(s *leaseSource, routes bool) bool {
	return c.oldestFixed() < s.RetiredAt && slices.ContainsFunc(c.Sources, func(o leaseSource) bool {
		behind := o.Name != s.Name && !o.Stopped() && (o.stale() || o.Progress < s.RetiredAt) && c.fixedFor(&o) < s.RetiredAt
		return behind && (!o.PassedOver || routes && c.table.HasRouted(s.Name) || c.table.HasLeasedIn(s.Name, o.Name))
	})
}

// followRetiredSender comes before a request is applied.
//
// Invariant: a sender that returns learns of every plain lease that a retirement has ended. If it may not renew them
// yet it must list, so that the cluster can. Only one that repeats the cluster's id is known to heed that.
func (c *core) followRetiredSender(r *leaseRequest) {
	i, known := c.findSource(r.Source)
	if !known || c.beforeTurns() || r.inEpoch() || r.EventsOnly || r.isImported() {
		return
	}
	s := &c.Sources[i]
	if s.State == api.SourceRetired && s.RetiredAt != 0 && !s.ReleaseOnRetire {
		// Those may have ended with another source's listing, or by the rules of release 0.6.0, which told nobody.
		if end, found := c.table.ImposedEnd(s.Name, s.RetiredAt, !s.RetiredPlain); found {
			c.dateRetirement(s, end, true)
		}
	}
	owesListing := s.RetiredPlain && !s.Renewable && !s.RetirementListed && !s.stale() && !s.Unlisted
	if owesListing && r.Named && !r.Relist && !r.Last && c.awaitsOthers(s, true) {
		s.Unlisted, s.Restarted = true, true
	}
}

// offerRenewal follows a request.
func (c *core) offerRenewal(s *leaseSource) {
	if s.RetiredPlain && !s.Renewable && !c.awaitsOthers(s, true) {
		s.Renewable, s.RetirementListed = true, false
	}
}

// keepForRenewal has the cluster renew what a source lists before it may do so itself.
func (c *core) keepForRenewal(s *leaseSource, r *leaseRequest, b *lease.Batch) {
	if s.RetiredPlain && !s.Renewable && s.stale() && !r.isImported() && !c.beforeScopes() {
		if plain := b.PlainStarts(); len(plain.Events) > 0 {
			if s.Restated = append(slices.Clip(s.Restated), plain); !c.beforeTurns() {
				s.RestatedAt = c.fixedFor(s)
			}
		}
	}
}

// renewRestated comes before the watermarks move, so no time is fixed without the renewals that it waited for.
func (c *core) renewRestated() {
	for i := range c.Sources {
		s := &c.Sources[i]
		if len(s.Restated) == 0 || s.stale() || s.Progress < s.RetiredAt && s.State != api.SourceEnded || c.awaitsOthers(s, false) {
			continue
		}
		var waiting []lease.Batch
		routesWait, before := c.awaitsOthers(s, true), c.table.Extent()
		for _, b := range s.Restated {
			if routesWait {
				var routes lease.Batch
				if b, routes = b.SplitRoutes(); len(routes.Events) > 0 {
					waiting = append(waiting, routes)
				}
			}
			if len(b.Events) > 0 {
				c.table.Renew(c.Position, b, s.RetiredAt, s.RetiredThrough, hop.Time(s.Retirements), s.RestatedAt, c.FixedBefore)
			}
		}
		s.Restated = waiting
		c.doubtNews(before)
	}
}
