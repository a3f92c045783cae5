package rig

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A Recorder takes a lease source's requests, and works out owners the slow way.
type Recorder struct {
	mu       sync.Mutex
	events   []api.Event
	complete time.Time
}

// Send records a request.
func (r *Recorder) Send(_ context.Context, events []api.Event, completeBefore time.Time) ([]client.TooLate, error) {
	request := api.LeaseRequest{Source: "recorded", Events: events, CompleteBefore: completeBefore}
	if err := request.Check(); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events, r.complete = append(r.events, events...), completeBefore
	return nil, nil
}

// Progress returns the last statement of progress.
func (r *Recorder) Progress() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.complete
}

// Events returns the events that match.
func (r *Recorder) Events(match func(api.Event) bool) []api.Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.events), func(e api.Event) bool { return !match(e) })
}

// newest returns the events that match and have the greatest time up to at.
func (r *Recorder) newest(at time.Time, match func(api.Event) bool) (newest []api.Event) {
	for _, e := range r.Events(func(e api.Event) bool { return match(e) && !e.Time.After(at) }) {
		if len(newest) == 0 || e.Time.After(newest[0].Time) {
			newest = []api.Event{e}
		} else if e.Time.Equal(newest[0].Time) && !slices.Contains(newest, e) {
			newest = append(newest, e)
		}
	}
	return newest
}

// Owner returns the acquire that owns an address at a time. If there is none, its
// Service is api.Unattributed.
func (r *Recorder) Owner(address string, at time.Time) api.Event {
	a := netip.MustParseAddr(address)
	claims := r.newest(at, func(e api.Event) bool { return e.Kind == api.Acquire && e.Address == a })
	claims = slices.DeleteFunc(claims, func(claim api.Event) bool {
		return len(r.newest(at, func(e api.Event) bool {
			return e.Kind == api.Release && e.Address == a && e.Workload == claim.Workload && !e.Time.Before(claim.Time)
		})) > 0
	})
	if len(claims) != 1 {
		return api.Event{Service: api.Unattributed}
	}
	return claims[0]
}

// Route returns the route of a middlebox's port at a time. It has no Backend if there is none.
func (r *Recorder) Route(service string, port uint16, at time.Time) api.Event {
	routes := r.newest(at, func(e api.Event) bool { return e.Kind == api.Route && e.Service == service && e.Port == port })
	if len(routes) != 1 {
		return api.Event{}
	}
	return routes[0]
}
