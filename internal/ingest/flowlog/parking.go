package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	// lotRecords ends a move, since they take 48 bytes each until they are packed.
	lotRecords = 400_000
	// Parking copies flows before it frees any. So it waits, and settling with it, while a disk has under parkingRoom.
	// That is less than the reserve, so that disks which filled before a source was passed over are freed.
	parkingRoom = 192 << 20
	// A segment is returned only while no live step has waited for returnPatience.
	returnPatience = 200 * time.Millisecond
)

// parking is a leader's work on the arrears and the ledger, one job of each at a time. It belongs to the group's executor.
type parking struct {
	l *leader
	// counting is the worker that has the first arrears, or nil.
	counting *worker
	// returner, unless nil, has an executor and a joiner of its own, since its reads of the lease archive may take seconds.
	returner  *worker
	returning bool
}

func (p *parking) tick() {
	p.countArrears()
	p.returnSegment()
	if w := p.returner; w != nil && !p.returning && p.counting != w && p.l.now()-w.usedAt > restTime {
		w.stop((*join.Indexes).Delete)
		p.returner = nil
	}
}

func (p *parking) hasRoom() bool {
	cfg := &p.l.m.cfg
	free, _, err := cfg.Env.FS().Space()
	return (err != nil || free >= parkingRoom) && (cfg.Starved == nil || !cfg.Starved())
}

func (p *parking) slowWorker() *worker {
	if p.returner == nil {
		p.returner = newWorker(p.l.workers, false)
	}
	p.returner.usedAt = p.l.now()
	return p.returner
}

// view returns one that has reached all that the log has used, or nil.
func (p *parking) view() *control.View {
	if view, _ := p.l.m.cfg.Cluster.View(); view != nil && p.l.workers != nil && view.Position >= p.l.m.state.At.Position {
		return view
	}
	return nil
}

func (p *parking) countArrears() {
	s := p.l.m.state
	if len(s.Arrears) == 0 || p.counting != nil {
		return
	}
	view := p.view()
	if view == nil {
		return
	}
	a, w := s.Arrears[0], p.l.workers.at(0)
	if a.Late != nil {
		w = p.slowWorker()
	}
	c := &parkCommand{At: markOf(view), Arrears: a.Step, MainFrom: max(a.Closed, a.first())}
	p.counting = w
	p.run(w, c, func(t *join.Tally) error {
		during := join.Period{From: a.first(), Until: a.Before}
		err := w.attribute(t, c, w.reader.block(a.Block).Read.During(during), during, view, a.Closed)
		if err != nil || a.Late == nil {
			return err
		}
		rows, err := w.joiner.SumCertain(w.reader.late(a.Late), join.Period{From: view.Doubts.Oldest(), Until: a.Before}, doubtOf(view))
		rows = slices.DeleteFunc(rows, func(d hop.Delta) bool { return d.Kind.ByPort() })
		for i := range rows {
			rows[i].Late = true
		}
		t.AddDeltas(rows, 1, join.On(hop.Main))
		return err
	}, func() {
		p.counting = nil
		p.countArrears()
	})
}

func doubtOf(view *control.View) join.Doubt {
	return join.Doubt{Doubts: view.Doubts, Fixed: view.FixedBefore}
}

// shelfFrom says where records with fixed owners go, if the windows before closed have closed.
func shelfFrom(closed hop.Time) func(hop.Window) hop.Shelf {
	return func(w hop.Window) hop.Shelf {
		if w.Start() < closed {
			return hop.Added
		}
		return hop.Main
	}
}

// attribute adds some records to t, and gives c the lot of those that are in doubt.
func (w *worker) attribute(t *join.Tally, c *parkCommand, records join.Batches, during join.Period, view *control.View, closed hop.Time) error {
	sum := w.joiner.Sum
	if c.GivenUp {
		sum = func(records join.Batches) ([]hop.Delta, error) {
			return w.joiner.SumCertain(records, during, doubtOf(view))
		}
	}
	rows, err := sum(records)
	if t.AddDeltas(rows, 1, shelfFrom(closed)); err != nil || c.GivenUp {
		return err
	}
	var picked join.Picker
	if err = w.joiner.Pick(&picked, records, during, doubtOf(view)); err == nil {
		c.Lot, err = w.joiner.Park(t, &picked, shelfFrom(closed))
	}
	return err
}

