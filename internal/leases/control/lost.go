package control

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A listing says what holds now. This file deals with what no listing can say.

// lostTimeIsOpen reports whether a restore has lost events of time that is not yet fixed for a source.
func (c *core) lostTimeIsOpen(s *leaseSource) bool {
	return !c.firstClaims() && c.fixedFor(s) < c.RestoredAt
}

// lostTime returns the open time in which a source may have had tenants that only another cluster has heard of, given
// the request that ends its listing. A sender that says what it has forgotten has listed all the rest, as far as it watched.
func (c *core) lostTime(s *leaseSource, r *leaseRequest) Span {
	lost := Span{From: max(s.reached(), c.fixedFor(s), 1), To: c.Clock}
	if s.reached() == 0 {
		lost.From = max(lost.From, r.Forgotten.From)
	}
	// A sender of claims whose progress here has passed the restore has sent this cluster all that came before.
	passed := r.inEpoch() && s.reached() >= c.RestoredAt && !c.beforeScopes()
	switch {
	case !s.Strayed && r.Forgotten.To <= max(s.reached(), 1) && (s.Relisted || passed || !c.lostTimeIsOpen(s)):
		return Span{}
	case r.Forgotten.To != 0 && r.Unwatched.Empty():
		lost.To = min(lost.To, r.Forgotten.To)
	}
	return lost
}

// doubtLostTime follows the end of the wait for a source, unless that will send again all that came after its progress.
//
// Invariant: no range, and no claim that a tenant would have hidden, owns a source's lost time.
func (c *core) doubtLostTime(s *leaseSource, r *leaseRequest) {
	if c.firstClaims() {
		return
	}
	if c.lostTimeIsOpen(s) && !s.Relisted {
		c.table.DoubtReadiness(c.Listed, s.Name, s.reached())
	}
	c.lose(s, c.lostTime(s, r))
}

// doubtUnwatched takes for lost what a source did not watch of the time that a restore has left open, in whichever request it says so.
func (c *core) doubtUnwatched(s *leaseSource, r *leaseRequest) {
	if c.lostTimeIsOpen(s) {
		c.lose(s, Span{From: max(r.Unwatched.From, c.fixedFor(s)), To: min(r.Unwatched.To, r.Arrived)})
	}
}

func (c *core) lose(s *leaseSource, lost Span) {
	if !lost.Empty() {
		s.LostTime = s.LostTime.With(lost)
		c.doubtSince(lease.Extent{}, s, lost)
	}
}

// doubtUnsentTime follows the listing of a fresh run. Tenants may have come and gone since its predecessor's progress, however that stopped.
// If it had ended or been retired, some of that time may be fixed, and can only be marked.
func (c *core) doubtUnsentTime(s *leaseSource, r *leaseRequest) {
	unsent := Span{From: max(s.reached(), c.fixedFor(s)), To: r.Arrived}
	if !s.Interrupted || unsent.Empty() {
		return
	}
	s.Reach = c.table.WidenReach(s.Reach, s.Name)
	if s.UnsentTime = s.UnsentTime.With(unsent); c.doubtUnsentSince(lease.Extent{}, s, unsent) || c.table.WouldDoubt(s.Name, s.Reach, s.reached(), c.fixedFor(s)) {
		c.note(NewNotice(LeasesUnwatched, s.Name, Span{From: s.reached(), To: c.fixedFor(s)}))
	}
}

// doubtUnsentSince is doubtSince for a restart, in which the cluster has heard all that the source has ever sent, and so knows its reach.
func (c *core) doubtUnsentSince(since lease.Extent, s *leaseSource, unsent Span) (doubted bool) {
	if doubted = c.table.DoubtLostTime(c.Position, since, s.Name, s.Reach, unsent.From, unsent.To); doubted {
		c.note(Notice{Code: LeasesUnwatched, Source: s.Name, From: unsent.From, To: unsent.To, Detail: "restarted"})
	}
	return doubted
}

// doubtNews follows a request, so that it makes no difference whether a range or a claim comes before a listing or after it.
// Those of a source that is passed over may come long after.
func (c *core) doubtNews(since lease.Extent) {
	open := c.oldestFixed()
	for i := range c.Sources {
		s := &c.Sources[i]
		s.LostTime = s.LostTime.Within(open, hop.Forever)
		for _, lost := range s.LostTime {
			c.doubtSince(since, s, lost)
		}
		s.UnsentTime = s.UnsentTime.Within(open, hop.Forever)
		for _, unsent := range s.UnsentTime {
			c.doubtUnsentSince(since, s, unsent)
		}
	}
}

// doubtSince takes a source's lost time from the records since an extent.
//
// Invariant: a window in which that takes an owner has a notice, since that owner's callers are hidden there.
func (c *core) doubtSince(since lease.Extent, s *leaseSource, lost Span) {
	switch {
	case !c.table.DoubtLostTime(c.Position, since, s.Name, lease.Reach{}, lost.From, lost.To):
	case c.oldestFixed() < c.RestoredAt:
		c.note(NewNotice(Restored, "", lost))
	default:
		c.note(Notice{Code: LeasesUnwatched, Source: s.Name, From: lost.From, To: lost.To, Detail: "was sending to another cluster"})
	}
}

// followStray follows a request that was meant for another cluster. A source that only leaves will never list.
func (c *core) followStray(s *leaseSource, r *leaseRequest, known bool) {
	if !r.Stray || r.isImported() {
		return
	}
	if s.Strayed = true; !s.stale() && !known {
		c.doubtLostTime(s, r)
	}
	s.Strayed = s.stale()
}

// withdrawSecondHand follows a source's listing or import, so that their order makes no difference.
func (c *core) withdrawSecondHand(of *leaseSource) {
	if c.firstClaims() {
		return
	}
	var live []string
	for i := range c.Sources {
		if s := &c.Sources[i]; s.isLive() && s.State != api.SourceRetired {
			live = append(live, s.Name)
		}
	}
	c.table.WithdrawSecondHand(live, c.fixedFor(of))
}

// unvouchSourceless is for a source that has lost its record, and so can't remove the routes that it sent
// before routes named their sources. Any of its middleboxes' may be such a one.
func (c *core) unvouchSourceless(s *leaseSource) {
	c.unvouchToo(s, c.table.SourcelessRoutes(s.Name, c.fixedFor(s)))
}
