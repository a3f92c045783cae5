package shard

import (
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
)

type metrics struct {
	rowsApplied, reads, damaged atomic.Uint64
	putOff                      atomic.Bool
}

// Stats describes a replica, for metrics and status.
type Stats struct {
	// LiveWindows are those that are not sealed. ResidentRows is the memory that they
	// and the late rows take, at 24 bytes a row.
	LiveWindows, ResidentRows int
	HistoryFiles              int

	// Totals since the replica was started.
	RowsApplied, Reads, Repairs uint64
}

// Stats describes the replica.
func (m *Machine) Stats() Stats {
	stats := Stats{RowsApplied: m.metrics.rowsApplied.Load(), Reads: m.metrics.reads.Load(), Repairs: m.metrics.damaged.Load()}
	s := m.state.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	stats.LiveWindows, stats.ResidentRows = s.live.windows(), s.resident
	for range s.catalog.All() {
		stats.HistoryFiles++
	}
	return stats
}

// LacksMemory reports whether a file of history has been put off for want of it. It is safe from any goroutine.
func (m *Machine) LacksMemory() bool { return m.metrics.putOff.Load() }

// AsOf returns how far the replica's data reaches, on the cluster's clock.
func (m *Machine) AsOf() hop.Time { return m.state.Load().currentMarks(m.config.View()).asOf }
