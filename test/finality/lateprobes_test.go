package finality

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestAnswerAboutAnAddressWithNoProbeSaysWhichWindowsWaitForLeases(t *testing.T) {
	c := start(t)
	scheduler := c.scheduler()
	c.probes(1, false)
	c.waitUntil(60)
	scheduler.stopped = true
	c.waitUntil(90)
	q := wire.ProbedQuery{Source: "asker", WatchingSince: at(0).UnixNano(), Since: at(70).UnixNano(), Machine: machineAt(netip.MustParseAddr("10.9.0.1"))}
	q.Left.Add(netip.MustParseAddr("10.9.0.2"))
	var left []api.ProbedAddress
	c.endpoints[0].Do(func() { c.nodes[0].Probed(q.Append(nil), func(a api.ProbedAnswer, _ *api.Error) { left = a.Left }) })
	c.RunUntil(10*time.Second, func() bool { return left != nil })
	if settled := c.view().SettledBefore.UTC(); len(left) != 1 || !left[0].Since.IsZero() || left[0].Routed || !left[0].Until.Equal(settled) || settled.Before(at(30)) {
		t.Errorf("got %+v, and windows are settled before %v", left, settled)
	}
}

func TestAnswerAboutAnAddressWithNoProbeSaysWhetherAProbedMachineRoutesIt(t *testing.T) {
	c := start(t)
	c.scheduler()
	c.probes(1, false)
	c.waitUntil(10)
	q := wire.ProbedQuery{Source: "asker", WatchingSince: at(0).UnixNano(), Since: at(5).UnixNano()}
	q.Machine = wire.NewMachine("", []wire.MachineRange{{Prefix: netip.MustParsePrefix("10.9.1.0/24"), Routed: true}})
	q.Left.Add(netip.MustParseAddr("10.9.1.2"))
	q.Left.Add(netip.MustParseAddr("10.9.2.2"))
	var left []api.ProbedAddress
	for _, until := range []int{15, 20} { // The first query stores the machine.
		c.endpoints[0].Do(func() { c.nodes[0].Probed(q.Append(nil), func(a api.ProbedAnswer, _ *api.Error) { left = a.Left }) })
		c.waitUntil(until)
	}
	if len(left) != 2 || !left[0].Routed || left[1].Routed {
		t.Errorf("got %+v", left)
	}
}
