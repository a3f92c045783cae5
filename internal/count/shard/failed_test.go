package shard

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

func TestWhoFailsAndSinceWhenIsTheSameInEveryStore(t *testing.T) {
	for _, resident := range []int{0, 1} {
		s := newScenario(t, Config{ResidentRows: resident})
		for w, failed := range map[hop.Window]int64{0: 0, 3: 2, 70: 5, 200: 0} {
			s.step(hop.Delta{Window: day + w, Rows: countedRows(hopCounts{direct(cart, checkout): {Flows: 5, Failed: failed}})})
		}
		q := callersOf(checkout, day, day+history.Hour)
		s.wantEdges(s.read(q).Edges, "cart > checkout 20 failed=7 in 3..70 provisional=20")
		for _, final := range []hop.Window{history.TenMinutes, history.Hour, 3 * history.Day} {
			s.advance(day+final, day+final)
			want := "cart > checkout 20 failed=7 in 3..70 confirmed"
			if final < 200 {
				want = "cart > checkout 20 failed=7 in 3..70 provisional=10 confirmed"
			}
			s.wantEdges(s.read(q).Edges, want)
		}
	}
}

func TestALateLeaseTakesTheFailuresOffThePreviousTenant(t *testing.T) {
	s := newScenario(t, Config{})
	s.step(hop.Delta{Window: day, Rows: countedRows(hopCounts{direct(cart, checkout): {Flows: 2, Failed: 1}, direct(search, checkout): {Flows: 1}})})
	q := callersOf(checkout, day, day+1)
	before := s.read(q).Moves

	s.last.Move = true // They swap addresses, and so trade a failed flow for a good one.
	s.step(hop.Delta{Window: day, Rows: countedRows(hopCounts{direct(cart, checkout): {Failed: -1}, direct(search, checkout): {Failed: 1}})})
	s.wantEdges(s.read(q).Edges, "cart > checkout 2 provisional=2", "search > checkout 1 failed=1 in 0..0 provisional=1")
	q.Moves = before
	s.wantEdges(s.read(q).Edges, "cart > checkout 2 failed=1 in 0..0 provisional=2", "search > checkout 1 provisional=1")
}
