package report

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAnExportHasUnrelayedCallersAndCountsALateCallOnce(t *testing.T) {
	g := EdgeGraph("checkout", &api.EdgesAnswer{
		Failures: api.Failures{Unrelayed: []api.Unrelayed{{Caller: "web", Callee: "checkout", Behind: "gateway"}}, TotalUnrelayed: 1},
		Late:     []api.LateHop{{Caller: "web", Callee: "checkout", Via: []string{"gateway"}, Flows: 1}, {Caller: "gateway", Callee: "checkout", Flows: 1, Relay: true}}, TotalLate: 3,
	})
	var got []string
	for _, l := range g.links {
		got = append(got, l.caller+" "+l.kind)
	}
	if fmt.Sprint(got) != "[web hit web late gateway late_relay]" || len(g.Warnings) != 1 || g.Warnings[0].Code != warnHidden {
		t.Errorf("got %q and %v", got, g.Warnings)
	}
}
