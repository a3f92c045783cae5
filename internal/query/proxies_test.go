package query

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func refuse(n *querytest.Node, at int, proxy string) {
	refused := n.Add(0, ago(at), 10, "web", proxy)
	refused.Unresolved = true
	refused.Fail(10)
}

func warnsOfTarget(t *testing.T, n *querytest.Node, callee string) bool {
	t.Helper()
	return slices.Contains(codes(edgesOf(t, n, Filter{Callee: callee}).Warnings), api.WarnTargetUnknown)
}

func TestAProxysRefusalsAreForItsBackendHoweverLongItHasBeenIdle(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	n.Add(0, ago(6000), 10, "web", "lb", "shop/orders")
	relayed(n, 6000, 10, "lb", "shop/orders")
	refuse(n, 200, "lb")
	refuse(n, 10, "lb")
	wantRows(t, n, "[web>lb 10/10 true []]", everyView...)
	want(t, []any{warnsOfTarget(t, n, "shop/orders"), troubleIn(t, n, "shop/orders"), troubleIn(t, n, "shop/search")}, "[false failing absent]")
}

func TestAProxysRefusalsAreForWhatItsPortLastLedTo(t *testing.T) {
	for _, carried := range []int{250, 900, 6000} {
		n := newShop()
		giveRole(n, "lb", api.RoleProxy)
		for at, backend := range map[int]string{carried + 100: "cart", carried: "checkout"} {
			n.Add(0, ago(at), 10, "web", "lb", backend)
			relayed(n, at, 10, "lb", backend)
		}
		relayed(n, carried-20, 1, "lb", "search")
		refuse(n, 200, "lb")
		f := edgesOf(t, n, Filter{Callee: "checkout"}).Failing
		want(t, []any{len(f), f[0].Failed, f[0].Callee, f[0].Targets}, "[1 10 lb [checkout]]")
		want(t, []int{edgesOf(t, n, Filter{Callee: "cart"}).TotalFailing, edgesOf(t, n, Filter{Callee: "search"}).TotalFailing}, "[0 0]")
	}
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
	want(t, warnsOfTarget(t, n, "db"), "true")
}
