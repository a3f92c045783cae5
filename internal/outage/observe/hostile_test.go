package observe

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage"
)

func set[T any](tb testing.TB, variable *T, to T) {
	tb.Helper()
	was := *variable
	*variable = to
	tb.Cleanup(func() { *variable = was })
}

// A hostile gives the calls of a window to one of the services from firstHostile up to end.
type hostile func(window, callee, end int, call func(caller int, fails bool))

func fullMesh(_, _, end int, call func(int, bool)) {
	for caller := firstHostile; caller < end; caller++ {
		call(caller, false)
	}
}

func standingFailure(window, callee, end int, call func(int, bool)) {
	for caller := firstHostile + 1; callee == firstHostile && caller < end; caller++ {
		call(caller, window > 0)
	}
}

// endlessNames calls each service in one of so many windows.
func endlessNames(windows int) hostile {
	return func(window, callee, end int, call func(int, bool)) {
		if callee*windows/end == window {
			call(cartAt, false)
		}
	}
}

// playHostile draws how many calls each of the hostile's callers makes.
func (s *scene) playHostile(h hostile, seed uint64, failsAt hop.Window) {
	s.calls = func(at hop.Window, callee int, call func(int, hop.Count)) {
		if callee == checkoutAt {
			call(cartAt, callsThat(at >= failsAt, 100))
		} else if callee >= firstHostile {
			random := rand.NewPCG(seed, uint64(at)<<20+uint64(callee))
			h(int(at-first), callee, len(s.ids), func(caller int, fails bool) { call(caller, callsThat(fails, 1+int64(random.Uint64()%3))) })
		}
	}
}

func (s *scene) input(at hop.Window) *Input {
	rows, _ := s.rowsOf(at, 0, 1, shard.Question{})
	return NewInput(rows, at+1, s.table, s.table.Names(), control.Regions{})
}

// damage makes the next step of a service panic.
func damage(b *State, name string) {
	at := slices.IndexFunc(b.services, func(s service) bool { return s.Name.Service == name })
	b.services[at] = service{judged: b.services[at].with(outage.Packed{Data: []byte{1}})}
}

func doubtsOf(b *State) map[string][]Doubt {
	_, doubted := b.Report()
	all := map[string][]Doubt{}
	for _, d := range doubted {
		all[d.Name.Service] = d.Doubts
	}
	return all
}

// A siege is a hostile among so many services. Doubted means that the judge can't take all of it.
type siege struct {
	hostile
	services        int
	panics, doubted bool
}

const siegeWindows = 300

func TestAPlainOutagePagesBesideAHostileServiceAndTheBookStaysSmall(t *testing.T) {
	lowerBound(t, bound{all: 4000, each: 4000})
	set(t, &manyServices, 20)
	set(t, &containsBugs, true)
	for name, c := range map[string]siege{
		"a full mesh":        {hostile: fullMesh, services: 70, doubted: true},
		"endless names":      {hostile: endlessNames(siegeWindows), services: 4000},
		"a standing failure": {hostile: standingFailure, services: 1000},
		"a planted panic":    {hostile: standingFailure, services: 30, panics: true, doubted: true},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) { c.check(t, seed) })
		}
	}
}

func (c siege) check(t *testing.T, seed uint64) {
	const pagesWithin, mostBytes = 4, 250_000
	s, failsAt := newScene(t, c.services, 2, compat.Newest), first+siegeWindows-hop.Window(rand.NewPCG(seed, 0).Uint64()%20)
	s.playHostile(c.hostile, seed, failsAt)
	var b *State
	for at := first; at < failsAt; at++ {
		if b = b.Step(s.input(at)); c.panics && at == failsAt-10 {
			damage(b, "service-3")
		}
	}
	if size := len(bookOf(t, b)); size > mostBytes {
		t.Errorf("the book has %d bytes", size)
	}
	for at := failsAt; at < failsAt+pagesWithin; at++ {
		b = s.step(t, b, at, outage.Open)
	}
	if got := paging(b)["service-1"]; !slices.Equal(got, []string{"service-2"}) {
		t.Errorf("the plain outage pages with the victims %v", got)
	}
	doubts := doubtsOf(b)
	if own := doubts["service-3"]; c.doubted != (len(own) == 1 && own[0].To == b.End() && own[0].Bug == c.panics) || len(doubts["service-1"]) > 0 {
		t.Errorf("the hostile service has the doubts %v, and the plain one %v", own, doubts["service-1"])
	}
	if c.panics != strings.HasPrefix(b.Bug(), `"service-3": runtime error`) {
		t.Errorf("the bug is %.100q", b.Bug())
	}
}

