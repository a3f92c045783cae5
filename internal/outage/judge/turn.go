package judge

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage/observe"
)

// A lane has a worker, so that no final window holds up the newest.
type lane int

const (
	headLane lane = iota
	deepLane
	lanes
)

// A turn takes a pass on by the inputs that it may use again, and then by as much as observe reads at once.
// It belongs to its lane's worker until it calls done, and uses nothing of the runner's.
type turn struct {
	*Stage
	depth   depth
	lane    lane
	pass    *pass
	view    *control.View
	hurried bool
	// It began at an uptime, when the present was at the window to, the pass was exact up to wasExact, and the runner had that trouble.
	began        time.Duration
	to, wasExact hop.Window
	trouble      string
	// It reads no window from limit on.
	limit hop.Window
	done  func()

	ended bool
	err   error
	// It has read up to reached, as of a time. Cost is its time on the worker, and final is the pass's chain after its last final input.
	reached hop.Window
	asOf    hop.Time
	cost    time.Duration
	final   chain
}

func (t *turn) read() {
	if p := t.pass; p.catchesUp {
		p.catchesUp = false
		t.end(observe.Reading{To: p.tip().end, AsOf: hop.Forever}, t.guarded(func() { p.first.state = p.first.state.CaughtUp() }))
		return
	}
	until, err := t.reuse()
	from, worker := t.pass.tip().end, t.workers[t.lane]
	if err != nil || t.cost >= longestTurn || t.limit < t.to && from >= t.limit {
		t.end(observe.Reading{To: from, AsOf: hop.Forever}, err)
		return
	}
	end := func(got observe.Reading, err error) {
		if err == nil && got.To <= from && from < until {
			err = errors.New("the shards gave no window")
		}
		worker.Do(func() { t.end(got, err) })
	}
	do := func(work func()) {
		if err := t.guarded(work); err != nil {
			end(observe.Reading{}, err)
		}
	}
	do(func() {
		observe.Read(t.cluster, func(work func()) { worker.Do(func() { do(work) }) }, from, until, end)
	})
}

// reuse adds the known inputs that come next, and returns where the next starts after those that must be read.
func (t *turn) reuse() (until hop.Window, err error) {
	for _, l := range t.pass.known {
		switch from := t.pass.tip().end; {
		case l.in.At < from || l.end >= t.to || l.in.At >= t.limit || l.outdated(t.view, t.hurried):
		case l.in.At > from || err != nil || t.cost >= longestTurn:
			return l.in.At, err
		default:
			err = t.step(l.reading)
		}
	}
	return t.limit, err
}

func (t *turn) end(got observe.Reading, err error) {
	if t.ended {
		return
	}
	t.reached, t.asOf = got.To, min(got.AsOf, t.view.Clock.Add(countedIn)) // Its routes are no newer than this node's control state.
	for i := 0; err == nil && i < len(got.Inputs); i++ {
		err = t.step(reading{got.Inputs[i], min(t.view.Clock, t.asOf), t.view.SettledBefore, got.Inputs[i].Rows() > t.standby.rows})
	}
	t.ended, t.err = true, err
	t.done()
}

// step adds an input to the pass.
func (t *turn) step(next reading) error {
	p, exact := t.pass, t.pass.exact
	if err := t.guarded(func() { p.add(next) }); err != nil {
		return err
	}
	if bug := p.tip().state.Bug(); bug != "" && t.bugLogged.CompareAndSwap(false, true) {
		t.env.Log().Error("the outage judge has a bug, and passes over one service", "cause", bug)
	}
	if len(p.links) > 0 {
		p.inputs++
	}
	if p.exact > exact {
		t.final = p.chain
	}
	return nil
}

var errBug = errors.New("the judge has a bug")

// guarded adds the time of some work to the cost. A bug in it would stop every replica at the same window, and ingest with them, so it only fails the pass.
func (t *turn) guarded(work func()) (err error) {
	began := t.env.Uptime()
	defer func() {
		t.cost += t.env.Uptime() - began
		if cause := recover(); cause != nil {
			if err = fmt.Errorf("%w: %v", errBug, cause); err.Error() != t.trouble {
				t.env.Log().Error("the outage judge has a bug", "cause", cause, "stack", string(debug.Stack()))
			}
		}
	}()
	work()
	return nil
}
