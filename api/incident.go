package api

import (
	"net/netip"
	"slices"
	"time"
)

// ServicesAnswer is the answer to GET /v1/services. Its parameters are:
//
//	q      part of a name, in any case; without it, every service matches
//	limit  the default is 1000, and 0 means all
type ServicesAnswer struct {
	// Total counts the matches before the limit.
	Total int `json:"total"`
	// Services are the matches, best first.
	Services []Service `json:"services"`
	// Suggestions are services with similar names, if nothing matches.
	Suggestions []string `json:"suggestions"`
	// Warnings say why this node may not know every service.
	Warnings []Warning `json:"warnings"`
	Awaited  []Awaited `json:"awaited"`
}

// A Service is a name that a lease has used.
type Service struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
}

// SeriesAnswer is the answer to GET /v1/series: edges' flows over time. Its
// parameters are the range's and:
//
//	caller, callee  as for /v1/edges; at least one is needed
//	points          the most points wanted; the default is 60, and the limit 360
//	limit           how many of the busiest pairs get a series; the default is 20, and the limit 200
type SeriesAnswer struct {
	Coverage
	// Points are the stretches of the range, in order. They may differ in length.
	Points []Point `json:"points"`
	// Total counts the pairs before the limit.
	Total  int      `json:"total"`
	Series []Series `json:"series"`
	// Relays is given if one middlebox and one callee were asked about. Its flows are in no point.
	Relays *Series `json:"relays,omitempty"`
}

// A Point is a stretch of time, with the flows of all matching edges in it.
type Point struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// State is that of its last window.
	State WindowState `json:"state"`
	Flows int64       `json:"flows"`
	// Failed is the part of Flows that was refused, or had no answer.
	Failed int64 `json:"failed"`
	Logged
	// WatchedSeconds is as in a Coverage.
	WatchedSeconds float64 `json:"watched_seconds"`
}

// A Series is one pair's flows, by whatever path, at each of the answer's points.
type Series struct {
	Caller string  `json:"caller"`
	Callee string  `json:"callee"`
	Flows  []int64 `json:"flows"`
	// Failed is the part of each of the Flows that failed.
	Failed []int64 `json:"failed"`
	// Requests and Errors are given for the pairs with most requests, up to the limit again.
	Requests []int64 `json:"requests,omitempty"`
	Errors   []int64 `json:"errors,omitempty"`
}

// BlastAnswer is the answer to GET /v1/blast: the services that call one, directly
// or through others. Its parameters are the range's and:
//
//	service   the failing service, or a pattern
//	depth     the most calls between it and a caller; the default is 3, and the limit 8
//	limit     the most rows in each list; the default is 1000, and 0 means all
//	match     ranks only the paths that have this text, in any case, in a name
//	distance  ranks only the paths of so many calls
//	likely    ghost ranks only the paths that have a likely ghost on them
//	through   a range, a node: name, (unattributed) or a pattern that paths go on through; it may be repeated
type BlastAnswer struct {
	Coverage
	Service string `json:"service"`
	// Depths counts the callers at each depth, from 1, before the limit.
	Depths []Depth `json:"depths"`
	// Confirmed callers have a path of confirmed edges. Both lists are sorted by
	// depth, then by flows, and no service is in both.
	Confirmed []Dependent `json:"confirmed"`
	// Doubtful callers are reached only through an unconfirmed, possible or quiet call.
	Doubtful []Dependent `json:"doubtful"`
	// Ranked has the same services as those two lists, in the order that they matter.
	Ranked Ranking `json:"ranked"`
	Stops
	// Failures and UnreadySince are as in /v1/edges for the service as callee.
	Failures
	UnreadySince time.Time `json:"unready_since,omitzero"`
	Suggestions  []string  `json:"suggestions,omitempty"`
}

