package flowlog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A request is one of probe "a". Its times are seconds, and 0 if absent.
type request struct {
	run           string
	seq           uint64
	since, states int
	last          bool
	flows         []int
}

func (r request) header() wire.Header {
	h := wire.Header{Source: "a", Run: r.run, Seq: r.seq, Last: r.last}
	if r.since != 0 {
		h.WatchingSince = int64(at(r.since))
	}
	if r.states != 0 {
		h = stating(h, r.states)
	}
	return h
}

func (c *incident) play(requests ...request) {
	c.Helper()
	for _, r := range requests {
		c.send(r.header(), saved, r.flows...)
	}
}

func (c *incident) wantWatched(want string) {
	c.Helper()
	r := c.summarize()
	var spans []string
	for _, s := range r.Watched {
		spans = append(spans, fmt.Sprintf("%d-%d", (s.From-at(0))/1e9, (s.To-at(0))/1e9))
	}
	if r.WatchingFrom != hop.Forever {
		spans = append(spans, fmt.Sprintf("%d-", (r.WatchingFrom-at(0))/1e9))
	}
	if got := strings.Join(spans, " "); got != want {
		c.Fatalf("watched %q, want %q", got, want)
	}
}

func TestGapsBetweenRunsAreTheSameInAnyOrder(t *testing.T) {
	for name, c := range map[string]struct {
		requests []request
		want     string
	}{
		"from the last flow to the next run's first": {[]request{
			{run: "x", seq: 1, flows: []int{5}}, {run: "x", seq: 2, flows: []int{25}},
			{run: "y", seq: 1, flows: []int{65}}, {run: "y", seq: 2, flows: []int{85}, states: 200},
		}, "flows_lost a 20-70"},
		"whatever the next run states": {[]request{
			{run: "x", seq: 1, flows: []int{5}, states: 20},
			{run: "y", states: 20}, {run: "y", since: 60, states: 200},
		}, "flows_lost a 20-60"},
		"a heartbeat without a run watches for none": {[]request{
			{run: "x", seq: 1, flows: []int{5}, states: 20}, {states: 70}, {run: "y", since: 60, states: 200},
		}, "flows_lost a 20-60"},
		"a run that died may have held flows since its statement": {[]request{
			{run: "x", seq: 1, flows: []int{5, 45}, states: 20}, {run: "y", since: 50, states: 200},
		}, "flows_lost a 20-50"},
		"a run that ended held none": {[]request{
			{run: "x", seq: 1, flows: []int{5, 45}, states: 20, last: true}, {run: "y", since: 50, states: 200},
		}, "flows_lost a 40-50"},
		"a quiet run watches until its last heartbeat": {[]request{
			{run: "x", seq: 1, flows: []int{5}}, {run: "x", states: 60}, {run: "y", seq: 1, since: 60, flows: []int{95}, states: 200},
		}, ""},
		"a third run fills part": {[]request{
			{run: "x", since: 1, states: 20}, {run: "z", since: 100, states: 200}, {run: "y", since: 20, states: 70},
		}, "flows_lost a 70-100"},
	} {
		for seed := range uint64(12) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				log := newIncident(t, 0)
				for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(c.requests)) {
					log.play(c.requests[i])
					log.pass(1, false)
				}
				if open := describe(log.summarize().Gaps); open != c.want {
					t.Errorf("before closing, the gaps are %q, want %q", open, c.want)
				}
				log.wantNotices("")
				log.closeTo(200, 200)
				log.wantNotices(c.want)
				if open := log.summarize().Gaps; len(open) > 0 {
					t.Errorf("after closing, the gaps are %v", open)
				}
			})
		}
	}
}

func TestAGapIsMarkedIfItShowsOnlyAfterClosing(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "y", since: 50, states: 60}, request{run: "z", since: 80, states: 100})
	c.closeTo(100, 100)
	c.play(request{run: "x", since: 1, states: 20})
	c.pass(1, false)
	c.wantNotices("flows_lost a 20-50, flows_lost a 60-80")
}

func TestForgettingRunsNeitherMakesGapsNorHidesThem(t *testing.T) {
	c := newIncident(t, 0)
	c.view.Settings.DuplicateMemory = 10e9
	c.play(request{run: "x", seq: 1, flows: []int{5}, states: 20, last: true}, request{run: "y", seq: 1, since: 20, flows: []int{25}, states: 40},
		request{run: "z", seq: 1, since: 40, flows: []int{45}})
	for _, final := range []int{50, 60, 70} {
		c.pass(20, false)
		c.play(request{run: "z", states: final})
		c.view.Final = at(final)
		c.closeTo(final, final)
	}
	if runs := c.Sources[0].Runs; len(runs) != 2 || len(runs[1].Stored) > 0 {
		t.Fatalf("the runs are %+v; want the ended one, and the present one without its batch", runs)
	}
	c.play(request{run: "z", seq: 2, flows: []int{75}, states: 80}, request{run: "next", since: 90, states: 100})
	c.closeTo(100, 100)
	c.pass(400, false)
	c.wantNotices("flows_lost a 80-90")
}

func TestAnEarlierRunsLastDoesNotEndItsSuccessor(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "y", since: 20, states: 30}, request{run: "x", seq: 1, flows: []int{5}, states: 20, last: true})
	c.closeTo(90, 30)
}

func TestWatchedTimeEndsWithItsSource(t *testing.T) {
	c := newIncident(t, 0)
	c.wantWatched("")
	c.play(request{run: "x", since: 35, states: 1})
	c.wantWatched("30-")
	c.play(request{run: "x", seq: 1, flows: []int{52}})
	c.wantWatched("30-60 50-")
	c.play(request{run: "x", seq: 2, flows: []int{71}, last: true})
	c.wantWatched("30-80")
	c.play(request{run: "y", since: 120, states: 130})
	c.wantWatched("30-80 120-130 130-")
	c.pass(300, false)
	c.wantWatched("30-80 120-130")
}

func TestWindowsThatClosedBeforeASourceCameWereNotWatchedByIt(t *testing.T) {
	c := closedAt(t, 50)
	c.send(stating(batch("b", 1), 70), late, 5, 55)
	c.wantWatched("50-70 70-")
}
