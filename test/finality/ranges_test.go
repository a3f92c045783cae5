package finality

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// largestMachine has as many ranges as one may. It weighs 180 KB.
func largestMachine(n int) wire.Machine {
	ranges := make([]wire.MachineRange, 2048)
	for i := range ranges {
		ranges[i].Prefix = api.Range(netip.AddrFrom16([16]byte{0: 0xfd, 1: byte(n), 14: byte(i >> 7), 15: byte(2 * i)}))
	}
	return wire.NewMachine("", ranges)
}

// offer sends a query about probes, and reports whether it was taken.
func (c *cluster) offer(q wire.ProbedQuery) (taken bool) {
	answered := false
	c.endpoints[0].Do(func() {
		c.nodes[0].Probed(q.Append(nil), func(_ api.ProbedAnswer, refusal *api.Error) {
			if answered, taken = true, refusal == nil; !taken && refusal.Code != api.CodeOverloaded {
				c.Errorf("%s got %v", q.Source, refusal)
			}
		})
	})
	c.RunUntil(10*time.Second, func() bool { return answered })
	return taken
}

func TestProbesRangesAreRefusedBeforeTheyFillMemory(t *testing.T) {
	c := start(t)
	c.scheduler()
	c.probes(1, false)
	c.hosts[0].SetMemory(platform.Memory{Limit: 48 << 20})
	c.waitUntil(20)
	query := func(n int) wire.ProbedQuery {
		return wire.ProbedQuery{Source: fmt.Sprint("large-", n), WatchingSince: at(0).UnixNano(), Machine: largestMachine(n)}
	}
	taken := 0
	for n := range 60 {
		if c.wait(time.Second); c.offer(query(n)) {
			taken++
		}
	}
	if taken < 15 || taken > 23 {
		t.Fatalf("%d machines were taken, where 23 fit", taken)
	}
	missed := query(60)
	missed.MissedFrom, missed.MissedUntil = at(70).UnixNano(), at(71).UnixNano()
	if c.offer(missed) || !c.offer(query(0)) {
		t.Error("a new machine was taken, or a known one refused")
	}
	if c.wait(5 * time.Second); !c.marked(70, control.FlowsLost) {
		t.Error("the calls that a refused probe missed have no notice")
	}

	// A node that has less memory than the stored machines need leaves some out.
	c.hosts[0].SetMemory(platform.Memory{Limit: 6 << 20})
	if c.wait(10 * time.Second); !c.offer(query(0)) || c.offer(query(9)) {
		t.Error("the node indexes no machine, or more than it has memory for")
	}
}
