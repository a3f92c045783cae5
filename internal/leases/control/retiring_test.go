package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestRetiringReleasesPlainLeasesOnlyIfTheSourceAskedForThat(t *testing.T) {
	for _, c := range []struct {
		asked, shared bool
		holder        string
	}{{false, false, "db-1"}, {true, false, ""}, {true, true, "db-1"}} {
		s := newScenario(t)
		s.states("other", 10)
		if c.shared {
			s.send(api.LeaseRequest{Source: "other", Events: acquired(20, "db-1")})
		}
		s.send(api.LeaseRequest{Source: "file", ReleaseOnRetire: c.asked, Events: acquired(20, "db-1")})
		s.states("file", 100)
		s.change(api.Retire, "file")
		s.wantHolder(99, "db-1")
		s.wantHolder(100, c.holder)
		if s.change(api.Retire, "file"); s.source("file").RetiredAt != sec(100) {
			t.Errorf("%+v: it was retired at %v", c, s.source("file").RetiredAt)
		}
		s.send(api.LeaseRequest{Source: "file", Events: acquired(101, "db-1")})
		s.wantHolder(200, "db-1")
		s.wantNotices()
	}
}

func TestLeaseThatTwoAgentsHaveSentEndsWhenBothAreRetired(t *testing.T) {
	s := newScenario(t)
	for _, source := range []string{"file", "other"} {
		s.send(api.LeaseRequest{Source: source, ReleaseOnRetire: true, Events: acquired(20, "db-1")})
		s.states(source, 100)
	}
	s.change(api.Retire, "other")
	s.wantHolder(100, "db-1")
	s.change(api.Retire, "file")
	s.wantHolder(100, "")
}
