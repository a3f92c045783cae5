package api

import "time"

const (
	// FailingPercent is the least share of a pair's flows that must fail for it to be Failing.
	FailingPercent = 5
	// RecentSpan is the end of a range that says who is failing now: its last three windows that
	// were watched, and that some probe has got to. In older history it is the last hour.
	RecentSpan = 30 * time.Second
	// MinRecentFailed is how many failures of the RecentSpan are more than a few strays.
	MinRecentFailed = 5
)

// Failures say who is failing now, and since when.
type Failures struct {
	// Failing has the ongoing rows first, then the confirmed ones, then the conclusive ones, then those with most failures.
	// The limit leaves out unconfirmed rows first. TotalFailing counts all before the limit.
	Failing      []Failing `json:"failing"`
	TotalFailing int       `json:"total_failing"`
	// TotalOngoing counts the rows that are confirmed and ongoing. It is the one for a headline.
	TotalOngoing int `json:"total_ongoing"`
	// TotalInconclusive counts the rows that are confirmed and inconclusive.
	TotalInconclusive int `json:"total_inconclusive"`
	// TotalFailingUnconfirmed counts the rows that are not confirmed. They may be ghosts.
	TotalFailingUnconfirmed int `json:"total_failing_unconfirmed"`
	// ConnectionsOnly says that no access log shows any of these calls. A call that connects, and then gets an error
	// or a slow reply, is then not seen to fail. Otherwise Unlogged has the pairs of which that is true, busiest
	// first, and TotalUnlogged counts them before the limit. A comparison does not list them.
	ConnectionsOnly bool   `json:"connections_only"`
	Unlogged        []Pair `json:"unlogged,omitempty"`
	TotalUnlogged   int    `json:"total_unlogged,omitempty"`
}

// A Pair is a caller and its callee.
type Pair struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
}

