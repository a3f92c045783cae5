package api

import (
	"net/netip"
	"time"
)

// Likely says what an unconfirmed edge probably is. It is a hint, and is left out until
// there is enough evidence. It changes no count, and hides no row.
type Likely string

// The hints.
const (
	LikelyReal  Likely = "real"  // A new caller: its addresses still act as their owners do.
	LikelyGhost Likely = "ghost" // Its flows come from addresses that seem to have changed hands.
)

// A Hint is the evidence on whether an unconfirmed edge is real.
type Hint struct {
	// Via is that of the edge.
	Via    []string `json:"via"`
	Likely Likely   `json:"likely,omitempty"`
	// Summary says in plain words why the edge has that label, or why it has none.
	Summary string `json:"summary"`
	// Addresses are some of those that the edge's flows had at their ends.
	Addresses []Witness `json:"addresses"`
	// DecidedAt is about when the edge's first window settles, which either confirms
	// the edge or takes those flows from it. It is left out while settling is held up.
	DecidedAt time.Time `json:"decided_at,omitzero"`
}

// Character says whether an address acts as its supposed owner does.
type Character string

// The characters. The first three speak for an edge, and the next two against it.
const (
	InCharacter    Character = "in_character"     // It goes on with its owner's usual calls.
	NewService     Character = "new_service"      // Its owner has no usual calls yet, and its lease is fresh.
	InRange        Character = "in_range"         // It is leased as part of a range.
	OutOfCharacter Character = "out_of_character" // Most of its flows are on calls that its owner does not usually have.
	Released       Character = "released"         // Its lease has just ended, and the next has not come.
	Unclear        Character = "unclear"          // It has too few flows, or changes hands too often.
)

// A Witness is an address at one end of an unconfirmed edge's flows.
type Witness struct {
	Address netip.Addr `json:"address"`
	// Network is as in a Holder.
	Network string `json:"network,omitempty"`
	// Service is its owner by the leases that had arrived.
	Service   string    `json:"service"`
	Character Character `json:"character"`
	// In up to 20 s from Since, the address had about Usual flows on calls that its
	// owner had in settled windows, and Unusual flows on other calls.
	Since   time.Time `json:"since"`
	Usual   int64     `json:"usual"`
	Unusual int64     `json:"unusual"`
}
