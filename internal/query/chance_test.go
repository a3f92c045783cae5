package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query/querytest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// These tests hold the rule in chance.go to generated traffic whose truth is known. With -v they print what they measure.

// A traffic is one pair's flows in each window.
type traffic []hop.Count

// generate draws flows that come at random, perWindow on average. Each fails with its window's share.
func generate(random *rand.Rand, windows int, perWindow float64, share func(window int) float64) traffic {
	all := make(traffic, windows)
	for at := random.ExpFloat64() / perWindow; at < float64(windows); at += random.ExpFloat64() / perWindow {
		if all[int(at)].Flows++; random.Float64() < share(int(at)) {
			all[int(at)].Failed++
		}
	}
	return all
}

// outage fails a share of the flows in the windows [from, to), and the background of the others.
func outageIn(from, to int, share, background float64) func(int) float64 {
	return func(w int) float64 {
		if from <= w && w < to {
			return share
		}
		return background
	}
}

func (tr traffic) total(from, to int) (sum hop.Total) {
	for w := max(from, 0); w < to; w++ {
		if tr[w].Flows > 0 {
			sum.AddWindow(tr[w], hop.Window(w))
		}
	}
	return sum
}

// evidence is that of a range which ends at a window.
func (tr traffic) evidence(end int) evidence {
	e := newEvidence(tr.total(end-3, end).Count, new(tr.total(end-30, end)), hop.Window(end-30), hop.Window(end-3))
	e.earlier = tr.total(end-120, end-30).Count
	return e
}

var flowsPerWindow = []float64{0.1, 0.3, 1, 3, 10, 30, 100}

func TestBackgroundFailuresRaiseNoAlarm(t *testing.T) {
	const halfMinutes = 30_000
	for _, c := range []struct{ background, mostPerMillion float64 }{{0.001, 10}, {0.005, 10}, {0.02, 10}, {0.03, 300}} {
		random, alarms, byShare := rand.New(rand.NewPCG(1, 0)), 0, 0
		for _, rate := range flowsPerWindow {
			tr := generate(random, 120+3*halfMinutes, rate, outageIn(0, 0, 0, c.background))
			for end := 123; end <= len(tr); end += 3 {
				if !isOngoing(tr.total(end-3, end).Count) {
					continue
				}
				if byShare++; tr.evidence(end).ongoing() {
					alarms++
				}
			}
		}
		trials := halfMinutes * len(flowsPerWindow)
		t.Logf("background %.1f%%: %d alarms in %d half minutes; by the share alone, %d", 100*c.background, alarms, trials, byShare)
		if float64(alarms) > c.mostPerMillion*float64(trials)/1e6 {
			t.Errorf("background %v: %d false alarms", c.background, alarms)
		}
	}
}

func TestADeadCalleeIsFoundWithinAFewFailures(t *testing.T) {
	const trials, start = 300, 120
	for _, background := range []float64{0, 0.02} {
		for _, rate := range flowsPerWindow {
			random := rand.New(rand.NewPCG(2, 0))
			var delays, unheeded []int
			for range trials {
				tr := generate(random, start+int(100/rate)+3, rate, outageIn(start, 1e9, 1, background))
				end := start + 1
				for ; end < len(tr) && !tr.evidence(end).ongoing(); end++ {
					if e := tr.evidence(end); e.recent.Failed > 0 && e.recent.Failed == e.recent.Flows && !isListed(e.lately, e.recent) {
						t.Fatalf("%+v has no row", e)
					}
				}
				delays, unheeded = append(delays, 10*(end-start)), append(unheeded, int(tr.total(start, end-1).Failed))
			}
			slices.Sort(delays)
			t.Logf("background %.0f%%, %5.2f flows/s: alarm after %d s (median) or %d s (p99), with at most %d failures before its window",
				100*background, rate/10, delays[trials/2], delays[trials*99/100], slices.Max(unheeded))
			if slices.Max(unheeded) > 10 {
				t.Errorf("background %v, rate %v: no alarm after %d failures", background, rate, slices.Max(unheeded))
			}
		}
	}
}

