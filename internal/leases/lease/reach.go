package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
)

// maxReachNetworks bounds what each source adds to a snapshot. A Reach that has this many covers all.
const maxReachNetworks = 16

// A Reach is what a source has ever spoken of, and so where it may have had a tenant that it did not report.
// The zero Reach covers every address.
type Reach struct {
	// Networks has those that its requests have named, with "" for none. Snapshots share it.
	Networks []string `cbor:",omitempty"`
	// These say what its events have been about.
	Addresses, Ranges, Services bool `cbor:",omitempty"`
}

// With returns the Reach of a source that has also sent a batch.
func (r Reach) With(b *Batch) Reach {
	if len(r.Networks) < maxReachNetworks && !slices.Contains(r.Networks, b.Network) {
		r.Networks = append(slices.Clip(r.Networks), b.Network)
	}
	for i := range b.Events {
		switch e := &b.Events[i]; {
		case !e.isLease():
			r.Services = true
		case e.HostBits > 0:
			r.Ranges = true
		default:
			r.Addresses = true
		}
	}
	return r
}

// reaches reports whether a tenant within r can have hidden what holds an address.
func (t *Table) reaches(r Reach, a address.Address) bool {
	everywhere := len(r.Networks) == 0 || len(r.Networks) == maxReachNetworks
	if a.Network != address.Shared && !everywhere && !slices.Contains(r.Networks, t.networks.name(a.Network)) {
		return false
	}
	return r.Addresses || r.Ranges && a.IsRange() || !r.Ranges && !r.Services
}
