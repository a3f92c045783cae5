package flowlog

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// maxNotices bounds the notices that wait for control to take them. Beyond it they are
// blurred, which marks more windows and never fewer.
const maxNotices = 256

// state is what a flow log replicates. It does no I/O, and changes only by entries.
type state struct {
	// Version is that of the rules in force: 0 while version 1 is replayed, then 3 to 7, and 8 once the cluster has version 9.
	Version  int `cbor:",omitempty"`
	Settings control.Settings
	// PortsFrom is the start of the first window after all that earlier versions counted. Only those from it on have rows by port.
	PortsFrom hop.Time `cbor:",omitempty"`
	// IPsFrom is the same for rows by IP, or 0 until the first count of version 8.
	IPsFrom hop.Time `cbor:",omitempty"`
	// The Timekeeper reads the cluster's clock at each count.
	progress.Timekeeper
	// StartedAt is the cluster's start, if control knows it.
	StartedAt hop.Time `cbor:",omitempty"`
	// Closed is the time before which a new flow is late, unless LateCap keeps its window open for parked ones.
	Closed, Final hop.Time
	LateCap       hop.Cap `cbor:",omitempty"`
	// At is the newest mark that a count has used.
	At mark
	// Undeclared is the last count's. Control keeps that announcement, since the log lets go of no position from it on.
	Undeclared lease.Position `cbor:",omitempty"`

	Owned   [wire.Slots]bool
	Sources []*source `cbor:",omitempty"`
	byName  map[string]placedSource
	Orders  once.Record `cbor:",omitzero"`
	// Giving is the slot move that this log has fenced, until it ends. Fenced and
	// Adopted are the IDs of the last that it gave and received.
	Giving          *control.SlotMove
	Fenced, Adopted uint64

	// Open has the batches since the last count, and Blocks those before it.
	Open   block
	Blocks []block
	// Ledger has the late batches that are yet to be attributed, in log order.
	Ledger []lateBatch
	// Parked has the records whose owners are in doubt, and Arrears those that a count left out. See parked.go.
	Parked  ledger    `cbor:",omitzero"`
	Arrears []arrears `cbor:",omitempty"`
	// Delivered is the last step that every shard is known to have, and Pending those after it.
	Delivered step
	Pending   []step
	// Unfinished has the first pieces of large commands.
	Unfinished piece.Joiner `cbor:",omitempty"`

	// Watched has the windows that the sources have watched, until those are final.
	Watched          progress.Spans `cbor:",omitempty"`
	Notices          control.Notices
	Flows, LateFlows uint64
}

type placedSource struct {
	*source
	slot int
}

// newState returns the state that log n starts from, in a cluster founded with that many logs.
func newState(n, founding int) *state {
	s := &state{Settings: control.Settings{}.WithDefaults()}
	for slot := range s.Owned {
		s.Owned[slot] = slot%founding == n
	}
	s.reindex()
	return s
}

func (s *state) reindex() {
	s.byName = make(map[string]placedSource, len(s.Sources))
	for _, src := range s.Sources {
		s.byName[src.Name] = placedSource{src, wire.Slot(src.Name)}
	}
}

// source finds or adds a source, or returns nil if its slot belongs to another log.
func (s *state) source(name []byte) *source {
	found, known := s.byName[string(name)]
	if !known {
		found.source = &source{Name: string(name), Source: progress.New(s.Uptime)}
		found.slot = wire.Slot(found.Name)
	}
	if !s.Owned[found.slot] {
		return nil
	}
	if !known {
		s.Sources, s.byName[found.Name] = append(s.Sources, found.source), found
	}
	return found.source
}

func (s *state) dropSources(drop func(*source) bool) {
	s.Sources = slices.DeleteFunc(s.Sources, func(src *source) bool {
		if !drop(src) {
			return false
		}
		delete(s.byName, src.Name)
		return true
	})
}

// note keeps a notice until a count says that control has it.
func (s *state) note(n control.Notice) { s.Notices = s.Notices.With(n).Within(maxNotices) }

func (s *state) changeSource(c *api.SourceChange) *api.Error {
	_, known := s.byName[c.Name]
	switch {
	case !s.Owned[wire.Slot(c.Name)]:
		refusal := api.Errorf(api.CodeOverloaded, "source %q is moving to another log; try again", c.Name)
		refusal.TicketSpent = s.Version >= version6 // This log records the refusal, and no other takes its ticket.
		return refusal
	case c.Action == api.Retire && !known:
		return api.Errorf(api.CodeNotFound, "no flow source is named %q", c.Name)
	}
	src := s.source([]byte(c.Name))
	switch {
	case c.Action == api.Retire:
		s.noteGivenUp(src)
		s.noteUnchecked(src, progress.Span{From: s.openFrom(), To: hop.Forever})
		src.Retire()
		src.Resumable, src.Due = false, false
		src.AdvancedAt = s.Uptime // It stays listed for as long as one that was at work until now.
	case s.Version > 0:
		src.Declare(s.Uptime)
	default:
		s.declareV1(src)
	}
	return nil
}

// noteGivenUp marks what an unfinished import has watched. Its batches come in any order of time, so
// those that it has not sent may belong anywhere there.
func (s *state) noteGivenUp(src *source) {
	if !src.Resumable || src.Stopped() || s.replaying() {
		return
	}
	for i := range src.Runs {
		span := src.Runs[i].Watch.watched()
		if span.From = max(span.From, s.openFrom()); !span.Empty() {
			s.note(control.NewNotice(control.FlowsLost, src.Name, span))
		}
	}
}

// clone returns a copy that later entries do not change. It can only be encoded.
func (s *state) clone() *state {
	c := *s
	c.Sources = make([]*source, len(s.Sources))
	for i, src := range s.Sources {
		c.Sources[i] = src.clone()
	}
	c.Blocks, c.Pending = slices.Clone(s.Blocks), slices.Clone(s.Pending)
	c.Ledger, c.Unfinished = slices.Clone(s.Ledger), s.Unfinished.Clone()
	c.Parked, c.Arrears = s.Parked.clone(), slices.Clone(s.Arrears)
	return &c
}
