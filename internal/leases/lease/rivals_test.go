package lease

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func (s *scenario) retire(source string, progress int) Outcome {
	s.at++
	return s.Retire(s.at, source, sec(progress), s.fixed)
}

// wantConflicts settles up to a time, and compares the conflicts on the way.
func (s *scenario) wantConflicts(to int, want ...string) {
	s.Helper()
	var got []string
	for _, c := range s.Conflicts(s.fixed, sec(to)) {
		got = append(got, fmt.Sprintf("%d-%d %s %s%s", c.From/second, c.To/second, c.Sources, c.Network, c.Prefix))
	}
	s.fixed = sec(to)
	if !slices.Equal(got, want) {
		s.Errorf("conflicts up to %d:\n got %q\nwant %q", to, got, want)
	}
}

// wantOwner compares the pod's owner as a flow log would read it.
func (s *scenario) wantOwner(at int, want string) {
	s.Helper()
	spans, err := s.Spans(nil, shared(pod), s.at, sec(at), sec(at+1))
	s.must(err)
	if got := s.Name(spans[0].Party.Service()); got != want {
		s.Errorf("the owner at %d is %s, want %s", at, got, want)
	}
}

func TestPodInASecondClusterTakesNoCallsFromTheFirst(t *testing.T) {
	s := newScenario(t)
	s.from("west").send(promising(10, pod, "cart-1"))
	s.from("east").send(promising(25, pod, "idle-1"))
	s.wantConflicts(20)
	s.wantConflicts(30, "25-30 [east west] 10.0.0.7/32")
	s.archive(30)
	s.restart()
	s.from("east").send(released(45, pod, "idle-1"))
	s.wantConflicts(60, "30-45 [east west] 10.0.0.7/32")
	s.wantConflicts(70)
	s.archive(1000)
	s.wantHistory(pod, "0 never leased", "10 cart-1", "25 two claims", "45 cart-1")
	if h, err := s.Holder(shared(pod), sec(30)); err != nil || h.Sources != [2]string{"east", "west"} {
		t.Errorf("got %+v, %v", h, err)
	}
	if len(s.conflicts) > 0 {
		t.Errorf("settled conflicts are kept: %v", s.conflicts)
	}
}

func TestAnyOfALeasesOwnSourcesEndsIt(t *testing.T) {
	s := newScenario(t)
	s.from("a").send(promising(10, pod, "cart-1"))
	s.from("b").send(acquired(10, pod, "cart-1"), acquired(20, pod, "search-1"))
	s.wantHistory(pod, "0 never leased", "10 cart-1", "20 search-1")
	s.wantConflicts(100)
}

func TestLatePromiseRevivesALeaseWhereverItsFirstCopyIs(t *testing.T) {
	for _, archivedFirst := range []bool{true, false} {
		s := newScenario(t)
		s.from("a").send(acquired(10, pod, "cart-1"))
		s.from("b").send(acquired(20, pod, "search-1"), released(30, pod, "search-1"))
		s.fixed = sec(1000)
		if archivedFirst {
			s.archive(500)
		}
		s.wantVerdicts(s.from("c").send(promising(10, pod, "cart-1")), Verdict{From: sec(1000)})
		s.archive(600)
		s.from("a").send(acquired(1010, pod, "web-1"))
		s.wantHistory(pod, "0 never leased", "10 cart-1", "20 search-1", "30 between tenants", "1000 cart-1", "1010 web-1")
		s.wantConflicts(1100)
	}
}

func TestLatePromiseRevivesNoLeaseThatItsFirstSourceEnded(t *testing.T) {
	s := newScenario(t)
	s.from("a").send(acquired(10, pod, "cart-1"), acquired(20, pod, "search-1"), released(30, pod, "search-1"))
	s.archive(1000)
	s.from("b").send(promising(10, pod, "cart-1"))
	s.wantOwner(1000, api.Unattributed)
}

func TestRivalsLateCopyEndsTheLeaseThatOutlastedIt(t *testing.T) {
	s := newScenario(t)
	s.from("a").send(promising(10, pod, "cart-1"))
	s.from("b").send(acquired(20, pod, "search-1"), released(30, pod, "search-1"))
	s.archive(1000)
	s.wantOwner(1000, "cart")
	s.wantVerdicts(s.from("b").send(acquired(10, pod, "cart-1")), Verdict{From: sec(1000)})
	s.wantOwner(1000, api.Unattributed)
}

func TestRivalHeardOfLateDisputesABusyAddressToTheEnd(t *testing.T) {
	s := newScenario(t)
	for at := 10; at < 100; at++ {
		s.from("a").send(promising(at, pod, fmt.Sprint("job-", at)))
	}
	s.from("b").send(promising(15, pod, "db-1"))
	s.wantOwner(95, api.Unattributed)
	s.from("b").send(released(30, pod, "db-1"))
	s.wantOwner(95, "job")
	s.wantConflicts(100, "15-30 [a b] 10.0.0.7/32")
}

