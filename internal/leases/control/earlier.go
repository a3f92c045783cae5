package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// This file reads the snapshots of earlier releases, and replays their entries. Those must
// move the watermarks exactly as they did, because lease verdicts, archive files and the
// flow logs' slots were built on the results.
//
// In version 1 of the format each report was an entry, and applying a tick planned slot
// moves. Up to version 2, control itself decided to pass silent sources over and marked the
// windows, and a lease request's clock was judged alone.

const (
	v1MoveSlots   = wire.Slots / 8
	v1MoveSpacing = 3 * time.Second
	v1FreshReport = 3 * time.Second
)

// earlier is the part of the state that serves those releases.
type earlier struct {
	// Upgraded is set by the first tick of a later release.
	Upgraded bool
	// Logs is kept until the first tick after version 1.
	Logs []logState `cbor:",omitempty"`
	// These are only ever read from a snapshot.
	Move                *SlotMove     `cbor:",omitempty"`
	Served, OutagePause time.Duration `cbor:",omitempty"`
}

// convert brings a snapshot to the present version, if it has an earlier one.
func (s *state) convert() {
	if s.Version == 0 {
		for _, log := range s.Logs {
			s.Active = append(s.Active, log.Active)
		}
		if s.Move != nil {
			s.Moving, s.Move = []SlotMove{*s.Move}, nil
		}
		if slices.ContainsFunc(s.Logs, func(log logState) bool { return log.Active }) {
			s.Fleet = sumLogs(s.Logs)
		}
		s.Version = 2
	}
	if s.Version == 2 {
		s.Uptime, s.Paused, s.Served, s.OutagePause = s.Served, s.OutagePause, 0, 0
		for i := range s.Sources {
			s.Sources[i].Unbroken = s.Sources[i].Newest
		}
		s.Version = 3
	}
	if s.Version >= 3 && s.Version <= 7 {
		s.Version = 8
	}
}

// replaying reports whether the entry that is being applied is of release 0.4.0 or earlier.
func (s *state) replaying() bool { return s.Rules < 5 }

// beforeClaims reports whether it is of release 0.4.1 or earlier.
func (s *state) beforeClaims() bool { return s.Rules < 6 }

// firstClaims reports whether it is of release 0.5.0 or earlier.
func (s *state) firstClaims() bool { return s.Rules < 7 }

// beforeScopes reports whether it is of release 0.5.1 or earlier.
func (s *state) beforeScopes() bool { return s.Rules < 8 }

// beforeTurns reports whether it is of release 0.6.0 or earlier, or of a cluster that has yet to finalize its upgrade from that.
func (s *state) beforeTurns() bool { return s.Rules < int(compat.Second) }

// startUnsureRoutes comes before an entry with some rules. Those releases took a route for sure beside a removal.
// Some replicas may have sealed the windows that had closed by the upgrade under them, so all must go by that there.
func (c *core) startUnsureRoutes(rules int) {
	switch {
	case !c.beforeScopes():
	case rules < 8:
		c.table.CountUnsureFrom(hop.Forever)
	default:
		c.table.CountUnsureFrom(c.CloseBefore)
	}
}

// adoptRetirements takes every source that release 0.6.0 has retired for gone, since nothing recorded which of them were.
func (c *core) adoptRetirements() {
	for i := range c.Sources {
		s := &c.Sources[i]
		s.RetiredGone = s.State == api.SourceRetired && !s.isImport()
		s.PoolsFreed = s.PoolsFreed || s.Reserves // Its next request reserves its single addresses too.
	}
}

// guessedGaps is what release 0.5.1 kept of a source's gaps. Snapshots share the slices.
type guessedGaps struct {
	// UnsentTime has the open times between its runs, in which it was taken to have had tenants only within its Reach.
	UnsentTime progress.Spans `cbor:",omitempty"`
	Reach      lease.Reach    `cbor:",omitzero"`
	// LostTime has the open times in which it may have had tenants that only another cluster has heard of.
	LostTime progress.Spans `cbor:",omitempty"`
}

// adoptGaps comes before the first entry of a later release. No source has a scope yet, so they have every address.
func (c *core) adoptGaps() {
	for i := range c.Sources {
		s := &c.Sources[i]
		s.Gaps, s.guessedGaps = []gap{{Cause: lostGap, Times: s.LostTime}, {Cause: restartGap, Times: s.UnsentTime}}, guessedGaps{}
	}
}

