package probed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// slowSpan looks at every range of every probe.
func slowSpan(probes []Probe, network string, a netip.Addr) (s interval) {
	for _, p := range probes {
		for r := range p.Machine.Ranges() {
			if !r.Prefix.Contains(a) || r.Local != (network != "") || r.Local && p.Machine.Network() != network {
				continue
			}
			if p.Stopped {
				s = s.or(interval{p.Since, p.Reached})
			} else {
				s = s.or(interval{p.Since, hop.Forever})
			}
		}
	}
	return s
}

func TestTableEqualsASearchOfEveryRange(t *testing.T) {
	matchesEveryRange(t, api.Scope{Network: "east", Local: []netip.Prefix{netip.MustParsePrefix("10.0.1.0/24")}})
	matchesEveryRange(t, api.Scope{}) // No /16 is in two networks, so whole runs are looked up at once.
}

func matchesEveryRange(t *testing.T, scope api.Scope) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		address := func() netip.Addr {
			if random.IntN(4) == 0 {
				return netip.AddrFrom16([16]byte{0: 0xfd, 7: byte(random.IntN(4)), 15: byte(random.IntN(8))})
			}
			return netip.AddrFrom4([4]byte{10, 0, byte(random.IntN(2)), byte(random.IntN(256))})
		}
		var list []byte
		for i := range random.IntN(60) {
			a := address()
			prefix := netip.PrefixFrom(a, a.BitLen()-random.IntN(9)-random.IntN(2)*(a.BitLen()/128)*60).Masked()
			machine := wire.NewMachine([]string{"east", "west"}[i%2], []wire.MachineRange{{Prefix: prefix, Local: scope.NetworkOf(prefix) != ""}})
			list = Probe{Source: fmt.Sprint(i), Machine: machine, Since: 1 + hop.Time(random.IntN(10)), Reached: 11 + hop.Time(random.IntN(10)), Stopped: i%3 == 0}.Append(list)
		}
		probes, err := AppendList(nil, list)
		if err != nil {
			t.Fatal(err)
		}
		var q wire.ProbedQuery
		var addresses []netip.Addr
		for i := range 100 {
			addresses = append(addresses, address())
			q.Left.Add(addresses[i])
		}
		slices.SortStableFunc(addresses, func(a, b netip.Addr) int { return a.BitLen() - b.BitLen() })
		q.Since, q.Reported = int64(random.IntN(22)), q.Left
		var left, reported []netip.Addr
		for _, a := range addresses {
			s := slowSpan(probes, scope.NetworkOf(api.Range(a)), a)
			if s.since > hop.Time(q.Since) || s.until != hop.Forever {
				left = append(left, a)
			}
			if s.until > hop.Time(q.Since) {
				reported = append(reported, a)
			}
		}
		same := func(e api.ProbedAddress, a netip.Addr) bool { return e.Address == a }
		if got := NewTable(probes, hop.Time(random.IntN(12))).Answer(&q, scope); !slices.EqualFunc(got.Left, left, same) || !slices.EqualFunc(got.Reported, reported, same) {
			t.Fatalf("seed %d: got %v, want %v and %v", seed, got, left, reported)
		}
	}
}

func TestOneStrangerIsFoundAnywhereAmongSteadyCallers(t *testing.T) {
	machine := func(prefix string, local bool) wire.Machine {
		return wire.NewMachine("east", []wire.MachineRange{{Prefix: netip.MustParsePrefix(prefix), Local: local}})
	}
	table := NewTable([]Probe{{Source: "a", Machine: machine("10.0.0.0/17", false), Since: 1}, {Source: "b", Machine: machine("10.1.0.0/16", true), Since: 1}}, 1)
	scope := func(local string) api.Scope {
		return api.Scope{Network: "east", Local: []netip.Prefix{netip.MustParsePrefix(local)}}
	}
	for stranger, scope := range map[string]api.Scope{
		"10.0.128.0": {}, "10.2.0.1": {}, "10.1.0.1": {}, "10.0.200.1": scope("10.1.0.0/16"), "10.0.99.1": scope("10.0.99.0/24"),
	} {
		for _, callers := range []int{1, 2, 3, 4, 5, 8, 11, 1<<16 + 2} {
			for at := max(0, callers-11); at < callers; at++ {
				q := wire.ProbedQuery{Source: "p", WatchingSince: 1, Since: 2, Machine: wire.NewMachine("", nil)}
				for i := range callers {
					if i == at {
						q.Left.Add(netip.MustParseAddr(stranger))
					} else {
						q.Left.Add(fromHalves(10<<8, uint16(i%20_000)))
					}
				}
				q, err := wire.ParseProbedQuery(q.Append(nil))
				if got := table.Answer(&q, scope).Left; err != nil || len(got) != 1 || got[0].Address.String() != stranger {
					t.Fatalf("with %s at %d of %d, got %v, %v", stranger, at, callers, got, err)
				}
			}
		}
	}
}

