package lease

import (
	"net/netip"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Whois is Holder for an IP of the shared network.
func (t *Table) Whois(a netip.Addr, at hop.Time) (Holder, error) {
	return t.Holder(address.From(address.Shared, a), at)
}

// History is Holders for an IP of the shared network.
func (t *Table) History(a netip.Addr, from, to hop.Time) ([]Holder, error) {
	return t.Holders(address.From(address.Shared, a), from, to)
}

// Prepare is PrepareRequest for events with no source or scope.
func (t *Table) Prepare(events []api.Event) (Batch, error) {
	return t.PrepareRequest(&api.LeaseRequest{Events: events})
}
