package flowlog

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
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
)

// A leader is one spell of leading a flow log. Apart from intake and the workers, it
// belongs to the group's executor.
type leader struct {
	m           *Machine
	intake      intake
	workers     *workers
	holder      holder
	delivery    delivery
	corrections corrections
	notebook    notebook
	rest        rest
	parking     parking

	counting   bool // A count is being committed.
	countedAt  time.Duration
	reportedAt time.Duration
	// spread is that of the batches which this spell has stored since the last count.
	spread int64
	// since is when the spell began.
	since time.Duration
	// committingSlots says that a fence or a drop is being committed. Handed has, by taker,
	// the last move whose sources were sent without an error.
	committingSlots bool
	handed          map[uint16]uint64
	// newestLayout agrees with the one that each step was made by, on that step's windows.
	newestLayout atomic.Pointer[hop.Layout]
	// down says that ingest has been down or refusing since the last count, and
	// refusing why it did before that count.
	down              bool
	refused, refusing *api.Error
	waiting           Waiting
	whyWaiting        *api.Error
	relief            relief
	// away names the nodes that were at the last count, and is nil before this spell's first. ReplacedAt is when
	// the log was first seen to replace another cluster's.
	away       []string
	replacedAt time.Duration
	// lookedAt is when it last looked for released machines, and looked how many sources it has gone through.
	lookedAt time.Duration
	looked   int
	// portsFrom and ipsFrom are the state's, for the workers.
	portsFrom, ipsFrom atomic.Int64
	// partitions are by node.
	partitions map[string]partition
}

func newLeader(m *Machine) *leader {
	l := &leader{m: m, down: true, countedAt: -idleStep, handed: map[uint16]uint64{}, partitions: map[string]partition{}}
	l.since, l.intake.memory = l.now(), m.cfg.Env.Memory()
	l.holder.limit = int64(l.intake.memory.Scale(maxHeld))
	l.newestLayout.Store(new(hop.Layout))
	l.shareStarts()
	l.intake.l, l.corrections.l, l.notebook.l, l.parking.l = l, l, l, l
	l.intake.own(&m.state.Owned)
	l.delivery = newDelivery(l)
	return l
}

func (l *leader) shareStarts() {
	l.portsFrom.Store(int64(l.m.state.portsFrom()))
	l.ipsFrom.Store(int64(cmp.Or(l.m.state.IPsFrom, hop.Forever)))
}

func (l *leader) stop() {
	l.intake.stop()
	if l.workers != nil {
		l.workers.stop()
	}
}

// post runs f on the group's executor, if this spell still lasts by then.
func (l *leader) post(f func()) { l.after(0, f) }

func (l *leader) after(d time.Duration, f func()) {
	guarded := func() {
		if l.m.leader.Load() == l {
			f()
		}
	}
	if d == 0 {
		l.m.group.Executor().Do(guarded)
	} else {
		l.m.group.Executor().After(d, guarded)
	}
}

func (l *leader) now() time.Duration { return l.m.cfg.Env.Uptime() }

// layout is safe from any executor.
func (l *leader) layout() hop.Layout { return *l.newestLayout.Load() }

func (l *leader) tick() {
	l.after(tickEvery, l.tick)
	view, leases := l.m.cfg.Cluster.View()
	if view == nil {
		return
	}
	if refused := l.intake.steer(l.conditions(view)); refused != nil {
		l.down, l.refused = true, refused
	}
	if !l.ready(view, leases) {
		return
	}
	l.notebook.offer()
	l.workers.dispatch()
	if !l.rests(view) {
		l.work(view, leases)
	}
	if l.now()-l.reportedAt > idleStep+2*tickEvery {
		l.report()
	}
}

// work proposes the entries that are due.
func (l *leader) work(view *control.View, leases join.Leases) {
	if len(l.m.state.Pending) < maxPending || l.delivery.delivered.Number > l.m.state.Delivered.Number {
		l.count(view, leases)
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
	c.tight, c.closed = l.m.cfg.Env.Memory().Tight(), l.m.state.Closed
	c.correcting = l.corrections.lag() > maxPassGap && (l.workers.indexers() == 1 || c.tight)
	c.clock, _ = l.m.cfg.Cluster.Clock()
	c.slack, c.pause = view.Settings.Slack, view.Settings.OutagePause
	c.roll = l.m.state.roll(l.intake.roll, l.m.cfg.Env.Memory().Scale(maxSources)) // Only this executor sets it.
	switch err := l.m.cfg.Cluster.Pressure(); {
	case err != nil:
		c.stopped, c.full = api.Errorf(api.CodeOverloaded, "%v", err), true
		c.settled, c.laggards = l.holders(view)
	case parkRefusal(view) != nil: // No batch holds back what would make room.
		c.stopped, c.full, c.settled = parkRefusal(view), true, 0
	case waiting > maxUndelivered:
		c.stopped = api.Errorf(api.CodeOverloaded, "the hop shards have been behind for %v", waiting.Round(time.Second))
	case l.delivery.full():
		c.stopped = api.Errorf(api.CodeOverloaded, "a hop shard is so far behind that no more can be kept for it")
	}
	return c
}

func (l *leader) closeBefore(view *control.View) hop.Time {
	return min(view.CloseBefore, l.waiting.hold().Floor())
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
	case s.Open.First != 0 || view.FixedBefore > s.At.Fixed || l.closeBefore(view) > s.Closed:
		// In a large cluster a shard takes small steps only as often as they are made here,
		// so a queue would never drain.
		return since >= busyStep || since >= quietStep && len(l.delivery.queue) == 0
	}
	return since >= idleStep
}

