package replica

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// roundTripMax keeps out samples that a pause has spoiled. A sample is behind by at
	// most its round trip.
	roundTripMax = 700 * time.Millisecond
	// agreement is how close clocks must be to outvote those that can't be sampled.
	agreement = 2 * time.Second
)

// A clockSample holds clocks as Unix nanoseconds less this node's Env.Uptime. So it
// stays good while the peer is down, whatever this node's own clock does.
type clockSample struct {
	own     int64
	cluster int64 // What the peer took for the cluster's clock, or 0.
	at      tick
}

// Clock returns the cluster's clock: the median of those of the roster's voters. It
// is false while that is unknown.
func (h *Host) Clock() (time.Time, bool) {
	base := h.clockBase.Load()
	if base == 0 {
		return time.Time{}, false
	}
	return time.Unix(0, base+int64(h.env.Uptime())), true
}

// noteClock takes the least that a peer's clock can be, since a clock that ran ahead would
// let an answer claim flows that it lacks. A slow round trip, as with a resent packet, proves
// little, so the last sample stands unless this one contradicts it.
func (h *Host) noteClock(p *peer, w *welcome, sent time.Duration) {
	received := h.env.Uptime()
	if received-sent > roundTripMax {
		return
	}
	own, least, most := p.clock.own, w.Clock-int64(received), w.Clock-int64(sent)
	if own < least || own > most {
		own = least
	}
	p.clock = clockSample{own: own, at: h.now}
	if w.Cluster != 0 {
		p.clock.cluster = w.Cluster - int64(received)
	}
	h.updateClock()
}

func (h *Host) ownClock() int64 { return h.env.Now().UnixNano() - int64(h.env.Uptime()) }

func (h *Host) timekeepers() []roster.Member {
	if h.view == nil {
		return nil
	}
	p, _ := h.view.Group(roster.Group)
	members := make([]roster.Member, len(p.Replicas))
	for i, id := range p.Replicas {
		members[i], _ = h.view.Member(id)
	}
	return members
}

// sampleClocks greets each timekeeper every second, or less often in a large cluster.
// That also shows a node that has lost touch the newest view.
func (h *Host) sampleClocks() {
	if h.stage == joining || (!h.every(second*tick(1+len(h.view.Members)/crowd)) && h.clockBase.Load() != 0) {
		return
	}
	for _, m := range h.timekeepers() {
		if m.ID != h.self {
			h.ping(h.peer(m.Store))
		}
	}
}

func (h *Host) updateClock() {
	keepers := h.timekeepers()
	var clocks []int64
	var newest clockSample
	for _, m := range keepers {
		s := h.peer(m.Store).clock
		if m.Name == h.cfg.Name {
			s = clockSample{own: h.ownClock()}
		}
		if s.own != 0 {
			clocks = append(clocks, s.own)
		}
		if s.cluster != 0 && s.at > newest.at {
			newest = s
		}
	}
	if base, ok := medianClock(clocks, len(keepers)); ok {
		h.clockBase.Store(base)
	} else if newest.cluster != 0 {
		h.clockBase.CompareAndSwap(0, newest.cluster)
	}
}

// medianClock returns the median of n clocks, if those that were sampled pin it down.
func medianClock(sampled []int64, n int) (int64, bool) {
	slices.Sort(sampled)
	// The median is least if all the missing clocks are behind, and greatest if all are ahead.
	least, greatest := n/2-(n-len(sampled)), n/2
	if least < 0 || greatest >= len(sampled) || sampled[greatest]-sampled[least] > int64(agreement) {
		return 0, false
	}
	return sampled[least], true
}
