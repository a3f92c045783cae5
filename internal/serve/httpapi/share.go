package httpapi

import (
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	// shareFor is how long after its computing began a costly answer is given to others. An answer is
	// costly if it has keepFromBytes or took keepFromTime. The others are better fresh.
	shareFor      = 200 * time.Millisecond
	keepFromBytes = 16 << 10
	keepFromTime  = 2 * time.Millisecond
	// A question that is asked crowdAsks times in a second is worked out once a tick, if its answer can say how old it is.
	crowdAsks = 40
	tick      = 500 * time.Millisecond

	// renewalWait is how long those who could have an earlier answer wait for a new one.
	renewalWait = 250 * time.Millisecond
	// If the new one has begun by then, the earlier one serves only if it is no older than recentFor.
	// So a node that is not busy never makes an answer stale by keeping it.
	recentFor = 3 * time.Second
	// watchFor is how long a question is remembered after it was asked. It outlasts a page's longest rest.
	watchFor = 40 * time.Second
	// maxAge is when an earlier answer is of less use than a refusal.
	maxAge = 2 * time.Minute

	// keptBytes holds the pages of 1,000 services. The question that was asked longest ago goes first.
	keptBytes     = 128 << 20
	questionBytes = 8 << 10 // Most of it is the stack of a renewal that waits.
	// An answer with over one largeShare of that has a place apart, which only one can have.
	largeShare = 8
)

// shared computes identical questions once, and keeps the last answer to each for when the node is too busy
// for another. A question has one computation at a time, so its answers come in the order that they were read.
type shared struct {
	room int

	mu        sync.Mutex
	questions *simplelru.LRU[string, *watched]
	bytes     int
	large     *watched
	sweeping  bool
}

// A watched question is one that has been asked lately.
type watched struct {
	last *sharedAnswer // Nil unless there is one to keep.
	next *computation  // Nil unless one waits or runs.
	// bytes is what it takes of the room, and is 0 once it has been forgotten.
	bytes    int
	asked    time.Time
	repeated bool
	// asks counts those since second. A crowd was last seen at crowded.
	second, crowded time.Time
	asks            int
}

type computation struct {
	queued time.Time
	renews bool
	ready  chan struct{} // Closed once answer is set.
	answer *sharedAnswer
	// prompt means that it got through its gate within renewalWait, so the node is not busy.
	prompt atomic.Bool
	asks   atomic.Int64
	// askers counts the requests that have not left unanswered. When the last does, it is abandoned for good.
	askers    atomic.Int64
	abandon   context.CancelFunc
	abandoned bool
}

// A job says how to answer a question. The context of compute ends once those of all who asked have.
type job struct {
	gate    *gate
	compute func(context.Context, *visit) reply
}

func newShared() *shared {
	s := &shared{room: platform.ProcessMemory().Scale(keptBytes)}
	s.questions, _ = simplelru.NewLRU(math.MaxInt, func(_ string, w *watched) { // It fails only for a size of 0.
		s.keepLocked(w, nil)
		s.bytes, w.bytes = s.bytes-w.bytes, 0
	})
	return s
}

// get returns an answer for key, and whether it was computed for another request.
func (s *shared) get(ctx context.Context, key string, j job) (a *sharedAnswer, reused bool) {
	asked := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := s.watchLocked(key, asked); ; {
		last := w.last
		if last != nil && asked.Sub(last.began) < w.life(asked) {
			return last, true
		}
		if last != nil && (!last.labelled || asked.Sub(last.began) > maxAge) {
			last = nil
		}
		if reused = w.next != nil; !reused {
			s.startLocked(w, last, j)
		} else if last == nil && w.next.renews { // A renewal may wait far longer than a question should.
			return newSharedAnswer(refuse(errBusy), asked), false
		}
		c := w.next
		stop := s.joinLocked(ctx, c)
		s.mu.Unlock()
		a = c.await(last, asked)
		s.mu.Lock()
		switch stop(); {
		case a == last, last != nil && a.status == http.StatusTooManyRequests:
			return last, true
		case !c.abandoned && asked.Sub(a.began) < max(shareFor, w.life(asked)):
			return a, reused
		case ctx.Err() != nil:
			return newSharedAnswer(refuse(errLeft), asked), false
		}
		// It began too long before the question, or was abandoned. All who waited for it in vain share the next.
	}
}

// life returns how long after it began the last answer needs no renewal.
func (w *watched) life(now time.Time) time.Duration {
	switch {
	case w.last != nil && w.last.labelled && now.Sub(w.crowded) < 2*time.Second:
		return tick
	case w.last != nil && (w.last.size >= keepFromBytes || w.last.took >= keepFromTime):
		return shareFor
	}
	return 0
}

