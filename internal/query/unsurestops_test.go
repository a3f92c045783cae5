package query

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAServiceThatWasRetiredLaterIsNotGoneInAnArchivedRange(t *testing.T) {
	for released, warns := range map[int]string{1100: "true", 500: "false"} {
		n := newUnrelayed(func(at int) bool { return at%600 == 0 })
		n.Lease(api.Event{Kind: api.Release, Time: ago(released).UTC(), Address: netip.MustParseAddr("10.0.0.1"), Workload: "w-1"})
		n.Table.Archive(ago(released-10), 0)
		a := edgesOf(t, n, Filter{Callee: "checkout", Range: Range{To: ago(700).UTC()}})
		want(t, hasCode(a.Coverage, api.WarnNotRelayed), warns)
	}
}

// A second pass would see the lease that comes after the first.
func TestOnePassOverTheLeasesServesAllOfASearchsServices(t *testing.T) {
	n := newShop()
	search := func() *relaySearcher {
		return &relaySearcher{legFinder: newLegFinder(n.Table, ago(130).Window()), final: ago(120).Window()}
	}
	s := search()
	want(t, s.mayServe(n.ID("checkout")), "true")
	giveRole(n, "newcomer", api.RoleService)
	want(t, []bool{s.mayServe(n.ID("cart")), s.mayServe(n.ID("newcomer")), search().mayServe(n.ID("newcomer"))}, "[true false true]")
}
