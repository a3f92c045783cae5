package flowlog

import (
	"slices"

	"github.com/leasemap/leasemap/internal/control"
)

// A slot moves in three entries. The giver commits a fence, after which it takes no
// batch of the slot. The taker commits the giver's sources, and control then routes
// the slot to it. Only then does the giver drop them, so they hold the watermarks
// throughout. The flows stay where they were stored.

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

// handover returns what the taker needs. It shares memory with s.
func (s *state) handover() *handover {
	h := &handover{Move: *s.Giving, Uptime: s.Uptime, Closed: s.Closed, Position: s.At.Position}
	for _, src := range s.Sources {
		if s.unowned(src) {
			h.Sources = append(h.Sources, src)
		}
	}
	return h
}

func (s *state) adopt(h *handover) {
	if h.Move.ID <= s.Adopted {
		return
	}
	s.drop(s.Fenced) // Moves run one at a time, so the last that this log gave has ended.
	s.Adopted = h.Move.ID
	if !slices.Contains(s.Owned[:], true) {
		// Windows may have become final before control began to wait for this log.
		s.Closed, s.At.Position = max(s.Closed, h.Closed), max(s.At.Position, h.Position)
	}
	for _, slot := range h.Move.Slots {
		s.Owned[slot] = true
	}
	for _, src := range h.Sources {
		src.AdvancedAt += s.Uptime - h.Uptime
		for _, r := range src.Runs {
			for i := range r.Stored {
				r.Stored[i].StoredAt += s.Uptime - h.Uptime
			}
		}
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

// giveSlots does this log's next part in the slot move of view, if it has one.
func (l *leader) giveSlots(view *control.View) {
	s, move := l.m.state, view.Move
	if l.givingSlots {
		return
	}
	done := func([]byte, error) { l.post(func() { l.givingSlots = false }) }
	switch {
	case move != nil && move.From == l.m.number && move.ID > s.Fenced:
		l.givingSlots = true
		l.m.group.Propose(command{Fence: move}.encode(), done)
	case s.Giving == nil || int(s.Giving.To) >= len(view.Logs):
	case view.Logs[s.Giving.To].Report.Adopted >= s.Giving.ID:
		l.givingSlots = true
		l.m.group.Propose(command{Drop: s.Giving.ID}.encode(), done)
	default:
		l.givingSlots = true
		l.m.cfg.Cluster.SubmitToLog(s.Giving.To, command{Adopt: s.handover()}.encode(), done)
	}
}
