package outage

import (
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	hour, day = 360, 24 * 360 // In windows.
	// maxCells bounds how far back a start or an end is sought. Only windows with calls count, so it is 20 minutes at least.
	maxCells = 120
	// maxPorts bounds a victim's ports, as of a scan.
	maxPorts = 16
	// A port with under one in strayPart of a window's failures has only strays.
	strayPart = 10
	// A path's usual share is that of about its last usualFrom calls, or of its last hour if that has more.
	usualFrom = 20_000
)

// A path is what is remembered of one. It is made only by a window that has settled, so no ghost has one.
type path struct {
	_ struct{} `cbor:",toarray"`
	Path
	// Usual has calls from outside outages.
	Usual Count
	// Cells has its calls since Cleared. A free path keeps only those that may be the start of an outage.
	Cells []cell
	// Last is its latest window with calls.
	Cleared, Last hop.Window
	Ports         []uint16
	RejectedAt    string
	// Elsewhere has its good calls to other ports than its outage's, since its last cell.
	Elsewhere int64
	Rerouted  int
	Busy      bool
	// Released is its latest window with calls to addresses that the service no longer holds.
	Released hop.Window
	// Outage is the ID of the outage that it is in, or 0. Hurt is set once its own calls show that it is a victim.
	Outage int
	Hurt   *hurt
	Recent Count
	// Logged has the requests that a member's middlebox has lately logged for the service, up to the window LoggedAt.
	Logged   Count
	LoggedAt hop.Window
	// Carries is set once a flow has got through, if it is a relay.
	Carries *relay
}

func (p *path) usual() float64 { return usualShare(p.Usual) }

// now returns the path's calls in a window, which must be the latest.
func (p *path) now(w hop.Window) (c cell, ok bool) {
	if n := len(p.Cells); n > 0 && p.Cells[n-1].At == w {
		return p.Cells[n-1], true
	}
	return cell{}, false
}

// countRows gives each path its cell of this window.
func (j *judging) countRows() {
	old := j.Paths
	j.Paths = make([]path, 0, len(old))
	for rows := range byPath(j.signal.Rows) {
		for len(old) > 0 && old[0].Compare(rows[0].Path) < 0 {
			j.Paths, old = append(j.Paths, old[0]), old[1:]
		}
		if len(old) > 0 && old[0].Path == rows[0].Path {
			j.Paths, old = append(j.Paths, old[0]), old[1:]
			j.count(&j.Paths[len(j.Paths)-1], rows, true)
		} else if j.w.Finality != Open {
			if p := (path{Path: rows[0].Path}); j.count(&p, rows, false) {
				j.Paths = append(j.Paths, p)
			}
		}
	}
	j.Paths = append(j.Paths, old...)
}

// byPath yields the rows of each path together.
func byPath(rows []Row) iter.Seq[[]Row] {
	return func(yield func([]Row) bool) {
		for n := 1; n <= len(rows); n++ {
			if n == len(rows) || rows[n].Path != rows[0].Path {
				if !yield(rows[:n]) {
					return
				}
				rows, n = rows[n:], 0
			}
		}
	}
}

// part returns the calls of a row that are this lane's. Known means that its caller has called the service before.
func (j *judging) part(r *Row, known bool) Count {
	closed := Count{}
	if j.kind <= ClosedPort && r.Port != 0 && !isIn(j.openPorts, r.Port) {
		closed = Count{r.Bad, r.Bad}
	}
	switch {
	case j.w.Finality == Open && (j.w.Churning || r.Released):
		return Count{}
	case r.Released && (!known || !j.w.NoAddress || j.kind == ClosedPort):
		return Count{}
	case j.kind == ClosedPort:
		return closed
	case r.Released: // Whoever answers there now is not this service.
		return Count{r.Bad, r.Bad}.minus(closed)
	}
	return r.minus(closed)
}

