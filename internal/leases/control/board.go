package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// muteAfter is how long a flow log may go without a report before answers say so.
const muteAfter = 5 * time.Second

// A logState is what has been heard from one flow log.
type logState struct {
	// Active is set once its Report counts.
	Active bool
	// Report is the newest.
	Report Report
	// ReportedAt is the cluster's clock when it came, or 0 if none has.
	ReportedAt hop.Time
}

// take keeps r unless it is out of date.
func (l *logState) take(r *Report, now hop.Time, s *state) bool {
	old := &l.Report
	if r.Step < old.Step || r.Step == old.Step && r.Seen < old.Seen {
		return false
	}
	r.Settled = max(old.Settled, min(r.Settled, s.FixedBefore)).Floor()
	r.Closed = max(old.Closed, min(r.Closed, s.CloseBefore)).Floor()
	*l = logState{Active: true, Report: *r, ReportedAt: now}
	return true
}

// sumLogs returns the sum of the active logs' reports. There must be one.
func sumLogs(logs []logState) Report {
	var reports []*Report
	for i := range logs {
		if logs[i].Active {
			reports = append(reports, &logs[i].Report)
		}
	}
	return sumOf(reports)
}

// A board is where control's leader keeps the flow logs' reports. It is not replicated:
// each tick carries a digest of it, whose size does not grow with the cluster.
type board struct {
	// state is the replicated state, which the board only reads.
	state *state
	logs  []logState
	// since is the clock of the last tick before this leader's, or of a new cluster's first.
	since hop.Time
	// surveyed is the result of this leader's survey, once it has one.
	surveyed *survey
	balancer balancer
}

// A digest is the part of a tick that comes from the board.
type digest struct {
	// Fleet is nil until the leader has heard from every active log. Joined lists the
	// logs that it is the first to include.
	Fleet   *Report  `cbor:"1,keyasint,omitempty"`
	Joined  []uint16 `cbor:"2,keyasint,omitempty"`
	Mute    []uint16 `cbor:"3,keyasint,omitempty"`
	Notices Notices  `cbor:"4,keyasint,omitempty"`
	// Done lists the slot moves that have ended, and Plan has the next.
	Done []arrival `cbor:"5,keyasint,omitempty"`
	Plan *plan     `cbor:"6,keyasint,omitempty"`
	// SharedFault goes with Fleet, and says that silent sources are to be awaited.
	SharedFault bool `cbor:"7,keyasint,omitempty"`
	// Watched, like Notices, has only what the state lacks.
	Watched progress.Spans `cbor:"8,keyasint,omitempty"`
	Survey  *survey        `cbor:"9,keyasint,omitempty"`
}

func newBoard(s *state) *board { return &board{state: s, since: s.Clock} }

// grow makes room for the logs that the state has.
func (b *board) grow() {
	b.logs = append(b.logs, make([]logState, len(b.state.Active)-len(b.logs))...)
}

func (b *board) take(r *Report, load Load, now hop.Time) {
	b.grow()
	if int(r.Log) < len(b.logs) && b.logs[r.Log].take(r, now, b.state) {
		b.balancer.measure(r.Log, load, b.state.Slots)
	}
}

// arrivals returns the slot moves whose takers have reported that they have the slots.
func (b *board) arrivals() (done []arrival) {
	b.grow()
	for _, m := range b.state.Moving {
		if b.logs[m.To].Report.Adopted == m.ID {
			done = append(done, arrival{ID: m.ID, To: m.To})
		}
	}
	return done
}

// digest returns what a tick at now is to bring into the log.
func (b *board) digest(now hop.Time) digest {
	s := b.state
	b.since = cmp.Or(b.since, now)
	d := digest{Done: b.arrivals()}
	b.addNews(&d)
	whole := s.started()
	var joined []uint16
	for n := range uint16(len(b.logs)) {
		switch heard := b.logs[n].Active; {
		case heard && !s.Active[n]:
			joined = append(joined, n)
		case s.Active[n]:
			whole = whole && heard
			if b.lastHeard(n).Add(muteAfter) < now {
				d.Mute = append(d.Mute, n)
			}
		}
	}
	if whole {
		fleet := sumLogs(b.logs)
		d.Fleet, d.Joined, d.Plan = &fleet, joined, b.balancer.plan(s, b.logs, now)
		d.SharedFault = b.onsets().SharedFault(fleet.Sources)
	}
	return d
}

// addNews gives d what the newest reports have and the state lacks. A log repeats its
// notices until it sees them in a view, and its watched windows until they are final, so
// neither a lost tick nor a new leader loses any. They are in the same tick as the closing
// that they came with, so no window is final without them.
func (b *board) addNews(d *digest) {
	s := b.state
	expired := s.Settings.ExpiredBefore(s.publishedFinal())
	for i := range b.logs {
		r := &b.logs[i].Report
		for _, n := range r.Notices {
			if n.To > expired && !s.Notices.Cover(n) {
				d.Notices = d.Notices.With(n)
			}
		}
		for _, span := range r.Watched {
			if !s.Watched.Cover(span) {
				d.Watched = d.Watched.With(span)
			}
		}
	}
	if s.Unsurveyed > 0 {
		d.Survey = b.surveyed
	}
}

func (b *board) onsets() progress.Onsets {
	all := progress.Onsets{}
	for i := range b.logs {
		for step, sources := range b.logs[i].Report.Onsets {
			all[step] += sources
		}
	}
	return all
}

// lastHeard gives a log that was reporting to the leader before the benefit of the doubt.
func (b *board) lastHeard(log uint16) hop.Time {
	if b.logs[log].Active || slices.Contains(b.state.Mute, log) {
		return b.logs[log].ReportedAt
	}
	return b.since
}

// absorb applies a digest.
func (c *core) absorb(d *digest) {
	for _, n := range d.Notices {
		c.note(n)
	}
	c.watch(d.Watched)
	if d.Survey != nil {
		c.watch(d.Survey.Watched)
		c.Unsurveyed = 0
	}
	c.Mute = d.Mute
	if d.Fleet != nil {
		c.Fleet, c.SkipSilent = *d.Fleet, !d.SharedFault
	}
	for _, log := range d.Joined {
		c.activate(log)
	}
	for _, a := range d.Done {
		c.finishMove(a)
	}
	if d.Plan != nil {
		c.beginMoves(d.Plan)
	}
}
