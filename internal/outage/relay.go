package outage

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// SilentFor final windows that have calls for a relay, while none of its flows gets through, show that it has stopped.
// Only a final window shows that no flow is still to come.
const SilentFor = 5

// A relay is what is remembered of a middlebox's path once a flow of it has got through. It is never changed.
type relay struct {
	// Relayed has the last SilentFor windows in which one did.
	Relayed []cell
	// Stopped has the final windows with calls since then, and Silent counts those with no attempt.
	Stopped []cell
	Silent  int
	// Unwatched means that its probe was missing in one of them.
	Unwatched bool
	// Skipped is the latest window in which it went on after a silence that did not page.
	Skipped hop.Window
	// Windows counts those in which a flow got through, and Longest is the longest pause between two of them.
	Windows int
	Longest hop.Window
}

// countRelay gives a cell the callers behind it. The row is nil if the path has none in this window.
func (j *judging) countRelay(p *path, c *cell, row *Row) {
	if row == nil && p.Carries == nil {
		return
	}
	if c.Relay = j.lists.relays.one(); row != nil {
		c.Relay.Behind = slices.DeleteFunc(append(j.lists.entries.take(len(row.Behind)), row.Behind...), func(e Entry) bool { return (j.w.Finality == Open || row.ParkedBehind) && !j.hasCarried(p, e.Path) })
		p.Rerouted = row.Rerouted
	}
	unwatched := row != nil && row.Unwatched && p.Carries != nil && j.w.missesSince(p.Carries.Relayed[len(p.Carries.Relayed)-1].At)
	if c.Calls == 0 && p.Carries != nil && row != nil { // A request that got through went by a connection that is still open.
		if logged := j.loggedBy(p.Caller); logged.Bad < logged.Calls && !j.logsOnlyOtherPorts(p, *c) && !p.hasDeadPort() {
			c.Calls = 1
		}
	}
	showsAll := j.w.Finality == Final && row != nil && !row.MayBeParked && !row.ParkedBehind
	switch {
	case c.Bad < c.Calls:
		p.Carries = j.relaysAgain(p, *c)
	case row == nil || p.Carries == nil || j.w.Finality == Open && j.w.Churning:
	case p.Hurt != nil:
		// A middlebox that gives up after failing is still in the same outage.
		if last := p.Cells[len(p.Cells)-1]; c.Calls == 0 && (last.Bad == last.Calls || showsAll && !unwatched && last.Bad > 0) {
			*c = silent(*c)
		}
	case showsAll:
		r, stop := *p.Carries, *c
		if c.Calls == 0 {
			r.Silent, stop = r.Silent+1, silent(stop)
		}
		r.Stopped, r.Unwatched = with(r.Stopped[max(0, len(r.Stopped)-maxCells):], stop), r.Unwatched || unwatched
		p.Carries = &r
	}
}

// noteErred gives the cell of a failing relay the clients that have more logged errors than usual.
func (j *judging) noteErred(p *path, c *cell) {
	for i := 0; p.Relay && j.kind <= ClosedPort && c.seen().Bad > 0 && i < len(j.w.Errors.Rows); i++ {
		r := &j.w.Errors.Rows[i]
		if excess(r.Count, likelyShare(j.logged.Total)) < spared || r.lastVia() != p.Caller || find(j.logged.Paths, r.Path) == nil {
			continue
		}
		c.Relay = cmp.Or(c.Relay, new(relayed))
		c.Relay.Erred = append(c.Relay.Erred, r.Path)
		if at, found := c.place(r.Path); !found { // Only the log shows where a proxy with several backends sent it.
			c.Relay.Behind = slices.Insert(c.Relay.Behind, at, Entry{Path: r.Path})
		}
	}
}

// hasCarried reports whether a settled window has shown a path behind a relay, so that it is no ghost.
func (j *judging) hasCarried(p *path, behind Path) bool {
	if find(j.through, behind) != nil {
		return true
	}
	if p.Hurt != nil {
		if _, found := slices.BinarySearchFunc(p.Hurt.Behind, behind, hit.Compare); found {
			return true
		}
	}
	has := func(c cell) bool { return c.carries(behind) }
	return p.Carries != nil && slices.ContainsFunc(p.Carries.Relayed, has) || slices.ContainsFunc(p.Cells, has)
}

// place seeks a path behind a relay's cell.
func (c cell) place(behind Path) (at int, found bool) {
	if c.Relay == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(c.Relay.Behind, behind, func(e Entry, q Path) int { return e.Compare(q) })
}

func (c cell) carries(behind Path) bool {
	_, found := c.place(behind)
	return found
}

