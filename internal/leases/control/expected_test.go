package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAnnouncementIsKeptOnceAndForAsLongAsASlotIsInTransit(t *testing.T) {
	s := newScenario(t)
	announce := func() {
		s.send(api.LeaseRequest{Source: "a", Probes: []api.ExpectedProbe{{Source: "probe", Since: at(1000)}}})
	}
	announce()
	if s.run(2); len(s.Announcements) != 0 {
		t.Fatalf("every log has counted, and control keeps %v", s.Announcements)
	}
	s.grow(4)
	if s.run(30); len(s.Moving) == 0 {
		t.Fatal("no slot moves")
	}
	announce()
	announce()
	if s.run(5); len(s.Announcements) != 1 {
		t.Errorf("while slots move, control keeps %v", s.Announcements)
	}
}

func TestBackupHasNoAnnouncements(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Probes: []api.ExpectedProbe{{Source: "probe"}}})
	if restored := s.startFrom(s.backUp(900), 2000); len(restored.Announcements) != 0 {
		t.Errorf("the restored cluster awaits %v", restored.Announcements)
	}
}
