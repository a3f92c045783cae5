package query

import (
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/tools/report"
	"github.com/leasemap/leasemap/wire"
)

func TestARejectedOnlyCallerIsExplainedByItsRejectedCalls(t *testing.T) {
	n := newFronted()
	lead(n, "shop/vip", 81, "shop/search")
	for _, port := range []uint16{80, 81} {
		on(port, n.Add(0, ago(200), 10, "web", "shop/vip")).Fail(10)
		key := hop.NewKey(hop.NewParty(n.ID("web"), hop.Plain), hop.NewParty(n.ID("shop/vip"), hop.VirtualIP), port)
		n.Raw.Flows = append(n.Raw.Flows, join.Sample{Hop: key, Flow: wire.Flow{Time: int64(ago(200)), DstPort: port, Failed: true}})
	}
	n.Parts[1].Rows, n.Parts[0].Rows = n.Parts[0].Rows[2:], n.Parts[0].Rows[:2]
	a := ask(t, func(done func(*api.ExplainAnswer, *api.Error)) {
		engineOf(n).Explain(Filter{Caller: "web", Callee: "shop/orders", Limit: 10}, done)
	})
	want(t, []any{len(a.Edges), a.Failing[0].Callee, len(a.Samples), a.Samples[0].Dst.Port()}, "[0 shop/vip 1 80]")
	text := report.NewPage(report.Options{})
	text.Explain("web", "shop/orders", a)
	want(t, []bool{strings.Contains(text.String(), "such edge"), strings.Contains(text.String(), "rejected on the way, at shop/vip")}, "[false true]")
}

func TestRejectedCallsAreExplainedForTheBackendOfTheirTime(t *testing.T) {
	n := newFronted()
	n.Lease(api.Event{Kind: api.Route, Time: ago(160).UTC(), Service: "shop/vip", Port: 80, Backend: "shop/search", BackendPort: 80})
	on(80, n.Add(0, ago(200), 12, "web", "shop/vip")).Fail(12)
	on(80, n.Add(0, ago(130), 30, "web", "shop/vip")).Fail(30)
	for callee, flows := range map[string]string{"shop/orders": "12", "shop/search": "30"} {
		a := ask(t, func(done func(*api.ExplainAnswer, *api.Error)) {
			engineOf(n).ExplainBy(Filter{Caller: "web", Callee: callee, Limit: 10}, api.ByPort, 0, done)
		})
		want(t, a.Breakdown.EdgeFlows, flows)
	}
}
