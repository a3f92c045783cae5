package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A probe whose clock stays behind used to add a window to every snapshot each 10 s.
func TestOldLateRowsAreSummedByHourAndRoute(t *testing.T) {
	for _, resident := range []int{0, 20} {
		s := newScenario(t, Config{ResidentRows: resident})
		s.route(1, gatewayID, 443, checkout, 80)
		s.route((day + 100).Start(), gatewayID, 443, payments, 80)
		end := day + 2*history.Hour
		s.advance(end, end)
		for w := day; w < end; w++ {
			s.step(hop.Delta{Window: w, Late: true, Rows: sortedRows(flows{hop.NewKey(plain(cart), gateway, 443): 1})})
		}
		for _, c := range []struct {
			final    hop.Window
			segments int
		}{{end, 720}, {end + history.Day, 3 + 359}, {end + history.Day + history.Hour, 3}} {
			s.advance(c.final, c.final)
			s.world.Run(time.Minute)
			if got := len(s.a.state.Load().late); got != c.segments {
				t.Fatalf("there are %d late piles, want %d", got, c.segments)
			}
			s.wantEdges(s.read(callersOf(Any, day, day+history.Hour)).Late, "cart > gateway > checkout 100", "cart > gateway > payments 260")
			s.wantEdges(s.read(callersOf(Any, day+history.Hour, end)).Late, "cart > gateway > payments 360")
		}
	}
}

func TestNothingGrowsOnceHistoryHasReachedItsRetention(t *testing.T) {
	s := newScenario(t, Config{})
	s.settings.FineRetention, s.settings.Retention = 2*time.Hour, 6*time.Hour
	var sizes [][]int
	for hour := range hop.Window(72) {
		w := day + hour*history.Hour
		jobs := flows{direct(services+hop.ServiceID(hour), checkout): 1}
		s.step(hop.Delta{Window: w, Rows: sortedRows(jobs)}, hop.Delta{Window: w - history.Minute, Late: true, Rows: sortedRows(jobs)})
		s.advance(w+history.Hour, w+history.Hour)
		if state := s.a.state.Load(); hour%24 == 23 {
			sizes = append(sizes, []int{len(state.late), state.resident, len(state.seen.sealed.pairs), len(s.a.node.Disk.Files())})
		}
	}
	if sizes[0][0] == 0 || !slices.Equal(sizes[0], sizes[2]) {
		t.Fatalf("late windows, rows, sightings and files after each day: %v", sizes)
	}
}

func TestRollingUpLateRowsChangesNoAnswer(t *testing.T) {
	s := newScenario(t, Config{})
	end := day + 2*history.Hour
	s.advance(end+2*history.Day, end+2*history.Day)
	for i, backend := range []hop.ServiceID{checkout, payments} {
		s.step(hop.Delta{Window: day + hop.Window(100*i), Late: true, Rows: sortedRows(flows{hop.NewKey(plain(cart), proxy, 80): 1, hop.NewKey(proxy, plain(backend), 80): 1})})
	}
	for segments := 2; segments > 0; segments-- {
		if got := len(s.a.state.Load().late); got != segments {
			t.Fatalf("there are %d late piles, want %d", got, segments)
		}
		s.wantEdges(s.read(callersOf(checkout, day, end)).Late, "proxy > checkout 1")
		s.a.lateFrom = 0
		s.world.Run(time.Minute)
	}
}
