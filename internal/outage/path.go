package outage

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	hour, day = 360, 24 * 360 // In windows.
	// maxCells bounds how far back a start or an end is sought. Only windows with calls count, so it is 20 minutes at least.
	maxCells = 120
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
	// Past has its calls up to Cleared, since it was last in an outage, and PastBehind those that were behind them.
	Past       past
	PastBehind []pastEntry
	// Untried has the calls that were behind it in windows with no attempt, which have no cell.
	Untried []pastEntry
	Through rhythm
	// Ports has those at which a member has failed beyond chance, and RecentPorts and RejectedPorts those of the latest stretch that had any.
	Ports, RecentPorts, RejectedPorts []uint16
	RejectedAt                        string
	Upstream                          uint32
	// Declined is above zero if most of its latest bad calls were declined.
	Declined int64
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

// find returns one of some sorted paths, or nil.
func find(paths []path, wanted Path) *path {
	if i, found := sort.Find(len(paths), func(i int) int { return wanted.Compare(paths[i].Path) }); found {
		return &paths[i]
	}
	return nil
}

// now returns the path's calls in a window, which must be the latest.
func (p *path) now(w hop.Window) (c cell, ok bool) {
	if n := len(p.Cells); n > 0 && p.Cells[n-1].At == w {
		return p.Cells[n-1], true
	}
	return cell{}, false
}

// countRows gives each path its cell of this window.
func (j *judging) countRows() {
	var unknown strangers
	old, hurt := j.Paths, j.hurtWays()
	j.Paths, j.lent, j.spare = slices.Grow(j.spare[:0], roomFor(len(old))), j.spare != nil, nil
	for rows := range byPath(j.signal.Rows) {
		for len(old) > 0 && old[0].Compare(rows[0].Path) < 0 {
			j.Paths, old = append(j.Paths, old[0]), old[1:]
		}
		switch {
		case len(old) > 0 && old[0].Path == rows[0].Path:
			j.Paths, old = append(j.Paths, old[0]), old[1:]
			j.count(&j.Paths[len(j.Paths)-1], rows, &j.Paths[len(j.Paths)-1])
		case j.w.showsPath(rows), rows[0].Caller == Others: // A sum is no ghost.
			if p := (path{Path: rows[0].Path}); j.count(&p, rows, nil) {
				j.Paths = append(j.Paths, p)
			}
		case !hurt[rows[0].Via]: // Otherwise they would only be more victims.
			unknown.add(j.own(rows, nil))
		}
	}
	if j.Strangers = unknown.raise(j.Strangers); j.Strangers >= conclusive {
		j.Withheld = cmp.Or(j.Withheld, j.w.At)
	}
	j.Paths = append(j.Paths, old...)
}

// hurtWays returns the Via of each path that is in an outage.
func (l *detector) hurtWays() map[string]bool {
	if len(l.Open) == 0 {
		return nil
	}
	ways := map[string]bool{}
	for i := range l.Paths {
		if p := &l.Paths[i]; p.Outage != 0 && !ways[p.Via] {
			ways[p.Via] = true
		}
	}
	return ways
}

// isOpen reports whether a row's owners may yet change.
func (w *Window) isOpen(r *Row) bool { return w.Finality == Open || r.Parked }

// showsPath reports whether a path's rows show that its caller is no ghost.
func (w *Window) showsPath(rows []Row) bool {
	return slices.ContainsFunc(rows, func(r Row) bool { return !w.isOpen(&r) })
}

// roomFor returns how many paths a detector that has so many is likely to need room for.
func roomFor(paths int) int { return paths + min(paths, paths/16+2) }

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

// part returns the calls of one of a path's rows that are this detector's. The path is nil unless its caller has called the service before.
func (j *judging) part(rows []Row, i int, known *path) Count {
	r := &rows[i]
	closed := j.kind <= ClosedPort && r.Port != 0 && !isIn(j.openPorts, r.Port)
	switch {
	case j.w.isOpen(r) && (j.w.Churning || r.Released && !j.w.NoAddress):
		return Count{}
	case r.Released && (known == nil || j.kind == ClosedPort || !j.w.NoAddress && known.Through.silence(rows, j.w) < slight):
		return Count{} // Every redeploy has some, and they hurt only a caller that no longer gets through.
	case r.Released: // Whoever answers there now is not this service.
		return j.kind.partOf(Count{r.Bad, r.Bad}, closed)
	}
	return j.kind.partOf(r.Count, closed)
}

// partOf returns those of a row's calls that are a detector's. Closed means that the bad ones went to a port that has never answered.
func (k Kind) partOf(c Count, closed bool) Count {
	var atClosed Count
	if closed {
		atClosed = Count{c.Bad, c.Bad}
	}
	if k == ClosedPort {
		return atClosed
	}
	return c.minus(atClosed)
}

// own sums those parts.
func (j *judging) own(rows []Row, known *path) (c Count) {
	for i := range rows {
		c = c.plus(j.part(rows, i, known))
	}
	return c
}

