package allclear

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/internal/tools/recompute/rejudge"
	"github.com/leasemap/leasemap/wire"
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

func newTracedShop(t *testing.T) *shop {
	t.Helper()
	s := newShop(t)
	s.trace()
	s.Run(3 * time.Minute)
	return s
}

func (s *shop) outages() []api.Outage {
	f := query.OutageFilter{Filter: query.Filter{Range: query.Range{From: s.Now().Add(-time.Hour), To: s.Now()}}}
	return answer(s.cluster, func(e *query.Engine, done func(*api.OutagesAnswer, *api.Error)) { e.Outages(f, done) }).Outages
}

func (s *shop) setSlowAfter(value string) {
	s.t.Helper()
	answer(s.cluster, func(_ *query.Engine, done func(*api.SettingChanged, *api.Error)) {
		s.viaAny(func(m *member) {
			m.node.ChangeSetting(api.SettingChange{Name: "slow-after:checkout", Value: value}, func(c api.SettingChanged, refusal *api.Error) { done(&c, refusal) })
		})
	})
}

func TestSpansAndDurationsEndAsRecomputed(t *testing.T) {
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
					Status: [...]uint16{200, 101, 500}[h.Rand.IntN(3)], Stream: h.Chance(0.1), Seconds: [...]float64{0, 0.25, 0.251, 1, 1.5, 64, 65}[h.Rand.IntN(7)],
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

func TestSlowRepliesAreAnOutageOfTheirService(t *testing.T) {
	s := newTracedShop(t)
	began := s.Now()
	s.serve = func(r *api.Request) { r.Seconds = 1.5 }
	s.Run(30 * time.Second)
	s.wantVictims(query.Filter{}, "cart>checkout true []", "mobile>checkout true []", "web>checkout true []")
	s.wantRadius("checkout", map[string]string{"web": "confirmed failing", "mobile": "confirmed failing", "cart": "confirmed failing", "socket": "possible "})
	for _, d := range s.blast(query.Filter{Callee: "checkout"}, 3).Ranked.Services {
		if hurt := d.Service != "socket"; hurt != (d.Trouble == api.CallFailing && d.RecentSlow > 0 && d.RecentErrors == 0) {
			t.Errorf("the radius has %+v", d)
		}
	}
	if all := s.outages(); len(all) != 1 || all[0].Kind != api.OutageSlow || all[0].Service != "checkout" || !all[0].Pages || !all[0].Since.Equal(began) {
		t.Fatalf("the outages are %+v", all)
	}
	for _, f := range s.edges(query.Filter{}).Failing {
		if f.Kind != api.OutageSlow || f.Errors > 0 || f.Slow < 100 || f.RecentSlow < 100 {
			t.Errorf("a victim's row is %+v", f)
		}
	}
	s.Run(30 * time.Second)
	s.serve = func(*api.Request) {}
	s.Run(5 * time.Minute)
	for _, e := range s.edges(query.Filter{Callee: "checkout", Range: query.Range{From: began.Add(-time.Minute), To: s.Now()}}).Edges {
		if e.Slow != 300 || e.SlowAfterSeconds != 1 || e.Durations[3] != 300 {
			t.Errorf("an edge has not 300 slow requests: %+v", e)
		}
	}
	s.truth.CountPorts = true
	judged := rejudge.Judge(s.truth, s.truth.Result(), s.Now().Add(-3*time.Minute), "")
	if diff := judged.Diff(s.outages()); diff.Compared != 1 || len(diff.Differences) > 0 {
		t.Errorf("the recomputed outages compare as %+v", diff)
	}
}

func TestOnlyRequestsFarOverTheirUsualDurationAreSlow(t *testing.T) {
	for name, c := range map[string]struct {
		usually, then float64
		status        uint16
		stream        bool
		setting       string
		// few has only every 30th request take that long.
		few, outage, slow bool
	}{
		"always slow":      {usually: 3, then: 3},
		"far slower":       {usually: 3, then: 20, outage: true, slow: true},
		"a few":            {usually: 0.01, then: 3, few: true, slow: true},
		"WebSockets":       {usually: 0.01, then: 30, status: 101},
		"streams":          {usually: 0.01, then: 30, stream: true},
		"set to never":     {usually: 0.01, then: 30, setting: "never"},
		"set to be lax":    {usually: 0.01, then: 7, setting: "8s"},
		"set to be strict": {usually: 0.01, then: 0.3, setting: "250ms", outage: true, slow: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := &shop{loggedHistory: startLogged(t, 1, []api.Event{{Service: "cart"}, {Service: "checkout"}})}
			if c.setting != "" {
				s.setSlowAfter(c.setting)
			}
			play := func(seconds int, took float64) {
				for i := range seconds * 5 {
					r := api.Request{Status: 200, Seconds: c.usually}
					if took != c.usually && (!c.few || i%30 == 0) {
						r = api.Request{Status: cmp.Or(c.status, 200), Seconds: took, Stream: c.stream}
					}
					s.span(0, 1, r)
					s.probes[0].seen = append(s.probes[0].seen, wire.FlowFrom(api.Flow{Time: s.Now(), Src: netip.AddrPortFrom(address(0), 1), Dst: netip.AddrPortFrom(address(1), 80)}))
					s.Run(200 * time.Millisecond)
				}
			}
			s.Run(time.Minute)
			play(180, c.usually)
			play(40, c.then)
			a := s.edges(query.Filter{Range: query.Range{From: s.Now().Add(-30 * time.Second), To: s.Now()}})
			if outages := s.outages(); (len(outages) > 0) != c.outage || (a.Slow > 0) != c.slow || a.Requests < 100 {
				t.Errorf("%d of %d requests are slow, with the outages %+v", a.Slow, a.Requests, outages)
			}
		})
	}
}