// A Ranking gives each service its most telling path, which need not be a shortest one.
// Likely ghosts and the weak paths through a hub are folded, unless the question has a filter.
type Ranking struct {
	// Services has the failing and hit callers first, then the quiet ones. The rest follow by
	// Dependence, with the faint ones last, and those that may be ghosts after the confirmed and
	// the likely real. Total counts them all before the limit.
	Services []Dependent `json:"services"`
	Total    int         `json:"total"`
	// Faint is how many of the Total depend on a path of several calls by under 1%, or
	// need a possible call, or a quiet one that is no sign of trouble.
	Faint int `json:"faint"`
	// LikelyGhosts counts the folded services whose every path has a likely ghost on it.
	LikelyGhosts int `json:"likely_ghosts"`
	// Unlikely counts the folded services whose best path has an unlikely call on it.
	Unlikely int `json:"unlikely,omitempty"`
	// Hubs are sorted by how many beyond them fail, then by how many there are. TotalHubs
	// counts them, and BeyondHubs the services that they fold, before the limit.
	Hubs       []Hub `json:"hubs"`
	TotalHubs  int   `json:"total_hubs"`
	BeyondHubs int   `json:"beyond_hubs"`
	// Depths counts the paths of each length, from 1, whether folded, filtered or listed.
	Depths []int `json:"depths"`
}

// A Hub is a service in the blast radius that much of the fleet calls: at least 20
// services, and at least 2% of those that make calls.
type Hub struct {
	Dependent
	// Beyond counts the services whose strongest path goes through it and takes under a tenth of their
	// flows, and which have only faint ones that avoid hubs. FailingBeyond is how many of their first
	// calls are failing or hit.
	Beyond        int `json:"beyond"`
	FailingBeyond int `json:"failing_beyond"`
}

// Trouble says that a path's first call shows signs of an outage.
type Trouble string

// The kinds of trouble.
const (
	CallFailing Trouble = "failing" // It has a Failing row that is confirmed and ongoing.
	CallHit     Trouble = "hit"     // It is behind a middlebox that has such a row.
	CallQuiet   Trouble = "quiet"   // It has gone quiet, and its callee is the failing service or in trouble too.
)

// HasCallers reports whether anyone was seen to call the service in the range. Possible
// and quiet callers were not.
func (a *BlastAnswer) HasCallers() bool {
	called := func(d Dependent) bool { return d.Depth == 1 && d.Flows+d.Requests > 0 }
	return slices.ContainsFunc(a.Confirmed, called) || slices.ContainsFunc(a.Doubtful, called)
}

// A Depth counts the callers that are so many calls away.
type Depth struct {
	Depth     int `json:"depth"`
	Confirmed int `json:"confirmed"`
	Doubtful  int `json:"doubtful"`
}

// Certainty says how sure a call or a path is.
type Certainty string

// The certainties, from most sure to least.
const (
	Confirmed   Certainty = "confirmed"
	LastKnown   Certainty = "last_known" // Confirmed once, and with only parked flows for an hour.
	Unconfirmed Certainty = "unconfirmed"
	Quiet       Certainty = "quiet" // Confirmed in the hour before the range, and absent from it.
	Possible    Certainty = "possible"
)

// A Dependent is a service in the blast radius.
type Dependent struct {
	Service string `json:"service"`
	Depth   int    `json:"depth"`
	// Path is a chain of calls from this service to the failing one. Outside a Ranking, it is
	// a shortest one. A possible call to a pattern's services ends in the pattern.
	Path []string `json:"path"`
	// Certainty is that of the least sure call on the path.
	Certainty Certainty `json:"certainty"`
	// Likely is set if the least sure call is unconfirmed: ghost if some call on the
	// path is likely a ghost, and real if all that are unconfirmed are likely real. It
	// is always about the service's path in the Ranking.
	Likely Likely `json:"likely,omitempty"`
	// Flows counts the path's first call, on its confirmed paths if it has any. A possible or
	// quiet call has no count.
	Flows int64 `json:"flows"`
	// Failed is the part of Flows that was refused, or had no answer.
	Failed int64 `json:"failed"`
	// Logged counts the first call's requests, in the same way.
	Logged
	// Unlikely is true if a possible call on the service's path in the Ranking is, as in a PossibleCaller.
	Unlikely bool `json:"unlikely,omitempty"`
	// Dependence, from 0 to 1, multiplies along the path each caller's share of its own flows
	// that make the call, or of its logged requests if the call has any. A path with a quiet or possible call has none. Only a Ranking gives this.
	Dependence float64 `json:"dependence,omitempty"`
	// Trouble is about the path's first call. Only a Ranking gives quiet.
	Trouble Trouble `json:"trouble,omitempty"`
	// RecentFlows and RecentFailed are those of a failing call's row, and Behind is the
	// middlebox that a hit call goes through.
	RecentFlows  int64  `json:"recent_flows,omitempty"`
	RecentFailed int64  `json:"recent_failed,omitempty"`
	Behind       string `json:"behind,omitempty"`
	// RecentRequests and RecentErrors are given instead if the row is ByRequests.
	RecentRequests int64 `json:"recent_requests,omitempty"`
	RecentErrors   int64 `json:"recent_errors,omitempty"`
}

