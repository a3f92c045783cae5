package flowlog

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// errUnspent is why streams wait although the log has room.
var errUnspent = api.Errorf(api.CodeOverloaded, "senders keep asking for the credit of large batches that don't arrive, so other large ones wait their turn")

// Waiting describes the streams that have waited long for credit. That is an outage for their
// sources alone: no window closes past Earliest, and the time does not count as their silence.
// An ask names no source, so this goes for all those in its slot.
type Waiting struct {
	Slots    slotSet
	Earliest hop.Time
}

type slotSet [wire.Slots / 64]uint64

func (s *slotSet) has(slot int) bool { return s[slot/64]>>(slot%64)&1 != 0 }

func (w *Waiting) any() bool { return w.Slots != slotSet{} }

// Add includes a stream.
func (w *Waiting) Add(slot int, earliest hop.Time) {
	one := Waiting{Earliest: earliest}
	one.Slots[slot/64] = 1 << (slot % 64)
	w.merge(&one)
}

func (w *Waiting) merge(other *Waiting) {
	if !other.any() {
		return
	}
	w.Earliest = min(w.hold(), other.Earliest)
	for i, slots := range other.Slots {
		w.Slots[i] |= slots
	}
}

func (w *Waiting) hold() hop.Time {
	if w.any() {
		return w.Earliest
	}
	return hop.Forever
}

// waits is what a leader has lately heard of waiting streams, from all nodes. It forgets after one
// or two outageGaps, by when a stream that got its credit has sent the batch.
type waits struct {
	newer, older Waiting
	turnedAt     time.Duration
	// shortage is the log's last, at shortAt.
	shortage *api.Error
	shortAt  time.Duration
}

// update returns who waits, and why if anybody does.
func (w *waits) update(now time.Duration, shortage *api.Error) (all Waiting, why *api.Error) {
	if now-w.turnedAt >= outageGap {
		w.older, w.newer, w.turnedAt = w.newer, Waiting{}, now
	}
	if shortage != nil || now-w.shortAt > 3*outageGap {
		w.shortage, w.shortAt = shortage, now
	}
	all = w.older
	if all.merge(&w.newer); all.any() {
		why = cmp.Or(w.shortage, errUnspent)
	}
	return all, why
}

// excuse leaves some uptime out of every wait for the sources in some slots.
func (s *state) excuse(slots *slotSet, uptime time.Duration) {
	for _, src := range s.Sources {
		if slots.has(s.byName[src.Name].slot) {
			src.shift(uptime)
		}
	}
}
