package fleet

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/fleet/fleettest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/wire"
)

var testStart = time.Date(2027, 1, 5, 3, 0, 3, 7, time.UTC)

// smallPlan has two redeploys, and enough churn that most addresses change hands.
func smallPlan(seed uint64) *Plan {
	p := &Plan{
		Shape: Kestrel(seed).Scaled(0.025), Start: testStart, Duration: 70 * time.Second,
		Rate: 600, Batch: 50, Canaries: true, MaxLate: MaxLateness,
	}
	p.Shape.Containers, p.Shape.ChurnEvery = 1500, 50*time.Millisecond
	p.Shape.Redeploy.Every, p.Shape.Redeploy.Length = 35*time.Second, 20*time.Second
	p.Schedule(0)
	return p
}

func mustWorld(t testing.TB, shape Shape) *World {
	t.Helper()
	w, err := NewWorld(shape)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// allFlows returns a part's batches, and adds them to truth.
func allFlows(w *World, p *Plan, part Part, truth Truth) (batches []api.FlowRequest) {
	g := newGenerator(w)
	for n := part.Index; n < p.Sources(); n += part.Of {
		s := p.schedule(n)
		for k := range s.batches {
			batch := api.FlowRequest{Scope: w.scope(w.networkOf(n))}
			for _, f := range g.batch(p, s, k, truth) {
				batch.Flows = append(batch.Flows, f.API())
			}
			batches = append(batches, batch)
		}
	}
	return batches
}

// arrivedBy returns the lease events that have reached the senders by t.
func arrivedBy(w *World, p *Plan, t time.Time) (requests []api.LeaseRequest) {
	for _, s := range NewLeases(w, p, nil).schedulers {
		s.advance(t)
		arrived, _ := s.take(t)
		events := append(slices.Collect(s.census), eventsOf(arrived)...)
		requests = append(requests, api.LeaseRequest{Source: s.source(), Scope: w.scope(s.network), Events: events})
	}
	return requests
}

func recomputed(t *testing.T, leases []api.LeaseRequest, flows []api.FlowRequest) recompute.Result {
	t.Helper()
	for _, r := range leases {
		if refusal := r.Check(); refusal != nil {
			t.Fatal(refusal)
		}
	}
	return fleettest.Recompute(leases, flows)
}

func wrongWindows(result recompute.Result, truth Truth) (wrong int) {
	for _, w := range result {
		if DigestOf(fleettest.Rows(w.Counts, "")) != truth[hop.At(w.Start).Window()] {
			wrong++
		}
	}
	return wrong + max(0, len(truth)-len(result))
}

func TestTruthEqualsRecomputation(t *testing.T) {
	slowtest.SkipIfShort(t)
	variants := map[string]func(*Plan){
		"kestrel":                func(*Plan) {},
		"uniform":                func(p *Plan) { p.Shape.Skew = 0 },
		"ipv6":                   func(p *Plan) { p.Shape.IPv6 = 1 },
		"hot key":                func(p *Plan) { p.Shape.HotKey, p.HotProbe = true, true },
		"burst":                  func(p *Plan) { p.Burst, p.Shape.Redeploy.Early = true, []string{Gateway} },
		"clusters":               func(p *Plan) { p.Shape.Networks, p.Shape.Ranges, p.Shape.FailedShare = 3, 200, 0.02 },
		"schedulers":             func(p *Plan) { p.Shape.Schedulers, p.Shape.IPv6 = 5, 0.5 },
		"schedulers in clusters": func(p *Plan) { p.Shape.Networks, p.Shape.Ranges, p.Shape.Schedulers = 2, 200, 3 },
		"preroll":                func(p *Plan) { p.Preroll = time.Minute },
		// Canaries reuse their addresses after 200 s, and proxies are seldom in a window.
		"trickle": func(p *Plan) { p.Rate, p.Batch, p.Duration = 3, 1, 220*time.Second },
	}
	for _, name := range []string{"jobs", "strangers", "churn", "drawn"} {
		for seed := range map[bool]uint64{false: 1, true: 8}[name == "drawn"] {
			variants[fmt.Sprint(name, seed)] = func(p *Plan) { *p = *smallShaped(t, name, seed) }
		}
	}
	for name, vary := range variants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := smallPlan(uint64(len(name)))
			vary(p)
			w, truth := mustWorld(t, p.Shape), Truth{}
			result := recomputed(t, arrivedBy(w, p, p.End().Add(p.lateness())), allFlows(w, p, Whole, truth))
			if wrong := wrongWindows(result, truth); wrong > 0 || len(result) < 8 {
				t.Errorf("%d of %d windows differ from the truth", wrong, len(result))
			}
			_, edges, _ := fleettest.Rows(result.Total(), "")
			if isReal := w.RealEdges(p); slices.ContainsFunc(edges, func(e api.Edge) bool { return !isReal(e) }) {
				t.Error("a recomputed edge is called false")
			}
		})
	}
}

