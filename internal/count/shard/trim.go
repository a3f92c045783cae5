package shard

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// Invariant: the disk budget deletes only what a trim in the shard's log names. So a replica that
// is away while the budget is lowered and raised keeps no more than the others.

// trimMarker is a trim's first byte, which no step, piece or bundle has.
const trimMarker = 0xfd

// proposeTrim logs a trim if this replica leads, and its history is over the budget.
func (m *Machine) proposeTrim(catalog *history.Catalog, view *control.View) {
	if !m.leading || m.announcing {
		return
	}
	// An earlier release may have left a Trimmed that the log lacks.
	// Windows that are kept only until they have been judged cost no hour its place.
	unheld := *view
	unheld.Settings.HeldFrom = 0
	trimmed := catalog.Expire(catalog.Start, max(catalog.Fine, detailStart(&unheld)), Budget(view, m.config.Shard, m.config.Shards)).Trimmed
	if trimmed <= max(m.announced, RetentionOf(view).Start) {
		return
	}
	m.announcing = true
	m.group.Propose(packed.Append([]byte{trimMarker}, uint64(trimmed)), func([]byte, error) { m.announcing = false })
}

// applyTrim reports whether an entry is a trim. The files go at the compactor's next turn.
func (m *Machine) applyTrim(s *state, entry []byte) bool {
	if len(entry) == 0 || entry[0] != trimMarker {
		return false
	}
	r := packed.Reader{Rest: entry[1:]}
	trimmed := hop.Window(r.Uint())
	if !r.Done() {
		return false
	}
	next := *s.catalog
	next.Trimmed, m.announced = max(next.Trimmed, trimmed), max(m.announced, trimmed)
	s.setCatalog(&next)
	return true
}
