package finality

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// describe sends a query about probes, as one that has watched since the world began.
func (s *sender) describe(q wire.ProbedQuery) {
	s.Helper()
	q.Source, q.WatchingSince = s.name, at(0).UnixNano()
	answered := false
	s.deliver(func() {
		s.nodes[s.node].Probed(q.Append(nil), func(_ api.ProbedAnswer, refusal *api.Error) { answered = refusal == nil })
	})
	if !s.RunUntil(10*time.Second, func() bool { return answered }) {
		s.Fatalf("the query of %s was not answered", s.name)
	}
}

func machineAt(address netip.Addr) wire.Machine {
	return wire.NewMachine("", []wire.MachineRange{{Prefix: api.Range(address), Own: true}})
}

func (c *cluster) wantRetired(want ...string) {
	c.Helper()
	var listed []api.Source
	c.endpoints[0].Do(func() { c.nodes[0].FlowSources(func(all []api.Source, _ *api.Error) { listed = all }) })
	if !c.RunUntil(10*time.Second, func() bool { return listed != nil }) {
		c.Fatal("the sources were not listed")
	}
	var got []string
	for _, s := range listed {
		if s.State == api.SourceRetired {
			got = append(got, s.Name)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		c.Errorf("after %v, %q are retired, want %q", c.Elapsed(), got, want)
	}
}

// A lease that ends does not show that its machine is gone: it may have been withdrawn, or be another's.
func TestAnUnheardProbeIsAwaitedWhateverComesOfItsLease(t *testing.T) {
	c := start(t)
	scheduler := c.scheduler()
	probes, addresses := map[string]*sender{}, map[string]netip.Addr{}
	lease := func(kind api.EventKind, probe, machine string) {
		e := api.Event{Kind: kind, Time: c.Now(), Address: addresses[probe], Workload: machine}
		if kind == api.Acquire {
			e.Service = machine
		}
		scheduler.sendLeases(api.LeaseRequest{Events: []api.Event{e}}, func(a api.LeaseResponse, refusal *api.Error) {
			if refusal != nil || len(a.TooLate) > 0 {
				t.Errorf("%v got %v, %v", e, a, refusal)
			}
		})
	}
	c.waitUntil(15)
	for i, name := range []string{"cut-off", "deleted", "outlives-its-node", "never-leased", "replaced"} {
		p := c.sender(name)
		probes[name], addresses[name] = p.every(2*time.Second, p.sendFlow), netip.MustParseAddr(fmt.Sprint("10.9.0.", i))
		if name != "never-leased" {
			lease(api.Acquire, name, name)
		}
		p.describe(wire.ProbedQuery{Machine: machineAt(addresses[name])})
	}

	c.waitUntil(60)
	for name, p := range probes {
		p.stopped = name != "outlives-its-node"
	}
	c.waitUntil(65)
	lease(api.Release, "deleted", "deleted")
	lease(api.Release, "outlives-its-node", "outlives-its-node")
	lease(api.Acquire, "replaced", "successor")
	c.waitUntil(150)
	probes["outlives-its-node"].stopped = true
	c.waitUntil(180)
	c.wantRetired()
	if final := c.view().FinalBefore.UTC(); final.After(at(60)) {
		t.Errorf("windows are final before %v, without probes that may be alive", final)
	}

	// Only a mass silence period of windows without it and the end of its lease together show that a probe is gone.
	c.probes(1, false)
	c.endpoints[0].Do(func() {
		c.nodes[0].ChangeSetting(api.SettingChange{Name: "mass-silence", Value: "5m"}, func(api.SettingChanged, *api.Error) {})
	})
	c.waitUntil(900)
	c.wantRetired("deleted", "outlives-its-node", "replaced")
	if !c.marked(850, control.SourcesSilent) {
		t.Errorf("the notices are %q", c.notices())
	}
}

func (c *cluster) hops(from, to int) (answer *api.HopsAnswer) {
	engine := query.New(query.Config{Node: c.nodes[0], Host: c.nodes[0].Host(), Now: c.Now, Resume: c.endpoints[0].Do})
	engine.Hops(query.Filter{Range: query.Range{From: at(from), To: at(to)}}, func(a *api.HopsAnswer, _ *api.Error) { answer = a })
	c.wait(time.Second)
	return answer
}

func TestCallsFoundMissedMarkAFinalWindowAndLeaveItsRows(t *testing.T) {
	c := start(t)
	c.scheduler()
	probe := c.probes(1, false)[0]
	machine := machineAt(netip.MustParseAddr("10.9.0.1"))
	c.waitUntil(15)
	probe.describe(wire.ProbedQuery{Machine: machine})
	c.waitUntil(120)
	before := c.hops(20, 50)
	if c.wantNotices(""); !before.IsFinal() || before.Flows == 0 {
		t.Fatalf("before the notice, the answer is %+v", before)
	}

	probe.describe(wire.ProbedQuery{Machine: machine, MissedFrom: at(32).UnixNano(), MissedUntil: at(38).UnixNano()})
	c.wait(5 * time.Second)
	c.wantNotices("flows_lost(probe-0) 30-40")
	after := c.hops(20, 50)
	if !after.IsFinal() || !reflect.DeepEqual(after.Hops, before.Hops) || len(after.Late) > 0 {
		t.Errorf("the answer is %+v, and was %+v", after, before)
	}
	var marked []string
	for _, w := range after.Windows {
		for _, n := range w.Notices {
			marked = append(marked, fmt.Sprint(n.Code, " ", w.Start.Sub(at(0)), " ", w.State))
		}
	}
	if want := []string{"flows_lost 30s final"}; !slices.Equal(marked, want) {
		t.Errorf("the answer's notices are %q, want %q", marked, want)
	}
}

func TestMachinesTooLargeForOneReplyAreAllKnown(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	c.waitUntil(15)
	var q api.ForwardsQuery
	for i := range 840 { // At 59 KB each, that is over the 48 MiB of a reply.
		name := fmt.Sprint("probe-", i)
		for c.view().Slots[wire.Slot(name)] != 0 {
			name += "x"
		}
		own := netip.AddrFrom16([16]byte{0: 0xfd, 14: byte(i >> 8), 15: byte(i)})
		said := wire.Forwarding{Forwards: make([]wire.Forward, wire.MaxForwards)}
		for j := range said.Forwards {
			socket := netip.AddrPortFrom(own, uint16(30000+j))
			said.Forwards[j] = wire.Forward{Socket: socket, Backend: netip.MustParseAddrPort("[fd01::1]:20000"), First: 1 << 60, Last: 1 << 61}
		}
		c.sender(name).describe(wire.ProbedQuery{Machine: machineAt(own).WithForwarding(&said)})
		q.Sockets = append(q.Sockets, netip.AddrPortFrom(own, 30000))
	}
	c.wait(4 * time.Second)
	for i, n := range c.nodes {
		answer, refusal := n.Forwards(&q)
		if refusal != nil || answer.Stale || len(answer.Sockets) != len(q.Sockets) {
			t.Errorf("node %d knows %d of %d machines: %v, stale: %v", i, len(answer.Sockets), len(q.Sockets), refusal, answer.Stale)
		}
	}
}

func TestThePresentWindowsAreMarkedWhileAProbeIsRefusedForItsClock(t *testing.T) {
	c := start(t)
	c.scheduler()
	c.probes(1, false)
	c.waitUntil(105)
	p, slow := c.sender("slow"), c.Now().Add(-2*time.Hour)
	h := p.next()
	h.Clock = slow.UnixNano()
	var got wire.Reply
	c.endpoints[0].Do(func() {
		c.nodes[0].Ingest(new(wire.Encoder).Append(nil, h, []wire.Flow{flowAt(slow)}), func(r wire.Reply) { got = r })
	})
	if c.waitUntil(180); got.Err == nil || got.Err.Code != api.CodeExpired {
		t.Fatalf("it got %+v", got)
	}
	if c.wantNotices("probe_blind(slow) 100-110, flows_lost(slow) 100-110"); c.lag() > time.Minute {
		t.Errorf("finality is %v behind", c.lag())
	}
}