func TestALongOutageNeverBecomesUsual(t *testing.T) {
	const start, hours = 120, 6
	for _, c := range []struct{ rate, share, least float64 }{
		{0.1, 1, 0.9}, {0.3, 1, 0.99}, {1, 1, 1}, {100, 1, 1}, {1, 0.5, 0.95}, {10, 0.2, 1}, {30, 0.1, 0.95}, {30, 0.06, 0.97}, {100, 0.06, 1},
	} {
		tr := generate(rand.New(rand.NewPCG(3, 0)), start+360*hours, c.rate, outageIn(start, 1e9, c.share, 0.02))
		due, alarms := 0, 0
		for end := start + 60; end <= len(tr); end++ {
			if e := tr.evidence(end); isOngoing(e.recent) && isFailing(e.lately) {
				if due++; e.ongoing() {
					alarms++
				}
			}
		}
		t.Logf("%5.2f flows/s, %3.0f%% failing for %d hours: ongoing in %d of the %d windows that have the share", c.rate/10, 100*c.share, hours, alarms, due)
		if due == 0 || float64(alarms) < c.least*float64(due) {
			t.Errorf("%+v: ongoing in %d of %d windows", c, alarms, due)
		}
	}
	// The mildest outage that has the share, after any length of the same.
	least := evidence{hop.Count{Flows: 100, Failed: 5}, hop.Count{Flows: 1000, Failed: 50}, hop.Count{Flows: 3000, Failed: 150}, hop.Count{Flows: 1000, Failed: 50}, true}
	want(t, least.ongoing(), "true")
}

// A hub is a node on which many services call checkout, in the hubWindows before querytest.Now.
type hub struct {
	*querytest.Node
	callers map[string]traffic
}

const hubWindows = 160

func newHub(seed uint64, rates []float64, share func(caller int) func(int) float64) hub {
	random, names := rand.New(rand.NewPCG(seed, 0)), []string{"checkout", "db"}
	for i := range rates {
		names = append(names, fmt.Sprint("caller-", i))
	}
	h := hub{querytest.New(2, names...), map[string]traffic{}}
	h.Add(0, ago(200), 1, "checkout", "db")
	for i, name := range names[2:] {
		h.Add(0, ago(3000), 1, name, "checkout")
		h.callers[name] = generate(random, hubWindows, rates[i], share(i))
		for w, c := range h.callers[name] {
			if c.Flows > 0 {
				h.Add(i%2, h.start(w), c.Flows, name, "checkout").Fail(c.Failed)
			}
		}
	}
	return h
}

func (hub) start(w int) hop.Time { return ago(10 * (hubWindows - w)) }

func (h hub) failures(t *testing.T, end int, since time.Duration) api.Failures {
	t.Helper()
	return edgesOf(t, h.Node, Filter{Callee: "checkout", Range: Range{To: h.start(end).UTC(), Since: since}}).Failures
}

func everyCaller(share func(int) float64) func(int) func(int) float64 {
	return func(int) func(int) float64 { return share }
}

func TestStraysAtAHubAreListedWithoutAnAlarm(t *testing.T) {
	h := newHub(4, slices.Repeat([]float64{0.1, 0.1, 0.3, 0.3, 1, 30}, 30), everyCaller(outageIn(0, 0, 0, 0.02)))
	strays := 0
	for end := 124; end <= hubWindows; end += 3 {
		a, due := h.failures(t, end, 0), 0
		for _, tr := range h.callers {
			if e := tr.evidence(end); isListed(e.lately, e.recent) {
				if due++; isOngoing(e.recent) {
					strays++
				}
			}
		}
		want(t, []int{a.TotalOngoing, a.TotalInconclusive, len(a.Failing)}, fmt.Sprint([]int{0, due, due}))
	}
	if strays < 10 {
		t.Fatalf("only %d rows had the share of an outage", strays)
	}
}

func TestADeadServiceWithSparseCallersIsAnOutageUntilItRecovers(t *testing.T) {
	const from, to = 125, 140
	// One busy caller keeps its connections, and so has no failures.
	h := newHub(5, append([]float64{500}, slices.Repeat([]float64{0.05}, 200)...), func(caller int) func(int) float64 {
		return outageIn(from, to, float64(min(caller, 1)), 0.02)
	})
	for end := from + 1; end <= hubWindows; end++ {
		a, due, strays := h.failures(t, end, 0), 0, 0
		for _, tr := range h.callers {
			if recent := tr.total(end-3, end).Count; (isOngoing(recent) || isFailing(recent) && tr.total(end-30, end).Failed > 1) && end < to+3 {
				due++
			} else if isFailing(recent) {
				strays++
			}
		}
		if end < to+3 { // Nothing shows yet that anybody's failures are over.
			strays = -due
			for _, tr := range h.callers {
				if isListed(tr.total(end-30, end).Count, tr.total(end-3, end).Count) {
					strays++
				}
			}
		}
		if a.TotalOngoing != due || due == 0 && end <= to || a.TotalInconclusive != strays && end >= from+4 {
			t.Errorf("%d s after the start: %d ongoing and %d inconclusive, want %d and %d", 10*(end-from), a.TotalOngoing, a.TotalInconclusive, due, strays)
		}
	}
}

