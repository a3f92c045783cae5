package observe

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

const workloadsOfEach = 99

func workloadIP(service, n int) netip.Addr {
	return netip.AddrFrom4([4]byte{11, byte(service >> 8), byte(service), byte(n)})
}

// leaseWorkloads gives each service its workloads, in three zones.
func (f *fleet) leaseWorkloads(tb testing.TB) {
	for service := 1; service < len(f.ids); service++ {
		var events []api.Event
		for n := range workloadsOfEach {
			events = append(events, api.Event{
				Kind: api.Acquire, Time: (first - 10).Start().UTC(), Address: workloadIP(service, n), Workload: fmt.Sprint(service, "-", n), Service: fmt.Sprint("service-", service),
				Node: fmt.Sprint("node-", n%3, "-", (service*workloadsOfEach+n)%3001), Zone: fmt.Sprint(n % 3), Version: "v1",
			})
		}
		batch, err := f.table.PrepareRequest(&api.LeaseRequest{Source: "scheduler", Events: events})
		if _, refusal := f.table.Apply(lease.Position(1+service), batch, 0); err != nil || refusal != nil {
			tb.Fatal(err, refusal)
		}
	}
}

// addHits deals each service's failures to its workloads. From the window lost on, 15 in 16 go to zone 1.
func (f *fleet) addHits(w *shard.WindowRows, lost hop.Window) {
	random, failed := rand.New(rand.NewPCG(f.seed, uint64(w.At))), map[hop.ServiceID]int64{}
	for _, r := range w.Rows {
		if p := w.Paths[r.Path]; p.Kind == hop.Flow && p.Via == "" {
			failed[p.Callee] += r.Failed
		}
	}
	for service, id := range f.ids {
		var bad [workloadsOfEach]int64
		for range failed[id] {
			if n := random.IntN(workloadsOfEach); w.At >= lost && random.IntN(16) > 0 {
				bad[n-n%3+1]++
			} else {
				bad[n]++
			}
		}
		w.Paths = append(w.Paths, collapse.Path{Kind: hop.FailedAt, Callee: id, Port: 80})
		for n, flows := range bad {
			if key := hop.IPKey(hop.HashIP(address.IPFrom(workloadIP(service, n))), 0, 0); flows > 0 {
				w.Rows = append(w.Rows, shard.WindowRow{Path: collapse.PathID(len(w.Paths) - 1), Caller: key.Caller(), Count: hop.Count{Flows: flows}})
			}
		}
	}
}

// losingAZone returns a fleet in which a third of all calls fail from the 12th window on.
func losingAZone(tb testing.TB, services int) *fleet {
	f := newFleet(tb, services, 4)
	f.leaseWorkloads(tb)
	f.more = func(w *shard.WindowRows) { f.addHits(w, first+12) }
	f.share = func(at hop.Window, _, _ int) float64 { return float64(min(1, max(0, at-first-11))) / 3 }
	return f
}

func rank(state *State) (all []outage.Ranked) {
	for _, r := range state.Ongoing() {
		all = append(all, outage.Ranked{Record: r, Root: true, Critical: true})
	}
	outage.Share(all)
	return all
}

func TestALostZoneIsNamedWhetherOrNotTheStateWasStored(t *testing.T) {
	f := losingAZone(t, 40)
	var state *State
	for at := first; at < first+16; at++ {
		var data bytes.Buffer
		err := state.Step(f.input(t, at, outage.Final)).Encode(&data, compat.Newest)
		if err == nil {
			state, err = DecodeState(&data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	together := map[string]bool{}
	for _, o := range rank(state) {
		if o.Shared.Together && o.Shared.Site[outage.Zone] == "1" {
			together[o.Service] = true
		}
	}
	if len(together) != 39 {
		t.Errorf("%d services share the zone", len(together))
	}
}

func TestTwoServicesThatFailInAZoneWhereOthersAreWellPageApart(t *testing.T) {
	f := losingAZone(t, 12)
	lost := f.share
	f.share = func(at hop.Window, callee, caller int) float64 {
		if callee > 2 {
			return 0
		}
		return lost(at, callee, caller)
	}
	all := rank(f.state(t, 16))
	for _, o := range all {
		if o.Shared.Together || o.Shared.Site[outage.Zone] != "1" {
			t.Errorf("%s has %+v", o.Service, o.Shared)
		}
	}
	if len(all) != 2 {
		t.Errorf("there are %d outages", len(all))
	}
}

// BenchmarkCauses has 300,000 paths and 900,000 workloads.
func BenchmarkCauses(b *testing.B) {
	f := losingAZone(b, 9000)
	began := time.Now()
	f.table.Spread()
	b.Logf("the first census took %v", time.Since(began))
	for _, c := range []struct {
		name    string
		windows hop.Window
	}{{"healthy", 11}, {"lost-zone", 14}} {
		state, at := f.state(b, c.windows), first+c.windows
		var data bytes.Buffer
		if err := state.Encode(&data, compat.Newest); err != nil {
			b.Fatal(err)
		}
		in := f.input(b, at, outage.Final)
		b.Run(c.name+"/read", func(b *testing.B) {
			for b.Loop() {
				f.input(b, at, outage.Final)
			}
			b.ReportMetric(float64(len(in.hits)), "hits")
		})
		b.Run(c.name+"/step", func(b *testing.B) {
			for b.Loop() {
				state.Step(in)
			}
			b.ReportMetric(float64(data.Len()), "state-bytes")
		})
		b.Run(c.name+"/share", func(b *testing.B) {
			for all := rank(state); b.Loop(); {
				outage.Share(all)
			}
		})
	}
}
