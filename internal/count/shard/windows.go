package shard

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A Windows question stops after the step that takes it past maxWindowRows, or after maxWindowSteps that have rows.
const maxWindowRows, maxWindowSteps = 20_000, 360

// WindowRows has every row of one window, or of one hour, with its port and target.
type WindowRows struct {
	At    hop.Window
	Paths []collapse.Path
	Rows  []WindowRow
}

// A WindowRow has one caller's count on one of the Paths.
type WindowRow struct {
	Path   collapse.PathID
	Caller hop.Party
	hop.Count
}

// windowRecords has every kind of row once.
var windowRecords = []collapse.Records{collapse.Flows, collapse.Unmatched, collapse.Requests, collapse.Served, collapse.Unserved, collapse.ByPort}

// windows fills in the part's Windows and Reached.
func (r *reading) windows(q Question, part *Part) error {
	rows := 0
	for part.Reached = max(q.From, r.start); rows < maxWindowRows && len(part.Windows) < maxWindowSteps; {
		at := history.Floor(r.nextWithRows(part.Reached), q.Step)
		if part.Reached = min(at+q.Step, q.To); at >= q.To {
			break
		}
		records, filter := windowRecords, collapse.Everything
		filter.Callees = q.Callees
		if at+q.Step <= r.catalog.ExactBefore() && len(r.aside) == 0 { // A file has all kinds.
			records = []collapse.Records{collapse.AllRecords}
		}
		r.piece.Reset()
		for _, filter.Records = range records {
			_, err := r.scan(&r.piece, filter, at, at+q.Step)
			if r.piece.GivenUp() && at > q.From { // The earlier steps stand, and the next question begins with this one.
				r.piece, part.Reached = collapse.Sum{}, at
				return nil
			}
			if err != nil {
				return err
			}
		}
		if len(r.piece.Rows) > 0 {
			part.Windows, rows = append(part.Windows, windowRowsOf(at, r.piece.Table)), rows+len(r.piece.Rows)
		}
	}
	return nil
}

func windowRowsOf(at hop.Window, t collapse.Table) WindowRows {
	w := WindowRows{at, append([]collapse.Path(nil), t.Paths...), make([]WindowRow, len(t.Rows))}
	for i := range t.Rows {
		w.Rows[i] = WindowRow{t.Rows[i].Path, t.Rows[i].Caller, t.Rows[i].Count}
	}
	return w
}

// nextWithRows returns the first window from a given one on that may have rows, or one past all others.
func (r *reading) nextWithRows(from hop.Window) hop.Window {
	live := append(classes{{segments: r.pinned}}, r.uncounted...)
	return min(r.catalog.NextWithRows(from), append(live, r.aside...).firstToSeal(from), hop.Forever.Window())
}

func appendWindows(dst []byte, windows []WindowRows) []byte {
	dst = packed.Append(dst, uint64(len(windows)))
	for _, w := range windows {
		dst = packed.Append(dst, uint64(w.At), uint64(len(w.Paths)))
		for _, p := range w.Paths {
			dst = packed.Append(dst, uint64(p.Callee), uint64(p.Entry), uint64(p.Port), uint64(p.Kind)<<2|packed.Bit(p.Parked)<<1|packed.Bit(p.Unresolved))
			dst = packed.AppendString(packed.AppendString(dst, string(p.Via)), string(p.Target))
		}
		dst = packed.Append(dst, uint64(len(w.Rows)))
		for _, row := range w.Rows {
			dst = packed.Append(dst, uint64(row.Path), uint64(row.Caller), uint64(row.Flows), uint64(row.Failed))
		}
	}
	return dst
}

func readWindows(r *packed.Reader) (windows []WindowRows) {
	for range r.Count(3) {
		w := WindowRows{At: hop.Window(r.Uint()), Paths: make([]collapse.Path, r.Count(6))}
		for i := range w.Paths {
			p := collapse.Path{Callee: hop.ServiceID(r.Uint()), Entry: hop.Party(r.Uint()), Port: uint16(r.Uint())}
			flags := r.Uint()
			p.Kind, p.Parked, p.Unresolved = hop.Kind(flags>>2), flags&2 != 0, flags&1 != 0
			p.Via, p.Target = collapse.Via(r.Text()), collapse.Target(r.Text())
			w.Paths[i] = p
		}
		w.Rows = make([]WindowRow, r.Count(4))
		for i := range w.Rows {
			w.Rows[i] = WindowRow{collapse.PathID(r.Uint()), hop.Party(r.Uint()), hop.Count{Flows: int64(r.Uint()), Failed: int64(r.Uint())}}
			if int(w.Rows[i].Path) >= len(w.Paths) {
				r.Fail()
			}
		}
		windows = append(windows, w)
	}
	return windows
}
