package shard

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

func TestUnmatchedRowsOutlastSnapshotsSealingAndBackups(t *testing.T) {
	for _, config := range []Config{{}, {ResidentRows: 1}, {LooseWindows: 2}} {
		s := newScenario(t, config)
		seen := func(w hop.Window, kind hop.Kind, late bool, rows flows) {
			s.step(hop.Delta{Window: day + w, Kind: kind, Late: late, Rows: sortedRows(rows)})
		}
		check := func(r *testReplica, witnessed string) {
			t.Helper()
			part := must(r.Read(callersOf(checkout, day, day+30)))
			s.wantEdges(part.Witnessed, witnessed)
			s.wantEdges(part.Undirected, "cart > checkout 1")
			if part.Totals.Flows != 8 || len(part.Edges) != 1 {
				t.Fatalf("got %+v in %d edges", part.Totals, len(part.Edges))
			}
		}
		for w := range hop.Window(8) {
			s.count(day+w, flows{direct(cart, checkout): 1})
			seen(w, hop.Witness, false, flows{direct(cart, checkout): 1, direct(search, checkout): 1, direct(payments, checkout): 1})
			seen(w, hop.Translated, false, flows{direct(payments, checkout): 1})
		}
		seen(14, hop.Undirected, false, flows{direct(cart, checkout): 1}) // Its minute has no flow.
		seen(19, hop.Witness, false, flows{direct(search, checkout): 1})
		check(s.a, "search > checkout 9")
		if err := s.b.Restore(bytes.NewReader(s.a.snapshot(t))); err != nil {
			t.Fatal(err)
		}
		check(s.b, "search > checkout 9")

		s.advance(day+20, day+20)
		hold := s.a.Hold()
		seen(2, hop.Witness, true, flows{direct(search, checkout): 10})
		check(s.a, "search > checkout 19")
		var backup bytes.Buffer
		if err := errors.Join(must(hold.Cut(day+20, []uint64{hold.Steps[0] + 1})).Write(&backup), s.b.Restore(&backup)); err != nil || hold.Sealed != day+18 {
			t.Fatal(err, hold.Sealed-day)
		}
		hold.Release()
		check(s.b, "search > checkout 19")
	}
}

func TestNoGoodRecordCancelsAFailedOrUndirectedOneOnceTheRuleHolds(t *testing.T) {
	s := newScenario(t, Config{})
	s.matchingFrom = (day + 2).Start()
	good, failed := hop.Count{Flows: 1}, hop.Count{Flows: 1, Failed: 1}
	for _, w := range []hop.Window{day + 1, day + 2} {
		s.count(w, flows{direct(cart, checkout): 1})
		for kind, rows := range map[hop.Kind]hopCounts{
			hop.Undirected: {direct(cart, checkout): good, direct(search, checkout): good},
			hop.Witness:    {direct(search, checkout): failed, direct(payments, checkout): failed},
			hop.Translated: {direct(search, checkout): good, direct(payments, checkout): failed},
		} {
			s.step(hop.Delta{Window: w, Kind: kind, Rows: countedRows(rows)})
		}
	}
	for _, final := range []hop.Window{day + 1, day + 3, day + 12} { // They are sealed by the last.
		s.advance(final, final)
		if earlier := s.read(callersOf(checkout, day, day+2)); len(earlier.Witnessed)+len(earlier.Undirected) > 0 {
			t.Errorf("a window of the earlier rule has %+v and %+v", earlier.Witnessed, earlier.Undirected)
		}
		part := s.read(callersOf(checkout, day+2, day+3))
		if len(part.Witnessed) != 1 || part.Witnessed[0].Pair.Caller() != search || len(part.Undirected) != 2 {
			t.Errorf("got %+v and %+v", part.Witnessed, part.Undirected)
		}
	}
}

func TestRequestsAreSealedUnderTheirMiddleboxAndInNoTotal(t *testing.T) {
	s := newScenario(t, Config{})
	errs := hop.Count{Flows: 7, Failed: 2}
	s.step(hop.Delta{Window: day, Kind: hop.Request, Via: gateway, Rows: countedRows(hopCounts{direct(cart, checkout): errs})})
	s.advance(day+6, day+6)
	var sum collapse.Sum
	must(s.a.store.Sum(&sum, s.a.state.Load().catalog, collapse.Everything, day, day+6))
	want := collapse.Path{Kind: hop.Request, Via: collapse.NewVia(gateway.Service()), Callee: checkout, Entry: plain(checkout)}
	if !slices.Equal(sum.Paths, []collapse.Path{want}) || sum.Rows[0].Caller != plain(cart) || sum.Rows[0].Count != errs {
		t.Errorf("history has %+v", sum.Table)
	}
	if part := s.read(callersOf(checkout, day, day+6)); part.Totals.Flows > 0 || len(part.Edges)+len(part.Witnessed) > 0 {
		t.Errorf("got %+v", part)
	}
}
