package shard

import (
	"bytes"
	"maps"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

type portRow struct {
	kind hop.Kind
	key  hop.Key
}

func (s *scenario) byPort(r *testReplica, w hop.Window, moves Moves) map[portRow]hop.Count {
	q := callersOf(Any, w, w+1)
	q.Kind, q.Records, q.Step, q.Moves = Windows, collapse.AllRecords, 1, moves
	rows := map[portRow]hop.Count{}
	for _, window := range must(r.Read(q)).Windows {
		for _, row := range window.Rows {
			if p := window.Paths[row.Path]; p.Kind.ByPort() {
				at := portRow{p.Kind, hop.PortKey(row.Caller, p.Entry, p.Port)}
				rows[at] = rows[at].Plus(row.Count)
			}
		}
	}
	return rows
}

func failed(n int64) hop.Count { return hop.Count{Flows: n, Failed: n} }

func TestAScanKeepsItsBusiestPortsFromOpenWindowsToFiles(t *testing.T) {
	s := newScenario(t, Config{ResidentRows: 1000})
	scanned, refused := hopCounts{}, hop.PortKey(plain(search), plain(checkout), 8080)
	want := map[portRow]hop.Count{{hop.Failure, refused}: failed(3)}
	for port := range uint16(65535) {
		k := hop.PortKey(plain(cart), plain(checkout), port+1)
		if scanned[k] = failed(1); port < maxPairPorts-1 {
			want[portRow{hop.Failure, k}] = failed(1)
		}
	}
	busy := hop.PortKey(plain(cart), plain(checkout), 50_000)
	scanned[busy], scanned[refused] = failed(9), failed(3)
	want[portRow{hop.Failure, busy}], want[portRow{hop.Failure, busy.WithPort(0)}] = failed(9), failed(65535-maxPairPorts)
	deltas := []hop.Delta{
		{Window: day, Rows: countedRows(hopCounts{direct(cart, checkout): failed(65543), direct(search, checkout): {Flows: 5, Failed: 3}})},
		{Window: day, Kind: hop.Failure, Rows: countedRows(scanned)},
	}
	for kind, row := range map[hop.Kind]hop.Row{
		hop.Released: {Key: hop.PortKey(plain(cart), proxy, 443), Count: failed(2)},
		hop.Answered: {Key: hop.PortKey(0, plain(checkout), 80), Count: hop.Count{Flows: 2}},
		hop.Relayed:  {Key: hop.PortKey(proxy, plain(payments), 81), Count: hop.Count{Flows: 4, Failed: 1}},
	} {
		deltas, want[portRow{kind, row.Key}] = append(deltas, hop.Delta{Window: day, Kind: kind, Rows: []hop.Row{row}}), row.Count
	}
	s.step(deltas...)
	check := func(state string, r *testReplica) {
		t.Helper()
		if got := s.byPort(r, day, nil); !maps.Equal(got, want) {
			t.Errorf("%s: got %d rows, want %d, or others", state, len(got), len(want))
		}
		part := must(r.Read(callersOf(Any, day, day+history.Hour)))
		if part.Totals.Flows != 65548 || len(part.Edges) != 2 || len(part.Relays)+len(part.Witnessed) != 0 {
			t.Errorf("%s: rows by port are in an answer: %+v", state, part)
		}
	}
	check("open", s.a)
	must(0, s.b.Restore(bytes.NewReader(s.a.snapshot(t))))
	check("restored", s.b)
	s.advance(day+history.Hour, day+history.Hour)
	check("sealed", s.a)
	levels := s.a.state.Load().catalog.Levels
	if minute, tens := levels[0][0].Bytes, levels[1][0].Bytes; minute > 2000 || tens > 200 {
		t.Errorf("the minute has %d bytes, and its roll-up %d", minute, tens)
	}
}

func TestAScanOfARangeKeepsItsBusiestIPsAndNamesNoCaller(t *testing.T) {
	s := newScenario(t, Config{ResidentRows: 1000})
	swept, want := hopCounts{}, map[portRow]hop.Count{}
	for ip := range hop.IPHash(5 * maxCalleeIPs) {
		k := hop.IPKey(ip, plain(checkout), 80)
		if swept[k] = (hop.Count{Flows: 1 + int64(ip%5/4)}); ip%5 == 4 {
			want[portRow{hop.FailedAt, k}] = swept[k]
		}
	}
	s.step(hop.Delta{Window: day, Rows: countedRows(hopCounts{direct(cart, checkout): failed(9)})}, hop.Delta{Window: day, Kind: hop.FailedAt, Rows: countedRows(swept)})
	for _, state := range []string{"open", "sealed"} {
		if got := s.byPort(s.a, day, nil); !maps.Equal(got, want) {
			t.Errorf("%s: got %d rows, want %d, or others", state, len(got), len(want))
		}
		q := callersOf(Any, day, day+1)
		q.Caller = 104 // It is also the hash of an IP that is kept.
		if part := must(s.a.Read(q)); len(part.Edges) > 0 {
			t.Errorf("%s: an IP is a caller: %+v", state, part.Edges)
		}
		s.advance(day+history.Hour, day+history.Hour)
	}
}

func TestRowsByPortAreReadAtTheCutOfTheMoves(t *testing.T) {
	s := newScenario(t, Config{})
	ghost, owner := hop.PortKey(plain(cart), plain(checkout), 80), hop.PortKey(plain(search), plain(checkout), 80)
	s.step(hop.Delta{Window: day, Kind: hop.Failure, Rows: countedRows(hopCounts{ghost: failed(2)})})
	s.last.Move = true
	s.step(hop.Delta{Window: day, Kind: hop.Failure, Rows: countedRows(hopCounts{ghost: failed(-2), owner: failed(1)})},
		hop.Delta{Window: day, Kind: hop.Failure, Shelf: hop.Parked, Rows: countedRows(hopCounts{owner: failed(1)})})
	for key, moves := range map[hop.Key]Moves{ghost: {0}, owner: {2}} {
		if got := s.byPort(s.a, day, moves); !maps.Equal(got, map[portRow]hop.Count{{hop.Failure, key}: failed(2)}) {
			t.Errorf("up to the moves %v: got %v", moves, got)
		}
	}
}
