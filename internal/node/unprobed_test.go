package node_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/wire"
)

// A service has a pod on a machine that got its probe late, and one on a machine that has none.
func TestAStrayAddressDoesNotHideTheTimeBeforeAProbe(t *testing.T) {
	j := newJobs(t, 1)
	began := j.Now().Add(-time.Hour)
	pod := func(machine int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(machine), 7}) }
	leases := api.LeaseRequest{Source: "scheduler"}
	for machine, since := range []time.Duration{0, 30 * time.Minute} {
		q := wire.ProbedQuery{
			Source: fmt.Sprint("probe-", machine), WatchingSince: began.Add(since).UnixNano(),
			Machine: wire.NewMachine("", []wire.MachineRange{{Prefix: netip.PrefixFrom(pod(machine), 24).Masked()}}),
		}
		j.until(func(n *node.Node, done func(bool)) {
			n.Probed(q.Append(nil), func(_ api.ProbedAnswer, refusal *api.Error) { done(refusal == nil) })
		})
		leases.Events = append(leases.Events, api.Event{Kind: api.Acquire, Time: began, Address: pod(machine + 1), Workload: q.Source, Service: "db"})
	}
	for range 12 {
		leases.CompleteBefore = j.Now()
		j.until(func(n *node.Node, done func(bool)) {
			n.SubmitLeases(leases, func(_ api.LeaseResponse, refusal *api.Error) { done(refusal == nil) })
		})
		leases.Events = nil
		j.Run(10 * time.Second)
	}
	for after, want := range map[time.Duration]bool{10 * time.Minute: true, 40 * time.Minute: false} {
		from := hop.At(began.Add(after))
		hidden, machine := j.members[0].node.Unprobed("db", true, progress.Span{From: from, To: from.Add(time.Minute)})
		if hidden != want || machine != "the machine that has 10.0.2.7" {
			t.Errorf("%v after the first probe it is hidden: %v, and %q lacks a probe", after, hidden, machine)
		}
	}
}
