package ledger

import (
	"maps"
	"net/netip"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Roster is a list of addresses that the scheduler does not date. It gives each a time before which it was not listed, or 0.
type Roster map[netip.Prefix]hop.Time

// listedAfter returns a time before which a roster did not have an address that it has now, or 0.
func (b *book) listedAfter(roster string, address netip.Prefix) hop.Time {
	had, seen := b.rosters[roster]
	if after, ok := had[address]; ok || !seen {
		return after
	}
	return b.Known
}

func (b *book) setRosters(rosters map[string]Roster) {
	for _, either := range []map[string]Roster{b.rosters, rosters} {
		for name := range either {
			if was, is := b.rosters[name], rosters[name]; was == nil || is == nil || !maps.Equal(was, is) {
				b.unsaved.rosters[name] = true
			}
		}
	}
	b.rosters = rosters
}
