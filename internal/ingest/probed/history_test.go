package probed

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// The model's times are in seconds.
const modelEnd = 900

func second(s int) hop.Time { return hop.At(time.Unix(1_800_000_000+int64(s), 0)) }

// A modelMachine has a probe in [since, until). Its probe describes it every 10 s.
type modelMachine struct {
	since, until int
	// hostRoutes gives each pod a route of its own, which goes with the pod.
	hostRoutes bool
	pods       []modelPod
	probe      Probe
}

// A modelPod runs in [from, to), and its lease ends at released.
type modelPod struct {
	service            string
	address            netip.Addr
	from, to, released int
}

// drawFleet returns machines that are probed throughout, that are replaced, that get a probe late, and that have none.
func drawFleet(r *rand.Rand) []*modelMachine {
	replaced, late := 100+r.IntN(300), 100+r.IntN(300)
	fleet := []*modelMachine{
		{until: modelEnd}, {since: r.IntN(10), until: replaced}, {since: replaced, until: modelEnd},
		{since: late, until: modelEnd}, {since: modelEnd, until: modelEnd},
	}
	for i, m := range fleet {
		m.hostRoutes = r.IntN(2) == 0
		for j := range 8 {
			p := modelPod{service: fmt.Sprint("hidden-", r.IntN(6)), address: netip.AddrFrom4([4]byte{10, 0, byte(i), byte(j)}), from: r.IntN(400)}
			if i < 3 {
				if p.from = m.since + r.IntN(min(m.until, 500)-m.since-20); j > 1 {
					p.service = fmt.Sprint("sound-", r.IntN(3))
				}
			}
			p.to = min(p.from+1+r.IntN(1+r.IntN(300)), m.until)
			if p.released = p.to; p.to == m.until { // The scheduler is slow to give up a machine.
				p.released += r.IntN(400)
			}
			m.pods = append(m.pods, p)
		}
	}
	return fleet
}

func (m *modelMachine) describe(now int) {
	if m.probe.Stopped = now >= m.until; m.probe.Stopped {
		m.probe.Reached = second(m.until)
	}
	if now < m.since || m.probe.Stopped || (now-m.since)%10 != 0 {
		return
	}
	var ranges []wire.MachineRange
	for _, p := range m.pods {
		if !m.hostRoutes {
			ranges = []wire.MachineRange{{Prefix: netip.PrefixFrom(p.address, 24).Masked(), Routed: true}}
		} else if p.from <= now && now < p.to {
			ranges = append(ranges, wire.MachineRange{Prefix: api.Range(p.address), Routed: true})
		}
	}
	m.probe = Probe{Source: m.pods[0].address.String(), Machine: wire.NewMachine("", ranges), Since: second(m.since), Reached: second(now)}
}

// tell adds what the scheduler has to say of a pod at a time.
func (p modelPod) tell(req *api.LeaseRequest, now int, claims bool) {
	if now != p.from && now != p.released {
		return
	}
	c := api.Claim{Address: api.Range(p.address), Workload: p.address.String(), Service: p.service, Node: "n", Sure: api.Period{From: second(p.from).UTC()}}
	e := api.Event{Kind: api.Acquire, Time: second(now).UTC(), Address: p.address, Workload: c.Workload, Service: c.Service, Node: c.Node}
	if now == p.released {
		c.Sure.Until, e.Kind = e.Time, api.Release
	}
	if claims {
		req.Claims = append(req.Claims, c)
	} else {
		req.Events = append(req.Events, e)
	}
}

// truth returns the times in which each service must be said to be unprobed, and those in which it may be.
// A node that starts with no history at restart needs a stay to last 20 s more, and may not see one end until then.
func truth(fleet []*modelMachine, restart, lag int) (must, may control.Unprobed) {
	must, may = control.Unprobed{}, control.Unprobed{}
	for _, m := range fleet[3:] {
		for _, p := range m.pods {
			to := min(p.to, m.since)
			stay := progress.Span{From: second(p.from), To: second(to)}
			if min(to, restart-lag-10) > p.from+20 || to > max(p.from, restart)+20 {
				must[p.service] = must[p.service].With(stay)
			}
			if p.from < restart && to > restart-lag-12 {
				stay.To = max(stay.To, second(restart))
			}
			may[p.service] = may[p.service].With(stay)
		}
	}
	return must, may
}

