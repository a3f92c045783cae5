package finality

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
)

// namesGhosts reports whether the judge would call an edge a ghost, in a range from a second on.
func (c *cluster) namesGhosts(from int) bool {
	var v *baseline.Verdicts
	q := baseline.Question{Caller: collapse.Any, Callee: collapse.Any, From: hop.At(at(from))}
	c.endpoints[0].Do(func() { c.nodes[0].Hints(q, func(got baseline.Verdicts) { v = &got }) })
	if !c.RunUntil(time.Minute, func() bool { return v != nil }) || !v.Judging {
		c.Fatalf("after %v there is no judge", c.Elapsed())
	}
	return v.Whole
}

func TestANewJudgeNamesNoGhostsAmongFlowsThatItMissed(t *testing.T) {
	c := start(t)
	scheduler := c.scheduler()
	c.probes(5, false)
	c.waitUntil(100)
	scheduler.stopped = true // So the later windows stay open.
	if c.waitUntil(120); !c.namesGhosts(0) {
		t.Error("the first judge names no ghosts")
	}
	for _, host := range c.hosts {
		host.Kill()
	}
	c.boot(false)
	if c.waitUntil(135); c.namesGhosts(0) || !c.namesGhosts(130) {
		t.Errorf("the new judge names ghosts in all open windows: %v; in those that it saw whole: %v", c.namesGhosts(0), c.namesGhosts(130))
	}
	c.scheduler()
	if c.waitUntil(220); !c.namesGhosts(0) {
		t.Error("the flows that it missed have settled, and it names no ghosts")
	}
}

func TestEveryNodeHasTheLabelsAtHandUntilItLosesTheJudge(t *testing.T) {
	c := start(t)
	c.scheduler()
	c.probes(5, false)
	c.waitUntil(120)
	atHand := func(node int) (v baseline.Verdicts) {
		c.nodes[node].Hints(baseline.Question{Caller: collapse.Any, Callee: 1, From: hop.At(at(110))}, func(got baseline.Verdicts) { v = got })
		return v
	}
	for node := range c.nodes {
		if v := atHand(node); !v.Judging || !v.Whole {
			t.Errorf("node %d has %+v", node, v)
		}
	}
	for _, host := range c.hosts[1:] {
		host.Kill()
	}
	if c.waitUntil(125); atHand(0).Whole {
		t.Error("it has heard nothing for 5 s, and still names ghosts")
	}
	if c.waitUntil(135); atHand(0).Judging {
		t.Error("it has heard nothing for 15 s, and still has labels")
	}
}
