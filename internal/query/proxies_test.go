package query

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func refuse(n *querytest.Node, at int, proxy string) {
	refused := n.Add(0, ago(at), 10, "web", proxy)
	refused.Unresolved = true
	refused.Fail(10)
}

func TestProxiesThatAllCallEachOtherStillLeadToTheirBackend(t *testing.T) {
	names := []string{"web", "db"}
	for i := range 14 {
		names = append(names, fmt.Sprint("lb", i))
	}
	n := querytest.New(1, names...)
	for i, proxy := range names[2:] {
		n.Lease(api.Event{Kind: api.Acquire, Time: ago(7000).UTC(), Address: netip.AddrFrom4([4]byte{10, 9, 0, byte(i)}), Workload: proxy, Service: proxy, Role: api.RoleProxy})
		for _, other := range names[2:] {
			relayed(n, 900, 1, proxy, other)
		}
	}
	relayed(n, 900, 1, "lb13", "db")
	refuse(n, 200, "lb0")
	f := edgesOf(t, n, Filter{Callee: "db"}).Failing
	want(t, []any{len(f), f[0].Uncertain, f[0].Targets}, "[1 true [db]]")
}
