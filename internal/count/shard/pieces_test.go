package shard

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
)

func TestStepInPiecesShowsWholeAndSurvivesASnapshotMidway(t *testing.T) {
	s := newScenario(t, Config{})
	const ports, scanners = 1 << 16, 17
	var rows []hop.Row
	for i := range ports * scanners {
		rows = append(rows, hop.Row{Key: hop.NewKey(plain(services+hop.ServiceID(i%scanners)), gateway, uint16(i/scanners)), Count: hop.Count{Flows: 1 << 30}})
	}
	step := hop.Step{Number: 1, Deltas: []hop.Delta{{Window: day, Rows: rows}}}
	pieces := piece.Split(step.Log, step.Append(nil))
	flows := func() int64 { return s.read(callersOf(checkout, day, day+1)).Totals.Flows }

	if result := s.b.Apply(1, pieces[0]); len(pieces) != 2 || result != nil {
		t.Fatalf("the first of %d pieces is answered %v", len(pieces), result)
	}
	if err := s.a.Restore(bytes.NewReader(s.b.snapshot(t))); err != nil || flows() != 0 {
		t.Fatalf("%d flows show before the last piece: %v", flows(), err)
	}
	for _, entry := range [][]byte{pieces[1], pieces[0], pieces[1]} { // The step, and then a repeat.
		if result := s.a.Apply(2, entry); result != nil && binary.LittleEndian.Uint64(result) != 1 || flows() != ports*scanners<<30 {
			t.Fatalf("the answer is %v, and %d flows show", result, flows())
		}
	}
}
