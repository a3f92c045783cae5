package httpapi

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	// firstWait is how long a question that has no earlier answer waits at a gate.
	firstWait = 2 * time.Second
	// burst is how much of its share of the cores an idle gate saves up.
	burst = 4 * time.Second
	// rankEvery is how often renewals are put in order. Those that come meanwhile go last.
	rankEvery = 50 * time.Millisecond
)

// gates keep the kinds of question apart, so that each holds up only its own kind. journal/shared-answers.md has the measurements.
type gates struct {
	// Light questions are about one service's callers, or about no flows.
	light *gate
	// detail has the rest of a service's page, and graph the blast radii. What is failing shares the whole
	// graph with those, but is one question against hundreds.
	detail, graph, failing *gate
	// Heavy questions read many services or a long range, and scans read raw flows.
	heavy, scans *gate
	// paging has only the scrapes that page.
	paging *gate
}

func newGates() gates {
	cores, scale := runtime.GOMAXPROCS(0), platform.ProcessMemory().Scale
	spare := &slack{cores: cores, cpu: platform.ProcessCPU, factor: 1}
	paced := func(slots, maxWaiting, turns int, slice time.Duration, share float64) *gate {
		g := newGate(max(1, slots), maxWaiting, firstWait)
		g.turns, g.slice, g.cores, g.slack = max(1, min(turns, slots)), slice, share*float64(cores), spare
		return g
	}
	all := gates{
		light:   paced(64, 1024, cores/2, 200*time.Millisecond, 1.0/6),
		detail:  paced(scale(32), 1024, cores/4, time.Second, 1.0/8),
		graph:   paced(scale(16), 1024, min(cores/2, scale(4)), 0, 1.0/8),
		failing: paced(scale(16), 1024, 1, 0, 1.0/8),
		heavy:   paced(min(cores/4, scale(4)), 32, cores, 0, 1.0/16),
		scans:   newGate(2, 8, firstWait),
		paging:  newGate(4, 64, firstWait),
	}
	all.light.leastCores = all.light.cores
	all.heavy.maxRest = 100 * time.Millisecond
	for _, g := range []*gate{all.detail, all.graph, all.failing, all.heavy} {
		g.favoursCrowds = true
	}
	for _, g := range []*gate{all.graph, all.failing, all.heavy, all.scans} {
		g.memory = platform.ProcessMemory
	}
	return all
}

// busy reports whether questions about flows compete for the cores.
func (all *gates) busy() bool {
	return slices.ContainsFunc([]*gate{all.light, all.detail, all.graph, all.failing, all.heavy}, (*gate).busy)
}

// coresForOne hurries a lone costly question. Each core works in memory of its own, so a
// large machine gives no more than one of four cores does.
func (all *gates) coresForOne() int {
	if all.busy() || all.detail.inside()+all.graph.inside()+all.failing.inside()+all.heavy.inside() > 1 {
		return 1
	}
	return min(max(2, runtime.GOMAXPROCS(0)-1), 3)
}

// A gate bounds the questions of one kind. Each that is inside has a slot. While it computes it
// also has a turn, since Go shares the cores evenly among all that can run, and ingest needs most.
type gate struct {
	slots, turns int
	// slice, unless 0, ends a turn, so that a question which is costly or stuck on a disk holds up no other.
	slice time.Duration
	// A question is refused once it has waited maxWait. If over maxWaiting wait, so is the oldest of those
	// that fewest ask, but never the newest. Renewals don't count.
	maxWaiting int
	maxWait    time.Duration
	// favoursCrowds gives every other turn to the question that most people wait for. So a crowd shuts out
	// neither itself nor everybody else, though few questions get a turn at all.
	favoursCrowds bool
	// cores, unless 0, is the gate's share. Every turn draws on it, but only renewals wait for it.
	// The node's slack scales it, down to leastCores.
	cores, leastCores float64
	slack             *slack
	// maxRest bounds how long a slot stays idle after a question that others waited for.
	// It rests as long as it worked, so a burst takes half a core a slot.
	maxRest time.Duration
	// memory is set if the questions need so much that they are refused while it is short.
	memory func() platform.Memory

	mu                 sync.Mutex
	running, computing int
	waiting, renewing  []*visit
	ranked             time.Time
	overflows          int
	crowdsTurn         bool
	throttle           throttle
	// paidAt is when the share will have covered all turns so far.
	paidAt time.Time
	payday *time.Timer
}

// A demand is who waits for a question. The zero value is one person with no earlier answer.
type demand struct {
	// count, unless nil, says how many they are.
	count func() int64
	// worth is nil unless the question is a renewal, whose askers have an earlier answer meanwhile.
	// But for the crowds' turns, renewals go after all others, the one that is worth most first.
	worth func(now time.Time) float64
}

// askers takes a renewal for one person's until a crowd has asked it, since each page asks again and again.
func (d demand) askers() int64 {
	if d.count == nil || d.worth != nil && d.count() < crowdAsks {
		return 1
	}
	return d.count()
}

// A visit is one question's way through a gate.
type visit struct {
	gate *gate
	demand
	rank      float64
	overflows int // The gate's, when it came.
	// called is closed as it is taken from its queue. It was refused unless it has entered.
	called   chan struct{}
	entered  time.Time
	hasTurn  bool
	sliceEnd *time.Timer
	// fleetwide says that it has asked other regions.
	fleetwide bool
}

func byAskers(a, b *visit) int { return cmp.Compare(a.askers(), b.askers()) }

func without(queue []*visit, v *visit) []*visit {
	return slices.DeleteFunc(queue, func(other *visit) bool { return other == v })
}

