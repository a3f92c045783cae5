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
	// Unrelayed lists the calls that go into a middlebox and get no further, also those whose edges end before their callee.
	Unrelayed []Unrelayed `json:"unrelayed,omitempty"`
	// TotalUnrelayed counts them before the limit.
	TotalUnrelayed int `json:"total_unrelayed,omitempty"`
}

// A Pair is a caller and its callee.
type Pair struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
}

// A Failing is one path's part in an outage that overlaps the range, with the outage's own counts and times. A pair of whose
// flows at least 5% failed outside any outage, in the range or in its last 30 s, has a row with the range's counts.
type Failing struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	// Outage is the id of the outage. A row without one is inconclusive, unconfirmed or parked.
	Outage string `json:"outage,omitempty"`
	Flows  int64  `json:"flows"`
	Failed int64  `json:"failed"`
	// RecentFlows and RecentFailed count the last 30 s of the range that can have flows. If those show no failure of an
	// outage that goes on, as when its calls go to addresses with no owner, they count its latest calls.
	RecentFlows  int64 `json:"recent_flows"`
	RecentFailed int64 `json:"recent_failed"`
	// Requests are judged apart, with errors as failures. ByRequests is true if more of them went wrong.
	Logged
	RecentRequests int64 `json:"recent_requests,omitempty"`
	RecentErrors   int64 `json:"recent_errors,omitempty"`
	ByRequests     bool  `json:"by_requests,omitempty"`
	// Ongoing is true if the caller had not been seen to recover as the range ends.
	Ongoing bool `json:"ongoing"`
	// Inconclusive is true if the failures have made no outage, or nothing has shown theirs to be over. It is no all-clear, and no alarm.
	Inconclusive bool `json:"inconclusive,omitempty"`
	// Unrecovered is true if such a row's outage ended because its calls or their sources went away.
	Unrecovered bool `json:"unrecovered,omitempty"`
	// Since is when the caller's trouble began. LastFailed is the end of its last window, or of the range's last with a failure while it goes on.
	// An answer about the whole graph may lack the latter.
	Since      time.Time `json:"since"`
	LastFailed time.Time `json:"last_failed,omitzero"`
	// Ended is set once it is over, which may be after the range.
	Ended time.Time `json:"ended,omitzero"`
	// Brief is true if under 5% of the range's flows failed, and the row is listed for an outage that is over.
	Brief bool `json:"brief,omitempty"`
	// OrEarlier is true if the time before Since was not watched, or is kept only by the hour, so the trouble may have begun earlier.
	OrEarlier bool `json:"or_earlier,omitempty"`
	// Confirmed is true if the row counts confirmed paths. Likely is as in an Edge.
	Confirmed bool   `json:"confirmed"`
	Likely    Likely `json:"likely,omitempty"`
	// Parked is true if some of its flows are parked, and LastKnown is as in an Edge.
	Parked    bool `json:"parked,omitempty"`
	LastKnown bool `json:"last_known,omitempty"`
	// Expected is the reason that was given, if these failures are expected.
	Expected string `json:"expected,omitempty"`
	// Front is true if the callee is a front or a middlebox, and the calls were meant to go on from it to Targets.
	// The counts then include the caller's flows that got through by the same way.
	Front   bool     `json:"front,omitempty"`
	Targets []string `json:"targets,omitempty"`
	// Via has the middleboxes before the callee, if the row is about one path.
	Via []string `json:"via,omitempty"`
	// Uncertain is true if the calls may not have been meant for Targets, since the front's port or route is in doubt.
	Uncertain bool `json:"uncertain,omitempty"`
	// Relay is true if the caller is a middlebox, and the flows are its relays.
	Relay bool `json:"relay,omitempty"`
	// Behind names the callers whose edges went on by those relays at the time, busiest first.
	// They are hit, though their own flows did not fail. A confirmed row names only those with
	// confirmed edges. TotalBehind counts them before the limit.
	Behind      []string `json:"behind,omitempty"`
	TotalBehind int      `json:"total_behind,omitempty"`
	// Onward has the rest of each of those edges' paths, from the callee to its end. The callers' edges by other paths use
	// other ports, and are not hit. It is left out if the outage is the callee's own.
	Onward [][]string `json:"onward,omitempty"`
	// Spared is true if the trouble is over 30 s old, and as many relays got through as those callers
	// had flows. The failures may then all be health checks or retried attempts, so the callers only may be hit.
	// It is also true if the middlebox's log shows no more errors than usual.
	Spared bool `json:"spared,omitempty"`
	// Regions has one entry for an outage in a region's answer, since each pair of regions is judged apart. Otherwise it is as in an Edge.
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