// silent counts the calls behind a cell as bad.
func silent(c cell) cell {
	for _, e := range c.Relay.Behind {
		c.Count = c.plus(Count{e.Calls, e.Calls})
	}
	c.Relay = &relayed{Behind: c.Relay.Behind, Silent: true}
	return c
}

// relaysAgain returns a path's relay after a window in which a flow of it got through.
func (j *judging) relaysAgain(p *path, c cell) *relay {
	var old relay
	if p.Carries != nil {
		old = *p.Carries
	}
	r := &relay{Skipped: old.Skipped, Windows: old.Windows + 1, Longest: old.Longest, Relayed: with(old.Relayed[max(0, len(old.Relayed)-SilentFor+1):], c)}
	if len(old.Relayed) > 0 && (old.Silent > 0 && !old.Unwatched || p.Outage != 0 && j.outage(p.Outage).Excuse == SkipsWindows) {
		r.Skipped, r.Longest = j.w.At, max(r.Longest, j.w.At-old.Relayed[len(old.Relayed)-1].At)
	}
	return r
}

// loggedBy returns the service's requests of this window that a middlebox was the last to pass on.
func (j *judging) loggedBy(middlebox string) (logged Count) {
	for i := range j.w.Errors.Rows {
		if r := &j.w.Errors.Rows[i]; r.lastVia() == middlebox {
			logged = logged.plus(r.Count)
		}
	}
	return logged
}

// noteServed adds to a failing relay the requests that its middlebox logged for the service in this window.
func (j *judging) noteServed(p *path) {
	if !p.Relay || j.kind > ClosedPort {
		return
	}
	c, _ := p.now(j.w.At)
	logged := j.loggedBy(p.Caller)
	if logged.Calls == 0 {
		if isLull := c.Bad < c.Calls && (c.Relay == nil || len(c.Relay.Behind) == 0); isLull && p.isServed() && !j.w.hides(p.LoggedAt) {
			p.LoggedAt = j.w.At // The log has kept up, since there was nothing to write.
		}
		return
	}
	switch {
	case j.errorsHaveEnded(p):
		p.Logged = Count{}
	case p.Logged.Calls > stretchCalls:
		p.Logged = p.Logged.halved()
	}
	unlogged, _ := j.unloggedBehind(c)
	if p.hasDeadPort() {
		logged, unlogged = Count{}, c.Calls
	} else if j.logsOnlyOtherPorts(p, c) {
		logged = Count{}
	}
	p.Logged, p.LoggedAt = p.Logged.plus(logged).plus(c.scaled(unlogged, c.Calls)), j.w.At
}

// logsOnlyOtherPorts reports whether a relay is that of one port among several, and no log has shown any caller behind its cell.
func (j *judging) logsOnlyOtherPorts(relay *path, c cell) bool {
	if relay.RelayPort == 0 {
		return false
	}
	unlogged, all := j.unloggedBehind(c)
	return unlogged > 0 && unlogged == all
}

// hasDeadPort reports whether a relay is that of one port among several, and has lately made a failed attempt for each new call, and no good one.
// A line has no port, so good ones may all be those of another. Where copies are left, some attempt gets through or few are made.
func (p *path) hasDeadPort() bool {
	var attempts Count
	var entries int64
	for i := len(p.Cells) - 1; p.RelayPort != 0 && p.Hurt != nil && i >= 0 && entries < fewCalls; i-- {
		c := &p.Cells[i]
		attempts = attempts.plus(c.Count)
		for k := 0; c.Relay != nil && k < len(c.Relay.Behind); k++ {
			entries += c.Relay.Behind[k].Calls
		}
	}
	return entries >= fewCalls && attempts.Bad == attempts.Calls && float64(attempts.Bad) >= maxLevel*float64(entries)
}

// errorsHaveEnded reports whether the last of the clients that a relay's log showed to be in an outage has left it, since its lines were last added.
func (j *judging) errorsHaveEnded(relay *path) (ended bool) {
	for i := range j.logged.Paths {
		if p := &j.logged.Paths[i]; p.lastVia() == relay.Caller {
			if p.Outage != 0 {
				return false
			}
			ended = ended || p.Cleared <= p.Past.From && p.Past.From >= relay.LoggedAt
		}
	}
	return ended
}

// unloggedBehind counts the calls behind a relay's cell, and those of them whose callers no log has shown. Those fail as its attempts do. A machine's may be checks.
func (j *judging) unloggedBehind(c cell) (unlogged, all int64) {
	for i := 0; c.Relay != nil && i < len(c.Relay.Behind); i++ {
		e := &c.Relay.Behind[i]
		_, isInWindow := slices.BinarySearchFunc(j.w.Errors.Rows, e.Path, func(r Row, p Path) int { return r.Compare(p) })
		if all += e.Calls; !isInWindow && find(j.logged.Paths, e.Path) == nil && !kubename.IsNode(e.Caller) {
			unlogged += e.Calls
		}
	}
	return unlogged, all
}

