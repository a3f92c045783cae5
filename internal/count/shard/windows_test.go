package shard

import (
	"maps"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

func windowsFrom(from, to hop.Window) Question {
	q := callersOf(Any, from, to)
	q.Kind, q.Records, q.Step = Windows, collapse.AllRecords, 1
	return q
}

func TestSlicesOfAWindowHaveEachOfItsRowsOnce(t *testing.T) {
	type key struct {
		collapse.Path
		caller hop.Party
	}
	s := newScenario(t, Config{})
	s.route(1, gatewayID, 8443, checkout, 8080)
	counts := hopCounts{direct(cart, checkout): failed(2), hop.NewKey(plain(search), gateway, 8443): {Flows: 3}, hop.NewKey(plain(cart), proxy, 80): {Flows: 5}, hop.NewKey(proxy, plain(payments), 0): {Flows: 5}}
	s.step(hop.Delta{Window: day, Rows: countedRows(counts)},
		hop.Delta{Window: day, Kind: hop.Witness, Rows: countedRows(hopCounts{hop.NewKey(plain(payments), gateway, 8443): {Flows: 1}})},
		hop.Delta{Window: day, Kind: hop.Request, Rows: countedRows(hopCounts{direct(cart, search): failed(4)})},
		hop.Delta{Window: day, Kind: hop.Failure, Rows: countedRows(hopCounts{hop.PortKey(plain(cart), plain(checkout), 80): failed(2)})},
		hop.Delta{Window: day, Kind: hop.Answered, Rows: countedRows(hopCounts{hop.PortKey(0, plain(payments), 80): {Flows: 5}})})
	add := func(rows map[key]hop.Count, q Question) {
		for _, w := range must(s.a.Read(q)).Windows {
			for _, r := range w.Rows {
				own := key{w.Paths[r.Path], r.Caller}
				rows[own] = rows[own].Plus(r.Count)
			}
		}
	}
	for _, state := range []string{"open", "sealed"} {
		whole, sliced, q := map[key]hop.Count{}, map[key]hop.Count{}, windowsFrom(day, day+1)
		add(whole, q)
		for callee := range services {
			q.Callees = collapse.NewGroup(callee)
			add(sliced, q)
		}
		if len(whole) != 8 || !maps.Equal(sliced, whole) {
			t.Errorf("the %s window has %v, and its slices %v", state, whole, sliced)
		}
		s.advance(day+history.Hour, day+history.Hour)
	}
}

func TestOnlyAFirstWindowIsGivenUp(t *testing.T) {
	s, crowd := newScenario(t, Config{}), flows{}
	for caller := range hop.ServiceID(100) {
		crowd[direct(services+caller, checkout)] = 1
	}
	s.count(day, flows{direct(cart, checkout): 1})
	s.count(day+2, crowd)
	for from, givenUp := range map[hop.Window]bool{day: false, day + 1: false, day + 2: true} {
		q := windowsFrom(from, day+5)
		q.MaxRows = 50
		if part := must(s.a.Read(q)); part.GivenUp != givenUp || !givenUp && (part.Reached != day+2 || len(part.Windows) != int(day+1-from)) {
			t.Errorf("from window %d the part is %+v", from-day, part)
		}
	}
}
