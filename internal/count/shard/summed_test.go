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
