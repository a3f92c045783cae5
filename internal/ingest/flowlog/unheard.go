package flowlog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A log that is healthy can still have senders that it does not hear, through no fault of theirs.
// This file holds windows for them.

// An Absence describes the nodes that the cluster does not hear from, or that are far behind it. Such a node
// may be running, and refusing the probes that can reach no other.
type Absence struct {
	Nodes []AbsentNode
	// GivenUp names those whose copies are rebuilt elsewhere, and whose machines can't be reached.
	// Such a node's cut counts from when it fell silent. A drain makes it CutOff, and is no new partition.
	GivenUp []string
	// Drained names those that an operator has taken out of use.
	Drained []string
	// WrittenOff names all that are drained, whether or not their machines can be reached.
	WrittenOff []string
	// Parting says that one of them still serves some probes, and may refuse any from now on.
	Parting bool
	// Stranded says that this node is the one that is out of touch, so it can't tell who else is.
	// Its log may well go on, while the rest of the cluster refuses that log's sources.
	Stranded bool
}

// An AbsentNode is one of them.
type AbsentNode struct {
	Name string
	// Since is the cluster's clock when it was last heard, or 0 if that is unknown.
	Since hop.Time
	// CutOff says that its machine can't be reached at all, and that it has not been given up.
	CutOff bool
}

// cutNoticed is the most time from a partition until a node is known to be CutOff.
const cutNoticed = 15 * time.Second

// goneBefore names the nodes whose absence was known by a time.
func (a Absence) goneBefore(t hop.Time) []string {
	names := []string{}
	for _, node := range a.Nodes {
		if node.Since != 0 && node.Since < t.Add(-cutNoticed) {
			names = append(names, node.Name)
		}
	}
	return names
}

// describe puts the absence in a count, given the nodes that were away at the last.
func (a Absence) describe(c *countCommand, before []string) {
	for _, node := range a.Nodes {
		if c.Away = append(c.Away, node.Name); !slices.Contains(before, node.Name) || a.Parting && node.Since == 0 {
			c.Gone = append(c.Gone, node.Name)
		}
	}
	c.Absent, c.Parted, c.Drained, c.Down = len(c.Away) > 0, len(c.Gone) > 0, a.Drained, c.Down || a.Stranded
}

// shareAbsence prolongs the wait for a source that an absent node may be refusing.
//
// Invariant: a source's wait outlasts the absence of every node that went while it was advancing, and no other's. It compares
// no times, which excused waits would shift. An announced probe may be at any absent node that is still in use.
func (s *state) shareAbsence(src *source, c *countCommand) {
	if src.Grace == 0 && src.CutBy != nil {
		src.CutBy = nil
	}
	if !c.Absent {
		return
	}
	gone, parted := c.Gone, c.Parted
	if src.onlyAnnounced() {
		gone = slices.DeleteFunc(slices.Clone(c.Away), func(name string) bool { return slices.Contains(c.Drained, name) })
		parted = len(gone) > 0 || c.Away == nil
	}
	exposed := src.Liveness(s.Uptime, s.patience()) == progress.Advancing || src.onlyAnnounced() && src.Grace > 0
	if exposed && (src.Grace == 0 || src.CutBy != nil) {
		for _, name := range gone {
			if !slices.Contains(src.CutBy, name) {
				src.CutBy = append(slices.Clip(src.CutBy), name)
			}
		}
	}
	// Counts up to version 5 name no nodes, and a wait that began by one goes on while any is away.
	if src.CutBy == nil || slices.ContainsFunc(src.CutBy, func(name string) bool { return slices.Contains(c.Away, name) }) {
		src.ShareAbsence(s.Uptime, s.patience(), parted)
	}
}

// A partition is what a leader knows of the last spell in which a node was cut off.
type partition struct {
	// from is the cluster's clock before it began. The others are uptimes.
	from            hop.Time
	firstAt, lastAt time.Duration
}

func (p partition) holds(s *control.Settings) bool { return p.lastAt-p.firstAt < s.OutagePause }

// partitionHold returns the time past which nothing may close, since a probe that has started beyond a
// partition is unknown to the log. Such a probe gets the close delay once it can be heard.
// Each node has its own spell, so that one whose machine stays off spends no other's.
func (l *leader) partitionHold(s *control.Settings) hop.Time {
	now, clock, absence := l.now(), l.m.state.Clock, l.m.cfg.Cluster.Absence()
	for _, node := range absence.Nodes {
		givenUp := slices.Contains(absence.GivenUp, node.Name)
		if !node.CutOff && !givenUp {
			continue
		}
		p, found := l.partitions[node.Name]
		if !found {
			// A node may be cut off long after it stopped. Only a leader that saw the change knows when.
			since := min(cmp.Or(node.Since, clock), clock)
			if now-l.since > cutNoticed && !givenUp {
				since = clock
			}
			p = partition{from: since.Add(-cutNoticed), firstAt: now - time.Duration(clock-since)}
		}
		p.lastAt = now
		l.partitions[node.Name] = p
	}
	hold := hop.Forever
	for name, p := range l.partitions {
		if now-p.lastAt > s.CloseDelay {
			delete(l.partitions, name)
		} else if p.holds(s) {
			hold = min(hold, p.from)
		}
	}
	return hold
}

