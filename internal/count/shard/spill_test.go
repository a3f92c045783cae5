package shard

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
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
		s.step(deltas...)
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