// ChangesAnswer is the answer to GET /v1/changes: how the edges in a range differ
// from those in an earlier one. Its parameters are those of /v1/edges and:
//
//	base_from, base_to  the earlier range; the default is as long as the range, and ends where it starts
//	factor              how many times a rate must rise or fall to be listed; the default is 2
type ChangesAnswer struct {
	// Coverage is the range's, with the warnings of both ranges.
	Coverage
	BaseFrom time.Time `json:"base_from"`
	BaseTo   time.Time `json:"base_to"`
	// BaseWatchedSeconds is to the earlier range what WatchedSeconds is to the range. If
	// either is zero there is nothing to compare, and no change is listed.
	BaseWatchedSeconds float64 `json:"base_watched_seconds"`
	// The totals count each list before the limit.
	TotalNew      int `json:"total_new"`
	TotalVanished int `json:"total_vanished"`
	TotalChanged  int `json:"total_changed"`
	// These are the sure changes. Each list is sorted by the difference in rate, largest first.
	New      []Change        `json:"new"`
	Vanished []Change        `json:"vanished"`
	Changed  []Change        `json:"changed"`
	Doubtful DoubtfulChanges `json:"doubtful"`
	// Failures are as in /v1/edges for the range. Failed flows never make a rise, so a
	// caller's retries are listed here alone.
	Failures
	Suggestions []string `json:"suggestions,omitempty"`
}

// DoubtfulChanges are those that late leases could still undo, the rises and falls that
// may be chance, and the new or vanished pairs too rare to have shown in the little that was
// watched of the other range. The fields are as in a ChangesAnswer, and no pair is in both.
// Those that are InSettled come first.
type DoubtfulChanges struct {
	TotalNew      int      `json:"total_new"`
	TotalVanished int      `json:"total_vanished"`
	TotalChanged  int      `json:"total_changed"`
	New           []Change `json:"new"`
	Vanished      []Change `json:"vanished"`
	Changed       []Change `json:"changed"`
	// These count the new pairs with each label, before the limit. In New, those that are
	// likely real come before those with no label, and the likely ghosts come last.
	TotalLikelyReal   int `json:"total_likely_real"`
	TotalLikelyGhosts int `json:"total_likely_ghosts"`
}

