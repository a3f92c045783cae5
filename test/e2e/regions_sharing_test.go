package e2e

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A node's questions about one range share the fleet's graph, whichever of them has read it.
func TestWhatIsFailingDoesNotDependOnTheQuestionBefore(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.calls(3, east, "cart", west.host("checkout"), 0, 60, false)
	s.calls(3, east, "cart", west.host("checkout"), 60, 110, true)
	s.send(110, all...)
	east.finalEdges(during(s.start, s.at(110)))

	for i, before := range []string{"service=misspelt", "service=checkout", "service=c*", "service=checkout&caller_region=west"} {
		span := during(s.at(10*i), s.at(110)) // Each has a graph of its own.
		var a api.FailingAnswer
		eventually(t, func() error {
			for range east.Nodes() { // They are asked in turn.
				ok[api.BlastAnswer](east.cluster, "/v1/blast?"+span+"&"+before, nil)
			}
			if a = ok[api.FailingAnswer](east.cluster, "/v1/failing?"+span, nil); a.Stale {
				return fmt.Errorf("after the blast radius of %s: %v", before, a.Warnings)
			}
			return nil
		})
		if a.Total != 1 || a.Services[0].Service != "checkout" {
			t.Fatalf("after the blast radius of %s, the failing services are %v", before, a.Services)
		}
	}
}
