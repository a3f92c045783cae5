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
	return c.sendLeases(ctx, req, nil)
}

// errTooSlow means that a request's records are to be sent again in smaller chunks.
var errTooSlow = errors.New("the link is too slow for a request of this size")

// A chunking has the size of a source's requests, which is halved while they fail slowly.
type chunking struct {
	halvings int
	// wait is that of the last request, if it was slow.
	wait patience
}

func (k *chunking) size() int { return leaseChunk >> k.halvings }

// learn follows an attempt at a large request of some records, and reports whether it has made the size less than that.
func (k *chunking) learn(records int, wait patience, took time.Duration, err error) (halved bool) {
	switch {
	case err == nil && took < minPatience/2:
		if records > k.size()/2 {
			*k = chunking{halvings: max(0, k.halvings-1)}
		}
	case err == nil:
		k.wait = wait
	case took > slowRequest && retryable(err) && records > minLeaseChunk:
		for k.wait = wait; k.size() >= records; {
			k.halvings++
		}
		return true
	}
	return false
}

// sendLeases returns errTooSlow if it has made the chunks smaller, which may be nil.
func (c *Client) sendLeases(ctx context.Context, req api.LeaseRequest, chunks *chunking) (api.LeaseResponse, error) {
	var answer api.LeaseResponse
	if refusal := req.Check(); refusal != nil {
		return answer, refusal
	}
	var wait patience
	var refused refusals
	large := chunks != nil && req.Records() > minLeaseChunk/2
	if large {
		wait = chunks.wait
	}
	node, clock, began := c.router.inOrder()[0], req.Clock, time.Now()
	for failures := 1; ; failures++ {
		if !clock.IsZero() {
			req.Clock, req.ClockSlow = clock.Add(time.Since(began)), req.ClockSlow || c.router.clockIsSlow()
		}
		start := time.Now()
		err := c.postLeases(ctx, node, &req, &wait, &answer)
		if large && chunks.learn(max(len(req.Events), len(req.Claims)), wait, time.Since(start), err) && ctx.Err() == nil {
			return answer, errTooSlow
		}
		if err == nil || refused.firm(err) {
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

const (
	// slowRequest is longer than a node takes to refuse a request that it has.
	slowRequest = 5 * time.Second
	// minLeaseChunk is about 50 kB, which a node takes at 10 kB/s.
	minLeaseChunk = leaseChunk >> 5
)

// noProgress is stated in place of none, or the cluster would infer some from the events' times.
var noProgress = time.Unix(0, 1)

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
	// Resumes promises that the program sends every event that earlier senders under this name left unacknowledged, as one that
	// goes on from a durable cursor does. It need then not list when it starts. Set it before the first request.
	Resumes bool
	// SharesScope leaves the addresses of its scope that have no tenant to the ranges around them. Set it before SetLeaseScope.
	SharesScope bool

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
	// relist says that List was called, and that its resync has yet to begin. Until then resync has its events.
	// anew says that a resync which the cluster has asked for won't do: it may have other events, or be awaited no more.
	relist, anew bool
	resync       []api.Event
	// promised says that it has sent an event that retiring it would take back, and released that one has been.
	promised, released bool
	// reached is the greatest progress that the program or its source has had. owed says that a resync came too early to bring all back.
	reached time.Time
	owed    bool
	// These are from the last answer. awaitedAt is its progress, if it awaits a resync.
	awaitedAt time.Time
	clusterID string
	retired   retirements
	chunks    chunking
	leased    standingScope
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
// a backup or is another than before, or has retired the source. It may also lack some of an earlier
// sender under this name, unless Resumes is set. The source's progress then counts for nothing until List has been called.
func (s *LeaseSource) MustList() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mustList || s.released
}

// List is Send for the acquire of every lease that still holds, the event of every route, and the last word on each service's
// readiness, as they were first sent. The cluster ends those that are left out, once this call or a later one states a time.
func (s *LeaseSource) List(ctx context.Context, events []api.Event, completeBefore time.Time) ([]TooLate, error) {
	return s.send(ctx, events, api.LeaseRequest{CompleteBefore: completeBefore}, true)
}

// hear takes in an answer. A source that began after the backup is not awaited, but the
// cluster lacks its leases all the same.
func (s *LeaseSource) hear(req *api.LeaseRequest, answer api.LeaseResponse) {
	if isSameCluster := !s.answered || answer.RestoredAt.Equal(s.restoredAt) && answer.ClusterID == s.clusterID; isSameCluster {
		s.leased.hear(req, &answer)
	} else {
		s.leased.known = false
	}
	s.mustList = s.mustList || s.answered && !answer.RestoredAt.Equal(s.restoredAt) || answer.MustList && !answer.RestoredAt.Equal(s.listed)
	if s.awaitedAt = (time.Time{}); answer.MustList {
		s.awaitedAt = answer.Progress
	}
	mayHavePromised := s.answered && (s.Resumes || s.promised || answer.RetiredPlain) || s.Resumes && !answer.RetirementListed
	s.released = s.released || mayHavePromised && (answer.RetiredAt.After(s.retired.at) || answer.RetiredPlain && !s.retired.plain)
	s.restoredAt, s.clusterID, s.answered = answer.RestoredAt, answer.ClusterID, true
	s.retired = retirements{answer.RetiredAt, answer.RetiredThrough, answer.Retirements, answer.RetiredPlain, answer.RetirementListed}
	s.reach(answer.Progress)
}

func (s *LeaseSource) reach(progress time.Time) {
	if progress.After(s.reached) {
		s.reached = progress
	}
	s.released = s.released || s.owed && !s.reached.Before(s.retired.at)
}

// beginResync has the cluster await a resync, unless it does, and makes its events the pending ones.
//
// Invariant: a resync has only what was given to the last List, and to Send since. What earlier calls
// have left may have ended meanwhile, so it goes first, and the resync begins anew after it.
func (s *LeaseSource) beginResync(ctx context.Context) (tooLate []TooLate, err error) {
	if len(s.pending) > 0 {
		s.anew, s.pending = true, without(s.pending, s.resync)
	}
	if len(s.pending) > 0 {
		if tooLate, err = s.flush(ctx, api.LeaseRequest{}); err != nil {
			return tooLate, err
		}
	}
	if !s.mustList || s.anew {
		req := api.LeaseRequest{Source: s.name, Scope: s.Scope, Instance: s.Instance, ClusterID: s.clusterID, Relist: true, Fresh: s.isFresh(), Clock: time.Now()}
		s.place(&req)
		answer, err := s.client.SendLeases(ctx, req)
		if err != nil {
			return tooLate, err
		}
		s.hear(&req, answer)
	}
	s.listed, s.mustList, s.released, s.relist, s.anew = s.restoredAt, false, false, false, false
	// Until then, a plain lease may yet turn out to have ended before its renewal. A run that knows no progress goes by an earlier one's resync.
	s.owed = s.retired.plain && s.reached.Before(s.retired.at) && (s.reached.After(noProgress) || !s.retired.listed)
	s.pending, s.resync = s.retired.renew(s.resync, s.retired.plain && !s.owed), nil
	return tooLate, nil
}

func (s *LeaseSource) isFresh() bool { return !s.answered && !s.Resumes }

// without deletes the events that are among others.
func without(events, others []api.Event) []api.Event {
	among := make(map[api.Event]bool, len(others))
	for _, e := range others {
		among[e] = true
	}
	return slices.DeleteFunc(events, func(e api.Event) bool { return among[e] })
}

// retirements is what an answer says of a source's.
type retirements struct {
	at, through   time.Time
	count         int
	plain, listed bool
}

// renew gives new times to the events that retiring their source took back, since a repeat would not bring them back.
// Those from before the retirement have held all along, unless a later one of the list is about the same thing.
// Plain ones are kept too, since the cluster may turn down their renewals.
func (r retirements) renew(events []api.Event, plain bool) []api.Event {
	subjectOf := func(e api.Event) api.Event {
		if e.Kind == api.Acquire || e.Kind == api.Release {
			return api.Event{Address: e.Address, Prefix: e.Prefix}
		}
		return api.Event{Service: e.Service, Port: e.Port}
	}
	releaseOf := func(e api.Event) api.Event {
		return api.Event{Time: e.Time.UTC(), Address: e.Address, Prefix: e.Prefix, Workload: e.Workload}
	}
	latest, releases := map[api.Event]time.Time{}, map[api.Event]bool{}
	for _, e := range events {
		if !e.Time.After(r.at) && e.Time.After(latest[subjectOf(e)]) {
			latest[subjectOf(e)] = e.Time
		}
		if e.Kind == api.Release {
			releases[releaseOf(e)] = true
		}
	}
	for i, e := range events {
		renewed := e.Time
		switch {
		case !isPromise(e) && (!plain || e.Kind != api.Acquire && e.Backend == "" || e.Sighted):
		case releases[releaseOf(e)]: // An empty lease must not pass its release.
		case !e.Time.Before(r.at) && !e.Time.After(r.through):
			renewed = e.Time.Add(time.Duration(r.count))
		case !e.Time.Equal(latest[subjectOf(e)]):
		case e.Kind == api.Ready || e.Kind == api.Unready: // The retirement wins at its own instant.
			renewed = r.at.Add(time.Nanosecond)
		default:
			renewed = r.at
		}
		if renewed.After(e.Time) && (e.End.IsZero() || e.End.After(renewed)) {
			if events[i].Time = renewed; !isPromise(e) {
				events = append(events, e)
			}
		}
	}
	return events
}

// isPromise reports whether retiring an event's source takes it back.
func isPromise(e api.Event) bool {
	return e.UntilReleased || e.Kind == api.Ready || e.Kind == api.Unready
}

// TakeKept returns the kept events, and forgets them. Use it when the cluster will
// never take one of them, as after an expired refusal, and send the others again.
func (s *LeaseSource) TakeKept() (events []api.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	events = slices.Concat(s.pending, s.resync)
	s.pending, s.resync, s.listed, s.relist, s.anew = nil, nil, time.Time{}, false, s.anew || len(events) > 0
	return events
}

// Close sends any kept events, and ends the source's hold on the watermarks. It fails if the cluster awaits a resync.
func (s *LeaseSource) Close(ctx context.Context) ([]TooLate, error) {
	return s.send(ctx, nil, api.LeaseRequest{Last: true}, false)
}

// send takes some events, which may be a resync, and sends all that it has with final's statement.
func (s *LeaseSource) send(ctx context.Context, events []api.Event, final api.LeaseRequest, resync bool) ([]TooLate, error) {
	for i, e := range events {
		if err := e.Check(); err != nil {
			return nil, api.Errorf(api.CodeInvalid, "events[%d]: %v", i, err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.reach(final.CompleteBefore); {
	case resync:
		s.pending, s.resync, s.relist = append(s.pending, s.resync...), slices.Clone(events), true
	case s.relist:
		s.resync = append(s.resync, events...)
	default:
		s.pending = append(s.pending, events...)
	}
	s.promised = s.promised || slices.ContainsFunc(events, isPromise)
	var earlier []TooLate
	if s.relist {
		var err error
		if earlier, err = s.beginResync(ctx); err != nil {
			return earlier, err
		}
	}
	if !final.CompleteBefore.IsZero() || final.Last { // A program that vouches for no time may have yet to learn of some leases.
		final.Listed = s.listed
	}
	// To end a resync at the cluster's own progress would promise a replay.
	if s.released || !final.CompleteBefore.After(s.awaitedAt) {
		final.CompleteBefore = time.Time{}
	}
	tooLate, err := s.flush(ctx, final)
	return append(earlier, tooLate...), err
}

// flush sends the pending events in chunks, the last of them with final's statement.
//
// The oldest go first, and no chunk states progress past the next one's first event. So
// no chunk makes a later one too late, whether the progress is stated or inferred.
func (s *LeaseSource) flush(ctx context.Context, final api.LeaseRequest) ([]TooLate, error) {
	s.place(&final)
	var tooLate []TooLate
	awaited, sorted, beforeList := false, false, s.mustList || !s.answered
	for done := false; !done; {
		req, chunk := final, s.chunks.size()
		if len(s.pending) > chunk && !sorted {
			slices.SortStableFunc(s.pending, func(a, b api.Event) int { return a.Time.Compare(b.Time) })
			sorted = true
		}
		req.Source, req.Scope, req.Instance, req.ClusterID = s.name, s.Scope, s.Instance, s.clusterID
		req.Clock, req.Events = time.Now(), s.pending[:min(len(s.pending), chunk)]
		req.Fresh, req.LeaseScope, done = s.isFresh(), s.leased.due(), len(s.pending) <= chunk
		if !done {
			req.Last, req.Listed = false, time.Time{}
			req.CompleteBefore = slices.MinFunc([]time.Time{final.CompleteBefore, s.pending[chunk].Time}, time.Time.Compare)
		}
		answer, err := s.post(ctx, req)
		if errors.Is(err, errTooSlow) {
			done = false
			continue
		} else if err != nil {
			return tooLate, err
		}
		if s.hear(&req, answer); needsRestating(&req, answer) {
			done = false
			continue
		}
		awaited = answer.MustList
		s.anew = s.anew || beforeList && awaited && len(req.Events) > 0 // The cluster has taken them for part of a resync.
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
		s.run, s.anew = "", true
	}
	return tooLate, nil
}

// needsRestating reports whether a cluster that may have been restored can't tell a request's events from delayed ones.
func needsRestating(req *api.LeaseRequest, answer api.LeaseResponse) bool {
	return len(req.Events) > 0 && req.ClusterID == "" && answer.ClusterID != "" && !answer.RestoredAt.IsZero()
}

// post sends one chunk.
func (s *LeaseSource) post(ctx context.Context, req api.LeaseRequest) (api.LeaseResponse, error) {
	stated := req.CompleteBefore
	if stated.IsZero() && len(req.Events) > 0 && !req.Last {
		req.CompleteBefore = noProgress
	}
	answer, err := s.client.sendLeases(ctx, req, &s.chunks)
	if stated.After(s.stated) && api.CodeOf(err) != api.CodeFutureTime {
		s.stated = stated
	}
	return answer, err
}

// place lets the cluster tell a request from delayed ones. It names the run, and a "last"
// repeats all that the run has stated.
func (s *LeaseSource) place(req *api.LeaseRequest) {
	if s.run == "" || s.closing && !req.Last {
		s.run, s.stated, s.leased.known = rand.Text()[:16], time.Time{}, false
	}
	if req.Run, s.closing = s.run, req.Last; req.Last {
		req.CompleteBefore = s.stated
	}
}
