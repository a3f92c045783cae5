package lease

import (
	"iter"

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
