package control

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A SlotMove hands Slots from one log to another. It is done, and View.Slots changes,
// when log To reports Adopted == ID. Moves that begin together share an ID, which counts
// from 1. Among them a log gives, or takes from one other, and never both.
type SlotMove struct {
	ID       uint64
	From, To uint16
	Slots    []uint16
}

// A plan is the moves that begin together.
type plan struct {
	_     struct{} `cbor:",toarray"`
	Moves []SlotMove
	// CloseBefore is how far the takers had closed. If closing has gone on since, the plan is void.
	CloseBefore hop.Time
}

func (p *plan) String() string {
	var parts []string
	for _, m := range p.Moves {
		parts = append(parts, fmt.Sprintf("%d from log %d to %d", len(m.Slots), m.From, m.To))
	}
	return strings.Join(parts, ", ")
}

// An arrival says that log To has its slots of the moves with this ID.
type arrival struct {
	_  struct{} `cbor:",toarray"`
	ID uint64
	To uint16
}

// addLogs grows the cluster to n flow logs. The founding ones share the slots.
func (c *core) addLogs(n, founding int) {
	for len(c.Active) < n {
		c.Active = append(slices.Clip(c.Active), len(c.Active) < founding)
	}
	if !c.started() {
		c.Slots = new([wire.Slots]uint16)
		for slot := range c.Slots {
			c.Slots[slot] = uint16(slot % founding)
		}
	}
}

func (c *core) activate(log uint16) {
	if int(log) < len(c.Active) && !c.Active[log] {
		c.Active = slices.Clone(c.Active)
		c.Active[log] = true
	}
}

// beginMoves starts a plan, unless the state has changed since it was made.
func (c *core) beginMoves(p *plan) {
	stale := func(m SlotMove) bool { return m.ID != c.Moves+1 || !c.isSound(m) }
	if len(c.Moving) == 0 && p.CloseBefore == c.CloseBefore && !slices.ContainsFunc(p.Moves, stale) {
		c.Moves, c.Moving = c.Moves+1, p.Moves
	}
}

func (c *core) finishMove(a arrival) {
	i := slices.IndexFunc(c.Moving, func(m SlotMove) bool { return m.ID == a.ID && m.To == a.To })
	if i < 0 {
		return
	}
	slots := *c.Slots
	for _, slot := range c.Moving[i].Slots {
		slots[slot] = a.To
	}
	c.Slots, c.Moving, c.MovedAt = &slots, append(c.Moving[:i:i], c.Moving[i+1:]...), c.Uptime
	// For a moment the moving sources may have been in neither log's report.
	c.Round = round{}
}

// isSound reports whether a move is between active logs, and of slots that exist.
func (s *state) isSound(m SlotMove) bool {
	return int(max(m.From, m.To)) < len(s.Active) && s.Active[m.From] && s.Active[m.To] &&
		!slices.ContainsFunc(m.Slots, func(slot uint16) bool { return slot >= wire.Slots })
}

// logsAreSound reports whether every log that a restored state refers to exists.
func (s *state) logsAreSound() bool {
	if s.Slots == nil {
		return len(s.Active) == 0 && len(s.Moving) == 0
	}
	return int(slices.Max(s.Slots[:])) < len(s.Active) && s.Active[0] &&
		!slices.ContainsFunc(s.Moving, func(m SlotMove) bool { return !s.isSound(m) })
}
