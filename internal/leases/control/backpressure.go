package control

import (
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Lease events are refused while too many wait, but never those of a source that settling is
// waiting for. So the backlog can always drain: the flow logs settle what is fixed without
// another event, and by then the slowest source is awaited.
const (
	// awaitedLead is how far past SettledBefore a source's progress may be while it is awaited.
	awaitedLead = 10 * time.Minute
	// refusalGap is the most time that one refusal stands for: twice what senders are told to wait.
	refusalGap = 2 * time.Second
)

// A Backlog bounds the events in a node's memory, at about 150 bytes each with their indexes.
type Backlog struct {
	// Passing bounds, in a replay, those that leave without any source's help: the events that a
	// flow log has yet to take in, and those that are on their way to the archive.
	Passing int
	// Held bounds those that wait for another lease source, or for the flows of their time.
	Held int
}

// DefaultBacklog passes 2.5 s of a replay at full speed, and holds eight hours of 300 events a second.
var DefaultBacklog = Backlog{Passing: 750_000, Held: 8_000_000}

// spills reports whether the events that have settled must leave memory, though their flows may yet come.
func (b Backlog) spills(table *lease.Table, m platform.Memory) bool {
	_, events, _ := table.Size()
	return events > b.Held/2 && m.Limit > 0 && m.Used > m.Limit/2
}

// replaying reports whether no flow source is near the present.
func (r *Report) replaying(clock hop.Time) bool { return r.Furthest < clock.Add(-awaitedLead) }

// refusal returns why a source's events should be refused now, or "".
func (b Backlog) refusal(view *View, table *lease.Table, source string) string {
	i, known := slices.BinarySearchFunc(view.LeaseSources, source, func(s api.Source, name string) int { return strings.Compare(s.Name, name) })
	if !known {
		return ""
	}
	s := &view.LeaseSources[i]
	if hop.At(s.Progress) < view.SettledBefore.Add(awaitedLead) {
		return ""
	}
	// The present's flows need all the events that a source has, as soon as it is back from an outage.
	replay := view.Fleet.replaying(view.Clock)
	// An import's sources end with each request, and nothing settles until all of them are in.
	ended := s.State == api.SourceEnded
	switch waiting := table.Waiting(view.Fleet.OldestPosition); {
	case replay && waiting.Unseen > b.Passing:
		return "lease events are arriving faster than flows can be corrected"
	case replay && waiting.Unwritten > b.Passing:
		return "lease events are arriving faster than they can be archived"
	case !ended && waiting.Recent > b.Held:
		return "this source is too far ahead of the windows that are final, which wait for other sources; see /v1/status"
	}
	return ""
}

// pinned is refusal for the events that can't be archived, since a source that is further behind has their
// addresses in its scope too. Nothing else that is sent during a silence stays in memory.
func (b Backlog) pinned(view *View, table *lease.Table, req *api.LeaseRequest) string {
	if view.Doubts == nil || table.Waiting(view.Position).Recent <= b.Held || !table.Pins(view.Doubts, req, view.Doubts.FixedFor(req.Source, view.FixedBefore)) {
		return ""
	}
	return pinnedReason
}

const pinnedReason = "too many events wait for a silent lease source that may name these addresses or ports too; bring it back, or retire it"

// refuse applies a request whose events its node has left out. The refusal is an outage for
// that source, whose later requests may overtake this one. So its inferred progress pauses
// for as long again as it has been refused.
func (c *core) refuse(r *leaseRequest) *result {
	if i, known := c.findSource(r.Source); known {
		s := &c.Sources[i]
		p := pause{s.RefusedAt, s.PausedUntil}.extended(c.Uptime, c.Settings.OutagePause)
		s.RefusedAt, s.PausedUntil = p.RefusedAt, p.PausedUntil
	}
	return c.turnAway(r)
}

// turnAway answers a refused request, whose sender keeps its name meanwhile.
func (c *core) turnAway(r *leaseRequest) *result {
	if i, known := c.findSource(r.Source); known && r.Instance != "" && r.Instance == c.Sources[i].Holder.Name {
		c.Sources[i].Holder.HeardAt = c.Uptime
	}
	if rival := c.checkInstance(r); rival != nil {
		return &result{Refusal: rival}
	}
	return &result{Refusal: api.Errorf(api.CodeOverloaded, "%s", r.Refused)}
}
