package api

import "time"

// EdgesAnswer is the answer to GET /v1/edges. Its parameters are the range's and:
//
//	caller, callee  a service's name, a pattern or (unattributed); either or both may be left out
//	limit           the most rows in each list; the default is 1000, and 0 means all
//	confirmed       true or false lists only such edges; the totals still count all
//	likely          real, ghost, last_known or none does the same for the unconfirmed edges with that label
//	failing         earlier, inconclusive or unconfirmed keeps and counts only such rows of Failing
//	match           text, in any case, that a name in each row must have; the totals count only such rows
//	latest          true gives each edge its Latest
//	caller_region, callee_region  in a region, keep only the rows whose end is in that one
//	region          asks only what that region has counted
type EdgesAnswer struct {
	Coverage
	// Total and Flows count the edges and their flows before the limit.
	Total int   `json:"total"`
	Flows int64 `json:"flows"`
	// Failed is how many of the Flows failed.
	Failed int64 `json:"failed"`
	// Logged sums the edges' requests.
	Logged
	// Unconfirmed is how many of the Total are not confirmed.
	Unconfirmed int `json:"unconfirmed"`
	// TotalLastKnown is how many of those are last known.
	TotalLastKnown int `json:"total_last_known,omitempty"`
	// LikelyReal repeats the unconfirmed edges that are likely real, so that the limit
	// can't cut off a new caller with few flows. The two totals count the edges with
	// each label before the limit.
	LikelyReal        []Edge `json:"likely_real"`
	TotalLikelyReal   int    `json:"total_likely_real"`
	TotalLikelyGhosts int    `json:"total_likely_ghosts"`
	// UnattributedFlows is how many of the Flows have an end that no lease claims.
	UnattributedFlows int64 `json:"unattributed_flows"`
	// Edges are sorted by flows or requests, whichever a row has more of. Asked about a middlebox as callee, they
	// include the edges that pass through it.
	Edges           []Edge           `json:"edges"`
	Relays          []Relay          `json:"relays"`
	PossibleCallers []PossibleCaller `json:"possible_callers"`
	// These count the relays, the late rows and the possible callers before the limit.
	TotalRelays   int `json:"total_relays"`
	TotalLate     int `json:"total_late"`
	TotalPossible int `json:"total_possible"`
	// TotalLogged and TotalUnlikely count those of them with each mark. They are listed last.
	TotalLogged   int `json:"total_logged,omitempty"`
	TotalUnlikely int `json:"total_unlikely,omitempty"`
	// QuietCallers are given in an answer about one callee, last seen first. TotalQuiet
	// counts them before the limit.
	QuietCallers []QuietCaller `json:"quiet_callers"`
	TotalQuiet   int           `json:"total_quiet"`
	Failures
	// UnreadySince is set if the callee had no ready workloads at the end of the range.
	UnreadySince time.Time `json:"unready_since,omitzero"`
	// Backends names the services that the callee leads to, if it is a front. Its calls that get through are counted there.
	Backends []string `json:"backends,omitempty"`
	// Late holds the flows that came after their windows closed. They are in no total.
	Late []LateHop `json:"late"`
	// Suggestions are services with similar names, if no lease names the one asked for.
	Suggestions []string `json:"suggestions,omitempty"`
}

// Unrelayed says that a caller's calls for a callee go on, and that none has got past the middlebox Behind since a time.
type Unrelayed struct {
	Caller string    `json:"caller"`
	Callee string    `json:"callee"`
	Behind string    `json:"behind"`
	Since  time.Time `json:"since"`
	// Outage is the id of the outage.
	Outage string `json:"outage"`
}

