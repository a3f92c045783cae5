package lease

import (
	"iter"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// HeldBy yields the IPs that the chosen services hold at a time from Horizon on, other than as a front. It may repeat one, and reads all events in memory.
func (t *Table) HeldBy(chosen func(hop.ServiceID) bool, at hop.Time) iter.Seq2[address.Address, hop.ServiceID] {
	return t.heldIn(func(e *event) bool { return chosen(e.party.Service()) && e.party.Role() != hop.Front }, at)
}

// HeldSince is HeldBy for one service, but yields the time from which it has held each IP.
func (t *Table) HeldSince(service hop.ServiceID, at hop.Time) iter.Seq2[address.Address, hop.Time] {
	return func(yield func(address.Address, hop.Time) bool) {
		var since hop.Time
		for a := range t.heldIn(func(e *event) bool {
			since = e.from
			return e.party.Service() == service && e.party.Role() != hop.Front
		}, at) {
			if !yield(a, since) {
				return
			}
		}
	}
}

// heldIn yields the IPs of the chosen events, if their parties hold them at a time.
func (t *Table) heldIn(chosen func(*event) bool, at hop.Time) iter.Seq2[address.Address, hop.ServiceID] {
	events := t.currentEvents()
	return func(yield func(address.Address, hop.ServiceID) bool) {
		var spans []Span
		for i := range events {
			e := &events[i]
			if !chosen(e) || e.addr.IsRange() {
				continue
			}
			var err error
			if spans, err = t.Spans(spans[:0], e.addr, newest, at, at+1); err == nil && spans[0].Party == e.party && !yield(e.addr, e.party.Service()) {
				return
			}
		}
	}
}
