package fleet

import (
	"slices"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// repeatOneIn is how rarely the scheduler delivers an event a second time.
const repeatOneIn = 20

// A scheduler knows every lease event of its share of one network's addresses, and when each reaches
// the sender. A network's first scheduler also has its ranges, and number 0 has what all networks share.
type scheduler struct {
	world                  *World
	plan                   *Plan
	number, network, share int
	// known is the time up to which events have been put in transit, and
	// canarySeconds the number of seconds whose canaries' events have.
	known         time.Time
	canarySeconds int
	transit       transit
	// clusterID is from the last answer.
	clusterID string
	// scoped is true once the cluster has the scheduler's scope.
	scoped bool
}

func newScheduler(w *World, plan *Plan, number int) *scheduler {
	return &scheduler{
		world: w, plan: plan, number: number, network: number / w.shape.schedulers(), share: number % w.shape.schedulers(),
		known: plan.Start.Add(-plan.Preroll), transit: transit{},
	}
}

// source returns the name that the scheduler sends under.
func (s *scheduler) source() string {
	if s.number == 0 {
		return leaseSource
	}
	return leaseSource + "-" + strconv.Itoa(s.number)
}

// shared returns the scheduler's part of the routes and of the canaries' first leases.
func (s *scheduler) shared(at time.Time) (events []api.Event) {
	w := s.world
	for i := 0; s.hasRoutes() && i < len(w.routes); i++ {
		backend := w.routes[i]
		events = append(events, api.Event{
			Kind: api.Route, Time: hop.At(at).Floor().UTC(), // A route counts only in windows that it spans.
			Service: Gateway, Port: uint16(firstRoutedPort + i),
			Backend: w.services[backend].name, BackendPort: w.services[backend].port,
		})
	}
	// The canaries' first tenants precede the start, when the first of them is replaced.
	for second := 0; s.plan.Canaries && second < canarySinks; second++ {
		before := at.Add(-time.Nanosecond)
		events = append(events, w.canaryLease(second, canariesPerSecond, canaryCallee(second), before))
		for slot := range s.plan.canarySlots() {
			events = append(events, w.canaryLease(second-canarySinks, slot, canaryCaller(second-canarySinks, slot), before))
		}
	}
	return slices.DeleteFunc(events, func(e api.Event) bool { return e.Kind == api.Acquire && !s.leasesCanary(e.Address) })
}

func (s *scheduler) began() time.Time { return s.plan.Start.Add(-s.plan.Preroll) }

// census is censusAt as the plan begins.
func (s *scheduler) census(yield func(api.Event) bool) { s.censusAt(s.began(), yield) }

// resync returns all that holds at a time and all that is known to have happened since, as it is first sent.
func (s *scheduler) resync(from time.Time) (events []api.Event) {
	from = max(hop.At(s.began()), min(hop.At(from), hop.At(s.known)-1)).UTC()
	s.censusAt(from, func(e api.Event) bool {
		events = append(events, e)
		return true
	})
	again := newScheduler(s.world, s.plan, s.number)
	again.dispatchNewServices(from)
	again.known = from
	again.advance(s.known)
	return append(events, eventsOf(again.transit.take(s.known.Add(s.plan.lateness())))...)
}

// censusAt yields the routes, the ranges, and the lease of each container that runs at a time.
func (s *scheduler) censusAt(now time.Time, yield func(api.Event) bool) {
	w, at := s.world, s.began()
	for _, e := range append(s.rangeLeases(at), s.shared(at)...) {
		if !yield(e) {
			return
		}
	}
	for i := range w.rings {
		r := &w.rings[i]
		newest := r.newest(now.UnixNano())
		for tenure := newest - r.seats + 1; tenure <= newest; tenure++ {
			if s.leases(r, tenure) && !yield(w.leaseEvent(s.network, api.Acquire, r, tenure, time.Unix(0, max(at.UnixNano(), r.restartTime(tenure))))) {
				return
			}
		}
	}
}

func (w *World) leaseEvent(network int, kind api.EventKind, r *ring, tenure int64, at time.Time) api.Event {
	s := &w.services[w.owners[r.seat(tenure)]]
	e := api.Event{
		Kind: kind, Time: at.UTC(), Address: w.netip(w.containerAddress(network, r.address(tenure))),
		// Seats of the rings differ, so the seat and the lap name one life.
		Workload: s.name + "-" + strconv.FormatInt(tenure/r.seats, 36) + "-" + strconv.FormatInt(int64(r.seat(tenure)), 36),
	}
	if network > 0 {
		e.Workload += "-" + strconv.Itoa(network)
	}
	if kind == api.Acquire {
		e.Service, e.UntilReleased = s.nameOf(tenure), w.shape.Networks > 0
		if s.role != api.RoleService {
			e.Role = s.role
		}
	}
	return e
}

// advance puts in transit the events that happen up to now.
func (s *scheduler) advance(now time.Time) {
	if !now.After(s.known) {
		return
	}
	for i := range s.world.rings {
		r := &s.world.rings[i]
		for tenure, last := r.newest(s.known.UnixNano())+1, r.newest(now.UnixNano()); tenure <= last; tenure++ {
			at := time.Unix(0, r.restartTime(tenure))
			if s.leases(r, tenure-r.seats) {
				s.dispatch(s.world.leaseEvent(s.network, api.Release, r, tenure-r.seats, at), 2*uint64(tenure))
			}
			if s.leases(r, tenure) {
				s.dispatch(s.world.leaseEvent(s.network, api.Acquire, r, tenure, at), 2*uint64(tenure)+1)
			}
		}
	}
	for ; (s.number == 0 || s.world.shape.Regional) && s.plan.Canaries && s.canarySeconds < s.plan.Seconds(); s.canarySeconds++ {
		if s.plan.Start.Add(time.Duration(s.canarySeconds) * time.Second).After(now) {
			break
		}
		s.dispatchCanaries(s.canarySeconds)
	}
	s.dispatchNewServices(now)
	s.known = now
}

func (s *scheduler) dispatch(e api.Event, id uint64) {
	luck := mix(id ^ uint64(s.network)<<56 ^ mix(s.plan.Shape.Seed+2))
	s.transit.add(delivery{e, s.arrival(e.Time, s.plan.MinLate, luck), notCanary})
	if luck%repeatOneIn == 0 {
		s.transit.add(delivery{e, s.arrival(e.Time, s.plan.MinLate, mix(luck)), notCanary})
	}
}

func (s *scheduler) dispatchCanaries(second int) {
	c := s.plan.CanariesOf(second)
	arrives := s.arrival(c.From, max(minCanaryAge, s.plan.MinLate), mix(uint64(second)^mix(s.plan.Shape.Seed+3)))
	if s.world.shape.Regional && second%2 == 1 { // So that an oracle's newest proofs wait for flows as often as for leases.
		arrives = c.From
	}
	for slot, canary := range c.Flows {
		if e := s.world.canaryLease(second, slot, canary.Caller, c.From); s.leasesCanary(e.Address) {
			s.transit.add(delivery{e, arrives, second})
		}
	}
}

// arrival returns when an event of time t reaches the sender.
func (s *scheduler) arrival(t time.Time, least time.Duration, luck uint64) time.Time {
	redeploy := s.plan.Shape.Redeploy
	if s.plan.Calm > 0 && t.Before(redeploy.At) {
		return t.Add(minCanaryAge)
	}
	if since := t.Sub(redeploy.At); s.plan.Burst && since >= 0 && since%redeploy.Every < s.plan.MaxLate {
		return t.Add(s.plan.MaxLate - since%redeploy.Every)
	}
	spread := uint64(max(0, s.plan.MaxLate-least)) + 1
	t = t.Add(least + time.Duration(luck>>8%spread))
	if every := s.plan.DeliverEvery; every > 0 {
		return t.Truncate(every).Add(every)
	}
	return t
}

// take removes the deliveries that have arrived by now. It also returns the time
// before which no event is still to come.
func (s *scheduler) take(now time.Time) (arrived []delivery, completeBefore time.Time) {
	arrived = s.transit.take(now)
	return arrived, s.transit.earliest(s.known)
}
