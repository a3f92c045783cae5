package shard

import (
	"path"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

func TestAMinuteThatPeersHaveSummedIsMadeUpByTheirHour(t *testing.T) {
	s := sealedScenario(t)
	s.a.node.Disk.Corrupt(path.Join("shard", firstMinute), 2)
	s.a.peer = nil
	for h := range hop.Window(3) {
		s.count(day+h*history.Hour+70, flows{direct(cart, checkout): 1})
	}
	end := day + 3*history.Day
	s.advance(end, end)
	if _, err := s.b.file(firstMinute); err == nil {
		t.Fatal("the peer still has the minute")
	}
	s.a.peer = s.b
	s.world.Run(10 * time.Second)
	s.wantEdges(s.read(callersOf(checkout, day, day+history.Hour)).Edges, "cart > checkout 6 confirmed")
	s.wantEdges(s.read(callersOf(checkout, day, end)).Edges, "cart > checkout 8 confirmed")
	if got, want := s.a.Stats().HistoryFiles, s.b.Stats().HistoryFiles; got != want {
		t.Errorf("it has %d files, and its peer %d", got, want)
	}
}

func TestADraftThatPeersHaveSummedIsMadeUpByTheirHour(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day-1, flows{direct(cart, checkout): 1})
	s.capAt(day + 70)
	for h := range hop.Window(3) {
		s.count(day+h*history.Hour+60, flows{direct(cart, checkout): 1})
		s.count(day+h*history.Hour+80, flows{direct(cart, checkout): 1})
	}
	end := day + 3*history.Day
	s.advance(end, end)
	draft, _ := s.a.state.Load().catalog.FirstDraft()
	_ = s.a.node.Disk.Remove(path.Join("shard", draft.Name()))
	s.a.peer = nil
	s.shelve(hop.Added, day+81, flows{direct(search, checkout): 1})
	s.shelve(hop.Added, day+history.Hour+81, flows{direct(search, checkout): 1})
	s.capAt(0)
	s.step()
	s.world.Run(time.Minute)
	if _, err := s.b.file(history.Span{Start: draft.Start, Length: history.Minute}.Name()); err == nil || !s.a.state.Load().catalog.Drafting {
		t.Fatal("the peer still has the minute, or the draft was not needed")
	}
	s.a.peer = s.b
	s.world.Run(time.Minute)
	part := s.read(callersOf(checkout, day-history.Hour, end))
	s.wantEdges(part.Edges, "cart > checkout 7 confirmed", "search > checkout 2 confirmed")
	if got, want := s.a.Stats().HistoryFiles, s.b.Stats().HistoryFiles; got != want || part.Final != end {
		t.Errorf("it has %d files and its peer %d, and %d windows are not final", got, want, end-part.Final)
	}
}
