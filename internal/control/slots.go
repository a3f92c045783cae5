package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/wire"
)

const (
	// maxMoveSlots bounds the duplicate state handed over at once: an eighth of the
	// sources, 2,500 of 20,000.
	maxMoveSlots = wire.Slots / 8
	// moveSpacing leaves time between moves for closing, which waits during them.
	moveSpacing = 3 * time.Second
	// freshReport is how recently both logs must have reported for a move to start.
	freshReport = 3 * time.Second
)

// addLogs grows the cluster to n flow logs. The founding ones share the slots.
func (c *core) addLogs(n, founding int) {
	for len(c.Logs) < n {
		c.Logs = append(slices.Clip(c.Logs), &LogState{Active: len(c.Logs) < founding})
	}
	if !c.started() {
		c.Slots = new([wire.Slots]uint16)
		for slot := range c.Slots {
			c.Slots[slot] = uint16(slot % founding)
		}
	}
}

// planMove starts to move slots from the fullest log to the emptiest, unless they
// are even or it is a bad time.
func (c *core) planMove() {
	if c.Move != nil || c.Served < c.MovedAt+moveSpacing || c.OutagePause > 0 {
		return
	}
	counts := make([]int, len(c.Logs))
	for _, log := range c.Slots {
		counts[log]++
	}
	from, to, active := 0, 0, 0
	for i, log := range c.Logs {
		if !log.Active {
			continue
		}
		active++
		if counts[i] > counts[from] {
			from = i
		}
		if counts[i] < counts[to] {
			to = i
		}
	}
	if counts[from]-counts[to] < 2 || !c.canMove(from) || !c.canMove(to) {
		return
	}
	share := wire.Slots / active
	n := min(maxMoveSlots, max(1, min(counts[from]-share, share-counts[to])))
	c.Moves++
	c.Move = &SlotMove{ID: c.Moves, From: uint16(from), To: uint16(to)}
	for slot, log := range c.Slots {
		if int(log) == from && len(c.Move.Slots) < n {
			c.Move.Slots = append(c.Move.Slots, uint16(slot))
		}
	}
}

// canMove reports whether a log can take part in a move. Both must have closed the
// same windows, or a source would find one shut or reopened on arrival.
func (c *core) canMove(log int) bool {
	s := c.Logs[log]
	return s.ReportedAt.Add(freshReport) >= c.Clock && s.Report.Closed >= c.CloseBefore
}

func (c *core) finishMove() {
	slots := *c.Slots
	for _, slot := range c.Move.Slots {
		slots[slot] = c.Move.To
	}
	c.Slots, c.Move, c.MovedAt = &slots, nil, c.Served
	// For a moment the moving sources may have been in neither log's report.
	c.Round = round{}
}

// logsAreSound reports whether every log that a restored state refers to exists.
func (s *state) logsAreSound() bool {
	if s.Slots == nil {
		return len(s.Logs) == 0 && s.Move == nil
	}
	if slices.Contains(s.Logs, nil) || int(slices.Max(s.Slots[:])) >= len(s.Logs) || !s.Logs[0].Active {
		return false
	}
	return s.Move == nil || int(max(s.Move.From, s.Move.To)) < len(s.Logs) &&
		!slices.ContainsFunc(s.Move.Slots, func(slot uint16) bool { return slot >= wire.Slots })
}
