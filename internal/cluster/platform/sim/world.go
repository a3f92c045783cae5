// Package sim runs whole clusters on one goroutine, in virtual time. A seed decides
// the order of executors, the fate of frames and what a power cut keeps, so a run that
// fails can be replayed. Only a Disk may be used from other goroutines.
package sim

import (
	"container/heap"
	"io"
	"math/rand/v2"
	"time"
)

// Start is the true time at which every world begins.
var Start = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// A World is a set of nodes, the network between them, and the time.
type World struct {
	// Rand is the world's seeded source. Tests may draw their own choices from it.
	Rand *rand.Rand
	// ExecutorDelay bounds the usual wait before an executor runs its next function. One
	// wait in a hundred is up to a hundred times longer. The default is 50µs.
	ExecutorDelay time.Duration
	// ExecutorCost, if set, gives the CPU time that the next function on an executor of that name takes.
	ExecutorCost func(name string) time.Duration
	// Logs receives the logs of nodes booted from now on. Nil discards them.
	Logs io.Writer

	now    time.Duration
	stall  time.Duration // how long the running event has waited for disks
	events eventHeap
	posted uint64
	nodes  map[string]*Node
	link   Link
	cuts   map[route]bool
}

// NewWorld returns an empty world whose network is quick and loses nothing.
func NewWorld(seed uint64) *World {
	return &World{
		Rand:          rand.New(rand.NewPCG(seed, 0)),
		ExecutorDelay: 50 * time.Microsecond,
		nodes:         map[string]*Node{},
		link:          Link{Delay: 100 * time.Microsecond, Jitter: 400 * time.Microsecond},
		cuts:          map[route]bool{},
	}
}

// Now is the true time.
func (w *World) Now() time.Time { return Start.Add(w.now) }

// Elapsed is the time since Start.
func (w *World) Elapsed() time.Duration { return w.now }

// After runs f outside any node once d has passed. It is for clients and faults.
func (w *World) After(d time.Duration, f func()) { w.at(w.now+max(d, 0), f) }

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil runs until done, which it asks after every event, or until limit has
// passed. It returns done's last answer.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for w.stall = 0; !done(); w.stall = 0 {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return done()
		}
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		e.run()
	}
	return true
}

// Between draws a duration from least to most.
func (w *World) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Rand.Int64N(int64(most-least)+1))
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

func (w *World) at(t time.Duration, f func()) {
	w.posted++
	heap.Push(&w.events, &event{t, w.posted, f})
}

type event struct {
	at    time.Duration
	order uint64 // breaks ties
	run   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}
func (h *eventHeap) Push(e any) { *h = append(*h, e.(*event)) }
func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return e
}
