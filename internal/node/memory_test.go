package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
)

// A smallMachine has room for 2,604 lease events, and has used over half of its memory.
type smallMachine struct{ platform.Env }

func (smallMachine) Memory() platform.Memory { return platform.Memory{Used: 600 << 10, Limit: 1 << 20} }

func (j *jobs) restartSmall() {
	for _, m := range j.members {
		m.Kill()
		j.bootOn(m, func(env platform.Env) platform.Env { return smallMachine{env} })
	}
}

func TestLeasesLeaveMemoryWhileNoProbeReports(t *testing.T) {
	const rounds, addresses = 40, 200
	j := newJobs(t, 1)
	j.restartSmall()
	flows, want := api.FlowRequest{Source: "probe", Run: "1", Seq: 1}, []string(nil)
	for n := range rounds {
		at := j.start.Add(time.Duration(n) * time.Minute)
		r := api.LeaseRequest{Source: "scheduler", CompleteBefore: at.Add(time.Minute)}
		for _, i := range j.Rand.Perm(addresses) {
			name := fmt.Sprint("s", n, "-", i)
			r.Events = append(r.Events, api.Event{Kind: api.Acquire, Time: at, Address: netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}), Workload: name, Service: name})
		}
		j.sendLeases(r)
		j.Run(10 * time.Second)
		from, to := r.Events[0], r.Events[1]
		flows.Flows = append(flows.Flows, api.Flow{Time: at, Src: netip.AddrPortFrom(from.Address, 1), Dst: netip.AddrPortFrom(to.Address, 2)})
		flows.CompleteBefore, want = r.CompleteBefore, append(want, fmt.Sprint(from.Service, ">", to.Service, " 1"))
		for _, m := range j.members {
			if _, events, _ := m.node.Leases().Size(); events > 2604+addresses {
				t.Fatalf("after %d minutes, %s has %d events in memory", n, m.Addr, events)
			}
		}
	}
	j.restartSmall()
	j.sendFlows(flows)
	j.Run(time.Minute)
	n, got := j.members[0].node, []string(nil)
	var a *api.HopsAnswer
	query.New(query.Config{Node: n, Host: n.Host(), Now: j.Now}).Hops(query.Filter{Range: query.Range{From: j.start, To: flows.CompleteBefore}}, func(answer *api.HopsAnswer, _ *api.Error) { a = answer })
	j.RunUntil(time.Minute, func() bool { return a != nil })
	for _, h := range a.Hops {
		got = append(got, fmt.Sprint(h.Caller, ">", h.Callee, " ", h.Flows))
	}
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) || a.FinalBefore.Before(flows.CompleteBefore) {
		t.Errorf("windows are final before %v, with the hops %q", a.FinalBefore, got)
	}
}

func TestRestatedRoutesAreTakenAndDoNotFillMemory(t *testing.T) {
	j := newJobs(t, 1)
	j.restartSmall()
	j.sendLeases(api.LeaseRequest{Source: "routes"})
	for n := range 100 {
		r := api.LeaseRequest{Source: "routes", CompleteBefore: j.Now()}
		for port := range uint16(50) {
			r.Events = append(r.Events, api.Event{Kind: api.Route, Time: j.Now(), Service: "gateway", Port: port + 1, Backend: "cart"})
		}
		j.until(func(node *node.Node, done func(bool)) {
			node.SubmitLeases(r, func(_ api.LeaseResponse, refusal *api.Error) {
				if refusal != nil {
					t.Errorf("request %d got %v", n, refusal)
				}
				done(true)
			})
		})
		j.Run(2 * time.Second)
	}
	if kept := j.members[0].node.Leases().Records(); kept > 700 {
		t.Errorf("%d routes are kept", kept)
	}
}

func TestEndedTermsLeaveMemoryThoughNoAddressIsUsedAgain(t *testing.T) {
	j := newJobs(t, 1)
	j.restartSmall()
	for n := range 20 {
		at := j.start.Add(time.Duration(n) * time.Minute)
		r := api.LeaseRequest{Source: "scheduler", CompleteBefore: at.Add(time.Minute)}
		for i := range 200 {
			address := netip.AddrFrom4([4]byte{10, 0, byte(n), byte(i + 1)})
			r.Events = append(r.Events, api.Event{Kind: api.Acquire, Time: at, End: at.Add(time.Second), Address: address, Workload: "job", Service: "jobs"})
		}
		j.sendLeases(r)
		j.Run(10 * time.Second)
	}
	if _, events, _ := j.members[0].node.Leases().Size(); events > 2604 {
		t.Errorf("%d events are in memory", events)
	}
}
