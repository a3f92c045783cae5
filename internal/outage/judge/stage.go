package judge

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/outage/observe"
)

const (
	// tickEvery is how often the stage looks at the control state.
	tickEvery = 250 * time.Millisecond
	// A large cluster's judge takes hundreds of megabytes. If flows are being refused for want of them, it frees them for giveWayFor.
	// It then has to read all again, so it does that only once in giveWayEvery, unless the node is over its limit.
	giveWayFor, giveWayEvery = 10 * time.Second, 5 * time.Minute
	// A question waits only if a newer view is expected within worthWaiting, and for longestWait at most.
	// After one has waited in vain, none does for waitAgainAfter.
	worthWaiting, longestWait, waitAgainAfter = 300 * time.Millisecond, 750 * time.Millisecond, 2 * time.Second
	// Once a view is that old, as after a lull, it is nearly stale. A question then waits for the newest windows at least.
	overdue = 3 * time.Second
	// Windows of over aloneRows take a judge a good part of a core and hundreds of megabytes, so followers leave them to the leader. They copy its view every
	// checkAfter at least. If it has given none for helpAfter, or only one that is helpFor old, they judge for helpFor. One that is just slow they can't help.
	aloneRows                      = 200_000
	checkAfter, helpAfter, helpFor = 5 * time.Second, 30 * time.Second, 5 * time.Minute
	// A follower that has just started waits firstCopyWithin for a view before it judges.
	firstCopyWithin = time.Second
)

// Cluster is the rest of the cluster, as one node sees it. Its methods are safe from any goroutine.
type Cluster interface {
	observe.Source
	// Clock returns the cluster's, or 0.
	Clock() hop.Time
	Role() Role
	Version() compat.Version
	// Submit logs an entry in the group, and Call asks a replica's Machine.
	Submit(entry []byte, done func([]byte, error))
	Call(to replica.Target, request []byte, done func([]byte, error))
	// Pressure is not nil while the group should write nothing large.
	Pressure() error
}

// A Role is a node's place in the group.
type Role struct {
	// Machine is its replica, if it has one that has caught up.
	Machine *Machine
	// Led says that the group has a leader, and Missing that the cluster has yet to make it.
	Led, Missing bool
}

// follows reports whether the node has a replica, and another leads.
func (r Role) follows() bool { return r.Led && r.Machine != nil && !r.Machine.leading.Load() }

// A Stage is one node's part in judging. Its methods are safe from any goroutine.
type Stage struct {
	env     platform.Env
	cluster Cluster
	// The judge is run on executor and works on the workers, so that quick is always free to keep time and to copy.
	executor, quick platform.Executor
	workers         [lanes]platform.Executor
	// wanted says that somebody has asked for a newer view, and woken that the executor has a turn coming.
	wanted, woken atomic.Bool
	wholePasses   atomic.Uint64
	// bugLogged means that the log has one that stopped only a service. Each pass meets it again.
	bugLogged atomic.Bool

	// These belong to executor. The runner is nil unless this node judges.
	runner             *runner
	alarmAt, awayUntil time.Duration
	standby            standby

	copier copier
	hold   hold

	mu   sync.Mutex
	view *View
	// own is the runner whose views are used, or nil while they are copied from the target.
	own     *runner
	target  replica.Target
	waiters []*waiter
	// A whole pass is expected to begin by passAt and to take passTakes. Nobody waits before waitFrom.
	passAt, passTakes, waitFrom time.Duration
}

// A standby is a follower's choice between judging and copying the leader's views.
type standby struct {
	// rows is aloneRows, but in tests.
	rows int
	// since is when it began to copy, or 0.
	since, helpUntil time.Duration
	// copiedAt is the uptime of the last reply. Any executor may set it.
	copiedAt atomic.Int64
}

