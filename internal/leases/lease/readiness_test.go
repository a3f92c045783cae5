package lease

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func said(kind api.EventKind, at int) api.Event {
	return api.Event{Kind: kind, Time: sec(at).UTC(), Service: "db"}
}

// wantUnready takes, for some times, since when db has been unready, or -1.
func (s *scenario) wantUnready(want map[int]int) {
	s.Helper()
	db, _ := s.Service("db")
	for at, since := range want {
		if got, ok := s.UnreadySince(db, sec(at)); ok != (since >= 0) || ok && got != sec(since) {
			s.Errorf("at %d: unready is %v since %d, want %d", at, ok, got/second, since)
		}
	}
}

func TestServiceIsUnreadyOnlyWhileAllItsSourcesSaySo(t *testing.T) {
	s := newScenario(t)
	s.fixed = sec(1000)
	got := s.from("a").send(said(api.Ready, 90), said(api.Unready, 20), said(api.Unready, 10), said(api.Unready, 90), said(api.Unready, 95))
	if s.wantVerdicts(got); got.Added > 0 {
		t.Error("readiness would put a notice on settled windows")
	}
	s.from("b").send(said(api.Ready, 30), said(api.Unready, 40))
	s.restart()
	s.wantUnready(map[int]int{5: -1, 25: 10, 35: -1, 45: 40, 90: -1, 95: 95})
	s.retire("a", 100)
	s.retire("b", 200)
	s.wantUnready(map[int]int{99: 95, 100: 40, 200: -1})
}

func TestSilentSourcesLeaseKeepsAServiceReady(t *testing.T) {
	s := newScenario(t)
	s.from("a").send(acquired(1, pod, "db-1"), said(api.Unready, 10))
	s.from("b").send(acquired(20, "10.0.0.8", "db-2"), released(30, "10.0.0.8", "db-2"))
	s.wantUnready(map[int]int{15: 10, 25: -1, 35: 30})
}

func TestOnlyTheStartOfAnOutageOutlivesRetention(t *testing.T) {
	const day = 86400
	s := newScenario(t)
	s.from("a").send(said(api.Unready, 10), said(api.Ready, 20), said(api.Unready, 30), said(api.Unready, 40))
	s.from("b").send(said(api.Unready, 10), said(api.Ready, 20))
	s.Expire(sec(day))
	s.archive(2 * day)
	if s.from("a").send(said(api.Unready, 30)); len(s.readiness.all) != 3 {
		t.Errorf("after a repeat, kept %v", s.readiness.all)
	}
	s.from("a").send(said(api.Unready, 10), said(api.Unready, 30))
	s.wantUnready(map[int]int{2 * day: 30})
	s.archive(3 * day)
	if got := s.readiness.all; len(got) != 3 { // And a mark for each source.
		t.Errorf("kept %v", got)
	}
}

func TestRepeatOfAnOutageThatHasLeftRetentionChangesNothing(t *testing.T) {
	const day = 86400
	s := newScenario(t)
	s.send(acquired(1, pod, "db-1"), said(api.Unready, 10), said(api.Ready, 20))
	s.age(2*day, day/2)
	s.restart()
	s.send(said(api.Unready, 10))
	s.wantUnready(map[int]int{2 * day: -1})
}

func TestAServiceIsUnreadyFromWhenASilentSourcesLeaseEnds(t *testing.T) {
	s := newScenario(t)
	s.from("kube").send(said(api.Unready, 20))
	s.from("machines").send(acquired(10, pod, "db-1"), released(50, pod, "db-1"), acquired(80, pod, "db-2"))
	s.wantUnready(map[int]int{40: -1, 60: 50, 90: -1})
	db, _ := s.Service("db")
	for at, want := range map[int]int{30: 50, 50: 80} {
		if unready, until := s.UnreadyIn(db, sec(at).Window()); unready != (at == 50) || until != sec(want).Window() {
			t.Errorf("at %d s unready is %v, until %d s", at, unready, until.Start()/second)
		}
	}
}

func TestALeaseFromAfterItsSourcesRetirementKeepsAServiceReady(t *testing.T) {
	s := newScenario(t)
	s.from("east").send(acquired(1, "10.9.9.9", "db-0"), said(api.Ready, 1))
	s.retire("east", 10)
	s.from("west").send(said(api.Unready, 20))
	s.from("east").send(acquired(30, pod, "db-1"), said(api.Ready, 1))
	s.wantUnready(map[int]int{25: 20, 35: -1})
}
