package query

import (
	"math"
	"math/bits"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file has the one test of whether counts are more than chance would give, and the rule
// that applies it to failures. It reads nothing. journal/chance-and-the-usual-rate.md has the measurements.

const (
	// Counts are conclusive at five standard deviations, which chance gives to under one pair in a
	// million. At three they are suggestive: enough to join what is conclusive already.
	conclusive, suggestive = 5, 3

	// A pair's usual share of failures is held between these. At the least, one failed flow is never
	// conclusive. At the most, five minutes at the least rate that isOngoing always are, so no
	// outage can become usual.
	minUsualShare, maxUsualShare = 0.001, 0.02

	// maxPooledFlows is the most that one caller weighs among a service's callers. So many failures
	// are not conclusive, so a busy caller can neither speak for the others nor drown them out.
	maxPooledFlows = 3
)

// deviations returns how far some of all trials are from the share p of them, in standard
// deviations, by a G-test. It is negative if they are fewer.
func deviations(some, all int64, p float64) float64 {
	term := func(n int64, share float64) float64 {
		if n <= 0 {
			return 0
		}
		return float64(n) * math.Log(float64(n)/(share*float64(all)))
	}
	g := 2 * (term(some, p) + term(all-some, 1-p))
	return math.Copysign(math.Sqrt(max(g, 0)), float64(some)-p*float64(all))
}

func isFailing(c hop.Count) bool { return c.Failed > 0 && c.Failed*100 >= c.Flows*api.FailingPercent }

// isOngoing reports whether recent flows have enough failures for an alarm, unless those are
// chance. A rare caller never has many, so it is enough that most of its latest calls failed.
func isOngoing(recent hop.Count) bool {
	return isFailing(recent) && (recent.Failed >= api.MinRecentFailed || 2*recent.Failed > recent.Flows)
}

// isListed reports whether a pair has a row. Chance decides the row's verdict, and never hides it.
func isListed(all, recent hop.Count) bool { return isFailing(all) || isOngoing(recent) }

// mayBeListed is true of those too whose few recent failures may prove to be part of an outage.
func mayBeListed(all, recent hop.Count) bool { return isFailing(all) || isFailing(recent) }

// failsBeyond reports whether flows are failing, by so many deviations more than a usual share.
func failsBeyond(c hop.Count, usual, least float64) bool {
	return isFailing(c) && deviations(c.Failed, c.Flows, usual) >= least
}

// fallsShort reports whether later flows are not failing, and have too few failures to go on from a spell's.
func fallsShort(later, spell hop.Count) bool {
	return later.Flows > 0 && !isFailing(later) && -deviations(later.Failed, later.Flows, float64(spell.Failed)/float64(spell.Flows+1)) >= suggestive
}

// usualShare returns about the highest share of failures that could have given some earlier flows,
// so few flows without a failure do not make a pair look flawless.
func usualShare(earlier hop.Count) float64 {
	failed := float64(max(earlier.Failed, 0))
	return min(max((failed+2*math.Sqrt(failed)+3)/float64(max(earlier.Flows, 1)), minUsualShare), maxUsualShare)
}

// An evidence is all that says whether some flows are failing now. None of it depends on the range's start.
type evidence struct {
	// recent counts the last 30 s, lately the last 5 minutes, and earlier the 15 minutes before those.
	recent, lately, earlier hop.Count
	// spell is the part of lately from its first failure to its last.
	spell hop.Count
	// unbroken means that the latest spell of failures began before the last 30 s.
	unbroken bool
}

// newEvidence returns all but the earlier flows. Lately sums the windows from the first on, and recent those from recentFrom.
func newEvidence(recent hop.Count, lately *hop.Total, first, recentFrom hop.Window) evidence {
	start, _ := spellInWindows(lately, first)
	return evidence{
		recent: recent, lately: lately.Count, spell: undiluted(lately.Count, failingPart(lately, first)), unbroken: lately.Failed > 0 && start < recentFrom,
	}
}

// undiluted keeps a part of the good flows: that of the time in which some failed. Flows long before an outage say nothing against it.
func undiluted(c hop.Count, part float64) hop.Count {
	return hop.Count{Flows: c.Failed + int64(math.Round(float64(c.Flows-c.Failed)*part)), Failed: c.Failed}
}

// failingPart returns the share of a total's windows with flows that lie from its first failure to its last. A
// hop.WindowSet must hold them, from the first on.
func failingPart(t *hop.Total, first hop.Window) float64 {
	flows, failed := t.Windows[0].From(first), t.Windows[1].From(first)
	during := flows >> bits.TrailingZeros32(failed) << bits.TrailingZeros32(failed) << bits.LeadingZeros32(failed)
	return float64(bits.OnesCount32(during)) / float64(max(1, bits.OnesCount32(flows)))
}

// ongoing is the rule of api.Failing.Ongoing.
func (e evidence) ongoing() bool { return e.ongoingAt(usualShare(e.earlier)) }

// needsEarlier reports whether the verdict depends on the earlier flows. Few do.
func (e evidence) needsEarlier() bool {
	return (e.ongoingAt(minUsualShare) || e.lately.Failed == e.lately.Flows) && !e.ongoingAt(maxUsualShare)
}

func (e evidence) ongoingAt(usual float64) bool {
	switch {
	case !isOngoing(e.recent):
		return false
	case failsBeyond(e.recent, min(usual, usualShare(e.lately.Minus(e.recent))), conclusive):
		return true
	case failsBeyond(e.lately.Plus(e.earlier), maxUsualShare, conclusive):
		if e.lately.Failed == e.lately.Flows && e.earlier.Failed == e.earlier.Flows {
			return true // No call has got through, however long ago the last one was.
		}
		usual = minUsualShare // The earlier failures were an outage too, and so excuse nothing.
	}
	return e.continues() && failsBeyond(e.spell, usual, conclusive)
}

// sustained reports whether recent failures that are too few for an alarm go on from five minutes that are enough.
func (e evidence) sustained() bool {
	return isFailing(e.lately) && e.continues() && failsBeyond(e.spell, maxUsualShare, conclusive)
}

// continues reports whether the recent failures go on from those before them, and are not just strays after an outage.
func (e evidence) continues() bool {
	from := func(share float64) float64 { return deviations(e.recent.Failed, e.recent.Flows, share) }
	return e.unbroken && from(maxUsualShare) >= min(suggestive, -from(float64(e.lately.Failed)/float64(e.lately.Flows)))
}

// A pool sums the flows of a service's callers, with each scaled down to at most maxPooledFlows.
type pool struct {
	flows  int64
	failed float64
}

func (p *pool) add(c hop.Count) {
	if weight := min(c.Flows, maxPooledFlows); weight > 0 {
		p.flows, p.failed = p.flows+weight, p.failed+float64(weight*c.Failed)/float64(c.Flows)
	}
}

// count rounds a half up, in whatever order its parts were added.
func (p pool) count() hop.Count {
	return hop.Count{Flows: p.flows, Failed: int64(math.Round(p.failed + 1e-6))}
}