// standsBy reports whether a node that does not lead leaves the judging to one that does.
func (s *Stage) standsBy(role Role, now time.Duration) bool {
	b, v := &s.standby, s.Latest()
	if role.Machine != nil && role.Machine.leading.Load() { // A lead that a stall has cost often comes back in seconds.
		b.helpUntil = now + helpAfter
	}
	if v == nil && s.runner == nil && role.follows() { // The leader's first view says whether there is any work for it.
		b.since = cmp.Or(b.since, now)
		s.seek(Need{})
		return now < b.since+firstCopyWithin
	}
	if v == nil || v.Rows <= b.rows || !role.Led || now < b.helpUntil {
		b.since = 0
		return false
	}
	b.since = cmp.Or(b.since, now)
	switch quiet := now - max(b.since, time.Duration(b.copiedAt.Load())); {
	case quiet > helpAfter, min(now-b.since, time.Duration(s.cluster.Clock()-v.AsOf)) > helpFor:
		b.since, b.helpUntil = 0, now+helpFor
		return false
	case quiet > checkAfter:
		s.seek(Need{AsOf: s.cluster.Clock().Add(-checkAfter)})
	}
	return true
}

type waiter struct {
	need Need
	// after is the number of the last whole pass that began before it came.
	after uint64
	// old, unless nil, is a view so old that any other will do.
	old *View
	// firstMarks means that it waits for a view that has any watermarks.
	firstMarks bool
	done       func(*View)
}

// takes reports whether a view ends the wait. One from a later pass is as new as the shards were, however new the need.
func (w *waiter) takes(v *View) bool {
	if w.firstMarks {
		return !v.lacksFirstMarks(w.need)
	}
	return w.old != nil && v != w.old || v.satisfies(w.need) || v.satisfies(Need{Settled: w.need.Settled, Final: w.need.Final}) && v.pass > w.after
}

// New returns a stage that has yet to start.
func New(env platform.Env, cluster Cluster) *Stage {
	return &Stage{
		env: env, cluster: cluster, executor: env.NewExecutor("outages"), quick: env.NewExecutor("outage-views"),
		workers: [lanes]platform.Executor{env.NewExecutor("outages-head"), env.NewExecutor("outages-deep")},
		target:  replica.AnyReplica, standby: standby{rows: aloneRows},
	}
}

// Start must come once the cluster's methods work.
func (s *Stage) Start() {
	s.wake()
	s.quick.After(tickEvery, s.Start)
}

// Close stops the stage.
func (s *Stage) Close() {
	s.executor.Close()
	for _, w := range s.workers {
		w.Close()
	}
	s.quick.Close()
	s.release(func(*waiter) bool { return true })
}

// Latest returns the newest view that the node has, or nil.
func (s *Stage) Latest() *View {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.view
}

// Outages passes a view that meets the need or is as new as the shards, if one comes within a short wait. Otherwise it passes the latest, or nil.
// Done is called once, on any executor, and must not block.
func (s *Stage) Outages(need Need, done func(*View)) {
	now, clock, w := s.env.Uptime(), s.cluster.Clock(), &waiter{need: need, after: s.wholePasses.Load(), done: done}
	s.mu.Lock()
	view, own := s.view, s.own != nil
	satisfied := view.satisfies(need)
	soon := !own || max(0, s.passAt-now)+s.passTakes <= worthWaiting
	if !soon && view != nil && view.AsOf < min(need.AsOf, clock.Add(-overdue)) {
		w.old = view
	}
	// Very large windows are judged without pause, and a pass outlasts any wait.
	ceaseless := view != nil && view.Rows > s.standby.rows && (own || now-time.Duration(s.standby.copiedAt.Load()) < tickEvery)
	w.firstMarks = view.lacksFirstMarks(need)
	waits := !satisfied && now >= s.waitFrom && (w.firstMarks || !ceaseless && (soon || w.old != nil))
	if waits {
		s.waiters = append(s.waiters, w)
	}
	s.mu.Unlock()
	if !satisfied {
		s.seek(need)
	}
	if !waits {
		done(view)
		return
	}
	s.quick.After(longestWait, func() {
		s.release(func(other *waiter) bool {
			if other == w {
				s.waitFrom = s.env.Uptime() + waitAgainAfter
			}
			return other == w
		})
	})
}

// seek sets about getting a newer view.
func (s *Stage) seek(need Need) {
	s.mu.Lock()
	own := s.own != nil
	s.mu.Unlock()
	if own {
		s.wanted.Store(true)
		s.wake()
	} else {
		s.quick.Do(func() { s.copy(need) })
	}
}

