package web_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestThePageShowsRequests(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeAccessLog, []story{
		{"a log names the callers behind a gateway, and their errors", loggedCallers},
		{"the page says where it sees only connections", unloggedCallers},
		{"rates and the timeline count requests", requestRates},
		{"a surge of requests is a change", requestChanges},
		{"an edge's requests are broken down", requestBreakdown},
	})
}

// writeAccessLog sends ten minutes of calls through a gateway. In the last one, checkout gives mobile errors and recs gets busy.
func (f *fleet) writeAccessLog() {
	events := []api.Event{f.deploy("ingress", api.RoleGateway)}
	for _, name := range []string{"checkout", "catalog", "web", "mobile", "recs", "socket", "cart", "db"} {
		events = append(events, f.deploy(name, api.RoleService))
	}
	var flows []api.Flow
	var lines []api.Request
	at := func(service string) netip.AddrPort { return netip.AddrPortFrom(f.addresses[service], 80) }
	for ago := 10 * time.Minute; ago > 0; ago -= 10 * time.Second {
		now := f.settled.Add(-ago)
		for _, pair := range [][2]string{{"web", "ingress"}, {"mobile", "ingress"}, {"recs", "ingress"}, {"socket", "ingress"}, {"ingress", "checkout"}, {"ingress", "catalog"}, {"cart", "checkout"}, {"checkout", "db"}} {
			flows = append(flows, f.calls(3, now, pair[0], pair[1], 80)...)
		}
		for i, pair := range [][2]string{{"recs", "catalog"}, {"mobile", "checkout"}, {"web", "checkout"}} {
			line := api.Request{Time: now, Src: at(pair[0]), Dst: at("ingress"), Backend: at(pair[1]), Status: 200}
			if pair[0] == "mobile" && ago <= time.Minute {
				line.Status = 500
			}
			if pair[0] == "recs" && ago <= time.Minute {
				lines = append(lines, slices.Repeat([]api.Request{line}, 90)...)
			}
			lines = append(lines, slices.Repeat([]api.Request{line}, 10*(i+1))...)
		}
	}
	f.sendLeases(events...)
	batch := api.FlowRequest{Source: "log", Run: "1", Seq: 1, CompleteBefore: f.settled, Requests: lines}
	if err := f.client.Post(f.tb.Context(), "/v1/flows", batch, new(api.FlowResponse)); err != nil {
		f.tb.Fatal(err)
	}
	f.sendFlows(flows)
}

func loggedCallers(s scene) {
	page := s.open("?service=checkout")
	page.WantRows("confirmed-callers", "web", "mobile", "cart")
	page.WantText("#confirmed-callers", " requests")
	page.WantRows("failing-callers", "mobile")
	page.WantText("#failing-callers", "errors")
	page.WantText("#failing-callers td.since", s.ago(time.Minute))
	page.WantRows("possible-callers", "socket")
	page.WantText("#unlikely-callers", "Unlikely")
	page.Press("3")
	page.WantAll(".box.failing .name", "mobile")
}

func unloggedCallers(s scene) {
	s.open("?service=checkout").WantText("#unlogged-callers", "No access log shows cart:")
	s.open("?service=db").WantText("#unlogged-callers", "No access log shows these calls")
}

func requestRates(s scene) {
	page := s.open("?service=checkout" + s.past())
	page.WantText(".timeline .caption", "Requests in · peak 5/s · filled: errors")
	page.WantText(".timeline .caption", "Flows in · peak 0.30/s")
	page.WantTrue(`!!document.querySelector(".traffic.requests .failed") && !document.querySelector(".traffic.flows .failed")`)
	page.WantAll("#confirmed-callers td.now", "3 req", "2 req", "0.30")
	page.WantText(".hub", "5 requests/s in")
	page.WantNothingCutOff("requests")
}

func requestChanges(s scene) {
	page := s.open("?service=catalog&view=changes" + s.past())
	page.WantRows("changed-callers", "recs")
	page.WantText("#changed-callers", "10 req")
}

func requestBreakdown(s scene) {
	page := s.open("?view=explain&caller=mobile&callee=checkout" + s.past())
	page.WantText("#request-breakdown", "120 of its 120 requests")
	page.WantText("#request-shares-callees", "100.0% errors")
}
