package flowlog

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	tickEvery = 100 * time.Millisecond

	// A step sums its flows before they are shuffled, so a busy log makes few steps
	// and a quiet one shows new edges sooner. An idle one still says how current it is.
	quietStep  = 200 * time.Millisecond
	busyStep   = 500 * time.Millisecond
	idleStep   = time.Second
	busyFlows  = 40_000
	blockFlows = 1_500_000 // Enough for a step at once.

	// Ingest takes no flows while most shards have lacked a step for maxUndelivered, and
	// backlogs only their share from backlogUndelivered on.
	maxUndelivered     = 5 * time.Second
	backlogUndelivered = time.Second
	// Steps wait for a shard that lags until they have maxWaitingBytes, or number half of
	// maxPending, which takes a busy log 20 minutes. Then ingest refuses, corrections stop, and
	// at maxPending so do counts.
	maxWaitingBytes = 128 << 20
	maxPending      = 8192

	// restAfter is how long a starving log goes on writing after a watermark has moved.
	restAfter = 30 * time.Second
)

// A leader is one spell of leading a flow log. Apart from intake and the workers, it
// belongs to the group's lane.
type leader struct {
	m           *Machine
	intake      intake
	workers     *workers
	holder      holder
	delivery    delivery
	corrections corrections
	notebook    notebook
	parking     parking

	counting   bool // A count is being committed.
	countedAt  time.Duration
	reportedAt time.Duration
	// spread is that of the batches which this spell has stored since the last count.
	spread int64
	// marks are control's watermarks, which last moved at stirredAt; see rests.
	marks     [4]hop.Time
	stirredAt time.Duration
	// since is when the spell began.
	since time.Duration
	// committingSlots says that a fence or a drop is being committed. Handed has, by taker,
	// the last move whose sources were sent without an error.
	committingSlots bool
	handed          map[uint16]uint64
	// newestLayout agrees with the one that each step was made by, on that step's windows.
	newestLayout atomic.Pointer[hop.Layout]
	// down says that senders may have been kept out unseen since the last count, and countingDown that the
	// count which is being committed says so. Spared is how far windows may close in the pause that follows.
	down, countingDown bool
	spared             hop.Time
	// refused is the last refusal since the last count, and refusing the last before that count.
	refused, refusing *api.Error
	// excused has the slots that were refused since the last count. RefusedFrom is for the next report.
	excused     Waiting
	refusedFrom hop.Time
	waiting     Waiting
	whyWaiting  *api.Error
}

func newLeader(m *Machine) *leader {
	l := &leader{m: m, down: true, countedAt: -idleStep, handed: map[uint16]uint64{}}
	l.since, l.intake.memory = l.now(), m.cfg.Env.Memory()
	l.stirredAt = -restAfter
	l.holder.limit = int64(l.intake.memory.Scale(maxHeld))
	l.newestLayout.Store(new(hop.Layout))
	l.intake.own(m.state)
	l.intake.l, l.corrections.l, l.notebook.l, l.parking.l = l, l, l, l
	l.delivery = newDelivery(l)
	return l
}

func (l *leader) stop() {
	l.intake.stop()
	if l.workers != nil {
		l.workers.stop()
	}
}

// post runs f on the group's lane, if this spell still lasts by then.
func (l *leader) post(f func()) { l.after(0, f) }

func (l *leader) after(d time.Duration, f func()) {
	guarded := func() {
		if l.m.leader.Load() == l {
			f()
		}
	}
	if d == 0 {
		l.m.group.Lane().Do(guarded)
	} else {
		l.m.group.Lane().After(d, guarded)
	}
}

func (l *leader) now() time.Duration { return l.m.cfg.Env.Uptime() }

// layout is safe from any lane.
func (l *leader) layout() hop.Layout { return *l.newestLayout.Load() }