func TestOneBusyCallersOutageDoesNotMakeStraysOngoing(t *testing.T) {
	h := newHub(6, append([]float64{5000}, slices.Repeat([]float64{0.3}, 150)...), func(caller int) func(int) float64 {
		return outageIn(125, 1e9, max(0.02, float64(1-caller)), 0.02)
	})
	for end := 127; end <= hubWindows; end += 3 {
		want(t, h.failures(t, end, 0).TotalOngoing, "1")
	}
}

func TestWhoIsFailingNowDoesNotDependOnTheQuestion(t *testing.T) {
	slowtest.SkipIfShort(t)
	ongoing := func(a api.Failures) (callers []string) {
		for _, f := range a.Failing[:a.TotalOngoing] {
			callers = append(callers, f.Caller)
		}
		return callers
	}
	byEarlier := 0
	for seed := range uint64(90) {
		// Up to three callers of forty fail, which is too few to show in their pool.
		rates := append([]float64{0.15, 1, 8}, slices.Repeat([]float64{0.2, 3}, 20)...)
		h := newHub(seed, rates[:3+40*(seed%6/5)], func(caller int) func(int) float64 {
			return outageIn([]int{40, 150, 157, 158, 159}[seed%5], 1e9, []float64{1, 0.6, 0.25, 0}[min(caller, 3)], 0)
		})
		due := slices.Sorted(slices.Values(ongoing(h.failures(t, hubWindows, 0))))
		var byCaller, far []string
		for name, tr := range h.callers {
			byCaller = append(byCaller, ongoing(edgesOf(t, h.Node, Filter{Caller: name}).Failures)...)
			if e := tr.evidence(hubWindows); e.ongoing() && !slices.Contains(due, name) {
				t.Errorf("seed %d: %s is not ongoing with %+v", seed, name, e)
			} else if e.ongoing() && e.needsEarlier() {
				byEarlier++
			}
		}
		for _, d := range blastOf(t, h.Node, Filter{Callee: "db"}).Confirmed {
			if d.Trouble == api.CallFailing {
				far = append(far, d.Service)
			}
		}
		for i, got := range [][]string{
			byCaller, far, ongoing(h.failures(t, hubWindows, time.Minute)), ongoing(h.failures(t, hubWindows, time.Hour)),
			ongoing(changesOf(t, h.Node, Filter{}).Failures), ongoing(changesOf(t, h.Node, Filter{Callee: "checkout"}).Failures),
		} {
			if slices.Sort(got); !slices.Equal(got, due) {
				t.Errorf("seed %d, question %d: %v, want %v", seed, i, got, due)
			}
		}
	}
	if byEarlier < 5 {
		t.Fatalf("only %d verdicts needed the earlier flows", byEarlier)
	}
}

func TestSinceOverBackgroundFailures(t *testing.T) {
	for _, c := range []struct {
		from  int
		since time.Duration
	}{{135, 5 * time.Minute}, {150, 5 * time.Minute}, {100, 20 * time.Minute}} {
		h := newHub(7, slices.Repeat(flowsPerWindow, 20), everyCaller(outageIn(c.from, 1e9, 1, 0.02)))
		rows, exact, early := 0, 0, 0
		for _, f := range h.failures(t, hubWindows, c.since).Failing {
			switch off := f.Since.Sub(h.start(c.from).UTC()); {
			case off > 0 && !f.OrEarlier, off < -2*time.Minute:
				t.Errorf("%+v: since is off by %v in %+v", c, off, f)
			case off == 0:
				exact++
			case off < -10*time.Second:
				early++
			}
			rows++
		}
		t.Logf("outage of %d s in a range of %v: %d rows, %d exact, %d over 10 s early", 10*(hubWindows-c.from), c.since, rows, exact, early)
		if exact < rows/2 || early > rows/10 {
			t.Errorf("%+v: of %d rows, %d are exact and %d early", c, rows, exact, early)
		}
	}
}

