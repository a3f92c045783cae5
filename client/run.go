package client

import (
	"cmp"
	"crypto/rand"
	"sync"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// A run is one life of a probe, as all its requests describe it.
type run struct {
	name string

	mu            sync.Mutex
	watchingSince int64
	// blind is why the probe is missing calls now. unreported is a reason that no request
	// has carried yet, so that a spell between two requests still gets its notice.
	blind, unreported string
}

func newRun(watchingSince time.Time) *run {
	if watchingSince.IsZero() {
		watchingSince = time.Now()
	}
	return &run{name: rand.Text()[:16], watchingSince: max(1, watchingSince.UnixNano())}
}

// beganBy says that the run was already watching at t, as one that replays old flows was.
func (r *run) beganBy(t int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watchingSince = max(1, min(r.watchingSince, t))
}

func (r *run) setBlind(reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.blind, r.unreported = reason, cmp.Or(reason, r.unreported)
}

func (r *run) isBlind() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.blind != "" || r.unreported != ""
}

// header starts the next request under one of the probe's source names.
func (r *run) header(source string) wire.Header {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := wire.Header{Source: source, Run: r.name, WatchingSince: r.watchingSince, Blind: cmp.Or(r.blind, r.unreported)}
	r.unreported = ""
	return h
}
