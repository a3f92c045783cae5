package client

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// This file leases a bounded scope to nobody, so that an address between tenants does not take a wider range's name.

// reservations has the time from which each prefix of a source's scope is leased to api.Unattributed.
type reservations struct {
	from map[netip.Prefix]time.Time
	// open is the first time that the source can still speak of, as far as it knows.
	open time.Time
}

func (r *reservations) pass(times ...time.Time) {
	r.open = slices.MaxFunc(append(times, r.open, noProgress), time.Time.Compare)
}

// pools returns the prefixes to reserve. A single IP can't be.
func (s *standingScope) pools() []netip.Prefix {
	if s.scope.Unbounded {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.scope.Prefixes), netip.Prefix.IsSingleIP)
}

// follow brings the reservations to some pools, and calls change for each that begins, with a zero until, or ends.
func (r *reservations) follow(pools []netip.Prefix, change func(p netip.Prefix, from, until time.Time)) {
	next := make(map[netip.Prefix]time.Time, len(pools))
	for _, p := range pools {
		from, had := r.from[p]
		if !had {
			from = r.open
			change(p, from, time.Time{})
		}
		next[p] = from
	}
	for p, from := range r.from {
		if _, stays := next[p]; !stays {
			change(p, from, r.open)
		}
	}
	r.from = next
}

func (s *LeaseSource) reservation(p netip.Prefix, from, until time.Time) api.Event {
	if !until.IsZero() {
		return api.Event{Kind: api.Release, Time: until, Prefix: p, Workload: s.name}
	}
	return api.Event{Kind: api.Acquire, Time: from, Prefix: p, Workload: s.name, Service: api.Unattributed}
}

// reserve adds the changes of scope to the pending events. It must first learn from an answer which time is open.
func (s *LeaseSource) reserve(ctx context.Context) (tooLate []TooLate, err error) {
	if !s.leased.changed {
		return nil, nil
	}
	pools := s.leased.pools()
	if !s.answered && len(pools) > 0 {
		if tooLate, err = s.flush(ctx, api.LeaseRequest{}); err != nil {
			return tooLate, err
		}
	}
	s.reserved.pass(s.stated)
	s.reserved.follow(pools, func(p netip.Prefix, from, until time.Time) {
		s.pending = append(s.pending, s.reservation(p, from, until))
	})
	s.leased.changed = false
	return tooLate, nil
}

func (s *ClaimSource) reservation(p netip.Prefix, from, until time.Time) api.Claim {
	c := api.Claim{Address: p, Workload: s.name, ID: from.UTC().Format(time.RFC3339Nano), Service: api.Unattributed}
	if !until.Equal(from) { // Otherwise it is retracted.
		c.Sure = api.Period{From: from, Until: until}
	}
	return c
}

// reserve adds the changes of scope to the claims that are owed.
func (s *ClaimSource) reserve() {
	if s.leased.changed && !s.ReservesItself && s.IsOpen() {
		s.reserved.follow(s.leased.pools(), func(p netip.Prefix, from, until time.Time) {
			c := s.reservation(p, from, until)
			s.owed = append(slices.DeleteFunc(s.owed, func(o api.Claim) bool { return !until.IsZero() && o.Address == p && o.ID == c.ID }), c)
		})
		s.leased.changed = false
	}
}
