package control

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// namedBehind is how many sources of each Standing the sum of the reports names.
const namedBehind = 10

// A Report sums up a flow log for the watermarks. Its leader sends one to control's about
// twice a second, or once a second when idle. Only the sum of all logs' reports is logged.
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

	// Sources counts those that may hold windows. Of them, Quiet are progress.Stuck or
	// Silent, and Silent the latter. Abandoned counts those that are progress.PassedOver.
	Sources, Quiet, Silent, Abandoned int
	// HoldAll is the least progress of the Sources, and HoldLive of those not silent.
	// Each is hop.Forever if there are none.
	HoldAll, HoldLive hop.Time
	// SkippedFrom counts only in the entries of earlier releases; see earlier.go.
	SkippedFrom hop.Time
	// Furthest is the greatest progress of any source, ended ones too.
	Furthest hop.Time
	// Behind lists the few sources of each Standing that hold the most.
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
	// Notices are those that the log has not yet seen in a view.
	Notices Notices
	// Adopted is the ID of the last slot move that this log received.
	Adopted uint64

	// Onsets says when the Quiet sources got stuck.
	Onsets progress.Onsets
	// Watched has the windows that the log's sources have vouched for, unless they are
	// final. WatchingFrom is the earliest that a live one goes on from, or hop.Forever.
	Watched      progress.Spans
	WatchingFrom hop.Time
	// Gaps marks the open windows between a source's runs. Batches that are still on their
	// way may fill those, so they become Notices only as the windows close. So do the windows in which a node is out of reach.
	Gaps Notices
	// DiskLasts is how long the leader's disk would take flows if none were to settle, or 0
	// if it is not filling. In the sum it is the least.
	DiskLasts time.Duration
	// Waiting says why streams wait long for credit, if any do. Unlike Refusing that pauses
	// nothing: HoldAll and HoldLive count those streams as sources.
	Waiting string
	// Troubles are the faults of senders that the leader's node is working around.
	Troubles []string
	// Newest is the time of the latest flow that any source has sent.
	Newest hop.Time
	// DiskShort says that some node's disk wants no more flows.
	DiskShort bool
	// Spared is how far windows may close although the log is Paused or Refusing, since no
	// sender that it has kept out has flows before then. It is hop.Forever if the log is neither.
	Spared hop.Time
	// Unheard is the time from which probes beyond a partition may have flows, or 0 while none is awaited.
	Unheard hop.Time
	// Given counts the sources that the log is handing over. It goes on reporting them until the move has
	// ended, so that they never stop holding windows. The sum has only how many two logs have reported.
	Given Given
	// Caps go with Settled and Closed.
	Caps   hop.Caps
	Parked Parked
	// Lagging has the Silent and Abandoned sources, and the others that are Quiet or trail the clock by over SourceLag.
	Lagging Lagging
	// MaxStreams is how many probes the leader's node has files for, or 0 if that is not known. In the sum it is the least.
	MaxStreams int
	// ParkRoom is by how much one copy of all ledgers could grow before the leader's disk held nothing else of the flow logs', or 0 if that is not known. In the sum it is the least.
	ParkRoom int64
	// Fast counts the Sources that are not Silent, and whose last request's clock was over FastClock ahead.
	Fast int
}

// Given is how many sources that have not stopped are in a slot move.
type Given struct {
	_       struct{} `cbor:",toarray"`
	Move    uint64
	To      uint16
	Sources int
}

// FastClock is how far ahead a sender's flows are dated once answers lack them for too long to be fresh.
const FastClock = 5 * time.Second

// AllClocksAreAhead reports whether every flow source at work has a fast clock. Either they or the nodes are wrong, and
// the present's calls are dated after the present in both cases.
func (r *Report) AllClocksAreAhead() bool { return r.Fast > 0 && r.Fast == r.Sources-r.Silent }

// MaxGaps bounds Report.Gaps, which every tick repeats.
const MaxGaps = 16

// maxTroubles bounds the Troubles of a sum likewise.
const maxTroubles = 10

// MarshalCBOR ends at MaxStreams, as release 0.6.0 requires, unless the rest is in use.
func (r Report) MarshalCBOR() ([]byte, error) { return codec.EncodeGrown(&r, 39) }

// UnmarshalCBOR also reads the reports of earlier releases, which end at Adopted.
func (r *Report) UnmarshalCBOR(data []byte) error {
	type fields Report
	return codec.DecodeGrown(data, (*fields)(r))
}

// A Load says what a flow log's leader has carried since its last report.
type Load struct {
	_ struct{} `cbor:",toarray"`
	// Node is the member that leads the log, and has for Led.
	Node uint32
	Led  time.Duration
	// CPU is the time that the node's process had used at its Uptime, or 0 if it can't tell.
	CPU, Uptime time.Duration
	// Backlog is how long the log's oldest count has waited for a worker to finish it.
	Backlog time.Duration
	// Flows has the flows taken in the last Elapsed, by slot.
	Flows   map[uint16]int64
	Elapsed time.Duration
}

// MethodReport is the call that takes the result of EncodeReport to control's leader.
const MethodReport = 1

type reportCall struct {
	_      struct{} `cbor:",toarray"`
	Report Report
	Load   Load
}

