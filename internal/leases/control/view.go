// Package control is the control group's state machine. It owns the lease table,
// judges the lease sources, decides the watermarks from what the flow logs report,
// and says which log each slot belongs to.
package control

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/imports"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A View is the control state as of one position. It is immutable, and shares what
// did not change with the view before it. Watermarks are whole windows, never
// retreat, and are 0 until they start.
type View struct {
	// Rules is the version by which later entries are applied at least. The cluster has reached it, so a node may write its formats.
	Rules   compat.Version
	results []lateResult

	Position lease.Position
	// Epoch is that of the services' names.
	Epoch hop.Epoch
	// Clock is the cluster's clock at the newest tick. It retreats only if the
	// cluster's clock was set back by seconds.
	Clock    hop.Time
	Settings Settings

	ExpectedFailures ExpectedFailures

	// FixedBefore is the time before which no later entry changes an owner or a
	// route: an older event that comes now counts only from here on.
	FixedBefore hop.Time
	// Doubts has the exceptions: what the lease sources that are passed over may still change.
	Doubts *lease.Doubts
	// SettledBefore is the least that the active logs have settled.
	SettledBefore hop.Time
	// CloseBefore is how far the logs may close. Each also stays behind its own
	// sources, passing over the silent ones only if SkipSilent is set.
	CloseBefore hop.Time
	SkipSilent  bool
	// StartedAt is when the cluster was founded or restored, or 0 if an earlier release did that.
	StartedAt hop.Time
	// Restored says which of the two it was.
	Restored bool
	// BeganAt is what CloseBefore is until the cluster first closes a window: 0, unless it was restored.
	BeganAt hop.Time
	// TargetsFrom is the time from which rows have targets. Some replicas may have sealed earlier windows under
	// a release that had none, so all must do without.
	TargetsFrom hop.Time
	// UntargetedBefore, a whole minute, is how far some replica's files lack targets that others' may have. None counts before it.
	UntargetedBefore hop.Time
	// MatchingFrom is the time from which no good record cancels a failed or undirected one. Earlier windows keep the rule of release 0.5.1.
	MatchingFrom hop.Time
	// ProxiesFrom is the time from which a proxy is followed only as declared. Earlier windows may have flows that release 0.5.1 counted, and keep its rule.
	ProxiesFrom hop.Time
	// UpgradedAt is past all that the cluster can have counted or judged by the rules of release 0.6.0, or 0 if it never had those.
	UpgradedAt hop.Time
	// FinalBefore is the least that the active logs have closed.
	FinalBefore hop.Time
	// Caps keep the windows with parked flows from being published as settled or final. See Published.
	Caps hop.Caps
	// LateCap goes with CloseBefore. See LateBefore.
	LateCap hop.Cap
	// PausedFor is what is left of the pause that follows an outage of the control group.
	PausedFor time.Duration

	// Active says, by log number, which flow logs count toward the watermarks. The
	// cluster's first logs do from the start, and later ones from their first report.
	Active []bool
	// Fleet is the sum of the active logs' newest reports, with only the gaps of their notices. Mute
	// lists the logs that have stopped reporting.
	Fleet Report
	Mute  []uint16

	// Slots gives the log of each slot.
	Slots *[wire.Slots]uint16
	// Moving has the slot moves under way, and closing waits for them. LastMove is the ID
	// of the newest that began.
	Moving   []SlotMove
	LastMove uint64

	// Announcements has the expected probes that some flow log may have yet to declare.
	Announcements []Announcement

	// Layout spreads hops over the shards. No later one differs from it before LayoutBefore.
	// It is empty until a cluster from version 1 of the format has ticked.
	Layout       hop.Layout
	LayoutBefore hop.Time

	// WatchedSpans has the windows that flow sources have vouched for. From WatchingFrom
	// on, a source is watching still; it is hop.Forever if none is. See Watched.
	WatchedSpans progress.Spans
	WatchingFrom hop.Time
	Unprobed     Unprobed

	// LeaseSources is sorted by name.
	LeaseSources []api.Source
	// Unfit names those whose news is being refused, since the table is full.
	Unfit []string
	// Awaited has those of them that have gone quiet or fallen behind.
	Awaited []api.Awaited
	// ImportHolds has the holds of Imports, as the lease sources that users see.
	Imports     imports.Table
	ImportHolds []api.Source
	// Notices lacks the gaps that may yet be filled; see NoticesIn.
	Notices   Notices
	Alarms    []Alarm
	Unvouched []Unverified
	Catalogue Catalogue
	// Regions is zero unless the cluster is one. Its own lease sources, passed over or not, are then complete before
	// OwnLeasesBefore. That depends on no peer's watermarks, so regions that wait for it never wait in a circle.
	Regions         Regions
	OwnLeasesBefore hop.Time
	// OwnAwaited is nil, or what those of them that are awaited may still change. The rest are complete before RestBefore.
	OwnAwaited *lease.Doubts
	RestBefore hop.Time
	// Copies has one for each peer that is not retired, by its name.
	Copies map[string]Copy
	// Handovers is how many acquires of about the last minute gave an address that had
	// been leased to a new tenant.
	Handovers int
	// Names is how many services have a name.
	Names int
}

// ExpiredBefore is the time before which history is gone, or 0.
func (v *View) ExpiredBefore() hop.Time { return v.Settings.ExpiredBefore(v.PublishedFinal()) }

// A Span is the event times in [From, To).
type Span = progress.Span

// Watched returns the parts of [from, to) in which the cluster had a flow source, in
// order. They are whole windows, unless from or to cuts them. A source that is live
// counts as watching without end, so to should not lie in the future.
func (v *View) Watched(from, to hop.Time) []Span {
	return v.WatchedSpans.Within(from, to).With(Span{From: max(from, v.WatchingFrom), To: to})
}

// NoticesIn returns the notices that touch [from, to), sorted by From. They include the
// gaps between a source's runs in open windows, which later batches may take away.
func (v *View) NoticesIn(from, to hop.Time) []Notice {
	touches := func(n Notice) bool { return n.From < to && n.To > from }
	var found Notices
	for _, n := range v.Notices {
		if touches(n) {
			found = append(found, n)
		}
	}
	for _, gap := range v.Fleet.Gaps {
		if touches(gap) {
			found = found.With(gap)
		}
	}
	return found
}
