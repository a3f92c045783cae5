package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// In version 1 of the format each report was an entry, and applying a tick planned slot
// moves. This file replays such entries. They must do exactly what they did, because
// lease verdicts, archive files and the flow logs' slots were built on their results.

const (
	v1MoveSlots   = wire.Slots / 8
	v1MoveSpacing = 3 * time.Second
	v1FreshReport = 3 * time.Second
)

// version1 is the state that only those entries need. The first newer tick drops it.
type version1 struct {
	Logs []logState `cbor:",omitempty"`
	// Move is only ever read from a snapshot.
	Move *SlotMove `cbor:",omitempty"`
}

// upgrade fills in what a snapshot of version 1 lacks.
func (s *state) upgrade() {
	for _, log := range s.Logs {
		s.Active = append(s.Active, log.Active)
	}
	if s.Move != nil {
		s.Moving, s.Move = []SlotMove{*s.Move}, nil
	}
	if slices.Contains(s.Active, true) {
		s.Fleet = sumLogs(s.Logs)
	}
	s.Version = stateVersion
}

func (c *core) tickV1(t *tick) {
	c.tick(t)
	for len(c.Logs) < len(c.Active) {
		c.Logs = append(c.Logs, logState{Active: c.Active[len(c.Logs)]})
	}
	c.Fleet = sumLogs(c.Logs)
}

func (c *core) reportV1(r *Report) {
	if int(r.Log) < len(c.Logs) && c.Logs[r.Log].take(r, c.Clock, &c.state, &c.Notices) {
		c.activate(r.Log)
		c.Fleet = sumLogs(c.Logs)
		c.finishMove(arrival{ID: r.Adopted, To: r.Log})
	}
}

// planV1 starts to move slots from the log with the most to the one with the fewest.
func (c *core) planV1() {
	if len(c.Moving) > 0 || c.Served < c.MovedAt+v1MoveSpacing || c.OutagePause > 0 {
		return
	}
	counts := make([]int, len(c.Logs))
	for _, log := range c.Slots {
		counts[log]++
	}
	from, to, active := 0, 0, 0
	for i := range c.Logs {
		if !c.Active[i] {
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
	ready := func(l *logState) bool {
		return l.ReportedAt.Add(v1FreshReport) >= c.Clock && l.Report.Closed >= c.CloseBefore
	}
	if counts[from]-counts[to] < 2 || !ready(&c.Logs[from]) || !ready(&c.Logs[to]) {
		return
	}
	share := wire.Slots / active
	n := min(v1MoveSlots, max(1, min(counts[from]-share, share-counts[to])))
	move := SlotMove{ID: c.Moves + 1, From: uint16(from), To: uint16(to)}
	for slot, log := range c.Slots {
		if int(log) == from && len(move.Slots) < n {
			move.Slots = append(move.Slots, uint16(slot))
		}
	}
	c.beginMoves(&plan{Moves: []SlotMove{move}, CloseBefore: c.CloseBefore})
}
