package lease

import (
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Unrouted returns the least span that covers the times in [from, to) at which no route leads a socket's flows on.
// One does if a middlebox holds the IP, and its port has the same route for the whole window.
func (t *Table) Unrouted(a address.Address, port uint16, from, to hop.Time) (first, end hop.Time, _ error) {
	err := t.OwnersOf([]address.Address{a}, newest, from, to, func(_ address.Address, spans []Span) {
		for i, s := range spans {
			until := to
			if i+1 < len(spans) {
				until = min(to, spans[i+1].From)
			}
			for at := max(from, s.From); at < until; {
				routes, change := t.RoutesIn(s.Party.Service(), port, at.Window())
				next := min(until, change.Start())
				if !s.Party.Middlebox() || len(routes) != 1 || routes[0].Partial || routes[0].Port != port {
					if end == 0 {
						first = at
					}
					end = next
				}
				at = next
			}
		}
	})
	return first, end, err
}
