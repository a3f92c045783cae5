package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestACopyThatIsBehindIsNamedUntilItHasCaughtUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.calls(1, east, "web", west.host("cart"), 0, 60, false)
	s.send(60, all...)
	east.finalEdges(during(s.start, s.at(60)))
	names := func(w api.Warning) bool { return strings.Contains(w.Message, "The copy of region west's leases") }
	wantNamed := func(want bool) {
		t.Helper()
		eventually(t, func() error {
			edges := ok[api.EdgesAnswer](east.cluster, "/v1/edges?region=east", nil)
			holder := ok[api.WhoisAnswer](east.cluster, "/v1/whois?address="+west.host("cart").String(), nil)
			if slices.ContainsFunc(edges.Warnings, names) != want || slices.ContainsFunc(holder.Warnings, names) != want {
				return fmt.Errorf("want the copy named: %v; the warnings are %v and %v", want, edges.Warnings, holder.Warnings)
			}
			return nil
		})
	}
	wantNamed(false)
	west.cutOff(true)
	wantNamed(true)
	if a := east.finalEdges("region=east&" + during(s.start, s.at(60))); slices.ContainsFunc(a.Warnings, names) {
		t.Errorf("a final answer warns: %v", a.Warnings)
	}
	west.cutOff(false)
	wantNamed(false)
}
