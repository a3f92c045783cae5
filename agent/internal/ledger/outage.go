package ledger

import (
	"context"
	"time"

	"github.com/leasemap/leasemap/api"
)

// maxPending bounds the events that pile up while the cluster takes none, at about 200 bytes each.
// Past it, no snapshot is taken until they are sent.
const maxPending = 200_000

// ask sends a request, and keeps watch while it waits for the answer.
func (s *source) ask(ctx context.Context, request api.LeaseRequest) (answer api.LeaseResponse, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		answer, err = s.Client.SendLeases(ctx, request)
	}()
	for {
		select {
		case <-done:
			return answer, err
		case <-time.Tick(s.Interval):
			s.keepWatch()
		}
	}
}

// keepWatch adds a round while the cluster does not answer, since a later snapshot would not show what
// came and went. A book that is new, or has other settings, must first learn where it stands.
func (s *source) keepWatch() {
	b, had := s.book, len(s.book.pending)
	if b.Known == 0 || s.changed() || had >= maxPending {
		return
	}
	snapshot, err := s.look()
	if err != nil {
		return // The next step reports it.
	}
	b.Stated = b.stated()
	b.update(snapshot, s.Delay)
	s.saved, s.unsavedEvents = false, s.unsavedEvents || len(b.pending) > had
	// Each save writes all that is pending, so saves get a tenth of the time at most.
	if began := time.Now(); s.unsavedEvents && began.After(s.saveAfter) {
		s.saved = s.store.save(b) == nil // Sending tries again, and reports a failure.
		s.unsavedEvents, s.saveAfter = !s.saved, began.Add(10*time.Since(began))
	}
}
