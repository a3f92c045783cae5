package control

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// The four watermarks are whole windows, never retreat, and keep this order:
//
//	FinalBefore ≤ CloseBefore ≤ SettledBefore ≤ FixedBefore ≤ Clock
//
// Only the last step can fail to hold, while a clock that was set back catches up. Two are
// permissions that control gives, and two are facts that the flow logs report in return.
// Together they make a final window equal a recomputation, and keep it so:
//
//  1. Owners and routes before FixedBefore never change. That holds however it moves, since
//     the lease table lets an older event count only from FixedBefore on. Waiting for every
//     lease source only keeps honest ones from being too late. Addresses in doubt are the exception; see passover.go.
//  2. A log reports a time as settled once each of its flows before it is counted by a lease
//     position that had fixed it, and every shard has those steps. It counts later batches by
//     such a position too. So before SettledBefore, which is the least of these reports, no
//     flow ever moves.
//  3. A log closes in an entry of its own, which counts every batch before it, and it puts a
//     later flow from before that time in the late ledger. It reports that once every shard
//     has the step. So before FinalBefore, the least of these reports, no flow is ever added.
//  4. A log that joins has no flows until it is active and takes slots. It takes them only
//     when it has closed as far as their giver, and CloseBefore stands still meanwhile.
//
// None of this rests on a report being fresh: an old one only says less. Nor does it rest on
// the sources' progress, which decides whose flows are late and not whether a count is right.
// There the rule is that no window closes past a source that is awaited. Each log keeps it for
// its own sources, in its own order of entries, and the round keeps it between logs. A log
// that passes a source over marks the windows in the entry that closes them.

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
	if !c.started() {
		return
	}
	f := &c.Fleet
	outage := c.Overdue || c.Paused > 0
	// Settling goes on while flow logs refuse, since it is what frees their disks.
	if c.long == nil {
		if !outage && !c.Crowding.Leases.holds(c.Uptime) {
			c.inferProgress()
		}
		c.renewRestated()
		c.fix(min(c.leasesCompleteBefore(), c.Imports.HeldAt(), c.Clock).Floor())
	}
	wasSettled, wasFinal := c.published()
	c.SettledBefore = max(c.SettledBefore, min(f.Settled, c.FixedBefore).Floor())
	c.FinalBefore = max(c.FinalBefore, min(f.Closed, c.CloseBefore).Floor())
	c.publish(wasSettled, wasFinal)

	if !c.Upgraded {
		c.SkipSilent = skipsSilentV2(f)
	}
	allowed := c.agree(max(0, min(f.Hold(c.SkipSilent), c.furthestFlows())).Floor(), min(f.Seen, c.Position))
	if outage || c.Crowding.Flows.holds(c.Uptime) || len(c.Moving) > 0 || c.awaitsDeclared() {
		return
	}
	if f.Paused || f.Refusing != "" {
		if allowed = min(allowed, f.Spared); allowed == 0 {
			return
		}
	}
	before := min(allowed, c.SettledBefore, c.Imports.HeldAt(), c.Clock.Add(-c.Settings.CloseDelay)).Floor()
	if !c.Upgraded {
		c.noteSkippedV2(f, c.CloseBefore, before)
	}
	c.allowClosing(before)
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
