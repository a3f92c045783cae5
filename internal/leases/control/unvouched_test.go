package control

import (
	"bytes"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestAStoppedSourcesLeasesAreUnvouchedUntilTheyAreSentAgainOrEnd(t *testing.T) {
	s := newScenario(t)
	wantOpen := func(want ...string) {
		t.Helper()
		var got []string
		for _, u := range s.view().Unvouched {
			if u.To == hop.Forever {
				got = append(got, u.Service)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("at %d s %q are unvouched, want %q", s.now, got, want)
		}
	}
	s.change(api.Declare, "sched")
	s.send(api.LeaseRequest{Source: "file", Last: true, Events: []api.Event{
		leased(100, 0, "again"), leased(100, 1, "replaced"), leased(100, 2, "shared"), leased(100, 3, "past"), leased(200, 3, "stays"),
	}})
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{leased(100, 2, "shared"), leased(100, 4, "live")}})
	wantOpen()
	s = s.restoreAt(800, 2000)
	wantOpen("again", "replaced", "stays")

	s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
	s.send(api.LeaseRequest{Source: "file", EventsOnly: true, Events: []api.Event{leased(100, 0, "again")}})
	s.run(10)
	wantOpen("replaced", "stays")
	s.list("sched", leased(2010, 1, "job"))
	s.run(40)
	s.states("sched", 2050)
	s.run(300)
	wantOpen("stays")
	if got := s.view().Unvouched; len(got) != 2 || got[0].Service != "replaced" || got[0].From > sec(2001) || got[0].To < sec(2010) {
		t.Errorf("the spells are %+v", got)
	}
}
