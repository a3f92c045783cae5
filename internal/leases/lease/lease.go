// Package lease says who owned an address at a time, and where a middlebox's port
// forwarded to. Its Table is versioned twice: by event time, and by position in the
// control log, so that a flow log can ask what the answer was as of any position
// that it still uses.
package lease

import (
	"net/netip"

	place "github.com/leasemap/leasemap/internal/base/address"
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

// A Change says that Addr got a new event at position At.
type Change struct {
	Addr    netip.Addr
	Address place.Address
	At      Position
	// From is the earliest time whose owner the event can change.
	From hop.Time
}

// A Reason says why an address has no owner.
type Reason string

// The reasons. Owned is for an address that has one.
const (
	Owned          Reason = ""
	NeverLeased    Reason = "never leased"
	BetweenTenants Reason = "between tenants"
	TwoClaims      Reason = "two claims"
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
	// Acquired is the time of the owner's acquire. It is before From if the
	// acquire came too late, or if a rival claim had to be released first.
	Acquired hop.Time
	Reason   Reason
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
	// Disputed is true if there is no route because two disagree.
	Disputed bool
}
