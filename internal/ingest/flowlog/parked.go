package flowlog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A record is parked as the cluster's leases are fixed for its time, if it has an end that a source which was
// passed over may still change. Its block then settles, and leaves the log, as any other. These hold after each step:
//
//  1. The shards' parked rows are exactly the rows that are stored with the lots in the ledger.
//  2. Every other record before its block's fixed time has its final owners, or is in arrears.
//  3. The step's caps are no later than any record in the ledger or in arrears.
//
// What is in doubt is not kept by position. So the leader decides, and its command has the lot and the deltas.

const (
	// A segment is returned in one step, which takes about 200 ms at segmentBytes. It stays in memory, and in
	// snapshots, until it is full. One that spans over segmentSpan would keep a lagging source's windows open needlessly.
	segmentBytes = 4 << 20
	segmentSpan  = 2 * time.Minute
	// openSegments lets new records, a backlog and those that are parked again each fill their own.
	openSegments = 3
)

// A ledger has a log's parked records.
type ledger struct {
	// Segments are in the order of their IDs, and Made is the last of those.
	Segments []segment
	Made     uint64
}

// A segment is some lots. Once it is full, each replica moves its Data to a file.
type segment struct {
	ID uint64
	join.Lot
	Lots  int
	Bytes int64
	Full  bool `cbor:",omitempty"`
	// Until, unless zero, is where a backup was cut. The later records are not in it.
	Until hop.Time `cbor:",omitempty"`
}

const segmentSuffix = ".parked"

func (g *segment) file() string { return fmt.Sprint(g.ID, segmentSuffix) }

func (g *segment) filed() bool { return g.Data == nil }

// add takes a lot, which may be nil.
func (l *ledger) add(lot *join.Lot) {
	if lot == nil {
		return
	}
	var open []*segment
	for i := range l.Segments {
		if g := &l.Segments[i]; !g.Full {
			open = append(open, g)
		}
	}
	at := slices.IndexFunc(open, func(g *segment) bool {
		return max(g.Latest, lot.Latest) <= min(g.Earliest, lot.Earliest).Add(segmentSpan)
	})
	if at < 0 {
		if len(open) >= openSegments {
			open[0].Full = true
		}
		l.Made++
		l.Segments = append(l.Segments, segment{ID: l.Made, Lot: join.Lot{Earliest: hop.Forever}})
		at, open = 0, []*segment{&l.Segments[len(l.Segments)-1]}
	}
	g := open[at]
	g.Earliest, g.Latest, g.Flows = min(g.Earliest, lot.Earliest), max(g.Latest, lot.Latest), g.Flows+lot.Flows
	g.Sources = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.Sources, lot.Sources))))
	g.Data, g.Lots = append(g.Data, lot.Data...), g.Lots+1
	g.Bytes, g.Full = int64(len(g.Data)), len(g.Data) >= segmentBytes
}

func (l *ledger) find(id uint64) (int, bool) {
	return slices.BinarySearchFunc(l.Segments, id, func(g segment, id uint64) int { return cmp.Compare(g.ID, id) })
}

// sum returns the ledger's size, and the time of its first record or hop.Forever.
func (l *ledger) sum() (size control.Parked, first hop.Time) {
	first = hop.Forever
	for i := range l.Segments {
		g := &l.Segments[i]
		size.Flows, size.Bytes, first = size.Flows+g.Flows, size.Bytes+g.Bytes, min(first, g.Earliest)
	}
	return size, first
}

// clone shares the segments' Data, which is only appended to.
func (l ledger) clone() ledger { return ledger{slices.Clone(l.Segments), l.Made} }

func (l *ledger) files() (names []string) {
	for i := range l.Segments {
		if g := &l.Segments[i]; g.filed() {
			names = append(names, g.file())
		}
	}
	return names
}

// Arrears are the records that a count left out, since they came behind the fixed time while some might be in
// doubt, or for windows that were closed but not final. The leader counts them at once, in a step of their own.
type arrears struct {
	// The count was step Step, at Clock, and left out its Block's records before Before.
	Step          uint64
	Clock, Before hop.Time
	Block         block
	// Closed is the log's as they came.
	Closed hop.Time
	// Late has late batches whose owners may be in doubt, as only a restored cluster gets.
	Late []lateBatch `cbor:",omitempty"`
}

