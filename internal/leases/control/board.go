package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// muteAfter is how long a flow log may go without a report before answers say so.
const muteAfter = 5 * time.Second

// A logState is what has been heard from one flow log.
type logState struct {
	// Active is set once its Report counts.
	Active bool
	// Report is the newest, without its notices.
	Report Report
	// ReportedAt is the cluster's clock when it came, or 0 if none has.
	ReportedAt hop.Time
}

// take keeps r unless it is out of date, and adds its notices to marks.
func (l *logState) take(r *Report, now hop.Time, s *state, marks *notices) bool {
	old := &l.Report
	if r.Step < old.Step || r.Step == old.Step && r.Seen < old.Seen {
		return false
	}
	r.Settled = max(old.Settled, min(r.Settled, s.FixedBefore)).Floor()
	r.Closed = max(old.Closed, min(r.Closed, s.CloseBefore)).Floor()
	for _, n := range r.Notices {
		*marks = marks.with(n)
	}
	// A log that held back for a source may pass it over later than the others did.
	*marks = marks.withSkipped(r.SkippedFrom, max(old.Closed, s.FinalBefore), r.Closed)
	r.Notices = nil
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
	// since is the clock of the last tick before this leader's.
	since hop.Time
	// notices has those that may not be logged yet.
	notices  notices
	balancer balancer
}

// A digest is the part of a tick that comes from the board.
type digest struct {
	// Fleet is nil until the leader has heard from every active log. Joined lists the
	// logs that it is the first to include.
	Fleet   *Report  `cbor:"1,keyasint,omitempty"`
	Joined  []uint16 `cbor:"2,keyasint,omitempty"`
	Mute    []uint16 `cbor:"3,keyasint,omitempty"`
	Notices []Notice `cbor:"4,keyasint,omitempty"`
	// Done lists the slot moves that have ended, and Plan has the next.
	Done []arrival `cbor:"5,keyasint,omitempty"`
	Plan *plan     `cbor:"6,keyasint,omitempty"`
}

func newBoard(s *state) *board { return &board{state: s, since: s.Clock} }

// grow makes room for the logs that the state has.
func (b *board) grow() {
	b.logs = append(b.logs, make([]logState, len(b.state.Active)-len(b.logs))...)
}

func (b *board) take(r *Report, load Load, now hop.Time) {
	if b.grow(); int(r.Log) < len(b.logs) && b.logs[r.Log].take(r, now, b.state, &b.notices) {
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
	b.notices = slices.DeleteFunc(b.notices.since(s.Settings.ExpiredBefore(s.FinalBefore)), s.Notices.cover)
	d := digest{Notices: b.notices, Done: b.arrivals()}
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
	}
	return d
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
		c.Notices = c.Notices.with(n)
	}
	if c.Mute = d.Mute; d.Fleet != nil {
		c.Fleet = *d.Fleet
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