// replayReach follows a request of that release.
func (c *core) replayReach(s *leaseSource, r *leaseRequest) {
	switch {
	case c.firstClaims() || !c.beforeScopes():
	case r.inEpoch():
		s.Reach = s.Reach.WithClaims(&r.Batch)
	case !r.isImported():
		s.Reach = s.Reach.With(&r.Batch)
	}
}

func (c *core) replayLostTime(since lease.Extent, s *leaseSource, lost Span) bool {
	return c.noteGap(c.table.DoubtReach(c.Position, since, s.Name, lease.Reach{}, lost.From, lost.To), s, lostGap, lost)
}

func (c *core) replayUnsentSince(since lease.Extent, s *leaseSource, unsent Span) bool {
	return c.noteGap(c.table.DoubtReach(c.Position, since, s.Name, s.Reach, unsent.From, unsent.To), s, restartGap, unsent)
}

func (c *core) replayUnsentTime(s *leaseSource, unsent Span) {
	s.Reach, s.UnsentTime = c.table.WidenReach(s.Reach, s.Name), s.UnsentTime.With(unsent)
	if c.replayUnsentSince(lease.Extent{}, s, unsent) || c.table.WouldDoubtReach(s.Name, s.Reach, s.reached(), c.FixedBefore) {
		c.note(NewNotice(LeasesUnwatched, s.Name, Span{From: s.reached(), To: c.FixedBefore}))
	}
}

func (c *core) replayNews(since lease.Extent, s *leaseSource) {
	s.LostTime, s.UnsentTime = s.LostTime.Within(c.FixedBefore, hop.Forever), s.UnsentTime.Within(c.FixedBefore, hop.Forever)
	for _, lost := range s.LostTime {
		c.replayLostTime(since, s, lost)
	}
	for _, unsent := range s.UnsentTime {
		c.replayUnsentSince(since, s, unsent)
	}
}

// targetsFrom is View.TargetsFrom. While the entries of those releases are replayed, it is past all that is final.
func (s *state) targetsFrom() hop.Time {
	if s.beforeClaims() {
		return s.CloseBefore
	}
	return s.TargetsFrom
}

// EncodeUntargeted returns the entry that raises View.UntargetedBefore.
func EncodeUntargeted(before hop.Time) []byte { return entry{Untargeted: before}.encode() }

// matchingFrom is to View.MatchingFrom as targetsFrom is to View.TargetsFrom.
func (s *state) matchingFrom() hop.Time {
	if s.beforeScopes() {
		return s.CloseBefore
	}
	return s.MatchingFrom
}

// proxiesFrom is View.ProxiesFrom. During the replay it is past the latest flow that a node can have taken.
func (s *state) proxiesFrom() hop.Time {
	if s.beforeScopes() && s.Clock != 0 {
		return s.Clock.Add(s.Settings.FutureLimit).Window().End()
	}
	return s.ProxiesFrom
}

// adoptRules comes before the first entry of a release after 0.4.0. Replicas began the replay at different
// snapshots, so whatever version 4 did not store is worked out here from what it did.
func (c *core) adoptRules() { c.table.AdoptNetworks() }

// upgrade ends the replay of versions 1 and 2. Replicas began it at different snapshots, so whatever a replayed
// entry sets otherwise than its release did is set again here, alike on all of them.
func (c *core) upgrade() {
	s := &c.state
	if s.Upgraded {
		return
	}
	c.table.Upgrade()
	s.earlier = earlier{Upgraded: true}
	s.Unsurveyed = max(s.FinalBefore, Span{To: s.Fleet.Furthest}.Windows().To)
	s.Fleet.WatchingFrom = hop.Forever
	for i := range s.Sources {
		s.Sources[i].AdvancedAt = s.Uptime
	}
}

// replay applies an entry of a kind that is no longer written.
func (c *core) replay(e entry) *result {
	switch {
	case e.TickV1 != nil:
		c.tickV1(e.TickV1)
	case e.ReportV1 != nil:
		c.reportV1(e.ReportV1)
	case e.TickV2 != nil:
		c.Logs = nil
		c.digestTick(e.TickV2)
	case e.LeasesV2 != nil:
		return c.leases(e.LeasesV2, c.readClockV2)
	}
	return nil
}

