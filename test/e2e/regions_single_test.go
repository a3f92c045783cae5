package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A twinFleet sends all that its regions' schedulers and probes say to one more cluster, which is no region.
//
// Each region has a balancer that leads to a gateway in its own network. Those gateways have one name, and so the same routes.
// West also has a spare range, which it may give away.
type twinFleet struct {
	t      *testing.T
	random *rand.Rand
	all    []*region
	single *cluster
	// sent has each scheduler's events so far.
	sent map[*region][]api.Event
	seq  uint64
}

const twinHosts = 6

var (
	podIngress, podWorker = netip.MustParseAddr("192.168.0.1"), netip.MustParseAddr("192.168.0.2")
	gainedRange           = netip.MustParsePrefix("10.5.0.0/16")
)

func (r *region) pods() api.Scope { return api.Scope{Network: r.name, Local: privateScope.Local} }

func (f *twinFleet) service() string { return fleetServices[f.random.IntN(len(fleetServices))] }

// host returns one of the addresses that a region leases. The last is never leased.
func (f *twinFleet) host(r *region, n int) netip.Addr {
	if r.name == "west" && n%2 == 0 {
		return netip.AddrFrom4([4]byte{10, 3, 0, byte(n)})
	}
	return r.ip(n)
}

func (f *twinFleet) lease(r *region, complete time.Time, events ...api.Event) {
	for i := range events {
		if events[i].Kind == api.Acquire && events[i].Workload == "" {
			events[i].Workload = fmt.Sprint(r.name, "-", len(f.sent[r])+i)
		}
	}
	f.sent[r] = append(f.sent[r], events...)
	for _, to := range []*cluster{r.cluster, f.single} {
		ok[api.LeaseResponse](to, "/v1/leases", api.LeaseRequest{Source: "scheduler-" + r.name, Scope: r.pods(), Events: events, CompleteBefore: complete})
	}
}

func (f *twinFleet) report(r *region, complete time.Time, flows []api.Flow) {
	f.seq++
	for _, to := range []*cluster{r.cluster, f.single} {
		ok[api.FlowResponse](to, "/v1/flows", api.FlowRequest{Source: "probe-" + r.name, Run: r.name, Seq: f.seq, Scope: r.pods(), Flows: flows, CompleteBefore: complete})
	}
}

func (f *twinFleet) found(at time.Time) {
	for _, r := range f.all {
		acquire := func(a netip.Addr, service string, role api.Role) api.Event {
			return api.Event{Kind: api.Acquire, Time: at, Address: a, Service: service, Role: role}
		}
		events := []api.Event{
			{Kind: api.Acquire, Time: at, Prefix: netip.MustParsePrefix("0.0.0.0/0"), Service: "internet", Workload: "all"},
			{Kind: api.Acquire, Time: at, Prefix: r.addresses(), Service: api.Unattributed},
			acquire(r.ip(proxyHost), "balancer-"+r.name, api.RoleProxy), acquire(podIngress, "ingress", api.RoleGateway), acquire(podWorker, "worker-"+r.name, ""),
			{Kind: api.Route, Time: at, Service: "balancer-" + r.name, Port: 443, Backend: "ingress", BackendPort: 443},
			{Kind: api.Route, Time: at, Service: "ingress", Port: 443, Backend: "cart"},
		}
		if r.name == "west" {
			events = append(events, api.Event{Kind: api.Acquire, Time: at, Prefix: spareRange, Service: api.Unattributed})
		}
		for n := range twinHosts {
			line := acquire(f.host(r, n), f.service(), "")
			line.UntilReleased = n < 2 // These come back after a term.
			events = append(events, line)
		}
		f.lease(r, at, events...)
		f.report(r, at, nil)
	}
}

// play sends one minute: its flows, then its leases, and then its progress. The faults come before and after the leases.
func (f *twinFleet) play(from time.Time, fault func()) {
	to := from.Add(time.Minute)
	moment := func() time.Time { return from.Add(time.Duration(f.random.Int64N(int64(time.Minute)))) }
	for _, r := range f.all {
		var flows []api.Flow
		for range 400 {
			callee := f.all[f.random.IntN(len(f.all))]
			src := []netip.Addr{podWorker, f.host(r, f.random.IntN(twinHosts)), f.host(r, f.random.IntN(twinHosts))}[f.random.IntN(3)]
			dst := []netip.Addr{callee.ip(proxyHost), podWorker, netip.MustParseAddr("203.0.113.9"), f.host(callee, f.random.IntN(twinHosts+1))}[min(3, f.random.IntN(8))]
			flows = append(flows, api.Flow{Time: moment(), Src: netip.AddrPortFrom(src, 40_000), Dst: netip.AddrPortFrom(dst, 443)})
		}
		f.report(r, to, flows)
	}
	fault()
	route := api.Event{Kind: api.Route, Time: moment(), Service: "ingress", Port: 443, Backend: f.service()}
	for _, r := range f.all {
		events := []api.Event{route}
		for range 6 {
			e := api.Event{Kind: api.Acquire, Time: moment(), Address: f.host(r, f.random.IntN(twinHosts)), Service: f.service()}
			if f.random.IntN(3) == 0 {
				e.End = time.Now().Add(time.Hour)
			}
			events = append(events, e)
		}
		f.lease(r, from, events...)
	}
	fault()
	for _, r := range f.all {
		f.lease(r, to)
	}
}

