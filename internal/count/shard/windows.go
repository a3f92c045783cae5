package shard

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A Windows question stops after the step that takes it past maxWindowRows, or after maxWindowSteps that have rows.
const maxWindowRows, maxWindowSteps = 20_000, 360

// A path has about rowsOfPath in a large window of one shard.
const rowsOfPath = 6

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

// windowRecords has every kind of row once. The first and the last are nearly all of the rows.
var windowRecords = []collapse.Records{collapse.Flows, collapse.Unmatched, collapse.Requests, collapse.Served, collapse.Unserved, collapse.ByPort}

// windows fills in the part's Windows and Reached.
func (r *reading) windows(q Question, part *Part) error {
	rows := 0
	for part.Reached = max(q.From, r.start); rows < maxWindowRows && len(part.Windows) < maxWindowSteps; {
		at := history.Floor(r.nextWithRows(part.Reached), q.Step)
		if part.Reached = min(at+q.Step, q.To); at >= q.To {
			break
		}
		w, err := r.window(q, at)
		if r.piece.GivenUp() && at > q.From { // The earlier steps stand, and the next question begins with this one.
			r.piece, part.Reached = collapse.Sum{}, at
			return nil
		}
		if err != nil {
			return err
		}
		if len(w.Rows) > 0 {
			part.Windows, rows = append(part.Windows, w), rows+len(w.Rows)
		}
	}
	return nil
}

// window returns the rows of one step.
func (r *reading) window(q Question, at hop.Window) (WindowRows, error) {
	w, records, filter := WindowRows{At: at}, windowRecords, collapse.Everything
	filter.Callees = q.Callees
	r.piece.Reset()
	if rows, once := r.listsOnce(q, at); once {
		records, w.Rows, w.Paths = records[1:len(records)-1], bulk.Make[WindowRow](rows), bulk.Make[collapse.Path](rows/rowsOfPath)
		if enough := q.enough(); enough != nil {
			r.piece.Bound(func(summed int) bool { return enough(len(w.Rows) + summed) })
		}
		if err := r.listUnsummed(&w); err != nil {
			return w, err
		}
	} else if at+q.Step <= r.catalog.ExactBefore() && len(r.aside) == 0 { // A file has all kinds.
		records = []collapse.Records{collapse.AllRecords}
	}
	for _, filter.Records = range records {
		if _, err := r.scan(&r.piece, filter, at, at+q.Step); err != nil {
			return w, err
		}
	}
	r.piece.Bound(q.enough())
	first := collapse.PathID(len(w.Paths))
	w.Paths, w.Rows = append(w.Paths, r.piece.Paths...), bulk.Grow(w.Rows, len(r.piece.Rows))
	for i := range r.piece.Rows {
		row := &r.piece.Rows[i]
		w.Rows = append(w.Rows, WindowRow{first + row.Path, row.Caller, row.Count})
	}
	return w, nil
}

// listsOnce reports whether a step's flows, and each kind of its rows by port, are in one segment and all wanted. It then bounds
// those rows, unless they may be more than the question allows.
func (r *reading) listsOnce(q Question, at hop.Window) (rows int, once bool) {
	if q.Step > 1 || at < r.catalog.Sealed || len(r.aside) > 0 || q.Callees.Narrows() {
		return 0, false
	}
	kinds := map[hop.Kind]bool{}
	for _, list := range append(classes{{segments: r.live}}, r.uncounted...) {
		if list.Kind != hop.Flow && !list.Kind.ByPort() {
			continue
		}
		for _, p := range list.in(at, at+1) {
			if kinds[list.Kind] || p.spillFile != nil {
				return 0, false
			}
			kinds[list.Kind], rows = true, rows+p.mostRows()
		}
	}
	return min(rows, cmp.Or(q.MaxRows, rows)), true
}

// listUnsummed adds to such a window the rows that have nothing to be summed with: those by port, and the flows to plain services. The other flows go in r.piece.
func (r *reading) listUnsummed(w *WindowRows) error {
	err := r.live.each(w.At, w.At+1, func(p *segment) error {
		f := r.forwarding(p)
		return p.visit([]collapse.KeyRange{collapse.AllKeys}, func(rows collapse.Hops) {
			for rows.Len() > 0 && !r.piece.GivenUp() {
				callee := rows.Keys[0].Callee()
				n := collapse.Into(callee).Leading(rows.Keys)
				if callee.KeepsPort() {
					r.piece.AddHops(p.window, rows.Slice(0, n), f, collapse.Everything)
				} else {
					w.addHops(rows.Slice(0, n))
				}
				rows = rows.Slice(n, rows.Len())
			}
		})
	})
	return cmp.Or(err, r.uncounted.visitByPort(collapse.AllKeys, w.At, w.At+1, r.undone, func(_ hop.Window, path collapse.Path, rows []hop.Row) {
		if r.piece.GivenUp() {
			return
		}
		id := w.intern(path)
		for _, row := range rows {
			w.Rows = append(w.Rows, WindowRow{id, row.Key.Caller(), row.Count})
		}
	}), r.unfinished())
}

// addHops adds some that have flows into one plain service.
func (w *WindowRows) addHops(rows collapse.Hops) {
	first := slices.IndexFunc(rows.Counts, func(c hop.Count) bool { return c.Flows > 0 })
	if first < 0 {
		return
	}
	id := w.intern(collapse.Unfollowed(rows.Keys[0]))
	for i := first; i < len(rows.Keys); i++ {
		if rows.Counts[i].Flows > 0 {
			w.Rows = append(w.Rows, WindowRow{id, rows.Keys[i].Caller(), rows.Counts[i]})
		}
	}
}

// intern returns the id of a path that is the last, or else is new.
func (w *WindowRows) intern(p collapse.Path) collapse.PathID {
	if n := len(w.Paths); n == 0 || w.Paths[n-1] != p {
		if n == cap(w.Paths) {
			w.Paths = slices.Grow(w.Paths, n)
		}
		w.Paths = append(w.Paths, p)
	}
	return collapse.PathID(len(w.Paths) - 1)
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
