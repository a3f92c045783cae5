package baseline

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

const (
	// keptChanges is how many versions behind a node may be, and still be sent only what changed.
	keptChanges = 64
	// A run is merged into the one before unless that is runRatio times as long. So there are few,
	// and a record is copied only a few dozen times.
	runRatio = 8
	// updateBytes is about the most that one version changes, and that one update carries.
	updateBytes = 1 << 20
)

// A Status says how far a judge's verdicts can be relied on.
type Status struct {
	// Judging and Restless are as in Verdicts.
	Judging, Restless bool
	// WholeFrom is the earliest start of a range in whose open windows the judge has every stray.
	WholeFrom hop.Time
}

func (s Status) verdicts(from hop.Time) Verdicts {
	return Verdicts{Judging: s.Judging, Restless: s.Restless, Whole: s.Judging && from >= s.WholeFrom}
}

// A Cursor says how much of a judge's verdicts some Labels have.
type Cursor struct {
	Judge, Version uint64
	// Resume, unless zero, says that they lack the records from these ends on.
	Resume uint64
}

// An Update brings Labels to a Cursor.
type Update struct {
	Cursor
	Status
	// Records go on from where the labels were to resume, or with Reset replace all that they had.
	Records []byte
	Reset   bool
	// Changes has the records that each further version changed.
	Changes [][]byte
	// More says that the labels are of no use until they have had another update.
	More bool
}

// Labels are all of one judge's verdicts as of a version. Every node keeps a copy up to date, so
// an answer calls nobody for them. They are immutable, and the zero Labels have none.
type Labels struct {
	Cursor
	Status
	// runs are sorted records, of which the later replace the earlier, and all merges them.
	runs [][]byte
	all  func() []byte
	// changes has what the last versions changed, if these are the judge's own.
	changes [][]byte
}

// Bytes returns about how much memory they take.
func (l Labels) Bytes() (n int) {
	for _, run := range l.runs {
		n += cap(run)
	}
	return n
}

// With returns the labels after an update from their cursor.
func (l Labels) With(u Update) Labels {
	switch {
	case u.Reset:
		l.runs = [][]byte{u.Records}
	case l.Resume != 0:
		l.runs = [][]byte{append(bulk.Grow(l.runs[0], len(u.Records)), u.Records...)}
	case len(u.Changes) == 0:
		l.Status = u.Status
		return l
	}
	runs := slices.Clone(l.runs)
	for _, run := range u.Changes {
		for n := len(runs); n > 0 && len(runs[n-1]) < runRatio*len(run); n-- {
			run, runs = merge(runs[n-1], run, n == 1), slices.Delete(runs, n-1, n)
		}
		runs = append(runs, run)
	}
	return Labels{Cursor: u.Cursor, Status: u.Status, runs: runs, all: sync.OnceValue(func() []byte { return mergeAll(runs) })}
}

// after returns the judge's own labels after some records have changed.
func (l Labels) after(records []byte, s Status) Labels {
	u := Update{Cursor: l.Cursor, Status: s, Changes: slices.Collect(slices.Chunk(records, updateBytes))}
	u.Version += uint64(len(u.Changes))
	next := l.With(u)
	next.changes = slices.Concat(l.changes[max(0, len(l.changes)-keptChanges):], u.Changes)
	return next
}

// Since returns the next update for a copy of the judge's own labels. One that is too far behind
// gets all records, in parts that may be of different versions, and then the changes since the first.
func (l Labels) Since(c Cursor) Update {
	u := Update{Cursor: c, Status: l.Status}
	behind := l.Version - c.Version
	if u.Reset = c.Judge != l.Judge || behind > uint64(len(l.changes)); u.Reset {
		u.Cursor = l.Cursor
	}
	if u.Reset || c.Resume != 0 {
		to := uint64(math.MaxUint64)
		for _, run := range l.runs {
			if at := search(run, u.Resume) + updateBytes; at < len(run) {
				to = min(to, binary.BigEndian.Uint64(run[at:])+1)
			}
		}
		u.Records, u.Resume = l.between(u.Resume, to), to%math.MaxUint64
	} else {
		for bytes := 0; behind > 0 && bytes < updateBytes; behind-- {
			run := l.changes[len(l.changes)-int(behind)]
			u.Changes, u.Version, bytes = append(u.Changes, run), u.Version+1, bytes+len(run)
		}
	}
	u.More = u.Cursor != l.Cursor
	return u
}

// Answer returns the verdicts on at least the pairs that q is about, without witnesses.
func (l Labels) Answer(q Question) Verdicts {
	v := l.verdicts(q.From)
	switch {
	case len(l.runs) == 0:
	case q.Callee == collapse.Any || q.Through:
		v.Labelled = l.all()
	case q.Caller == collapse.Any:
		v.Labelled = l.between(endsOf(0, q.Callee), endsOf(0, q.Callee+1))
	default:
		v.Labelled = l.between(endsOf(q.Caller, q.Callee), endsOf(q.Caller+1, q.Callee))
	}
	return v
}

// between returns the records whose ends are in [from, to).
func (l Labels) between(from, to uint64) []byte {
	parts := make([][]byte, len(l.runs))
	for i, run := range l.runs {
		parts[i] = run[search(run, from):search(run, to)]
	}
	return mergeAll(parts)
}

// mergeAll starts from the newest runs, which are the shortest.
func mergeAll(runs [][]byte) (all []byte) {
	for _, run := range slices.Backward(runs) {
		all = merge(run, all, false)
	}
	return all
}

// merge returns the records of two runs. If no run is older, those that say forgotten can go.
func merge(older, newer []byte, oldest bool) []byte {
	if len(newer) == 0 {
		return older
	}
	be, merged := binary.BigEndian, make([]byte, 0, len(older)+len(newer))
	for record := range slices.Chunk(newer, recordBytes) {
		ends, entry, n := be.Uint64(record), be.Uint32(record[8:]), 0
		for n < len(older) && be.Uint64(older[n:]) < ends {
			n += recordBytes
		}
		for n < len(older) && be.Uint64(older[n:]) == ends && be.Uint32(older[n+8:]) < entry {
			n += recordBytes
		}
		merged, older = append(merged, older[:n]...), older[n:]
		if len(older) > 0 && be.Uint64(older) == ends && be.Uint32(older[8:]) == entry {
			older = older[recordBytes:]
		}
		if !oldest || be.Uint32(record[12:]) != forgotten {
			merged = append(merged, record...)
		}
	}
	return append(merged, older...)
}
