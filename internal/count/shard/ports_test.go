package shard

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestRowsAndSeriesByPortAreTheSameBeforeAndAfterSealing(t *testing.T) {
	s := newScenario(t, Config{})
	s.route(day.Start(), gatewayID, 443, checkout, 80)
	s.route(day.Start(), gatewayID, 444, checkout, 80)
	s.count(day+1, flows{hop.NewKey(plain(cart), gateway, 443): 1, hop.NewKey(plain(cart), gateway, 444): 2})
	for _, final := range []hop.Window{day + 1, day + 12} {
		s.advance(final, final)
		q, got := callersOf(checkout, day, day+6), map[uint16][2]int64{}
		q.Targets, q.Ports = true, true
		for _, e := range s.read(must(DecodeQuestion(q.Append(nil)))).Edges {
			series := callersOf(checkout, day, day+6)
			series.Kind, series.Step, series.Ways = Series, 6, []Way{e.Series()}
			got[e.Target.EntryPort()] = [2]int64{e.Flows, s.read(series).PairPoints[0].Flows}
		}
		if fmt.Sprint(got) != "map[443:[1 1] 444:[2 2]]" {
			t.Errorf("the ports have %v", got)
		}
	}
}