func FuzzQuery(f *testing.F) {
	q := wire.ProbedQuery{Source: "p", WatchingSince: 1, Machine: wire.NewMachine("", []wire.MachineRange{{Prefix: netip.MustParsePrefix("10.0.0.0/24")}})}
	q.Left.Add(netip.MustParseAddr("10.0.0.7"))
	q.Reported.Add(netip.MustParseAddr("fd00::7"))
	f.Add(q.Append(nil))
	socket := netip.MustParseAddrPort("10.0.0.1:8080")
	q.Machine = wire.NewMachine("", []wire.MachineRange{{Prefix: api.Range(socket.Addr()), Own: true}}).WithForwarding(&wire.Forwarding{
		Through: 9, Unseen: []wire.Unseen{{Until: 1}}, Forwards: []wire.Forward{{Socket: socket, Backend: netip.MustParseAddrPort("[fd00::7]:80"), First: 2, Last: 3}},
	})
	f.Add(q.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		q, err := wire.ParseProbedQuery(data)
		if err != nil {
			return
		}
		NewForwards([]Probe{{Machine: q.Machine}}).Answer(&api.ForwardsQuery{Sockets: []netip.AddrPort{socket}})
		table := NewTable([]Probe{{Source: q.Source, Machine: q.Machine, Since: 1}}, 1)
		again, err := wire.ParseProbedQuery(q.Append(nil)) // What only an earlier release sends is skipped.
		if table.Answer(&q, api.Scope{}); !table.Has(q.Source, q.Machine) || err != nil || !bytes.Equal(again.Append(nil), q.Append(nil)) {
			t.Errorf("%+v does not survive", q)
		}
	})
}

// BenchmarkTable has Kestrel's 20,000 machines, and a probe's 12,500 callers of 50 s.
func BenchmarkTable(b *testing.B) {
	const machines, pods, callers = 20_000, 18, 12_500
	pod := func(i, j int) netip.Addr { return netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), byte(2 * j)}) }
	for _, each := range []int{1, pods} {
		var probes []Probe
		for _, i := range rand.Perm(machines) {
			ranges := []wire.MachineRange{{Prefix: api.Range(netip.AddrFrom4([4]byte{172, 16, byte(i >> 8), byte(i)})), Own: true}}
			for j := range each {
				ranges = append(ranges, wire.MachineRange{Prefix: netip.PrefixFrom(pod(i, j), min(32, 23+each))})
			}
			probes = append(probes, Probe{Source: fmt.Sprint("probe-", i), Machine: wire.NewMachine("", ranges), Since: 1})
		}
		b.Run(fmt.Sprint("build/", each), func(b *testing.B) {
			for b.Loop() {
				NewTable(probes, 1)
			}
		})
		queries, table := make([]wire.ProbedQuery, 256), NewTable(probes, 1)
		for i := range queries {
			var addresses []netip.Addr
			for range callers {
				addresses = append(addresses, pod(rand.N(machines), rand.N(pods)))
			}
			slices.SortFunc(addresses, netip.Addr.Compare)
			for _, a := range addresses {
				queries[i].Left.Add(a)
			}
			queries[i].Since = 2
		}
		b.Run(fmt.Sprint("answer/", each), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				table.Answer(&queries[i%len(queries)], api.Scope{})
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*callers), "ns/address")
		})
	}
}
