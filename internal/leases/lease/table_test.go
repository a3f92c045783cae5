package lease

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

const pod = "10.0.0.7"

func TestLateReleaseSparesNextTenant(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(10, pod, "cart-1"), acquired(20, "::ffff:"+pod, "search-1"))
	s.send(released(25, pod, "cart-1"))
	s.wantHistory(pod, "0 never leased", "10 cart-1", "20 search-1")
}

func TestReleasedTenantDoesNotHandBackToUnreleasedOne(t *testing.T) {
	s := newScenario(t)
	s.send(released(30, pod, "search-1"), acquired(20, pod, "search-1"), acquired(10, pod, "cart-1"))
	s.wantHistory(pod, "0 never leased", "10 cart-1", "20 search-1", "30 between tenants")
}

func TestTwoClaimsLastUntilOneIsReleased(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(10, pod, "cart-1"), acquired(10, pod, "search-1"), released(15, pod, "cart-1"), released(40, pod, "search-1"))
	s.wantHistory(pod, "0 never leased", "10 two claims", "15 search-1", "40 between tenants")
	got, err := s.Holder(shared(pod), sec(20))
	want := Holder{From: sec(15), Until: sec(40), Service: "search", Workload: "search-1", Acquired: sec(10)}
	if err != nil || got != want {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestTooLateAcquireEvictsOldTenantOnlyFromSettledTime(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(10, pod, "cart-1"))
	s.fixed = sec(100)
	s.wantVerdicts(s.send(acquired(50, pod, "search-1")), Verdict{Index: 0, From: sec(100)})
	s.wantHistory(pod, "0 never leased", "10 cart-1", "100 search-1")
}

func TestRepeatsGetTheFirstVerdictFromTheArchive(t *testing.T) {
	s := newScenario(t)
	inTime, tooLate := acquired(10, pod, "cart-1"), released(50, pod, "cart-1")
	s.send(inTime)
	s.fixed = sec(100)
	s.send(tooLate)
	s.archive(1000)
	if addresses, events, files := s.Size(); addresses != 0 || events != 0 || files != 1 {
		t.Fatalf("%d addresses and %d events in memory, and %d files", addresses, events, files)
	}
	s.wantVerdicts(s.send(inTime, tooLate), Verdict{Index: 1, From: sec(100)})
	s.wantHistory(pod, "0 never leased", "10 cart-1", "100 between tenants")
}

func TestAncientAcquireDoesNotReviveAnArchivedAddress(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(20, pod, "search-1"), released(30, pod, "search-1"), released(30, "10.0.0.8", "web-1"))
	s.archive(1000)
	s.send(acquired(10, pod, "cart-1"), acquired(10, "10.0.0.8", "web-1"))
	for _, addr := range []string{pod, "10.0.0.8"} {
		spans, err := s.Spans(nil, shared(addr), s.at, sec(1000), hop.Forever)
		if err != nil || !slices.Equal(spans, []Span{{From: sec(1000), Vacant: true}}) {
			t.Errorf("%s: got %v, %v; want no owner", addr, spans, err)
		}
	}
}

func TestSoleLeasesAreThoseWithNoOtherEventYet(t *testing.T) {
	s := newScenario(t)
	s.send(promising(10, pod, "cart-1"), released(10, "10.0.0.8", "web-1"))
	s.send(released(20, pod, "cart-1"))
	for v, want := range []map[address.Address]Span{{}, {shared(pod): {From: sec(10), Party: hop.NewParty(1, hop.Plain)}}, {}} {
		if got := maps.Collect(s.SoleLeases(Position(v))); !maps.Equal(got, want) {
			t.Errorf("at position %d: got %v, want %v", v, got, want)
		}
	}
}

func TestOldEventPreparedBeforeACutIsSentBack(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(10, pod, "cart-1"), released(20, pod, "cart-1"))
	batch, err := s.prepare(acquired(10, pod, "cart-1"))
	s.must(err)
	s.archive(1000)
	if _, refusal := s.Apply(s.at+1, batch, s.fixed); refusal == nil || refusal.Code != api.CodeOverloaded {
		t.Errorf("got %v, want overloaded", refusal)
	}
}