func TestLeasesStillInTransitDrawFalseEdges(t *testing.T) {
	p := smallPlan(1)
	w, truth := mustWorld(t, p.Shape), Truth{}
	result := recomputed(t, arrivedBy(w, p, p.End()), allFlows(w, p, Whole, truth))
	_, edges, _ := fleettest.Rows(result.Total(), "")
	if ghosts := slices.DeleteFunc(edges, w.RealEdges(p)); wrongWindows(result, truth) == 0 || len(ghosts) == 0 {
		t.Error("the truth agrees with a map that lacks the late leases")
	}
}

func TestTruthNeedsEachNetworkRangeAndFailure(t *testing.T) {
	p := smallPlan(4)
	p.Shape.Networks, p.Shape.Ranges, p.Shape.FailedShare, p.Duration = 3, 200, 0.02, 20*time.Second
	for name, spoil := range map[string]func([]api.LeaseRequest, []api.FlowRequest){
		"network": func(leases []api.LeaseRequest, flows []api.FlowRequest) { flows[0].Scope = leases[1].Scope },
		"ranges": func(leases []api.LeaseRequest, _ []api.FlowRequest) {
			leases[0].Events = slices.DeleteFunc(leases[0].Events, func(e api.Event) bool { return e.Prefix.Bits() == 26 })
		},
		"failure": func(_ []api.LeaseRequest, flows []api.FlowRequest) {
			flows[0].Flows[0].Failed = !flows[0].Flows[0].Failed
		},
	} {
		w, truth := mustWorld(t, p.Shape), Truth{}
		leases, flows := arrivedBy(w, p, p.End().Add(p.MaxLate)), allFlows(w, p, Whole, truth)
		spoil(leases, flows)
		if wrongWindows(recomputed(t, leases, flows), truth) == 0 {
			t.Errorf("the truth agrees with a map that has the wrong %s", name)
		}
	}
}

func TestPartsAddUpToTheWhole(t *testing.T) {
	p := smallPlan(2)
	p.HotProbe, p.Rate, p.Duration = true, 1600, 12*time.Second
	whole, parts := Truth{}, Truth{}
	flows := 0
	for _, batch := range allFlows(mustWorld(t, p.Shape), p, Whole, whole) {
		flows += len(batch.Flows)
	}
	for _, half := range Whole.Split(2) {
		for _, part := range half.Split(3) {
			allFlows(mustWorld(t, p.Shape), p, part, parts)
		}
	}
	if fmt.Sprint(whole) != fmt.Sprint(parts) {
		t.Errorf("the parts give %v, and the whole %v", parts, whole)
	}
	if want := (p.Rate + canariesPerSecond) * p.Seconds(); flows != want {
		t.Errorf("%d flows, want %d", flows, want)
	}
}

func TestKestrelHasItsStatedShape(t *testing.T) {
	w := mustWorld(t, Kestrel(1))
	const n = 90_000
	g := newGenerator(w)
	flows := g.generate(0, testStart.UnixNano(), testStart.UnixNano()+1e9, n, Truth{})
	counts := map[string]float64{}
	for i, d := range g.drafts {
		c := d.call
		for what, is := range map[string]bool{
			"gateway":  c.caller == gateway || c.callee == gateway,
			"unrouted": c.callee == gateway && c.port == unroutedPort,
			"unknown":  c.caller == outside || c.callee == outside,
		} {
			if is {
				counts[what]++
			}
		}
		if i > 0 && flows[i].Time < flows[i-1].Time {
			t.Fatalf("flow %d is out of order", i)
		}
	}
	for what, want := range map[string]float64{"gateway": 0.4, "unrouted": 0.02, "unknown": 0.01} {
		if got := counts[what] / n; math.Abs(got-want) > want/10 {
			t.Errorf("%s is on %.3f of the flows, want %.3f", what, got, want)
		}
	}
	names, addresses := map[string]bool{}, map[address]bool{}
	for _, s := range w.services[gateway:] {
		names[s.name] = true
	}
	for seat := range w.seats {
		addresses[w.addressAt(0, uint32(seat), testStart.Add(30*time.Second).UnixNano())] = true
	}
	if len(names) != 9000 || !names[Checkout] || len(addresses) != 350_000 || len(w.calls) != 300_000 {
		t.Errorf("%d names, %d addresses and %d calls", len(names), len(addresses), len(w.calls))
	}
	at := testStart.Truncate(5*time.Minute).UnixNano() - 1
	redeploy := &w.rings[0]
	if minute, lap := redeploy.newest(at+60e9), redeploy.newest(at+300e9); minute != lap || lap != redeploy.newest(at)+20_000 {
		t.Error("a redeploy does not restart 20,000 containers in its first minute and none after")
	}
}

