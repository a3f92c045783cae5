// Package control is the control group's state machine. It owns the lease table,
// judges the lease sources, decides the watermarks from what the flow logs report,
// and says which log each slot belongs to.
package control

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/lease"
	"github.com/leasemap/leasemap/wire"
)

// Settings are the durations behind the watermarks. Those of the control leader
// are logged, so every node uses the same.
type Settings struct {
	// Slack is how far inferred progress stays behind a source's newest time.
	Slack time.Duration
	// CloseDelay is how far closing stays behind the clock.
	CloseDelay time.Duration
	// Silence is how long a stuck flow source holds windows.
	Silence time.Duration
	// MassSilence replaces Silence while over 1% of the sources are stuck.
	MassSilence time.Duration
	// OutagePause is the longest pause after an outage.
	OutagePause time.Duration
	// FutureLimit is how far ahead of the clock a record may be.
	FutureLimit time.Duration
	// ClockTolerance is how far off a source's clock may be without a notice.
	ClockTolerance time.Duration
	// DuplicateMemory is how long a batch's name is remembered.
	DuplicateMemory time.Duration
	// Retention is how far history reaches back from FinalBefore.
	Retention time.Duration
	// FineRetention is how much of it keeps single windows.
	FineRetention time.Duration
}

// WithDefaults returns s with the default in place of each zero.
func (s Settings) WithDefaults() Settings {
	return Settings{
		Slack:           cmp.Or(s.Slack, 100*time.Second),
		CloseDelay:      cmp.Or(s.CloseDelay, 30*time.Second),
		Silence:         cmp.Or(s.Silence, 5*time.Minute),
		MassSilence:     cmp.Or(s.MassSilence, time.Hour),
		OutagePause:     cmp.Or(s.OutagePause, 5*time.Minute),
		FutureLimit:     cmp.Or(s.FutureLimit, time.Minute),
		ClockTolerance:  cmp.Or(s.ClockTolerance, time.Second),
		DuplicateMemory: cmp.Or(s.DuplicateMemory, 25*time.Hour),
		Retention:       cmp.Or(s.Retention, 30*24*time.Hour),
		FineRetention:   cmp.Or(s.FineRetention, 24*time.Hour),
	}
}

// A View is the control state as of one position. It is immutable, and shares what
// did not change with the view before it. Watermarks are whole windows, never
// retreat, and are 0 until they start.
type View struct {
	Position lease.Position
	// Clock is the cluster's clock at the newest tick. It retreats only if the
	// cluster's clock was set back by seconds.
	Clock    hop.Time
	Settings Settings

	// FixedBefore is the time before which no later entry changes an owner or a
	// route: an older event that comes now counts only from here on.
	FixedBefore hop.Time
	// SettledBefore is the least that the active logs have settled.
	SettledBefore hop.Time
	// CloseBefore is how far the logs may close. Each also stays behind its own
	// sources, passing over the silent ones only if SkipSilent is set.
	CloseBefore hop.Time
	SkipSilent  bool
	// FinalBefore is the least that the active logs have closed.
	FinalBefore hop.Time
	// PausedFor is what is left of the pause that follows an outage of the control group.
	PausedFor time.Duration

	// Logs is indexed by log number. No element is nil.
	Logs []*LogState
	// Slots gives the log of each slot.
	Slots *[wire.Slots]uint16
	// Move is the slot move under way, or nil. Closing waits for it.
	Move *SlotMove

	// LeaseSources is sorted by name.
	LeaseSources []api.Source
	// Notices is sorted by From.
	Notices []Notice
	// Handovers is how many acquires of about the last minute gave an address that had
	// been leased to a new tenant.
	Handovers int
}

// ExpiredBefore is the time before which history is gone, or 0.
func (v *View) ExpiredBefore() hop.Time { return expiredBefore(v.FinalBefore, v.Settings) }

func expiredBefore(final hop.Time, s Settings) hop.Time {
	return max(0, final.Add(-s.Retention)).Floor()
}

// NoticesIn returns the notices that touch [from, to).
func (v *View) NoticesIn(from, to hop.Time) []Notice {
	var found []Notice
	for _, n := range v.Notices {
		if n.From < to && n.To > from {
			found = append(found, n)
		}
	}
	return found
}

// LogState is what control knows of one flow log.
type LogState struct {
	// Active logs count toward the watermarks. The cluster's first logs are active
	// from the start, and later ones from their first report.
	Active bool
	// Report is the newest, without its notices.
	Report Report
	// ReportedAt is the cluster's clock when it came, or 0 if none has.
	ReportedAt hop.Time
}

// A SlotMove hands Slots from one log to another. It is done, and View.Slots
// changes, when log To reports Adopted == ID. IDs count from 1.
type SlotMove struct {
	ID       uint64
	From, To uint16
	Slots    []uint16
}

// A Report sums up a flow log for the watermarks. Its leader submits one about
// twice a second, or once a second when idle.
type Report struct {
	_   struct{} `cbor:",toarray"`
	Log uint16
	// Step is the log's newest step. A report with a lower one than the last is ignored.
	Step uint64
	// Seen is the position of a view that the log read before it summed up its
	// sources. It shows that the report is newer than that entry.
	Seen lease.Position
	// Settled and Closed are as of a step that every shard has applied.
	Settled, Closed hop.Time
	// OldestPosition is the least position that the log may still ask the table about.
	OldestPosition lease.Position

	// Sources counts those that hold windows: not ended, retired or abandoned. Of
	// them, Quiet have not advanced for half of Silence and Silent for all of it.
	// Abandoned have not for MassSilence. Time in outages is left out.
	Sources, Quiet, Silent, Abandoned int
	// HoldAll is the least progress of the holding sources, and HoldLive of those
	// not silent. SkippedFrom is the least of the silent and the abandoned. Each
	// is hop.Forever if there are none.
	HoldAll, HoldLive, SkippedFrom hop.Time
	// Furthest is the greatest progress of any source, ended ones too.
	Furthest hop.Time
	// Behind lists the few sources that hold the most.
	Behind []api.Source

	// Paused is set during the pause after an outage. Closing waits for it.
	Paused bool
	// Refusing says why ingest refuses, and is empty if it does not.
	Refusing string
	// CorrectionLag is the age of the oldest lease change not yet applied, and
	// CorrectionBacklog the flows in the blocks that wait.
	CorrectionLag     time.Duration
	CorrectionBacklog int64
	// Flows and LateFlows are the totals stored.
	Flows, LateFlows uint64
	// Notices are the log's recent ones. Repeating them is harmless.
	Notices []Notice
	// Adopted is the ID of the last slot move that this log received.
	Adopted uint64
}