func (c *core) readClockV2(s *leaseSource, r progress.Reading) {
	if r.Offset.Abs() > c.Settings.ClockTolerance {
		c.note(NewNotice(ClockSkew, s.Name, r.Records))
	}
}

func skipsSilentV2(fleet *Report) bool { return fleet.Quiet*100 <= fleet.Sources }

// noteSkippedV2 marks the windows in [from, to) that a report's silent sources lack.
func (c *core) noteSkippedV2(r *Report, from, to hop.Time) {
	c.note(Notice{Code: SourcesSilent, From: max(from, r.SkippedFrom), To: to})
}

func (c *core) tickV1(t *tick) {
	c.tick(t)
	for len(c.Logs) < len(c.Active) {
		c.Logs = append(c.Logs, logState{Active: c.Active[len(c.Logs)]})
	}
	c.Fleet = sumLogs(c.Logs)
}

func (c *core) reportV1(r *Report) {
	if int(r.Log) >= len(c.Logs) {
		return
	}
	log := &c.Logs[r.Log]
	closed := max(log.Report.Closed, c.FinalBefore)
	if !log.take(r, c.Clock, &c.state) {
		return
	}
	for _, n := range r.Notices {
		c.note(n)
	}
	c.noteSkippedV2(r, closed, r.Closed)
	c.activate(r.Log)
	c.Fleet = sumLogs(c.Logs)
	c.finishMove(arrival{ID: r.Adopted, To: r.Log})
}

// planV1 starts to move slots from the log with the most to the one with the fewest.
func (c *core) planV1() {
	if len(c.Logs) == 0 || len(c.Moving) > 0 || c.Uptime < c.MovedAt+v1MoveSpacing || c.Paused > 0 {
		return
	}
	counts := make([]int, len(c.Logs))
	for _, log := range c.Slots {
		counts[log]++
	}
	from, to, active := 0, 0, 0
	for i := range c.Logs {
		if !c.Active[i] {
			continue
		}
		active++
		if counts[i] > counts[from] {
			from = i
		}
		if counts[i] < counts[to] {
			to = i
		}
	}
	ready := func(l *logState) bool {
		return l.ReportedAt.Add(v1FreshReport) >= c.Clock && l.Report.Closed >= c.CloseBefore
	}
	if counts[from]-counts[to] < 2 || !ready(&c.Logs[from]) || !ready(&c.Logs[to]) {
		return
	}
	share := wire.Slots / active
	n := min(v1MoveSlots, max(1, min(counts[from]-share, share-counts[to])))
	move := SlotMove{ID: c.Moves + 1, From: uint16(from), To: uint16(to)}
	for slot, log := range c.Slots {
		if int(log) == from && len(move.Slots) < n {
			move.Slots = append(move.Slots, uint16(slot))
		}
	}
	c.beginMoves(&plan{Moves: []SlotMove{move}, CloseBefore: c.CloseBefore})
}

// sparedTerms returns the time by which a term must have run out to need no confirming, given that of a restore or a restart.
// Releases up to 0.5.1 trusted those, though a release that was lost may have cut them short.
func (c *core) sparedTerms(at hop.Time) hop.Time {
	if c.beforeScopes() {
		return at
	}
	return 0
}

// unvouchStray is what they had in place of the fence. It follows a request whose events are in the table since an extent.
func (c *core) unvouchStray(s *leaseSource, r *leaseRequest, since lease.Extent) {
	if !c.beforeScopes() || !c.wasForOldCluster(r) || !s.Stopped() {
		return
	}
	if events := (lease.Resync{}); c.table.NoteUnconfirmed(events, since, c.RestoredAt, c.RestoredAt) != hop.Forever {
		c.unvouchToo(s, c.table.Unconfirmable(events, s.Name, hop.Forever-1))
	}
}

// upgradedAt is View.UpgradedAt. Until the upgrade is finalized it is past the latest flow that a node can have taken.
func (s *state) upgradedAt() hop.Time {
	if s.beforeTurns() && (s.started() || s.Restored) {
		return s.Clock.Add(s.Settings.FutureLimit).Window().End()
	}
	return s.UpgradedAt
}
