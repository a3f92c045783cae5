package shard

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// Each replica goes by the disk budget of the moment, so one that is away while that is lowered
// and raised would keep what the others deleted. The leader therefore logs how far it has trimmed.

// trimMarker is a trim's first byte, which no step, piece or bundle has.
const trimMarker = 0xfd

// announceTrim logs a trim, unless the log has it, or retention has passed it.
func (m *Machine) announceTrim(trimmed hop.Window, view *control.View) {
	if !m.leading || m.announcing || trimmed <= max(m.announced, RetentionOf(view).Start) {
		return
	}
	m.announcing = true
	m.group.Propose(packed.Append([]byte{trimMarker}, uint64(trimmed)), func([]byte, error) { m.announcing = false })
}

// applyTrim reports whether an entry is a trim. The files go at the keeper's next turn.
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