// release passes the latest view to some waiters. Leaves is called with the mutex held.
func (s *Stage) release(leaves func(*waiter) bool) {
	var left []*waiter
	s.mu.Lock()
	view := s.view
	s.waiters = slices.DeleteFunc(s.waiters, func(w *waiter) bool {
		leaving := leaves(w)
		if leaving {
			left = append(left, w)
		}
		return leaving
	})
	s.mu.Unlock()
	for _, w := range left {
		w.done(view)
	}
}

// seekMore goes on for those who still wait.
func (s *Stage) seekMore() {
	var need Need
	s.mu.Lock()
	waiting := len(s.waiters) > 0
	for _, w := range s.waiters {
		need = need.and(w.need)
	}
	s.mu.Unlock()
	if waiting {
		s.seek(need)
	}
}

func (n Need) and(other Need) Need {
	return Need{max(n.AsOf, other.AsOf), max(n.Settled, other.Settled), max(n.Final, other.Final)}
}

// offer publishes a view, unless the node's come from elsewhere. From is nil for a copy.
func (s *Stage) offer(v *View, from *runner) {
	s.mu.Lock()
	// One that would take something back is from a pass or a replica that is a moment behind, unless it is much newer.
	used := s.own == from
	if old := s.view; used && (old == nil || v.Based >= old.Based && v.Settled >= old.Settled && v.Final >= old.Final && (old.Reopened || !v.Reopened) || v.AsOf > old.AsOf.Add(countedIn)) {
		s.view = v
	}
	s.mu.Unlock()
	if s.release(func(w *waiter) bool { return w.takes(s.view) }); used && from != nil {
		s.seekMore()
	}
}

func (s *Stage) forecast(passAt, passTakes time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.passAt, s.passTakes = passAt, passTakes
}

func (s *Stage) wake() {
	if s.woken.CompareAndSwap(false, true) {
		s.executor.Do(s.review)
	}
}

// giveWay has a node stop judging while it lacks the memory. A follower stays away for as long as it has little, and gets views.
func (s *Stage) giveWay(role Role, now time.Duration) {
	memory, r := s.env.Memory(), s.runner
	mayLeave := s.awayUntil == 0 || now >= s.awayUntil+giveWayEvery || memory.Used > memory.Limit
	switch {
	case r != nil && r.dear() && memory.Short() && mayLeave:
		s.env.Log().Warn("memory is short, so this node stops judging outages for a while")
		s.awayUntil = now + giveWayFor
	case now < s.awayUntil && memory.Tight() && role.follows():
		if v := s.Latest(); v != nil && v.AsOf > s.cluster.Clock().Add(-helpAfter) {
			s.awayUntil = max(s.awayUntil, now+checkAfter)
		}
		if now > time.Duration(s.standby.copiedAt.Load())+checkAfter {
			s.seek(Need{AsOf: s.cluster.Clock().Add(-checkAfter)})
		}
	}
}

// review has the node judge if it has a replica, or if no node has. Until its first whole pass, the leader's views are better than its own.
func (s *Stage) review() {
	s.woken.Store(false)
	role, now := s.cluster.Role(), s.env.Uptime()
	s.giveWay(role, now)
	standsBy := s.standsBy(role, now)
	switch {
	case role.Machine == nil && !role.Missing, now < s.awayUntil, standsBy:
		s.runner = nil
	case s.runner == nil || s.runner.machine != role.Machine:
		s.runner = &runner{Stage: s, pacer: newPacer(now), machine: role.Machine, newest: new(store), trunk: chainFrom(new(store), nil)}
	}
	r, own, target := s.runner, s.runner, replica.AnyReplica
	if standsBy || r != nil && role.follows() && (r.shown == nil || r.shown.wholeAsOf == 0) {
		own, target = nil, replica.Leader
	}
	s.mu.Lock()
	changed := s.own != own
	s.own, s.target = own, target
	s.mu.Unlock()
	if changed && own != nil && own.shown != nil {
		own.publish(0)
	} else if changed {
		s.seekMore()
	}
	if r == nil {
		return
	}
	r.run()
	now = s.env.Uptime()
	if at := r.soonest(now, r.shown); at != 0 && at < now+tickEvery && (s.alarmAt <= now || at < s.alarmAt) {
		s.alarmAt = at
		s.quick.After(at-now, s.wake)
	}
}
