package control

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// An order is what tells a lease source's delayed requests from those that it has sent since.
// A delayed "last" must not end a source that is back, and a delayed heartbeat must not bring
// back one that has ended.
type order struct {
	// Now is the greatest "now" that the source has sent.
	Now hop.Time `cbor:",omitempty"`
	// Unstated says that its last "last" stated no progress, so that an earlier request may state more.
	Unstated bool `cbor:",omitempty"`
}

// hear learns from a request whose newest time is given.
func (c *core) hear(s *leaseSource, r *leaseRequest, newest hop.Time) {
	request := progress.Request{CompleteBefore: r.CompleteBefore, Newest: newest, Unbroken: newest, Last: r.Last}
	if c.replaying() {
		s.HearAsBefore(request, c.Uptime)
		return
	}
	request.Last = r.Last && !s.Overtaken(r.CompleteBefore) && (r.Now == 0 || r.Now >= s.Order.Now)
	inTime := r.Clock != 0 && r.Clock >= r.Arrived.Add(-c.Settings.ClockTolerance)
	if s.State == api.SourceEnded && s.Order.Unstated && !inTime && max(r.CompleteBefore, newest) <= s.Newest {
		request.Novelty = progress.Repeat
	}
	former := s.reached()
	if s.Hear(request, c.Uptime); s.Progress == 0 {
		s.Former = former
	}
	s.Order.Now = max(s.Order.Now, r.Now)
	if request.Last && request.Novelty != progress.Repeat {
		s.Order.Unstated = r.CompleteBefore == 0
	}
}
