package control

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// massSilenceShare is 1%: with more than one source in this many
// stuck, the cause is likely shared, and they are all awaited.
const massSilenceShare = 100

// A round keeps closing from overtaking a flow source that its log has acknowledged
// but not yet reported. What the reports allowed at position Since holds only once
// every log has reported again, from after that position.
type round struct {
	Since lease.Position
	// Proposed is the least that the flow sources have allowed since then.
	Proposed hop.Time
	// Agreed is what the last complete round proposed.
	Agreed hop.Time
}

// advance moves each watermark as far as it may go.
func (c *core) advance() {
	f := &c.Fleet
	outage := c.Overdue || c.OutagePause > 0
	// Settling goes on while flow logs refuse, since it is what frees their disks.
	c.FixedBefore = max(c.FixedBefore, min(c.leasesCompleteBefore(!outage, f.Furthest), c.Clock).Floor())
	c.SettledBefore = max(c.SettledBefore, min(f.Settled, c.FixedBefore).Floor())
	c.FinalBefore = max(c.FinalBefore, min(f.Closed, c.CloseBefore).Floor())

	c.SkipSilent = f.Quiet*massSilenceShare <= f.Sources
	allowed := c.agree(max(0, min(f.Hold(c.SkipSilent), f.Furthest)).Floor(), min(f.Seen, c.Position))
	if outage || f.Paused || f.Refusing != "" || len(c.Moving) > 0 {
		return
	}
	if before := min(allowed, c.SettledBefore, c.Clock.Add(-c.Settings.CloseDelay)).Floor(); before > c.CloseBefore {
		c.Notices = c.Notices.withSkipped(f.SkippedFrom, c.CloseBefore, before)
		c.CloseBefore = before
	}
}

// agree returns how much of what the flow sources now allow every log has confirmed.
// All logs have reported from after the position seen.
func (c *core) agree(allowed hop.Time, seen lease.Position) hop.Time {
	r := &c.Round
	r.Proposed, r.Agreed = min(r.Proposed, allowed), min(r.Agreed, allowed)
	if seen >= r.Since {
		r.Agreed = max(r.Agreed, r.Proposed)
	}
	if r.Proposed <= r.Agreed {
		r.Since, r.Proposed = c.Position, allowed
	}
	return r.Agreed
}