func (a *arrears) first() hop.Time {
	if a.Block.Flows == 0 {
		return hop.Forever
	}
	return a.Block.Earliest.Floor()
}

// lateBefore returns the time before which a new flow is late.
func (s *state) lateBefore() hop.Time { return s.LateCap.On(s.Closed) }

// openFrom is lateBefore for the rules about sources. Up to version 7 they went by the inner mark.
func (s *state) openFrom() hop.Time {
	if s.Version < version8 {
		return s.Closed
	}
	return s.lateBefore()
}

// leaveOut moves to the arrears whatever a count can't attribute by itself. The block is the one that it counts, and
// closed and late were the log's before it.
func (s *state) leaveOut(next *step, k block, closed, late hop.Time) {
	a := arrears{Step: next.Number, Clock: next.AsOf, Before: s.At.Fixed, Closed: closed}
	if doubted := s.At.Doubted != 0 || late < closed; doubted && k.Flows > 0 && k.Earliest < a.Before {
		a.Block, next.Since = k, a.Before
	}
	next.Late = slices.DeleteFunc(next.Late, func(b lateBatch) bool {
		if b.Latest < s.At.Doubted.On(hop.Forever) {
			return false
		}
		a.Late = append(a.Late, b)
		return true
	})
	if a.Block.Flows > 0 || a.Late != nil {
		s.Arrears = append(s.Arrears, a)
	}
	if len(s.Arrears) > 0 {
		next.AsOf = s.lastStep().AsOf
	}
}

// capStep keeps a step from claiming anything of the parked records, or of those in arrears.
func (s *state) capStep(next *step) {
	_, parked := s.Parked.sum()
	next.Caps = hop.Caps{Settled: s.At.Doubted.And(hop.CapAt(parked)), Closed: s.LateCap}
	for i := range s.Arrears {
		a := &s.Arrears[i]
		next.Closed, next.Caps.Closed = min(next.Closed, max(a.Closed, a.first())), next.Caps.Closed.And(hop.CapAt(a.first()))
	}
}

// A parkCommand makes a step that counts the first arrears, or the records of a segment. Those that are
// in doubt at its mark are in its Lot.
type parkCommand struct {
	At mark
	// Arrears is the Step of the first arrears. If it is zero, Segment names one that had so many Lots.
	Arrears, Segment uint64 `cbor:",omitempty"`
	Lots             int    `cbor:",omitempty"`
	// GivenUp says that the ends which are in doubt were left unattributed instead.
	GivenUp bool `cbor:",omitempty"`
	// MainFrom is no later than any row that it puts on the main shelf.
	MainFrom hop.Time
	Lot      *join.Lot `cbor:",omitempty"`
	Deltas   [][]byte
}

// park applies a command, unless the log has moved on since its proposer looked.
func (s *state) park(c *parkCommand) bool {
	last := s.lastStep()
	next := step{Number: last.Number + 1, AsOf: last.AsOf, At: last.At, Moved: c.Deltas, Epoch: c.At.Epoch, Shards: last.Shards}
	at, found := s.Parked.find(c.Segment)
	switch {
	case c.MainFrom < last.Closed, c.Lot != nil && c.Lot.Earliest < last.Caps.Settled.On(last.Settled):
		return false
	case len(s.Arrears) > 0 && s.Arrears[0].Step == c.Arrears:
		next.AsOf, next.Adds = max(last.AsOf, s.Arrears[0].Clock), true
		s.Arrears = slices.Delete(s.Arrears, 0, 1)
	case found && s.Parked.Segments[at].Lots == c.Lots:
		if g := &s.Parked.Segments[at]; c.GivenUp {
			for _, source := range g.Sources {
				s.note(control.NewNotice(control.ParkOverflow, source, progress.Span{From: g.Earliest, To: g.Latest + 1}.Windows()))
			}
		}
		s.Parked.Segments = slices.Delete(s.Parked.Segments, at, at+1)
	default:
		return false
	}
	s.Parked.add(c.Lot)
	s.record(next)
	return true
}