// isServed reports whether a log shows that a relay's failures hurt no caller: it has kept up with them, and its errors are far fewer.
func (p *path) isServed() bool {
	failing := level(sum(p.Cells), maxUsual)
	return p.Logged.Calls > 0 && p.Last-p.LoggedAt <= together && isUsual(p.Logged, maxUsual) && favours(p.Logged, maxUsual, failing) >= slight
}

// findUnrelayed opens an outage for each relay that has stopped.
func (j *judging) findUnrelayed() {
	for i := range j.Paths {
		p := &j.Paths[i]
		if p.Carries == nil || p.Carries.Silent < SilentFor || p.Hurt != nil {
			continue
		}
		r := p.Carries
		p.Carries = &relay{Skipped: r.Skipped, Windows: r.Windows, Longest: r.Longest, Relayed: r.Relayed}
		earlier := p.Cells[:len(p.Cells)-len(from(p.Cells, r.Stopped[0].At))]
		if p.Last = j.w.At; p.Outage != 0 { // All callers are hit, and this one has only given up sooner.
			p.Cells = slices.Concat(earlier, from(r.Stopped, j.outage(p.Outage).Since))
			p.setHurt(j.outage(p.Outage))
			continue
		}
		o := j.begin(Unrelayed, r.Stopped, p.usual())
		if _, failures := onset(p.Cells, p.usual()); failures < strong {
			o.Excuse = r.excuse(j.w.At)
		}
		p.clear(len(earlier))
		p.Outage, p.Cells, p.Hurt = o.ID, r.Stopped, &hurt{Since: o.Since}
	}
}

// excuse returns what may explain the stop of a relay whose last attempts failed no more than chance would give.
func (r *relay) excuse(now hop.Window) Excuse {
	switch {
	case r.Unwatched:
		return ProbeStopped
	case len(r.Relayed) < SilentFor || r.Skipped != 0 && now-r.Skipped <= day:
		return SkipsWindows
	case r.callersLeft(r.Stopped[len(r.Stopped)-1:], now):
		return CallerLeft
	}
	return NoExcuse
}

// A pool's pauses explain no silence of over maxPause windows that is pauseFactor times their longest, once it has relayed in pausesKnownFrom windows.
const maxPause, pauseFactor, pausesKnownFrom = 30, 6, 20

func (r *relay) outlastsPauses(silence hop.Window) bool {
	return r != nil && r.Windows >= pausesKnownFrom && silence > max(maxPause, pauseFactor*r.Longest)
}

// reviewExcuse ends an excuse that later windows have outgrown, and gives one that they show.
func (j *judging) reviewExcuse(o *open, p *path) {
	_, called := p.now(j.w.At)
	watched := j.w.Finality == Final && called
	switch {
	case p.Rerouted > 1 || p.Rerouted == 1 && !o.Unready:
		o.Excuse = Rerouted
	case o.Unready:
		o.Excuse = NoExcuse
	case o.Excuse == SkipsWindows && watched && p.Carries.outlastsPauses(j.w.At-o.Since),
		o.Excuse == CallerLeft && watched && !p.Carries.callersLeft(from(p.Cells, o.Since+SilentFor-1), j.w.At):
		if o.Excuse = NoExcuse; p.Carries.callersStayAway(from(p.Cells, o.Since+1)) {
			o.Excuse = CallerLeft
		}
	}
}

// callersStayAway reports whether half of a relay's flows were for callers that are in none of some later cells. Chance in the others' calls has no part in that.
func (r *relay) callersStayAway(later []cell) bool {
	var away int64
	for _, c := range r.Relayed {
		for _, e := range c.Relay.Behind {
			if !slices.ContainsFunc(later, func(c cell) bool { return c.carries(e.Path) }) {
				away += e.Calls
			}
		}
	}
	return 2*away >= sum(r.Relayed).Calls
}

// callersLeft reports whether the calls for a relay, in some cells up to a window, have fallen by half as many as it had
// flows. Those that go on may then be health checks, which the middlebox answers itself.
func (r *relay) callersLeft(later []cell, now hop.Window) bool {
	entries := func(cells []cell) (calls float64) {
		for _, c := range cells {
			for _, e := range c.Relay.Behind {
				calls += float64(e.Calls)
			}
		}
		return calls
	}
	after := entries(later) / float64(now+1-later[0].At) * float64(len(r.Relayed))
	return 2*(entries(r.Relayed)-after) >= float64(sum(r.Relayed).Calls)
}