// await returns c's answer, or the last one if that would take too long. Last may be nil.
func (c *computation) await(last *sharedAnswer, asked time.Time) *sharedAnswer {
	if left := renewalWait - time.Since(c.queued); last != nil && left > 0 {
		select {
		case <-c.ready:
			return c.answer
		case <-time.After(left):
		}
	}
	if last != nil && (!c.prompt.Load() || asked.Sub(last.began) <= recentFor) {
		return last
	}
	<-c.ready
	return c.answer
}

func (s *shared) watchLocked(key string, now time.Time) *watched {
	w, known := s.questions.Get(key)
	if !known {
		w = &watched{bytes: questionBytes + len(key)}
		s.questions.Add(key, w)
		s.bytes += w.bytes
	}
	if now.Sub(w.second) >= time.Second {
		w.second, w.asks = now, 0
	}
	if w.asked, w.repeated, w.asks = now, known, w.asks+1; w.asks >= crowdAsks {
		w.crowded = now
	}
	s.sweepLocked()
	return w
}

// sweepLocked forgets the questions that are no longer watched, or have no room. It repeats while any are left.
func (s *shared) sweepLocked() {
	for {
		_, oldest, ok := s.questions.GetOldest()
		if !ok {
			return
		}
		if s.bytes <= s.room && time.Since(oldest.asked) < watchFor {
			break
		}
		s.questions.RemoveOldest()
	}
	if !s.sweeping {
		s.sweeping = true
		time.AfterFunc(time.Second, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.sweeping = false; s.large != nil && platform.ProcessMemory().Tight() {
				s.keepLocked(s.large, nil)
			}
			s.sweepLocked()
		})
	}
}

// joinLocked counts a request among the askers, and returns the function that stops watching it.
func (s *shared) joinLocked(ctx context.Context, c *computation) (stop func() bool) {
	c.askers.Add(1)
	c.asks.Add(1)
	return context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if c.askers.Add(-1) == 0 && c.answer == nil {
			c.abandoned = true
			c.abandon()
		}
	})
}

// startLocked begins w's next computation, which is a renewal unless last is nil.
func (s *shared) startLocked(w *watched, last *sharedAnswer, j job) {
	wanted, abandon := context.WithCancel(context.Background())
	c := &computation{queued: time.Now(), renews: last != nil, ready: make(chan struct{}), abandon: abandon}
	w.next = c
	d := demand{count: c.askers.Load}
	if last != nil { // This is the age that it takes off its askers' answers, for each second of work.
		began, took := last.began, max(last.took, time.Millisecond)
		d.worth = func(now time.Time) float64 { return float64(c.asks.Load()) * float64(now.Sub(began)) / float64(took) }
	}
	go func() {
		defer abandon()
		growStack(0)
		var began time.Time
		re := j.gate.passAs(d, func(v *visit) reply {
			began = time.Now()
			c.prompt.Store(began.Sub(c.queued) < renewalWait)
			return orFailure(func() reply { return j.compute(wanted, v) })
		})
		if began.IsZero() {
			began = time.Now()
		}
		s.publish(w, newSharedAnswer(re, began))
	}()
}

func (s *shared) publish(w *watched, a *sharedAnswer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w.next.answer = a
	close(w.next.ready)
	if w.next = nil; a.status == http.StatusOK && w.bytes > 0 {
		s.keepLocked(w, a)
		s.sweepLocked()
	}
	if !a.labelled && a.size >= keepFromBytes { // It can't say that it is old, so it is of no use for longer.
		time.AfterFunc(tick, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			if w.last == a {
				s.keepLocked(w, nil)
			}
		})
	}
}

// keepLocked drops w's last answer, and keeps a in its place unless that is nil or has no room.
func (s *shared) keepLocked(w *watched, a *sharedAnswer) {
	if s.large == w {
		s.large = nil
	} else if w.last != nil {
		s.bytes -= w.last.size
	}
	switch w.last = nil; {
	case a == nil:
	case a.size <= s.room/largeShare:
		w.last, s.bytes = a, s.bytes+a.size
	case w.repeated && platform.ProcessMemory().Spare()/largeShare > int64(a.size):
		if s.large != nil {
			s.large.last = nil
		}
		w.last, s.large = a, w
	}
}

// growStack gives a new goroutine the stack that a question needs while there is little to copy. Doubling it
// again and again, from deep within the question, took 6% of a small one's time.
//
//go:noinline
func growStack(i int) byte {
	var frame [48 << 10]byte
	return frame[i]
}
