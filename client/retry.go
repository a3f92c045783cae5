package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// minPatience is the shortest wait for an answer. A healthy cluster answers in
	// milliseconds, and takes about this long to replace a leader.
	minPatience = time.Second
	maxPatience = 30 * time.Second
	// These lengthen the wait for a large request. A timeout may have come of a slow link, which
	// must then carry the abandoned copy as well, so each of the next few halves the rate again.
	usualBytesPerSecond, slowBytesPerSecond = 2 << 20, 100_000
	maxHalvings                             = 2

	// The pause between attempts doubles from minPause. It stays under
	// maxFailurePause while nodes fail, since a new leader is soon ready, and under
	// maxOverloadPause while they push back.
	minPause         = 25 * time.Millisecond
	maxFailurePause  = 500 * time.Millisecond
	maxOverloadPause = 5 * time.Second
)

// patience decides how long to wait for an answer, from how long answers have taken.
type patience struct {
	slow     time.Duration // The slowest recent answer, fading.
	timeouts int           // Timeouts since the last answer.
}

func (p *patience) timeout(bytes int) time.Duration {
	wait := max(minPatience, 3*p.slow)
	// The first timeout is blamed on the node, and later ones on a slow cluster.
	for i := 1; i < p.timeouts && wait < maxPatience; i++ {
		wait += wait / 2
	}
	return min(wait, maxPatience) + p.transferTime(bytes)
}

func (p *patience) transferTime(bytes int) time.Duration {
	rate := usualBytesPerSecond
	if p.timeouts > 0 {
		rate = slowBytesPerSecond >> min(p.timeouts-1, maxHalvings)
	}
	return time.Duration(bytes) * time.Second / time.Duration(rate)
}

// observe records how an attempt that was given timeout ended.
func (p *patience) observe(took, timeout time.Duration, err error) {
	switch {
	case err == nil:
		p.slow, p.timeouts = max(took, p.slow-p.slow/4), 0
	case took >= timeout:
		p.timeouts++
	}
}

// pause waits before the attempt that follows a number of failures, the last of
// which was err. It returns false if ctx ends first.
func pause(ctx context.Context, failures int, err error) bool {
	gap := minPause << min(failures-1, 8)
	if asked, ok := errors.AsType[throttled](err); ok {
		gap = min(max(asked.wait, minPause), maxOverloadPause)
	} else if overloaded(err) {
		gap = min(4*gap, 2*maxFailurePause)
	} else {
		gap = min(gap, maxFailurePause) / 2
	}
	return wait.For(ctx, gap+rand.N(gap))
}

// gaveUp returns why ctx ended, with the last failure before that if there was one.
func gaveUp(ctx context.Context, last error) error {
	if last == nil || errors.Is(last, ctx.Err()) || errors.Is(last, net.ErrClosed) {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w; the last failure: %w", context.Cause(ctx), last)
}
