package query

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/progress"
)

func TestAFleetOfProbesGetsNoAllClearFromBeforeARestore(t *testing.T) {
	n := newShop()
	n.Add(0, ago(200), 10, "checkout", "search")
	ask := func(from int) any {
		return codes(edgesOf(t, n, Filter{Callee: "checkout", Range: Range{From: ago(from).UTC(), To: ago(120).UTC()}}).Warnings)
	}
	n.Control.BeganAt = ago(300)
	want(t, ask(400), "[]")
	n.Control.Fleet.Sources = 0
	want(t, ask(400), "[callee_unprobed]")
	n.Control.Fleet.Sources = 1
	n.LateProbes = map[string]progress.Span{}
	want(t, ask(400), "[callee_unprobed]")
	want(t, ask(300), "[]")
	n.Add(0, ago(200), 10, "cart", "checkout")
	want(t, ask(400), "[]")
}

func TestANodeGivesNoAllClearUntilItKnowsTheProbes(t *testing.T) {
	n := newShop()
	n.Add(0, ago(200), 10, "checkout", "search")
	for starting, text := range map[bool]string{true: "[true true false]", false: "[false false false]"} {
		n.Starting = starting
		f := Filter{Callee: "checkout", Range: Range{To: ago(120).UTC()}}
		want(t, []bool{edgesOf(t, n, f).Stale, blastOf(t, n, f).Stale, edgesOf(t, n, Filter{Callee: "search", Range: f.Range}).Stale}, text)
	}
}
