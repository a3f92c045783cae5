package api

import (
	"net/netip"
	"time"
)

const (
	// ProbedPath takes a wire.ProbedQuery.
	ProbedPath = "/v1/probed"
	// MaxProbedExceptions bounds each list of a ProbedAnswer.
	MaxProbedExceptions = 256
)

// A ProbedAnswer lists the addresses about which a probe may have been wrong. A list
// of MaxProbedExceptions may have been cut short.
type ProbedAnswer struct {
	// AgeSeconds is how long ago the node read what the probes have said of their machines.
	AgeSeconds float64 `json:"age_seconds"`
	// EverySeconds is how often each probe should ask.
	EverySeconds float64 `json:"every_seconds"`
	// PublishedDigest changes when the set of ports that any machine forwards does.
	PublishedDigest uint32 `json:"published_digest"`
	// Left has the addresses left to other probes that did not have one all the time.
	Left []ProbedAddress `json:"left"`
	// Reported has the addresses taken to have no probe that did have one. Those with no Since are the
	// bounds of some whose region could not be asked, and their Until is the query's earliest call.
	Reported []ProbedAddress `json:"reported"`
	// Machines has other probes' own addresses. Those with no Until are in the asker's guests' ranges, and
	// their probes are running. Those with one were called, and their probes have stopped.
	Machines []ProbedAddress `json:"machines,omitempty"`
	// Nested has the ranges behind the running Machines, if the query wants them.
	Nested []NestedRange `json:"nested,omitempty"`
	// Declared has the ranges that routers' probes count for, if the query wants them. No two probes' overlap.
	Declared []DeclaredRange `json:"declared,omitempty"`
}

// A DeclaredRange has callers with no probe, whose router's probe counts their calls to others with none.
type DeclaredRange struct {
	Range netip.Prefix `json:"range"`
	// Own says that this is the asker's.
	Own bool `json:"own,omitempty"`
	// Bridged says that its machine may see a call before the caller's first router does.
	Bridged bool `json:"bridged,omitempty"`
}

// A NestedRange has the guests of a machine that is itself a guest, and whose probe counts their calls.
type NestedRange struct {
	Range netip.Prefix `json:"range"`
	// Machine is that machine's address.
	Machine netip.Addr `json:"machine"`
	// Unstated says that no call has lately left it with such an address, so other machines may have the range too.
	Unstated bool `json:"unstated,omitempty"`
}

// A ProbedAddress had a probe over [Since, Until). With no Until it still has. With no Since it
// never had one, and Until, if given, is the time from which windows still wait for leases.
type ProbedAddress struct {
	Address netip.Addr `json:"address"`
	Since   time.Time  `json:"since,omitzero"`
	Until   time.Time  `json:"until,omitzero"`
	// Routed comes with such an Until. It says that a probed machine routes the address to a guest, so its probe may yet state it.
	Routed bool `json:"routed,omitempty"`
}
