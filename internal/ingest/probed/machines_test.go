package probed

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// BenchmarkMachines has 20,000 machines with a route for each pod, of which one in a hundred has stopped.
func BenchmarkMachines(b *testing.B) {
	const machines, pods, callees = 20_000, 18, 3_500
	address := func(machine, pod int) netip.Addr {
		return netip.AddrFrom4([4]byte{10, byte(machine >> 8), byte(machine), byte(pod)})
	}
	probes := make([]Probe, machines)
	for i := range probes {
		var list []wire.MachineRange
		for pod := range pods + 1 {
			list = append(list, wire.MachineRange{Prefix: api.Range(address(i, pod)), Own: pod == 0})
		}
		probes[i] = Probe{Source: fmt.Sprint(i), Machine: wire.NewMachine("", list), Since: 1, Stopped: i%100 == 0}
	}
	q := wire.ProbedQuery{Source: probes[1].Source, Machine: probes[1].Machine}
	for i := range callees {
		q.Called.Add(address(i, 1))
	}
	index := newMachineIndex(probes)
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			newMachineIndex(probes)
		}
	})
	b.Run("query", func(b *testing.B) {
		for b.Loop() {
			index.nested(&q)
			index.stoppedAmong(q.Called, api.Scope{})
		}
	})
}