// finalFacts has an answer's rows, and the codes of each window's notices.
func finalFacts(a api.EdgesAnswer) fleetRows {
	facts := fleetRows{}
	for _, e := range a.Edges {
		facts.add("edge", e.Caller, e.Callee, fmt.Sprint(e.Via, e.Unresolved), api.RegionFlows{Flows: e.Flows})
	}
	for _, w := range a.Windows {
		for _, n := range w.Notices {
			facts[fmt.Sprint("notice ", n.Code, " at ", w.Start)] = [2]int64{1}
		}
	}
	return facts
}

// compare wants the single cluster's edges and notices of each region. With just east's flows, it wants the same notices.
// If the time has had a late lease, it waits for each answer to say so, since that comes after the windows are final.
func (f *twinFleet) compare(from, to time.Time, hasLateLease bool, what string) {
	f.t.Helper()
	ask := func(r *region, filter string) fleetRows {
		return finalFacts(whole(r, "/v1/edges?limit=0&"+filter+during(from, to), func(a *api.EdgesAnswer) (api.Coverage, bool) {
			return a.Coverage, a.IsFinal() && (!hasLateLease || warningOf(a.Coverage, "lease_too_late") != "")
		}))
	}
	notices := func(facts fleetRows) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(facts)), func(fact string) bool { return !strings.HasPrefix(fact, "notice") })
	}
	want := ask(&region{cluster: f.single, name: "the single cluster"}, "")
	for _, r := range f.all {
		ask(r, "").mustEqual(f.t, want, what+" at "+r.name)
		wantRows(f.t, what+", of east's flows at "+r.name, notices(ask(r, "region=east&")), notices(want)...)
	}
}

func TestRegionsGiveTheFinalEdgesAndNoticesOfOneCluster(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := &twinFleet{t: t, random: rand.New(rand.NewPCG(seed, 80)), all: startRegions(t, "east", "west"), single: startCluster(t), sent: map[*region][]api.Event{}}
			east, west, start := f.all[0], f.all[1], hoursAgo(1)
			west.setRanges(west.addresses(), spareRange)
			join(f.all, 0)
			f.found(start)
			end, ofWest := f.playWithFaults(start), []netip.Prefix{west.addresses()}

			archive := west.backUp()
			west.setRanges(append(ofWest, gainedRange)...)
			east.awaitRanges(west, append(ofWest, gainedRange)...)
			west.restore(archive, f.all)
			asked := ok[api.LeaseResponse](west.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler-west", CompleteBefore: end})
			ok[api.LeaseResponse](west.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler-west", Scope: west.pods(), CompleteBefore: end, Listed: asked.RestoredAt, Events: f.sent[west]})
			from := time.Now().Add(20 * time.Second).Truncate(10 * time.Second)
			to, ledger := from.Add(10*time.Second), gainedRange.Addr().Next()
			f.lease(west, to, api.Event{Kind: api.Acquire, Time: from, Address: ledger, Service: "ledger"})
			f.lease(east, to)
			for _, r := range f.all {
				f.report(r, to, []api.Flow{{Time: from, Src: netip.AddrPortFrom(podWorker, 40_000), Dst: netip.AddrPortFrom(ledger, 443)}})
			}
			f.compare(from, to, false, "after the restore")
			f.compare(start, end, true, "before the backup")
			lost := east.finalEdges("region=east&" + during(end, from))
			if !slices.ContainsFunc(lost.Warnings, func(w api.Warning) bool { return w.Code == "leases_unwatched" }) {
				t.Errorf("of the time that west has lost, east says %v", lost.Warnings)
			}
		})
	}
}

// playWithFaults returns the end of its minutes. In one of them west gives its spare range to east.
func (f *twinFleet) playWithFaults(from time.Time) time.Time {
	const minutes = 5
	east, west, moveAt, lateAt := f.all[0], f.all[1], f.random.IntN(2*minutes), f.random.IntN(minutes)
	for minute := range minutes {
		f.play(from, func() {
			west.cutOff(f.random.IntN(2) == 0)
			if moveAt--; moveAt == -1 {
				west.setRanges(west.addresses())
			}
		})
		if west.cutOff(false); moveAt < 0 {
			east.setRanges(east.addresses(), spareRange)
		}
		to := from.Add(time.Minute)
		if f.compare(from, to, false, fmt.Sprint("minute ", minute)); minute == lateAt {
			f.lease(west, to, api.Event{Kind: api.Acquire, Time: from.Add(25 * time.Second), Address: west.ip(1), Service: "late"})
			f.compare(from, to, true, "with a late lease")
		}
		from = to
	}
	return from
}
