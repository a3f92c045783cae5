package api

import "time"

// SourceKind says what a source sends.
type SourceKind string

// The kinds of source.
const (
	FlowSource  SourceKind = "flows"
	LeaseSource SourceKind = "leases"
)

// SourceState says whether the watermarks wait for a source.
type SourceState string

// The states of a source.
const (
	SourceDeclared SourceState = "declared" // Awaited, and yet to report.
	SourceActive   SourceState = "active"
	SourceSilent   SourceState = "silent" // Its progress has stopped. A lease source is still awaited.
	SourceEnded    SourceState = "ended"
	SourceRetired  SourceState = "retired"
)

// A Source is a named sender of flows or lease events.
type Source struct {
	Name  string      `json:"name"`
	Kind  SourceKind  `json:"kind"`
	State SourceState `json:"state"`
	// Progress is the event time before which the source is complete.
	Progress time.Time `json:"progress"`
	// Reached is set for a flow source that is declared or has stopped, and has no progress. It is how far that had got before it was declared, or the Unix epoch.
	Reached time.Time `json:"reached,omitzero"`
	// Stated is false if the progress is inferred.
	Stated bool `json:"stated"`
	// IdleSeconds is how long the progress has stood still, outages left out.
	IdleSeconds float64 `json:"idle_seconds"`
	// Blind is why a flow source says that it is missing calls, if it does.
	Blind string `json:"blind,omitempty"`
	// Contested says that a second instance is sending leases under this name, and is
	// being refused. Settling waits while that goes on.
	Contested bool `json:"contested,omitempty"`
	// MustList says that a lease source's leases are from a backup. Settling waits until it
	// has listed them again, or is retired.
	MustList bool `json:"must_list,omitempty"`
	// PassedOver says that settling does not wait for a lease source, and parks the flows in its scope instead.
	PassedOver bool `json:"passed_over,omitempty"`
	// Stored is set for an import's flow source.
	Stored *FlowTimes `json:"stored,omitempty"`
	// LastBatch is a flow source's: the highest seq of the run that the cluster heard of last.
	LastBatch BatchName `json:"last_batch,omitzero"`
}

// LastBatchPath answers a GET with the [BatchName] of a source's last batch.
const LastBatchPath = "/v1/flows/last"

// A BatchName names one of a source's batches. It is zero if the cluster remembers none.
type BatchName struct {
	Run string `json:"run"`
	Seq uint64 `json:"seq"`
}

// SourceAction is what an operator does to a source.
type SourceAction string

// The actions.
const (
	Declare SourceAction = "declare"
	Retire  SourceAction = "retire"
)

// SourceChange is the body of POST /v1/sources.
type SourceChange struct {
	Name   string       `json:"name"`
	Kind   SourceKind   `json:"kind"`
	Action SourceAction `json:"action"`
	// Ticket, from POST /v1/tickets, makes the order safe to repeat.
	Ticket string `json:"ticket,omitempty"`
}
