package client

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// A sender opens its standby after 1 to 5 times standbyDelay, which spreads a fleet's
	// handshakes. That doubles each time that one is lost, up to maxStandbyDoublings.
	standbyDelay        = 5 * time.Second
	maxStandbyDoublings = 5
	// pingEvery keeps a standby from the node's timeout of 2 minutes.
	pingEvery = time.Minute
)

// A standby is an idle stream to another node. When a node fails, the handshakes of all its
// probes at once would take the others' whole CPU for seconds, so they are made beforehand.
type standby struct {
	stream   *stream
	pingedAt time.Time
	// losses counts the standbys that have failed since one last lasted until a ping.
	losses int
	// timer is nil while the link is out of use.
	timer *time.Timer
}

func (l *streamLink) standbyNode() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.standby.stream.isReady() {
		return ""
	}
	return l.standby.stream.node
}

func (l *streamLink) prepare(node string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.standby.stream
	switch {
	case !l.current.isReady():
		return true
	case old.leadsTo(node):
		return old.isReady()
	}
	l.standby.stream, l.standby.pingedAt = l.client.openStream(node, l.slot, dialTimeout), time.Now()
	l.closeIfUnusedLocked(old)
	return false
}

func (l *streamLink) keepStandby() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.standby.timer == nil && l.current != nil {
		l.planStandbyLocked()
	}
}

func (l *streamLink) planStandbyLocked() {
	least := l.client.standbyDelay
	if l.standby.stream == nil {
		least <<= min(l.standby.losses, maxStandbyDoublings)
	}
	var timer *time.Timer
	timer = time.AfterFunc(least+rand.N(4*least), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.standby.timer == timer {
			l.tendStandbyLocked()
		}
	})
	l.standby.timer = timer
}

// tendStandbyLocked opens a standby, or keeps it alive, for as long as the link has a stream.
func (l *streamLink) tendStandbyLocked() {
	b := &l.standby
	l.renewLocked(&l.current)
	l.renewLocked(&b.stream)
	switch s := b.stream; {
	case !l.current.isReady() && time.Since(l.usedAt) > pingEvery:
		l.dropStandbyLocked()
		return
	case s == nil && l.current.isReady():
		if node := l.client.router.forStandby(l.current.node); node != "" {
			b.stream, b.pingedAt = l.client.openStream(node, l.slot, dialTimeout), time.Now()
		}
	case s == nil:
	case s.failure() != nil:
		b.stream, b.losses = nil, b.losses+1
		l.closeIfUnusedLocked(s)
	case s.isReady() && time.Since(b.pingedAt) > pingEvery:
		b.pingedAt, b.losses = time.Now(), 0
		go s.ask(context.Background(), minPatience)
	}
	l.planStandbyLocked()
}

// renewLocked replaces a stream from before the credentials changed, whose batches still get
// their answers. So a fleet has left its old token, a few at a time, before that is removed.
func (l *streamLink) renewLocked(s **stream) {
	if old := *s; old.isReady() && old.credentials != l.client.keyring.now.Load() {
		*s = l.client.openStream(old.node, l.slot, dialTimeout)
		l.closeIfUnusedLocked(old)
	}
}

func (l *streamLink) dropStandbyLocked() {
	old := l.standby
	if l.standby = (standby{}); old.timer != nil {
		old.timer.Stop()
	}
	l.closeIfUnusedLocked(old.stream)
}