// count adds a path's rows, and reports whether they had anything for this lane.
func (j *judging) count(p *path, rows []Row, known bool) bool {
	c := cell{At: j.w.At, Before: j.before}
	var relayRow *Row
	var rejectedAt string
	var bad int64
	for i := 0; j.kind == FailedFlows && i < len(rows); i++ {
		bad += j.part(&rows[i], known).Bad
	}
	for i := range rows {
		r := &rows[i]
		part := j.part(r, known)
		c.Count = c.plus(part)
		if part.Bad > 0 && part.Bad*strayPart >= bad && r.Port != 0 && len(p.Ports) < maxPorts {
			p.Ports = inserted(p.Ports, r.Port)
		}
		if part.Bad > 0 && r.RejectedAt != "" && (rejectedAt == "" || !p.entersBy(r.RejectedAt)) { // Via names a middlebox anyway, and only this a front.
			p.RejectedAt, rejectedAt = r.RejectedAt, r.RejectedAt
		}
		if part.Bad > 0 && r.Released {
			p.Released = j.w.At
		}
		if len(r.Behind) > 0 && j.kind <= ClosedPort {
			relayRow = r
		}
	}
	if j.Total = j.Total.plus(c.Count); p.Outage != 0 && j.isDark(j.outage(p.Outage)) &&
		slices.ContainsFunc(p.Ports, func(port uint16) bool { return isIn(j.outage(p.Outage).Ports, port) }) {
		c.Calls, p.Elsewhere = c.Bad, p.Elsewhere+c.Calls-c.Bad
	}
	j.countRelay(p, &c, relayRow)
	if c.Calls == 0 && !known && relayRow != nil && j.kind == FailedFlows { // A pool's first flow may be one that fails.
		p.Last = c.At
		return true
	}
	if c.Calls == 0 {
		return false
	}
	c.Elsewhere, p.Elsewhere = p.Elsewhere, 0
	p.Last, p.Cells, p.Busy = c.At, with(p.Cells, c), c.Calls > quietCalls
	return true
}

// trimPaths drops the cells that can be no outage's start, and the paths that have been idle for a day.
func (j *judging) trimPaths() {
	now := j.w.At
	for i := range j.Paths {
		p := &j.Paths[i]
		switch {
		case p.Last != now:
		case p.Outage != 0:
			p.fold(j.outage(p.Outage))
		default:
			keep := len(suspect(p.Cells, p.usual()))
			for which, pool := range j.Pools {
				if pool.Score > 0 && p.pooled(which) {
					keep = max(keep, len(from(p.Cells, pool.Since)))
				}
			}
			p.clear(len(p.Cells)-min(keep, maxCells), true)
		}
	}
	j.Paths = slices.DeleteFunc(j.Paths, func(p path) bool { return p.Outage == 0 && now-p.Last > day })
}

// clear drops a path's first n cells. If they were of no outage, they are part of what is usual.
func (p *path) clear(n int, usual bool) {
	if n == 0 {
		return
	}
	if usual {
		if p.Cells[n-1].At/hour != p.Cleared/hour && p.Usual.Calls > usualFrom {
			p.Usual = Count{p.Usual.Calls / 2, p.Usual.Bad / 2}
		}
		p.Usual = p.Usual.plus(sum(p.Cells[:n]))
	}
	p.Cleared, p.Cells = p.Cells[n-1].At, p.Cells[n:]
	if len(p.Cells) == 0 {
		p.Cells, p.Ports, p.RejectedAt = nil, nil, ""
	}
}

// members returns the paths in an outage, or the free ones for 0.
func (l *lane) members(id int) (paths []*path) {
	for i := range l.Paths {
		if l.Paths[i].Outage == id {
			paths = append(paths, &l.Paths[i])
		}
	}
	return paths
}

// summed returns the cells of some paths' sum from a window on, and the usual share of those calls.
func summed(paths []*path, since hop.Window) (cells []cell, usual float64) {
	var calls int64
	for _, p := range paths {
		own := from(p.Cells, since)
		for _, c := range own {
			i, found := slices.BinarySearchFunc(cells, c.At, func(c cell, w hop.Window) int { return int(c.At - w) })
			if !found {
				cells = slices.Insert(cells, i, cell{At: c.At, Before: c.Before})
			}
			cells[i].Count = cells[i].plus(c.Count)
		}
		n := sum(own).Calls
		calls, usual = calls+n, usual+float64(n)*p.usual()
	}
	if calls == 0 {
		return nil, maxUsual
	}
	return cells, usual / float64(calls)
}
