package allclear

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

func (h *loggedHistory) span(from, to int, r api.Request) {
	r.Src, r.Dst, r.Sampled = netip.AddrPortFrom(address(from), 0), netip.AddrPortFrom(address(to), 80), true
	r.Backend = r.Dst
	h.logLine(r)
}

// trace has the shop's cart, which calls checkout itself, and its web, which calls the ingress, send five spans a second.
func (s *shop) trace() {
	s.After(time.Second, s.trace)
	for range 5 {
		r := api.Request{Status: 200, Seconds: 0.01}
		s.serve(&r)
		s.span(cart, checkout, r)
		s.span(web, ingress, r)
	}
}

func (s *shop) outages() []api.Outage {
	f := query.OutageFilter{Filter: query.Filter{Range: query.Range{From: s.Now().Add(-time.Hour), To: s.Now()}}}
	return answer(s.cluster, func(e *query.Engine, done func(*api.OutagesAnswer, *api.Error)) { e.Outages(f, done) }).Outages
}

func TestSpansEndAsRecomputed(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		h := startLogged(t, seed, slices.Concat(tenants, tenants[3:9]))
		start := h.Now()
		h.After(h.Between(0, 2*time.Minute), func() { h.crash(1, 20*time.Second) })
		for h.Now().Before(start.Add(2*time.Minute - time.Second)) {
			if h.record(); h.Chance(0.3) {
				h.request()
			}
			for range 4 {
				h.span(h.Rand.IntN(historyAddresses), h.Rand.IntN(historyAddresses), api.Request{
					Status: [...]uint16{200, 101, 500}[h.Rand.IntN(3)], Seconds: [...]float64{0, 0.25, 0.251, 1, 1.5, 64, 65}[h.Rand.IntN(7)],
				})
			}
			if h.Chance(0.15) {
				h.lease(h.Rand.IntN(historyAddresses), tenants[h.Rand.IntN(len(tenants))], h.Between(0, maxLateness-5*time.Second))
			}
			h.Run(h.Between(1, 600*time.Millisecond))
		}
		h.Run(5 * time.Minute)
		want, counted, sent := h.truth.Result(), int64(0), int64(0)
		for at := start; at.Before(start.Add(2 * time.Minute)); at = at.Add(recompute.WindowLength) {
			all := query.Filter{Range: query.Range{From: at, To: at.Add(recompute.WindowLength)}}
			hops, edges := answer(h.cluster, func(e *query.Engine, done func(*api.HopsAnswer, *api.Error)) { e.Hops(all, done) }), h.edges(all)
			sum := want.Sum(all.From, all.To)
			if diff := sum.Diff(recompute.FromAnswers(*hops, *edges)); len(diff) > 0 || !edges.IsFinal() {
				t.Fatalf("seed %d, at %v, final before %v: %q", seed, at, edges.FinalBefore, diff)
			}
			for _, n := range sum.Requests {
				counted += n
			}
			sent += h.ended[at.Unix()]
		}
		if counted < 1000 || counted == sent {
			t.Errorf("seed %d: %d of %d requests count, so either few were checked or no log covered a span", seed, counted, sent)
		}
	}
}

func TestSpansShowErrorsButNoVolumeAndYieldToLogs(t *testing.T) {
	s := newShop(t)
	s.trace()
	s.Run(time.Minute)
	recent := query.Range{From: s.Now().Add(-40 * time.Second), To: s.Now().Add(-10 * time.Second)}
	var got []string
	for _, e := range s.edges(query.Filter{Range: recent}).Edges {
		if e.Requests > 0 {
			got = append(got, fmt.Sprint(e.Caller, ">", e.Callee, " ", e.Requests, " ", e.Sampled, " ", e.RequestRate))
		}
	}
	slices.Sort(got)
	if want := []string{"cart>checkout 150 150 0", "mobile>checkout 150 0 5", "recs>catalog 150 0 5", "web>catalog 150 0 5", "web>checkout 150 0 5"}; !slices.Equal(got, want) {
		t.Errorf("the requests are %q, want %q", got, want)
	}
	changes := answer(s.cluster, func(e *query.Engine, done func(*api.ChangesAnswer, *api.Error)) {
		e.Changes(query.Comparison{Filter: query.Filter{Range: recent}, Base: query.Range{From: recent.From.Add(-time.Minute), To: recent.To.Add(-time.Minute)}, Factor: query.DefaultFactor}, done)
	})
	if all := slices.Concat(changes.New, changes.Changed, changes.Vanished, changes.Doubtful.New, changes.Doubtful.Changed); len(all) > 0 {
		t.Errorf("tracing was turned on, and that shows as %+v", all)
	}
	s.Run(time.Minute) // Only a settled window shows a new path.
	s.serve = func(r *api.Request) { r.Status = 500 }
	s.Run(20 * time.Second)
	s.wantVictims(query.Filter{}, "cart>checkout true []", "mobile>checkout true []", "web>checkout true []")
}
