package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A rangeLease is a range, and a service that some event has named for it.
type rangeLease struct {
	addr    address.Address
	service hop.ServiceID
}

// RangeHolders returns the services that held a range at some time in [from, to). It reads all events in
// memory and, if from is before Horizon, the end of some archive files. With an error it returns those that it found.
func (t *Table) RangeHolders(from, to hop.Time) (map[hop.ServiceID]bool, error) {
	candidates, failure := t.rangeLeases(from)
	holders := map[hop.ServiceID]bool{}
	for _, from := range slices.Compact([]hop.Time{max(from, t.Horizon()), from}) { // Most are found without the archive.
		for c := range candidates {
			if holders[c.service] || from >= to {
				continue
			}
			spans, err := t.Spans(nil, c.addr, newest, from, to)
			if err != nil {
				failure = err
			} else if slices.ContainsFunc(spans, func(s Span) bool { return s.Party.Service() == c.service }) {
				holders[c.service] = true
			}
		}
	}
	return holders, failure
}

// rangeLeases returns at least those that hold at some time from one on.
func (t *Table) rangeLeases(from hop.Time) (map[rangeLease]bool, error) {
	for {
		t.mu.RLock()
		events, segments, none := t.store.events, t.segments, len(t.widths) == 0
		t.mu.RUnlock()
		if none {
			return nil, nil
		}
		found := map[rangeLease]bool{}
		note := func(a address.Address, p hop.Party) {
			if a.IsRange() && p.Service() != hop.Unattributed {
				found[rangeLease{a, p.Service()}] = true
			}
		}
		for i := range events {
			note(events[i].addr, events[i].party)
		}
		var failure error
		for _, s := range segments {
			if s.Horizon <= from {
				continue
			}
			for r, err := range t.recordsIn(s, func(b *block) bool { return b.last.IsRange() }) { // Ranges sort after IPs.
				if note(r.addr, r.party); err != nil {
					failure = err
				}
			}
		}
		if failure == nil || t.isCurrent(segments) {
			return found, failure
		}
	}
}
