package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// A flow log only records whom it has turned away. Control's leader makes holds of that; see control.Hold.

// errUnspent is why streams wait although the log has room.
var errUnspent = api.Errorf(api.CodeOverloaded, "senders keep asking for the credit of large batches that don't arrive, so other large ones wait their turn")

// Waiting describes senders that were refused, or have waited long for credit. No window closes past Earliest, and the
// time does not count as their silence. An ask for credit names no source, so that goes for all sources in their Slots.
type Waiting struct {
	Slots    slotSet
	Earliest hop.Time
}

type slotSet [wire.Slots / 64]uint64

func (s *slotSet) has(slot int) bool { return s[slot/64]>>(slot%64)&1 != 0 }

func (s *slotSet) add(slot int) { s[slot/64] |= 1 << (slot % 64) }

// everybody is for while a log refuses all batches.
var everybody = slotSet(slices.Repeat([]uint64{1<<64 - 1}, len(slotSet{})))

func (w *Waiting) any() bool { return w.Slots != slotSet{} }

// Add includes a sender.
func (w *Waiting) Add(slot int, earliest hop.Time) {
	one := Waiting{Earliest: earliest}
	one.Slots.add(slot)
	w.merge(&one)
}

// refuse includes the sender of a batch, with the progress that the batch would have given a new source.
func (w *Waiting) refuse(b *wire.Batch, slack time.Duration) {
	from := hop.Time(b.CompleteBefore)
	switch earliest := hop.Time(b.Earliest); {
	case b.Flows == 0:
	case from == 0:
		from = earliest.Add(-slack)
	default:
		from = min(from, earliest)
	}
	w.Add(wire.Slot(string(b.Source)), from)
}

func (w *Waiting) merge(other *Waiting) {
	w.Earliest = earliest(w.from(), other.from())
	for i, slots := range other.Slots {
		w.Slots[i] |= slots
	}
}

// from returns the earliest flow that the senders may have, or 0 if there are no senders.
func (w *Waiting) from() hop.Time {
	if !w.any() {
		return 0
	}
	return max(w.Earliest, 1)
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

// reportTurnedAway adds to a report what control's holds are made of. Reports may be
// lost, so the earliest refused flow is repeated until a view has a hold for it.
func (l *leader) reportTurnedAway(r *control.Report, view *control.View) {
	s := l.m.state
	if refused := cmp.Or(l.refused, l.refusing); refused != nil {
		r.Refusing = refused.Message
	}
	if l.whyWaiting != nil {
		r.Waiting, r.WaitingFrom = l.whyWaiting.Message, l.waiting.from()
	}
	r.RefusedFrom = l.refusedFrom
	if view.Holds.Because(api.HoldRefusal).About(control.LogName(l.m.number)).From() <= l.refusedFrom {
		l.refusedFrom = 0
	}
	clock, _ := l.m.cfg.Cluster.Clock()
	r.Paused = s.Paused > 0 || l.down || l.countingDown || clock > s.Clock.Add(outageGap) // The next count may show an outage.
	r.Replaces = view.CloseBefore == view.BeganAt && s.replacesACluster()
}

// excuse leaves some uptime out of every wait for the sources in some slots.
func (s *state) excuse(slots *slotSet, uptime time.Duration) {
	for _, src := range s.Sources {
		if slots.has(s.byName[src.Name].slot) {
			src.shift(uptime)
		}
	}
}

// overtakers is more than the batches of a run that get ahead of its first, as it starts.
const overtakers = 8

// began returns when the log began, or later by as long as it has been down.
func (s *state) began() hop.Time { return s.Clock.Add(-s.Uptime) }

// replacesACluster reports whether a live probe has sent its first batch elsewhere, if at all: it was at work
// well before this log was, or has sent others that show it. The rest of its fleet may yet come, with their spools.
func (s *state) replacesACluster() bool {
	began := s.began()
	older := func(r run) bool {
		before := func(t hop.Time) bool { return r.Watch.Said != 0 && r.Watch.Said < t }
		return !r.Stored.has(1) && (before(began.Add(-s.Settings.CloseDelay)) || len(r.Stored) > 0 && (before(began) || r.Stored[0].First > overtakers))
	}
	return slices.ContainsFunc(s.Sources, func(src *source) bool {
		return src.State == api.SourceActive && src.Skew.Right && slices.ContainsFunc(src.Runs, older)
	})
}
