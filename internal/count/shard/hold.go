package shard

import (
	"errors"
	"io"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// maxHeldRows bounds the late rows that a hold collects, at 100 MB. It needs those of
// the moment in which the other shards are held. Past the bound it fails.
const maxHeldRows = 4 << 20

// A Reach says how far a shard had come when it was held. It can be cut at any final
// watermark from Sealed to Final, and at any steps from Steps on.
type Reach struct {
	Sealed, Final hop.Window
	// Resolved is before Final if some windows have parked records.
	Resolved hop.Window
	Steps    []uint64 // The last applied, by log.
}

// A Hold is a shard's state at one moment, kept for a backup. Shards can't all be held
// at once, so it also collects the late rows that come afterwards. All can then be cut
// at the same steps, and no late batch is in some shards but missing from others.
// Its methods run on the group's executor.
type Hold struct {
	Reach
	machine *Machine
	state   *state
	header  snapshotHeader
	pinned  classes
	since   []lateChange
	rows    int
}

type lateChange struct {
	log     uint16
	step    uint64
	class   class
	segment *segment
}

// Hold keeps the shard's state until Release.
func (m *Machine) Hold() *Hold {
	view, s := m.config.View(), m.state.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &Hold{machine: m, state: s, header: m.headerLocked(s)}
	own := s.marksLocked(view)
	h.Reach = Reach{Sealed: max(s.catalog.Sealed, s.catalog.ExactBefore()), Final: own.final, Resolved: own.resolved}
	h.pinned = s.pinLocked(h.Final)
	for _, p := range s.logs {
		h.Steps = append(h.Steps, p.Number)
	}
	m.holds = append(m.holds, h)
	return h
}

// noteLate gives the holds a copy of a step's late rows, or of its changes to the other shelves.
func (m *Machine) noteLate(step *hop.Step, d hop.Delta) {
	for _, h := range m.holds {
		if h.rows += len(d.Rows); h.rows <= maxHeldRows {
			own := hop.Delta{Window: d.Window, Kind: d.Kind, Rows: slices.Clone(d.Rows)}
			change, p := m.config.sortOut(step.Layout, own, nil), newSegment(d.Window)
			p.rows, p.proxied = collapse.HopsOf(change.rows), &tally{rows: collapse.HopsOf(change.proxied)}
			h.since = append(h.since, lateChange{step.Log, step.Number, classOf(d), p})
		}
	}
}

// ErrBehind means that a shard has yet to apply the steps that it is to be cut at.
var ErrBehind = errors.New("the shard is behind the others")

// Cut returns the state that a new cluster's shard starts from: the windows before
// final, and the late rows of the given steps and those before. It knows no flow log.
// The snapshot is valid until Release.
func (h *Hold) Cut(final hop.Window, steps []uint64) (replica.Snapshot, error) {
	m := h.machine
	switch {
	case h.state != m.state.Load():
		return replica.Snapshot{}, errClosed
	case final < h.Sealed || final > h.Final:
		return replica.Snapshot{}, errors.New("the shards' final watermarks were too far apart")
	case h.rows > maxHeldRows:
		return replica.Snapshot{}, errors.New("late flows are pouring in")
	}
	for log, step := range steps {
		if h.state.progress(uint16(log)).Number < step {
			return replica.Snapshot{}, ErrBehind
		}
	}
	h.stopCollecting()
	lists := slices.Clone(h.pinned)
	for i := range lists {
		lists[i].segments = slices.Clone(lists[i].in(0, lists[i].cutAt(final)))
	}
	for _, c := range h.since {
		if int(c.log) < len(steps) && c.step <= steps[c.log] && c.segment.window < c.class.cutAt(final) {
			late := lists.of(c.class)
			*late = append(*late, c.segment) // Restore adds up the segments of one window.
		}
	}
	snapshot := replica.Snapshot{Write: func(w io.Writer) error { return writeSnapshot(w, h.header, lists, final) }}
	for f := range h.header.Catalog.All() {
		snapshot.Files = append(snapshot.Files, f.Name())
	}
	return snapshot, nil
}

func (h *Hold) stopCollecting() {
	h.machine.holds = slices.DeleteFunc(h.machine.holds, func(other *Hold) bool { return other == h })
}

// Release ends the hold.
func (h *Hold) Release() {
	h.stopCollecting()
	h.pinned.release()
}

// VerifyFile checks a history file against its checksums, and has it repaired if it
// fails. It is safe from any executor.
func (m *Machine) VerifyFile(name string) error {
	span, _ := history.ParseName(name)
	err := m.store.Verify(span)
	m.report(m.state.Load(), err)
	return err
}
