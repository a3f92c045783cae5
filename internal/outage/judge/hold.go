package judge

import (
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	// The roll-up goes on without a judge that has held it for stuckAfter, and stored nothing in that time.
	stuckAfter = 10 * time.Minute
	// A node with no replica asks how far the judge is every askEvery, or at each chance while it holds the roll-up.
	askEvery = time.Minute
)

// A hold keeps single windows from being rolled up into hours before they have been judged.
type hold struct {
	mu sync.Mutex
	// stored is the judge's progress. It has held the roll-up there since freeAt.
	stored        hop.Window
	freeAt, askAt time.Duration
}

// holdsRollUp reports whether the roll-up would pass the hour that has the first window which is not stored.
func holdsRollUp(view *control.View, stored hop.Window) bool {
	return history.Floor(view.PublishedFinal().Add(-view.Settings.FineRetention).Window(), history.Hour) > history.Floor(stored, history.Hour)
}

// Hold says from when single windows should be kept. Control's leader calls it before each tick.
func (s *Stage) Hold() hop.Cap {
	h, view, now := &s.hold, s.cluster.View(), s.env.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	stored, holding := h.stored, view != nil && holdsRollUp(view, h.stored)
	if m := s.cluster.Role().Machine; m != nil {
		stored = m.store.Load().End
	} else {
		if v := s.Latest(); v != nil {
			stored = v.Stored
		}
		if holding || now >= h.askAt {
			h.askAt = now + askEvery
			s.quick.Do(func() { s.copy(Need{}) })
		}
	}
	if stored > h.stored || !holding || h.freeAt == 0 {
		h.stored, h.freeAt = max(h.stored, stored), now
	}
	if now > h.freeAt+stuckAfter {
		return 0
	}
	return hop.CapAt(history.Floor(h.stored, history.Hour).Start())
}
