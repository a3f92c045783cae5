package main

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

// The estate is the part of the fleet with ranges, networks and rival claims. Three networks use
// the same few addresses, inside nested prefixes. Each run has its own, since a lease that is
// until released would outlive it.

// A site is where a request comes from. The zero value has no network of its own.
type site struct {
	Network string   `json:"network,omitempty"`
	Local   []string `json:"local,omitempty"`
}

// estateAddress gives an address of the run's /22, in the range that is reserved for future use.
func (p plan) estateAddress(subnet, host byte) string {
	return netip.AddrFrom4([4]byte{240, byte(p.Number >> 6), byte(p.Number<<2) + subnet, host}).String()
}

func (p plan) estateAddress6(host int) string {
	return fmt.Sprintf("2001:db8:fa18:%x::%x", p.Number, host)
}

// site gives the shared network for 0, and then east and west in turn.
func (p plan) site(i int) site {
	if i%3 == 0 {
		return site{}
	}
	return site{p.Prefix + []string{"", "east", "west"}[i%3], []string{p.estateAddress(0, 0) + "/24", p.estateAddress6(0) + "/64"}}
}

// leasable gives an address or a prefix. Some are another's other spelling, and the last three are never local.
func (p plan) leasable() string {
	at := p.estateAddress
	return pick([]string{
		at(0, 1), at(0, 2), at(0, 2) + "/32", at(0, 0) + "/30", "::ffff:" + at(0, 0) + "/126", at(0, 0) + "/24",
		p.estateAddress6(1), p.estateAddress6(0) + "/126", p.estateAddress6(0) + "/64",
		at(0, 0) + "/22", at(1, 0) + "/24", at(1, 1),
	})
}

// callable gives an address that may be leased itself, or only by a range.
func (p plan) callable() netip.Addr {
	at := p.estateAddress
	return netip.MustParseAddr(pick([]string{
		at(0, 1), at(0, 2), at(0, 3), at(0, byte(4+rand.IntN(250))), at(1, 1), at(1, 2), at(2, 1),
		p.estateAddress6(1), p.estateAddress6(2), p.estateAddress6(4 + rand.IntN(60_000)),
	}))
}

// A dispatch is an event and the source that is to send it.
type dispatch struct {
	event
	by *scheduler
}

// An estate makes up its events.
type estate struct {
	*fleet
	sources []*scheduler
	held    []dispatch // Releases to come, and when.
}

// neighbour picks a source in the same network as s, which may be s.
func (e *estate) neighbour(s *scheduler) *scheduler {
	return pick(slices.DeleteFunc(slices.Clone(e.sources), func(other *scheduler) bool { return other.site.Network != s.site.Network }))
}

// change gives the releases that are due and a new lease, perhaps with a copy or a rival. Leases
// are until released only in one window of four, so that others have no conflict.
func (e *estate) change(at time.Time) (out []dispatch) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.held = slices.DeleteFunc(e.held, func(d dispatch) bool {
		due := d.Time.Before(at)
		if d.Time = at; due {
			out = append(out, d)
		}
		return due
	})
	s, address, contested := pick(e.sources), e.leasable(), e.windowNumber(at)%4 == 1
	for again := true; again; again = contested && chance(0.4) {
		lease := e.lease(at, address, e.service(rand.IntN(serviceCount)), "")
		if !s.site.place(address).prefix.IsSingleIP() && chance(0.2) {
			lease.Service = unattributed
		}
		lease.UntilReleased = contested && chance(0.7)
		if out = append(out, dispatch{lease, s}); chance(0.2) { // A copy, or the same workload's second acquire.
			lease.UntilReleased, lease.Time = contested, at.Add(pick([]time.Duration{0, time.Millisecond}))
			out = append(out, dispatch{lease, e.neighbour(s)})
		}
		if contested || chance(0.7) {
			release := event{Kind: "release", Time: at.Add(rand.N(windowLength)), Address: address, Workload: lease.Workload}
			e.held = append(e.held, dispatch{release, e.neighbour(s)})
		}
		s, at = e.neighbour(s), at.Add(pick([]time.Duration{0, 1, rand.N(20 * time.Millisecond)}))
	}
	return out
}
