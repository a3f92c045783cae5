package main

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/api"
)

// A service is a name's number. Middleboxes have the high ones, so SQL can tell them apart.
type service = uint16

const (
	nobody         service = 0
	firstMiddlebox service = 0x7800
	// In the flat dictionary, varies stands for an owner that depends on a new flow's time.
	// movedBit marks an address whose owner depends on the time of an older one.
	varies   service = 0x7fff
	movedBit service = 0x8000

	// The flat dictionary covers 10.0.0.0/8.
	flatBase, flatSize = 10 << 24, 1 << 24

	never = math.MaxInt64
)

// A tenancy gives an address to a service for times in [from, until).
type tenancy struct {
	workload    string
	owner       service
	from, until int64
}

// A history is an address's tenancies, in order of from. One whose acquire has not come is from never.
type history []tenancy

func (h history) ownerAt(t int64) service {
	begun := sort.Search(len(h), func(i int) bool { return h[i].from > t })
	if begun == 0 || h[begun-1].until <= t {
		return nobody
	}
	return h[begun-1].owner
}

// An account is what is known of an address now, and what was when its flows were last counted.
type account struct {
	address  uint32
	was, now history
	touched  bool
}

// An ownerInterval is a time [from, until) in which an address had one owner before, and has one now.
type ownerInterval struct {
	address     uint32
	from, until int64
	was, now    service
}

// appendStretches divides the times from open on.
func (a *account) appendStretches(dst []ownerInterval, open int64) []ownerInterval {
	cuts := append(make([]int64, 0, 16), open, never)
	for _, h := range []history{a.was, a.now} {
		for _, t := range h {
			cuts = append(cuts, max(open, t.from), max(open, t.until))
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	first := len(dst)
	for i, from := range cuts[:len(cuts)-1] {
		s := ownerInterval{a.address, from, cuts[i+1], a.was.ownerAt(from), a.now.ownerAt(from)}
		if last := len(dst) - 1; last >= first && dst[last].was == s.was && dst[last].now == s.now {
			dst[last].until = s.until
		} else {
			dst = append(dst, s)
		}
	}
	return dst
}

// A ledger turns lease events into the dictionaries' rows. It runs outside ClickHouse, which is not charged for it.
type ledger struct {
	accounts               []*account
	byAddress              map[uint32]*account
	numbers                map[string]service
	names                  map[service]string
	lastService, middlebox service
}

func newLedger() *ledger {
	return &ledger{
		byAddress: map[uint32]*account{}, middlebox: firstMiddlebox,
		numbers: map[string]service{}, names: map[service]string{nobody: api.Unattributed},
	}
}

func (l *ledger) add(events []api.Event) error {
	for _, e := range events {
		if e.Kind == api.Route {
			continue
		}
		if !e.Address.Is4() || l.lastService+1 == firstMiddlebox || l.middlebox == varies {
			return errors.New("the ClickHouse side takes only leases of single IPv4 addresses, to at most 30,000 services")
		}
		a := l.account(binary.BigEndian.Uint32(e.Address.AsSlice()))
		if !a.touched {
			a.now, a.touched = slices.Clone(a.now), true
		}
		i := slices.IndexFunc(a.now, func(t tenancy) bool { return t.workload == e.Workload })
		if i < 0 {
			i, a.now = len(a.now), append(a.now, tenancy{workload: e.Workload, from: never, until: never})
		}
		if e.Kind == api.Acquire {
			a.now[i].owner, a.now[i].from = l.number(e), e.Time.UnixNano()
		} else {
			a.now[i].until = e.Time.UnixNano()
		}
		slices.SortFunc(a.now, func(s, t tenancy) int { return cmp.Compare(s.from, t.from) })
	}
	return nil
}

func (l *ledger) account(address uint32) *account {
	a := l.byAddress[address]
	if a == nil {
		a = &account{address: address}
		l.accounts, l.byAddress[address] = append(l.accounts, a), a
	}
	return a
}

func (l *ledger) number(e api.Event) service {
	n, known := l.numbers[e.Service]
	switch {
	case known:
		return n
	case e.Role == api.RoleGateway || e.Role == api.RoleProxy:
		n = l.middlebox
		l.middlebox++
	default:
		l.lastService++
		n = l.lastService
	}
	l.numbers[e.Service], l.names[n] = n, e.Service
	return n
}

// An edition is the dictionaries' next contents.
type edition struct {
	// keys and values are the flat dictionary. An address that is not in it, or whose value has
	// movedBit, is looked up among the stretches.
	keys      []uint64
	values    []service
	stretches []ownerInterval
	// changed are the stretches whose flows must move.
	changed []ownerInterval
}

// publish returns an edition for flows from open on. Those still to come are from fresh on.
func (l *ledger) publish(open, fresh int64) (e edition) {
	var own []ownerInterval
	for _, a := range l.accounts {
		own = a.appendStretches(own[:0], open)
		a.was, a.touched = a.now, false
		last := own[len(own)-1]
		value := last.now
		if last.from > fresh {
			value = varies
		}
		flat := a.address^flatBase < flatSize
		if !flat || len(own) > 1 || last.was != last.now {
			value, e.stretches = value|movedBit, append(e.stretches, own...)
		}
		if flat {
			e.keys, e.values = append(e.keys, uint64(a.address^flatBase)), append(e.values, value)
		}
	}
	for _, s := range e.stretches {
		if s.was != s.now {
			e.changed = append(e.changed, s)
		}
	}
	return e
}
