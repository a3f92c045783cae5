package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file is the policy of holds. Only control's leader runs it, and each tick logs the result, so
// a new leader goes on from there, and the policy can change without a rule for replaying old entries.

const (
	// cutNoticed is the most time from a partition until a node's machine is known to be unreachable.
	cutNoticed = 15 * time.Second
	// leastMemory is more than a refused sender waits to try again.
	leastMemory = 30 * time.Second
)

// An AbsentNode is one that the cluster does not hear from, or that is far behind it. It
// may be running, and refusing the probes that can reach no other.
type AbsentNode struct {
	Name string
	// Since is the cluster's clock when it was last heard, or 0 if that is unknown.
	Since hop.Time
	// CutOff says that its machine can't be reached at all, and GivenUp that its copies are rebuilt elsewhere.
	CutOff, GivenUp bool
	// Parting says that it still serves some probes, and may refuse any from now on.
	Parting bool
}

// file returns the hold with a cause and subject. If there is none it adds first, which begins now.
// The result is valid until the next call.
func (b *board) file(first Hold, now hop.Time) *Hold {
	i := slices.IndexFunc(b.holds, func(h Hold) bool { return h.Cause == first.Cause && h.Of == first.Of })
	if i < 0 {
		first.Since, first.FiledAt = cmp.Or(first.Since, now), b.state.Uptime
		i, b.holds = len(b.holds), append(b.holds, first)
	}
	return &b.holds[i]
}

func (b *board) lift(cause api.HoldCause, lapsed func(Hold) bool) {
	b.holds = slices.DeleteFunc(b.holds, func(h Hold) bool { return h.Cause == cause && lapsed(h) })
}

// fileForLog follows a flow log's report. Only its reports lift its holds, so none lapses while it is down.
func (b *board) fileForLog(r *Report, now hop.Time) {
	s, name := b.state, LogName(r.Log)
	if r.Paused {
		b.fileOutage(r.Log, now)
	}
	if r.WaitingFrom != 0 {
		b.file(Hold{Cause: api.HoldCredit, Of: name}, now).From = r.WaitingFrom
	}
	if r.RefusedFrom != 0 || r.Refusing != "" {
		// A refused batch is awaited for as long again as the refusals lasted, since its sender backs off. But
		// only closing may end them, on a full disk. So a batch that is not tried again is forgotten meanwhile.
		h := b.file(Hold{Cause: api.HoldRefusal, Of: name, From: hop.Forever, Recent: hop.Forever, TurnedAt: s.Uptime}, now)
		if s.Uptime-h.TurnedAt >= max(s.Settings.OutagePause, leastMemory) {
			h.From, h.Recent, h.TurnedAt = h.Recent, hop.Forever, s.Uptime
		}
		h.Recent = min(h.Recent, cmp.Or(r.RefusedFrom, hop.Forever))
		h.From, h.Until = min(h.From, h.Recent), s.Uptime+2*refusalGap+min(s.Uptime-h.FiledAt, s.Settings.OutagePause)
	}
	for i := range b.holds {
		if h := &b.holds[i]; h.Cause == api.HoldRefusal { // The pause may have been lowered.
			h.Until = min(h.Until, s.Uptime+2*refusalGap+s.Settings.OutagePause)
		}
	}
	b.lift(api.HoldOutage, func(h Hold) bool { return h.Of == name && !r.Paused })
	b.lift(api.HoldCredit, func(h Hold) bool { return h.Of == name && r.WaitingFrom == 0 })
	b.lift(api.HoldRefusal, func(h Hold) bool { return h.Of == name && !r.Paused && s.Uptime >= h.Until })
}

// fileOutage is for a flow log that is down, or lately was. Nobody saw who tried meanwhile. Without the outage they would
// have been late for what was due, unless another hold stood for them. So the outage takes over the time of each
// hold that may be for this log's senders. It takes none from other logs, or overlapping outages would never end.
func (b *board) fileOutage(log uint16, now hop.Time) {
	s, name := b.state, LogName(log)
	from := min(b.holds.Because(api.HoldPartition, api.HoldNewCluster).From(), b.holds.Because(api.HoldCredit).About(name).From(), s.shutOut().From())
	h := b.file(Hold{Cause: api.HoldOutage, Of: name, From: s.Due}, now)
	h.From = min(h.From, from)
}

// fileForNodes follows the nodes that are absent at a tick. Each has its own holds,
// so a machine that stays off neither spends nor prolongs another's.
func (b *board) fileForNodes(absent []AbsentNode, now hop.Time) {
	s := b.state
	for _, node := range absent {
		since := min(cmp.Or(node.Since, now), now)
		first := Hold{Cause: api.HoldAbsentNode, Of: node.Name, From: hop.Forever, Since: since, CutAt: now}
		if missed := since.Add(cutNoticed); missed < b.since { // It went under a release that logged no holds.
			first.CutAt = missed
		}
		if away := b.file(first, now); node.Parting {
			away.CutAt = now
		}
		if !node.CutOff {
			continue
		}
		// A machine may be cut off long after its node stopped. Only a leader that saw the change knows when.
		if !node.GivenUp && now > b.since.Add(cutNoticed) {
			since = now
		}
		cut := b.file(Hold{Cause: api.HoldPartition, Of: node.Name, From: since.Add(-cutNoticed), Since: since}, now)
		// A probe from there gets the close delay once it can be heard.
		if cut.Until = s.Uptime + s.Settings.CloseDelay; now >= cut.Since.Add(s.Settings.OutagePause) {
			cut.From = hop.Forever // The hold stays, so that it is not filed again.
		}
	}
	b.lift(api.HoldAbsentNode, func(h Hold) bool {
		return !slices.ContainsFunc(absent, func(n AbsentNode) bool { return n.Name == h.Of })
	})
	b.lift(api.HoldPartition, func(h Hold) bool { return s.Uptime > h.Until })
}

// fileForNewCluster follows the sum of the reports, until the cluster first closes a window.
func (b *board) fileForNewCluster(fleet *Report, now hop.Time) {
	s := b.state
	replaces := fleet.Replaces && s.CloseBefore == s.BeganAt
	if replaces {
		h := b.file(Hold{Cause: api.HoldNewCluster, From: s.CloseBefore}, now)
		if h.Until = h.FiledAt + s.Settings.OutagePause; s.Uptime >= h.Until {
			h.From = hop.Forever
		}
	}
	b.lift(api.HoldNewCluster, func(Hold) bool { return !replaces })
}

// fenced returns the ID of the slot moves under way, once every giver has reported its fence. From then on the givers
// report all of the moving sources, and refuse their batches, so the moves need no hold of their own.
func (b *board) fenced() uint64 {
	if slices.ContainsFunc(b.state.Moving, func(m SlotMove) bool { return b.logs[m.From].Report.Fenced < m.ID }) {
		return 0
	}
	return b.state.Moves
}
