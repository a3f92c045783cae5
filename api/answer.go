package api

import (
	"net/netip"
	"time"
)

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
	// Awaited lists the lease sources that have gone quiet or fallen behind. It only warns.
	Awaited []Awaited `json:"awaited"`
	// Windows cover the range, in order. In a long range, neighbours with the same
	// state and notices are joined into one entry.
	Windows []Window `json:"windows"`
	// AsDialled says that the fleet has probes. They count a call at the last address that they see it go to, so one that
	// a load balancer or machine with no probe and no route passes on is in that one's count, and not in its backend's.
	AsDialled bool `json:"as_dialled,omitempty"`
	// Parking is given if some of the range's flows may be parked.
	Parking *Parking `json:"parking,omitempty"`
	// Patterns lists the names asked about that stood for several services.
	Patterns []Pattern `json:"patterns,omitempty"`
	// Regions lists those that a region's answer is about. The answer's watermarks are the least of theirs.
	Regions []RegionCoverage `json:"regions,omitempty"`
	// Labels has, by name, the present team and tier of each service in the answer that has either. Where sources disagree, commas join their values.
	Labels map[string]Labels `json:"service_labels,omitempty"`
	// Ranges has the widest MaxRangesShown prefixes of each service in the answer that names some. Its rows count the calls of any address
	// in those that had no known tenant, which may be a scheduler's: one between tenants, or one whose tenant was never reported here.
	Ranges map[string][]netip.Prefix `json:"ranges,omitempty"`
}

// MaxRangesShown bounds each list of Coverage.Ranges.
const MaxRangesShown = 8

// Wildcard stands for any run of characters, wherever a question names a service. A name
// that a service really has means that service alone; double a wildcard to get the pattern.
const Wildcard = "*"

// A Pattern is a name with wildcards, and how many services it matched.
type Pattern struct {
	Pattern  string `json:"pattern"`
	Services int    `json:"services"`
}

// Covered returns the coverage of an answer of any kind.
func (c *Coverage) Covered() *Coverage { return c }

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
//
// Warnings about ingest and probes are left out if the whole range is final, and those about leases if the
// whole range is settled. The codes are:
//
//	stale,               partial the answer has that label, and the message gives the reason
//	not_observed         no flow source watched part of the range, or part lies in the future
//	outside_retention    the range was cut to the history that is kept
//	leases_pending       the list is empty, and a late lease may still move flows into it
//	no_ready_workloads   the callee had none as the range ended, so calls may have been rejected unseen
//	counted_elsewhere    the service's calls are counted under the names in the message
//	region_added         the range begins before one region had another's leases
//	ingest_refusing      a flow log refuses batches or has no leader, so flows are still with the probes
//	recovering           ingest was lately down or refusing, and backlogs may be on their way
//	no_flow_sources      no probe is reporting
//	sources_silent       some probes are silent
//	sources_behind       some probes are over 20 s behind
//	no_lease_source      no lease source is reporting, so addresses keep their old owners
//	lease_source_behind  a lease source has stood still for 20 s, or is over 20 s behind beyond the slack
//	flows_parked         a lease source is passed over, and some of the range's flows wait for it
//	leases_stale         a source has yet to list its leases again, as after a restore
//	lease_memory_full    new leases are being refused, since they don't fit in a node's memory
//	rival_lease_source   a second sender is being refused under a lease source's name
//	corrections_queued   late leases have waited over 2 s to be applied
//	address_churn        over 1% of the addresses, and at least 10, changed hands in about a minute
//	unattributed_share   over 5% of the range's flows, or of the answer's, have an end with no owner
//	late_flows           flows that bear on the answer came after their windows had closed
//	callee_unprobed      the service may be behind a machine with no probe
//	uncounted_calls      probes witnessed calls that none counted, or only other records than flows show them
//	target_unknown       some rejected calls may have been meant for another service
//	unknown_service      no lease names the service
//	unknown_network      no lease names the network
//	several_networks     no network was named, and several have leased the address
//	empty_base           the earlier range of a comparison has no flows
//	path_stopped         the only chain of calls goes through a range, a machine or (unattributed)
//	samples_missing      an explanation lacks raw flows, which changes no count
//
// A notice stays on its windows, may be added to a final one, and changes no count. Its codes are:
//
//	sources_silent      the window closed without a silent probe
//	flows_lost          a sender reported lost flows, a batch never came, or no run of a source watched
//	probe_blind         a probe could not see all calls
//	refusals_unseen     Hubble can't see calls to a Service with no backend
//	lease_too_late      a lease event came after the window had settled
//	leases_unwatched    a lease source did not watch, so workloads may have come and gone
//	conflicting_leases  two sources claimed one address, which then has no owner
//	leases_ended        a source was retired after a long silence, so its addresses have no owner
//	node_out_of_reach   a node was silent for over outage-pause, and may have refused unknown probes
//	park_overflow       parked flows went over their budget, and their ends in doubt are unattributed
//	clock_skew          a source's clock was over a second off
//	restored            the window lies between a backup and its restore, and lacks what was not sent again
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
	WarnPathStopped       WarningCode = "path_stopped"
	WarnCalleeUnprobed    WarningCode = "callee_unprobed"
	WarnInterrupted       WarningCode = "replies_interrupted"
	WarnUncountedCalls    WarningCode = "uncounted_calls"
	WarnEmptyBase         WarningCode = "empty_base"
	WarnSamplesMissing    WarningCode = "samples_missing"
	WarnTargetUnknown     WarningCode = "target_unknown"
	WarnNotObserved       WarningCode = "not_observed"
	WarnLeasesPending     WarningCode = "leases_pending"
	WarnLeasesStale       WarningCode = "leases_stale"
	WarnLeaseMemoryFull   WarningCode = "lease_memory_full"
	WarnRivalLeaseSource  WarningCode = "rival_lease_source"
	WarnUnknownNetwork    WarningCode = "unknown_network"
	WarnSeveralNetworks   WarningCode = "several_networks"
	WarnNoReadyWorkloads  WarningCode = "no_ready_workloads"
	WarnRegionAdded       WarningCode = "region_added"
	WarnCountedElsewhere  WarningCode = "counted_elsewhere"
	WarnUnjudged          WarningCode = "unjudged"
	WarnNotRelayed        WarningCode = "not_relayed"
)
