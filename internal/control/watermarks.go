package control

import (
	"slices"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/lease"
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

// fleet sums up the active logs' reports.
type fleet struct {
	settled, closed   hop.Time
	holdAll, holdLive hop.Time
	skipped, furthest hop.Time
	sources, quiet    int
	seen              lease.Position
	paused            bool
}

func (c *core) fleet() fleet {
	f := fleet{
		settled: hop.Forever, closed: hop.Forever, holdAll: hop.Forever, holdLive: hop.Forever, skipped: hop.Forever,
		seen: c.Position,
	}
	for _, log := range c.Logs {
		if !log.Active {
			continue
		}
		r := &log.Report
		f.settled, f.closed, f.seen = min(f.settled, r.Settled), min(f.closed, r.Closed), min(f.seen, r.Seen)
		f.holdAll, f.holdLive = min(f.holdAll, r.HoldAll), min(f.holdLive, r.HoldLive)
		f.skipped, f.furthest = min(f.skipped, r.SkippedFrom), max(f.furthest, r.Furthest)
		f.sources, f.quiet = f.sources+r.Sources, f.quiet+r.Quiet
		f.paused = f.paused || r.Paused || r.Refusing != ""
	}
	return f
}

func (c *core) report(r *Report) {
	if int(r.Log) >= len(c.Logs) {
		return
	}
	old := &c.Logs[r.Log].Report
	if r.Step < old.Step || r.Step == old.Step && r.Seen < old.Seen {
		return
	}
	r.Settled = max(old.Settled, min(r.Settled, c.FixedBefore)).Floor()
	r.Closed = max(old.Closed, min(r.Closed, c.CloseBefore)).Floor()
	for _, n := range r.Notices {
		c.Notices = c.Notices.with(n)
	}
	// A log that held back for a source may pass it over later than the others did.
	c.noteSkipped(r.SkippedFrom, max(old.Closed, c.FinalBefore), r.Closed)
	r.Notices = nil
	c.Logs = slices.Clone(c.Logs)
	c.Logs[r.Log] = &LogState{Active: true, Report: *r, ReportedAt: c.Clock}
	if c.Move != nil && c.Move.To == r.Log && c.Move.ID == r.Adopted {
		c.finishMove()
	}
}

// noteSkipped marks the windows in [from, to) that a source stuck at skipped lacks.
func (c *core) noteSkipped(skipped, from, to hop.Time) {
	c.Notices = c.Notices.with(Notice{Code: SourcesSilent, From: max(from, skipped), To: to})
}

// advance moves each watermark as far as it may go.
func (c *core) advance() {
	f := c.fleet()
	outage := c.Overdue || c.OutagePause > 0
	// Settling goes on while flow logs refuse, since it is what frees their disks.
	c.FixedBefore = max(c.FixedBefore, min(c.leasesCompleteBefore(!outage, f.furthest), c.Clock).Floor())
	c.SettledBefore = max(c.SettledBefore, f.settled)
	c.FinalBefore = max(c.FinalBefore, f.closed)

	c.SkipSilent = f.quiet*massSilenceShare <= f.sources
	hold := f.holdAll
	if c.SkipSilent {
		hold = f.holdLive
	}
	allowed := c.agree(max(0, min(hold, f.furthest)).Floor(), f.seen)
	if outage || f.paused || c.Move != nil {
		return
	}
	if before := min(allowed, c.SettledBefore, c.Clock.Add(-c.Settings.CloseDelay)).Floor(); before > c.CloseBefore {
		c.noteSkipped(f.skipped, c.CloseBefore, before)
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
