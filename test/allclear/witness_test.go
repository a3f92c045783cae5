package allclear

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/wire"
)

// A history is records of every kind between a few addresses, which change hands and whose leases come late.
type history struct {
	*cluster
	truth     *recompute.Map
	scheduler scheduler
	probes    [2]*probe
	flows     uint64
}

const historyAddresses = 16

var tenants = []api.Event{
	{Service: "gateway", Role: api.RoleGateway}, {Service: "proxy", Role: api.RoleProxy}, {Service: "front", Role: api.RoleFront},
	{Service: "a"}, {Service: "b"}, {Service: "c"}, {Service: "d"}, {Service: "e"}, {Service: "f"}, {Service: "g"},
}

func (h *history) send(e api.Event, lateness time.Duration) {
	h.truth.AddEvent(e, time.Time{})
	h.scheduler.inTransit = append(h.scheduler.inTransit, delayed{e, h.Now().Add(lateness), new(delivery)})
}

func (h *history) lease(i int, tenant api.Event, lateness time.Duration) {
	tenant.Kind, tenant.Time, tenant.Address, tenant.Workload = api.Acquire, h.Now(), address(i), fmt.Sprint(i, h.Now().UnixNano())
	h.send(tenant, lateness)
}

// record has the probes report up to three kinds of record between one pair of addresses.
func (h *history) record() {
	end := func() netip.AddrPort { // The last address has no lease.
		return netip.AddrPortFrom(address(h.Rand.IntN(historyAddresses+1)), uint16(80+h.Rand.IntN(2)))
	}
	src, dst := end(), end()
	for range 1 + h.Rand.IntN(3) {
		f := api.Flow{Time: h.Now(), Src: src, Dst: dst, Failed: h.Chance(0.2), Undirected: h.Chance(0.2)}
		if h.Chance(0.6) {
			f.Kind, f.Translated = api.KindWitness, h.Chance(0.2)
		}
		if h.truth.AddFlow(f); f.Counts() {
			h.flows++
		}
		p := h.probes[h.Rand.IntN(len(h.probes))]
		p.seen = append(p.seen, wire.FlowFrom(f))
	}
}

// playHistory returns once the records of some minutes from its start are final, sealed and rolled up.
func playHistory(t *testing.T, seed uint64, length time.Duration) (h *history, start time.Time) {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed)
	c := newCluster(t, seed)
	rollUp := c.Now().Add(length + time.Minute).Truncate(10 * time.Minute).Add(10 * time.Minute)
	c.Run(rollUp.Add(-length).Sub(c.Now()))
	h, start = &history{cluster: c, truth: recompute.New(), scheduler: scheduler{outbox: outbox{cluster: c}, states: true}}, c.Now()
	for i := range historyAddresses {
		h.lease(i, tenants[i%len(tenants)], 0)
	}
	h.send(api.Event{Kind: api.Route, Time: start, Service: "gateway", Port: 80, Backend: "a", BackendPort: 80}, 0)
	h.scheduler.report()
	for i := range h.probes {
		h.probes[i] = &probe{outbox: outbox{cluster: c}, name: fmt.Sprint("probe-", i), states: true, silent: true, since: start, next: new(delivery)}
		h.probes[i].report()
	}
	c.After(c.Between(0, length), func() { c.crash(1, 20*time.Second) })
	for c.Now().Before(rollUp) {
		if h.record(); c.Chance(0.05) {
			h.lease(c.Rand.IntN(historyAddresses), tenants[c.Rand.IntN(len(tenants))], c.Between(0, maxLateness-5*time.Second))
		}
		c.Run(c.Between(1, 600*time.Millisecond))
	}
	c.crash(3, 5*time.Second)
	c.Run(4 * time.Minute)
	return h, start
}

// answer puts a question to a node, and waits for its answer.
func answer[A any](c *cluster, ask func(*query.Engine, func(*A, *api.Error))) (got *A) {
	c.t.Helper()
	var refusal *api.Error
	c.viaAny(func(m *member) { ask(m.engine, func(a *A, err *api.Error) { got, refusal = a, err }) })
	for range 10_000 {
		if c.Run(time.Millisecond); got != nil {
			return got
		}
	}
	c.t.Fatalf("no answer came: %v", refusal)
	return nil
}

