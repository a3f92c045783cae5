package query

import (
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
)

// highWater keeps a status's watermarks from going back when a copy that lags is read in
// place of one that was further on. A status has no rows that they would then misdescribe.
type highWater struct {
	mu             sync.Mutex
	settled, final time.Time
}

func (h *highWater) raise(s *api.Status) *api.Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.SettledBefore.After(h.settled) {
		h.settled = s.SettledBefore
	}
	if s.FinalBefore.After(h.final) {
		h.final = s.FinalBefore
	}
	s.SettledBefore, s.FinalBefore = h.settled, h.final
	return s
}
