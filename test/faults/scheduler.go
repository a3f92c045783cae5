package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const leasesEvery = 300 * time.Millisecond

// A scheduler is a lease source whose events reach it late, out of order and more than once.
type scheduler struct {
	*workload
	name     string
	site     site
	states   bool // It states its progress, and otherwise only sends "now".
	lateness time.Duration
	down     *atomic.Bool
	silent   atomic.Bool
	own      []string // The addresses that it alone leases.

	mu     sync.Mutex
	coming []arrival
	sent   []event
}

type arrival struct {
	event
	due time.Time
}

// churn changes the fleet until ctx ends, and faster during the redeploy of every half minute.
// The first two sources share the pool.
func (w *workload) churn(ctx context.Context, sources []*scheduler) {
	estate := &estate{fleet: w.fleet, sources: slices.DeleteFunc(slices.Clone(sources), func(s *scheduler) bool { return s.name == annexSource })}
	for {
		pause := 300 * time.Millisecond
		if time.Since(w.Start)%(30*time.Second) > 15*time.Second {
			pause = 30 * time.Millisecond
		}
		if !sleep(ctx, pause) {
			return
		}
		for _, s := range sources {
			s.mu.Lock() // None may state progress between the change and its queueing.
		}
		changes := estate.change(now())
		for _, e := range append(w.fleet.change(now()), w.fleet.relet(now())...) {
			changes = append(changes, dispatch{e, w.owning(e, pick(sources[:2]))})
		}
		for _, d := range changes {
			s, e, delay := d.by, d.event, time.Duration(0)
			if chance(0.5) {
				delay = rand.N(s.lateness)
			}
			s.coming = append(s.coming, arrival{e, e.Time.Add(delay)})
		}
		for _, s := range sources {
			s.mu.Unlock()
		}
	}
}

// request takes the events that have arrived, or all of them.
func (s *scheduler) request(all bool) leaseRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, at := leaseRequest{site: s.site, Source: s.Prefix + s.name, Events: []event{}}, now()
	complete := at
	s.coming = slices.DeleteFunc(s.coming, func(a arrival) bool {
		if a.due.After(at) && !all {
			complete = earlier(complete, a.Time)
			return false
		}
		r.Events = append(r.Events, a.event)
		return true
	})
	s.sent = append(s.sent, r.Events...)
	if len(s.sent) > 0 && chance(0.3) {
		r.Events = append(r.Events, pick(s.sent))
	}
	rand.Shuffle(len(r.Events), func(i, j int) { r.Events[i], r.Events[j] = r.Events[j], r.Events[i] })
	if s.states {
		r.CompleteBefore = complete
	} else {
		r.Now = at
	}
	return r
}

func (s *scheduler) play(ctx, running context.Context) {
	for sleep(running, leasesEvery) {
		if !s.silent.Load() && (s.down == nil || !s.down.Load()) {
			s.sendLeases(ctx, s.request(false), "")
		}
	}
	s.sendLeases(ctx, s.request(true), "")
}

// straggle sends lease events from about the settled time, so that some come too late.
// Others are copies of what another source has sent, to which they may add until_released.
func (w *workload) straggle(ctx, running context.Context, sources []*scheduler) {
	var sent []event
	for sleep(running, time.Second) {
		sent = append(sent, w.fleet.afterthought(w.near(&w.settledBefore), sent))
		events := []event{sent[len(sent)-1], pick(sent)}
		s := pick(sources)
		r := leaseRequest{site: s.site, Source: w.Prefix + "straggler", CompleteBefore: now(), Events: append(events, s.lateNews()...)}
		w.sendLeases(ctx, r, straggling)
	}
}

// lateNews gives a claim in the estate from about the settled time, or a copy of a recent event.
func (s *scheduler) lateNews() []event {
	if chance(0.5) {
		s.fleet.mu.Lock()
		defer s.fleet.mu.Unlock()
		return []event{s.fleet.lease(s.near(&s.settledBefore), s.leasable(), s.fleet.service(rand.IntN(serviceCount)), "")}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sent) == 0 {
		return nil
	}
	e := pick(s.sent[max(0, len(s.sent)-100):])
	if e.Kind == "acquire" && s.site.Network != "" && chance(0.1) { // Those send only the estate's addresses.
		e.UntilReleased = true
	}
	return []event{e}
}

// afterthought makes up an event in the past: a route, a claim, or the release of an earlier claim.
func (f *fleet) afterthought(at time.Time, before []event) event {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := len(before); n > 0 && before[n-1].Kind == "acquire" && chance(0.3) {
		return event{Kind: "release", Time: at, Address: before[n-1].Address, Workload: before[n-1].Workload}
	}
	if chance(0.03) {
		return f.route(at, changingPort, f.service(4))
	}
	return f.acquire(at, poolAddress(rand.IntN(poolSize)), f.service(rand.IntN(serviceCount)), "")
}
