package shard

import (
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/hop"
)

type metrics struct {
	rowsApplied, reads, damaged atomic.Uint64
}

// Stats describes a replica, for metrics and status.
type Stats struct {
	AsOf           hop.Time
	Settled, Final hop.Window

	// The windows that are not sealed, those with late rows, and how many of either
	// are on disk. ResidentRows is the memory that the rest take, at 16 bytes a row.
	LiveWindows, LateWindows, SpilledWindows, ResidentRows int

	HistoryFiles int
	HistoryBytes int64
	// HistoryStart and OverBudget are as in a Part.
	HistoryStart hop.Window
	OverBudget   bool

	// Totals since the replica was started.
	RowsApplied, Reads, Repairs uint64
}

// Stats describes the replica.
func (m *Machine) Stats() Stats {
	stats := Stats{RowsApplied: m.metrics.rowsApplied.Load(), Reads: m.metrics.reads.Load(), Repairs: m.metrics.damaged.Load()}
	s, view := m.state.Load(), m.config.View()
	s.mu.Lock()
	marks, catalog := s.marksLocked(view), s.catalog
	stats.LiveWindows, stats.LateWindows, stats.ResidentRows = len(s.live), len(s.late), s.resident
	for _, list := range []piles{s.live, s.late} {
		for _, p := range list {
			if p.spilled != nil {
				stats.SpilledWindows++
			}
		}
	}
	s.mu.Unlock()
	stats.AsOf, stats.Settled, stats.Final = marks.asOf, marks.settled, marks.final
	for f := range catalog.All() {
		stats.HistoryFiles++
		stats.HistoryBytes += f.Bytes
	}
	stats.HistoryStart, stats.OverBudget = historyStart(catalog, view)
	return stats
}
