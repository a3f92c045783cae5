package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	// The pause after a failed dial grows by a quarter and dialStep each time. So it stays
	// near a quarter of the outage so far, which is less than closing waits afterwards.
	dialStep     = 25 * time.Millisecond
	maxDialPause = 20 * time.Second
)

// A backoff dials a node that is down ever more seldom, and repeats its last failure in
// between. The client retries at its own pace, which suits an election and not an outage.
type backoff struct {
	dialer net.Dialer

	mu   sync.Mutex
	down map[string]*outage
}

type outage struct {
	err   error
	pause time.Duration
	next  time.Time
}

func (b *backoff) dial(ctx context.Context, network, node string) (net.Conn, error) {
	if err := b.takeTurn(node, time.Now()); err != nil {
		return nil, err
	}
	conn, err := b.dialer.DialContext(ctx, network, node)
	if !errors.Is(ctx.Err(), context.Canceled) {
		b.record(node, err, time.Now())
	}
	return conn, err
}

// takeTurn returns the node's last failure, unless it is time to try again.
func (b *backoff) takeTurn(node string, now time.Time) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch o := b.down[node]; {
	case o == nil:
	case now.Before(o.next):
		return o.err
	case now.Sub(o.next) > maxDialPause: // Nothing needed it meanwhile, so it may have been up.
		delete(b.down, node)
	default:
		o.pause = min(o.pause+o.pause/4+dialStep, maxDialPause)
		o.next = now.Add(o.pause/2 + rand.N(o.pause/2))
	}
	return nil
}

func (b *backoff) record(node string, err error, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch o := b.down[node]; {
	case err == nil:
		delete(b.down, node)
	case o == nil:
		b.down[node] = &outage{err: err, next: now}
	default:
		o.err = err
	}
}
