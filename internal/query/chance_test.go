package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/query/querytest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// These tests hold the answers to generated traffic whose truth is known. With -v they print what they measure.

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

var flowsPerWindow = []float64{0.1, 0.3, 1, 3, 10, 30, 100}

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

func TestABackgroundOfFailuresGivesNoAlarmAndFewRows(t *testing.T) {
	h := newHub(4, slices.Repeat([]float64{0.1, 0.1, 0.3, 0.3, 1, 30}, 30), everyCaller(outageIn(0, 0, 0, 0.02)))
	strays, rows := 0, 0
	for end := 124; end <= hubWindows; end += 3 {
		for _, tr := range h.callers {
			if mayBeListed(tr.total(end-30, end).Count, tr.total(end-3, end).Count) {
				strays++
			}
		}
		a := h.failures(t, end, 0)
		rows += a.TotalFailing
		want(t, []int{a.TotalOngoing, a.TotalFailing - a.TotalInconclusive}, "[0 0]")
	}
	if t.Logf("%d pairs had 5%% of failures, and %d were listed", strays, rows); strays < 100 || rows > strays/20 {
		t.Fail()
	}
	h.Add(0, ago(200), 3, "db", "checkout").Fail(3)
	want(t, slices.ContainsFunc(h.failures(t, hubWindows, 0).Failing, func(f api.Failing) bool { return f.Caller == "db" && f.Inconclusive }), "true")
}

func TestADeadServiceWithSparseCallersIsAnOutageUntilItRecovers(t *testing.T) {
	const from, to = 125, 140
	// One busy caller keeps its connections, and so has no failures.
	h := newHub(5, append([]float64{500}, slices.Repeat([]float64{0.05}, 200)...), func(caller int) func(int) float64 {
		return outageIn(from, to, float64(min(caller, 1)), 0.02)
	})
	for end := from + 1; end <= hubWindows; end++ {
		a, due := h.failures(t, end, 0), 0
		for _, tr := range h.callers {
			if tr.total(end-1, end).Failed > 0 && end <= to && tr.total(0, end).Flows < 500 {
				due++
			}
		}
		if a.TotalOngoing < due || (a.TotalOngoing > 0) != (end <= to) {
			t.Errorf("%d s after the start: %d are ongoing, and %d have just failed", 10*(end-from), a.TotalOngoing, due)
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
	victims := 0
	for seed := range uint64(90) {
		// Up to three callers of forty fail, which is too few to show in their pool.
		rates := append([]float64{0.15, 1, 8}, slices.Repeat([]float64{0.2, 3}, 20)...)
		h := newHub(seed, rates[:3+40*(seed%6/5)], func(caller int) func(int) float64 {
			return outageIn([]int{40, 150, 157, 158, 159}[seed%5], 1e9, []float64{1, 0.6, 0.25, 0}[min(caller, 3)], 0)
		})
		due := slices.Sorted(slices.Values(ongoing(h.failures(t, hubWindows, 0))))
		var byCaller, far []string
		victims += len(due)
		for name := range h.callers {
			byCaller = append(byCaller, ongoing(edgesOf(t, h.Node, Filter{Caller: name}).Failures)...)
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
	if victims < 90 {
		t.Fatalf("only %d victims were found", victims)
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
			firstHarmed := c.from + slices.IndexFunc(h.callers[f.Caller][c.from:], func(w hop.Count) bool { return w.Failed > 0 })
			switch off := f.Since.Sub(h.start(c.from).UTC()); {
			case f.Since.After(h.start(firstHarmed).UTC()), off < -2*time.Minute:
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

func TestARareCallersOutageIsOngoingFromItsSixthFailure(t *testing.T) {
	for _, period := range []int{10, 20, 30, 60} {
		n := newShop()
		for at := 10; at < 3600; at += period {
			if row := n.Add(0, ago(at), 1, "cart", "checkout"); at < 10+6*period {
				row.Fail(1)
			}
		}
		want(t, []int{period, edgesOf(t, n, Filter{Callee: "checkout"}).TotalOngoing}, fmt.Sprint([]int{period, 1}))
	}
}

func TestCallersBehindAGatewayDoNotHideAnOutageOfDirectOnes(t *testing.T) {
	h := newHub(9, slices.Repeat([]float64{1e-9}, 60), everyCaller(outageIn(0, 0, 0, 0)))
	for i := 1; i < 60; i++ {
		if caller := fmt.Sprint("caller-", i); i <= 6 {
			h.Add(0, ago(10), 1, caller, "checkout").Fail(1)
		} else {
			h.Add(0, ago(200), 9, caller, "caller-0", "checkout")
			h.Add(0, ago(10), 9, caller, "caller-0", "checkout")
		}
	}
	for _, f := range lastFiveMinutes {
		want(t, []int{edgesOf(t, h.Node, f).TotalOngoing, changesOf(t, h.Node, f).TotalOngoing}, "[6 6]")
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
	want(t, []any{a.TotalOngoing, a.Failing[0].Caller, a.Failing[1].Caller, a.TotalInconclusive}, "[3 cart web 0]")
}

func TestSinceIsFoundToTheWindowHalfAnHourBack(t *testing.T) {
	n := newShop()
	steady(n, "cart", 3600, 1810, 100, 2)
	steady(n, "cart", 1810, 0, 100, 100)
	want(t, edgesOf(t, n, Filter{Callee: "checkout", Range: Range{Since: time.Hour}}).Failing[0].Since.Sub(querytest.Now), "-30m10s")
}
