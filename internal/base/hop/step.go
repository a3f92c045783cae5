package hop

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// stepVersion 1 has neither First nor Layout, and up to 2 the deltas have no failed flows. Up to 3
// their only Kind is Flow. Up to 4 it has no Caps, and all its rows are on the Main shelf.
const stepVersion = 5

// A flow log stores a move's deltas without their header, and may send them under a later
// release's. So deltas have a version of their own, after a zero. Those of version 1 start
// with their number instead, and a zero alone is no deltas in any version.
const deltasVersion = 2

// A delta's tag has its Shelf from this bit on, above its Kind and whether it is late.
const shelfAt = 5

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
	// Caps say how much of the last two holds for the parked records as well.
	Caps Caps

	// Epoch is that of the newest lease position that the log has used.
	Epoch Epoch

	// Layout is what the rows were hashed by. It is empty in a step of version 1.
	Layout Layout
	Deltas []Delta
}

// A Delta is a step's changes to one kind of rows in one window. An attribute that only
// some of a hop's flows have is a measure in their Count. One that keeps flows out of
// their hop, as being late does, is a kind of Delta.
type Delta struct {
	Window Window
	// Late rows come from the late ledger. They are positive, and are kept apart
	// from the window's totals.
	Late bool
	// Shelf is Main if the rows are late.
	Shelf Shelf
	Kind  Kind
	// Via is the middlebox whose log has the rows, if the Kind is Logged, and otherwise zero.
	Via Party
	// Grade is zero unless the Kind is Request.
	Grade Grade
	Rows  []Row // Strictly rising by key, and none has a zero Count.
}

// Append appends the step's encoding to dst.
func (s *Step) Append(dst []byte) []byte { return AppendDeltas(s.AppendHeader(dst), s.Deltas) }

// AppendHeader appends the part of the encoding that comes before the deltas.
func (s *Step) AppendHeader(dst []byte) []byte {
	dst = s.Layout.appendTo(packed.Append(append(dst, stepVersion),
		uint64(s.Log)<<1|packed.Bit(s.Move), s.Number, uint64(s.AsOf), uint64(s.Settled), uint64(s.Closed), uint64(s.Epoch)<<1|packed.Bit(s.First)))
	return packed.Append(dst, uint64(s.Caps.Settled), uint64(s.Caps.Closed))
}

// AppendDeltas appends the rest of a step's encoding.
func AppendDeltas(dst []byte, deltas []Delta) []byte {
	dst = append(dst, 0)
	if len(deltas) == 0 {
		return dst
	}
	rows := 0
	for _, d := range deltas {
		rows += len(d.Rows)
	}
	dst = packed.Append(slices.Grow(dst, 3*rows), deltasVersion, uint64(len(deltas)))
	for _, d := range deltas {
		if dst = packed.Append(dst, uint64(d.Window), uint64(d.Shelf)<<shelfAt|uint64(d.Kind)<<1|packed.Bit(d.Late)); d.Kind.Logged() {
			dst = packed.Append(dst, uint64(d.Grade)<<partyBits|uint64(d.Via))
		}
		dst = AppendRows(dst, d.Rows)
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
	r := &packed.Reader{Rest: data[1:]}
	log := r.Uint()
	s.Log, s.Move, s.Number = uint16(log>>1), log&1 == 1, r.Uint()
	s.AsOf, s.Settled, s.Closed = Time(r.Uint()), Time(r.Uint()), Time(r.Uint())
	s.First, s.Epoch, s.Layout = false, 0, s.Layout[:0]
	if data[0] > 1 {
		first := r.Uint()
		s.First, s.Epoch, s.Layout = first&1 == 1, Epoch(first>>1), readLayout(r, s.Layout)
	}
	if s.Caps = (Caps{}); data[0] > 4 {
		s.Caps.Settled, s.Caps.Closed = Cap(r.Uint()), Cap(r.Uint())
	}
	s.Deltas = readDeltas(r, s.Deltas)
	if !r.Done() {
		return ErrMalformed
	}
	return nil
}

// DecodeDeltas reads what AppendDeltas wrote.
func DecodeDeltas(data []byte) ([]Delta, error) {
	r := &packed.Reader{Rest: data}
	if deltas := readDeltas(r, nil); r.Done() {
		return deltas, nil
	}
	return nil, ErrMalformed
}

// readDeltas reads all that is left of r, into the memory of spare and of its rows.
func readDeltas(r *packed.Reader, spare []Delta) []Delta {
	n, read := r.Count(2), readOldDelta
	if n == 0 && len(r.Rest) > 0 {
		if r.Uint() != deltasVersion {
			r.Fail()
		}
		n, read = r.Count(3), readDelta
	}
	deltas := slices.Grow(spare[:0], n)[:n]
	for i := range deltas {
		deltas[i] = read(r, deltas[i].Rows[:0])
	}
	return deltas
}

func readDelta(r *packed.Reader, rows []Row) Delta {
	w, tag := Window(r.Uint()), r.Uint()
	d := Delta{Window: w, Late: tag&1 == 1, Kind: Kind(tag % (1 << shelfAt) >> 1), Shelf: Shelf(tag >> shelfAt)}
	if !d.Kind.Known() || tag>>shelfAt >= uint64(shelves) || d.Late && d.Shelf != Main {
		r.Fail()
	}
	if d.Kind.Logged() {
		n := r.Uint()
		d.Via, d.Grade = Party(n%(1<<partyBits)), Grade(n>>partyBits)
	}
	d.Rows = ReadRows(r, rows)
	return d
}

func readOldDelta(r *packed.Reader, rows []Row) Delta {
	tag := r.Uint()
	return Delta{Window: Window(tag >> 1), Late: tag&1 == 1, Rows: readOldChanges(r, rows)}
}