func TestAServiceThatABugStopsForAnHourIsBegunAnew(t *testing.T) {
	const stoppedAt, end = first + 5, first + 400
	set(t, &containsBugs, true)
	s := newScene(t, firstHostile, 1, compat.Newest)
	s.playHostile(nil, 0, end-5)
	var b *State
	for at := first; at < end; at++ {
		if b = b.Step(s.input(at)); at == stoppedAt-1 {
			damage(b, "service-1")
		}
	}
	if doubts := doubtsOf(stored(t, b))["service-1"]; len(paging(b)) != 1 || !slices.Equal(doubts, []Doubt{{stoppedAt, stoppedAt + 361, true}}) {
		t.Errorf("the pages are %v, and the doubts %v", paging(b), doubts)
	}
}

func TestIdleServicesWithNoAddressAreForgottenFirst(t *testing.T) {
	const services, windows, lasting = 250, 400, firstHostile + 10
	set(t, &manyServices, 100)
	s := newScene(t, services, 1, compat.Newest)
	s.playHostile(endlessNames(windows), 0, first+windows)
	var releases []api.Event
	for i := lasting; i < services; i++ {
		ends := first + hop.Window(i*windows/services+1)
		releases = append(releases, api.Event{Kind: api.Release, Time: ends.Start().UTC(), Address: netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), Workload: fmt.Sprint(i)})
	}
	if _, refusal := s.table.Apply(2, must(s.table.PrepareRequest(&api.LeaseRequest{Source: "scheduler", Events: releases})), 0); refusal != nil {
		t.Fatal(refusal)
	}
	var b *State
	for at := first; at < first+windows; at++ {
		b = b.Step(s.input(at))
	}
	knows := func(i int) bool {
		return slices.ContainsFunc(b.services, func(s service) bool { return s.Name.Service == fmt.Sprint("service-", i) })
	}
	if len(b.services) > 140 || !knows(lasting-1) || knows(lasting) || !knows(services-1) {
		t.Errorf("it has %d services: the oldest with an address %v, the oldest with none %v, the newest %v", len(b.services), knows(lasting-1), knows(lasting), knows(services-1))
	}
}

func TestIdleVictimsShareTheirBytesWithTheStateBefore(t *testing.T) {
	set(t, &dearBytes, 10_000)
	s := newScene(t, 2000, 1, compat.Newest)
	s.playHostile(func(window, callee, end int, call func(int, bool)) {
		if window < 3 {
			standingFailure(window, callee, end, call)
		}
	}, 0, first+100)
	var b *State
	for at := first; at < first+6; at++ {
		if b = b.Step(s.input(at)); b.IsDear() != (at == first+1 || at == first+2) {
			t.Errorf("window %d has added %d bytes", at-first, b.unshared)
		}
	}
}

func TestTooManyVictimsAreListedAsASumThatStillPages(t *testing.T) {
	const services, failsUntil = 60, 6
	set(t, &victimBound, bound{all: 1000, each: 1000})
	s := newScene(t, services, 1, compat.Newest)
	s.playHostile(func(window, _, end int, call func(int, bool)) {
		for caller := firstHostile; caller < end; caller++ {
			call(caller, window > 0 && window < failsUntil)
		}
	}, 0, first+1)
	check := func(b *State, records []outage.Record) {
		t.Helper()
		for _, r := range records {
			var bad int64
			for _, v := range r.Victims {
				bad += v.Bad
			}
			if isPlain := r.Service == "service-1"; bad != r.Bad || len(r.Victims) > fewPaths+1 || (len(doubtsOf(b)[r.Service]) == 0) != isPlain {
				t.Fatalf("%s has %d victims with %d of its %d bad calls, and the doubts %v", r.Service, len(r.Victims), bad, r.Bad, doubtsOf(b)[r.Service])
			}
		}
	}
	var b *State
	for at := first; len(b.Ended()) == 0; at++ {
		if b = b.Step(s.input(at)); at == first+failsUntil-1 {
			if check(b, b.Ongoing()); !slices.Equal(paging(b)["service-1"], []string{"service-2"}) || !slices.Contains(paging(b)["service-59"], outage.Others) {
				t.Errorf("the pages are %.200v", fmt.Sprint(paging(b)))
			}
		}
	}
	check(b, b.Ended())
}