func (c *cluster) edges(f query.Filter) *api.EdgesAnswer {
	return answer(c, func(e *query.Engine, done func(*api.EdgesAnswer, *api.Error)) {
		e.Edges(query.EdgeFilter{Filter: f}, done)
	})
}

func TestEveryKindOfRecordEndsAsRecomputed(t *testing.T) {
	slowtest.SkipIfShort(t)
	const length, windows = 3 * time.Minute, 18
	for seed := *firstSeed; seed < *firstSeed+2**seeds; seed++ {
		h, start := playHistory(t, seed, length)
		want, possible := h.truth.Result(), 0
		spans := [][2]int{{windows - 60, windows}} // The roll-up.
		for w := range windows {
			spans = append(spans, [2]int{w, w + 1}, [2]int{w, w + 1 + h.Rand.IntN(windows-w)})
		}
		for _, span := range spans {
			at := func(w int) time.Time { return start.Add(time.Duration(w) * recompute.WindowLength) }
			all := query.Filter{Range: query.Range{From: at(span[0]), To: at(span[1])}}
			hops := answer(h.cluster, func(e *query.Engine, done func(*api.HopsAnswer, *api.Error)) { e.Hops(all, done) })
			edges, sum := h.edges(all), want.Sum(all.From, all.To)
			if diff := sum.Diff(recompute.FromAnswers(*hops, *edges)); len(diff) > 0 || !edges.IsFinal() || edges.TotalPossible != len(sum.Possible()) {
				t.Fatalf("seed %d, windows %v: %d possible calls for %d, final before %v: %q", seed, span, edges.TotalPossible, len(sum.Possible()), edges.FinalBefore, diff)
			}
			possible += edges.TotalPossible
			for i := h.Rand.IntN(4); i < len(edges.PossibleCallers); i += 4 {
				h.checkViews(all.Range, edges.PossibleCallers[i])
			}
		}
		if status := answer(h.cluster, (*query.Engine).Status); possible < 100 || status.Flows != h.flows {
			t.Errorf("seed %d: %d possible calls were checked, and status counts %d flows of %d", seed, possible, status.Flows, h.flows)
		}
	}
}

// checkViews holds the other views to a possible call that the whole map lists.
func (h *history) checkViews(during query.Range, p api.PossibleCaller) {
	h.t.Helper()
	lists := func(view string, calls []api.PossibleCaller) {
		h.t.Helper()
		same := func(q api.PossibleCaller) bool {
			return q.Caller == p.Caller && q.Callee == p.Callee && q.Via == p.Via && q.Reason == p.Reason
		}
		if !slices.ContainsFunc(calls, same) {
			h.t.Fatalf("during %v, %s lacks %+v: %+v", during, view, p, calls)
		}
	}
	lists("callers", h.edges(query.Filter{Range: during, Callee: p.Callee}).PossibleCallers)
	lists("callees", h.edges(query.Filter{Range: during, Caller: p.Caller}).PossibleCallers)
	why := answer(h.cluster, func(e *query.Engine, done func(*api.ExplainAnswer, *api.Error)) {
		e.Explain(query.Filter{Range: during, Caller: p.Caller, Callee: p.Callee, Limit: 5}, done)
	})
	if lists("explain", why.PossibleCallers); len(why.Samples) == 0 {
		h.t.Fatalf("during %v, explain has no sample of %+v", during, p)
	}
	radius := answer(h.cluster, func(e *query.Engine, done func(*api.BlastAnswer, *api.Error)) {
		e.Blast(query.BlastFilter{Filter: query.Filter{Range: during, Callee: p.Callee}, Depth: 1}, done)
	})
	if p.Caller != p.Callee && !blastNames(radius)[p.Caller] {
		h.t.Fatalf("during %v, the blast radius lacks %+v", during, p)
	}
}
