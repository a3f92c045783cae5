package lease

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Three workloads roll through versions, and now and then only restart. Cuts and restarts of the table come at any time.
func TestWorkloadsOutliveTheirLeasesMemory(t *testing.T) {
	for seed := range uint64(40) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		s.PartitionEvents = []int{4, PartitionEvents}[seed%2]
		var held [3]api.Event
		var all []api.Event
		now := 100
		for round := range 12 {
			version := fmt.Sprint("v", random.IntN(3))
			for i := range held {
				e := acquired(now+5*i, fmt.Sprintf("10.0.%d.%d", random.IntN(2), i+1), fmt.Sprint("cart-", round, i))
				e.Version, e.Zone = version, fmt.Sprint("zone", i)
				if round > 0 {
					s.send(released(now+5*i-random.IntN(3)-1, held[i].Address.String(), held[i].Workload))
				}
				s.send(e)
				held[i], all = e, append(all, e)
			}
			if now += 100; random.IntN(2) == 0 {
				s.archive(now - 20 - 40*random.IntN(3))
			}
			if random.IntN(4) == 0 {
				s.restart()
			}
			cart, _ := s.Service("cart")
			e := all[random.IntN(len(all))]
			at := hop.At(e.Time) + second
			if !slices.ContainsFunc(s.Workloads(cart, at), func(w Workload) bool {
				return w.IP.Netip() == e.Address && w.From <= at && at < w.Until && w.Version == e.Version && w.Zone == e.Zone
			}) {
				t.Fatalf("seed %d, round %d: %+v is not among %v", seed, round, e, s.Workloads(cart, at))
			}
			if holds := s.Holding(); !s.KnowsHoldersAt(at) || !holds(cart, at) || holds(cart, hop.At(all[0].Time)-second) {
				t.Fatalf("seed %d, round %d: cart holds no address at %+v, or one before its first", seed, round, e)
			}
		}
	}
}

func TestALateLeaseChangesTheWorkloadsThatWereRead(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(10, "10.0.0.1", "cart-1"))
	cart, _ := s.Service("cart")
	for _, c := range []struct {
		event api.Event
		until hop.Time
	}{{acquired(10, "10.0.0.2", "web-1"), hop.Forever}, {acquired(50, "10.0.0.1", "web-2"), sec(50)}, {released(30, "10.0.0.1", "cart-1"), sec(30)}} {
		if s.send(c.event); !slices.Equal(s.Workloads(cart, 0), []Workload{{IP: shared("10.0.0.1").IP, From: sec(10), Until: c.until}}) {
			t.Errorf("after %+v: %v", c.event, s.Workloads(cart, 0))
		}
	}
}

// Twelve services take turns at a pool of IPs, and leases come late.
func TestAnEventOnOneIPOfAPoolHasOnlyThatIPSearchedAgain(t *testing.T) {
	const services, ips, turns = 12, 50, 24
	s, random := newScenario(t), rand.New(rand.NewPCG(1, 0))
	lease := func(at, ip, service int) {
		s.send(acquired(at, fmt.Sprint("10.0.0.", ip+1), fmt.Sprintf("s%d-%d", service, at)))
	}
	for i := range ips * turns {
		lease(100*(1+i/ips), i%ips, (i+i/ips)%services)
	}
	census := func() (all [][]Workload) {
		for i := range services {
			id, _ := s.Service(fmt.Sprint("s", i))
			all = append(all, s.Workloads(id, 0))
		}
		return all
	}
	census()
	for round := range 20 {
		searched := maps.Clone(s.census.reused)
		ip := random.IntN(ips)
		lease(100*(1+random.IntN(turns))+1+round, ip, random.IntN(services))
		got := census()
		maps.DeleteFunc(searched, func(a address.Address, had resolvedIP) bool { return &s.census.reused[a].tenants[0] != &had.tenants[0] })
		if len(searched) != ips-1 {
			t.Fatalf("%d of %d IPs were searched again", ips-len(searched), ips)
		}
		if s.census.censusIndex = (censusIndex{}); !slices.EqualFunc(got, census(), slices.Equal) {
			t.Fatalf("after round %d, a new census differs", round)
		}
	}
}