// A Failing is a pair of whose flows at least 5% failed, in the range or in its last 30 s. A pair's
// confirmed paths are judged apart from its others, so it may have two rows. A caller's failures at a
// service and at its fronts are judged by their sum, so each of their rows may have less than 5%.
type Failing struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	Flows  int64  `json:"flows"`
	Failed int64  `json:"failed"`
	// RecentFlows and RecentFailed count the last 30 s of the range that can have flows.
	RecentFlows  int64 `json:"recent_flows"`
	RecentFailed int64 `json:"recent_failed"`
	// The pair's requests are judged apart, by the same rule, with errors as failures. ByRequests is true if they have
	// the graver verdict, and the fields below are then about them. Requests that had no backend are errors from their
	// client to the middlebox. They also make a Relay to each backend that served their upstream in the hour before.
	Logged
	RecentRequests int64 `json:"recent_requests,omitempty"`
	RecentErrors   int64 `json:"recent_errors,omitempty"`
	ByRequests     bool  `json:"by_requests,omitempty"`
	// Ongoing is true if at least 5% of the RecentFlows failed, and at least five. Fewer are
	// enough if they are most of the RecentFlows. They must also be more than chance would give: alone,
	// with the failures that they go on from, or with those of the callee's other callers. Any number are enough
	// if they go on from five minutes of failures that are more than chance.
	Ongoing bool `json:"ongoing"`
	// Inconclusive is true if there are too few flows to tell the failures from chance, or to show that they are
	// over. It is no all-clear, and no alarm.
	Inconclusive bool `json:"inconclusive,omitempty"`
	// Unrecovered is true if such a row's failures are more than chance, and no later flows show them to be over.
	Unrecovered bool `json:"unrecovered,omitempty"`
	// Since is the start of the latest spell of failures. A minute with flows and no failures ends
	// a spell, as does one with only a background of them. LastFailed is the end of the last
	// window with a failure.
	Since      time.Time `json:"since"`
	LastFailed time.Time `json:"last_failed,omitzero"`
	// Ended is set if the row's outage is over, and only strays have failed since. Since and Behind are then that outage's.
	Ended time.Time `json:"ended,omitzero"`
	// Brief is true if under 5% of the range's flows failed, and the row is listed for an outage that is over.
	Brief bool `json:"brief,omitempty"`
	// OrEarlier is true if the range has no flows of the pair just before Since, or a lull that may be chance, so the trouble may have begun earlier.
	OrEarlier bool `json:"or_earlier,omitempty"`
	// Confirmed is true if the row counts confirmed paths. Likely is as in an Edge.
	Confirmed bool   `json:"confirmed"`
	Likely    Likely `json:"likely,omitempty"`
	// Parked is true if some of its flows are parked, and LastKnown is as in an Edge.
	Parked    bool `json:"parked,omitempty"`
	LastKnown bool `json:"last_known,omitempty"`
	// Front is true if the callee is a front or a proxy, and the calls were meant to go on from it to Targets.
	// The counts then include the caller's flows that got through by the same way.
	Front   bool     `json:"front,omitempty"`
	Targets []string `json:"targets,omitempty"`
	// Via has, for such a row or an uncertain one, the middleboxes before the callee.
	Via []string `json:"via,omitempty"`
	// Uncertain is true if nothing shows which of Targets the calls were meant for: a proxy had
	// several backends, or a front's port is not known. The front itself may be among them. A row
	// with no Targets then has a proxy's refusals, which may have been meant for another of its backends, or for itself.
	// Its Via starts with that proxy. With ByRequests it starts with a middlebox that returned the errors, and that may
	// have made them or passed them on. That middlebox may be the row's callee.
	Uncertain bool `json:"uncertain,omitempty"`
	// Reached has those of an uncertain row's Targets that the proxy still reached, with no failure, over 30 s after it last carried a call.
	// It had called them at most once a minute until then. Reached is empty if that is so of them all.
	Reached []string `json:"reached,omitempty"`
	// Relay is true if the caller is a middlebox, and the flows are its relays.
	Relay bool `json:"relay,omitempty"`
	// Behind names the callers whose edges went through that middlebox during its latest spell, busiest first.
	// They are hit, though their own flows did not fail. A confirmed row names only those with
	// confirmed edges. TotalBehind counts them before the limit.
	Behind      []string `json:"behind,omitempty"`
	TotalBehind int      `json:"total_behind,omitempty"`
	// Onward has the rest of each of those edges' paths, from the callee to its end. The callers' edges by other paths use
	// other ports, and are not hit. It may be left out if they all end at the callee.
	Onward [][]string `json:"onward,omitempty"`
	// Spared is true if the spell is over 30 s old, and as many recent relays got through as those callers
	// had flows. The failures may then all be health checks or retried attempts, so the callers only may be hit.
	Spared bool `json:"spared,omitempty"`
	// Served is true if the middlebox's log shows that it serves all of those callers as well as before. The row is then Spared too.
	Served bool `json:"served,omitempty"`
	// Regions has one entry in a region's answer. A pair is judged apart for each pair of regions, and has a row for each.
	Regions []RegionFlows `json:"regions,omitempty"`
}

// AsJudged returns the row with the counts that its verdict is about in place of its flows.
func (f Failing) AsJudged() Failing {
	if f.ByRequests {
		f.Flows, f.Failed, f.RecentFlows, f.RecentFailed = f.Requests, f.Errors, f.RecentRequests, f.RecentErrors
	}
	return f
}

// RefusedAt returns the middlebox whose refusals or errors the row has, if nothing shows which service they are about.
func (f Failing) RefusedAt() string {
	if f.Uncertain && !f.Front && len(f.Via) > 0 {
		return f.Via[0]
	}
	return ""
}

// Until returns the end of the row's latest outage, or else of its last failure's window.
func (f Failing) Until() time.Time {
	if f.Ended.IsZero() {
		return f.LastFailed
	}
	return f.Ended
}