func newGate(slots, maxWaiting int, maxWait time.Duration) *gate {
	return &gate{slots: slots, turns: slots, maxWaiting: maxWaiting, maxWait: maxWait}
}

var errBusy = api.Errorf(api.CodeOverloaded, "this node is busy with questions of this kind; ask again, or ask another node")

var errShort = api.Errorf(api.CodeOverloaded, "this node is too short of memory for a question of this kind; ask about one service, or ask another node")

// pass runs compute in a slot, or refuses.
func (g *gate) pass(compute func() reply) reply {
	return g.passAs(demand{}, func(*visit) reply { return compute() })
}

func (g *gate) passAs(d demand, compute func(*visit) reply) reply {
	v := g.enter(d)
	if v == nil {
		return refuse(errBusy)
	}
	defer v.leave()
	if g.memory != nil && g.memory().Short() {
		return refuse(errShort)
	}
	return compute(v)
}

// enter returns nil if the question is refused.
func (g *gate) enter(d demand) *visit {
	v := &visit{gate: g, demand: d, called: make(chan struct{})}
	g.mu.Lock()
	defer g.mu.Unlock()
	queue, patience := &g.waiting, g.maxWait
	if d.worth != nil {
		queue, patience = &g.renewing, watchFor
	} else if g.throttle.limit > 0 {
		patience = throttledWait
	}
	*queue = append(*queue, v)
	if g.admitLocked(); len(g.waiting) > g.maxWaiting {
		refused := slices.MinFunc(g.waiting[:max(1, g.maxWaiting)], byAskers)
		g.waiting, g.overflows = without(g.waiting, refused), g.overflows+1
		close(refused.called)
	}
	if v.overflows = g.overflows; v.entered.IsZero() {
		g.mu.Unlock()
		select {
		case <-v.called:
		case <-time.After(patience):
		}
		g.mu.Lock()
	}
	if v.entered.IsZero() {
		*queue = without(*queue, v)
		return nil
	}
	return v
}

func (g *gate) admitLocked() {
	for now := time.Now(); g.running < g.slots && g.throttle.admits(g.running) && g.computing < g.turns; {
		v := g.nextLocked(now)
		if v == nil {
			return
		}
		g.running, g.computing, v.entered, v.hasTurn = g.running+1, g.computing+1, now, true
		if g.slice > 0 {
			v.sliceEnd = time.AfterFunc(g.slice, v.endTurn)
		}
		close(v.called)
	}
}

// nextLocked takes the next visit from its queue, if any may go now.
func (g *gate) nextLocked(now time.Time) (v *visit) {
	switch {
	case len(g.waiting) > 0:
		v = g.nextWaitingLocked()
		g.waiting, g.renewing = without(g.waiting, v), without(g.renewing, v)
	case len(g.renewing) == 0:
	case g.paidAt.After(now) && g.payday == nil:
		g.payday = time.AfterFunc(g.paidAt.Sub(now), func() { g.change(func() { g.payday = nil }) })
	case !g.paidAt.After(now):
		if now.Sub(g.ranked) >= rankEvery {
			g.ranked = now
			for _, r := range g.renewing {
				r.rank = r.worth(now)
			}
			slices.SortFunc(g.renewing, func(a, b *visit) int { return cmp.Compare(b.rank, a.rank) })
		}
		v = g.renewing[0]
		g.renewing = slices.Delete(g.renewing, 0, 1)
	}
	return v
}

// nextWaitingLocked returns the question whose turn it is, while some have no earlier answer. A crowd's renewal may have the crowds' turn.
//
// Invariant: a question's chance of every other turn does not depend on how many ask it. The oldest may have
// outlasted an overflow only by its askers, so that turn then goes to the newest.
// So does every turn at a throttled gate: in order of arrival, each question would get in only as its patience ran out.
func (g *gate) nextWaitingLocked() *visit {
	switch g.crowdsTurn = !g.crowdsTurn; {
	case g.crowdsTurn && g.favoursCrowds:
		return slices.MaxFunc(slices.Concat(g.waiting, g.renewing), byAskers)
	case g.throttle.limit > 0, !g.crowdsTurn && g.waiting[0].overflows != g.overflows:
		return g.waiting[len(g.waiting)-1]
	}
	return g.waiting[0]
}

func (g *gate) change(state func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	state()
	g.admitLocked()
}

// endTurn lets another question compute, as while this one waits for other nodes. It may be called again.
func (v *visit) endTurn() {
	g := v.gate
	g.change(func() {
		if !v.hasTurn {
			return
		}
		if v.hasTurn, g.computing = false, g.computing-1; v.sliceEnd != nil {
			v.sliceEnd.Stop()
		}
		if now := time.Now(); g.cores > 0 {
			// First questions can run up any debt, and renewals must not pay for those long afterwards.
			owed := min(max(g.paidAt.Sub(now), -burst), time.Second)
			cores := max(g.leastCores, g.cores*g.slack.scale(now))
			g.paidAt = now.Add(owed + min(time.Duration(float64(now.Sub(v.entered))/cores), watchFor))
		}
	})
}

func (v *visit) leave() {
	g := v.gate
	v.endTurn()
	g.change(func() {
		if v.fleetwide {
			g.throttle.note(v.entered, time.Now(), g.running, g.slots)
		}
		if g.maxRest == 0 || len(g.waiting) == 0 {
			g.running--
			return
		}
		time.AfterFunc(min(time.Since(v.entered), g.maxRest), func() { g.change(func() { g.running-- }) })
	})
}

// busy reports whether questions wait, or have used up the gate's share.
func (g *gate) busy() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.waiting)+len(g.renewing) > 0 || g.paidAt.After(time.Now())
}

func (g *gate) inside() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.running
}