// EncodeReport returns the request for MethodReport.
func EncodeReport(r Report, load Load) []byte {
	return codec.Append(nil, reportCall{Report: r, Load: load})
}

// Hold returns the progress that closing waits for.
func (r *Report) Hold(skipSilent bool) hop.Time {
	if skipSilent {
		return r.HoldLive
	}
	return r.HoldAll
}

// sumOf returns what is logged of all the given logs' reports together.
func sumOf(reports []*Report) Report {
	sum := *reports[0]
	sum.Log, sum.Step, sum.Adopted, sum.Behind = 0, 0, 0, slices.Clone(sum.Behind)
	sum.Notices, sum.Onsets, sum.Watched = nil, nil, nil // The board deals with these.
	sum.Lagging = slices.Clone(sum.Lagging)
	for _, r := range reports[1:] {
		for _, zone := range r.Lagging {
			sum.Lagging.Add(zone)
		}
		sum.Seen, sum.OldestPosition = min(sum.Seen, r.Seen), min(sum.OldestPosition, r.OldestPosition)
		sum.Settled, sum.Closed = min(sum.Settled, r.Settled), min(sum.Closed, r.Closed)
		sum.HoldAll, sum.HoldLive = min(sum.HoldAll, r.HoldAll), min(sum.HoldLive, r.HoldLive)
		sum.SkippedFrom, sum.Furthest = min(sum.SkippedFrom, r.SkippedFrom), max(sum.Furthest, r.Furthest)
		sum.Sources, sum.Quiet = sum.Sources+r.Sources, sum.Quiet+r.Quiet
		sum.Silent, sum.Abandoned = sum.Silent+r.Silent, sum.Abandoned+r.Abandoned
		sum.Paused, sum.Refusing = sum.Paused || r.Paused, cmp.Or(sum.Refusing, r.Refusing)
		sum.Waiting, sum.Troubles = cmp.Or(sum.Waiting, r.Waiting), slices.Concat(sum.Troubles, r.Troubles)
		sum.CorrectionLag, sum.CorrectionBacklog = max(sum.CorrectionLag, r.CorrectionLag), sum.CorrectionBacklog+r.CorrectionBacklog
		sum.Flows, sum.LateFlows = sum.Flows+r.Flows, sum.LateFlows+r.LateFlows
		sum.Caps, sum.Parked.Flows, sum.Parked.Bytes = sum.Caps.And(r.Caps), sum.Parked.Flows+r.Parked.Flows, sum.Parked.Bytes+r.Parked.Bytes
		sum.Behind = append(sum.Behind, r.Behind...)
		sum.DiskLasts = min(cmp.Or(sum.DiskLasts, r.DiskLasts), cmp.Or(r.DiskLasts, sum.DiskLasts))
		sum.ParkRoom, sum.Fast = min(cmp.Or(sum.ParkRoom, r.ParkRoom), cmp.Or(r.ParkRoom, sum.ParkRoom)), sum.Fast+r.Fast
		sum.MaxStreams = min(sum.MaxStreams, r.MaxStreams)
		sum.WatchingFrom, sum.Newest = min(sum.WatchingFrom, r.WatchingFrom), max(sum.Newest, r.Newest)
		sum.DiskShort, sum.Spared = sum.DiskShort || r.DiskShort, min(sum.Spared, r.Spared)
		sum.Unheard = min(cmp.Or(sum.Unheard, r.Unheard), cmp.Or(r.Unheard, sum.Unheard))
		for _, gap := range r.Gaps {
			sum.Gaps = sum.Gaps.With(gap).Within(MaxGaps)
		}
	}
	sum.Given = Given{}
	for _, giver := range reports {
		if g := giver.Given; g.Sources > 0 && slices.ContainsFunc(reports, func(r *Report) bool { return r.Log == g.To && r.Adopted >= g.Move }) {
			sum.Given.Sources += g.Sources
		}
	}
	sum.Troubles = slices.Compact(slices.Sorted(slices.Values(sum.Troubles))) // A node may lead several logs.
	sum.Troubles = sum.Troubles[:min(len(sum.Troubles), maxTroubles)]
	slices.SortFunc(sum.Behind, ByProgress)
	var named [Standings]int
	sum.Behind = slices.DeleteFunc(sum.Behind, func(s api.Source) bool {
		n := &named[StandingOf(s.State == api.SourceSilent, s.Stated)]
		*n++
		return *n > namedBehind
	})
	return sum
}

// ByProgress orders sources with the one that holds the most first.
func ByProgress(a, b api.Source) int {
	return cmp.Or(a.Progress.Compare(b.Progress), strings.Compare(a.Name, b.Name))
}

// A Standing is a class of flow sources whose progress can be compared. Inferred progress
// trails by the slack, so in one ranking healthy sources would hide a stuck one that states its own.
type Standing int

const (
	inferred Standing = iota
	stating
	silenced
	// Standings is how many there are.
	Standings
)

// StandingOf returns a flow source's Standing.
func StandingOf(silent, stated bool) Standing {
	switch {
	case silent:
		return silenced
	case stated:
		return stating
	}
	return inferred
}
