package control

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Forty sources that were passed over each open an epoch, and list their claims in three requests.
func BenchmarkManySourcesListAtOnce(b *testing.B) {
	const sources, requests, each = 40, 3, 10_000
	var spent, longest time.Duration
	for b.Loop() {
		s := newScenario(b)
		for n := range byte(sources) {
			scope := api.LeaseScope{Prefixes: []netip.Prefix{netip.PrefixFrom(netip.AddrFrom4([4]byte{10, n, 0, 0}), 16)}}
			s.send(api.LeaseRequest{Source: fmt.Sprint("s", n), LeaseScope: scope, CompleteBefore: at(s.now)})
		}
		s.keepUp(240, "live")
		timed := func(req api.LeaseRequest) api.LeaseResponse {
			data, _ := encodeLeases(s.table, &req, sec(s.now), 0)
			began := time.Now()
			answer, refusal := DecodeLeaseResult(s.commit(data))
			if spent, longest = spent+time.Since(began), max(longest, time.Since(began)); refusal != nil || len(answer.TooLateClaims) > 0 {
				b.Fatal(refusal, len(answer.TooLateClaims))
			}
			return answer
		}
		for n := range byte(sources) {
			req := api.LeaseRequest{Source: fmt.Sprint("s", n)}
			req.Epoch = timed(api.LeaseRequest{Source: req.Source, Open: true, Run: "again", Clock: at(s.now)}).Epoch
			for req.Revision = 1; req.Revision <= requests; req.Revision++ {
				req.Claims = req.Claims[:0]
				for i := range each {
					i += each * int(req.Revision)
					req.Claims = append(req.Claims, api.Claim{
						Address: api.Range(netip.AddrFrom4([4]byte{10, n, byte(i >> 8), byte(i)})), Workload: fmt.Sprint("pod-7d9f8b6c5-", n, "-", i),
						Service: fmt.Sprint("svc-", i%9000), Sure: api.Period{From: at(1100)},
					})
				}
				if req.Revision == requests {
					req.CompleteBefore = at(s.now)
				}
				timed(req)
			}
		}
	}
	b.ReportMetric(float64(b.N*sources*requests*each)/spent.Seconds(), "claims/s")
	b.ReportMetric(longest.Seconds()*1e3, "longest-ms")
}
