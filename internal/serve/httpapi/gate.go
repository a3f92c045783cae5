package httpapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A gate bounds how many questions of one kind are computed at once.
type gate struct {
	slots int
	// A question is refused once it has waited maxWait. If over maxWaiting wait, so is the oldest of those that fewest ask, but never the newest.
	maxWaiting int
	maxWait    time.Duration
	// favoursCrowds gives every other turn to the question that most people wait for. So a crowd shuts out
	// neither itself nor everybody else, though few questions get a turn at all.
	favoursCrowds bool
	// maxRest bounds how long a slot stays idle after a question that others waited for.
	// It rests as long as it worked, so a burst takes half a core a slot.
	maxRest time.Duration
	// memory is set if the questions need so much that they are refused while it is short.
	memory func() platform.Memory

	mu         sync.Mutex
	taken      int
	queue      []*waiter
	overflows  int
	crowdsTurn bool
}

type waiter struct {
	askers    func() int64
	overflows int       // The gate's, when it came.
	admitted  chan bool // Gets one value, as the waiter leaves the queue.
}

func byAskers(a, b *waiter) int { return cmp.Compare(a.askers(), b.askers()) }

type askersKey struct{}

// withAskers tells gates how many people wait for a question. Otherwise it is one.
func withAskers(ctx context.Context, count func() int64) context.Context {
	return context.WithValue(ctx, askersKey{}, count)
}

func askersOf(ctx context.Context) func() int64 {
	if count, ok := ctx.Value(askersKey{}).(func() int64); ok {
		return count
	}
	return func() int64 { return 1 }
}

func newGate(slots, maxWaiting int, maxWait time.Duration) *gate {
	return &gate{slots: slots, maxWaiting: maxWaiting, maxWait: maxWait}
}

var errBusy = api.Errorf(api.CodeOverloaded, "this node is busy with questions of this kind; ask again, or ask another node")

var errShort = api.Errorf(api.CodeOverloaded, "this node is too short of memory for a question of this kind; ask about one service, or ask another node")

// pass runs compute in a slot, or refuses.
func (g *gate) pass(ctx context.Context, compute func() reply) reply {
	came := time.Now()
	if !g.enter(ctx) {
		return refuse(errBusy)
	}
	entered := time.Now()
	defer g.leave(entered)
	if g.memory != nil && g.memory().Short() {
		return refuse(errShort)
	}
	r := compute()
	r.queued = entered.Sub(came)
	return r
}

// load counts the questions that have a slot or wait for one.
func (g *gate) load() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.taken + len(g.queue)
}

func (g *gate) enter(ctx context.Context) bool {
	g.mu.Lock()
	if g.taken < g.slots {
		g.taken++
		g.mu.Unlock()
		return true
	}
	w := &waiter{askers: askersOf(ctx), admitted: make(chan bool, 1)}
	if g.queue = append(g.queue, w); len(g.queue) > g.maxWaiting {
		g.overflows++
		g.dismissLocked(slices.MinFunc(g.queue[:max(1, g.maxWaiting)], byAskers), false)
	}
	w.overflows = g.overflows
	g.mu.Unlock()
	defer time.AfterFunc(g.maxWait, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.dismissLocked(w, false)
	}).Stop()
	return <-w.admitted
}

// dismissLocked ends a wait, unless it is over.
func (g *gate) dismissLocked(w *waiter, admitted bool) {
	if i := slices.Index(g.queue, w); i >= 0 {
		g.queue = slices.Delete(g.queue, i, i+1)
		w.admitted <- admitted
	}
}

func (g *gate) leave(entered time.Time) {
	if g.maxRest == 0 || g.load() <= g.slots {
		g.handOn()
		return
	}
	time.AfterFunc(min(time.Since(entered), g.maxRest), g.handOn)
}

// handOn gives a slot to the question whose turn it is, or frees it.
//
// Invariant: a question's chance of every other turn does not depend on how many ask it. The oldest may have
// outlasted an overflow only by its askers, so that turn then goes to the newest.
func (g *gate) handOn() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.queue) == 0 {
		g.taken--
		return
	}
	next := g.queue[0]
	switch g.crowdsTurn = !g.crowdsTurn; {
	case g.crowdsTurn && g.favoursCrowds:
		next = slices.MaxFunc(g.queue, byAskers)
	case !g.crowdsTurn && next.overflows != g.overflows:
		next = g.queue[len(g.queue)-1]
	}
	g.dismissLocked(next, true)
}
