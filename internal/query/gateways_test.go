package query

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestAGatewaysOwnCallIsInTheRadiusByEveryPath(t *testing.T) {
	for name, c := range map[string]struct {
		calls func(*querytest.Node)
		want  string
	}{
		"through a proxy": {func(n *querytest.Node) {
			relayed(n, 200, 10, "gw", "lb")
			relayed(n, 200, 10, "lb", "checkout")
		}, "[gw>checkout:possible web>gw>checkout:possible]"},
		"through a proxy further out": {func(n *querytest.Node) {
			n.Add(0, ago(200), 10, "cart", "checkout")
			relayed(n, 200, 10, "gw", "lb")
			relayed(n, 200, 10, "lb", "cart")
		}, "[cart>checkout:confirmed gw>cart>checkout:possible web>gw>cart>checkout:possible]"},
		"rejected at a front": {func(n *querytest.Node) {
			n.Lease(api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: "lb", Port: 80, Backend: "checkout"})
			relayed(n, 200, 10, "gw", "lb").Fail(10)
		}, "[gw>checkout:confirmed web>gw>checkout:possible]"},
		"stopped": {func(n *querytest.Node) { relayed(n, 900, 10, "gw", "checkout") }, "[gw>checkout:quiet web>gw>checkout:possible]"},
		"stopped further out": {func(n *querytest.Node) {
			n.Add(0, ago(200), 10, "cart", "checkout")
			relayed(n, 900, 10, "gw", "cart")
		}, "[cart>checkout:confirmed gw>cart>checkout:quiet web>gw>cart>checkout:possible]"},
		"only carried for a caller that has stopped": {func(n *querytest.Node) {
			n.Add(0, ago(900), 10, "mobile", "gw", "checkout")
			relayed(n, 900, 10, "gw", "checkout")
		}, "[mobile>checkout:quiet]"},
		"only carried for a caller that now calls directly": {func(n *querytest.Node) {
			n.Add(0, ago(900), 10, "mobile", "gw", "checkout")
			relayed(n, 900, 10, "gw", "checkout")
			n.Add(0, ago(200), 10, "mobile", "checkout")
		}, "[mobile>checkout:confirmed]"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newShop()
			giveRole(n, "gw", api.RoleGateway)
			n.Add(0, ago(200), 10, "web", "gw", "search")
			relayed(n, 200, 10, "gw", "search")
			c.calls(n)
			a := blastOf(t, n, Filter{Callee: "checkout"})
			want(t, showPaths(slices.Concat(a.Confirmed, a.Doubtful)), c.want)
		})
	}
}

func TestAPossibleCallerIsInEveryRadiusThoughItsRelayIsOlderThanTheRange(t *testing.T) {
	n := newShop()
	giveRole(n, "lb", api.RoleProxy)
	n.Add(0, ago(200), 10, "cart", "checkout")
	n.Add(0, ago(200), 10, "web", "lb").Unresolved = true
	relayed(n, 900, 10, "lb", "cart")
	want(t, showPaths(blastOf(t, n, Filter{Callee: "cart"}).Doubtful), "[web>cart:possible]")
	want(t, showPaths(blastOf(t, n, Filter{Callee: "checkout"}).Doubtful), "[web>cart>checkout:possible]")
}
