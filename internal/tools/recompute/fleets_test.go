package recompute

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestANodePortLeadsOnlyFromItsOwnFleetsNodes(t *testing.T) {
	m := New()
	for fleet, backend := range map[string]string{"east": "checkout", "west": "search"} {
		for _, c := range []api.Claim{
			{Service: "node:" + fleet, Port: api.SharedPort, Backend: "node:" + fleet},
			{Service: "node:both", Port: api.SharedPort, Backend: "node:both"},
			{Service: "node:*", Port: 30080, Backend: backend},
		} {
			c.Sure.From = at("0")
			m.AddClaimFrom(fleet, api.Scope{}, c, time.Time{})
		}
	}
	m.LeasesComplete()
	c := m.collapser(at("10"), nil)
	c.patterns = m.patterns()
	for node, want := range map[string]int{"node:east": 1, "node:west": 1, "node:other": 2, "node:both": 2} {
		var uncertain bool
		next := c.nextStops(stop{party{node, api.RoleFront}, 30080}, &uncertain)
		if len(next) != want || uncertain != (node == "node:both") || node == "node:east" && next[0].service != "checkout" {
			t.Errorf("%s leads to %v", node, next)
		}
	}
}
