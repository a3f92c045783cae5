package lease

import (
	"iter"
	"sync"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// HeldBy yields the IPs that the chosen services hold at a time from Horizon on, in any role. It may repeat one, and reads all events in memory.
func (t *Table) HeldBy(chosen func(hop.ServiceID) bool, at hop.Time) iter.Seq2[address.Address, hop.ServiceID] {
	return t.heldIn(func(e *event) bool { return chosen(e.party.Service()) && !e.addr.IsRange() }, at)
}

// HeldSince is HeldBy for one service, but leaves out its fronts, and yields the time from which it has held each IP.
func (t *Table) HeldSince(service hop.ServiceID, at hop.Time) iter.Seq2[address.Address, hop.Time] {
	return func(yield func(address.Address, hop.Time) bool) {
		var since hop.Time
		for a := range t.heldIn(func(e *event) bool {
			since = e.from
			return e.party.Service() == service && e.isOwnIP()
		}, at) {
			if !yield(a, since) {
				return
			}
		}
	}
}

// Holding returns a test of whether a service holds an IP or a range, in any role, at a time from Horizon on.
// It reads all events in memory once, however many services are tested. The test is for one goroutine at a time.
func (t *Table) Holding(at hop.Time) func(hop.ServiceID) bool {
	events, holds := t.currentEvents(), map[hop.ServiceID]bool{}
	// Each service has a chain of its untried events, newest first, by their places plus one.
	var heads hop.PerService[int32]
	before := make([]int32, len(events))
	for i := range events {
		head := heads.At(events[i].party.Service())
		before[i], *head = *head, int32(i+1)
	}
	return func(service hop.ServiceID) bool {
		for head := heads.At(service); *head != 0 && !holds[service]; *head = before[*head-1] {
			e := &events[*head-1]
			spans, err := t.Spans(nil, e.addr, newest, at, at+1)
			holds[service] = err == nil && spans[0].Party == e.party
		}
		return holds[service]
	}
}

func (e *event) isOwnIP() bool { return e.party.Role() != hop.Front && !e.addr.IsRange() }

// HeldApartFrom is HeldBy for all services, but leaves out each source that has leased one of the chosen.
func (t *Table) HeldApartFrom(chosen func(hop.ServiceID) bool, at hop.Time) iter.Seq2[address.Address, hop.ServiceID] {
	events := t.currentEvents()
	apart := sourcesOf(events, chosen)
	return t.heldIn(func(e *event) bool { return e.party != 0 && !apart[e.source] && e.party.Role() != hop.Front }, at)
}

// heldIn yields the addresses of the chosen events, if their parties hold them at a time.
func (t *Table) heldIn(chosen func(*event) bool, at hop.Time) iter.Seq2[address.Address, hop.ServiceID] {
	events := t.currentEvents()
	return func(yield func(address.Address, hop.ServiceID) bool) {
		var spans []Span
		for i := range events {
			e := &events[i]
			if !chosen(e) {
				continue
			}
			var err error
			if spans, err = t.Spans(spans[:0], e.addr, newest, at, at+1); err == nil && spans[0].Party == e.party && !yield(e.addr, e.party.Service()) {
				return
			}
		}
	}
}

// A Placement is a time [From, To) in which a service held an IP on some machine. Began is before From if that was cut short.
type Placement struct {
	Address         address.Address
	Service         hop.ServiceID
	Began, From, To hop.Time
}

// Placements returns the chosen ones from a time on that is not before Horizon, in no order. It reads all events in memory.
// It leaves out virtual IPs: a front's, and one that names no node though its source has leased a machine.
func (t *Table) Placements(chosen func(hop.ServiceID, address.Address) bool, isMachine func(hop.ServiceID) bool, from hop.Time) (all []Placement) {
	t.mu.RLock()
	s := store{events: t.store.events, text: t.store.text}
	t.mu.RUnlock()
	type tenant struct {
		addr  address.Address
		party hop.Party
	}
	began := map[tenant]hop.Time{}
	namesMachines := sync.OnceValue(func() map[sourceID]bool { return sourcesOf(s.events, isMachine) })
	for i := range s.events {
		e := &s.events[i]
		if e.party.Service() == hop.Unattributed || e.party.Role() == hop.Front || e.addr.IsRange() || !chosen(e.party.Service(), e.addr) {
			continue
		}
		if r := s.record(ref(i + 1)); unpackLabels(r.labels()).node == "" && namesMachines()[e.source] {
			continue
		}
		if since, found := began[tenant{e.addr, e.party}]; !found || e.time < since {
			began[tenant{e.addr, e.party}] = e.time
		}
	}
	var spans []Span
	for k, since := range began {
		spans, _ = t.Spans(spans[:0], k.addr, newest, from, hop.Forever) // Only the archive can fail.
		for i, span := range spans {
			p := Placement{k.addr, k.party.Service(), span.From, span.From, hop.Forever}
			if i == 0 {
				p.Began = min(since, span.From)
			}
			if i+1 < len(spans) {
				p.To = spans[i+1].From
			}
			if span.Party == k.party {
				all = append(all, p)
			}
		}
	}
	return all
}

// sourcesOf returns the sources that have leased one of the chosen services.
func sourcesOf(events []event, chosen func(hop.ServiceID) bool) map[sourceID]bool {
	sources := map[sourceID]bool{}
	for i := range events {
		if e := &events[i]; !sources[e.source] && chosen(e.party.Service()) {
			sources[e.source] = true
		}
	}
	return sources
}