func (l *leader) count(view *control.View, leases join.Leases) {
	clock, known := l.m.cfg.Cluster.Clock()
	if l.counting || !known || !l.countIsDue(view) {
		return
	}
	c := &countCommand{
		Clock: clock, Down: l.down, Delivered: l.delivery.delivered.Number, At: markOf(view),
		CloseBefore: l.closeBefore(view), Final: view.FinalBefore, Expiry: view.ExpiredBefore(),
		SkipSilent: view.SkipSilent, Settings: view.Settings, Giving: len(l.outgoing(view)) > 0,
		Shards: view.Layout.Shards(), LayoutBefore: view.LayoutBefore, StartedAt: view.StartedAt, Published: view.LateCap,
	}
	if view.Rules >= compat.Second {
		c.Version, c.FinalCap = version8, hop.CapBelow(view.FinalBefore, view.PublishedFinal())
	}
	c.Expected, c.Undeclared = l.m.state.undeclared(view.Announcements, l.m.cfg.Env.Memory().Scale(maxSources))
	c.Released = l.released(leases, view.Doubts)
	absence := l.m.cfg.Cluster.Absence()
	if l.away == nil {
		l.away = absence.goneBefore(l.m.state.Clock)
	}
	absence.describe(c, l.away)
	c.OutOfReach = l.outOfReachFrom(&view.Settings)
	l.relief.blind = l.relief.blind || absence.Stranded
	l.relief.pass(clock)
	c.Spared = l.relief.spared(l.now())
	if l.waiting.any() {
		c.Waiting = new(l.waiting.Slots)
	}
	c.Noted = l.m.state.Notices.Without(func(n control.Notice) bool { return n.To > c.Expiry && !view.Notices.Cover(n) })
	l.counting, l.countedAt = true, l.now()
	l.down, l.refusing, l.refused = false, l.refused, nil
	l.m.group.Propose(command{Count: c}.encode(), func(_ []byte, err error) {
		l.counting, l.down = false, l.down || err != nil
		l.relief.blind = l.relief.blind || err != nil
		if err == nil {
			l.away = append(l.away[:0], c.Away...)
		}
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
	r.OldestPosition, r.Adopted = s.oldestPosition(), s.Adopted
	if l.workers != nil {
		r.OldestPosition = min(r.OldestPosition, l.workers.position())
	}
	r.Flows, r.LateFlows, r.Caps = s.Flows, s.LateFlows, delivered.Caps
	r.Parked, _ = s.Parked.sum()
	if view, _ := l.m.cfg.Cluster.View(); view != nil {
		r.Seen = view.Position
		l.holdForUnheard(r, view)
	}
	r.CorrectionLag, r.CorrectionBacklog = l.corrections.longestWait(), l.corrections.backlog.Load()
	if refused := cmp.Or(l.refused, l.refusing); refused != nil {
		r.Refusing = refused.Message
	}
	switch {
	case r.Paused: // For probes that have yet to come.
	case s.Paused > 0 || r.Refusing != "":
		r.Paused, r.Spared = s.Paused > 0, l.relief.spared(l.now())
	default:
		r.Spared = hop.Forever
	}
	if l.whyWaiting != nil {
		hold := max(l.waiting.hold(), s.lateBefore())
		r.Waiting, r.HoldAll, r.HoldLive = l.whyWaiting.Message, min(r.HoldAll, hold), min(r.HoldLive, hold)
	}
	now := l.now()
	load := control.Load{Led: now - l.since, Backlog: l.delivery.uncountedFor(), Flows: l.intake.drainLoad(), Elapsed: now - max(l.reportedAt, l.since)}
	l.reportedAt = now
	l.m.cfg.Cluster.Report(*r, load)
}
