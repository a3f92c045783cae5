package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func (c *incident) describeLag(since, number, lag int) {
	c.describeMachines(&describeCommand{[]Description{{Source: "a", WatchingSince: at(since), Number: uint64(number), CheckLag: time.Duration(lag) * time.Second}}})
}

func TestNoWindowClosesUncheckedWithoutANotice(t *testing.T) {
	last := request{run: "x", since: 10, states: 500, last: true}
	restart := func(c *incident) {
		c.describeLag(500, 1, 0)
		c.play(request{run: "y", since: 500, states: 600})
	}
	for name, want := range map[string]struct {
		then    func(*incident)
		notices string
	}{
		"it goes on":                 {func(c *incident) { c.play(request{run: "x", since: 10, states: 700}) }, ""},
		"it checks all and stops":    {func(c *incident) { c.describeLag(10, 2, 0); c.play(last) }, ""},
		"it stops and can't ask":     {func(c *incident) { c.play(last) }, "flows_lost a 400-500"},
		"it is killed and restarted": {restart, "flows_lost a 400-500"},
		"its spool has its last":     {func(c *incident) { restart(c); c.play(last) }, "flows_lost a 400-500"},
		"it is killed and retired":   {func(c *incident) { _ = c.changeSource(&api.SourceChange{Name: "a", Action: api.Retire}) }, "flows_lost a 400-500"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newIncident(t, 0)
			c.describeLag(10, 1, 100)
			c.play(request{run: "x", seq: 1, since: 10, flows: []int{450}, states: 500})
			if c.closeTo(600, 400); c.summarize().HoldLive != at(400) {
				t.Errorf("the report is %+v", c.summarize())
			}
			want.then(c)
			c.closeTo(600, 600)
			c.wantNotices(want.notices)
		})
	}
}

func TestAKilledProbesUncheckedWindowsGetANotice(t *testing.T) {
	c := newIncident(t, 0)
	c.describeLag(10, 1, 100)
	c.play(request{run: "x", seq: 1, since: 10, flows: []int{450}, states: 500})
	c.live(500)
	c.wantNotices("flows_lost a 400-500, sources_silent 500-1400")
}
