package e2e

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestErrorsThatAnotherRegionLoggedAtAMiddleboxWarnItsBackends(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	backends := map[string]string{"gateway": "billing", "proxy": "stock"}
	var lines []api.Request
	for middlebox, backend := range backends {
		s.calls(1, west, "web", east.host(middlebox), 0, 120, false)
		s.calls(1, east, middlebox, east.host(backend), 0, 120, false)
		src, dst := netip.AddrPortFrom(west.host("web"), 40_000), netip.AddrPortFrom(east.host(middlebox), 443)
		for second := range 120 {
			lines = append(lines, api.Request{Time: s.at(second), Src: src, Dst: dst, Backend: dst, Status: 503, Sidecar: true})
		}
	}
	ok[api.FlowResponse](west.cluster, "/v1/flows", api.FlowRequest{Source: "log", Run: "1", Seq: 1, Requests: lines, CompleteBefore: s.start})
	s.send(240, all...)
	ok[api.FlowResponse](west.cluster, "/v1/flows", api.FlowRequest{Source: "log", Run: "1", Seq: 2, CompleteBefore: s.at(240)})
	for middlebox, backend := range backends {
		for _, r := range all {
			a := r.finalEdges(during(s.start, s.at(120)) + "&callee=" + backend)
			if !strings.Contains(warningOf(a.Coverage, api.WarnTargetUnknown), "Calls have failed at "+middlebox) {
				t.Errorf("%s's answer about %s warns of %v", r.name, backend, a.Warnings)
			}
			// Nothing shows which backend they were for, so the rows are the middlebox's.
			wantRows(t, r.name+"'s failures of "+backend, failingRows(a.Failures))
			a = r.finalEdges(during(s.start, s.at(120)) + "&callee=" + middlebox)
			wantRows(t, r.name+"'s failures of "+middlebox, failingRows(a.Failures), "web@west>"+middlebox+"@east ongoing=true behind=[] targets=[]")
		}
	}
}
