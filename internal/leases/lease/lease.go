// Package lease says who owned an address at a time, and where a middlebox's port
// forwarded to. Its Table is versioned twice: by event time, and by position in the
// control log, so that a flow log can ask what the answer was as of any position
// that it still uses. docs/addresses.md gives the rules.
package lease

import (
	"net/netip"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Position is an index in the control log.
type Position uint64

// A Span gives an address to Party from From until the next span's From.
type Span struct {
	From  hop.Time
	Party hop.Party
	// Vacant says that no lease holds, so that a wider range decides. Without it, a
	// zero Party ends the search: there are two claims, or a lease to api.Unattributed.
	Vacant bool
}

// A Change says that an IP or a range got a new event at position At. That left its
// own spans as they were outside [From, Until).
type Change struct {
	Address     address.Address
	At          Position
	From, Until hop.Time
}

// A Reason says why an address has no owner.
type Reason string

// The reasons. Owned is for an address that has one.
const (
	Owned          Reason = ""
	NeverLeased    Reason = "never leased"
	BetweenTenants Reason = "between tenants"
	TwoClaims      Reason = "two claims"
	Unsure         Reason = "no claim is sure"
	Reserved       Reason = "reserved" // Leased to api.Unattributed.
	Forgotten      Reason = "older than all history"
)

// A Holder is who the flows of an address are charged to over [From, Until).
type Holder struct {
	// From is 0, and Until is hop.Forever, where no known event bounds the span.
	From, Until hop.Time
	// Service is api.Unattributed, and Workload is empty, unless Reason is Owned.
	Service  string
	Workload string
	Role     hop.Role
	// These are the labels of the owner's acquire.
	Name, Node, Zone, Version string
	// Acquired is the time of the owner's acquire, or its claim's start. It is before From if the acquire
	// came too late, or if a rival claim or a narrower lease had to end first.
	Acquired hop.Time
	Reason   Reason
	// Prefix is the range at which the search ended. It is zero if the IP's own
	// leases decided, or if none holds.
	Prefix netip.Prefix
	// Sources are in order, and set if the two claims are those of rival sources.
	Sources [2]string
}

// A Route forwards a port of a middlebox to a backend.
type Route struct {
	Service     hop.ServiceID
	Port        uint16
	Backend     hop.ServiceID
	BackendPort uint16
}

// A RouteSpan is where a port forwards to from From until the next span's From.
// Backend is hop.Unattributed while there is no route.
type RouteSpan struct {
	From hop.Time
	Route
	// Disputed is true if there is no route because two disagree, or a source says that it is not known.
	Disputed bool
	// The routes that stand or may stand in the span, of which a virtual IP has many, are those of the span before but for
	// the changed ones. Now and then all has them too, in order. So a port's spans take room in proportion to its records.
	changed, all []Route
	// Unsure says that any of them may be gone: a removal shares their instant, or a source does not know the backend.
	Unsure bool
}
