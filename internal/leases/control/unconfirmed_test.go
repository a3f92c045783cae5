package control

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
)

func releaseOf(acquire api.Event, second int) api.Event {
	return api.Event{Kind: api.Release, Time: at(second), Address: acquire.Address, Workload: acquire.Workload}
}

// relisted returns a restored cluster whose source has listed only a gateway, and has then sent some events.
func relisted(t *testing.T, late ...api.Event) *scenario {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{endpoint()}})
	s = s.restoreAt(800, 2000).endPause()
	s.send(api.LeaseRequest{Source: "sched", Listed: s.RestoredAt.UTC(), CompleteBefore: at(1900), Events: []api.Event{endpoint()}})
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(2000), Events: late})
	s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
	s.run(40)
	return s
}

func TestWhatMayHaveEndedAtTheOldClusterCountsOnlyOnceItIsListed(t *testing.T) {
	holds, brief, route := leased(1930, 2, "holds"), leased(1930, 3, "brief"), routed(1930, 1, "holds")
	for _, last := range []bool{false, true} {
		s := relisted(t, leased(1920, 1, "overtaken"), holds, brief, releaseOf(brief, 1960), route, routed(1930, 2, "overtaken"))
		s.want(1920, 800)
		if answer, _ := s.try(api.LeaseRequest{Source: "sched", CompleteBefore: at(2010), Last: last}); !answer.MustList || !answer.Progress.Equal(at(1920)) {
			t.Errorf("the source is told %+v", answer)
		}
		s.list("sched", endpoint(), holds, route)
		s.wantHolders(1950, "door", "", "holds", "brief")
		s.wantBackends(1950, "holds")
		s.want(2040, 800)
	}
}

func TestNoSecondListingIsAskedForLeasesThatHaveEndedOrAreNew(t *testing.T) {
	brief := leased(1930, 1, "brief")
	s := relisted(t, endpoint(), brief, releaseOf(brief, 1960), leased(2002, 2, "new"))
	s.states("sched", 2040)
	s.want(2040, 800)
}

func TestARetiredSourceConfirmsWhenItComesBack(t *testing.T) {
	s := relisted(t, leased(1920, 1, "overtaken"), leased(1920, 2, "holds"))
	s.change(api.Retire, "sched")
	s.states("sched", 2030)
	s.list("sched", endpoint(), leased(1920, 2, "holds"))
	s.wantHolders(1950, "door", "", "holds")
}

const lateAddresses, lateStart, lateEnd, lateness = 3, 1005, 1120, 30

// generateLateEvents returns events by the second in which they reach their sender, and the workloads by address and second.
func generateLateEvents(rng *rand.Rand) (map[int][]api.Event, map[[2]int]string) {
	arriving, truth := map[int][]api.Event{}, map[[2]int]string{}
	for n := range lateAddresses {
		for from, until := lateStart, 0; from < lateEnd; from = until + rng.IntN(3) {
			until = from + 1 + rng.IntN(20)
			e := leased(from, byte(n), fmt.Sprint("w", n, "-", from))
			first, second := from+rng.IntN(lateness), until+rng.IntN(lateness)
			arriving[first] = append(arriving[first], e)
			arriving[second] = append(arriving[second], releaseOf(e, until))
			for held := from; held < until; held++ {
				truth[[2]int{n, held}] = e.Workload
			}
		}
	}
	return arriving, truth
}

// playLateEvents passes each event on once, and lists what it takes to hold. It also returns the second of the restore.
func playLateEvents(t *testing.T, rng *rand.Rand, arriving map[int][]api.Event) (*scenario, int) {
	s := newScenario(t)
	s.states("sched", 970)
	backup, restoreAt := s.backUp(0), 1040+rng.IntN(40)
	holding, released := map[string]api.Event{}, map[string]bool{}
	for s.FixedBefore < sec(lateEnd) {
		if s.run(1); s.now > 2*lateEnd {
			t.Fatal("settling is stuck")
		}
		req := api.LeaseRequest{Source: "sched", Events: arriving[s.now], CompleteBefore: at(s.now - lateness)}
		if s.now == restoreAt {
			s, req.Relist, req.ClusterID = s.startFrom(backup, s.now).endPause(), true, "old"
			s.sendTick()
		}
		for _, e := range req.Events {
			if holding[e.Workload], released[e.Workload] = e, released[e.Workload] || e.Kind == api.Release; released[e.Workload] {
				delete(holding, e.Workload)
			}
		}
		if answer, _ := s.try(req); answer.MustList {
			s.send(api.LeaseRequest{Source: "sched", Events: slices.Collect(maps.Values(holding)), Listed: answer.RestoredAt, CompleteBefore: req.CompleteBefore})
		}
	}
	return s, restoreAt
}

func TestNoOrderOfEventsAcrossARestoreGivesAnAddressAWrongOwner(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 3))
		arriving, truth := generateLateEvents(rng)
		s, restoreAt := playLateEvents(t, rng, arriving)
		for second := lateStart; second < lateEnd; second++ {
			for n := range lateAddresses {
				got, err := s.table.Holder(address.From(address.Shared, host(byte(n))), sec(second))
				if want := truth[[2]int{n, second}]; err != nil || got.Workload != want && (got.Workload != "" || second >= restoreAt) {
					t.Fatalf("seed %d: at %d s address %d has %+v, %v, and truly %q", seed, second, n, got, err, want)
				}
			}
		}
	}
}

func TestTheSecondListingKeepsWhatItsSenderHasReplacedSinceTheRestore(t *testing.T) {
	next := []api.Event{endpoint(), leased(2030, 1, "next"), routed(2030, 1, "next")}
	s := relisted(t, append(next, leased(2005, 1, "first"), routed(2005, 1, "first"), leased(1920, 2, "overtaken"))...)
	s.list("sched", next...)
	s.wantHolders(2015, "door", "first", "")
	s.wantBackends(2015, "first")
}

func TestWhatASourceThatHasStoppedCannotConfirmCountsOnlyOnceItIsSentAgain(t *testing.T) {
	holds, brief, route := leased(1920, 2, "holds"), leased(1930, 3, "brief"), routed(1930, 1, "holds")
	late := []api.Event{endpoint(), leased(1920, 1, "overtaken"), holds, brief, releaseOf(brief, 2005), leased(2001, 4, "new"), route, routed(1930, 2, "overtaken")}
	for _, retired := range []bool{true, false} {
		var s *scenario
		if retired {
			s = relisted(t, late...)
			s.states("slow", 1920)
			s.change(api.Retire, "sched")
		} else {
			s = newScenario(t)
			s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{endpoint()}})
			s = s.restoreAt(800, 2000)
			s.list("sched", endpoint())
			for range 2 {
				s.send(api.LeaseRequest{Source: "job", Run: "r", Relist: true, ClusterID: "old", Last: true, CompleteBefore: at(2010), Events: late})
			}
		}
		s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
		s.wantHolders(2002, "door", "", "", "brief", "new")
		s.wantBackends(2002)
		if len(s.Unvouched.Spells) == 0 {
			t.Errorf("no answer warns (retired: %v)", retired)
		}
		s.send(api.LeaseRequest{Source: "hand", Events: []api.Event{holds, route}})
		s.wantHolders(2002, "door", "", "holds", "brief", "new")
		s.wantBackends(2002, "holds")
	}
}

func TestTheReleaseOfARetirementConfirmsNoLease(t *testing.T) {
	s := relisted(t, leased(1920, 1, "overtaken"))
	s.run(200)
	s.change(api.Retire, "sched")
	s.wantHolders(1950, "door", "")
}
