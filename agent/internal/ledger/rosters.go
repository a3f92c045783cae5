package ledger

import (
	"maps"
	"net/netip"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Roster is a list of addresses that the scheduler neither dates nor ties to their tenants.
type Roster map[netip.Prefix]Entry

// An Entry is what is known of one address of a Roster.
type Entry struct {
	// After is a time before which it was not listed, or 0.
	After hop.Time `json:"after,omitempty"`
	// Led is the service of the last member that it led to, if any. It is api.Wildcard if a state that kept no rosters may have known one.
	Led string `json:"led,omitempty"`
}

// entry returns that of an address which a roster has now, and has had since written.
func (b *state) entry(roster string, address netip.Prefix, written hop.Time) Entry {
	had, seen := b.rosters[roster]
	switch e, ok := had[address]; {
	case ok:
		return e
	case seen:
		return Entry{After: b.Known}
	case len(b.rosters) == 0 && written.Add(Rounding) <= b.Known:
		return Entry{Led: api.Wildcard}
	}
	return Entry{}
}

func (b *state) setRosters(rosters map[string]Roster) {
	for _, either := range []map[string]Roster{b.rosters, rosters} {
		for name := range either {
			if was, is := b.rosters[name], rosters[name]; was == nil || is == nil || !maps.Equal(was, is) {
				b.unsaved.rosters[name] = true
			}
		}
	}
	b.rosters = rosters
}
