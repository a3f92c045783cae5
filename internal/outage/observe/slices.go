package observe

import (
	"errors"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A step that is too large to read at once is read twice, a slice of its callees at a time: for its census, and then for what is judged.
// How it is sliced may depend on a node's memory, and changes no result.

// A slice has one part in slicesInBound of the rows that the shards may give at once.
const slicesInBound = 4

var errGivenUp = errors.New("a shard has too many rows to give at once")

// maxRows returns how many rows of one step each shard may give at once. There is no limit while some may be of release 0.6.0, which gives no slice.
func (r *reader) maxRows() int {
	if r.view.Rules < compat.Second {
		return 0
	}
	return max(1, pathBound.all*3/2/r.view.Layout.At(r.question.To-1))
}

// readWhole reads as many steps as the shards give at once, or else the first in slices.
func (r *reader) readWhole() {
	q := &r.question
	r.ask(*q, func(err error) {
		start, reached := q.From, q.To
		for i := range r.parts {
			start, reached = max(start, r.parts[i].HistoryStart), min(reached, r.parts[i].Reached)
		}
		switch {
		case errors.Is(err, errGivenUp):
			r.readInSlices()
		case err == nil && q.From < start && reached <= start && start < q.To: // The first step that is kept may be too large.
			q.From = start
			r.readWhole()
		default:
			r.finish(err)
		}
	})
}

// A slicer reads one step.
type slicer struct {
	*reader
	// The next slice has so many of the callees [from, end), and each shard may give that many rows of it.
	from, end, width hop.ServiceID
	rows             int
	census           census
	// whole stands for all shards' parts.
	whole shard.Part
}

// readInSlices reads the question's first step, and no more.
func (r *reader) readInSlices() {
	q, end := &r.question, hop.ServiceID(r.names.Again().Len())
	q.To = min(q.To, history.Floor(q.From, q.Step)+q.Step)
	s := &slicer{
		reader: r, end: end, width: max(1, end/(2*slicesInBound)), rows: max(1, q.MaxRows/slicesInBound), census: census{large: map[crowd]int{}},
		whole: shard.Part{AsOf: hop.Forever, Reached: q.To, Settled: q.Settled, Final: q.Final, Fixed: q.Fixed},
	}
	s.next()
}

func (s *slicer) next() {
	switch {
	case s.from < s.end:
	case s.summed == nil:
		s.from, s.summed = 0, s.census.summed()
	default:
		s.parts = []shard.Part{s.whole}
		s.finish(nil)
		return
	}
	callees := make([]hop.ServiceID, min(s.width, s.end-s.from))
	for i := range callees {
		callees[i] = s.from + hop.ServiceID(i)
	}
	q := s.question
	if q.Callees, q.MaxRows = collapse.NewGroup(callees...), s.rows; len(callees) == 1 { // The fleet's size bounds one callee's rows.
		q.MaxRows = 0
	}
	s.ask(q, func(err error) {
		switch {
		case errors.Is(err, errGivenUp) && len(callees) > 1:
			s.width = hop.ServiceID(len(callees) / 2)
		case err != nil:
			s.finish(err)
			return
		default:
			s.from += hop.ServiceID(len(callees))
			s.takeSlice()
		}
		s.next()
	})
}

func (s *slicer) takeSlice() {
	var windows []shard.WindowRows
	w, most := &s.whole, 0
	for i := range s.parts {
		p := &s.parts[i]
		w.AsOf, w.HistoryStart = min(w.AsOf, p.AsOf), max(w.HistoryStart, p.HistoryStart)
		w.Settled, w.Final, w.Fixed = min(w.Settled, p.Settled), min(w.Final, p.Final), min(w.Fixed, p.Fixed)
		for _, own := range p.Windows {
			windows, most = append(windows, own), max(most, len(own.Rows))
		}
	}
	if most <= s.rows/4 {
		s.width = min(2*s.width, s.end)
	}
	if s.summed == nil {
		s.census.add(windows)
	} else {
		w.Windows = append(w.Windows, sumCrowds(windows, s.summed)...)
	}
}
