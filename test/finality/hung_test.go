package finality

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// The node answers its peers all along, and refuses its probe once its news of control is too old.
func TestAProbeThatKnowsOnlyANodeWhoseDiskHangsIsAwaited(t *testing.T) {
	slowtest.SkipIfShort(t)
	const hang = 12 * time.Minute
	for _, node := range []int{0, 2} {
		c := start(t)
		scheduler, probes := c.scheduler(), c.probes(2, false)
		scheduler.node, probes[0].node, probes[1].node = (node+1)%len(names), (node+1)%len(names), node
		c.waitUntil(105)
		c.hosts[node].Disk.SetSyncDelay(hang)
		c.wait(hang - time.Second)
		c.hosts[node].Disk.SetSyncDelay(0)
		c.wait(7 * time.Minute)
		if c.marked(600, control.SourcesSilent) || c.lag() > time.Minute {
			t.Errorf("with node %d hung, the notices are %q, and finality is %v behind", node, c.notices(), c.lag())
		}
	}
}

func TestAProbeThatStopsLongAfterADiskHasHungIsPassedOver(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	c.scheduler()
	probes := c.probes(2, false)
	c.waitUntil(105)
	c.hosts[2].Disk.SetSyncDelay(time.Hour)
	c.waitUntil(320)
	probes[1].stopped = true
	if c.wait(7 * time.Minute); !c.marked(400, control.SourcesSilent) || c.lag() > time.Minute {
		t.Errorf("the notices are %q, and finality is %v behind", c.notices(), c.lag())
	}
}
