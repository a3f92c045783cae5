package fleet

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	leaseSource = "scheduler"
	// leaseTick is how often the scheduler's sender passes on what has reached it.
	leaseTick = 200 * time.Millisecond
	// censusChunk keeps each request of the first leases near 1.5 MB.
	censusChunk = 10_000
	// censusLead is how early they may go: a cluster refuses times over 60 s ahead.
	censusLead = 50 * time.Second
)

// Leases plays a plan's lease events. One generator plays them for the whole fleet.
type Leases struct {
	// OnCanaries, if set, hears that the leases of a second's canaries were acknowledged.
	OnCanaries func(second int, at time.Time)
	// BeforeEnd, if set, is called after the last OnCanaries. What is still in transit waits for it.
	BeforeEnd func()
	// Oracle, if set, hears of every event that is acknowledged.
	Oracle *Oracle
	// Sent counts the acknowledged events, and TooLate those from before the settled
	// time. Read them once Play has returned.
	Sent, TooLate int

	plan       *Plan
	schedulers []*scheduler     // By number.
	clients    []*client.Client // By region.
	counting   sync.Mutex
}

// NewLeases returns a sender of lease events through the regions' clients. The world must have the plan's shape.
func NewLeases(w *World, plan *Plan, clients ...*client.Client) *Leases {
	l := &Leases{plan: plan, clients: clients}
	for number := range w.shape.allSchedulers() {
		l.schedulers = append(l.schedulers, newScheduler(w, plan, number))
	}
	return l
}

// Play sends the leases of all running containers at once, and then each event as it
// reaches the sender. When the plan ends, or ctx does, it sends what is still in
// transit and ends the source.
func (l *Leases) Play(ctx context.Context) error {
	if !wait.Until(ctx, l.plan.SendAt(l.plan.Start).Add(-censusLead)) {
		return ctx.Err()
	}
	var regions errgroup.Group
	for region := range l.clients {
		regions.Go(func() (err error) {
			for _, s := range l.schedulers {
				if err == nil && s.world.shape.regionOf(s.network) == region {
					err = l.sendCensus(ctx, s)
				}
			}
			return err
		})
	}
	err := regions.Wait()
	if err == nil || ctx.Err() != nil {
		err = l.each(ctx, l.follow)
	}
	if err == nil || ctx.Err() != nil {
		if l.BeforeEnd != nil {
			l.BeforeEnd()
		}
		err = l.each(ctx, l.end)
	}
	if err != nil {
		return fmt.Errorf("send lease events: %w", err)
	}
	return ctx.Err()
}

// Replay sends at once all the events that reach the sender before the plan ends, which must be
// in the past. Then it calls meanwhile, and sends the rest.
func (l *Leases) Replay(ctx context.Context, meanwhile func() error) error {
	err := l.each(ctx, func(ctx context.Context, s *scheduler) error {
		if err := l.sendCensus(ctx, s); err != nil {
			return err
		}
		return l.tick(ctx, s, l.plan.End())
	})
	if err == nil {
		err = meanwhile()
	}
	if err == nil {
		err = l.each(ctx, l.end)
	}
	return err
}

// each calls do for all schedulers at once.
func (l *Leases) each(ctx context.Context, do func(context.Context, *scheduler) error) error {
	var all errgroup.Group
	for _, s := range l.schedulers {
		all.Go(func() error { return do(ctx, s) })
	}
	return all.Wait()
}

func (l *Leases) follow(ctx context.Context, s *scheduler) (err error) {
	if l.plan.silences(s) {
		err = l.stayDown(ctx, s)
	}
	// Each scheduler's last tick is at the plan's very end, so a second's canaries are sent by all of them or by none.
	for next, ended := time.Now(), time.Now().After(l.plan.End()); err == nil && !ended && wait.Until(ctx, next); next = next.Add(leaseTick) {
		next = time.Now()
		if ended = !next.Before(l.plan.End()); ended {
			next = l.plan.End()
		}
		if !s.isSilent(next) {
			err = l.tick(ctx, s, l.plan.playedAt(next))
		}
	}
	return err
}

