package client

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// A run is one life of a probe, as all its requests describe it.
type run struct {
	name string
	// addsFlows and addsRequests say which the program has called for, even with none.
	addsFlows, addsRequests atomic.Bool

	mu            sync.Mutex
	watchingSince int64
	// delivered has, by source name, the time up to which the acknowledged requests spoke.
	// Later ones watch only from there. A cluster that has the earlier ones takes the least,
	// and one that replaces it does not count as watched the time whose flows it never got.
	delivered map[string]int64
	// blind is why the probe is missing calls now.
	blind string
	// started is by the clock, and caughtUp says that an acknowledged request has spoken of the present.
	started  time.Time
	caughtUp bool
}

func newRun(watchingSince time.Time) *run {
	if watchingSince.IsZero() {
		watchingSince = time.Now()
	}
	return &run{name: rand.Text()[:16], started: time.Now(), watchingSince: max(1, watchingSince.UnixNano()), delivered: map[string]int64{}}
}

// beganBy takes the times of the run's first flows. If they are all from before it began it is a replay, which
// was already watching at t. An old flow among live ones does not show that anybody watched since.
func (r *run) beganBy(t, newest int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if newest < r.watchingSince {
		r.watchingSince = max(1, t)
		clear(r.delivered)
	}
}

// acknowledged follows a request that watched since one time, and spoke of times up to another.
func (r *run) acknowledged(source string, since, upTo int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.caughtUp = r.caughtUp || time.Since(time.Unix(0, upTo)) < liveWithin
	if since <= r.sinceLocked(source) { // Or else it was made before beganBy.
		r.delivered[source] = max(r.delivered[source], upTo)
	}
}

// liveWithin is how far behind the clock a run may be that is no replay. It is the cluster's default slack.
const liveWithin = 100 * time.Second

// isLive reports whether the run watches the present, so that it may have missed flows until now.
func (r *run) isLive() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.caughtUp || r.started.Sub(time.Unix(0, r.watchingSince)) < liveWithin
}

// dateLoss has a heartbeat's watching_since say from when its flows were lost, where no stated progress
// does. The cluster takes it so only if it is not the run's start.
func (r *run) dateLoss(h *wire.Header, first int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case h.Lost == 0, h.WatchingSince < r.watchingSince: // The second is dated already.
	case h.CompleteBefore == 0 && first != 0 && first < r.watchingSince: // They are an earlier run's.
		h.WatchingSince = first
	case h.CompleteBefore == 0 || first != 0:
		h.WatchingSince = max(earlier(h.WatchingSince, first), r.watchingSince+1)
	}
}

func (r *run) sinceLocked(source string) int64 { return max(r.watchingSince, r.delivered[source]) }

func (r *run) setBlind(reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.blind = reason
}

func (r *run) blindness() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.blind
}

// header starts the next request under one of the probe's source names.
func (r *run) header(source string) wire.Header {
	r.mu.Lock()
	defer r.mu.Unlock()
	return wire.Header{Source: source, Run: r.name, WatchingSince: r.sinceLocked(source), Blind: r.blind}
}

// emptyBatch returns one with no records. That of a program which adds only requests says so, since a log's time is not watched.
func (r *run) emptyBatch(h wire.Header) []byte {
	if r.addsRequests.Load() && !r.addsFlows.Load() {
		return new(wire.Encoder).AppendLog(nil, h, nil)
	}
	return new(wire.Encoder).Append(nil, h, nil)
}