func (l *leader) tick() {
	l.after(tickEvery, l.tick)
	view, leases := l.m.cfg.Cluster.View()
	if view == nil {
		return
	}
	c := l.conditions(view)
	l.refused = cmp.Or(l.intake.steer(c), l.refused)
	l.down = l.down || l.m.cfg.Cluster.Stranded()
	if c.stopped != nil {
		l.excused.Slots = everybody
	}
	if !l.ready(view, leases) {
		return
	}
	l.notebook.offer()
	l.workers.dispatch()
	if !l.rests(view, c.starving) {
		l.work(view, leases)
	}
	if l.now()-l.reportedAt > idleStep+2*tickEvery {
		l.report()
	}
}

// rests reports whether the log should write nothing. It keeps every entry since its oldest
// unsettled flow, so while the cluster starves it writes only for as long as that moves a watermark.
func (l *leader) rests(view *control.View, starving bool) bool {
	fixed := min(view.FixedBefore, view.Doubts.Oldest()) // There is no room for parking, so it waits for every source.
	marks := [...]hop.Time{fixed, view.SettledBefore, view.CloseBefore, view.FinalBefore}
	// Each entry keeps a segment, so neither a new leader nor a moment of room starts that time again.
	if marks != l.marks && (l.marks != [4]hop.Time{} || view.FinalBefore < view.CloseBefore) {
		l.stirredAt = l.now()
	}
	l.marks = marks
	s := l.m.state
	return starving && s.Open.First == 0 && !s.replaying() && view.SettledBefore >= fixed && l.now() > l.stirredAt+restAfter
}

// work proposes the entries that are due.
func (l *leader) work(view *control.View, leases join.Leases) {
	if len(l.m.state.Pending) < maxPending || l.delivery.delivered.Number > l.m.state.Delivered.Number {
		l.count(view)
	}
	if !l.delivery.full() {
		l.corrections.tick(view, leases)
	}
	l.parking.tick()
	l.giveSlots(view)
}

// ready reports whether this node's lease table has reached every position that the
// log has used. The first time, it starts on the steps that the shards may lack.
func (l *leader) ready(view *control.View, leases join.Leases) bool {
	s := l.m.state
	if view.Position < s.At.Position || len(view.Active) <= l.m.cfg.Log || len(view.Layout) == 0 {
		return false
	}
	if len(view.Layout) > len(l.layout()) {
		l.newestLayout.Store(new(view.Layout))
	}
	if l.workers == nil {
		l.workers = newWorkers(l, leases)
		for _, p := range s.Pending {
			l.deliver(p)
		}
	}
	return true
}

func (l *leader) conditions(view *control.View) conditions {
	uncounted, waiting := l.delivery.backlog()
	c := conditions{uncounted: uncounted + l.m.state.Open.Flows + l.spread, slow: waiting > backlogUndelivered, settled: view.SettledBefore}
	for i := range l.m.state.Arrears {
		c.uncounted += l.m.state.Arrears[i].Block.Flows
	}
	// Corrections hold much memory until they end, and a backlog would take the time of a lone worker.
	c.correcting = l.corrections.lag() > maxPassGap && (l.workers.indexers() == 1 || l.m.cfg.Env.Memory().Tight())
	c.clock, _ = l.m.cfg.Cluster.Clock()
	c.slack, c.starving = view.Settings.Slack, l.m.cfg.Starving != nil && l.m.cfg.Starving()
	c.roll = l.m.state.roll(l.intake.roll, l.m.cfg.Env.Memory().Scale(maxSources)) // Only this lane sets it.
	switch err := l.m.cfg.Cluster.Pressure(); {
	case err != nil:
		c.stopped, c.full = api.Errorf(api.CodeOverloaded, "%v", err), true
		c.settled, c.laggards = l.holders(view)
	case parkRefusal(view) != nil:
		c.stopped, c.full = parkRefusal(view), true
	case waiting > maxUndelivered:
		c.stopped = api.Errorf(api.CodeOverloaded, "the hop shards have been behind for %v", waiting.Round(time.Second))
	case l.delivery.full():
		c.stopped = api.Errorf(api.CodeOverloaded, "a hop shard is so far behind that no more can be kept for it")
	}
	return c
}

