package report

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestExportsShowAnOutageBehindAProxyOnce(t *testing.T) {
	open := api.Coverage{To: time.Unix(100, 0)}
	failures := api.Failures{TotalFailing: 1, Failing: []api.Failing{
		{Caller: "px", Callee: "checkout", Flows: 9, Failed: 9, Confirmed: true, Relay: true, Behind: []string{"mobile"}},
	}}
	edges := []api.Edge{{Caller: "mobile", Callee: "checkout", Via: []string{"px"}, Flows: 8, Confirmed: true, Provisional: true}}
	relays := []api.Relay{{Caller: "px", Callee: "checkout", Flows: 9, Failed: 9, Confirmed: true, Provisional: true}}
	hit := []api.Dependent{{Service: "mobile", Path: []string{"mobile", "checkout"}, Certainty: api.Confirmed, Flows: 8, Behind: "px"}}
	for view, g := range map[string]*Graph{
		"caller": EdgeGraph("", &api.EdgesAnswer{Coverage: open, Total: 1, Edges: edges, Failures: failures}),
		"callee": EdgeGraph("checkout", &api.EdgesAnswer{Coverage: open, Total: 1, Edges: edges, Relays: relays, Failures: failures}),
		"blast":  BlastGraph(&api.BlastAnswer{Coverage: open, Confirmed: hit, Failures: failures}),
	} {
		var got []string
		for _, l := range g.links {
			got = append(got, fmt.Sprintf("%s %s %v %d/%d %s", l.kind, l.caller, l.via, l.failed, l.flows, l.state))
		}
		want := []string{"edge mobile [px] 0/8 provisional", "hit mobile [px] 0/0 provisional", "relay px [] 9/9 provisional"}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("the %s's export has %q", view, got)
		}
	}
}

func TestAnExportCallsNobodyHitForFailuresThatMayBeChance(t *testing.T) {
	stray := api.Failing{Caller: "px", Callee: "checkout", Flows: 10, Failed: 1, Confirmed: true, Inconclusive: true, Relay: true, Behind: []string{"mobile"}}
	if g := EdgeGraph("checkout", &api.EdgesAnswer{Failures: api.Failures{Failing: []api.Failing{stray}}}); slices.ContainsFunc(g.links, func(l link) bool { return l.kind == "hit" }) {
		t.Error(g.links)
	}
}