// count adds a path's rows, and reports whether they had anything for this detector.
func (j *judging) count(p *path, rows []Row, known *path) bool {
	c := cell{At: j.w.At, Before: j.before}
	var relayRow *Row
	var rejectedAt string
	var declined int64
	for i := range rows {
		r, part := &rows[i], j.part(rows, i, known)
		c.Count, c.Ports = c.plus(part), j.withFailures(c.Ports, r, part.Bad)
		if r.Declined {
			declined += part.Bad
		}
		if part.Bad > 0 && r.RejectedAt != "" && (rejectedAt == "" || !p.entersBy(r.RejectedAt)) { // Via names a middlebox anyway, and only this a virtual IP.
			p.RejectedAt, p.Upstream, rejectedAt = r.RejectedAt, r.Upstream, r.RejectedAt
		}
		if part.Bad > 0 && r.Released {
			p.Released = j.w.At
		}
		if len(r.Behind) > 0 && j.kind <= ClosedPort {
			relayRow = r
		}
	}
	if c.Bad > 0 {
		p.Declined = p.Declined/2 + 2*declined - c.Bad
	}
	if c.Bad < c.Calls {
		p.Through = rhythm{First: cmp.Or(p.Through.First, c.At), Last: c.At, Windows: p.Through.Windows + 1}
	}
	if j.Total = j.Total.plus(c.Count); p.Outage != 0 && j.failsInTheDark(p, c) {
		c.Calls, p.Elsewhere = c.Bad, p.Elsewhere+c.Calls-c.Bad
	}
	j.countRelay(p, &c, relayRow)
	if j.noteErred(p, &c); c.Calls == 0 && relayRow != nil {
		p.noteUntried(&c, j.lists)
	}
	if c.Calls == 0 && known == nil && relayRow != nil && j.kind == FailedFlows { // A pool's first flow may be one that fails.
		p.Last = c.At
		return true
	}
	if c.Calls == 0 {
		return false
	}
	c.Elsewhere, p.Elsewhere = p.Elsewhere, 0
	if !j.lent || len(p.Cells) == cap(p.Cells) {
		p.Cells = append(j.lists.cells.take(len(p.Cells)+1), p.Cells...)
	}
	p.Last, p.Cells, p.Busy = c.At, append(p.Cells, c), c.Calls > quietCalls
	return true
}

// withFailures returns a cell's ports with those of a row's bad calls. A rejected flow always has one, so that no other port's declaration covers it.
func (j *judging) withFailures(ports []failures, r *Row, bad int64) []failures {
	f := failures{Port: r.Port, Bad: bad}
	if r.Port == 0 && r.RejectedAt != "" && j.kind <= Refused {
		f.Port, f.Rejected = cmp.Or(r.RejectedPort, scanned), true
	}
	if bad <= 0 || f.Port == 0 {
		return ports
	}
	if ports == nil {
		ports = j.lists.failures.take(1)
	}
	return append(ports, f)
}

// trimPaths drops the cells that can be no outage's start, and the paths that have been idle for a day.
func (j *judging) trimPaths() {
	now, idle := j.w.At, false
	j.foldMembers()
	for i := range j.Paths {
		p := &j.Paths[i]
		switch {
		case p.Last != now || p.Outage != 0:
			idle = idle || p.isIdle(now)
		default:
			keep := len(suspect(p.Cells, p.usual()))
			for which, pool := range j.Pools {
				if pool.Score > 0 && p.pooled(which) {
					keep = max(keep, len(from(p.Cells, pool.Since)))
				}
			}
			p.clearUsual(len(p.Cells)-min(keep, maxCells), j.lists)
		}
	}
	if idle {
		j.Paths = slices.DeleteFunc(j.Paths, func(p path) bool { return p.isIdle(now) })
	}
}

func (p *path) isIdle(now hop.Window) bool {
	return p.Outage == 0 && now-p.Last > day
}

// clearUsual drops a path's first n cells, which were of no outage and so are part of what is usual.
func (p *path) clearUsual(n int, lists *arena) {
	if n == 0 {
		return
	}
	if p.Cells[n-1].At/hour != p.Cleared/hour && p.Usual.Calls > usualFrom {
		p.Usual = p.Usual.halved()
	}
	p.Usual = p.Usual.plus(sum(p.Cells[:n]))
	for i := range n {
		p.remember(&p.Cells[i], p.Cells[i].At-pastWindows, lists)
	}
	p.drop(n)
}

// clear drops the first n cells of a path that is in an outage, or was.
func (p *path) clear(n int) {
	for i := 0; i < n && (p.Hurt == nil || p.Hurt.Count == Count{}); i++ { // Its outage may yet be dated again.
		p.remember(&p.Cells[i], p.Cells[i].At-maxCells, heap)
	}
	if n > 0 {
		p.drop(n)
	}
}

func (p *path) drop(n int) {
	p.Cleared, p.Cells = p.Cells[n-1].At, p.Cells[n:]
	if len(p.Cells) == 0 {
		p.Cells, p.RejectedAt, p.Upstream = nil, "", 0
	}
}

// members returns the paths in an outage, or the free ones for 0.
func (l *detector) members(id int) (paths []*path) {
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
		i := len(cells)
		for k := range slices.Backward(own) {
			c := &own[k]
			for i > 0 && cells[i-1].At >= c.At {
				i--
			}
			if i == len(cells) || cells[i].At != c.At {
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