// run has a worker fill in a command, proposes that, and calls next whatever came of it.
func (p *parking) run(w *worker, c *parkCommand, work func(*join.Tally) error, next func()) {
	l := p.l
	w.executor.Do(func() {
		w.seek(c.At.Position)
		if err := work(&w.parked); err != nil {
			l.m.cfg.Env.Log().Warn("can't count parked flows yet", "log", l.m.cfg.Log, "error", err)
			w.parked = join.Tally{}
			l.after(retryAfter, next)
			return
		}
		c.Deltas = w.drain(&w.parked)
		l.post(func() {
			l.m.sendCommand(command{Park: c}, l.m.group.Propose, func(_ []byte, err error) {
				if err != nil {
					l.after(retryAfter, next)
				} else {
					l.post(next)
				}
			})
		})
	})
}

// returnSegment counts again the oldest segment that a source has come back for. Beyond the budget it may give one up.
func (p *parking) returnSegment() {
	l, s := p.l, p.l.m.state
	if len(s.Parked.Segments) == 0 || p.returning || s.lastStep().Number == 0 {
		return
	}
	view := p.view()
	if _, waiting := l.delivery.backlog(); view == nil || waiting > returnPatience || l.delivery.full() {
		return
	}
	g, givenUp := s.Parked.due(view, l.m.files.damaged)
	if g == nil {
		return
	}
	w, closed, from := p.slowWorker(), s.Closed, *g
	c := &parkCommand{At: markOf(view), Segment: g.ID, Lots: g.Lots, GivenUp: givenUp, MainFrom: hop.Forever}
	if g.Latest >= closed {
		c.MainFrom = max(closed, g.Earliest.Floor())
	}
	p.returning = true
	p.run(w, c, func(t *join.Tally) error {
		data, err := l.m.files.read(&from)
		if err != nil {
			return err
		}
		records, err := join.Unpark(t, data, cmp.Or(from.Until, hop.Forever))
		if err != nil {
			return err
		}
		return w.attribute(t, c, records, join.Period{From: from.Earliest, Until: from.Latest + 1}, view, closed)
	}, func() {
		p.returning = false
		p.returnSegment()
	})
}

// due returns the oldest segment that some source has passed. If there is none, and the operator has chosen to give up
// what exceeds the budget, it returns the oldest of a log that has more than its share.
func (l *ledger) due(view *control.View, damaged map[uint64]bool) (oldest *segment, givenUp bool) {
	pick := func(wanted func(*segment) bool) {
		for i := range l.Segments {
			if g := &l.Segments[i]; (oldest == nil || g.Earliest < oldest.Earliest) && g.Latest < view.FixedBefore && !damaged[g.ID] && wanted(g) {
				oldest = g
			}
		}
	}
	pick(func(g *segment) bool {
		return slices.ContainsFunc(g.Sources, func(name string) bool { return view.Doubts.FixedFor(name, hop.Forever) > g.Latest })
	})
	if oldest != nil || !view.ParkBudgetUsed() || view.Settings.ParkOverflow != control.Unattribute {
		return oldest, false
	}
	if own, _ := l.sum(); own.Bytes >= view.ParkBytes()/int64(len(view.Active)) {
		pick(func(*segment) bool { return true })
	}
	return oldest, true
}

// parkRefusal says why the log takes no flows for want of room in the ledgers, or is nil.
func parkRefusal(view *control.View) *api.Error {
	if !view.ParkBudgetUsed() || view.Settings.ParkOverflow == control.Unattribute {
		return nil
	}
	return api.Errorf(api.CodeOverloaded, "%s", view.ExplainParkBudget())
}