// stayDown reports up to the start, and then waits out the outage with its events ready to send.
func (l *Leases) stayDown(ctx context.Context, s *scheduler) error {
	if err := l.tick(ctx, s, l.plan.Start); err != nil {
		return err
	}
	s.advance(l.plan.Return())
	var resync []api.Event
	if l.plan.Outage.Relist {
		resync = s.resync(l.plan.Start)
	}
	if !wait.Until(ctx, l.plan.Return()) || resync == nil {
		return nil
	}
	return l.send(ctx, s, resync, api.LeaseRequest{})
}

func (l *Leases) sendCensus(ctx context.Context, s *scheduler) error {
	var chunk []api.Event
	for e := range s.census {
		if chunk = append(chunk, e); len(chunk) == censusChunk {
			if err := l.send(ctx, s, chunk, api.LeaseRequest{}); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
	}
	return l.send(ctx, s, chunk, api.LeaseRequest{})
}

func (l *Leases) tick(ctx context.Context, s *scheduler, now time.Time) error {
	s.advance(now)
	arrived, completeBefore := s.take(now)
	progress := api.LeaseRequest{Now: now}
	if l.plan.Stated {
		// Before the start, the scheduler knows the future up to it.
		progress = api.LeaseRequest{CompleteBefore: min(hop.At(completeBefore), hop.At(now)).UTC()}
	}
	if err := l.send(ctx, s, eventsOf(arrived), progress); err != nil {
		s.transit.add(arrived...)
		return err
	}
	acknowledged, told := time.Now(), map[int]bool{notCanary: true}
	for _, d := range arrived {
		if !told[d.canaries] && l.OnCanaries != nil {
			told[d.canaries] = true
			l.OnCanaries(d.canaries, acknowledged)
		}
	}
	return nil
}

// end sends every event up to the last flow, so that its window need not wait to settle.
func (l *Leases) end(ctx context.Context, s *scheduler) error {
	last := hop.At(l.plan.End())
	if ctx.Err() != nil {
		last = min(last, hop.At(time.Now()))
	}
	ctx, cancel := farewell(ctx)
	defer cancel()
	s.advance(last.UTC())
	rest, _ := s.take(s.known.Add(l.plan.lateness()))
	return l.send(ctx, s, eventsOf(rest), api.LeaseRequest{CompleteBefore: last.UTC(), Last: true})
}

// send sends events and progress, and then a resync if the cluster asks for one, as after a restore.
func (l *Leases) send(ctx context.Context, s *scheduler, events []api.Event, progress api.LeaseRequest) error {
	answer, err := l.post(ctx, s, events, progress)
	for err == nil && answer.MustList {
		progress.Listed, s.scoped = answer.RestoredAt, false
		answer, err = l.post(ctx, s, s.resync(max(hop.At(answer.Progress), hop.At(answer.SettledBefore)).UTC()), progress)
	}
	return err
}

// post sends events in as few requests as may be. The last one carries progress.
func (l *Leases) post(ctx context.Context, s *scheduler, events []api.Event, progress api.LeaseRequest) (response api.LeaseResponse, err error) {
	for done := false; !done; {
		var request api.LeaseRequest
		n := min(len(events), api.MaxEvents)
		if done = n == len(events); done {
			request = progress
		}
		request.Source, request.Scope = s.source(), s.world.scope(s.network)
		request.Clock, request.Events, request.ClusterID = time.Now(), events[:n], s.clusterID
		if !s.scoped {
			request.LeaseScope = s.leaseScope()
		}
		if response, err = l.clients[s.world.shape.regionOf(s.network)].SendLeases(ctx, request); err != nil {
			return response, err
		}
		s.clusterID, s.scoped = response.ClusterID, true
		if l.Oracle != nil {
			l.Oracle.heardLeases(request.Events, time.Now())
		}
		l.counting.Lock()
		l.Sent, l.TooLate, events = l.Sent+n, l.TooLate+len(response.TooLate), events[n:]
		l.counting.Unlock()
	}
	return response, nil
}

func eventsOf(deliveries []delivery) []api.Event {
	events := make([]api.Event, len(deliveries))
	for i, d := range deliveries {
		events[i] = d.event
	}
	return events
}