func TestSinceCoversTheMildStartOfAnOutageAndNotAnEarlierOne(t *testing.T) {
	n := newShop()
	steady(n, "cart", 900, 800, 100, 2)
	steady(n, "cart", 800, 500, 100, 100)
	steady(n, "cart", 500, 240, 100, 2)
	steady(n, "cart", 240, 60, 100, 15)
	steady(n, "cart", 60, 0, 100, 100)
	a := edgesOf(t, n, Filter{Callee: "checkout", Range: Range{Since: 15 * time.Minute}})
	want(t, []any{a.Failing[0].Since.Sub(querytest.Now), a.Failing[0].OrEarlier}, "[-4m0s false]")
}

func TestALongRangeDoesNotMakeAShortOutageInconclusive(t *testing.T) {
	n := newShop()
	steady(n, "cart", 1800, 1000, 1, 0)
	steady(n, "cart", 1000, 900, 1, 1)
	steady(n, "cart", 900, 0, 1, 0)
	r := Range{Since: 30 * time.Minute}
	for _, a := range []api.Failures{edgesOf(t, n, Filter{Callee: "checkout", Range: r}).Failures, changesOf(t, n, Filter{Range: r}).Failures} {
		want(t, []int{a.TotalFailing, a.TotalOngoing, a.TotalInconclusive}, "[1 0 0]")
	}
}

func TestARareCallersOutageIsOngoingFromItsFifthFailure(t *testing.T) {
	for _, period := range []int{10, 20, 30, 60} {
		n := newShop()
		for at := 10; at < 3600; at += period {
			if row := n.Add(0, ago(at), 1, "cart", "checkout"); at < 10+5*period {
				row.Fail(1)
			}
		}
		want(t, []int{period, edgesOf(t, n, Filter{Callee: "checkout"}).TotalOngoing}, fmt.Sprint([]int{period, 1}))
	}
}

func TestCallersBehindAGatewayDoNotHideAnOutageOfDirectOnes(t *testing.T) {
	h := newHub(9, slices.Repeat([]float64{1e-9}, 60), everyCaller(outageIn(0, 0, 0, 0)))
	for i := 1; i < 60; i++ {
		if caller := fmt.Sprint("caller-", i); i <= 4 {
			h.Add(0, ago(10), 1, caller, "checkout").Fail(1)
		} else {
			h.Add(0, ago(200), 9, caller, "caller-0", "checkout")
			h.Add(0, ago(10), 9, caller, "caller-0", "checkout")
		}
	}
	for _, f := range lastFiveMinutes {
		want(t, []int{edgesOf(t, h.Node, f).TotalOngoing, changesOf(t, h.Node, f).TotalOngoing}, "[4 4]")
	}
}

func TestFailuresThatGoOnAreNeverCalledOver(t *testing.T) {
	n := newShop()
	for caller, period := range map[string]int{"web": 360, "mobile": 600} {
		for at := 10; at < 3600; at += period {
			n.Add(0, ago(at), 1, caller, "search").Fail(1)
		}
	}
	steady(n, "cart", 1500, 0, 3, 1)
	a := edgesOf(t, n, Filter{Range: Range{Since: time.Hour}})
	want(t, []any{a.TotalOngoing, a.Failing[0].Caller, a.Failing[1].Caller, a.TotalInconclusive}, "[2 cart web 1]")
}

func TestSinceIsFoundToTheWindowHalfAnHourBack(t *testing.T) {
	n := newShop()
	steady(n, "cart", 3600, 1810, 100, 2)
	steady(n, "cart", 1810, 0, 100, 100)
	want(t, edgesOf(t, n, Filter{Callee: "checkout", Range: Range{Since: time.Hour}}).Failing[0].Since.Sub(querytest.Now), "-30m10s")
}

func TestTheLastFiveMinutesAreTheLiveRangesOfTheAPIAndTheMap(t *testing.T) {
	for _, since := range []int{300, 290} {
		p, _ := engineOf(newShop()).plan(shard.Edges, Filter{Range: Range{From: ago(since).UTC(), To: ago(-1).UTC()}})
		want(t, p.lately()-p.question.From, "0")
	}
}

func TestOlderPointsNeverMoveASureStart(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var shares [10]float64
		for i := range shares {
			shares[i] = []float64{0.02, 0.02, 0.15, 0.6}[random.IntN(4)]
		}
		var points []point
		for w, c := range slices.Backward(generate(random, 50, 6, func(w int) float64 { return shares[w/5] })) {
			points = append(points, point{hop.Window(w), hop.Window(w + 1), c})
		}
		due, _ := spellStart(points)
		for n := range points {
			if first, sure := spellStart(points[:n]); sure && first != due {
				t.Fatalf("seed %d: %d points give the start %d, and all give %d", seed, n, first, due)
			}
		}
	}
}
