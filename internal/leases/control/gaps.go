package control

import (
	"bytes"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Unwatched time belongs to nobody: while a source may have had a tenant that it did not report,
// no range and no claim that yields owns an address that the tenant may have had.

// maxGaps bounds those of a source with bounds of their own, which each request goes through. Further ones take all its scope.
const maxGaps = 1024

// A time that takes over manyDoubts is widened, if it grows or if its request has over fewTimes with its bounds.
const manyDoubts, fewTimes = 1000, 4

type gapCause uint8

const (
	lostGap       gapCause = iota // Only another cluster has heard of the tenants.
	restartGap                    // A fresh run has replaced one that had yet to send them.
	unreportedGap                 // The source says so itself.
	retiredGap                    // It was retired, and had not reported that time.
)

// A gap has the open times of one cause and the same bounds.
type gap struct {
	_     struct{} `cbor:",toarray"`
	Cause gapCause
	In    lease.Bounds
	Times progress.Spans
}

// An unreported has the api.Unreported of one time.
type unreported struct {
	_    struct{} `cbor:",toarray"`
	Span Span
	In   lease.Bounds
}

func groupUnreported(req *api.LeaseRequest) (list []unreported) {
	prefixes := map[Span][]netip.Prefix{}
	for _, u := range req.Unreported {
		span := optionalSpan(u.Period)
		if prefixes[span] = append(prefixes[span], u.In); len(prefixes[span]) == 1 {
			list = append(list, unreported{Span: span})
		}
	}
	for i := range list {
		if in := prefixes[list[i].Span]; !slices.Contains(in, netip.Prefix{}) {
			list[i].In = lease.PackBounds(in, req.Scope)
		}
	}
	return list
}

// doubtUnwatched takes what a request says that its source has not seen.
func (c *core) doubtUnwatched(s *leaseSource, r *leaseRequest) {
	clip := func(span Span) Span { return Span{From: max(span.From, c.fixedFor(s)), To: min(span.To, r.Arrived)} }
	open := func(cause gapCause, u unreported) {
		span, joined := clip(u.Span), clip(joinedWith(u, r.Unreported))
		if span.Empty() {
			return
		}
		if len(s.Gaps) >= maxGaps {
			u.In = nil
		}
		in := c.table.PlaceBounds(&r.Batch, u.In)
		if cause == unreportedGap && !c.beforeTurns() {
			span = c.affordable(s, in, span, joined)
		}
		c.openGap(s, cause, in, span)
	}
	if c.lostTimeIsOpen(s) {
		open(lostGap, unreported{Span: r.Unwatched})
	} else if !c.beforeScopes() {
		open(unreportedGap, unreported{Span: r.Unwatched})
	}
	for _, u := range r.Unreported {
		open(unreportedGap, u)
	}
}

// joinedWith returns the span of all times with the bounds of one, if a request has more than a few, and otherwise its own.
func joinedWith(u unreported, all []unreported) Span {
	joined, times := u.Span, 0
	for _, other := range all {
		if bytes.Equal(other.In, u.In) {
			joined, times = Span{From: min(joined.From, other.Span.From), To: max(joined.To, other.Span.To)}, times+1
		}
	}
	if times > fewTimes {
		return joined
	}
	return u.Span
}

// affordable returns the time to doubt for an unreported one. Each piece of a gap takes a record for all that it hides.
//
// Invariant: where those are many, a gap that grows has one piece for each window, and a request has a few for the same bounds.
func (c *core) affordable(s *leaseSource, in lease.Bounds, span, joined Span) Span {
	news, wider := span, joined
	if i := s.findGap(unreportedGap, in); i >= 0 {
		news = s.Gaps[i].news(span)
	}
	if news.From > span.From {
		wider.To = (wider.To - 1).Window().End()
	}
	if news.Empty() || wider == span || c.table.CountDoubts(s.Name, in, news.From, news.To) <= manyDoubts {
		return span
	}
	return wider
}

func (s *leaseSource) findGap(cause gapCause, in lease.Bounds) int {
	return slices.IndexFunc(s.Gaps, func(g gap) bool { return g.Cause == cause && bytes.Equal(g.In, in) })
}

// news leaves out the start of an unreported time that the gap has, since a source repeats such a time as it grows.
func (g *gap) news(span Span) Span {
	if known := g.Times.Within(span.From, span.To); g.Cause == unreportedGap && len(known) > 0 && known[0].From == span.From {
		span.From = known[0].To
	}
	return span
}

// doubtUnsentTime follows the resync of a fresh run. Tenants may have come and gone since its predecessor's progress, however that stopped.
// If it had ended or been retired, some of that time may be fixed, and can only be marked.
func (c *core) doubtUnsentTime(s *leaseSource, r *leaseRequest) {
	unsent, in := Span{From: max(s.reached(), c.fixedFor(s)), To: r.Arrived}, c.table.BoundsOf(s.Name)
	switch {
	case !s.Interrupted || unsent.Empty():
	case c.beforeScopes():
		c.replayUnsentTime(s, unsent)
	case c.openGap(s, restartGap, in, unsent) || c.table.WouldDoubt(s.Name, in, s.reached(), c.fixedFor(s)):
		c.note(NewNotice(LeasesUnwatched, s.Name, Span{From: s.reached(), To: c.fixedFor(s)}))
	}
}

// openGap adds a time to a source's gaps, and reports whether that may have taken an owner.
func (c *core) openGap(s *leaseSource, cause gapCause, in lease.Bounds, span Span) bool {
	if span.Empty() {
		return false
	}
	if c.beforeScopes() {
		s.LostTime = s.LostTime.With(span)
		return c.replayLostTime(lease.Extent{}, s, span)
	}
	i := s.findGap(cause, in)
	if s.Gaps = slices.Clone(s.Gaps); i < 0 {
		i, s.Gaps = len(s.Gaps), append(s.Gaps, gap{Cause: cause, In: in})
	}
	g := &s.Gaps[i]
	span = g.news(span)
	g.Times = g.Times.With(span)
	return !span.Empty() && c.doubtGap(lease.Extent{}, s, g, span)
}

// doubtNews follows a request, so that it makes no difference whether a range or a claim comes before a gap is known or after.
// Those of a source that is passed over may come long after.
func (c *core) doubtNews(since lease.Extent) {
	open := c.oldestFixed()
	var revised lease.Revised
	if !c.beforeTurns() && slices.ContainsFunc(c.Sources, func(s leaseSource) bool { return len(s.Gaps) > 0 }) {
		revised = c.table.RevisedSince(since, open)
	}
	for i := range c.Sources {
		s := &c.Sources[i]
		c.replayNews(since, s)
		var kept []gap
		for _, g := range s.Gaps {
			if g.Times = g.Times.Within(open, hop.Forever); len(g.Times) > 0 {
				kept = append(kept, g)
			}
			for _, span := range g.Times {
				c.doubtGap(since, s, &g, span)
				c.noteGap(c.table.DoubtRevised(c.Position, revised, s.Name, g.In, span.From, span.To), s, g.Cause, span)
			}
		}
		s.Gaps = kept
	}
	if len(revised) > 0 {
		c.table.WithdrawDoubts(c.Position, revised, open)
	}
}

// doubtGap takes a time of a gap from the records since an extent.
//
// Invariant: a window in which that takes an owner has a notice, since that owner's callers are hidden there.
func (c *core) doubtGap(since lease.Extent, s *leaseSource, g *gap, span Span) bool {
	taken := c.table.DoubtGap(c.Position, since, s.Name, g.In, span.From, span.To)
	if taken {
		c.OustedDue = 1
	}
	return c.noteGap(taken, s, g.Cause, span)
}

// The notice on ousted claims is renewed this often, and reaches twice as far, so that it has the open windows too.
const oustedRenewal = 30 * time.Second

// noteOusted follows a request, and keeps a notice on the claims that a gap has left only possible, for as long as they last.
func (c *core) noteOusted(now hop.Time) {
	if c.OustedDue == 0 || now < c.OustedDue || c.table.IsPaused() {
		return
	}
	c.OustedDue = 0 // A gap may open while this entry is paused.
	ousted := c.table.Ousted()
	for _, source := range slices.Sorted(maps.Keys(ousted)) {
		if ousted[source].To > now {
			c.OustedDue = now.Add(oustedRenewal)
		}
		c.note(Notice{
			Code: LeasesUnwatched, Source: source, From: ousted[source].From, To: min(ousted[source].To, now.Add(2*oustedRenewal)),
			Detail: "has not revised its claims that yield for_good since another source's gap",
		})
	}
}

// noteGap gives a notice to a gap that has taken an owner, and returns whether it has.
func (c *core) noteGap(taken bool, s *leaseSource, cause gapCause, span Span) bool {
	details := [...]string{
		lostGap: "was sending to another cluster", restartGap: "restarted",
		unreportedGap: "did not see all its workloads", retiredGap: "was retired",
	}
	switch {
	case !taken:
	case cause == lostGap && c.oldestFixed() < c.RestoredAt:
		c.note(NewNotice(Restored, "", span))
	default:
		c.note(Notice{Code: LeasesUnwatched, Source: s.Name, From: span.From, To: span.To, Detail: details[cause]})
	}
	return taken
}
