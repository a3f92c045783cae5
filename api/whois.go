package api

import (
	"net/netip"
	"time"
)

// Reason says why an address had no owner.
type Reason string

// The reasons.
const (
	NeverLeased    Reason = "never_leased"
	BetweenTenants Reason = "between_tenants"
	TwoClaims      Reason = "two_claims"
	Unsure         Reason = "unsure"    // It is claimed, but no claim is sure.
	Reserved       Reason = "reserved"  // Its range is leased to (unattributed).
	Forgotten      Reason = "forgotten" // The time is older than all history.
	// NoOwnerInRegion is for an address of another region, which can say why.
	NoOwnerInRegion Reason = "no_owner_in_region"
)

// A Holder is who held an address, or why nobody did.
type Holder struct {
	// Service is Unattributed, and Workload empty, if there is a Reason.
	Service  string `json:"service"`
	Workload string `json:"workload"`
	Role     Role   `json:"role,omitempty"`
	// From and Until bound the tenure or the gap. Either is left out if it has no
	// known bound.
	From   time.Time `json:"from,omitzero"`
	Until  time.Time `json:"until,omitzero"`
	Reason Reason    `json:"reason,omitempty"`
	// Acquired is the time of the workload's acquire, which may have come to count only later.
	Acquired time.Time `json:"acquired,omitzero"`
	// Network is the address's, and is left out for the one that everybody shares.
	Network string `json:"network,omitempty"`
	// Range is the leased prefix that covers the address, if it has no owner of its own.
	Range netip.Prefix `json:"range,omitzero"`
	// Name and Node are the workload's labels, such as a pod's name and its machine.
	Name string `json:"name,omitempty"`
	Node string `json:"node,omitempty"`
	// Zone and Version are the lease's too.
	Zone    string `json:"zone,omitempty"`
	Version string `json:"version,omitempty"`
	// Region is the address's. It is given only by a region.
	Region string `json:"region,omitempty"`
}

// SharedNetwork names, in a question, the network that everybody shares.
const SharedNetwork = "(shared)"

// WhoisAnswer is the answer to GET /v1/whois. Its parameters are:
//
//	address  an IP address
//	network  a network's name or (shared); the default is every network that has leased the address
//	at       RFC 3339; the default is now
type WhoisAnswer struct {
	Address netip.Addr `json:"address"`
	At      time.Time  `json:"at"`
	// Holder is that in the network asked about. Without one, it is that in the only
	// network that has leased the address, or else in the shared one. A shared range that
	// covers the address does not count as leasing it.
	Holder
	// Networks has the holder in each network that the answer is about.
	Networks []Holder `json:"networks"`
	// Settled is true if no late lease can change the answer.
	Settled bool `json:"settled"`
	// Stale is true unless the node has the leases acknowledged up to 5 s ago.
	Stale    bool      `json:"stale"`
	Warnings []Warning `json:"warnings"`
	Awaited  []Awaited `json:"awaited"`
}

// HistoryAnswer is the answer to GET /v1/whois/history: who held an address over
// time. Its parameters are address, network, and the range's; since defaults to 24h.
type HistoryAnswer struct {
	Address       netip.Addr `json:"address"`
	From          time.Time  `json:"from"`
	To            time.Time  `json:"to"`
	SettledBefore time.Time  `json:"settled_before"`
	Stale         bool       `json:"stale"`
	Warnings      []Warning  `json:"warnings"`
	Awaited       []Awaited  `json:"awaited"`
	// Holders are the tenures and the gaps between them, oldest first, in the network
	// that a WhoisAnswer's Holder would be in.
	Holders []Holder `json:"holders"`
	// Networks has the history in each network that the answer is about.
	Networks []NetworkHistory `json:"networks"`
}

// A NetworkHistory is who held an address in one network.
type NetworkHistory struct {
	// Network is as in a Holder.
	Network string   `json:"network,omitempty"`
	Holders []Holder `json:"holders"`
}
