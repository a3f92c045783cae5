package query

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

var settledRange = Range{From: ago(500).UTC(), To: ago(200).UTC()}

func TestADoublingThatChanceCouldGiveIsNotSure(t *testing.T) {
	n := newShop()
	for caller, flows := range map[string][2]int64{"cart": {10, 24}, "web": {100, 240}} {
		n.Add(0, ago(600), flows[0], caller, "checkout")
		n.Add(0, ago(300), flows[1], caller, "checkout")
	}
	want(t, changesIn(changesOf(t, n, Filter{Callee: "checkout", Range: settledRange})), "[cart:up? web:up]")
}

func TestAProxysOldCallerIsNotNewOnceItStopsRelaying(t *testing.T) {
	n := newShop()
	giveRole(n, "lb", api.RoleProxy)
	n.Add(0, ago(600), 10, "cart", "lb", "checkout")
	n.Add(0, ago(300), 10, "cart", "lb").Unresolved = true
	n.Add(0, ago(300), 10, "web", "lb").Unresolved = true
	want(t, changesIn(changesOf(t, n, Filter{Callee: "lb", Range: settledRange})), "[cart:gone web:new]")
}

func TestAComparisonShowsWhereAProxysCallersWent(t *testing.T) {
	for name, c := range map[string]struct {
		filter   Filter
		flows    int64
		relaying bool
	}{
		"of the caller":                   {Filter{Caller: "cart"}, 60, true},
		"of all":                          {Filter{}, 60, true},
		"of a proxy with a second callee": {Filter{Callee: "lb"}, 60, true},
		"of a proxy that is much busier":  {Filter{Callee: "lb"}, 1200, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newShop()
			giveRole(n, "lb", api.RoleProxy)
			n.Add(0, ago(600), 60, "cart", "lb", "checkout")
			n.Add(0, ago(300), c.flows, "cart", "lb").Unresolved = true
			if c.relaying {
				relayed(n, 300, c.flows, "lb", "checkout")
				relayed(n, 300, 1, "lb", "search")
			}
			c.filter.Range = settledRange
			want(t, changesIn(changesOf(t, n, c.filter)), "[cart:gone cart:new]")
		})
	}
}
