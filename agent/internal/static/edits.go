package static

import (
	"time"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// The file is a declaration, so only what has been read of it counts, and the ledger finds an edit by comparing two snapshots.
// This file covers the one edit that is read and is in no snapshot: one that is made and undone beside a mistake.

// dateContradicted dates the lines of a good file that have been contradicted since the last good one.
func (s *Source) dateContradicted(good *file, at time.Time) {
	for _, h := range good.holders {
		if s.disowned[h.Workload] {
			h.Edited, h.Resolved = hop.At(at), false
		}
	}
	clear(s.disowned)
}

// noteContradictions notes the good lines that a file with a mistake has given another service or another route.
func (s *Source) noteContradictions(good, flawed *file) {
	if flawed == nil {
		return
	}
	owners, rerouted := map[string]ledger.Owner{}, map[string]bool{}
	for _, h := range flawed.holders {
		for _, subject := range subjectsOf(h) {
			owners[subject] = h.Owner
		}
	}
	for l, to := range flawed.routes {
		if was, ok := good.routes[l]; ok && was != to {
			rerouted[l.Service] = true
		}
	}
	for _, h := range good.holders {
		for _, subject := range subjectsOf(h) {
			if owner, ok := owners[subject]; ok && owner != h.Owner || rerouted[h.Service] {
				s.disowned[h.Workload] = true
			}
		}
	}
}

// subjectsOf returns the host name and the addresses of a line.
func subjectsOf(h *ledger.Holder) (subjects []string) {
	if h.Name != "" {
		subjects = append(subjects, h.Name)
	}
	for _, a := range h.Addresses {
		subjects = append(subjects, a.Range.String())
	}
	return subjects
}
