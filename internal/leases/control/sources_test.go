package control

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// sendAs states progress as an instance of source "a", and reports whether that was taken.
func (s *scenario) sendAs(instance string) bool {
	s.Helper()
	_, refusal := s.try(api.LeaseRequest{Source: "a", Instance: instance, CompleteBefore: at(s.now)})
	if refusal != nil && refusal.Code != api.CodeConflict {
		s.Fatal(refusal)
	}
	return refusal == nil
}

func TestSettlingWaitsWhileASecondInstanceIsRefused(t *testing.T) {
	s := newScenario(t)
	s.sendAs("east")
	for range 10 {
		s.run(10)
		if s.sendAs("west") || !s.sendAs("east") || !s.sendAs("") || !s.view().LeaseSources[0].Contested {
			t.Fatalf("at %d s the sources are %+v", s.now, s.Sources)
		}
	}
	s.run(55)
	s.sendAs("east")
	s.want(1000, unset)
	s.run(3)
	if s.want(1150, unset); s.view().LeaseSources[0].Contested {
		t.Error("the source is contested a minute after the last refusal")
	}
}

func TestAReplacementTakesOverAfterAMinuteOfUptime(t *testing.T) {
	s := newScenario(t)
	s.sendAs("old")
	s.now += 600
	s.run(59)
	if s.sendAs("new") {
		t.Fatal("an outage counted against the old instance")
	}
	if s.run(2); !s.sendAs("new") || s.view().LeaseSources[0].Contested {
		t.Fatalf("the sources are %+v", s.Sources)
	}
	s.want(1660, unset)
	if s.change(api.Retire, "a"); !s.sendAs("third") {
		t.Error("a retired source's name is not free")
	}
}

func untilReleased(second int, workload string) []api.Event {
	events := acquired(second, workload)
	events[0].UntilReleased = true
	return events
}

func (s *scenario) wantHolder(second int, want string) {
	s.Helper()
	h, err := s.table.Holder(address.From(address.Shared, netip.MustParseAddr("10.0.0.7")), sec(second))
	if err != nil || h.Workload != want {
		s.Errorf("at %d s the holder is %+v, %v; want %q", second, h, err, want)
	}
}

func TestRivalClaimsGetANoticeAsTheySettleUntilOneSourceIsRetired(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "west", CompleteBefore: at(100), Events: untilReleased(105, "cart-1")})
	s.send(api.LeaseRequest{Source: "east", CompleteBefore: at(300), Events: untilReleased(205, "spy-1")})
	s.wantNotices()
	s.states("west", 900)
	s.change(api.Retire, "east")
	s.wantNotices(Notice{Code: ConflictingLeases, Source: "east", Detail: "west", From: sec(200), To: sec(300)})
	if message := s.Notices[0].Message(); !strings.Contains(message, "east and west") || !strings.Contains(message, "--local") {
		t.Errorf("the notice says %q", message)
	}
	s.wantHolder(299, "")
	s.wantHolder(300, "cart-1")

	answer, _ := s.try(api.LeaseRequest{Source: "east"})
	if !answer.RetiredAt.Equal(at(300)) || !answer.Progress.Equal(at(300)) || !answer.SettledBefore.Equal(at(900)) {
		t.Errorf("the retired source is told %+v", answer)
	}
}

func TestSourcesInNetworksOfTheirOwnDoNotConflict(t *testing.T) {
	s := newScenario(t)
	for _, name := range []string{"east", "west"} {
		scope := api.Scope{Network: name, Local: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/16")}}
		s.send(api.LeaseRequest{Source: name, Scope: scope, Events: untilReleased(105, name)})
	}
	s.states("east", 900)
	s.states("west", 900)
	s.want(900, unset)
	s.wantNotices()
}

func TestALoneLeaseRequestFromASlowClockIsMarkedBeforeItsWindowsAreFinal(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Clock: at(s.now - 5), CompleteBefore: at(900), Events: acquired(205, "cart-1")})
	s.want(900, unset)
	s.wantNotices()
	s.probes(0, 1, 900)
	s.want(900, 900)
	s.wantNotices(Notice{Code: ClockSkew, Source: "a", From: sec(200), To: sec(210)})
}

func (s *scenario) wantWatched(seconds ...int) {
	s.Helper()
	var want []Span
	for pair := range slices.Chunk(seconds, 2) {
		want = append(want, Span{From: sec(pair[0]), To: sec(pair[1])})
	}
	if got := s.view().Watched(0, sec(1000)); !slices.Equal(got, want) {
		s.Fatalf("watched %v, want %v", got, want)
	}
}

func TestWatchedTimeOutlivesTheReportsAndIsCutByABackup(t *testing.T) {
	s := newScenario(t)
	s.states("a", 900)
	s.wantWatched()
	s.logs[0].Watched = progress.Spans{{From: sec(100), To: sec(200)}}
	s.logs[1].Watched, s.logs[1].WatchingFrom = progress.Spans{{From: sec(500), To: sec(800)}}, sec(800)
	s.run(1)
	s.logs[0].Watched = nil
	s.board = newBoard(&s.state)
	s.run(1)
	s.wantWatched(100, 200, 500, 1000)

	s.restoreAt(600, 2000).wantWatched(100, 200, 500, 600)
}

func TestBlurringLeavesTheNewestNoticesExact(t *testing.T) {
	var all Notices
	for i := range 4 * maxNotices {
		all = all.With(Notice{Code: FlowsLost, Source: "p", From: sec(60 * i), To: sec(60*i + 10)})
	}
	for _, n := range all[len(all)-maxNotices/2:] {
		if n.Source != "p" || n.To != n.From.Add(hop.WindowLength) {
			t.Fatalf("one of the newest is %+v", n)
		}
	}
}
