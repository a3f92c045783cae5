package api

import "time"

// Defaults of the query parameters.
const (
	DefaultRange = 5 * time.Minute
	DefaultLimit = 1000
)

// Coverage opens every answer about a range of time, and says how far to trust it.
//
// The range comes from these parameters:
//
//	to     RFC 3339; the default is now
//	from   RFC 3339; the default is since before to
//	since  a duration such as 90s, 5m, 24h or 7d, in place of from; the default is 5m
type Coverage struct {
	// From and To are the range asked for, widened to whole windows or to the
	// grain of older history.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// SettledBefore and FinalBefore are the Unix epoch until the first window
	// reaches that state.
	SettledBefore time.Time `json:"settled_before"`
	FinalBefore   time.Time `json:"final_before"`
	// AsOf says that the answer covers all flows acknowledged before it.
	AsOf time.Time `json:"as_of"`
	// Stale is true unless the answer covers all that was acknowledged 5 s ago.
	Stale bool `json:"stale"`
	// Partial is true if some of the data could not be reached.
	Partial bool `json:"partial"`
	// WatchedSeconds is how much of the range has passed and had a flow source. Divide
	// by it to get a rate.
	WatchedSeconds float64 `json:"watched_seconds"`
	// Warnings name whatever could hide a caller. Show them first.
	Warnings []Warning `json:"warnings"`
	// Windows cover the range, in order. In a long range, neighbours with the same
	// state and notices are joined into one entry.
	Windows []Window `json:"windows"`
	// Patterns lists the names asked about that stood for several services.
	Patterns []Pattern `json:"patterns,omitempty"`
}

// Wildcard stands for any run of characters, wherever a question names a service. A name
// that a service really has means that service alone; double a wildcard to get the pattern.
const Wildcard = "*"

// A Pattern is a name with wildcards, and how many services it matched.
type Pattern struct {
	Pattern  string `json:"pattern"`
	Services int    `json:"services"`
}

// IsFinal reports whether the answer is whole, and its totals will never change.
func (c *Coverage) IsFinal() bool { return !c.Partial && !c.FinalBefore.Before(c.To) }

// WindowState says whether a window can still change.
type WindowState string

// The states, in the order that a window passes through them.
const (
	Open    WindowState = "open"    // Late leases may still move its flows.
	Settled WindowState = "settled" // Flows may still be added.
	Final   WindowState = "final"   // It never changes again.
)

// A Window is the event times in [Start, End).
type Window struct {
	Start time.Time   `json:"start"`
	End   time.Time   `json:"end"`
	State WindowState `json:"state"`
	// Unwatched is true if no flow source covered the window. Its having no flows then
	// says nothing about who called, whatever its state.
	Unwatched bool `json:"unwatched,omitempty"`
	// Notices say why the window may differ from what really happened.
	Notices []Warning `json:"notices"`
}

// A Warning is a reason to doubt an answer or a window.
type Warning struct {
	Code    WarningCode `json:"code"`
	Message string      `json:"message"`
}

// WarningCode names a kind of warning. A window's notices are repeated among the
// answer's warnings, under their own codes.
type WarningCode string

// The warnings that are not notices.
const (
	WarnPartial           WarningCode = "partial"
	WarnStale             WarningCode = "stale"
	WarnIngestRefusing    WarningCode = "ingest_refusing"
	WarnRecovering        WarningCode = "recovering"
	WarnNoFlowSources     WarningCode = "no_flow_sources"
	WarnSourcesSilent     WarningCode = "sources_silent"
	WarnSourcesBehind     WarningCode = "sources_behind"
	WarnNoLeaseSource     WarningCode = "no_lease_source"
	WarnLeaseSourceBehind WarningCode = "lease_source_behind"
	WarnCorrectionsQueued WarningCode = "corrections_queued"
	WarnAddressChurn      WarningCode = "address_churn"
	WarnUnattributed      WarningCode = "unattributed_share"
	WarnUnknownService    WarningCode = "unknown_service"
	WarnOutsideRetention  WarningCode = "outside_retention"
	WarnLateFlows         WarningCode = "late_flows"
	WarnUncountedCalls    WarningCode = "uncounted_calls"
	WarnCalleeUnprobed    WarningCode = "callee_unprobed"
	WarnEmptyBase         WarningCode = "empty_base"
	WarnSamplesMissing    WarningCode = "samples_missing"
	WarnTargetUnknown     WarningCode = "target_unknown"
	WarnNotObserved       WarningCode = "not_observed"
	WarnLeasesPending     WarningCode = "leases_pending"
	WarnLeasesStale       WarningCode = "leases_stale"
	WarnRivalLeaseSource  WarningCode = "rival_lease_source"
	WarnUnknownNetwork    WarningCode = "unknown_network"
	WarnSeveralNetworks   WarningCode = "several_networks"
	WarnNoReadyWorkloads  WarningCode = "no_ready_workloads"
	WarnCountedElsewhere  WarningCode = "counted_elsewhere"
	WarnNotRelayed        WarningCode = "not_relayed"
)
