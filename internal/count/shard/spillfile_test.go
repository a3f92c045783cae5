package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestAMonthOfLightWindowsTakesLittleMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	const windows = 29 * history.Day
	for _, late := range []bool{false, true} {
		s, end := newScenario(t, Config{}), day+windows
		if late {
			s.settings.Retention = 31 * 24 * time.Hour
			s.advance(end, end)
		}
		deltas := make([]hop.Delta, windows)
		for i := range deltas {
			deltas[i] = hop.Delta{Window: day + hop.Window(i), Late: late, Rows: sortedRows(flows{direct(cart, checkout): 1})}
		}
		s.step(deltas...)
		s.step(deltas[1000], deltas[100_000])
		for _, when := range []string{"after the steps", "after a restart"} {
			state := s.a.state.Load()
			if segments := len(state.live) + len(state.late); segments > 2*defaultLooseWindows {
				t.Fatalf("%s, %d piles are in memory", when, segments)
			}
			for _, c := range []struct{ from, to, want hop.Window }{{day, end, windows + 2}, {day + 2*history.Hour, day + 3*history.Hour, history.Hour + 1}} {
				part := s.read(callersOf(checkout, c.from, c.to))
				if edges := slices.Concat(part.Edges, part.Late); len(edges) != 1 || edges[0].Flows != int64(c.want) {
					t.Fatalf("%s, the edges are %+v, want one of %d flows", when, edges, c.want)
				}
			}
			if err := s.a.Restore(bytes.NewReader(s.a.snapshot(t))); err != nil {
				t.Fatal(err)
			}
		}
	}
}
