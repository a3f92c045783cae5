package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
	"github.com/leasemap/leasemap/internal/node"
)

// passOver plays six minutes in which a lease source is silent, and returns a node.
func (j *jobs) passOver() *node.Node {
	from, to := netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:2")
	j.sendLeases(api.LeaseRequest{Source: "silent", LeaseScope: api.LeaseScope{Prefixes: []netip.Prefix{netip.MustParsePrefix("10.9.0.0/16")}}, CompleteBefore: j.Now()})
	leases := api.LeaseRequest{Source: "scheduler", Events: []api.Event{
		{Kind: api.Acquire, Time: j.Now(), Address: from.Addr(), Workload: "cart", Service: "cart"},
		{Kind: api.Acquire, Time: j.Now(), Address: to.Addr(), Workload: "checkout", Service: "checkout"},
	}}
	for seq := range uint64(36) {
		flows := api.FlowRequest{Source: "probe", Run: "1", Seq: seq + 1}
		for range 100 {
			flows.Flows = append(flows.Flows, api.Flow{Time: j.Now(), Src: from, Dst: to})
		}
		j.Run(10 * time.Second)
		flows.CompleteBefore, leases.CompleteBefore = j.Now(), j.Now()
		j.sendFlows(flows)
		j.sendLeases(leases)
		leases.Events = nil
	}
	n := j.members[0].node
	if n.View().PublishedSettled() >= n.View().SettledBefore {
		j.t.Fatal("the source is not passed over")
	}
	return n
}

func TestTheJudgeLearnsWhileALeaseSourceIsPassedOver(t *testing.T) {
	n := newJobs(t, 1).passOver()
	n.Hints(baseline.Question{Caller: collapse.Any, Callee: collapse.Any, From: n.View().SettledBefore}, func(v baseline.Verdicts) {
		if !v.Judging {
			t.Error("the judge has nothing to go by")
		}
	})
}
