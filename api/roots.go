package api

import "time"

// FailingAnswer is the answer to GET /v1/failing: the services that confirmed callers are failing to reach
// as the range ends. Its parameters are the range's, and limit.
type FailingAnswer struct {
	Coverage
	// Services has the roots first, and then those with most callers. Total counts them before the limit.
	Services []FailingService `json:"services"`
	Total    int              `json:"total"`
	// Spared has the other services to which a middlebox's relays are failing, while enough get through.
	// Its callers may be hit, or the failures may all be health checks and attempts that were made again.
	Spared      []FailingService `json:"spared,omitempty"`
	TotalSpared int              `json:"total_spared,omitempty"`
	// ConnectionsOnly says that no access log shows any call, so that errors and slowness are not seen.
	ConnectionsOnly bool `json:"connections_only"`
}

// A FailingService sums the rows about one service that are confirmed, ongoing and not spared, and its [Unrelayed] calls. Calls that
// were rejected in front of it count for it, unless that is uncertain. They then count for the front or the proxy.
type FailingService struct {
	Service string `json:"service"`
	// Since is the earliest start of their spells, without the stray failures before those rose. OrEarlier is as in a Failing.
	Since     time.Time `json:"since"`
	OrEarlier bool      `json:"or_earlier,omitempty"`
	// Callers counts the services that fail to reach it, or are hit behind a middlebox that does. Victims
	// names them, up to the limit, with those that fail most first.
	Callers int      `json:"callers"`
	Victims []string `json:"victims"`
	// Failed counts the rows' failed flows in the range, or their errors where requests gave the verdict.
	Failed int64 `json:"failed"`
	// Root is true if none of its own calls are failing. Services whose calls to each other fail form a group,
	// and all are roots if no failing call leaves it. A service that seems cut off is a root in place of those that only it fails to reach.
	Root bool `json:"root"`
	// MayBeCutOff is true of a root whose connections in both directions stopped at once. The network may have cut it
	// off, or those of its Needs that are roots too may have failed and taken it with them. Flows can't show which.
	MayBeCutOff bool `json:"may_be_cut_off,omitempty"`
	// OrBeyond is true of a middlebox that has only returned errors, which may be its own or those of a service beyond it.
	OrBeyond bool `json:"or_beyond,omitempty"`
	// Needs has, in order, the failing services that its own calls fail to reach.
	Needs []string `json:"needs,omitempty"`
	// RejectedAt has, in order, the fronts and proxies that rejected calls to it. The fault may be theirs.
	RejectedAt []string `json:"rejected_at,omitempty"`
	// UnrelayedBy has, in order, the middleboxes that calls for it go into and no longer come out of. No flow need fail. The fault may be theirs.
	UnrelayedBy []string `json:"unrelayed_by,omitempty"`
}

// PathAnswer is the answer to GET /v1/path: how one service depends on another. Its parameters
// are the range's, caller and callee, which may be patterns, and through, as in a BlastAnswer.
type PathAnswer struct {
	Coverage
	// Path is a shortest chain of calls among those with the least doubt, or empty if there is none of up to 8 calls.
	Path []string `json:"path"`
	// Certainty is that of its least sure call.
	Certainty Certainty `json:"certainty,omitempty"`
	// Calls has an entry for each call on the path.
	Calls       []PathCall `json:"calls"`
	Suggestions []string   `json:"suggestions,omitempty"`
	// Stops is set only if there is no path, and following these could give one.
	Stops
}

// A PathCall is what /v1/edges has between two services. A quiet or possible call has no edges.
type PathCall struct {
	Caller  string    `json:"caller"`
	Callee  string    `json:"callee"`
	Edges   []Edge    `json:"edges"`
	Relays  []Relay   `json:"relays"`
	Failing []Failing `json:"failing"`
}
