package shard

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/history"
)

type loggedEnv struct {
	platform.Env
	log *slog.Logger
}

func (e loggedEnv) Log() *slog.Logger { return e.log }

// twentyHours returns a scenario with a flow in each hour, all sealed, and what it logs from then on.
func twentyHours(t *testing.T) (s *scenario, end hop.Window, log *bytes.Buffer) {
	s, end, log = newScenario(t, Config{}), day+20*history.Hour, new(bytes.Buffer)
	for w := day; w < end; w += history.Hour {
		s.count(w, flows{direct(cart, checkout): 1})
	}
	s.a.config.Env = loggedEnv{s.a.config.Env, slog.New(slog.NewTextHandler(log, nil))}
	s.advance(end, end)
	return s, end, log
}

func TestEveryDeletionOfHistoryIsLoggedOnceWithItsSetting(t *testing.T) {
	for want, change := range map[string]func(*scenario){
		" retention=5h0m0s files=45 ":      func(s *scenario) { s.settings.Retention = 5 * time.Hour },
		" fine_retention=5h0m0s files=28 ": func(s *scenario) { s.settings.FineRetention = 5 * time.Hour },
		" history_budget=1000 files=":      func(s *scenario) { s.settings.HistoryBudget = 1000 },
	} {
		s, end, log := twentyHours(t)
		change(s)
		s.advance(end, end)
		if got := log.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, want) {
			t.Errorf("the log lacks %q, or has more:\n%s", want, got)
		}
		if bytes := s.storedBytes(); bytes != s.a.node.Disk.Used() {
			t.Errorf("%d bytes are on disk, and the inventory has %d", s.a.node.Disk.Used(), bytes)
		}
	}
}

func TestADeletionOfLateRequestsAloneIsLogged(t *testing.T) {
	s, end, log := newScenario(t, Config{}), day+20*history.Hour, new(bytes.Buffer)
	s.advance(end, end)
	s.step(hop.Delta{Window: day, Kind: hop.Request, Late: true, Rows: sortedRows(flows{direct(cart, checkout): 1})})
	s.a.config.Env = loggedEnv{s.a.config.Env, slog.New(slog.NewTextHandler(log, nil))}
	s.settings.Retention = 5 * time.Hour
	if s.advance(end, end); !strings.Contains(log.String(), " retention=5h0m0s files=0 bytes=0 unfiled_windows=1 ") {
		t.Errorf("the log has %q", log)
	}
}

func TestSettingsThatARestartedNodeReplaysDeleteNothingNewer(t *testing.T) {
	s, end, log := twentyHours(t)
	raised := s.settings
	s.settings.HistoryBudget, s.settings.Retention, s.settings.FineRetention = 1000, 2*time.Hour, time.Hour
	s.publish(day+history.Hour, day+history.Hour)
	s.world.Run(time.Minute)

	s.settings = raised
	s.publish(end, end)
	s.wantEdges(s.read(callersOf(checkout, day, end)).Edges, "cart > checkout 20 confirmed")
	if log.Len() > 0 {
		t.Fatal(log)
	}
}

func TestRaisingRetentionDoesNotMakeDeletedHoursLookKept(t *testing.T) {
	s, end, _ := twentyHours(t)
	raised := s.settings
	s.settings.Retention = 5 * time.Hour
	s.advance(end, end)
	s.settings = raised
	s.advance(end, end)
	if part := s.read(callersOf(checkout, day, end)); part.HistoryStart != end-5*history.Hour || part.OverBudget {
		t.Fatalf("the answer is %+v", part)
	}
}

func TestHistoryIsNotUnderstatedBeforeItIsSealed(t *testing.T) {
	for _, resident := range []int{0, 1} {
		s, end := newScenario(t, Config{ResidentRows: resident}), day+3*history.Day
		for w := day; w < end; w += history.Day {
			s.count(w, flows{direct(cart, checkout): 1, direct(search, payments): 1 << 20})
		}
		s.publish(end, end)
		unsealed := s.storedBytes()
		s.settings.FineRetention = s.settings.Retention
		s.advance(end, end)
		if sealed := s.storedBytes(); sealed == 0 || unsealed < sealed {
			t.Fatalf("history was said to take %d bytes, and takes %d", unsealed, sealed)
		}
	}
}

