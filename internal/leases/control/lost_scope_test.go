package control

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// After the backup, east may have told the old cluster of a wider scope, and leased host 4.
func TestASourcePassedOverBeforeItListsDoubtsRangesBeyondItsRestoredScope(t *testing.T) {
	s := twoSources(t)
	office := api.Event{Kind: api.Acquire, Time: at(1005), Prefix: netip.MustParsePrefix("10.0.0.0/24"), Workload: "office", Service: "office"}
	s.send(api.LeaseRequest{Source: "west", Events: []api.Event{office}})
	s = s.restoreAt(1000, 1100).endPause()
	s.send(api.LeaseRequest{Source: "west", Events: []api.Event{office}, Listed: s.RestoredAt.UTC(), CompleteBefore: at(1005)}) // A replay doubts no range.
	s.keepUp(300, "west")
	s.wantDoubted(1050, 0, 1, 2, 3) // Host 4 is fixed, so east's listing would come too late for it.
	s.wantHolders(1050, "cart", "", "", "", "")
	s.wantHolders(s.now, "cart", "office", "office", "office", "office")
}

func TestAnEpochLosesTimeToARestoreOnlyUntilItsSourceHasPassedThat(t *testing.T) {
	for progress, want := range map[int][]string{1500: {"", ""}, 2005: {"spare", "office"}} {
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
