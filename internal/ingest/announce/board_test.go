package announce

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

var start = time.Unix(1_800_000_000, 0).UTC()

type scene struct {
	*Board
	t       *testing.T
	now     time.Time
	version uint64
	cursors map[string]api.AnnounceCursor
}

func newScene(t *testing.T) *scene {
	return &scene{Board: NewBoard(7), t: t, now: start, cursors: map[string]api.AnnounceCursor{}}
}

func (s *scene) exchange(r api.AnnounceRequest) api.AnnounceResponse {
	s.t.Helper()
	if refusal := r.Check(); refusal != nil {
		s.t.Fatal(refusal)
	}
	answer, refusal := s.Exchange(r, s.now)
	if refusal != nil {
		s.t.Fatal(refusal)
	}
	return answer
}

func (s *scene) announce(source, network string, ranges ...string) {
	s.t.Helper()
	s.version++
	r := api.AnnounceRequest{Source: source, Network: network, Version: s.version}
	for _, text := range ranges {
		p := netip.MustParsePrefix(text)
		r.Announcements = append(r.Announcements, api.Announcement{Network: network, Range: p, Own: p.IsSingleIP(), Since: start})
	}
	s.exchange(r)
}

func (s *scene) ask(source, network string) api.AnnounceResponse {
	answer := s.exchange(api.AnnounceRequest{Source: source, Network: network, Cursor: s.cursors[source]})
	s.cursors[source] = answer.Cursor
	return answer
}

func (s *scene) wantNews(source, network string, want ...string) {
	s.t.Helper()
	var got []string
	for _, a := range s.ask(source, network).Announcements {
		text := a.Source + " " + a.Range.String()
		if !a.Until.IsZero() {
			text += fmt.Sprint(" until ", a.Until.Sub(start))
		}
		got = append(got, text)
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("%s heard %q, want %q", source, got, want)
	}
}

// wait lets time pass, in which the given probes go on asking.
func (s *scene) wait(d time.Duration, asking ...string) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.now = s.now.Add(time.Second)
		for _, source := range asking {
			s.exchange(api.AnnounceRequest{Source: source})
		}
		s.Expire(s.now)
	}
}

func TestProbeHearsEachChangeOfTheOthersOnce(t *testing.T) {
	s := newScene(t)
	s.announce("a", "", "10.1.0.0/24", "10.2.0.0/24")
	s.announce("b", "", "10.3.0.0/24")
	s.wantNews("b", "", "a 10.1.0.0/24", "a 10.2.0.0/24")
	s.wantNews("b", "")
	s.wait(time.Second)
	s.announce("a", "", "10.2.0.0/24")
	s.wantNews("b", "", "a 10.1.0.0/24 until 1s")
}

func TestProbeHearsOnlyOfItsOwnNetworkAndTheSharedOne(t *testing.T) {
	s := newScene(t)
	s.announce("east-1", "east", "10.1.0.0/24")
	s.announce("west-1", "west", "10.1.0.0/24")
	s.announce("vm", "", "192.168.0.0/24")
	s.wantNews("east-2", "east", "east-1 10.1.0.0/24", "vm 192.168.0.0/24")
}

func TestUnheardProbeKeepsItsRangesForAWhile(t *testing.T) {
	s := newScene(t)
	s.announce("a", "", "10.1.0.0/24")
	s.wantNews("b", "", "a 10.1.0.0/24")
	s.wait(api.AnnouncementLife, "b")
	s.wantNews("b", "")
	s.wait(time.Second, "b")
	s.wantNews("b", "", "a 10.1.0.0/24 until 5m1s")
	if answer := s.ask("a", ""); answer.Version != 0 {
		t.Errorf("the probe is back, and is not asked to announce again: %+v", answer)
	}
	s.wait(2 * api.AnnouncementLife)
	if len(s.probes)+len(s.changes) > 0 {
		t.Errorf("the board still has %d probes and %d changes", len(s.probes), len(s.changes))
	}
}

func TestNewBoardSaysThatItMayNotKnowEverything(t *testing.T) {
	s := newScene(t)
	s.cursors["b"] = api.AnnounceCursor{Epoch: 6, Position: 99}
	s.announce("a", "", "10.1.0.0/24")
	if answer := s.ask("b", ""); !answer.Restarted || !answer.Gathering || len(answer.Announcements) != 1 {
		t.Errorf("got %+v", answer)
	}
	s.wait(gatherFor, "a")
	if answer := s.ask("b", ""); answer.Restarted || answer.Gathering {
		t.Errorf("got %+v", answer)
	}
}

func TestLongListComesInPages(t *testing.T) {
	s := newScene(t)
	for probe := range 3 {
		var ranges []string
		for i := range 5000 {
			ranges = append(ranges, fmt.Sprintf("10.%d.%d.%d/32", probe, i/256, i%256))
		}
		s.announce(fmt.Sprint(probe), "", ranges...)
	}
	first, second := s.ask("b", ""), s.ask("b", "")
	if !first.More || second.More || len(first.Announcements) != api.MaxAnnouncements || len(second.Announcements) != 5000 {
		t.Errorf("got pages of %d and %d", len(first.Announcements), len(second.Announcements))
	}
}

func TestProbeDepartsOnlyWhenUnheardAndItsLeaseIsOver(t *testing.T) {
	s := newScene(t)
	released := start.Add(5 * time.Second)
	owner := func(_ string, ip netip.Prefix, at time.Time) hop.Party {
		switch last := ip.Addr().As4()[3]; {
		case last == 4:
			return 0
		case last == 1 || at.Before(released):
			return hop.Party(last)
		case last == 5:
			return 99
		}
		return 0
	}
	s.announce("cut-off", "", "10.0.0.1/32")
	s.announce("deleted", "", "10.0.0.2/32")
	s.announce("outlives-its-node", "", "10.0.0.3/32")
	s.announce("never-leased", "", "10.0.0.4/32")
	s.announce("replaced", "", "10.0.0.5/32")
	want := func(sources ...string) {
		t.Helper()
		if got := s.Departed(owner, s.now); !slices.Equal(got, sources) {
			t.Errorf("at %v, %q have departed, want %q", s.now.Sub(start), got, sources)
		}
	}
	want()
	s.wait(departAfter-time.Second, "outlives-its-node")
	want()
	s.wait(time.Second, "outlives-its-node")
	want("deleted", "replaced")
	s.Dismiss("deleted", s.now)
	s.Dismiss("replaced", s.now)
	s.wait(departAfter)
	want("outlives-its-node")
}
