package outage

import (
	"math"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Windows that are still open after overdue more wait for a lease source that has stopped, and so hold back no page.
const overdue = 18

// An open is an outage that goes on. Its Victims are only those that have left it.
type open struct {
	Outage
	ID int
	// Wide means that nothing shows any caller to be spared. Every path that was free is then a member. Otherwise only hurt ones are.
	Wide bool
	// Before is the detector's total before Since.
	Before Count
	// Cells has the latest of its members' calls, and Usual their share from before it began.
	Cells []cell
	Usual float64
	// Level is the share of bad calls among the members that are hurt, or 0.
	Level float64
	// Shown is where its latest calls put its start as it was found, or 0 if release 0.6.0 found it. Rise is how all its calls have since shown it to have begun.
	Shown hop.Window
	Rise  rise
	// Split means that it took over from another. Floor is that one's share, if it was lower.
	Split bool
	Floor float64
	// Ports has, in order, those at which it fails, if they are known.
	Ports []uint16
	// Sure means that a settled or overdue window has shown it, or that most calls fail, which no redeploy brings about.
	Sure bool
	// Last is the latest window with a bad call, and After the detector's total at its end.
	Last  hop.Window
	After Count
	// Idle counts the watched windows since its members' last call.
	Idle int
	// Stretch has the latest windows in which the service had calls. Each has its time, Before, and machines' good calls.
	Stretch []cell
	// GaveUp is the first window in which a member that gets no call through had stopped trying a port that answered others, or 0.
	GaveUp hop.Window `cbor:",omitempty"`
	// OutOfSight is set from when its failures went with a source, until more are seen.
	OutOfSight *lastSight `cbor:",omitempty"`
}

// A lastSight has how an outage ends if it is not seen to fail again. Its members' cells may be gone by then. It is never changed.
type lastSight struct {
	Until   hop.Window
	Before  Count
	Victims []Victim
}

func (l *detector) outage(id int) *open {
	return &l.Open[slices.IndexFunc(l.Open, func(o open) bool { return o.ID == id })]
}

// follow takes an outage through this window.
func (j *judging) follow(o *open) {
	o.Victims = slices.Clip(o.Victims) // The state before has them too.
	if o.Fresh = o.Fresh && (j.w.Partial || !o.Sure); o.Wide {
		for _, p := range j.members(0) {
			if p.Cleared == 0 && len(p.Cells) == 1 { // It is new.
				p.join(o)
			}
		}
	}
	if j.noteSight(o) {
		return
	}
	var cells []cell
	members, shown := j.members(o.ID), o.lastShown()
	hidden := j.w.hidesVictimsOf(o.Last) || j.isRejectedForDarkPorts(members)
	if slices.ContainsFunc(members, func(p *path) bool { return p.Last == j.w.At && !p.isBystander(o, shown) && (!hidden || p.hasFailed(o)) }) {
		cells, _ = summed(members, j.w.At)
	}
	if len(cells) > 0 && (j.isDark(o) || j.pagesInTheDark(o, members)) {
		cells[0].Calls = cells[0].Bad
	}
	if served := j.notePooled(o); served > 0 && len(cells) > 0 {
		cells[0].Calls += served
	} else if served > 0 {
		cells = []cell{{At: j.w.At, Count: Count{Calls: served}, Before: j.before}}
	}
	if len(cells) > 0 && cells[0].Calls > 0 {
		o.Cells, o.Idle = with(o.Cells[max(0, len(o.Cells)-maxCells):], cells[0]), 0
	} else if !j.unwatched(o) {
		o.Idle += 1 + int(j.w.More)
	}
	if o.Wide {
		j.findVictims(o)
	}
	if first, ok := j.recovery(o); ok {
		j.recover(o, first)
		return
	}
	if j.split(o) {
		return
	}
	j.noteDeath(o)
	switch last := j.freeRecovered(o); {
	case len(j.members(o.ID)) == 0:
		j.end(o, Recovered, last)
	case o.Idle >= hour || j.w.of(j.kind).Ended || o.Idle >= missingAfter && j.w.Dissolved:
		j.end(o, NotSeenToRecover, cell{At: o.Last + 1, Before: o.After})
	}
}

// freeRecovered lets the victims leave whose own calls show that. It returns the first cell after the last one's time in the outage.
func (j *judging) freeRecovered(o *open) (last cell) {
	for _, p := range j.members(o.ID) {
		if first, ok := j.ownRecovery(p); ok {
			last = cell{At: j.w.At, Before: j.before}
			if first < len(p.Cells) {
				last = p.Cells[first]
			}
			j.leave(o, p, first, p.Cells[first-1].At+1)
		}
	}
	return last
}

// noteSight keeps OutOfSight up to date, and returns hasLostSight.
func (j *judging) noteSight(o *open) (lost bool) {
	if o.OutOfSight != nil {
		if _, failures := onset(summed(j.members(o.ID), o.OutOfSight.Until)); failures >= strong {
			o.OutOfSight = nil
		}
	}
	if lost = j.hasLostSight(o); lost && o.OutOfSight == nil {
		then := *o
		for _, p := range j.members(o.ID) {
			then.addVictims(p, len(p.Cells)-len(from(p.Cells, j.w.At)), j.w.At)
		}
		o.OutOfSight = &lastSight{j.w.At, j.before, slices.Clip(then.Victims)}
	}
	return lost
}

// hasLostSight reports whether a paging outage's bad calls went with a source, and no good ones came in their place. A path has
// the calls of all its caller's machines, so those that are left were being served all along, and say nothing of the others.
func (j *judging) hasLostSight(o *open) bool {
	// A blind probe may die too, and its notice reaches only as far as its progress.
	staysOutOfSight := o.OutOfSight != nil && (j.w.Finality != Final || j.w.lostOneSince(o.Last))
	if !o.Grave || o.Recovering || o.Kind == Unrelayed || !j.w.hidesVictimsOf(o.Last) && !staysOutOfSight {
		return false
	}
	failing := o.Cells[max(0, len(o.Cells)-shortStretch):]
	if len(failing) > 2 { // It may have begun, and the source gone, within a window.
		failing = failing[1 : len(failing)-1]
	}
	had, windows := sum(failing), float64(failing[len(failing)-1].At-failing[0].At+1)
	all, served := float64(had.Calls)/windows, float64(had.Calls-had.Bad)/windows
	later, usual := summed(j.members(o.ID), o.Cells[len(o.Cells)-1].At+1)
	if _, failures := onset(later, usual); served == 0 || len(later) == 0 || failures >= strong {
		return false
	}
	var calls int64
	for _, c := range slices.Backward(later) {
		if calls += c.Calls - c.Bad; float64(calls)*math.Log(all/served)-float64(j.w.At+1-c.At)*(all-served) >= strong {
			return false
		}
	}
	return true
}

// lastShown returns the latest of an outage's cells that shows it by itself, if any does.
func (o *open) lastShown() cell {
	for _, c := range slices.Backward(o.Cells) {
		if excess(c.Count, o.Usual) >= strong {
			return c
		}
	}
	return cell{}
}

// isBystander reports whether a member was served while others failed: all along, or from the last cell that showed the outage on.
// By themselves its calls then say nothing of theirs.
func (p *path) isBystander(o *open, shown cell) bool {
	if p.Hurt == nil && len(p.Cells) > 0 && p.Cells[0].At <= o.Last && sum(p.Cells).Bad == 0 {
		return true
	}
	if p.staysBystander(o) {
		return true
	}
	own, usual := from(p.Cells, shown.At), p.usual()
	return len(own) > 0 && own[0].At == shown.At && isUsual(sum(own), usual) && favours(own[0].Count, usual, level(shown.Count, usual)) >= strong
}

// isRejectedForDarkPorts reports whether a virtual IP has rejected some members' calls, and no flow of this window got through to a port that those were for.
func (j *judging) isRejectedForDarkPorts(members []*path) (dark bool) {
	for i := 0; j.kind == FailedFlows && i < len(members); i++ {
		ports := members[i].rejectedPorts()
		if shares(j.w.OpenPorts, ports) {
			return false
		}
		dark = dark || len(ports) > 0
	}
	return dark
}

// hasFailed reports whether a member's calls went wrong with the outage's, or have since shown one. No other says anything of victims that are out of sight, or whose port does not answer.
func (p *path) hasFailed(o *open) bool {
	_, evidence := onset(p.Cells, p.usual())
	return p.Hurt != nil || evidence >= strong || sum(p.Cells).Bad > sum(from(p.Cells, o.Last+1)).Bad
}

// staysBystander reports whether an outage's cells left out a member's calls before this window's, no other member has called since,
// and its own calls show no outage. That holds when the cells that made it a bystander are gone.
func (p *path) staysBystander(o *open) bool {
	if n := len(p.Cells); p.Hurt != nil || n < 2 || p.Cells[n-2].At <= o.Cells[len(o.Cells)-1].At {
		return false
	}
	_, evidence := onset(p.Cells, p.usual())
	return evidence < strong
}

// notePooled counts the members that have connected again, and that are served by that connection in a window with no new one.
// Each gets a good call, which is evidence and is in no count.
func (j *judging) notePooled(o *open) (served int64) {
	if o.Kind != FailedFlows && o.Kind != Refused {
		return 0
	}
	for rows := range byPath(j.w.Errors.Rows) {
		p, requests := find(j.Paths, rows[0].Path), Count{}
		if p == nil || p.Outage != o.ID || p.Relay || len(p.Cells) == 0 || p.Last == j.w.At {
			continue
		}
		for i := range rows {
			requests = requests.plus(rows[i].Count)
		}
		if last := p.Cells[len(p.Cells)-1]; last.Bad < last.Calls && requests.Bad < requests.Calls && isUsual(requests, maxUsual) {
			p.Last, p.Cells = j.w.At, with(p.Cells, cell{At: j.w.At, Count: Count{Calls: 1}, Before: j.before, Relay: &relayed{Silent: true}})
			served++
		}
	}
	return served
}

// unwatched reports whether an outage's members have no calls in this window, and may have made some.
func (j *judging) unwatched(o *open) bool {
	last := o.Cells[len(o.Cells)-1].At
	return last != j.w.At && j.w.of(j.kind).hides(last)
}

// recovery returns the first of an outage's cells that lies after its end.
func (j *judging) recovery(o *open) (first int, ok bool) {
	if last := len(o.Cells) - 1; o.Kind == Unrelayed {
		return last, o.Cells[last].Bad < o.Cells[last].Calls
	}
	return recovery(o.Cells, o.Usual, strong, j.w.At)
}

// ownRecovery is the same for a victim.
func (j *judging) ownRecovery(p *path) (first int, ok bool) {
	switch {
	case p.Hurt == nil:
		return 0, false
	case j.kind == ClosedPort:
		return len(p.Cells), !slices.ContainsFunc(p.ports(), func(port uint16) bool { return !isIn(j.openPorts, port) })
	}
	first, ok = recovery(p.Cells, p.usual(), suspicious, j.w.At) // Each victim is another try.
	// A few bad calls are no strays in a window in which the outage showed again.
	return first, ok && !slices.ContainsFunc(from(p.Cells[first:], j.w.At-together), func(c cell) bool {
		all := from(j.outage(p.Outage).Cells, c.At)
		return excess(c.Count, p.usual()) >= slight && len(all) > 0 && excess(all[0].Count, p.usual()) >= strong
	})
}

// recover ends an outage before one of its cells, but for the members whose own calls are still bad.
func (j *judging) recover(o *open, first int) {
	after, until := o.Cells[first], o.Cells[first-1].At+1
	var still []*path
	for _, p := range j.members(o.ID) {
		later := from(p.Cells, after.At)
		if o.Kind != Unrelayed && excess(sum(later), p.usual()) >= strong {
			still = append(still, p)
		} else {
			j.leave(o, p, len(p.Cells)-len(later), until)
		}
	}
	if len(still) == 0 {
		j.end(o, Recovered, after)
		return
	}
	for _, p := range still {
		p.setHurt(o)
	}
	o.Wide = false
	o.Cells, o.Usual = summed(still, o.Since)
}

// leave frees a member. Its first n cells lie in the outage, which went on for it until the given window at most.
func (j *judging) leave(o *open, p *path, n int, until hop.Window) {
	o.addVictims(p, n, until)
	p.Outage, p.Hurt, p.Recent, p.Logged = 0, nil, Count{}, Count{}
	p.Elsewhere, p.Ports, p.RecentPorts, p.RejectedPorts = 0, nil, nil, nil
	p.clear(len(p.Cells))
	p.Past, p.PastBehind = past{From: j.w.At}, nil
}

func (o *open) addVictims(p *path, n int, until hop.Window) {
	for _, v := range p.victims(o, n, until) {
		v.Path, v.RejectedAt = v.clone(), strings.Clone(v.RejectedAt) // Or it would keep all names of a packed state.
		o.Victims = append(o.Victims, v)
	}
}

// end closes an outage at the start of a cell.
func (j *judging) end(o *open, how Ending, after cell) {
	for _, p := range j.members(o.ID) {
		j.leave(o, p, len(p.Cells)-len(from(p.Cells, after.At)), after.At)
	}
	if last := o.OutOfSight; last != nil && how != Shifted {
		how, after, o.Victims = NotSeenToRecover, cell{At: last.Until, Before: last.Before}, last.Victims
	}
	for _, v := range o.Victims {
		if v.Until > j.w.At { // It failed at a closed port in the very window in which that answered.
			after = cell{At: v.Until, Before: j.Total}
		} else if v.Until > after.At { // A victim's own calls showed its end later than those of the last to leave.
			after = cell{At: j.w.At, Before: j.before}
		}
	}
	o.Closed, o.Held = j.w.At+1, o.keepsPage() && how == Recovered && j.w.Finality == Open
	o.Ending, o.Until, o.UnwatchedSince, o.Recent, o.MostHit, o.Recovering = how, after.At, 0, 0, 0, false
	done := j.report(o)
	done.Grave, done.Untried, done.UnreadyNow = false, false, false
	done.Count = after.Before.minus(o.Before)
	j.ended = append(j.ended, done)
}
