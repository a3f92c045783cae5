package shard

import (
	"bytes"
	"errors"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestHoldIsCutAtTheStepsOfTheFurthestShard(t *testing.T) {
	s := newScenario(t, Config{})
	late := func(n int64) {
		s.step(hop.Delta{Window: day, Late: true, Rows: sortedRows(flows{direct(search, checkout): n})})
	}
	for i, w := range []hop.Window{day, day + 7, day + 8, day + 9} {
		s.count(w, flows{direct(cart, checkout): 1 << i})
	}
	s.advance(day+9, day+9)
	late(1)
	hold := s.a.Hold()
	defer hold.Release()

	// Another shard was held a step later, and with a lower final watermark.
	steps := []uint64{hold.Steps[0] + 1}
	if _, err := hold.Cut(day+8, steps); !errors.Is(err, ErrBehind) {
		t.Fatalf("a cut at a step that is still to come gave %v", err)
	}
	late(10)
	late(100)
	s.advance(day+20, day+20)
	if _, err := hold.Cut(day+5, steps); err == nil {
		t.Fatal("a cut went through a sealed minute")
	}
	var state bytes.Buffer
	snapshot := must(hold.Cut(day+8, steps))
	if err := errors.Join(snapshot.Write(&state), s.b.Restore(&state)); err != nil || len(snapshot.Files) != 1 {
		t.Fatal(err, snapshot.Files)
	}
	s.publish(day+8, day+8)
	s.b.apply(hop.Step{Number: 1, Settled: (day + 8).Start(), Closed: (day + 8).Start()})
	part := must(s.b.Read(callersOf(checkout, day, day+20)))
	s.wantEdges(part.Edges, "cart > checkout 3 confirmed")
	s.wantEdges(part.Late, "search > checkout 11")
}
