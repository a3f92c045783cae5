package api

import (
	"net/netip"
	"time"
)

// MaxEvents is the most lease events in one request.
const MaxEvents = 50_000

// Unattributed is the service that owns every address without exactly one lease.
const Unattributed = "(unattributed)"

// EventKind says what a lease event does.
type EventKind string

// The kinds of lease event.
const (
	Acquire EventKind = "acquire"
	Release EventKind = "release"
	Route   EventKind = "route"
)

// Role says what a service does with the connections that it takes.
type Role string

// The roles. An empty role means RoleService.
const (
	RoleService Role = "service"
	RoleProxy   Role = "proxy"
	RoleGateway Role = "gateway"
)

// An Event starts or ends a workload's lease on an address, or sets a route.
type Event struct {
	Kind        EventKind  `json:"kind"`
	Time        time.Time  `json:"time"`
	Address     netip.Addr `json:"address,omitzero"`
	Workload    string     `json:"workload,omitempty"`
	Service     string     `json:"service,omitempty"`
	Role        Role       `json:"role,omitempty"`
	Port        uint16     `json:"port,omitempty"`
	Backend     string     `json:"backend,omitempty"`
	BackendPort uint16     `json:"backend_port,omitempty"`
}

// LeaseRequest is the body of POST /v1/leases. It is safe to repeat.
type LeaseRequest struct {
	Source string `json:"source"`
	// Now says that all that reached the sender by then is in this request or
	// already acknowledged.
	Now time.Time `json:"now,omitzero"`
	// CompleteBefore, Last and Clock are as in a FlowRequest.
	CompleteBefore time.Time `json:"complete_before,omitzero"`
	Last           bool      `json:"last,omitempty"`
	Clock          time.Time `json:"clock,omitzero"`
	Events         []Event   `json:"events"`
}

// LeaseResponse is the answer to POST /v1/leases.
type LeaseResponse struct {
	TooLate []TooLate `json:"too_late"`
}

// TooLate names an event from before the settled time. It counts only for flows
// from EffectiveFrom on.
type TooLate struct {
	Index         int       `json:"index"`
	EffectiveFrom time.Time `json:"effective_from"`
}
