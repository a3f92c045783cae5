package records

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/wire"
)

const (
	// ObserverSkew is how far apart two observers may date one connection. AWS's times may be a minute off.
	ObserverSkew = int64(time.Minute)
	// maxReports take about 1 GB.
	maxReports = 1 << 24
)

var errTooManyReports = fmt.Errorf("over %d rows name their observer, and must be compared; split the file by time, or remove that field if no call passes two", maxReports)

// A report is a flow with a source port, and a hash of the router or interface that saw it.
type report struct {
	wire.Flow
	observer uint64
	Position
}

func (r report) connection() wire.Flow {
	return wire.Flow{Src: r.Src, Dst: r.Dst, SrcPort: r.SrcPort, DstPort: r.DstPort}
}

// foldReports makes one flow of each run of a connection's reports that are by different observers, and
// within ObserverSkew. The flow is the first in the file until it is Redated, and failed if any did. The others stay
// as witnesses, since they may be of another call, or another tenant's. The file's order is kept,
// so that a log which has grown begins with the same records. A report at the flow's very instant is left
// out, unless witnessDenials is set and it is what fails the flow, which may have been imported before it.
func foldReports(reports []report, witnessDenials bool) (records []report, repeats int) {
	slices.SortFunc(reports, func(a, b report) int {
		if order := compareFlows(a.connection(), b.connection()); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Row, b.Row))
	})
	byPlace, kept := func(a, b report) int { return cmp.Compare(a.Row, b.Row) }, reports[:0]
	for len(reports) > 0 {
		n := 1
		for n < len(reports) && reports[n].repeats(reports[:n]) {
			n++
		}
		slices.SortFunc(reports[:n], byPlace)
		first := reports[0]
		for _, r := range reports[1:n] {
			denies := r.Failed && !first.Failed
			if denies {
				first.Failed, first.FailedBy = true, r.Row
			}
			if r.Witness, r.Back = true, r.Row-first.Row; r.Time != first.Time || denies && witnessDenials {
				kept = append(kept, r)
			}
		}
		kept, reports, repeats = append(kept, first), reports[n:], repeats+n-1
	}
	slices.SortFunc(kept, byPlace)
	return kept, repeats
}

// Redated returns some of a file's records with each call counted at its earliest row, and its other rows as witnesses.
// That row is among them, or among the rows of whole that are ahead. A call whose first row is not among them has been
// counted with that. The batches keep their rows.
func (s *Set) Redated(ctx context.Context, f, whole *File, ahead Rows) (*File, error) {
	type call struct {
		scope wire.Scope
		row   int
	}
	type rival struct {
		row            int
		time           int64
		counts, failed bool
	}
	earliest, changed := map[call]rival{}, false
	note := func(flow *wire.Flow, scope wire.Scope, at Position) {
		if of := (call{scope, at.Row - at.Back}); at.Back > 0 && (earliest[of].row == 0 || flow.Time < earliest[of].time) {
			earliest[of] = rival{row: at.Row, time: flow.Time}
		}
	}
	err := s.EachRow(ctx, f, note)
	if ahead.Start > 0 {
		err = cmp.Or(err, s.EachRow(ctx, whole, func(flow *wire.Flow, scope wire.Scope, at Position) {
			if ahead.Start <= at.Row && at.Row < ahead.End {
				note(flow, scope, at)
			}
		}))
	}
	if err = cmp.Or(err, s.EachRow(ctx, f, func(flow *wire.Flow, scope wire.Scope, at Position) {
		if r, ok := earliest[call{scope, at.Row}]; ok && r.time < flow.Time {
			earliest[call{scope, at.Row}], changed = rival{r.row, r.time, true, flow.Failed}, true
		}
	})); err != nil || !changed {
		return f, err
	}
	c := newCollector(s, f.Name)
	err = s.EachRow(ctx, f, func(flow *wire.Flow, scope wire.Scope, at Position) {
		switch r := earliest[call{scope, at.Row - at.Back}]; {
		case r.counts && at.Row == r.row:
			flow.Witness, flow.Failed = false, r.failed
		case r.counts && at.Back == 0:
			if early := *flow; ahead.Start > 0 && r.row >= ahead.Start { // That row will come as a witness.
				early.Time = r.time
				c.addAt(c.stream(scope), &early, at)
			}
			at.Rewind(flow, at.Row+1)
			flow.Witness = true
		}
		c.addAt(c.stream(scope), flow, at)
	})
	return c.file, cmp.Or(err, c.seal())
}

// SeveralObservers is a value of File.Observers.
const SeveralObservers = "several"

func (f *File) noteObservers(reports []report) {
	if len(reports) == 0 {
		return
	}
	one := strconv.FormatUint(reports[0].observer, 16)
	if f.Observers = cmp.Or(f.Observers, one); f.Observers != one || slices.ContainsFunc(reports, func(r report) bool { return r.observer != reports[0].observer }) {
		f.Observers = SeveralObservers
	}
}

// maxCompared connections and minutes take about 200 MB. Later ones are only looked up.
const maxCompared = 1 << 22

// reporters holds the file and the observer of connections, by a hash of each and its minute.
type reporters map[uint64]reporter

type reporter struct {
	file     *File
	observer uint64
	// several says that the file has another observer's report too.
	several bool
}

type sighting struct {
	wire.Scope
	wire.Flow
	minute int64
}

var reporterSeed = maphash.MakeSeed()

// add refuses a connection that another observer reports in another file. Leaving it out would make
// the file's ID depend on its company.
func (all reporters) add(file *File, scope wire.Scope, reports []report) error {
	for _, r := range reports {
		var key uint64
		for _, off := range [...]int64{-1, 1, 0} {
			key = maphash.Comparable(reporterSeed, sighting{scope, r.connection(), r.Time/ObserverSkew + off})
			if other, seen := all[key]; seen && other.file != file && (other.several || other.observer != r.observer) {
				return fmt.Errorf("another observer reports the call from %v to %v in %s; join the files into one, in which it counts once", r.API().Src, r.API().Dst, other.file.Name)
			}
		}
		if before, seen := all[key]; seen || len(all) < maxCompared {
			all[key] = reporter{file, r.observer, seen && (before.several || before.observer != r.observer)}
		}
	}
	return nil
}

// maxObservers is far more than one call passes.
const maxObservers = 255

func (r report) repeats(run []report) bool {
	return r.connection() == run[0].connection() && r.Time-run[0].Time <= ObserverSkew && len(run) < maxObservers &&
		!slices.ContainsFunc(run, func(earlier report) bool { return earlier.observer == r.observer })
}
