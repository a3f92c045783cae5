package flowlog

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestARunWatchesNoTimeBeforeTheBatchesThatThisLogHas(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 7, since: 10, flows: []int{65}, states: 60})
	c.wantWatched("60-70 60-")
	c.play(request{run: "x", seq: 1, since: 10, flows: []int{15}})
	c.wantWatched("10-70 60-")
}

func TestTimeThatARunSentElsewhereIsMarked(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 1, since: 10, flows: []int{15}, states: 20}, request{run: "x", since: 20, states: 30})
	c.wantNotices("")
	c.play(request{run: "x", since: 70, states: 80})
	c.wantNotices("flows_lost a 30-70")
}

func TestTimeBeforeARunMovedHereIsMarked(t *testing.T) {
	for name, run := range map[string]struct {
		seq       uint64
		since     int
		overtaken bool
		announced int
		startedAt hop.Time
		want      string
	}{
		"it was sending elsewhere":          {seq: 70, since: 1040, want: "flows_lost a 1000-1060"},
		"the cluster is older than the log": {seq: 70, since: 1040, startedAt: at(900), want: "flows_lost a 900-1060"},
		"the cluster is days older":         {seq: 70, since: 1040, startedAt: at(-200_000), want: "flows_lost a 1000-1060"},
		"the other cluster had gone":        {seq: 70, since: 990, want: "flows_lost a 990-1060"},
		"it sent one batch elsewhere":       {seq: 2, since: 1040, want: "flows_lost a 1000-1060"},
		"it is new, and lost a first batch": {seq: 2, since: 1040, announced: 1040, want: "flows_lost a 1030-1060"},
		"its backlog was overtaken":         {seq: 20, since: 1040, overtaken: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newIncident(t, 0)
			c.view.StartedAt = run.startedAt
			if c.pass(48, false); run.announced != 0 {
				c.view.Expected = []control.ExpectedProbe{{Source: "a", Since: at(run.announced)}}
			}
			c.pass(1, false)
			c.play(request{run: "x", seq: run.seq, since: run.since, flows: []int{1045}, states: 1050})
			for seq := uint64(1); run.overtaken && seq < run.seq; seq++ {
				c.play(request{run: "x", seq: seq, since: run.since, flows: []int{1041}})
			}
			for i := range uint64(31) {
				c.pass(10, false)
				c.play(request{run: "x", seq: run.seq + 1 + i, since: c.clock - 10, flows: []int{c.clock - 1}, states: c.clock})
			}
			c.wantNotices(run.want)
		})
	}
}

func TestALogStillReplacesAClusterOnceTheMissingStartIsPassedOver(t *testing.T) {
	c := newIncident(t, 0)
	c.pass(49, false)
	h := request{run: "x", seq: 70, since: 1040}.header()
	h.Clock = ClockOffset(1, 1)
	c.send(h, saved, 1045)
	before := c.replacesACluster()
	for range 31 {
		c.pass(10, false)
		h.Seq++
		c.send(stating(h, c.clock), saved, c.clock-1)
	}
	if r := c.Sources[0].Runs[0]; !before || r.lacksItsStart() || !c.replacesACluster() {
		t.Errorf("at first %v, and then %v, with %+v", before, c.replacesACluster(), r.Stored)
	}
}

func TestAQuietRunWatchesNoTimeBeforeThisLogUntilItsFirstBatch(t *testing.T) {
	c := newIncident(t, 0)
	c.pass(49, false)
	c.play(request{run: "x", since: 500, states: 1050})
	c.wantWatched("1000-1050 1050-")
	c.play(request{run: "x", seq: 1, since: 500, flows: []int{1055}})
	c.wantWatched("500-1060 1050-")
}

func TestARunIsLiveThoughItsProgressIsALittleOlderThanThisLog(t *testing.T) {
	for states, want := range map[int]string{995: "990-", 600: "500-600 600-"} {
		c := newIncident(t, 0)
		c.play(request{run: "x", since: 500, states: states})
		c.wantWatched(want)
	}
}
