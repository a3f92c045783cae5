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
