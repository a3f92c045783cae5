package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

const (
	// lateWork bounds the rows that one tick rolls up, at about 2 ms of the group's executor.
	// A window counts as leastLateWork at least, so a tick passes up to 100 of them.
	lateWork      = 100_000
	leastLateWork = 1000
	// lateRoundTicks is how often the roll-up starts again from the oldest window. Late
	// rows may come for any.
	lateRoundTicks = 3600
)

// rollUpLate adds up late windows where only whole hours can be asked about. They are
// collapsed as they are read, so two are joined only if they have the same routes.
func (m *Machine) rollUpLate(s *state) error {
	if m.ticks%lateRoundTicks == 0 {
		m.lateFrom = 0
	}
	// A snapshot may be ahead of this node's routes.
	end := min(s.catalog.Fine, s.catalog.Sealed, RetentionOf(m.config.View()).Fine)
	for work := 0; work < lateWork; work += leastLateWork {
		i := s.late.search(m.lateFrom)
		if i+1 >= len(s.late) || s.late[i+1].window >= end {
			return nil
		}
		if next := s.late[i+1]; next.spillFile != nil || s.late[i].spillFile != nil || !m.joinable(s.late[i].window, next.window) {
			m.lateFrom = next.window
			continue
		}
		rows, err := s.joinLate(i)
		if err != nil {
			return err
		}
		work += rows
	}
	return nil
}

func (m *Machine) joinable(a, b hop.Window) bool {
	_, routes, ok := m.control()
	return ok && history.Floor(a, history.Hour) == history.Floor(b, history.Hour) && routes.table.Routes(a) == routes.table.Routes(b) &&
		(a.Start() >= routes.proxiesFrom || b.Start() < routes.proxiesFrom)
}

// joinLate moves the rows of the next late segment into the i'th, and returns how many.
func (s *state) joinLate(i int) (int, error) {
	next := s.late[i+1]
	c, err := next.load(counts{})
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.addLocked(s.late[i].window, lateFlows, false, c); err != nil {
		return 0, err
	}
	s.late = slices.Delete(s.late, i+1, i+2)
	s.resident -= next.weight()
	next.release()
	return len(c.rows), nil
}
