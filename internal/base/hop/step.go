package hop

import (
	"encoding/binary"
	"fmt"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// stepVersion 1 has neither First nor Layout.
const stepVersion = 2

// A Step is one shard's share of one numbered piece of a flow log's work. A shard
// applies each log's steps whole, in order and once, so a reader never sees half
// of a correction within a shard and no count goes negative.
type Step struct {
	Log    uint16
	Number uint64 // From 1, without gaps.
	// First means that the shard was added, and is owed none of the log's earlier steps.
	First bool
	// Move means that the step takes flows from some hops and gives them to others, in
	// this shard or another. Its deltas are never late.
	Move bool

	// With this step applied, the shard has all that the log acknowledged before
	// AsOf on the cluster's clock. No lease will move the log's flows in windows
	// before Settled, and it will add none to windows before Closed.
	AsOf, Settled, Closed Time

	// Layout is what the rows were hashed by. It is empty in a step of version 1.
	Layout Layout
	Deltas []Delta
}

// A Delta is a step's changes to one window.
type Delta struct {
	Window Window
	// Late rows come from the late ledger. They are positive, and are kept apart
	// from the window's totals.
	Late bool
	Rows []Row // Strictly rising by key, and none is zero.
}

// Append appends the step's encoding to dst.
func (s *Step) Append(dst []byte) []byte { return AppendDeltas(s.AppendHeader(dst), s.Deltas) }

// AppendHeader appends the part of the encoding that comes before the deltas.
func (s *Step) AppendHeader(dst []byte) []byte {
	return s.Layout.appendTo(packed.Append(append(dst, stepVersion),
		uint64(s.Log)<<1|packed.Bit(s.Move), s.Number, uint64(s.AsOf), uint64(s.Settled), uint64(s.Closed), packed.Bit(s.First)))
}

// AppendDeltas appends the rest of a step's encoding.
func AppendDeltas(dst []byte, deltas []Delta) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(deltas)))
	for _, d := range deltas {
		dst = appendChanges(binary.AppendUvarint(dst, uint64(d.Window)<<1|packed.Bit(d.Late)), d.Rows)
	}
	return dst
}

// HasDeltas reports whether AppendDeltas was given any.
func HasDeltas(encoded []byte) bool { return len(encoded) > 1 }

// Decode replaces s with the step in data, reusing the memory of s's rows.
func (s *Step) Decode(data []byte) error {
	if len(data) == 0 {
		return ErrMalformed
	}
	if data[0] == 0 || data[0] > stepVersion {
		return fmt.Errorf("step has format version %d, and this release reads up to version %d", data[0], stepVersion)
	}
	r := reader{data: data, at: 1}
	log := r.uvarint()
	s.Log, s.Move, s.Number = uint16(log>>1), log&1 == 1, r.uvarint()
	s.AsOf, s.Settled, s.Closed = Time(r.uvarint()), Time(r.uvarint()), Time(r.uvarint())
	if s.First, s.Layout = false, s.Layout[:0]; data[0] > 1 {
		s.First, s.Layout = r.uvarint() == 1, r.layout(s.Layout)
	}
	spare := s.Deltas[:cap(s.Deltas)]
	s.Deltas = s.Deltas[:0]
	for i, n := 0, r.uvarint(); uint64(i) < n && !r.failed; i++ {
		var rows []Row
		if i < len(spare) {
			rows = spare[i].Rows[:0]
		}
		tag := r.uvarint()
		s.Deltas = append(s.Deltas, Delta{Window(tag >> 1), tag&1 == 1, r.changes(rows)})
	}
	if r.failed || r.at != len(data) {
		return ErrMalformed
	}
	return nil
}