// A Change compares one pair's flows or requests, by whatever path, in two ranges.
type Change struct {
	Caller    string `json:"caller"`
	Callee    string `json:"callee"`
	Flows     int64  `json:"flows"`
	BaseFlows int64  `json:"base_flows"`
	// Failed and BaseFailed are the parts of those that failed.
	Failed     int64 `json:"failed"`
	BaseFailed int64 `json:"base_failed"`
	// Logged counts the range's requests, and the next two the earlier range's.
	Logged
	BaseRequests int64 `json:"base_requests,omitempty"`
	BaseErrors   int64 `json:"base_errors,omitempty"`
	// ByRequests says that those are what has changed. All of the row's rates, and its state, are then about requests.
	ByRequests bool `json:"by_requests,omitempty"`
	// The rates are flows a second, over the part of each range that was watched.
	Rate     float64 `json:"rate"`
	BaseRate float64 `json:"base_rate"`
	// EndRate is the rate of the range's last 30 s. It is given if that has sharply changed, though Rate may not have.
	EndRate *float64 `json:"end_rate,omitempty"`
	// Provisional and Confirmed are true if they are for one of its edges, in either range.
	Provisional bool `json:"provisional"`
	Confirmed   bool `json:"confirmed"`
	// Likely is as in an Edge, for a pair that is new.
	Likely Likely `json:"likely,omitempty"`
	// InSettled is true if the settled windows alone show the change too. A doubtful
	// change without it may be no more than flows charged to a previous tenant.
	InSettled bool `json:"in_settled"`
	// Latest is as in an Edge. A comparison of the whole graph leaves it out.
	Latest *Latest `json:"latest,omitempty"`
	// Regions splits Flows, and BaseRegions BaseFlows, as in an Edge.
	Regions     []RegionFlows `json:"regions,omitempty"`
	BaseRegions []RegionFlows `json:"base_regions,omitempty"`
}

// ExplainAnswer is the answer to GET /v1/explain: the evidence for an edge. Its
// parameters are the range's and:
//
//	caller, callee  both are needed
//	limit           the most samples and addresses; the default is 10, and the limit 100
//	by              workload, node, zone, version, port or address asks for a breakdown
//	shares          the most rows in each list of the breakdown; the default is limit, and 0 means all
type ExplainAnswer struct {
	Coverage
	// Edges holds the edge once for each path that it took.
	Edges []Edge `json:"edges"`
	// Relays has the caller's flows to the callee if it is a middlebox. Those are no edges.
	Relays []Relay `json:"relays"`
	// Failures are as in /v1/edges.
	Failures
	// PossibleCallers are as in /v1/edges. If the pair has no flows, the Samples are its witnesses and undirected flows.
	PossibleCallers []PossibleCaller `json:"possible_callers"`
	// Hint is given if one of the Edges is not confirmed. It is about the busiest of those.
	Hint *Hint `json:"hint,omitempty"`
	// Breakdown is given if by was.
	Breakdown *Breakdown `json:"breakdown,omitempty"`
	// RequestBreakdown is given too if the Edges or Relays have requests.
	RequestBreakdown *Breakdown `json:"request_breakdown,omitempty"`
	// Forwards are the steps through middleboxes that led to the callee.
	Forwards []Forward `json:"forwards"`
	// Samples are some of the edge's flows, newest first. Raw flows are kept only as
	// long as the disk budget allows, and a warning says when they are gone.
	Samples []Sample `json:"samples"`
	// Unattributed lists the sampled addresses that had no owner, busiest first.
	Unattributed []UnownedAddress `json:"unattributed"`
	Suggestions  []string         `json:"suggestions,omitempty"`
}

// Evidence says why a hop to a middlebox was followed.
type Evidence string

// The kinds of evidence.
const (
	ByRoute Evidence = "route" // The port had one route through the whole window.
	ByProxy Evidence = "proxy" // The proxy's own hops went to one service.
)

// A Forward is one step of an edge through a middlebox.
type Forward struct {
	Middlebox   string   `json:"middlebox"`
	Port        uint16   `json:"port"`
	Backend     string   `json:"backend"`
	BackendPort uint16   `json:"backend_port"`
	Evidence    Evidence `json:"evidence"`
	// Since is the time of the route.
	Since time.Time `json:"since,omitzero"`
}

// A Sample is a flow, with the leases that held its ends at its time.
type Sample struct {
	Flow
	// Source is the probe that reported it.
	Source    string `json:"source"`
	SrcHolder Holder `json:"src_holder"`
	DstHolder Holder `json:"dst_holder"`
	// Region is the one that has counted it, if any.
	Region string `json:"region,omitempty"`
}

// An UnownedAddress is an end of sampled flows that no single lease claimed.
type UnownedAddress struct {
	Address netip.Addr `json:"address"`
	// Network is as in a Holder.
	Network string `json:"network,omitempty"`
	Reason  Reason `json:"reason"`
	// Samples is in how many of the sampled flows it appears.
	Samples int `json:"samples"`
}
