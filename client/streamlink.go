package client

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// slowNodeGrace is how much longer a node gets while it answers other senders. Leaving one
// that is only slow would cost it, or another, a new connection. With a standby that can wait.
const slowNodeGrace, graceWithStandby = 5 * time.Second, alive

var errNoCredit = api.Errorf(api.CodeOverloaded, "the cluster has no room for the batch now")

// A streamLink keeps a stream open to the node that it last used, and a standby to another.
// Any other stays only until its batches have their answers.
type streamLink struct {
	client *Client
	slot   int

	mu      sync.Mutex
	current *stream
	standby standby
	usedAt  time.Time
	users   map[*stream]int
}

func (l *streamLink) exchange(ctx context.Context, t try) (wire.Reply, error) {
	s := l.join(t.node, t.timeout)
	defer l.leave(s)
	l.keepStandby()
	if err := l.awaitCredit(ctx, s, t); err != nil {
		return wire.Reply{}, unsent{err}
	}
	batch := t.batch()
	if batch == nil {
		s.giveBack(t.Kind)
		return wire.Reply{}, errNoBatch
	}
	timeout := t.timeoutFor(batch)
	replies, err := s.send(ctx, t.Kind, batch, timeout)
	if err != nil {
		return wire.Reply{}, unsent{err}
	}
	deadline := time.Now().Add(timeout)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		select {
		case reply, ok := <-replies:
			if !ok {
				return reply, s.failure()
			} else if reply.Err != nil {
				return reply, reply.Err
			}
			return reply, nil
		case <-timer.C:
			timer.Reset(l.patience(s, deadline))
		case <-ctx.Done():
			// Nobody would time this batch any more, and on a hung node it would hold its credit.
			_ = s.fail(net.ErrClosed)
			return wire.Reply{}, context.Cause(ctx)
		}
	}
}

// awaitCredit waits for as long as the node keeps saying that it is alive.
func (l *streamLink) awaitCredit(ctx context.Context, s *stream, t try) error {
	s.want(t.Kind, 1)
	defer s.want(t.Kind, -1)
	for {
		w, taken, err := s.take(t.Claim)
		if taken || err != nil {
			return err
		}
		if w.ask {
			s.ask(ctx, t.timeout)
		}
		var overdue, givenUp <-chan time.Time
		if !w.due.IsZero() {
			overdue = time.After(l.patience(s, w.due.Add(t.timeout)))
			if !t.giveUp.IsZero() {
				givenUp = time.After(time.Until(t.giveUp))
			}
		}
		select {
		case <-w.changed:
		case <-overdue:
		case <-givenUp:
			return errNoCredit
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// patience returns how long to wait before asking again. It fails a stream whose time is up.
func (l *streamLink) patience(s *stream, deadline time.Time) time.Duration {
	left := time.Until(deadline)
	if left > 0 {
		return left
	}
	grace := slowNodeGrace
	if standby := l.standbyNode(); standby != "" && standby != s.node {
		grace = graceWithStandby
	}
	if -left >= grace || !l.client.router.isAlive(s.node) {
		_ = s.timedOut()
	}
	return alive
}

// justLost is for a slow node, which ends its streams. A new one to it would take several long round trips.
func (l *streamLink) justLost() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil || l.current.failure() == nil || time.Since(l.usedAt) > suspicion {
		return ""
	}
	return l.current.node
}

func (l *streamLink) join(node string, timeout time.Duration) *stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.current; !old.leadsTo(node) {
		spare := l.standby.stream
		if l.current = spare; !spare.leadsTo(node) {
			l.current = l.client.openStream(node, l.slot, max(timeout, dialTimeout))
		}
		if old.isReady() {
			l.standby.stream, l.standby.pingedAt = old, time.Now()
		} else if spare == l.current {
			l.standby.stream = nil
		}
		l.closeIfUnusedLocked(old)
		l.closeIfUnusedLocked(spare)
	}
	l.users[l.current]++
	l.usedAt = time.Now()
	return l.current
}

func (l *streamLink) leave(s *stream) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.users[s]--
	l.closeIfUnusedLocked(s)
}

func (l *streamLink) closeIfUnusedLocked(s *stream) {
	if s != nil && s != l.current && s != l.standby.stream && l.users[s] == 0 {
		delete(l.users, s)
		_ = s.fail(net.ErrClosed)
	}
}

func (l *streamLink) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current
	l.current = nil
	l.closeIfUnusedLocked(old)
	l.dropStandbyLocked()
}
