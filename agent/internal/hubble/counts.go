package hubble

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
)

// The stream has no word of an event that a node holds back, or that its datapath never made. Its count of events shows when there may be one.

const settingsEvery = 10 * time.Second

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
}

// A limit is the number of events in a second from which the datapath may drop some with no report, or 0 for none.
type limit uint64

// limitOf returns the least that any node may have. With a kind of event turned off, any number may be missing.
func limitOf(settings Settings) (least limit, blind string) {
	const rateKey, hides = "bpf-events-default-rate-limit", "Cilium's setting %s is %.20q on some nodes, so Hubble may miss calls"
	for _, key := range [...]string{"bpf-events-trace-enabled", "bpf-events-drop-enabled"} {
		for _, value := range settings[key] {
			if on, _ := strconv.ParseBool(value); !on && value != "" {
				return 0, fmt.Sprintf(hides, key, value)
			}
		}
	}
	for _, value := range settings[rateKey] {
		rate, err := strconv.ParseUint(value, 0, 64)
		if err != nil && value != "" {
			return 0, fmt.Sprintf(hides, rateKey, value)
		}
		least = least.tighter(limit(rate))
	}
	return least, ""
}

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

// readSettings follows Cilium's settings until ctx ends. The last that were read stand while they can't be.
func (f *follower) readSettings(ctx context.Context) {
	for running, known := f.Settings != nil, false; running; running = wait.For(ctx, settingsEvery) {
		asking, cancel := context.WithTimeout(ctx, answerTimeout)
		settings, err := f.Settings(asking)
		if cancel(); err != nil && ctx.Err() == nil {
			f.Log.Warn("can't read Cilium's settings", "reason", err)
		}
		f.mu.Lock()
		if err == nil {
			known = true
			f.progress.limit, f.progress.blind = limitOf(settings)
		} else if !known {
			f.progress.blind = "Cilium's settings can't be read, so it may drop events with no report"
		}
		f.mu.Unlock()
	}
}
