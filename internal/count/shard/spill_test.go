package shard

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// With every lease late, each step changes every open window. Each used to be read back and
// written again for it.
func TestCorrectionsLeaveSpilledWindowsOnDisk(t *testing.T) {
	const windows, callers, steps = 10, 1000, 20
	s := newScenario(t, Config{ResidentRows: 3 * callers})
	full := flows{}
	for caller := range hop.ServiceID(callers) {
		full[direct(caller, checkout)] = 1
	}
	for w := range hop.Window(windows) {
		s.count(day+w, full)
	}
	spills := s.a.node.Disk.Files()
	for caller := range hop.ServiceID(steps) {
		var deltas []hop.Delta
		for w := range hop.Window(windows) {
			deltas = append(deltas, hop.Delta{Window: day + w, Rows: sortedRows(flows{direct(caller, checkout): -1, direct(cart, payments): 1})})
		}
		newest := flows{} // It keeps memory short.
		for other := range hop.ServiceID(callers) {
			newest[direct(other, services+caller)] = 1
		}
		s.step(append(deltas, hop.Delta{Window: day + windows, Rows: sortedRows(newest)})...)
	}
	now := s.a.node.Disk.Files()
	if len(spills) < windows-3 || slices.ContainsFunc(spills, func(name string) bool { return !slices.Contains(now, name) }) {
		t.Fatalf("the spills were %v, and are %v", spills, now)
	}
	s.wantEdges(s.read(callersOf(payments, day, day+windows)).Edges, "cart > payments 200 provisional=200")
	if left := s.read(callersOf(checkout, day, day+windows)).Edges; len(left) != callers-steps {
		t.Fatalf("checkout has %d callers", len(left))
	}
}

func TestASpilledWindowChangesWhileASnapshotHasIt(t *testing.T) {
	s := newScenario(t, Config{ResidentRows: 50})
	full := flows{}
	for caller := range hop.ServiceID(100) {
		full[direct(caller, payments)] = 1
	}
	s.count(day, full)
	s.count(day, flows{direct(cart, checkout): 1})
	snapshot := s.a.Snapshot()
	s.count(day, flows{direct(cart, checkout): 2})

	var data bytes.Buffer
	if err := errors.Join(snapshot.Write(&data), s.b.Restore(&data)); err != nil {
		t.Fatal(err)
	}
	q := callersOf(Any, day, day+1)
	q.Caller = cart
	s.wantEdges(s.read(q).Edges, "cart > checkout 3 provisional=3", "cart > payments 1 provisional=1")
	s.wantEdges(must(s.b.Read(q)).Edges, "cart > checkout 1 provisional=1", "cart > payments 1 provisional=1")
}

func TestSpillsKeepOnlyTheSpareFilesOpen(t *testing.T) {
	s := newScenario(t, Config{ResidentRows: 1})
	spare, dir := s.a.env.SpareFiles(), s.a.state.Load().spills
	end := day + 2*hop.Window(spare)
	for w := day; w < end; w++ {
		s.count(w, flows{direct(cart, checkout): 1, direct(search, payments): 1})
	}
	if edges := s.read(callersOf(checkout, day, end)).Edges; edges[0].Flows != 2*int64(spare) || dir.open.Load() != int64(spare) {
		t.Fatalf("with %d files open the edges are %v", dir.open.Load(), edges)
	}
	if s.a.Close(); dir.open.Load() != 0 {
		t.Fatalf("%d files are left open", dir.open.Load())
	}
}

func TestASpillThatIsCutShortIsDamaged(t *testing.T) {
	if err := new(spillReader).read(bytes.NewReader([]byte{1}), []spillBlock{{size: 10}}); !errors.Is(err, platform.ErrDamaged) {
		t.Errorf("the read gives %v, which stops no node", err)
	}
}