func (l *leader) countIsDue(view *control.View) bool {
	s, since := l.m.state, l.now()-l.countedAt+tickEvery/2
	switch {
	case s.Open.Flows+l.spread >= blockFlows:
		return true
	case s.Open.First != 0 && l.now()-l.since < busyStep: // These have waited out an election.
		return true
	case s.Open.Flows >= busyFlows:
		return since >= busyStep
	case s.Open.First != 0 || view.FixedBefore > s.At.Fixed || view.CloseBefore > s.Closed:
		// In a large cluster a shard takes small steps only as often as they are made here,
		// so a queue would never drain.
		return since >= busyStep || since >= quietStep && len(l.delivery.queue) == 0
	}
	return since >= idleStep
}

func (l *leader) count(view *control.View) {
	clock, known := l.m.cfg.Cluster.Clock()
	if l.counting || !known || !l.countIsDue(view) {
		return
	}
	c := &countCommand{
		Clock: clock, Down: l.down, Delivered: l.delivery.delivered.Number, At: markOf(view),
		CloseBefore: view.CloseBefore, Final: view.FinalBefore, Expiry: view.ExpiredBefore(),
		SkipSilent: view.SkipSilent, Settings: view.Settings, Giving: len(l.outgoing(view)) > 0,
		Shards: view.Layout.Shards(), LayoutBefore: view.LayoutBefore, StartedAt: view.StartedAt, Published: view.Caps.Settled,
		Expected: l.m.state.undeclared(view.Announcements, l.m.cfg.Env.Memory().Scale(maxSources)),
	}
	if l.m.state.Paused == 0 { // If this count shows an outage, that began after the last one.
		l.spared = max(0, l.m.state.Clock.Add(-view.Settings.CloseDelay)).Floor()
	}
	c.Spared, c.CutAt = l.spared, view.Holds.CutAt()
	if l.excused.merge(&l.waiting); l.excused.any() {
		c.Waiting = new(l.excused.Slots)
	}
	c.Noted = l.m.state.Notices.Without(func(n control.Notice) bool { return n.To > c.Expiry && !view.Notices.Cover(n) })
	l.counting, l.countedAt = true, l.now()
	l.countingDown, l.down, l.refusing, l.refused, l.excused = l.down, false, l.refused, nil, Waiting{}
	l.m.group.Propose(command{Count: c}.encode(), func(_ []byte, err error) {
		l.counting, l.countingDown, l.down = false, false, l.down || err != nil
	})
}

// deliver sends a committed step to the shards, once its deltas are known.
func (l *leader) deliver(p step) {
	if p.Moved != nil || p.Widens {
		l.delivery.expect(p, 0, nil)
		l.delivery.ready(p.Number, p.Moved)
		return
	}
	var k block
	if p.Count != 0 {
		k = *l.m.state.block(p.Count)
	}
	flows := k.Flows + l.spread
	l.spread = 0
	for _, b := range p.Late {
		flows += b.Flows
	}
	held := l.holder.take()
	l.delivery.expect(p, flows, func() { l.workers.count(p, k, held) })
	l.parking.countArrears()
}

func (l *leader) report() {
	s, delivered := l.m.state, l.delivery.delivered
	if s.replaying() {
		return // Its sources are not summed up by today's rules until it has counted.
	}
	r := s.summarize()
	r.Log, r.Step, r.Settled, r.Closed = l.m.number, s.lastStep().Number, delivered.Settled, delivered.Closed
	r.OldestPosition, r.Adopted, r.Fenced = s.oldestPosition(), s.Adopted, s.Fenced
	if l.workers != nil {
		r.OldestPosition = min(r.OldestPosition, l.workers.position())
	}
	r.Flows, r.LateFlows, r.Caps = s.Flows, s.LateFlows, delivered.Caps
	r.Parked, _ = s.Parked.sum()
	if view, _ := l.m.cfg.Cluster.View(); view != nil {
		r.Seen = view.Position
		l.reportTurnedAway(r, view)
	}
	r.CorrectionLag, r.CorrectionBacklog = l.corrections.lag(), l.corrections.backlog.Load()
	now := l.now()
	load := control.Load{Led: now - l.since, Backlog: l.delivery.uncountedFor(), Flows: l.intake.drainLoad(), Elapsed: now - max(l.reportedAt, l.since)}
	l.reportedAt = now
	l.m.cfg.Cluster.Report(*r, load)
}
