package report

import (
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAnExportByTeamGivesPossibleCallersACallee(t *testing.T) {
	g := EdgeGraph("", &api.EdgesAnswer{TotalPossible: 1, PossibleCallers: []api.PossibleCaller{{Caller: "web", Via: "gw"}}})
	if len(g.links) != 1 || g.links[0].callee != api.Wildcard {
		t.Errorf("got %+v", g.links)
	}
}

func TestABreakdownSaysWhenItsVersionsAreAMiddleboxes(t *testing.T) {
	for _, via := range [][]string{nil, {"gw", "lb"}} {
		p := NewPage(Options{})
		p.Explain("cart", "db", &api.ExplainAnswer{
			Edges:     []api.Edge{{Caller: "cart", Callee: "db", Via: via, Flows: 5}},
			Breakdown: &api.Breakdown{By: api.ByVersion, Flows: 5, EdgeFlows: 5, Callees: []api.Share{{Key: "1.27", Flows: 5}}},
		})
		if said := strings.Contains(p.String(), "TO is the version of gw. To get that of db, explain lb > db."); said != (via != nil) {
			t.Errorf("via %v:\n%s", via, p.String())
		}
	}
}