func TestRetiringASourceReleasesOnlyWhatNoOtherHasPromised(t *testing.T) {
	s := newScenario(t)
	s.from("old").send(promising(10, pod, "cart-1"), promising(10, "10.0.0.8", "web-1"), promising(10, "10.0.0.9", "db-1"),
		acquired(10, "10.0.0.10", "api-1"), promising(70, "10.0.0.11", "job-1"))
	s.from("new").send(promising(10, "10.0.0.8", "web-1"))
	s.fixed = sec(20)
	if got := s.retire("old", 50); got.Oldest != sec(50) {
		t.Errorf("the retirement counts from %d", got.Oldest)
	}
	s.from("new").send(promising(30, "10.0.0.9", "db-1"))
	s.from("old").send(promising(10, pod, "cart-1"))
	s.archive(1000)
	s.wantHistory(pod, "0 never leased", "10 cart-1", "50 between tenants")
	s.wantHistory("10.0.0.8", "0 never leased", "10 web-1")
	s.wantHistory("10.0.0.9", "0 never leased", "10 db-1", "30 db-1")
	s.wantHistory("10.0.0.10", "0 never leased", "10 api-1")
	s.wantHistory("10.0.0.11", "0 never leased", "70 between tenants")
	s.retire("new", 1010)
	s.wantHistory("10.0.0.8", "0 never leased", "10 web-1", "1010 between tenants")
}

func TestImportUnderAnotherNameGetsTheFirstVerdicts(t *testing.T) {
	s := newScenario(t)
	events := []api.Event{acquired(10, pod, "cart-1"), acquired(20, pod, "search-1"), acquired(50, pod, "web-1")}
	s.send(events[:2]...)
	s.fixed = sec(100)
	s.send(events[2])
	for i, source := range []string{"second", "third", "second"} {
		s.archive(1000 * (i + 1))
		got := s.from(source).send(events...)
		if s.wantVerdicts(got, Verdict{Index: 2, From: sec(100)}); got.Added > 0 {
			t.Errorf("%s: %d events would put a notice on settled windows", source, got.Added)
		}
	}
}

func TestRangesFillInForAddressesWithNoOwner(t *testing.T) {
	s := newScenario(t)
	pods := acquired(20, "10.0.0.0/16", "pods")
	pods.Service = api.Unattributed
	s.send(acquired(5, "::/0", "six-1"), acquired(10, "0.0.0.0/0", "internet-1"), pods, acquired(30, pod+"/32", "cart-1"), released(40, pod, "cart-1"),
		acquired(50, "10.0.0.0/24", "a-1"), acquired(50, "10.0.0.0/24", "b-1"), released(60, "10.0.0.0/24", "a-1"),
		released(70, "::ffff:10.0.0.0/120", "b-1"), released(80, "10.0.0.0/16", "pods"))
	for _, horizon := range []int{0, 1000} {
		s.archive(horizon)
		s.restart()
		s.wantHistory(pod, "0 never leased", "10 internet-1", "20 reserved", "30 cart-1", "40 between tenants",
			"50 two claims", "60 b-1", "70 between tenants", "80 internet-1")
		if h, err := s.Holder(shared(pod), sec(65)); err != nil || h.Prefix != netip.MustParsePrefix("10.0.0.0/24") {
			t.Errorf("got %+v, %v", h, err)
		}
	}
}

func TestNetworksShareNoLease(t *testing.T) {
	s := newScenario(t)
	s.maxNetworks = 2
	s.scope = east
	s.send(promising(10, pod, "cart-1"), acquired(5, "0.0.0.0/0", "internet-1"), released(30, pod, "cart-1"))
	s.scope.Network = "west"
	s.from("other").send(promising(20, pod, "search-1"))
	s.wantConflicts(100)
	s.archive(1000)
	s.wantHistory(pod, "0 never leased", "20 search-1")
	s.scope = east
	s.wantHistory(pod, "0 never leased", "10 cart-1", "30 between tenants")
	for from, want := range map[hop.Time][]string{0: {"", "east", "west"}, sec(1000): {"", "west"}} {
		if got, err := s.NetworksOf(netip.MustParseAddr(pod), from); err != nil || !slices.Equal(got, want) {
			t.Errorf("from %d: got %q, %v; want %q", from, got, err, want)
		}
	}
	s.scope.Network = "north"
	s.wantHistory(pod, "0 never leased")
	if _, refusal := s.try(acquired(1010, pod, "web-1")); refusal == nil || refusal.Code != api.CodeInvalid {
		t.Errorf("one network too many: got %v", refusal)
	}
}