func (s *scenario) inventory() Part {
	return s.read(Question{Kind: Inventory, Caller: Any, Callee: Any})
}

func (s *scenario) storedBytes() (bytes int64) {
	for _, h := range s.inventory().Hours {
		bytes += h.Bytes
	}
	return bytes
}

func TestTheInventoryForetellsWhereABudgetPutsTheStart(t *testing.T) {
	for _, percent := range []int64{100, 99, 80, 30, 1} {
		s, end, _ := twentyHours(t)
		s.settings.HistoryBudget = s.storedBytes() * percent / 100
		before := s.inventory()
		foretold := max(before.HistoryStart, StartWithin(before.Hours, s.settings.HistoryBudget, end))
		s.advance(end, end)
		if got := s.inventory().HistoryStart; got != foretold || (got > day) != (percent < 100) {
			t.Errorf("with %d%% of the bytes history starts at %d, and the inventory said %d", percent, got, foretold)
		}
	}
}

func TestNoReplicaDeletesForABudgetWhatTheLogHasNot(t *testing.T) {
	s, end, _ := twentyHours(t)
	s.a.Lead(false)
	s.settings.HistoryBudget = 1000
	if s.advance(end, end); s.inventory().HistoryStart > day {
		t.Fatal("a follower has deleted hours that a replica which is away would keep")
	}
	s.a.Lead(true)
	if s.advance(end, end); s.inventory().HistoryStart <= day {
		t.Error("the leader deletes nothing")
	}
}

func TestTheInventoryHasTheHoursOfEveryClassOfRows(t *testing.T) {
	for kind := hop.Flow; kind.Known(); kind++ {
		for _, d := range []hop.Delta{{}, {Late: true}, {Shelf: hop.Parked}, {Shelf: hop.Added}} {
			s, end := newScenario(t, Config{}), day+3*history.Hour
			if d.Late {
				s.advance(end, end)
			} else if d.Shelf != hop.Main {
				s.capAt(day)
			}
			d.Kind, d.Window, d.Rows = kind, day+history.Hour+1, sortedRows(flows{direct(cart, checkout): 1})
			s.step(d)
			s.publish(end, end)
			hours := s.inventory().Hours
			if len(hours) != 1 || hours[0].Start != day+history.Hour || !hours[0].Flows || (hours[0].Bytes == 0) != d.Late {
				t.Errorf("rows of the class %+v gave %+v", classOf(d), hours)
			}
		}
	}
}

func TestASilenceCostsNoHourThatAPromptSourceWouldKeep(t *testing.T) {
	const silence = 6 * history.Hour
	// play returns the scenario once all is final. A budget of 0 is none.
	play := func(budget int64, silent bool) *scenario {
		s, end, _ := twentyHours(t)
		s.settings.FineRetention = time.Hour
		s.advance(end, end)
		if s.settings.HistoryBudget = budget; silent {
			s.capAt(end)
		}
		for hour := end; hour < end+silence; hour += history.Hour {
			for w := hour; w < hour+history.Hour; w += history.Minute {
				s.count(w, flows{direct(cart, checkout): 1})
			}
			s.advance(hour+history.Hour, hour+history.Hour)
		}
		if _, drafted := s.a.state.Load().catalog.FirstDraft(); drafted != silent {
			t.Fatalf("there are drafts: %v", drafted)
		}
		s.capAt(0)
		s.step()
		s.advance(end+silence, end+silence)
		s.world.Run(time.Minute)
		return s
	}
	needed := play(0, false).storedBytes()
	for _, silent := range []bool{false, true} {
		s := play(needed*5/4, silent)
		s.wantEdges(s.read(callersOf(checkout, day, day+20*history.Hour+silence)).Edges, "cart > checkout 380 confirmed")
	}
}
