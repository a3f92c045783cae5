package control

import (
	"testing"
	"time"
)

func TestAddedShardsGetNoWindowThatCouldHaveFlowsEvenIfTheClockWentBack(t *testing.T) {
	s := newScenario(t)
	furthest := sec(s.now).Add(time.Minute).Window()
	s.now, s.shards = s.now-600, 5
	s.run(1)
	if v := s.view(); v.Layout.At(furthest) != 2 || v.Layout.At(v.LayoutBefore.Window()) != 2 || v.Layout.Shards() != 5 {
		t.Errorf("the layout is %v, and window %d may have flows", v.Layout, furthest)
	}
}