func TestSchedulerKeepsItsWordAboutProgress(t *testing.T) {
	p := smallPlan(3)
	s := newScheduler(mustWorld(t, p.Shape), p, 0)
	var stated, previous time.Time
	var reordered, repeated int
	seen := map[api.Event]bool{}
	for now := p.Start; now.Before(p.Start.Add(3 * time.Minute)); now = now.Add(time.Second) {
		s.advance(now)
		arrived, completeBefore := s.take(now)
		for _, d := range arrived {
			e := d.event
			if e.Time.Before(stated) || d.arrives.Before(e.Time) || d.arrives.Sub(e.Time) > MaxLateness {
				t.Fatalf("%+v arrives at %v, after a statement of %v", e, d.arrives, stated)
			}
			if seen[e] {
				repeated++
			} else if e.Time.Before(previous) {
				reordered++
			}
			seen[e], previous = true, e.Time
		}
		stated = completeBefore
	}
	if repeated == 0 || reordered == 0 || !stated.After(p.Start.Add(time.Minute)) {
		t.Errorf("%d repeats, %d events out of order, and progress to %v", repeated, reordered, stated)
	}
}

func TestEverySmallFleetCanBeBuilt(t *testing.T) {
	for seed := range uint64(40) {
		shape := Kestrel(seed).Scaled(float64(seed*seed+1) / 50_000)
		shape.HotKey = seed%2 == 0
		if flows := newGenerator(mustWorld(t, shape)).generate(0, 1e18, 1e18+160e9, 500, Truth{}); len(flows) != 500 {
			t.Errorf("seed %d gave %d flows", seed, len(flows))
		}
	}
}

func TestHistogramNeverFlatters(t *testing.T) {
	var odd, all Histogram
	for i := 1; i <= 1000; i += 2 {
		odd.Record(time.Duration(i) * time.Millisecond)
		all.Record(time.Duration(i+1) * time.Millisecond)
	}
	all.Add(odd)
	for q, exact := range map[float64]time.Duration{0.5: 500 * time.Millisecond, 0.99: 990 * time.Millisecond, 1: time.Second} {
		if got := all.Quantile(q); got < exact || got > exact*103/100 {
			t.Errorf("quantile %v is %v, want %v or up to 3%% more", q, got, exact)
		}
	}
}

func TestPartParses(t *testing.T) {
	for text, want := range map[string]Part{"0/4": {0, 4}, "3/4": {3, 4}, "4/4": {0, 4}, "5/4": {}, "1/0": {}, "1": {}, "1/2x": {}} {
		var got Part
		if err := got.Set(text); got != want || (err != nil) != (want == Part{}) {
			t.Errorf("%q gives %v and %v, want %v", text, got, err, want)
		}
	}
}

func BenchmarkBatch(b *testing.B) {
	for _, name := range Shapes {
		b.Run(name, func(b *testing.B) {
			p := shaped(b, name, 1)
			g := newGenerator(mustWorld(b, p.Shape))
			var encoder wire.Encoder
			var batch []byte
			truth := Truth{}
			for n := 0; b.Loop(); n++ {
				flows := g.batch(p, p.schedule(n%p.Sources()), n/p.Sources(), truth)
				batch = encoder.Append(batch[:0], wire.Header{Source: "probe-1", Run: "run", Seq: 1}, flows)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*p.Batch), "ns/flow")
			b.ReportMetric(float64(len(batch))/float64(p.Batch), "bytes/flow")
		})
	}
}

func TestALargerBatchHasNoWitnessOfTheOneBefore(t *testing.T) {
	g := newGenerator(mustWorld(t, Kestrel(1).Scaled(0.01)))
	generate := func(n int) []wire.Flow { return g.generate(0, 1e18, 1e18+1e9, n, Truth{}) }
	generate(20)
	_ = append(generate(10), wire.Flow{Witness: true}) // As a probe does.
	for i, f := range generate(20) {
		if f.Witness {
			t.Errorf("flow %d is a witness, and the truth counts it", i)
		}
	}
}
