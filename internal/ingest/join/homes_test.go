package join

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

func TestNearlyEveryListedAddressIsAtHome(t *testing.T) {
	const n = 100_000
	for name, ip := range map[string]func(i uint32) wire.Addr{
		"in a row":          func(i uint32) wire.Addr { return wire.Addr4(10<<24 + i) },
		"18 to a /24":       func(i uint32) wire.Addr { return wire.Addr4(10<<24 + i/18<<8 + i%18) },
		"one to a /24":      func(i uint32) wire.Addr { return wire.Addr4(i << 8) },
		"even, 9 to a /26":  func(i uint32) wire.Addr { return wire.Addr4(10<<24 + i/9<<6 + i%9*2) },
		"scattered":         func(i uint32) wire.Addr { return wire.Addr4(i * 2654435761) },
		"IPv6, 18 to a /64": func(i uint32) wire.Addr { return wire.Addr{0xfd00 << 16, i / 18, 0, i % 18} },
	} {
		addresses, keys := make([]address.Address, n), make([]slot, n)
		for i := range addresses {
			addresses[i] = shared(ip(uint32(i)))
			keys[i] = keyOf(&addresses[i])
		}
		table, away := newTable(keys, spareAddresses), 0
		for i := range addresses {
			away += int(oneIf(table.intern(&addresses[i]) != table.home(keys[i])))
		}
		if away > n/100 {
			t.Errorf("%s: %d of %d are not at home", name, away, n)
		}
	}
}

func TestATableThatNewcomersHaveWornIsMadeAnew(t *testing.T) {
	s, flows := newScenario(t), make([]wire.Flow, 20_000)
	s.count(0, wire.Flow{Time: int64(epoch)})
	first := s.owners.table
	for i := range uint32(spareAddresses) {
		s.leases.add(shared(wire.Addr4(i*i*i+1)), lease.Span{Party: service(1 + int(i%7))})
	}
	for i := range flows {
		k := uint32(i % spareAddresses)
		flows[i] = wire.Flow{Time: int64(epoch), Src: wire.Addr4(k*k*k + 1), Dst: wire.Addr4(1)}
	}
	if s.count(s.leases.position(), flows...); s.owners.table != first || first.detours == 0 {
		t.Fatalf("the newcomers made %d detours, or a new table at once", first.detours)
	}
	for range 20 {
		s.count(s.leases.position(), flows...)
	}
	if s.owners.table == first || s.owners.detours > first.detours/10 {
		t.Errorf("there are still %d detours", s.owners.detours)
	}
	s.leases.add(shared(wire.Addr4(9)), lease.Span{Party: service(9)})
	s.correct()
	s.check()
}
