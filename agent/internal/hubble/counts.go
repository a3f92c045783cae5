package hubble

import (
	"time"
)

// The stream has no word of an event that a node holds back, or that its datapath never made. Its count of events shows when there may be one.

// A sample is a node's count of events, in the list that was asked for at some time.
type sample struct {
	Seen  uint64 `json:"seen"`
	Asked int64  `json:"asked"`
}

type nodeCounts struct {
	// Samples are the last two, newest first. Lists are asked for over a second apart.
	Samples [2]sample `json:"samples"`
	// Held is the span of its newest event, which it does not send until it has another.
	Held [2]int64 `json:"held"`
	// Limit is the least that has been set since its Cilium agent started, which reads its settings only then.
	Limit limit `json:"limit,omitempty"`
	// Hiding is what the settings may have hidden when it started.
	Hiding hiding `json:"hiding,omitzero"`
}

// A limit is the number of events in a second from which the datapath may drop some with no report, or 0 for none.
type limit uint64

func (l limit) tighter(other limit) limit {
	if l == 0 || other == 0 {
		return max(l, other)
	}
	return min(l, other)
}

// checkCount takes a node's count. The datapath gets the limit's number of tokens each second, so it drops an event only
// in a second that has had so many. Any second lies within two gaps between lists.
func (p *progress) checkCount(name string, n *node, next sample, now int64) {
	n.Limit = n.Limit.tighter(p.limit)
	last, before := n.Samples[0], n.Samples[1]
	if before.Asked == 0 {
		before = last
	}
	if next.Seen < last.Seen { // It has restarted.
		last.Seen, before.Seen = 0, 0
	}
	if last.Asked != 0 && next.Seen != last.Seen {
		n.Held = [2]int64{last.Asked, now}
	}
	if n.Limit != 0 && last.Asked != 0 && next.Seen-before.Seen >= uint64(n.Limit) {
		p.gap(name, n.Proven.Record, "they may have reached Cilium's rate limit", now)
	}
	n.Samples = [2]sample{next, last}
}

// heldSeconds returns the open ones, since the epoch, in or beside which some node has had an event that it holds back.
func (p *progress) heldSeconds() map[int64]bool {
	const second = int64(time.Second)
	held := map[int64]bool{}
	for _, n := range p.nodes {
		for s := max(n.Held[0], p.closed)/second - 1; s <= n.Held[1]/second+1; s++ {
			held[s] = true
		}
	}
	return held
}