// An Edge is the flows from a caller to the service that it really called.
//
// A hop into a middlebox is followed by its port's route, if that stood for the whole window. Otherwise it is
// followed through a proxy whose relays in that window went to exactly one service. In an open window, a
// proxy's relays that no settled window of the last hour had are set aside, if it has others. Following stops
// after 8 middleboxes, or in a loop. An edge has the count of its first hop, so in each window the edges and
// relays add up to the hops.
type Edge struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	// Via lists the middleboxes between them, from the caller's side.
	Via              []string `json:"via"`
	Flows            int64    `json:"flows"`
	ProvisionalFlows int64    `json:"provisional_flows"`
	// Provisional is true if any flow is in a window that is not final.
	Provisional bool `json:"provisional"`
	// Confirmed is true if this caller, callee and via were seen in a settled window, in
	// the range or the hour before it. If not, the path is new or is a ghost of an
	// address's previous tenant.
	Confirmed bool `json:"confirmed"`
	// ParkedFlows is the part of Flows that a lease source which was passed over may still move. It confirms nothing.
	ParkedFlows int64 `json:"parked_flows,omitempty"`
	// ParkedRequests is the same part of Requests.
	ParkedRequests int64 `json:"parked_requests,omitempty"`
	// LastKnown is true if the path was confirmed, and has had only parked flows for an hour.
	LastKnown bool `json:"last_known,omitempty"`
	// Likely says which of those an unconfirmed edge seems to be, once there is enough evidence.
	Likely Likely `json:"likely,omitempty"`
	// Unresolved is true if the callee is a middlebox, and nothing shows where it
	// sent these flows.
	Unresolved bool `json:"unresolved"`
	// FirstSeen is the start of the first window with flows, and LastSeen the end
	// of the last.
	FirstSeen time.Time `json:"first_seen"`
	LastSeen  time.Time `json:"last_seen"`
	// Failed is the part of Flows that was refused, or had no answer.
	Failed int64 `json:"failed"`
	// An edge that only access logs show has no Flows. Requests count for Provisional, Confirmed and the times too.
	Logged
	// NoBackend is the part of Errors that ended at the middlebox or the caller's sidecar, which had no backend in the callee's upstream.
	NoBackend int64 `json:"no_backend,omitempty"`
	// RequestRate is the Requests a second, over the watched time and any more from the first to the last.
	RequestRate float64 `json:"request_rate,omitempty"`
	// UnrelayedSince is set if no call has got past the middlebox UnrelayedBy since then, while such calls went on. The caller is hit.
	UnrelayedSince time.Time `json:"unrelayed_since,omitzero"`
	UnrelayedBy    string    `json:"unrelayed_by,omitempty"`
	// Latest is given if it was asked for, unless the answer is stale.
	Latest *Latest `json:"latest,omitempty"`
	// LatestRequests is to Requests what Latest is to Flows.
	LatestRequests *Latest `json:"latest_requests,omitempty"`
	// Regions splits the flows by their ends' regions. It is given only by a region.
	Regions []RegionFlows `json:"regions,omitempty"`
}

// Latest is about the end of a range: its last two windows, or its last hour in older history.
type Latest struct {
	// Rate is in flows a second, or in requests where the row says so.
	Rate float64 `json:"rate"`
	// Stopped is true if there were no flows, and settled windows lack at least ten that were due
	// at the earlier rate.
	Stopped bool `json:"stopped"`
	// Doubtful is true if the rate has fallen by half or more, and that lies in open windows, or flows are late, uncounted or
	// yet to be sent. The missing flows may be charged to a ghost, so don't show the fall as sure.
	Doubtful bool `json:"doubtful,omitempty"`
}

// A QuietCaller had a confirmed edge to the callee in the hour before the range, and has
// none in it. A caller's flows often stop when the service that it needs dies.
type QuietCaller struct {
	Caller string `json:"caller"`
	// Callee is given if the question's is a pattern.
	Callee string `json:"callee,omitempty"`
	// Via is that of its last edge, and LastSeen the end of that edge's last window.
	Via      []string  `json:"via"`
	LastSeen time.Time `json:"last_seen"`
}

