package flowlog

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// A slot moves in three entries. The giver commits a fence, after which it takes no
// batch of the slot. The taker commits the giver's sources, and control then routes
// the slot to it. Only then does the giver drop them, so they hold the watermarks
// throughout. The flows stay where they were stored. One fence serves all the takers
// of a plan.

// adopted is the result of an Adopt. A piece has none if it was stored in vain, as when
// one from an earlier leader came in between.
var adopted = []byte{1}

func (s *state) fence(m *control.SlotMove) {
	if m.ID <= s.Fenced {
		return
	}
	s.drop(s.Fenced)
	s.Fenced, s.Giving = m.ID, m
	for _, slot := range m.Slots {
		s.Owned[slot] = false
	}
}

func (s *state) unowned(src *source) bool { return !s.Owned[s.byName[src.Name].slot] }

// handover returns what the taker of a fenced move needs. It shares memory with s.
func (s *state) handover(m control.SlotMove) *handover {
	h := &handover{Move: m, Uptime: s.Uptime, Closed: s.Closed, LateCap: s.LateCap, Position: s.At.Position}
	var moving [wire.Slots]bool
	for _, slot := range m.Slots {
		moving[slot] = true
	}
	for _, src := range s.Sources {
		if moving[s.byName[src.Name].slot] {
			h.Sources = append(h.Sources, src)
		}
	}
	return h
}

func (s *state) adopt(h *handover) {
	if h.Move.ID <= s.Adopted {
		return
	}
	s.drop(s.Fenced) // A newer ID means that the last moves that this log gave have ended.
	s.Adopted = h.Move.ID
	if !slices.Contains(s.Owned[:], true) {
		// Windows may have become final before control began to wait for this log.
		late := max(s.lateBefore(), h.LateCap.On(h.Closed))
		s.Closed, s.At.Position = max(s.Closed, h.Closed), max(s.At.Position, h.Position)
		s.LateCap = hop.CapBelow(s.Closed, late)
	}
	for _, slot := range h.Move.Slots {
		s.Owned[slot] = true
	}
	for _, src := range h.Sources {
		src.shift(s.Uptime - h.Uptime)
	}
	s.Sources = append(s.Sources, h.Sources...)
	s.reindex()
}

func (s *state) drop(id uint64) {
	if s.Giving != nil && s.Giving.ID == id {
		s.dropSources(s.unowned)
		s.Giving = nil
	}
}

// outgoing returns the slot moves under way that this log gives.
func (l *leader) outgoing(view *control.View) []control.SlotMove {
	return slices.DeleteFunc(slices.Clone(view.Moving), func(m control.SlotMove) bool { return m.From != l.m.number })
}

// giveSlots does this log's next part in the slot moves of view, if it has one.
func (l *leader) giveSlots(view *control.View) {
	s, moves := l.m.state, l.outgoing(view)
	switch {
	case s.replaying(): // A taker could not tell that its sources are yet to be upgraded.
	case len(moves) == 0:
		if s.Giving != nil && view.LastMove >= s.Giving.ID {
			l.commitSlots(command{Drop: s.Giving.ID})
		}
	case moves[0].ID > s.Fenced:
		if s.Closed >= view.CloseBefore && s.lateBefore() >= view.LateBefore() {
			l.commitSlots(command{Fence: merged(moves)})
		}
	case s.Giving != nil && moves[0].ID == s.Giving.ID:
		for _, m := range moves {
			l.handOver(m)
		}
	}
}

// merged returns one move with all the slots of some that share an ID.
func merged(moves []control.SlotMove) *control.SlotMove {
	all := moves[0]
	for _, m := range moves[1:] {
		all.Slots = slices.Concat(all.Slots, m.Slots)
	}
	return &all
}

// commitSlots proposes a fence or a drop, unless one is under way, and goes straight on.
func (l *leader) commitSlots(c command) {
	if l.committingSlots {
		return
	}
	l.committingSlots = true
	l.m.group.Propose(c.encode(), func(_ []byte, err error) {
		l.committingSlots = false
		if view, _ := l.m.cfg.Cluster.View(); err == nil && view != nil {
			l.post(func() { l.giveSlots(view) })
		}
	})
}

// handOver sends a taker its sources, unless they are on their way or have arrived.
func (l *leader) handOver(m control.SlotMove) {
	if l.handed[m.To] >= m.ID {
		return
	}
	l.handed[m.To] = m.ID
	submit := func(entry []byte, done func([]byte, error)) { l.m.cfg.Cluster.SubmitToLog(m.To, entry, done) }
	l.m.sendCommand(command{Adopt: l.m.state.handover(m)}, submit, func(result []byte, _ error) {
		l.post(func() {
			if !slices.Equal(result, adopted) && l.handed[m.To] == m.ID {
				delete(l.handed, m.To)
			}
		})
	})
}
