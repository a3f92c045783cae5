package api

import "time"

// FailingAnswer is the answer to GET /v1/failing: the outages of a range, in short. Its parameters are the range's, and limit.
type FailingAnswer struct {
	Coverage
	// Services has those that go on as the range ends: the roots first, and then those with most callers. Total counts them before the limit.
	Services []FailingService `json:"services"`
	Total    int              `json:"total"`
	// Ended has those that ended earlier in the range, latest first.
	Ended      []FailingService `json:"ended"`
	TotalEnded int              `json:"total_ended"`
	// ConnectionsOnly says that no access log shows any call, so that errors and slowness are not seen.
	ConnectionsOnly bool `json:"connections_only"`
}

// A FailingService sums up an [Outage]. A service with two has two rows.
type FailingService struct {
	Service string `json:"service"`
	// Outage is its id. The next fields are as in the outage, and OrEarlier is as in a Failing.
	Outage    string     `json:"outage"`
	Kind      OutageKind `json:"kind"`
	Severity  Severity   `json:"severity"`
	Root      bool       `json:"root"`
	Regions   []string   `json:"regions,omitempty"`
	Failed    int64      `json:"failed"`
	Since     time.Time  `json:"since"`
	Until     time.Time  `json:"until,omitzero"`
	OrEarlier bool       `json:"or_earlier,omitempty"`
	Cause
	// Callers counts the services that fail to reach it, or are hit behind a middlebox that does. Victims
	// names them, up to the limit, with those that fail most first.
	Callers int      `json:"callers"`
	Victims []string `json:"victims"`
	// Needs has, in order, the services whose outages explain it. Those of a cycle are all roots.
	Needs []string `json:"needs,omitempty"`
	// OrRoot and MayBeRoot are as in the outage.
	OrRoot    []string `json:"or_root,omitempty"`
	MayBeRoot bool     `json:"may_be_root,omitempty"`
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
	// Unlikely is as in a Dependent.
	Unlikely bool `json:"unlikely,omitempty"`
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