// A Relay is the flows that a middlebox sent. They are never added to the edges.
type Relay struct {
	Caller      string `json:"caller"`
	Callee      string `json:"callee"`
	Flows       int64  `json:"flows"`
	Provisional bool   `json:"provisional"`
	// Confirmed, ParkedFlows, ParkedRequests and LastKnown are as in an Edge.
	Confirmed      bool  `json:"confirmed"`
	ParkedFlows    int64 `json:"parked_flows,omitempty"`
	ParkedRequests int64 `json:"parked_requests,omitempty"`
	LastKnown      bool  `json:"last_known,omitempty"`
	// Failed is the part of Flows that was refused, or had no answer.
	Failed int64 `json:"failed"`
	Logged
	// RequestRate is as in an Edge.
	RequestRate float64 `json:"request_rate,omitempty"`
	// Regions splits the flows by their ends' regions. It is given only by a region.
	Regions []RegionFlows `json:"regions,omitempty"`
}

// A PossibleCaller may have called the callee, though no edge shows that it did.
type PossibleCaller struct {
	Caller string `json:"caller"`
	// Via is the middlebox at which the calls stopped, if the reason is unresolved. Otherwise it
	// is the first that they were followed through, or is empty.
	Via    string      `json:"via"`
	Reason Possibility `json:"reason"`
	// Callee and LastSeen are given unless the reason is unresolved.
	Callee   string    `json:"callee,omitempty"`
	LastSeen time.Time `json:"last_seen,omitzero"`
	// Failed says that a witness saw such a call fail. The pair may then have an edge too, none of whose flows failed.
	Failed bool `json:"failed,omitempty"`
	// Logged says that the middlebox's access log shows an edge from the caller to the callee. Unlikely says that all its
	// logged requests went to other backends. It is still possible, since an open WebSocket has no line yet.
	Logged   bool `json:"logged,omitempty"`
	Unlikely bool `json:"unlikely,omitempty"`
}

// A Possibility says why a caller is only possible.
type Possibility string

// The possibilities.
const (
	Unresolved Possibility = "unresolved" // Its calls stopped at a middlebox that relays to the callee.
	Witnessed  Possibility = "witnessed"  // A probe saw its calls and left them to another, which reported none.
	Undirected Possibility = "undirected" // Datagrams passed between the two, and nothing shows which is the client.
)

// A LateHop is flows from the late ledger.
type LateHop struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	// Via is as in an Edge.
	Via   []string `json:"via"`
	Port  uint16   `json:"port"`
	Flows int64    `json:"flows"`
	// Relay is true, in /v1/edges, if the caller is a middlebox.
	Relay bool `json:"relay,omitempty"`
	// Failed is the part of Flows that was refused, or had no answer.
	Failed int64 `json:"failed"`
	// Late requests have rows of their own, in /v1/edges.
	Logged
}

// HopsAnswer is the answer to GET /v1/hops, which takes the range, caller, callee, match and limit.
type HopsAnswer struct {
	Coverage
	// Total, Flows and Failed count the hops and their flows before the limit.
	Total  int       `json:"total"`
	Flows  int64     `json:"flows"`
	Failed int64     `json:"failed"`
	Hops   []Hop     `json:"hops"`
	Late   []LateHop `json:"late"`
	// TotalLate counts the late rows before the limit.
	TotalLate   int      `json:"total_late"`
	Suggestions []string `json:"suggestions,omitempty"`
}

// A Hop is the flows from one service to another, as seen on the wire.
type Hop struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	// Port is 0 unless the callee is a middlebox or a front.
	Port        uint16 `json:"port"`
	Flows       int64  `json:"flows"`
	Provisional bool   `json:"provisional"`
	// Failed is the part of Flows that was refused, or had no answer.
	Failed int64 `json:"failed"`
	// Regions splits the flows by their ends' regions. It is given only by a region.
	Regions []RegionFlows `json:"regions,omitempty"`
}