func applyLeases(t testing.TB, table *lease.Table, at int, req *api.LeaseRequest) {
	batch, err := table.PrepareRequest(req)
	if err != nil {
		t.Fatal(err)
	}
	if _, refusal := table.Apply(lease.Position(at+1), batch, table.Horizon()); refusal != nil {
		t.Fatal(refusal)
	}
}

func anyService(hop.ServiceID) bool { return true }

func TestRecordHasEveryStayOnAnUnprobedMachineAndNothingOfASoundFleet(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { playFleet(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func playFleet(t *testing.T, r *rand.Rand) {
	fleet, lag, claims, restart := drawFleet(r), r.IntN(100), r.IntN(2) == 0, r.IntN(2)*2*r.IntN(300)
	must, may := truth(fleet, restart, lag)
	table, h, view := lease.NewTable(nil, ""), &History{}, &control.View{}
	req := &api.LeaseRequest{Source: "scheduler", Events: []api.Event{
		{Kind: api.Acquire, Time: second(0).UTC(), Address: netip.MustParseAddr("192.168.0.1"), Workload: "n", Service: "node:n", Role: api.RoleFront},
		{Kind: api.Acquire, Time: second(0).UTC(), Address: netip.MustParseAddr("10.96.0.1"), Workload: "virtual", Service: "sound-0"},
	}}
	for now := range modelEnd {
		var probes []Probe
		for _, m := range fleet {
			if m.describe(now); m.probe.Source != "" {
				probes = append(probes, m.probe)
			}
			for _, p := range m.pods {
				p.tell(req, now-lag, claims)
			}
		}
		if req.Records() > 0 {
			applyLeases(t, table, now, req)
			req = &api.LeaseRequest{Source: req.Source}
		}
		if now%180 == 0 && now > 300 {
			table.Archive(second(now-lag-180), lease.Position(now+1))
		}
		if now == restart {
			h = &History{}
		}
		if view.Clock = second(now); now%2 == 0 {
			h.Add(NewTable(probes, 0), view.Clock, MinEvery, table.Horizon())
		}
		if now%10 != 0 {
			continue
		}
		if news := h.Search(table, view, anyService, second(now-lag)).News(view.Unprobed); news != nil {
			view.Unprobed = view.Unprobed.With(*news)
		}
		for service, spans := range view.Unprobed {
			wantCovered(t, service+" is needlessly recorded", spans.Within(0, second(now-lag)), may[service])
		}
	}
	for service, spans := range must {
		wantCovered(t, service+" has an all-clear", spans, view.Unprobed[service])
	}
}

func wantCovered(t *testing.T, problem string, spans, by progress.Spans) {
	t.Helper()
	for _, s := range spans {
		if !by.Cover(s) {
			t.Fatalf("%s in some of [%v, %v)", problem, time.Duration(s.From-second(0)), time.Duration(s.To-second(0)))
		}
	}
}

// Each of 350,000 pods has a route of its own, which is the most that a history must keep.
func BenchmarkHistory(b *testing.B) {
	table, probes := lease.NewTable(nil, ""), make([]Probe, 14_000)
	for i := range probes {
		req := &api.LeaseRequest{Source: "scheduler"}
		var ranges []wire.MachineRange
		for j := range byte(25) {
			a := netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), j})
			modelPod{service: fmt.Sprint(i % 9000), address: a, released: modelEnd}.tell(req, 0, true)
			ranges = append(ranges, wire.MachineRange{Prefix: api.Range(a)})
		}
		applyLeases(b, table, i, req)
		probes[i] = Probe{Source: fmt.Sprint(i), Machine: wire.NewMachine("", ranges), Since: second(0), Reached: second(60)}
	}
	h, reading := &History{}, NewTable(probes, 0)
	h.Add(reading, second(60), MaxEvery, 0)
	b.Run("add", func(b *testing.B) {
		for b.Loop() {
			h.Add(reading, second(60), MaxEvery, 0)
		}
	})
	for name, chosen := range map[string]func(hop.ServiceID) bool{"all": anyService, "one": func(s hop.ServiceID) bool { return s == 7 }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				h.Search(table, &control.View{}, chosen, second(60))
			}
		})
	}
}
