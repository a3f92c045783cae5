package control

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
)

// After the backup, east may have told the old cluster of a wider scope, and leased host 4.
func TestASourcePassedOverBeforeItListsHasEveryAddressUntilItStatesItsScope(t *testing.T) {
	s := twoSources(t)
	office := api.Event{Kind: api.Acquire, Time: at(1005), Prefix: netip.MustParsePrefix("10.0.0.0/24"), Workload: "office", Service: "office"}
	s.send(api.LeaseRequest{Source: "west", Events: []api.Event{office}})
	s = s.restoreAt(1000, 1100).endPause()
	s.send(api.LeaseRequest{Source: "west", Events: []api.Event{office}, Listed: s.RestoredAt.UTC(), CompleteBefore: at(1005)}) // A replay doubts no range.
	s.keepUp(300, "west")
	s.wantDoubted(1050, 0, 1, 2, 3, 4, 5, 6, 7)
	tenant := leased(1040, 4, "job")
	s.send(api.LeaseRequest{Source: "east", Events: []api.Event{leased(990, 0, "cart"), tenant}, Listed: s.RestoredAt.UTC(), CompleteBefore: at(1004)})
	s.wantHolders(1050, "cart", "office", "office", "office", "job")
	if s.noticed(LeaseTooLate) {
		t.Errorf("the notices are %+v", s.Notices)
	}
	s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/29")}})
	s.keepUp(5, "east", "west")
	s.keepUp(300, "west")
	if far := address.From(address.Shared, host(9)); len(s.doubters(far, s.now-10)) > 0 || s.table.Doubts() == nil {
		t.Error("its next silence is not bounded by the scope that it has stated since")
	}
}

func TestAnEpochLosesTimeToARestoreOnlyUntilItsSourceHasPassedThat(t *testing.T) {
	for progress, want := range map[int][]string{900: {"", ""}, 1500: {"spare", "office"}, 2005: {"spare", "office"}} {
		s := emptyCluster(t, 1002, "kube")
		s.listClaims("static", 900, staticLines(0)...)
		s.listClaims("kube", 900)
		s = s.restoreAt(800, 2000)
		s.run(5)
		s.listClaims("static", 900, staticLines(0)...)
		s.listClaims("kube", progress)
		s.run(10)
		s.listClaims("kube", s.now)
		s.wantHolders(1000, "", "")
		s.wantHolders(s.now-1, want...)
	}
}
