package shard

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A replica that was away may find a file damaged which its peers have since summed and deleted. Its
// own roll-ups are then stuck for good. So it takes their hours in place of its detail, oldest first.

// fetchSummed follows a failure to repair a file.
func (m *Machine) fetchSummed(s *state, lost history.Span) {
	view := m.config.View()
	if m.closed || view == nil || s != m.state.Load() || lost.Length >= history.Hour || !s.catalog.Has(lost) {
		return
	}
	hour, ok := summable(s.catalog, min(detailStart(view), s.currentMarks(view).resolved))
	if ok && hour.Start <= lost.Start {
		m.fetchInstead(s, hour, &m.summed)
	}
}

// fetchInstead gets a file that the catalog lacks from a peer, unless it has been fetched.
func (m *Machine) fetchInstead(s *state, span history.Span, fetched *history.File) {
	if m.repairing[span] || fetched.Span == span {
		return
	}
	m.repairing[span] = true
	m.group.Repair(span.Name(), func(err error) {
		delete(m.repairing, span)
		if err != nil {
			return
		}
		if file, err := m.store.Stat(span); err == nil && s == m.state.Load() && !m.closed {
			*fetched = file
			m.keep() // Hundreds more may be lost.
		}
	})
}

// adoptSummed takes the hour that was fetched, if it ends by a window. No job may be running.
func (m *Machine) adoptSummed(s *state, before hop.Window) {
	file := m.summed
	m.summed = history.File{}
	if hour, ok := summable(s.catalog, before); ok && hour == file.Span {
		m.config.Env.Log().Info("took a peer's hour in place of detail that can't be repaired", "shard", m.config.Shard, "file", hour.Name())
		drafted := s.catalog.Drafting
		if s.setCatalog(s.catalog.WithOnly(file)); drafted {
			s.setSeen(lastSeens{sealed: &lastSeen{}}) // It lacks what was parked.
		}
	}
}

// summable returns the oldest hour that lacks its own file, if it is sealed. Before is how far windows are resolved, and their detail may go.
func summable(c *history.Catalog, before hop.Window) (history.Span, bool) {
	hour, ok := c.UnsummedHour()
	return hour, ok && hour.End() <= min(c.Sealed, before)
}
