package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
)

// SendLeases sends a request until the cluster acknowledges it or firmly refuses
// it, or ctx ends. A Clock in the request is moved on for each retry.
func (c *Client) SendLeases(ctx context.Context, req api.LeaseRequest) (api.LeaseResponse, error) {
	var answer api.LeaseResponse
	if refusal := req.Check(); refusal != nil {
		return answer, refusal
	}
	var wait patience
	node, clock, began := c.router.inOrder()[0], req.Clock, time.Now()
	for failures := 1; ; failures++ {
		if !clock.IsZero() {
			req.Clock, req.ClockSlow = clock.Add(time.Since(began)), req.ClockSlow || c.router.clockIsSlow()
		}
		err := c.postLeases(ctx, node, &req, &wait, &answer)
		if err == nil || !retryable(err) {
			return answer, err
		}
		if !pause(ctx, failures, err) {
			return answer, gaveUp(ctx, err)
		}
		node = c.router.next(node)
	}
}

func (c *Client) postLeases(ctx context.Context, node string, req *api.LeaseRequest, wait *patience, answer *api.LeaseResponse) error {
	r, err := jsonRequest("/v1/leases", req)
	if err != nil {
		return err
	}
	start, timeout := time.Now(), wait.timeout(len(r.body))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := c.ask(ctx, c.http, node, r)
	wait.observe(time.Since(start), timeout, err)
	if err != nil {
		return err
	}
	return decodeAnswer(body, answer)
}

// leaseChunk is the most events that a LeaseSource puts in one request. At about
// 150 bytes each, a request stays near 1.5 MB and does not hold up other sources.
const leaseChunk = 10_000

// A LeaseSource sends the lease events of one source, and states its progress only
// when every event before it is acknowledged. It is safe for concurrent use.
//
// Windows settle only as the source states progress, so call Send every few
// seconds even with no events, and Close when there will be no more. After each Send,
// call List if MustList says so.
type LeaseSource struct {
	// Scope and Instance go in each request. Set them before the first.
	Scope    api.Scope
	Instance string

	client *Client
	name   string

	mu      sync.Mutex
	pending []api.Event // Given to Send, and not yet acknowledged.
	// run is "" before the first request and after the end. Closing says that the end may have come.
	run     string
	closing bool
	stated  time.Time // The most that the cluster may have had from this run.
	// restoredAt is from the last answer, if there has been one. listed is what it was as
	// List was last called.
	restoredAt, listed time.Time
	answered, mustList bool
	clusterID          string // From the last answer.
}

// A TooLate event is from before the settled time. It counts only for flows from
// EffectiveFrom on.
type TooLate struct {
	Event         api.Event
	EffectiveFrom time.Time
}

// NewLeaseSource returns the sender for a source of lease events.
func (c *Client) NewLeaseSource(name string) *LeaseSource {
	return &LeaseSource{client: c, name: name}
}

// Send sends any number of events, then states that the source has sent every
// event from before completeBefore, unless that is zero.
//
// If an event is malformed, Send takes none of them. After any other error, the
// events that were not acknowledged are kept, and go first in the next call.
func (s *LeaseSource) Send(ctx context.Context, events []api.Event, completeBefore time.Time) ([]TooLate, error) {
	return s.send(ctx, events, api.LeaseRequest{CompleteBefore: completeBefore}, false)
}

// MustList reports whether the cluster lacks events of this source, since it was restored from
// a backup or is another than before. Its progress then counts for nothing until List has been called.
func (s *LeaseSource) MustList() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mustList
}

// List is Send for the acquire of every lease that still holds and the event of every route,
// as they were first sent. The cluster ends those that are left out.
func (s *LeaseSource) List(ctx context.Context, events []api.Event, completeBefore time.Time) ([]TooLate, error) {
	return s.send(ctx, events, api.LeaseRequest{CompleteBefore: completeBefore}, true)
}

// hear takes in an answer. A source that began after the backup is not awaited, but the
// cluster lacks its leases all the same.
func (s *LeaseSource) hear(answer api.LeaseResponse) {
	s.mustList = s.mustList || s.answered && !answer.RestoredAt.Equal(s.restoredAt) || answer.MustList && !answer.RestoredAt.Equal(s.listed)
	s.restoredAt, s.clusterID, s.answered = answer.RestoredAt, answer.ClusterID, true
}

// TakeKept returns the kept events, and forgets them. Use it when the cluster will
// never take one of them, as after an expired refusal, and send the others again.
func (s *LeaseSource) TakeKept() (events []api.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	events, s.pending, s.listed = s.pending, nil, time.Time{}
	return events
}

// Close sends any kept events, and ends the source's hold on the watermarks. It fails if the cluster awaits a listing.
func (s *LeaseSource) Close(ctx context.Context) ([]TooLate, error) {
	return s.send(ctx, nil, api.LeaseRequest{Last: true}, false)
}

// send sends the pending events in chunks, the last of them with final's statement.
//
// The oldest go first, and no chunk states progress past the next one's first event. So
// no chunk makes a later one too late, whether the progress is stated or inferred.
func (s *LeaseSource) send(ctx context.Context, events []api.Event, final api.LeaseRequest, listing bool) ([]TooLate, error) {
	for i, e := range events {
		if err := e.Check(); err != nil {
			return nil, api.Errorf(api.CodeInvalid, "events[%d]: %v", i, err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending = append(s.pending, events...)
	if listing {
		s.listed, s.mustList = s.restoredAt, false
	}
	final.Listed = s.listed
	s.place(&final)
	if len(s.pending) > leaseChunk {
		slices.SortStableFunc(s.pending, func(a, b api.Event) int { return a.Time.Compare(b.Time) })
	}
	var tooLate []TooLate
	awaited := false
	for done := false; !done; {
		req := final
		req.Source, req.Scope, req.Instance, req.ClusterID = s.name, s.Scope, s.Instance, s.clusterID
		req.Clock, req.Events = time.Now(), s.pending[:min(len(s.pending), leaseChunk)]
		done = len(s.pending) <= leaseChunk
		if !done {
			req.Last, req.Listed = false, time.Time{}
			req.CompleteBefore = slices.MinFunc([]time.Time{final.CompleteBefore, s.pending[leaseChunk].Time}, time.Time.Compare)
		}
		answer, err := s.client.SendLeases(ctx, req)
		if req.CompleteBefore.After(s.stated) && api.CodeOf(err) != api.CodeFutureTime {
			s.stated = req.CompleteBefore
		}
		if err != nil {
			return tooLate, err
		}
		s.hear(answer)
		awaited = answer.MustList
		for _, late := range answer.TooLate {
			if late.Index >= 0 && late.Index < len(req.Events) {
				tooLate = append(tooLate, TooLate{req.Events[late.Index], late.EffectiveFrom})
			}
		}
		s.pending = s.pending[len(req.Events):]
	}
	if s.pending = nil; final.Last && awaited {
		return tooLate, errors.New("the source has not ended, since the cluster lacks its leases; call List, and then Close again")
	} else if final.Last {
		s.run = ""
	}
	return tooLate, nil
}

// place lets the cluster tell a request from delayed ones. It names the run, and a "last"
// repeats all that the run has stated.
func (s *LeaseSource) place(req *api.LeaseRequest) {
	if s.run == "" || s.closing && !req.Last {
		s.run, s.stated = rand.Text()[:16], time.Time{}
	}
	if req.Run, s.closing = s.run, req.Last; req.Last {
		req.CompleteBefore = s.stated
	}
}