// explainHold is what status says while partitionHold keeps windows open.
func (l *leader) explainHold(s *control.Settings) string {
	var names []string
	a := l.m.cfg.Cluster.Absence()
	for _, node := range a.Nodes {
		if node.CutOff || slices.Contains(a.GivenUp, node.Name) && l.partitions[node.Name].holds(s) {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return fmt.Sprintf("finality waits up to %v for probes that may have started beyond a partition, which has just ended", s.CloseDelay)
	}
	return fmt.Sprintf("finality waits up to %v for probes that may have started beyond a partition, since the machine of %s can't be reached",
		s.OutagePause, strings.Join(names, " and of "))
}

// unheardFrom returns the time from which answers must warn of unknown probes, or 0. A node whose machine refuses connections
// holds no window, since most such nodes are stopped. But a firewall that rejects looks the same, so answers
// warn for as long as a partition would hold.
func (a Absence) unheardFrom(clock hop.Time, s *control.Settings) (from hop.Time) {
	for _, node := range a.Nodes {
		if away := time.Duration(clock - node.Since); away > cutNoticed && away < s.OutagePause && !slices.Contains(a.Drained, node.Name) {
			from = earliest(from, node.Since.Add(-cutNoticed))
		}
	}
	return from
}

// outOfReachFrom returns the time from which windows must keep a notice of unknown probes, or 0. It takes over where the hold
// and the warning end, and lasts until the node is back, drained or removed. A node that went at no known time counts from what is open.
func (l *leader) outOfReachFrom(s *control.Settings) (from hop.Time) {
	a := l.m.cfg.Cluster.Absence()
	for _, node := range a.Nodes {
		switch p, cut := l.partitions[node.Name]; {
		case slices.Contains(a.WrittenOff, node.Name):
		case node.Since == 1:
			from = earliest(from, max(l.m.state.lateBefore(), 1))
		case cut && !p.holds(s):
			from = earliest(from, max(p.from, 1))
		case node.Since != 0 && time.Duration(l.m.state.Clock-node.Since) >= max(s.OutagePause, cutNoticed):
			from = earliest(from, max(node.Since.Add(-cutNoticed), 1))
		}
	}
	return from
}

// outOfReach returns the notice for the windows from a result of outOfReachFrom up to a time. It may mark none.
func outOfReach(from, to hop.Time) control.Notice {
	return control.NewNotice(control.NodeOutOfReach, "", progress.Span{From: cmp.Or(from, to), To: to})
}

// holdForUnheard makes a report hold the windows that unknown probes may have flows for.
func (l *leader) holdForUnheard(r *control.Report, view *control.View) {
	s, now := l.m.state, l.now()
	hold := max(s.lateBefore(), l.partitionHold(&view.Settings))
	if hold < min(r.HoldLive, view.FixedBefore) {
		r.Troubles = append(slices.Clip(r.Troubles), l.explainHold(&view.Settings))
	}
	if hold != hop.Forever {
		r.Unheard = max(hold, 1)
	}
	r.Unheard = earliest(r.Unheard, l.m.cfg.Cluster.Absence().unheardFrom(s.Clock, &view.Settings))
	r.Gaps = r.Gaps.With(outOfReach(l.outOfReachFrom(&view.Settings), s.Clock)).Within(control.MaxGaps)
	r.HoldAll, r.HoldLive = min(r.HoldAll, hold), min(r.HoldLive, hold)
	if view.CloseBefore == view.BeganAt && s.replacesACluster() {
		l.replacedAt = cmp.Or(l.replacedAt, now)
		r.Paused = r.Paused || now-l.replacedAt < view.Settings.OutagePause
	}
}

// overtakers is more than the batches of a run that get ahead of its first, as it starts.
const overtakers = 8

// began returns when the log began, or later by as long as it has been down.
func (s *state) began() hop.Time { return s.Clock.Add(-s.Uptime) }

// replacesACluster reports whether a live probe has sent its first batch elsewhere, if at all: it was at work
// well before this log was, or has sent others that show it. The rest of its fleet may yet come, with their spools.
func (s *state) replacesACluster() bool {
	began := s.began()
	older := func(r run) bool {
		before := func(t hop.Time) bool { return r.Watch.Said != 0 && r.Watch.Said < t }
		return !r.Stored.has(1) && (before(began.Add(-s.Settings.CloseDelay)) || len(r.Stored) > 0 && (before(began) || r.Stored[0].First > overtakers))
	}
	return slices.ContainsFunc(s.Sources, func(src *source) bool {
		return src.State == api.SourceActive && src.Skew.Right && slices.ContainsFunc(src.Runs, older)
	})
}