func TestExpiredEventIsRefusedUnlessItsLeaseStillRuns(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(10, pod, "db-1"))
	s.archive(5000)
	s.Expire(sec(4000))
	s.wantVerdicts(s.send(acquired(10, pod, "db-1")))
	if _, refusal := s.try(acquired(6000, "10.0.0.8", "web-1"), acquired(11, pod, "db-2")); refusal == nil || refusal.Code != api.CodeExpired {
		t.Errorf("got %v, want expired", refusal)
	}
	s.wantHistory("10.0.0.8", "0 never leased")
}

func TestOneServiceTooManyRefusesTheWholeRequest(t *testing.T) {
	s := newScenario(t)
	s.maxServices = 3
	if _, refusal := s.try(acquired(1, pod, "a-1"), routed(1, "b", 80, "c")); refusal == nil || refusal.Code != api.CodeInvalid {
		t.Fatalf("got %v, want invalid", refusal)
	}
	s.send(routed(1, "b", 80, "c"), acquired(1, pod, "c-1"))
	if got := []string{s.Name(0), s.Name(1), s.Name(2), s.Name(3)}; !slices.Equal(got, []string{api.Unattributed, "b", "c", ""}) || s.Leased(1) || !s.Leased(2) {
		t.Errorf("names %q, leased %v and %v", got, s.Leased(1), s.Leased(2))
	}
}

func TestRouteHoldsOnlyForWindowsThatItSpans(t *testing.T) {
	s := newScenario(t)
	s.send(routed(10, "gw", 443, "cart"), routed(35, "gw", 443, "search"), routed(60, "gw", 443, "a"), routed(60, "gw", 443, "b"))
	before := s.Routes(1)
	s.send(routed(15, "gw", 443, "cart"), routed(100, "gw", 443, "cart"))
	if s.Routes(2) != before {
		t.Error("routes were rebuilt, though nothing changed for the window")
	}
	gw, _ := s.Service("gw")
	for w, want := range []string{api.Unattributed, "cart", "cart", api.Unattributed, "search", "search", api.Unattributed} {
		if backend, _ := s.Routes(hop.Window(w)).backend(gw, 443); s.Name(backend) != want {
			t.Errorf("window %d goes to %s, want %s", w, s.Name(backend), want)
		}
	}
	if got := s.RouteHistory(gw, sec(40), sec(70)); len(got) != 2 || got[0].From != sec(35) || !got[1].Disputed {
		t.Errorf("history is %+v", got)
	}
}

func TestReadersSeeWholeLeasesWhileTheTableGrowsAndArchives(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(0, pod, "db-1"), routed(0, "gw", 443, "db"))
	var readers sync.WaitGroup
	stop := make(chan struct{})
	readers.Go(func() {
		for {
			select {
			case <-stop:
				return
			default:
			}
			spans, err := s.Spans(nil, shared(pod), newest, 0, hop.Forever)
			if _, routed := s.Routes(0).backend(2, 443); err != nil || len(spans) != 1 || spans[0].Party.Service() != 1 || !routed {
				t.Errorf("got %v, %v; routed %v", spans, err, routed)
				return
			}
			s.Changes(nil, 0, newest)
			_, _ = s.Holder(shared("10.1.0.1"), 0)
			s.UnreadySince(1, hop.Forever-1)
		}
	})
	for round := 1; round <= 30; round++ {
		events := []api.Event{routed(10*round, "gw", 80, fmt.Sprint("job", round)), said(api.Unready, round)}
		for i := range 600 {
			events = append(events, acquired(10*round, fmt.Sprintf("10.1.%d.%d", i/256, i%256), fmt.Sprintf("job%d-%d", round, i)))
		}
		for i := range 2 * longHistory {
			events = append(events, promising(10*round+i, "10.1.0.1", fmt.Sprint("busy-", round, i)))
		}
		s.from(fmt.Sprint("source-", round%2)).send(events...)
		s.archive(10 * round)
	}
	close(stop)
	readers.Wait()
}

func TestAReaderCanTellThatItHasMissedChanges(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(10, pod, "cart-1"))
	before, read := s.Listed(), s.at
	if s.send(released(20, pod, "cart-1")); !s.Listed().Continues(before, read) {
		t.Error("nothing has left the table yet")
	}
	if s.archive(1000); len(s.Changes(nil, read, s.at)) > 0 || s.Listed().Continues(before, read) || !s.Listed().Continues(before, s.at) {
		t.Errorf("after a cut, it has %+v", s.Listed())
	}
	if s.must(s.Restore(bytes.NewReader(s.snapshot()))); s.Listed().Continues(before, s.at) {
		t.Error("a snapshot went unnoticed")
	}
}
