package control

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// upgraded returns the cluster as it would start if release 0.5.0 had written its log.
func (s *scenario) upgraded() *scenario {
	next := &scenario{TB: s.TB, core: newCore(lease.NewTable(nil, "")), now: s.now, logs: s.logs, leaders: s.leaders}
	for _, data := range s.log {
		e, err := decodeEntry(data)
		if err != nil {
			s.Fatal(err)
		}
		e.Rules = 6
		next.commit(codec.Append(nil, e))
	}
	next.board = newBoard(&next.state)
	return next
}

// eventsOf returns a fleet's true history, by source.
func eventsOf(fleet []tenancy) map[string][]api.Event {
	events := map[string][]api.Event{"file": {officeRange(fleetStart)}}
	for _, t := range fleet {
		e := leased(t.from, t.address, t.service)
		e.UntilReleased = t.source == "west"
		events[t.source] = append(events[t.source], e, releaseOf(e, t.until))
	}
	return events
}

// playLifetime sends a history in some order to a cluster that is upgraded, and later restored.
// Its senders keep all their events, and list them all.
func playLifetime(t *testing.T, history map[string][]api.Event, rng *rand.Rand) *scenario {
	s, arrivals := newScenario(t), map[api.Event]time.Time{}
	for _, source := range fleetSources {
		s.change(api.Declare, source)
		for _, e := range history[source] {
			arrivals[e] = e.Time.Add(time.Duration(2+rng.IntN(greatestLag-2)) * time.Second)
		}
	}
	upgradeAt, backUpAt, restoreAt := fleetStart+40+rng.IntN(100), fleetStart+40+rng.IntN(100), fleetStart+150+rng.IntN(100)
	backup, sentBy := s.backUp(0), at(0)
	for step := s.now; s.FixedBefore < sec(fleetEnd); step++ {
		if step == backUpAt {
			backup = s.backUp(0)
		}
		switch step {
		case upgradeAt:
			s = s.upgraded()
		case restoreAt:
			s = s.startFrom(backup, s.now).endPause()
		case 2 * fleetEnd:
			t.Fatalf("settling is stuck, with the sources %+v", s.view().LeaseSources)
		}
		s.run(1)
		for _, i := range rng.Perm(len(fleetSources)) {
			req := api.LeaseRequest{Source: fleetSources[i], CompleteBefore: at(completeAt(s.now))}
			known := slices.DeleteFunc(slices.Clone(history[req.Source]), func(e api.Event) bool { return arrivals[e].After(at(s.now)) })
			req.Events = slices.DeleteFunc(slices.Clone(known), func(e api.Event) bool { return !arrivals[e].After(sentBy) && rng.IntN(50) > 0 })
			if answer, _ := s.try(req); answer.MustList {
				s.send(api.LeaseRequest{Source: req.Source, Events: known, Listed: answer.RestoredAt, CompleteBefore: answer.Progress})
			}
		}
		sentBy = at(s.now)
	}
	return s
}

func TestOneHistoryInAnyOrderAcrossAnUpgradeAndARestoreEqualsItsRecomputation(t *testing.T) {
	for seed := range uint64(3) {
		history, m := eventsOf(generateFleet(rand.New(rand.NewPCG(seed, 0)))), recompute.New()
		for _, source := range slices.Sorted(maps.Keys(history)) {
			for _, e := range history[source] {
				m.AddEventFrom(source, api.Scope{}, e, time.Time{})
			}
		}
		for order := range uint64(4) {
			s := playLifetime(t, history, rand.New(rand.NewPCG(seed, 1+order)))
			for n := range byte(fleetAddresses) {
				for second := fleetStart; second < fleetEnd; second++ {
					got, err := s.table.Holder(address.From(address.Shared, host(n)), sec(second))
					if want := m.Claims("", host(n), at(second)); err != nil || len(want) != 1 || got.Service != want[0].Service {
						t.Fatalf("seed %d, order %d: at %d s %s has %+v, %v; recomputed %+v", seed, order, second, host(n), got, err, want)
					}
				}
			}
		}
	}
}
