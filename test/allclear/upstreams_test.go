package allclear

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
)

// Two services lose their backends at once. Web makes as many requests to each, by an upstream for each or by one for both.
func TestErrorsWithNoBackendAreInOneRowForEachUpstream(t *testing.T) {
	const web, ingress = 0, 1
	for upstreams, want := range map[[2]string][]string{{"a", "b"}: {"[cart] 300", "[checkout] 300"}, {"a", "a"}: {"[cart checkout] 600"}} {
		h := startLogged(t, *firstSeed, []api.Event{{Service: "web"}, {Service: "ingress", Role: api.RoleGateway}, {Service: "cart"}, {Service: "checkout"}})
		at := func(i int) netip.AddrPort { return netip.AddrPortFrom(address(i), 80) }
		start := h.Now()
		for step := range 5 * 240 {
			h.Run(100 * time.Millisecond)
			for i, upstream := range upstreams {
				r := api.Request{Src: at(web), Dst: at(ingress), Upstream: upstream, Status: 503}
				if step < 5*180 {
					r.Backend, r.Status = at(2+i), 200
				}
				h.logLine(r)
			}
			h.Run(100 * time.Millisecond)
		}
		h.Run(10 * time.Second)
		var got []string
		for _, f := range h.edges(query.Filter{Range: query.Range{From: start, To: h.Now()}, Caller: "web"}).Failing {
			got = append(got, fmt.Sprint(f.Targets, " ", f.Errors))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("with the upstreams %q, the rows are %q, want %q", upstreams, got, want)
		}
	}
}
