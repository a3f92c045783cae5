package control

import "testing"

func TestAClusterKnowsWhenItWasFoundedOrRestored(t *testing.T) {
	s := newScenario(t)
	founded := s.view().StartedAt
	if s.run(100); founded == 0 || founded > sec(s.now-100) || s.view().StartedAt != founded {
		t.Fatalf("it started at %v, and then at %v", founded.UTC(), s.view().StartedAt.UTC())
	}
	s.states("a", 900)
	if got := s.restoreAt(800, 2000).view().StartedAt; got < sec(2000) || got > sec(2001) {
		t.Errorf("the restored one started at %v", got.UTC())
	}
}
