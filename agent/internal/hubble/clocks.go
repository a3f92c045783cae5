package hubble

import (
	"context"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/records"
)

const (
	// clockTolerance is what a cluster allows its sources by default, in nanoseconds.
	clockTolerance = int64(time.Second)
	// unreadable is how many of the events that a node has counted it may be unable to give: its newest, and one that it is storing.
	unreadable = 2
)

// A nodeClock compares a node's clock with this machine's. Two nodes that disagree put one call in two windows.
//
// Invariant: a clock is found to be off only by an event whose time lies outside the span in which it is known to have
// happened. The stream can't show a slow clock, since its events may be late or replayed.
type nodeClock struct {
	// SkewEnd is the time up to which windows get a notice.
	SkewEnd int64 `json:"skew_end,omitempty"`
	// count is its count of events in the list that was asked for at countAsked.
	count      uint64
	countAsked int64
	// activeAfter is a time after which its newest readable event happened, or 0.
	activeAfter int64
}

func (c *nodeClock) takeCount(seen uint64, asked int64) {
	switch {
	case c.countAsked == 0 || seen < c.count:
	case seen > c.count+unreadable:
		c.activeAfter = c.countAsked
	default:
		return
	}
	c.count, c.countAsked = seen, asked
}

// checkClock takes the time that a node gave to an event which happened between after and now.
func (p *progress) checkClock(name string, stamped, after, now int64) {
	if after-clockTolerance <= stamped && stamped <= now+clockTolerance {
		return
	}
	n := p.nodes[name]
	if n.SkewEnd <= p.closed && max(after, stamped) > p.closed {
		p.log.Warn("a node's clock differs from this machine's, so its calls may count twice", "node", name, "ahead", time.Duration(stamped-now).Round(time.Second).String())
	}
	n.SkewEnd = max(n.SkewEnd, after, min(stamped, now+maxLag)+1)
}

// askingForNewest returns what takes the answer to a request for each node's newest event, which must be made after this call.
func (p *progress) askingForNewest() func(m *records.RelayMessage, now int64) {
	after := make(map[string]int64, len(p.nodes))
	for name, n := range p.nodes {
		after[name] = n.activeAfter
	}
	return func(m *records.RelayMessage, now int64) {
		if m.State == 0 && m.Lost == 0 {
			name, _ := p.node(m.Node, now)
			p.checkClock(name, m.Time, after[name], now)
		}
	}
}

// checkClocks asks for each node's newest event until ctx ends.
func (f *follower) checkClocks(ctx context.Context, relay *connection) {
	var m records.RelayMessage
	for wait.For(ctx, 3*interval) {
		f.mu.Lock()
		take := f.progress.askingForNewest()
		f.mu.Unlock()
		asking, cancel := context.WithTimeout(ctx, answerTimeout)
		// The stream or the list reports whatever makes this call fail.
		_ = relay.call(asking, "GetFlows", records.NewestRequest(), func(data []byte) error {
			if err := m.Unmarshal(data); err != nil {
				return err
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			if !f.mesh.isForeign(m.Node) {
				take(&m, time.Now().UnixNano())
			}
			return nil
		})
		cancel()
	}
}
